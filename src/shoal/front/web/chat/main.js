// The chat page. Controls change the history, and every tab draws what the history then has.

import { recall, remember } from "../join/settings.js";
import { forgetLinkedKey, linkedKeys } from "../linked-key.js";
import { byId, OWN_URL, sleep } from "../page.js";
import { learnFronts } from "./cluster.js";
import { draftOf, dropDraft, keepDraft, ownDraft, sharedDraft, unsentChat } from "./drafts.js";
import * as history from "./history.js";
import { holdDraft, learnModels, modelToAsk, showModel } from "./models.js";
import { collect, follow, sendDiscards } from "./replies.js";
import * as view from "./view.js";

const DOUBLE_CLICK_MS = 600;
const COLLECT_EVERY_MS = 30000;
const FRAME_MS = 30;
const RESTS_PER_DRAWING = 4; // So that a long reply takes at most a fifth of the page's time.
const COPIED_MS = 1500;

const prompt = byId("prompt");
let chat; // The id of the one in sight. It is stored only once it has a turn.
let [listed, turns] = [[], []]; // The chats, and that one's turns, as drawn.
let live = null; // While this tab streams the last of `turns`: that `turn`, its `status` and its `stopper`.
let clickedAt = -Infinity;

const openTurn = () => (turns.at(-1)?.state === "open" ? turns.at(-1) : null);

/** Calls that come while it runs become one more run. */
function oneAtATime(work) {
  let [isRunning, isWanted] = [false, false];
  return async () => {
    isWanted = true;
    while (isWanted && !isRunning) {
      [isRunning, isWanted] = [true, false];
      await work().finally(() => (isRunning = false));
    }
  };
}

const discardUnwanted = oneAtATime(sendDiscards);

const collectOthers = oneAtATime(async () => {
  const others = (await history.openTurns()).filter((turn) => document.hidden || turn.chat !== chat);
  await Promise.all(others.map(collect));
  discardUnwanted();
});

const drawLive = oneAtATime(async () => {
  const startedAt = performance.now();
  if (live) view.showLastTurn(live.turn, live.status);
  await sleep(FRAME_MS + RESTS_PER_DRAWING * (performance.now() - startedAt));
});

function startStreaming(turn) {
  const own = (live = { turn, status: {}, stopper: new AbortController() });
  follow(turn, own.stopper.signal, (status) => {
    if (live !== own) return;
    live.status = status;
    view.speak(status.wait?.split(", about")[0] || "Shoal is replying.");
    const mayBeTyping = prompt.value || turn.responseId; // The dialog would take the keys.
    if (status.needsKey && !mayBeTyping) askForKey(recall("key") ? "The cluster does not accept this key." : "");
    drawLive();
  });
}

function stopStreaming() {
  if (!live) return;
  live.stopper.abort();
  history.noteProgress(live.turn);
  live = null;
}

const refresh = oneAtATime(async () => {
  const id = chat;
  const [chats, stored] = await Promise.all([history.allChats(), history.turnsOf(id)]);
  if (id !== chat) return;
  const wasOpen = openTurn();
  [listed, turns] = [chats, stored];
  if (document.hidden || live?.turn.requestId !== openTurn()?.requestId) stopStreaming();
  if (live) turns[turns.length - 1] = live.turn;
  else if (openTurn() && !document.hidden) startStreaming(openTurn());
  view.showChats(chats, chat);
  showModel(chat, chats.find((each) => each.id === chat) ?? null, turns);
  view.showTurns(turns, live?.status);
  byId("send").textContent = openTurn() ? "Stop" : "Send";
  if (wasOpen && turns.length && !openTurn()) view.speakLastTurn();
  if (wasOpen && !openTurn()) learnModels();
  if (!document.hidden) discardUnwanted();
});

function showPrompt(text) {
  if (text !== prompt.value) prompt.value = text;
  prompt.style.height = "auto";
  if (text) prompt.style.height = `${prompt.scrollHeight + prompt.offsetHeight - prompt.clientHeight}px`;
}

function setPrompt(text) {
  showPrompt(text);
  keepDraft(chat, text);
  if (text) holdDraft(chat);
}

/** A copy of another tab's draft follows it. What was typed here stays, unless that tab has sent it. */
async function followDrafts({ oldValue }) {
  const [id, own, before] = [chat, ownDraft(chat), JSON.parse(oldValue)?.[chat] ?? ""];
  if (own === null) return showPrompt(sharedDraft(id));
  if (!own || sharedDraft(id)) return;
  const wasSent = before === own && (await history.turnsOf(id)).at(-1)?.question === own.trimEnd();
  if (id !== chat || prompt.value !== own) return;
  if (!wasSent) return keepDraft(id, own);
  dropDraft(id, own);
  showPrompt(draftOf(id));
}

function showMenu(isOpen) {
  byId("menu").ariaExpanded = String(isOpen);
}

function openChat(id) {
  if (id === chat) return;
  stopStreaming();
  [chat, turns] = [id, []];
  view.showTurns(turns);
  showPrompt(draftOf(chat));
  refresh();
  collectOthers();
}

async function followAddress() {
  // A plain address stays plain, for a bookmark. Its state keeps the chat through a reload.
  if (!location.hash && !window.history.state) {
    const chats = await history.allChats();
    window.history.replaceState(unsentChat(chats) ?? chats[0]?.id ?? history.newId(), "");
  }
  const id = location.hash.slice(1) || window.history.state;
  if (!chat && prompt.value) keepDraft(id, [...new Set([draftOf(id), prompt.value])].filter(Boolean).join("\n")); // Typed while the page loaded.
  openChat(id);
}

/** The text leaves the box only once it is stored. */
const send = oneAtATime(async () => {
  await opened;
  const [id, typed] = [chat, prompt.value];
  if (!typed.trim() || !(await history.addTurn(id, typed.trimEnd(), modelToAsk))) return;
  dropDraft(id, typed);
  if (id === chat && prompt.value !== typed) keepDraft(id, prompt.value.replace(typed, ""));
  showPrompt(draftOf(chat));
  view.scrollToEnd();
  navigator.storage?.persist();
});

function askForKey(problem) {
  if (byId("key-dialog").open) return;
  byId("key-problem").textContent = problem;
  byId("key").value = recall("key") ?? "";
  byId("key-dialog").showModal();
}

function reconnect() {
  learnModels();
  stopStreaming();
  refresh();
}

/** Anybody can make a link, so its key never takes the place of one that works. Each opening of a link counts once. */
async function useLinkedKey() {
  const own = recall("key");
  if (!linkedKeys().length || recall("is-link-spent")) return false;
  const statusOf = async (key) =>
    (await fetch(`${OWN_URL}/v1/files/none`, { headers: { Authorization: `Bearer ${key}` } }).catch(() => null))?.status;
  const ownStatus = own ? await statusOf(own) : 401;
  if (!(ownStatus < 500)) return false; // The next visit asks again.
  remember("is-link-spent", true);
  if (ownStatus !== 401) return false;
  // An older link's key stands in for a link's alone, and not for a member's own that was revoked.
  const candidates = !own || linkedKeys().includes(own) ? linkedKeys() : linkedKeys().slice(0, 1);
  const statuses = own || candidates.length > 1 ? await Promise.all(candidates.map(statusOf)) : [];
  const linked = candidates.find((_, at) => statuses[at] !== 401) ?? (own ? null : candidates[0]);
  if (!linked) return false;
  remember("key", linked);
  byId("key-dialog").close();
  return true;
}

async function copy(button, text) {
  const label = (button.dataset.label ??= button.textContent);
  try {
    await navigator.clipboard.writeText(text);
    button.textContent = "Copied";
  } catch {
    button.textContent = "The browser forbids copying";
  }
  view.speak(button.textContent);
  await sleep(COPIED_MS);
  button.textContent = label;
}

const turnActions = {
  copy: (turn, button) => copy(button, turn.text.trim()),
  copyCode: (_, button) => copy(button, button.value || button.nextElementSibling.textContent),
  key: () => askForKey(""),
  retry(turn) {
    byId("turns").focus();
    history.retryTurn(turn, modelToAsk);
  },
  edit(turn) {
    setPrompt([turn.question, prompt.value].filter(Boolean).join("\n"));
    prompt.focus();
    history.withdrawTurn(turn);
  },
};

byId("turns").addEventListener("click", ({ target }) => {
  const turn = turns[[...byId("turns").children].indexOf(target.closest("article"))];
  if (target.matches("button")) turnActions[target.name](turn, target);
});
byId("chats").addEventListener("click", ({ target }) => {
  if (target.matches("a")) {
    showMenu(false);
    byId("turns").focus();
  } else if (target.matches("button") && confirm(`Delete “${target.previousSibling.textContent}” for good?`)) {
    keepDraft(target.value, "");
    showPrompt(draftOf(chat));
    history.deleteChat(target.value);
    byId("new").focus();
  }
});
byId("new").addEventListener("click", () => {
  showMenu(false);
  if (turns.length) location.hash = unsentChat(listed) ?? history.newId();
  followAddress();
  prompt.focus();
});
byId("menu").addEventListener("click", () => showMenu(byId("menu").ariaExpanded === "false"));

// The first click of two turns Send into Stop, or Stop into Send.
byId("send").addEventListener("click", (event) => {
  event.preventDefault();
  if (event.detail > 1 || event.timeStamp < clickedAt + DOUBLE_CLICK_MS) return;
  clickedAt = event.timeStamp;
  if (openTurn()) history.endTurn(openTurn(), { state: "cancelled" });
  else send();
});
prompt.addEventListener("input", () => {
  clickedAt = -Infinity;
  if (chat) setPrompt(prompt.value);
});
prompt.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  // A phone has no other way to begin a line.
  if (matchMedia("(pointer: coarse)").matches && !event.ctrlKey && !event.metaKey) return;
  event.preventDefault();
  send();
});

byId("open-key").addEventListener("click", () => askForKey(""));
byId("close-key").addEventListener("click", () => byId("key-dialog").close());
byId("key-dialog").addEventListener("submit", () => {
  const typed = byId("key").value.trim();
  if (!typed) forgetLinkedKey(recall("key"));
  remember("key", typed);
  remember("is-link-spent", true);
  reconnect();
});
addEventListener("storage", (event) => {
  if (event.key === "shoal.drafts" && chat) followDrafts(event);
  if (event.key !== "shoal.key") return;
  byId("key-dialog").close();
  reconnect();
});

// The network's failures are all handled where they arise, which leaves the storage's.
addEventListener("unhandledrejection", ({ reason }) => {
  byId("failure").textContent = `This browser can't keep the chat. Allow this site to store data, or free some space. (${reason})`;
});
addEventListener("hashchange", followAddress);
addEventListener("hashchange", async () => (await useLinkedKey()) && reconnect());
document.addEventListener("visibilitychange", refresh);
history.changes.addEventListener("change", refresh);
setInterval(collectOthers, COLLECT_EVERY_MS);

const opened = followAddress();
useLinkedKey().then((isNew) => isNew && opened.then(reconnect));
learnFronts();
learnModels();
navigator.serviceWorker?.register("chat-offline.js", { scope: "chat" }).catch(console.warn);
