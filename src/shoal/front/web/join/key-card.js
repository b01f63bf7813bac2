// An API key for this device's credit, where the operator gives any: shoal/front/accounts/volunteer_keys.py.

import { byId, count, getJson } from "../page.js";
import { setText, showNotice } from "./view.js";

const limit = (number, what) => `${number ? count(number) : "any number of"} ${what}`;

async function getKey(credentials, path) {
  try {
    await credentials.fetchDeed();
    const { url, nonce } = await getJson(path);
    const body = JSON.stringify(await credentials.askForKey(url, nonce));
    const given = await getJson(url + path, { method: "POST", body });
    showNotice("api-key", given.key);
    const limits = `${limit(given.chats, "at once")}, ${limit(given.tokens_per_minute, "tokens a minute")}`;
    showNotice("key-notice", `Copy it now: it is shown once. Chats: ${limits}.`);
  } catch (error) {
    showNotice("key-notice", error.message);
  }
}

export async function showKeyOffer(credentials) {
  const path = `/v1/volunteer-keys/${credentials.id}`;
  const offer = await getJson(path).catch(() => null);
  byId("key-card").hidden = !offer;
  for (const id of ["api-key", "key-notice"]) showNotice(id, "");
  if (offer) setText("key-price", count(offer.terms.credit));
  byId("get-key").onclick = () => getKey(credentials, path);
}
