// One reply from the cluster. If it breaks off, it is asked for again under the same id, and so goes on.

import { NO_ANSWER, OWN_URL, sleep } from "./page.js";

const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 8000;
const LONGEST_WAIT_S = 60; // A longer Retry-After is a refusal.
const PATIENCE_MS = 8000;
const UPLOAD_MS = 30000; // What a front gives a body. A slow upload looks like silence.
const SMALL_BODY_BYTES = 4096;
const PASSING_STATUSES = [408, 429, 502, 503];

/** What the cluster said. Any other error is the network's. */
class Refusal extends Error {
  constructor({ message, status, code }, waitS = 0) {
    super(message);
    this.code = code;
    this.waitMs = 1000 * waitS;
    this.final = !PASSING_STATUSES.includes(status) || waitS > LONGEST_WAIT_S;
  }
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

async function refusalOf(response) {
  const { status, headers } = response;
  const body = await response.json().catch(() => null);
  if (body?.error) return new Refusal({ status, ...body.error }, Number(headers.get("Retry-After")));
  // A proxy's own page.
  return status < 500 ? new Refusal({ status, message: `The request was refused (${status}).` }) : new Error();
}

async function attempt({ id, key, messages }, stopped, listener) {
  const silence = new AbortController();
  let timer;
  const heard = (patienceMs = PATIENCE_MS) => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), patienceMs);
  };
  const body = new Blob([JSON.stringify({ messages, stream: true })]);
  heard(PATIENCE_MS + (body.size > SMALL_BODY_BYTES ? UPLOAD_MS : 0));
  const response = await fetch(`${OWN_URL}/v1/chat/completions`, {
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      "Idempotency-Key": id,
      "X-Stream-Early": "1",
      Authorization: `Bearer ${key}`,
    },
    body,
    signal: AbortSignal.any([stopped, silence.signal]),
  });
  if (!response.ok) throw await refusalOf(response);
  const reply = { thinking: "", text: "", finishReason: null };
  let waitS = 0;
  for await (const line of readLines(response, heard)) {
    if (line.startsWith(": waiting")) listener.onWait(`Still ${line.slice(2)}.`);
    if (line.startsWith(": Retry-After: ")) waitS = Number(line.split(" ").pop());
    if (!line.startsWith("data: {")) continue;
    const event = JSON.parse(line.slice(6));
    if (event.error) throw new Refusal(event.error, waitS);
    const { delta, finish_reason: finishReason } = event.choices[0] ?? {};
    reply.thinking += delta?.reasoning_content ?? "";
    reply.text += delta?.content ?? "";
    reply.finishReason ??= finishReason;
    listener.onText(reply);
    if (event.shoal) return { ...reply, version: event.system_fingerprint, digest: event.shoal.logits_digest };
  }
  throw new Error();
}

const abortion = (signal) => new Promise((resolve) => signal.addEventListener("abort", resolve, { once: true }));

/**
 * Tries until it has the reply, is refused or is stopped. `listener` has `onWait(why)` and `onText(reply)`,
 * whose text begins anew with each attempt.
 */
export async function askForReply(messages, key, stopped, listener) {
  if (/[^ -~]/.test(key)) throw new Error("An API key has only ASCII characters.");
  const id = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  for (let pauseMs = FIRST_RETRY_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_RETRY_MS)) {
    try {
      return await attempt({ id, key, messages }, stopped, listener);
    } catch (error) {
      if (stopped.aborted || error.final) throw error;
      listener.onWait(`${error instanceof Refusal ? error.message : NO_ANSWER} Trying again…`);
      await Promise.race([sleep((error.waitMs ?? 0) + pauseMs * (0.5 + Math.random() / 2)), abortion(stopped)]);
    }
  }
}
