// The identity that all tabs share, its credit in all, and its Export and Import.

import { byId, count, getJson } from "../page.js";
import { openCredentials } from "./credentials.js";
import { exportIdentity, isPartOf, loadIdentity, readIdentity, saveIdentity, storedIdentity } from "./identity.js";
import { showKeyOffer } from "./key-card.js";
import { whileNoTabLends } from "./session.js";
import { canRemember, recall, remember } from "./settings.js";
import { Total } from "./total.js";
import { setText, showNotice } from "./view.js";

const ASK_EVERY_MS = 10_000;
const SERVING_ASK_MS = 60_000;
const AFTER_RELOAD_S = [2, 4, 8, 16, 32];

let onAnother;
let shown; // The identity, and its id.
let total = new Total();
let asks = 0; // Answers may pass each other, so only the last one's counts.
let askedAt = 0;
let connected = false;
let isResting = false;
let isReloaded = false; // While it lent, and it has not connected since.
let credited = null; // Since the tap on Start, or null while this tab is not lending.

/** The one that this tab shows. If the browser has erased the site's data, this tab may have its last copy. */
export function heldIdentity() {
  const { key } = storedIdentity();
  if (!key) {
    saveIdentity(shown.identity);
    remember("device", shown.id);
  }
  return shown.identity;
}

/** An import replaces an identity. One that replaces none was made because the browser had erased this one. */
function onStorage({ key, oldValue, newValue }) {
  if (key !== "shoal.identity" || !newValue || storedIdentity().key === shown.identity.key) return;
  if (oldValue) showIdentity();
  else showStorageWarning();
}

async function showIdentity() {
  const identity = loadIdentity();
  const credentials = await openCredentials(identity);
  const { id } = credentials;
  setText("device", id);
  if (![id, null].includes(shown?.id ?? recall("device"))) onAnother();
  shown = { identity, id };
  total = new Total();
  showNotice("labels", "");
  showKeyOffer(credentials);
  remember("device", id); // For the dashboard.
  showStorageWarning();
  showTotal();
  askTotal();
}

function showStorageWarning() {
  const blocked = "This browser blocks storage. Export the identity, or its credit can't be added to later.";
  const erased = "This browser has erased this identity, and another tab has made a new one. Export it to keep it.";
  const isStored = storedIdentity().key === shown.identity.key;
  showNotice("identity-notice", !canRemember() ? blocked : isStored ? "" : erased);
}

function showTotal() {
  const text = total.pieces === null ? "" : count(total.pieces);
  setText("total", text || "–");
  setText("lifetime", text && `, which has ${text}`);
}

/** The form has what was typed here, which need not be what everybody sees. */
function showLabels({ total, name, owner }) {
  const quoted = (label, kind) => (label ? `the ${kind} “${label}”` : `no ${kind}`);
  const letters = (label) => (label ?? "").replace(/[\s\p{Cf}]/gu, ""); // The ledger tidies the rest.
  const typed = recall("choices") ?? {};
  const differs = ([field, label]) => (typed[field] || typed.emptied?.includes(field)) && letters(typed[field]) !== letters(label);
  const isBehind = Object.entries({ name, owner }).some(differs);
  const why = isBehind ? " A change appears soon, once the device has credit, unless the operator has blanked it." : "";
  showNotice("labels", total ? `In public it has ${quoted(name, "name")} and ${quoted(owner, "owner")}.${why}` : "");
}

export async function askTotal() {
  if (document.hidden) return;
  const ask = ++asks;
  askedAt = Date.now();
  const answer = await getJson(`/v1/credits/${shown.id}`).catch(() => null);
  if (answer?.device !== shown.id || ask !== asks) return;
  total.noteLedger(answer.total, Date.now());
  showLabels(answer);
  showTotal();
}

/** While this tab lends, it counts on by itself and asks seldom: a whole fleet of tabs does the same. */
function askIfDue() {
  if (credited === null || total.pieces === null || !connected || Date.now() >= askedAt + SERVING_ASK_MS) askTotal();
}

/** Work that the last page did not see settled reaches the ledger later, and this one has no count of it. */
export function noteReload() {
  isReloaded = true;
}

/** `pieces` is the credit since the tap on Start. */
export function noteSpell(pieces) {
  total.noteStart(pieces);
  [credited, connected] = [pieces, false];
}

/** The same, or null when the lending has ended. */
export function noteCredit(pieces, { connected: isConnected = false, unsettledPieces, countedAt } = {}) {
  if (pieces !== null) total.noteSpell(pieces, unsettledPieces, countedAt);
  const returns = isConnected && !connected; // The identity may have served elsewhere meanwhile.
  const isFirst = pieces && !credited; // New labels are stored with it.
  [credited, connected, isResting] = [pieces, isConnected, false];
  if (returns || isFirst) askTotal();
  if (returns && isReloaded) for (const seconds of AFTER_RELOAD_S) setTimeout(askTotal, 1000 * seconds);
  isReloaded &&= !returns;
  showTotal();
}

/** What a spell claimed may or may not have been in the ledger's last answer. */
export function noteRest() {
  if (!isResting) askTotal();
  isResting = true;
}

/** Safari erases a site's data after a week without a visit, and any browser may when the disk is full. */
export async function askToPersist() {
  const granted = await navigator.storage?.persist?.().catch(() => false);
  const warning = "This browser may erase the identity, and with it the way to your credit. Export it to keep it.";
  showNotice("persistence-notice", granted ? "" : warning);
}

async function importIdentity({ target }) {
  try {
    const identity = await readIdentity(target.files[0]);
    const question = "Replace this device's identity? Its credit stays with the old one: export that first.";
    const isNew = () => ![heldIdentity(), storedIdentity()].every((held) => isPartOf(identity, held));
    const whole = isPartOf(identity, shown.identity) ? shown.identity : identity;
    if (await whileNoTabLends(() => isNew() && confirm(question) && saveIdentity(whole))) await showIdentity();
    else showStorageWarning();
  } catch (error) {
    showNotice("identity-notice", error.message);
  }
  target.value = "";
}

/** `onChange` is called when another identity has taken the place of the last. */
export async function startIdentityCard(onChange) {
  onAnother = onChange;
  await showIdentity();
  byId("export").onclick = () => exportIdentity(shown.identity);
  byId("import").onclick = () => byId("identity-file").click();
  byId("identity-file").onchange = importIdentity;
  addEventListener("storage", onStorage);
  addEventListener("pagehide", () => credited !== null && heldIdentity()); // A reload goes on lending.
  document.addEventListener("visibilitychange", askTotal);
  setInterval(askIfDue, ASK_EVERY_MS);
}
