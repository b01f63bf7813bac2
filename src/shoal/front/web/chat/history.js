// The chats on this device, which all tabs share. Each change is one transaction, so tabs need no leader.
//
// A chat has its `model`, once one is chosen, and `wasOpen` once any of it was sent to one that is not closed.
// A turn is a `question` and its reply, under [chat, index]:
//   state       "open", and then for good "completed", "incomplete", "cancelled" or "failed". Only the last may be open.
//   requestId   Stored before anything is sent, so that all tabs and visits ask for one job. A retry gets a new one.
//   responseId  Null until the cluster has accepted it.
//   after       The number of the last event that `thinking` and `text` include. It only grows.
//   keyEnd      The last characters of the key that it was accepted with. Another account's key can't reach it.
//   sentWith    Until then, those of each send that may have made a job.
//   writtenBy   The model that the cluster named with the reply. `model` is the one that was asked for.
//   replaced    While a retry is open, the reply before it.
// `discards` has the ids of responses that the cluster need no longer run or keep, each with its `keyEnd`.
// One whose acceptance never arrived is under its `requestId`, and has its `sentWith`, its `input` and the time `at` which it was dropped.

const STORES = ["chats", "turns", "discards"];
const TITLE_CHARACTERS = 80;

export const changes = new EventTarget();
export const isClosed = (model) => Boolean(model?.endsWith(":closed"));
export const newId = () => crypto.getRandomValues(new BigUint64Array(2)).reduce((id, n) => id + n.toString(36), "");

const otherTabs = new BroadcastChannel("shoal.chat");
otherTabs.onmessage = () => changes.dispatchEvent(new Event("change"));

function resultOf(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

async function openDatabase() {
  const request = indexedDB.open("shoal.chat", 1);
  request.onupgradeneeded = () => {
    request.result.createObjectStore("chats", { keyPath: "id" });
    request.result.createObjectStore("turns", { keyPath: ["chat", "index"] }).createIndex("state", "state");
    request.result.createObjectStore("discards");
  };
  return resultOf(request);
}

const database = openDatabase();
const reading = async (name) => (await database).transaction(name).objectStore(name);
const within = (chat) => IDBKeyRange.bound([chat, 0], [chat, Infinity]);

async function write(change) {
  const transaction = (await database).transaction(STORES, "readwrite", { durability: "strict" });
  const stored = new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
  });
  const stores = Object.fromEntries(STORES.map((name) => [name, transaction.objectStore(name)]));
  return (await Promise.all([change(stores), stored]))[0];
}

async function publish(change) {
  const result = await write(change);
  otherTabs.postMessage(null);
  changes.dispatchEvent(new Event("change"));
  return result;
}

function unanswered({ chat, index, question }, model) {
  return { chat, index, question, model, state: "open", requestId: newId(), responseId: null, after: -1, thinking: "", text: "" };
}

/** The turn as it is stored, unless a tab has retried or deleted it. */
async function current(turns, { chat, index, requestId }) {
  const stored = await resultOf(turns.get([chat, index]));
  return stored?.requestId === requestId ? stored : null;
}

function discard(discards, { responseId, keyEnd }) {
  if (responseId) discards.put({ keyEnd }, responseId);
}

async function readInput(turns, { chat, index, question }) {
  const earlier = (await resultOf(turns.getAll(within(chat)))).filter((each) => each.index < index && !isLeftOut(each));
  const input = earlier.flatMap(({ question, text }) => [
    { role: "user", content: question },
    ...(text ? [{ role: "assistant", content: text }] : []),
  ]);
  return [...input, { role: "user", content: question }];
}

/** A request that got no answer may still have made its job. */
async function abandon({ turns, discards }, turn) {
  if (turn.responseId || !turn.sentWith?.length) return discard(discards, turn);
  discards.put({ sentWith: turn.sentWith, model: turn.model, input: await readInput(turns, turn), at: Date.now() }, turn.requestId);
}

export const inputOf = async (turn) => readInput(await reading("turns"), turn);
export const wasSent = async (turn) => Boolean((await current(await reading("turns"), turn))?.sentWith?.length);
export const allChats = async () => (await resultOf((await reading("chats")).getAll())).sort((a, b) => b.at - a.at);
export const turnsOf = async (chat) => resultOf((await reading("turns")).getAll(within(chat)));
export const openTurns = async () => resultOf((await reading("turns")).index("state").getAll("open"));
export const discarded = async () => resultOf((await reading("discards")).getAllKeys());
export const discardOf = async (id) => resultOf((await reading("discards")).get(id));
export const forgetDiscard = (id) => write(({ discards }) => discards.delete(id));

/** The chat's record once a turn asks for that model. Those from before 0.4.1 say less than their turns. */
function asking(stored, model, last) {
  return { ...stored, model, wasOpen: stored.wasOpen || !isClosed(model) || Boolean(last && !isClosed(last.model)) };
}

/** False if a reply still runs in that chat, or `modelToAsk` gives null for the chat as it is stored now. */
export function addTurn(chat, question, modelToAsk) {
  return publish(async ({ chats, turns }) => {
    const last = (await resultOf(turns.openCursor(within(chat), "prev")))?.value;
    const stored = await resultOf(chats.get(chat));
    const model = last?.state === "open" ? null : modelToAsk(chat, stored, last);
    if (model === null) return false;
    const title = last ? stored.title : [...question].slice(0, TITLE_CHARACTERS).join("");
    chats.put(asking({ ...stored, id: chat, title, at: Date.now() }, model, last));
    turns.add(unanswered({ chat, index: last ? last.index + 1 : 0, question }, model));
    return true;
  });
}

export function setModel(chat, model) {
  return publish(async ({ chats }) => {
    const stored = await resultOf(chats.get(chat));
    if (stored) chats.put({ ...stored, model });
  });
}

/** False if the turn was stopped or deleted. */
export function noteSending(turn) {
  return write(async ({ turns }) => {
    const stored = await current(turns, turn);
    if (stored?.state === "open" && !stored.responseId) turns.put({ ...stored, sentWith: [...(stored.sentWith ?? []), turn.keyEnd] });
    return stored?.state === "open";
  });
}

/** This send made no job. An earlier one, or another tab's, still may have. */
export function noteRefused(turn, keyEnd) {
  const less = ({ sentWith = [], ...rest }) => {
    const refused = sentWith.lastIndexOf(keyEnd);
    return { ...rest, sentWith: sentWith.filter((_, at) => at !== refused) };
  };
  return write(async ({ turns, discards }) => {
    const stored = await current(turns, turn);
    if (stored) turns.put(less(stored));
    const dropped = await resultOf(discards.get(turn.requestId));
    if (dropped && less(dropped).sentWith.length) discards.put(less(dropped), turn.requestId);
    else if (dropped?.input) discards.delete(turn.requestId);
  });
}

/** False if the turn was stopped or deleted while its request was on the way. */
export function noteAccepted(turn) {
  return publish(async ({ turns, discards }) => {
    const stored = await current(turns, turn);
    if (stored?.state === "open") turns.put({ ...stored, responseId: turn.responseId, keyEnd: turn.keyEnd });
    else discard(discards, turn);
    return stored?.state === "open";
  });
}

export function noteProgress(turn) {
  return write(async ({ turns }) => {
    const stored = await current(turns, turn);
    if (stored?.state === "open" && stored.after < turn.after) turns.put(turn);
  });
}

const isFinished = ({ state }) => ["completed", "incomplete"].includes(state);

/** A retry that broke off gives way to a finished reply, and to any text if it has none. */
function betterOf({ replaced, ...ended }) {
  if (!replaced?.text || isFinished(ended) || (ended.text && !isFinished(replaced))) return ended;
  return { ...replaced, lostRetry: ended.state === "failed" ? `The retry failed. ${ended.problem}` : "The retry was stopped." };
}

/** The first ending counts. */
export function endTurn(turn, ending) {
  return publish(async ({ turns, discards }) => {
    const stored = await current(turns, turn);
    if (stored?.state !== "open") return;
    turns.put(betterOf({ ...(stored.after < turn.after ? turn : stored), ...ending }));
    if (ending.state === "cancelled") await abandon({ turns, discards }, stored);
    else discard(discards, stored);
  });
}

async function isLastAndEnded(turns, turn) {
  const stored = await current(turns, turn);
  return stored && stored.state !== "open" && !(await resultOf(turns.count([turn.chat, turn.index + 1])));
}

export function retryTurn(turn, modelToAsk) {
  return publish(async ({ chats, turns }) => {
    const stored = await resultOf(chats.get(turn.chat));
    const model = (await isLastAndEnded(turns, turn)) ? modelToAsk(turn.chat, stored, turn) : null;
    if (model === null) return;
    chats.put(asking(stored, model, turn));
    turns.put({ ...unanswered(turn, model), replaced: await current(turns, turn) });
  });
}

export function withdrawTurn(turn) {
  return publish(async ({ chats, turns }) => {
    if (!(await isLastAndEnded(turns, turn))) return;
    const stored = await resultOf(chats.get(turn.chat));
    chats.put({ ...asking(stored, turn.model), model: stored.model ?? turn.model });
    turns.delete([turn.chat, turn.index]);
  });
}

export function deleteChat(chat) {
  return publish(async ({ chats, turns, discards }) => {
    const last = (await resultOf(turns.openCursor(within(chat), "prev")))?.value;
    if (last?.state === "open") await abandon({ turns, discards }, last);
    turns.delete(within(chat));
    chats.delete(chat);
  });
}

/** A message that was refused would have every later one refused too. */
export const isLeftOut = ({ state, text }) => state === "failed" && !text;
