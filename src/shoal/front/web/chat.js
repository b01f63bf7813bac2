// The chat box. A reply that breaks off is asked for again under the same id, and so goes on.

import { byId, element, sleep } from "./page.js";

const MAX_ATTEMPTS = 8;
const RETRY_MS = 2000;
const PATIENCE_MS = 8000;

const turns = byId("turns");
const form = byId("chat").querySelector("form");
let messages = [];
let stopper = null; // Set while a reply runs.

function fail({ message, status }) {
  throw Object.assign(new Error(message), { final: status !== 429 && status !== 503 });
}

async function* readLines(response, onData) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partial = "";
  for (let read; !(read = await reader.read()).done; ) {
    onData();
    const lines = (partial + read.value).split("\n");
    partial = lines.pop();
    yield* lines;
  }
}

// Returns the last chunk, and calls `show` with all the text so far.
async function attempt(id, stopped, show, note) {
  const silence = new AbortController();
  let timer;
  const heard = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(new Error("The coordinator fell silent.")), PATIENCE_MS);
  };
  heard();
  const response = await fetch("/v1/chat/completions", {
    method: "POST",
    headers: { "Content-Type": "application/json", "Idempotency-Key": id, Authorization: `Bearer ${byId("key").value}` },
    body: JSON.stringify({ messages, stream: true }),
    signal: AbortSignal.any([stopped, silence.signal]),
  });
  if (!response.ok) fail((await response.json()).error);
  let text = "";
  for await (const line of readLines(response, heard)) {
    if (line.startsWith(": waiting")) note(`Still ${line.slice(2)}.`);
    if (!line.startsWith("data: {")) continue;
    const event = JSON.parse(line.slice(6));
    if (event.error) fail(event.error);
    if (event.shoal) return event;
    show((text += event.choices[0].delta.content));
  }
  throw new Error("The connection was lost.");
}

// Returns the reply, or as much of it as came.
async function streamReply(stopped, paragraph, footer) {
  let reply = "";
  const id = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const note = (text, tone = "muted") => Object.assign(footer, { textContent: text, className: `note ${tone}` });
  const show = (text) => {
    if (text.length <= reply.length) return;
    const following = turns.scrollHeight - turns.scrollTop - turns.clientHeight < 60;
    reply = text;
    paragraph.textContent = text.trimStart();
    note("…");
    if (following) turns.scrollTop = turns.scrollHeight;
  };
  note("Reading the prompt…");
  for (let tries = 1; ; tries++) {
    try {
      const { system_fingerprint: version, shoal } = await attempt(id, stopped, show, note);
      note(`version ${version.slice(0, 8)} · digest ${shoal.logits_digest.slice(0, 8)}`);
      return reply;
    } catch (error) {
      if (stopped.aborted || error.final || tries === MAX_ATTEMPTS) {
        note(...(stopped.aborted ? ["Stopped."] : [error.message, "bad"]));
        return reply;
      }
      note(`${error.message} Trying again…`, "warn");
      await sleep(RETRY_MS * (1 + Math.random()));
    }
  }
}

async function send(content) {
  const [paragraph, footer] = [element("p"), element("p")];
  turns.append(element("p", content, "user"), paragraph, footer);
  turns.scrollTop = turns.scrollHeight;
  const conversation = messages;
  conversation.push({ role: "user", content });
  stopper = new AbortController();
  byId("send").textContent = "Stop";
  const reply = await streamReply(stopper.signal, paragraph, footer);
  if (reply) conversation.push({ role: "assistant", content: reply });
  else conversation.pop();
  stopper = null;
  byId("send").textContent = "Send";
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const content = byId("prompt").value.trim();
  if (stopper) stopper.abort();
  else if (content) {
    byId("prompt").value = "";
    send(content);
  }
});
byId("prompt").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  if (!stopper) form.requestSubmit();
});
byId("clear").addEventListener("click", () => {
  stopper?.abort();
  messages = [];
  turns.replaceChildren();
});
