// Each chat's model. The menu is shown only where there is a choice.

import { recall, remember } from "../join/settings.js";
import { byId, element } from "../page.js";
import { ask } from "./cluster.js";
import { closedModelOf, draftOf, keepClosedModel } from "./drafts.js";
import * as history from "./history.js";

const menu = byId("model");
const warning = byId("privacy").textContent;
const ofUnsent = new Map(); // By chat. No other chat's or tab's choice changes what this tab has shown for it.
let shown = {};

const listed = () => recall("models") ?? [];
const isDropped = (model) => Boolean(model && listed().length && !listed().includes(model));

/** Nothing where the cluster has one model. `stored` is the chat's record, and `last` its last turn, if it has those. */
function modelOf(id, stored, last) {
  if (!stored && !ofUnsent.has(id)) ofUnsent.set(id, recall("model"));
  const chosen = (draftOf(id) && closedModelOf(id)) || (stored ? (stored.model ?? last?.model) : ofUnsent.get(id));
  if (chosen || listed().length < 2) return chosen ?? undefined;
  return listed().find((name) => name === last?.writtenBy?.split("/").at(-1) || name === last?.writtenBy) ?? listed()[0];
}

/** For a new turn. Null for a model that is no longer listed, since the cluster might let another one answer. */
export function modelToAsk(id, stored, last) {
  const model = modelOf(id, stored, last);
  byId("failure").textContent = isDropped(model) ? `The cluster no longer serves ${model}. Choose another model.` : "";
  return isDropped(model) ? null : model;
}

export function showModel(id = shown.id, stored = shown.stored, turns = shown.turns) {
  shown = { id, stored, turns };
  if (!id) return;
  const model = modelOf(id, stored, turns.at(-1));
  const names = [...new Set([...listed(), model].filter(Boolean))];
  const labels = names.map((name) => (isDropped(name) ? `${name} (no longer served)` : name));
  if (String(labels) !== String([...menu.options].map((option) => option.text))) { // Drawing would close it.
    menu.replaceChildren(...names.map((value, at) => Object.assign(element("option", labels[at]), { value })));
  }
  menu.value = model ?? names[0];
  menu.hidden = names.length < 2;
  const wasOpen = stored?.wasOpen || turns.some((turn) => !history.isClosed(turn.model));
  const ifClosed = wasOpen ? "Not private: strangers' devices may have seen earlier messages of this chat." : "Only invited devices work on this chat.";
  byId("privacy").textContent = history.isClosed(model) ? ifClosed : warning;
}

/** What is typed under a closed model stays with it, whatever a reload or another tab does. */
export function holdDraft(id) {
  if (id === shown.id) keepClosedModel(id, history.isClosed(menu.value) && menu.value);
}

export function learnModels() {
  ask("/v1/models").then(({ data }) => {
    const names = data.map((each) => each.id);
    remember("models", names.filter((name) => !names.includes(name.split("/").at(-1)) || !name.includes("/")));
    showModel();
  }, console.warn);
}

menu.addEventListener("change", () => {
  if (!shown.stored) remember("model", menu.value); // New chats begin with it.
  ofUnsent.set(shown.id, menu.value);
  if (draftOf(shown.id)) holdDraft(shown.id);
  history.setModel(shown.id, menu.value);
});
