// The join page's controls.

import { byId, count, sleep } from "../page.js";
import { askToPersist, askTotal, heldIdentity, noteCredit, noteReload, noteRest, noteSpell, startIdentityCard } from "./identity-card.js";
import { piecesIn } from "./receipts.js";
import { monthBytes, seesMobileData } from "./rest.js";
import { ANOTHER_TAB, lend, someTabLends } from "./session.js";
import { recall, remember } from "./settings.js";
import { removeSlices, showStorage } from "./storage-card.js";
import { loadUnsettled } from "./receipt-store.js";
import { sentence, setText, showLending, showNotice, showState, showStatus, size } from "./view.js";

const form = byId("choices");
const FIELDS = ["budget", "cap", "name", "owner"];
const REFRESH_MS = 500;

// Kept for this tab alone, so that it resumes after a reload. A tab that closes in order says so first, so
// one that is found `SERVING` was killed.
const SERVING = "serving";
const RESUMING = "resuming";
const lending = () => recall("lending", "sessionStorage");
const setLending = (state) => remember("lending", state, "sessionStorage");

let lostNotice = ""; // Of credit that the last run could not store.

/** All tabs share one set of choices. `sparing` names a field that has just been changed in this one. */
function showChoices(sparing) {
  const choices = recall("choices");
  if (!choices) return;
  for (const field of FIELDS) if (field !== sparing) form.elements[field].value = choices[field];
  if (sparing !== "mobile") form.elements.mobile.checked = Boolean(choices.mobile);
}

/** An empty field leaves the ledger's label alone, unless it was emptied. That is said at every start, as a label is. */
function takeChoices(changed) {
  showChoices(changed);
  const earlier = recall("choices");
  const choices = Object.fromEntries([...new FormData(form)].map(([field, text]) => [field, text.trim()]));
  const emptied = FIELDS.filter((field) => !choices[field] && (earlier?.[field] || earlier?.emptied?.includes(field)));
  remember("choices", { ...choices, emptied });
  const label = (field) => choices[field] || (emptied.includes(field) ? "" : null);
  return { budget_bytes: Number(choices.budget), name: label("name"), owner: label("owner") };
}

/** Labels belong to an identity. Another must not give its credit to the last one's owner. */
function forgetIdentity() {
  forgetLastRun();
  byId("activity").hidden = !form.hidden;
  const choices = recall("choices");
  if (choices) remember("choices", { ...choices, name: "", owner: "", emptied: [] });
  form.elements.name.value = form.elements.owner.value = "";
  showStopped();
}

function describeUnsettled({ pieces, kept }) {
  if (!pieces) return "";
  const fate = kept ? "Start again within a day, and it is claimed." : "This browser can't store it, so it is lost.";
  return `The cluster has not yet confirmed ${count(pieces)} of this device's credit. ${fate}`;
}

/** What an earlier spell left. A tab that lends is claiming it. */
async function describeSaved() {
  const unsettled = await loadUnsettled(byId("device").textContent);
  if (!unsettled?.receipts.length || (await someTabLends())) return "";
  return describeUnsettled({ pieces: piecesIn(unsettled.receipts), kept: true });
}

function showTraffic() {
  const capBytes = Number(form.elements.cap.value);
  setText("traffic", `${size(monthBytes())}${capBytes < Infinity ? ` of ${size(capBytes)}` : ""}`);
  setText("traffic-so-far", size(monthBytes()));
}

/** The notes of a tab that is stopped. Another tab may change what they tell of at any time. */
async function showStopped() {
  if (form.hidden) return;
  const [hasSlices, saved, isLent] = await Promise.all([showStorage(), describeSaved(), someTabLends()]);
  if (form.hidden) return;
  showState("Stopped", "", hasSlices ? "Stored slices are kept for next time." : "");
  showNotice("unsettled-notice", lostNotice || saved);
  showTraffic();
  byId("stop").hidden = true;
  byId("activity").hidden &&= !saved;
  for (const id of ["remove-notice", "identity-notice"]) {
    if (!isLent && byId(id).textContent === ANOTHER_TAB) showNotice(id, "");
  }
}

function forgetLastRun() {
  for (const id of ["failure", "unsettled-notice", "refused-notice", "remove-notice"]) showNotice(id, "");
  setText("credit", "0");
  lostNotice = "";
}

async function start() {
  let choices = takeChoices();
  const limits = {
    get capBytes() {
      return Number(form.elements.cap.value);
    },
    get onMobileData() {
      return form.elements.mobile.checked;
    },
  };
  let [earlier, credited] = [0, 0]; // Since this tap: before the present spell, and with it.
  const stop = new AbortController();
  byId("stop").onclick = ({ detail }) => {
    if (detail > 1) return; // The first tap of two was on Start.
    byId("stop").disabled = true;
    setLending(null);
    stop.abort();
  };
  setLending(RESUMING);
  forgetLastRun();
  showTraffic();
  showLending(true);
  showState("Starting", "warn");
  askToPersist();
  try {
    const end = await lend(stop.signal, limits, {
      onTurn: () => ({ ...(choices = takeChoices()), identity: heldIdentity() }),
      onSpell() {
        setLending(SERVING);
        noteSpell((earlier = credited));
        byId("shelf").hidden = false;
      },
      onStatus(status) {
        credited = earlier + status.credited;
        setText("credit", count(credited));
        showStatus(status, choices.budget_bytes);
        showTraffic();
        noteCredit(credited, status);
      },
      onRest(why) {
        setLending(RESUMING); // If the browser ends it now, its slices were not the cause.
        showState("Resting", "", why);
        noteRest();
        showTraffic();
        showNotice("wake-notice", "");
        byId("shelf").hidden = true;
      },
      hasUnsettled: async () => (await loadUnsettled(byId("device").textContent))?.receipts.length,
      onWaiting: () => showState("Waiting", "warn", "Another tab is lending this device. This one is next."),
      onAway: (why) => showState("Connecting", "warn", `${sentence(why)} Trying again…`),
      onAwake: (held) => showNotice("wake-notice", held ? "" : "Keep the screen on: this browser won't."),
    });
    showNotice("failure", end.failure ?? "");
    lostNotice = end.kept ? "" : describeUnsettled(end);
  } catch (error) {
    showNotice("failure", error.message);
  }
  setLending(null);
  noteCredit(null);
  showLending(false);
  showNotice("wake-notice", "");
  askTotal();
  await showStopped();
}

/** A browser kills a tab that takes too much memory, and would do so again. */
function resumeWithLess() {
  const budgets = [...form.elements.budget].map(({ value }) => Number(value));
  const less = budgets.findLast((bytes) => bytes < Number(recall("choices")?.budget));
  const next = less ? `It now lends ${size(less)}.` : "Close other tabs and apps before you start again.";
  showNotice("memory-notice", `The browser ended this tab, most likely for lack of memory. ${next}`);
  if (!less) return setLending(null);
  form.elements.budget.value = less;
  takeChoices("budget");
  start();
}

/** What another tab leaves is there once it has stopped or closed. A closed one can say nothing. */
async function watchOtherTabs() {
  addEventListener("storage", ({ key }) => key === "shoal.removed" && showStopped());
  for (let wasLent = true; ; await sleep(REFRESH_MS)) {
    const isLent = await someTabLends();
    if (isLent !== wasLent) await showStopped();
    wasLent = isLent;
  }
}

async function obstacle() {
  if (!isSecureContext) return "This page needs https://. Without it, a browser can't store slices.";
  const signs = await crypto.subtle.generateKey("Ed25519", false, ["sign"]).catch(() => null);
  return signs && navigator.locks ? "" : "This browser is too old to volunteer.";
}

async function open() {
  showChoices();
  addEventListener("pageshow", () => showChoices());
  form.onchange = ({ target }) => takeChoices(target.name);
  addEventListener("storage", ({ key }) => key === "shoal.choices" && showChoices());
  byId("mobile").hidden = !seesMobileData();
  byId("blind").hidden = seesMobileData();
  await startIdentityCard(forgetIdentity);
  form.onsubmit = (event) => {
    event.preventDefault();
    showNotice("memory-notice", "");
    start();
  };
  byId("remove").onclick = () => removeSlices().then(showStopped);
  byId("start").disabled = false;
  addEventListener("pagehide", () => lending() && setLending(RESUMING));
  document.addEventListener("visibilitychange", showStopped);
  if (lending()) noteReload();
  // A duplicated tab inherits the state of one that is still alive.
  if (lending() === SERVING && !(await someTabLends())) resumeWithLess();
  else if (lending()) start();
  await showStopped();
  watchOtherTabs();
}

const trouble = await obstacle();
showNotice("failure", trouble);
if (trouble) form.hidden = byId("identity").hidden = byId("storage").hidden = true;
else await open();
