// The join page's controls.

import { byId, getJson } from "../page.js";
import { openCredentials } from "./credentials.js";
import { exportIdentity, isPartOf, loadIdentity, readIdentity, saveIdentity } from "./identity.js";
import { lend } from "./session.js";
import { canRemember, recall, remember } from "./settings.js";
import { showLending, showNotice, showState, showStatus } from "./view.js";

const form = byId("choices");
const FIELDS = ["budget", "name", "owner"];

// Kept for this tab alone, so that it resumes when the browser has reloaded or discarded it.
const setLending = (lending) => remember("lending", lending, "sessionStorage");

const deviceId = async (identity) => (await openCredentials(identity)).id;

async function showIdentity() {
  byId("device").textContent = await deviceId(loadIdentity());
  const warning = "This browser blocks storage. Export the identity, or its credit can't be added to later.";
  showNotice("identity-notice", canRemember() ? "" : warning);
}

async function earlierCredit(identity) {
  return getJson(`/v1/credits/${await deviceId(identity)}`).then(({ total }) => total, () => null);
}

async function start() {
  const { budget, name, owner } = Object.fromEntries(new FormData(form));
  const introduction = { identity: loadIdentity(), budget_bytes: Number(budget), name, owner };
  const stop = new AbortController();
  byId("stop").onclick = () => {
    byId("stop").disabled = true;
    setLending(false);
    stop.abort();
  };
  remember("choices", { budget, name, owner });
  setLending(true);
  showNotice("failure", "");
  showLending(true);
  showState("Starting", "warn");
  showIdentity();
  try {
    const earlier = await earlierCredit(introduction.identity);
    await lend(introduction, stop.signal, {
      onStatus: (status) => showStatus(status, introduction.budget_bytes, earlier),
      onWaiting: () => showState("Waiting", "warn", "Another tab is lending this device. This one is next."),
      onAwake: (held) => showNotice("wake-notice", held ? "" : "Keep the screen on: this browser won't."),
    });
  } catch (error) {
    showNotice("failure", error.message);
  }
  setLending(false);
  showLending(false);
  showState("Stopped", "", "Stored slices are kept for next time.");
}

async function importIdentity({ target }) {
  try {
    const identity = await readIdentity(target.files[0]);
    const question = "Replace this device's identity? Its credit stays with the old one: export that first.";
    if (!isPartOf(identity, loadIdentity()) && confirm(question)) saveIdentity(identity);
    await showIdentity();
  } catch (error) {
    showNotice("identity-notice", error.message);
  }
  target.value = "";
}

function obstacle() {
  if (!isSecureContext) return "This page needs https://. Without it, a browser can't store slices.";
  return navigator.locks ? "" : "This browser is too old to volunteer.";
}

if (obstacle()) {
  showNotice("failure", obstacle());
  form.hidden = byId("identity").hidden = true;
} else {
  const choices = recall("choices");
  if (choices) for (const field of FIELDS) form.elements[field].value = choices[field];
  form.onsubmit = (event) => {
    event.preventDefault();
    start();
  };
  byId("export").onclick = () => exportIdentity(loadIdentity());
  byId("import").onclick = () => byId("identity-file").click();
  byId("identity-file").onchange = importIdentity;
  if (recall("lending", "sessionStorage")) start();
  else showIdentity();
}
