// The slices that earlier visits stored, and their removal.

import { byId } from "../page.js";
import { Cache } from "./cache.js";
import { whileNoTabLends } from "./session.js";
import { remember } from "./settings.js";
import { setText, showNotice, size } from "./view.js";

const cache = new Cache();

/** Returns whether there are any. */
export async function showStorage() {
  const files = await cache.list();
  const bytes = files.reduce((sum, file) => sum + file.storedBytes, 0);
  setText("stored", files.length ? `${size(bytes)}. Removing them keeps the identity and its credit.` : "None.");
  byId("remove").disabled = !files.length;
  return files.length > 0;
}

export async function removeSlices() {
  try {
    await whileNoTabLends(async () => Promise.all((await cache.list()).map((file) => cache.remove(file))));
    showNotice("remove-notice", "");
    remember("removed", Date.now()); // For the other tabs.
  } catch (error) {
    showNotice("remove-notice", error.message);
  }
}
