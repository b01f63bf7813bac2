// Draws the list of chats, and one chat's turns.

import { byId, element } from "../page.js";
import { isLeftOut } from "./history.js";
import { showMarkdown } from "./markdown.js";

const NEAR_THE_END_PX = 60;

const log = byId("turns");
const drawnTexts = new WeakMap(); // By article.
let drawnList = "";
let heightPx = 0;

export const scrollToEnd = () => (log.scrollTop = log.scrollHeight);

// A phone's keyboard, or a growing message, must not cover the lines being answered.
new ResizeObserver(() => {
  log.scrollTop += Math.max(0, heightPx - log.clientHeight);
  heightPx = log.clientHeight;
}).observe(log);

function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/** For screen readers, which hear waits and whole replies, and not each token. */
export const speak = (text) => setText(byId("spoken"), text);

export function speakLastTurn() {
  const parts = log.lastChild.querySelectorAll(".answer, .note:not(.muted)");
  speak([...parts].map((part) => part.innerText).join(" "));
}

function noteOf({ lostRetry, ...turn }, wait) {
  if (lostRetry) return [`${lostRetry} This is the earlier reply · ${noteOf(turn)[0]}`, "warn"];
  const by = (turn.writtenBy ?? turn.model) ? `${turn.writtenBy ?? turn.model} · ` : "";
  const proof = `${by}version ${turn.version?.slice(0, 8)} · digest ${turn.digest?.slice(0, 8)}`;
  if (turn.state === "completed") return [proof, "muted"];
  if (turn.state === "incomplete") return [`Cut off at its length limit · ${proof}`, "warn"];
  if (turn.state === "cancelled") return [`${turn.text ? by : ""}Stopped.`, "warn"];
  if (isLeftOut(turn)) return [`Not answered. ${turn.problem} The model won't see this message unless you retry it.`, "bad"];
  if (turn.state === "failed") return [`${by}The reply is incomplete. ${turn.problem}`, "bad"];
  if (wait) return [wait, "warn"];
  if (turn.text || turn.thinking) return [turn.text ? "Writing…" : "Thinking…", "muted"];
  return [turn.responseId ? "Reading your message…" : "Sending…", "muted"];
}

function draw(article, turn, isLast, { wait, needsKey }) {
  const part = (selector) => article.querySelector(selector);
  setText(part(".question"), turn.question);
  setText(part(".thinking"), turn.thinking.trim());
  part("details").hidden = !turn.thinking.trim();
  if (drawnTexts.get(article) !== turn.text) showMarkdown(part(".answer"), turn.text);
  drawnTexts.set(article, turn.text);
  const [note, tone] = noteOf(turn, wait);
  setText(part(".note"), note);
  part(".note").className = `note ${tone}`;
  const hasEnded = turn.state !== "open";
  const retry = hasEnded && isLast;
  const offered = { copy: hasEnded && turn.text, retry, edit: retry && !turn.text, key: !hasEnded && needsKey };
  for (const button of article.querySelectorAll("footer button")) button.hidden = !offered[button.name];
}

/** A reader who has scrolled back stays there. */
function keepingTheEnd(change) {
  const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < NEAR_THE_END_PX;
  change();
  if (isAtEnd) scrollToEnd();
}

export function showTurns(turns, status = {}) {
  keepingTheEnd(() => {
    const articles = [...log.children];
    articles.slice(turns.length).forEach((article) => article.remove());
    turns.forEach((turn, index) => {
      const article = articles[index] ?? log.appendChild(byId("turn").content.firstElementChild.cloneNode(true));
      draw(article, turn, index === turns.length - 1, status);
    });
  });
}

export const showLastTurn = (turn, status) => keepingTheEnd(() => draw(log.lastChild, turn, true, status));

export function showChats(chats, shownId) {
  const list = JSON.stringify([chats, shownId]);
  if (list === drawnList) return; // Drawing would take the focus away.
  drawnList = list;
  const items = chats.map(({ id, title }) => {
    const link = Object.assign(element("a", title), { href: `#${id}`, dir: "auto" });
    if (id === shownId) link.ariaCurrent = "page";
    const item = element("li");
    item.append(link, Object.assign(element("button", "Delete", "small"), { value: id, ariaLabel: `Delete ${title}` }));
    return item;
  });
  byId("chats").replaceChildren(...items);
}
