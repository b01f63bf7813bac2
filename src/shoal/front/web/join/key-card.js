// An API key for this device's credit, where the operator gives any: shoal/front/accounts/volunteer_keys.py.

import { byId, count, getJson } from "../page.js";
import { setText, showNotice } from "./view.js";

const limit = (number, what) => `${number ? count(number) : "any number of"} ${what}`;

const DOUBLE_TAP_MS = 1000;

let offered; // The credentials that the card is about.

/** The words stay until the next tap, while credit grows and a ban may end. */
function describe({ code, message }) {
  const at = new Date().toLocaleTimeString("en", { timeStyle: "short" });
  if (code !== "too_little_credit") return `At ${at}: ${message}`;
  return `A key needs ${byId("key-price").textContent} credit, and this device had less at ${at}.`;
}

/** A new key ends the last, so a second tap is not taken at once. */
async function getKey(credentials, path) {
  byId("get-key").disabled = true;
  try {
    await credentials.fetchAttestation();
    const { nonce, terms } = await getJson(path);
    setText("key-price", count(terms.credit));
    const body = JSON.stringify(await credentials.askForKey(location.origin, nonce));
    const given = await getJson(path, { method: "POST", body });
    if (credentials !== offered) return;
    showNotice("api-key", given.key);
    const limits = `${limit(given.chats, "at once")}, ${limit(given.tokens_per_minute, "tokens a minute")}`;
    showNotice("key-notice", `Copy it now: it is shown once. Chats: ${limits}.`);
  } catch (error) {
    const earlier = byId("api-key").hidden ? "" : "No new key came, and this is the earlier one. ";
    if (credentials === offered) showNotice("key-notice", earlier + describe(error));
  } finally {
    setTimeout(() => (byId("get-key").disabled = false), DOUBLE_TAP_MS);
  }
}

export async function showKeyOffer(credentials) {
  const path = `/v1/volunteer-keys/${credentials.id}`;
  offered = credentials;
  byId("key-card").hidden = true;
  for (const id of ["api-key", "key-notice"]) showNotice(id, "");
  const offer = await getJson(path).catch(() => null);
  if (credentials !== offered) return;
  byId("key-card").hidden = !offer;
  if (offer) setText("key-price", count(offer.terms.credit));
  byId("get-key").onclick = () => getKey(credentials, path);
}
