// The join page's controls.

import { byId, count } from "../page.js";
import { askToPersist, heldIdentity, noteCredit, startIdentityCard } from "./identity-card.js";
import { piecesIn } from "./receipts.js";
import { lend, someTabLends } from "./session.js";
import { recall, remember } from "./settings.js";
import { showStorage } from "./storage-card.js";
import { loadUnsettled } from "./strongbox.js";
import { sentence, showLending, showNotice, showState, showStatus, size } from "./view.js";

const form = byId("choices");
const FIELDS = ["budget", "name", "owner"];

// Kept for this tab alone, so that it resumes after a reload. A tab that closes in order says so first, so
// one that is found `SERVING` was killed.
const SERVING = "serving";
const RESUMING = "resuming";
const lending = () => recall("lending", "sessionStorage");
const setLending = (state) => remember("lending", state, "sessionStorage");

/** An empty field leaves the ledger's label alone, unless it was emptied. That is said at every start, as a label is. */
function takeChoices() {
  const earlier = recall("choices");
  const choices = Object.fromEntries([...new FormData(form)].map(([field, text]) => [field, text.trim()]));
  const emptied = FIELDS.filter((field) => !choices[field] && (earlier?.[field] || earlier?.emptied?.includes(field)));
  remember("choices", { ...choices, emptied });
  const label = (field) => choices[field] || (emptied.includes(field) ? "" : null);
  return { budget_bytes: Number(choices.budget), name: label("name"), owner: label("owner") };
}

/** Labels belong to an identity. Another must not give its credit to the last one's owner. */
function forgetLabels() {
  const choices = recall("choices");
  if (choices) remember("choices", { ...choices, name: "", owner: "", emptied: [] });
  form.elements.name.value = form.elements.owner.value = "";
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

async function showUnsettled() {
  const notice = await describeSaved();
  if (!notice || lending()) return;
  showNotice("unsettled-notice", notice);
  showState("Stopped", "");
  byId("stop").hidden = true;
  byId("activity").hidden = false;
}

async function start() {
  const choices = takeChoices();
  const stop = new AbortController();
  byId("stop").onclick = () => {
    byId("stop").disabled = true;
    setLending(null);
    stop.abort();
  };
  setLending(RESUMING);
  showNotice("failure", "");
  showNotice("unsettled-notice", "");
  showLending(true);
  showState("Starting", "warn");
  askToPersist();
  try {
    const end = await lend(stop.signal, {
      onTurn() {
        setLending(SERVING);
        noteCredit(0);
        return { ...choices, identity: heldIdentity() };
      },
      onStatus(status) {
        showStatus(status, choices.budget_bytes);
        noteCredit(status.credited, status.connected, status.unsettledPieces);
      },
      onWaiting: () => showState("Waiting", "warn", "Another tab is lending this device. This one is next."),
      onAway: (why) => showState("Connecting", "warn", `${sentence(why)} Trying again…`),
      onAwake: (held) => showNotice("wake-notice", held ? "" : "Keep the screen on: this browser won't."),
    });
    showNotice("failure", end.failure ?? "");
    showNotice("unsettled-notice", end.pieces === undefined ? await describeSaved() : describeUnsettled(end));
  } catch (error) {
    showNotice("failure", error.message);
  }
  setLending(null);
  noteCredit(null);
  showLending(false);
  showState("Stopped", "", "Stored slices are kept for next time.");
  showStorage();
}

/** A browser kills a tab that takes too much memory, and would do so again. */
function resumeWithLess() {
  const budgets = [...form.elements.budget].map(({ value }) => Number(value));
  const less = budgets.findLast((bytes) => bytes < Number(recall("choices")?.budget));
  const next = less ? `It now lends ${size(less)}.` : "Close other tabs and apps before you start again.";
  showNotice("memory-notice", `The browser ended this tab, most likely for lack of memory. ${next}`);
  if (!less) return setLending(null);
  form.elements.budget.value = less;
  start();
}

async function obstacle() {
  if (!isSecureContext) return "This page needs https://. Without it, a browser can't store slices.";
  const signs = await crypto.subtle.generateKey("Ed25519", false, ["sign"]).catch(() => null);
  return signs && navigator.locks ? "" : "This browser is too old to volunteer.";
}

async function open() {
  const choices = recall("choices");
  if (choices) for (const field of FIELDS) form.elements[field].value = choices[field];
  await startIdentityCard(forgetLabels);
  form.onsubmit = (event) => {
    event.preventDefault();
    showNotice("memory-notice", "");
    start();
  };
  byId("start").disabled = false;
  addEventListener("pagehide", () => lending() && setLending(RESUMING));
  showStorage();
  // A duplicated tab inherits the state of one that is still alive.
  if (lending() === SERVING && !(await someTabLends())) resumeWithLess();
  else if (lending()) start();
  else await showUnsettled();
}

const trouble = await obstacle();
showNotice("failure", trouble);
if (trouble) form.hidden = byId("identity").hidden = byId("storage").hidden = true;
else await open();
