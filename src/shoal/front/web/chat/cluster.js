// Requests that any coordinator can answer.

import { recall, remember } from "../join/settings.js";
import { getJson, isOnLoopback, isStranger, OWN_URL } from "../page.js";

const SILENCE_MS = 8000; // A stream has a comment every 2 s.
const UPLOAD_MS = 30000; // What a front gives a body. A slow upload looks like silence.
const SMALL_BODY_BYTES = 4096;
const FINAL_STATUSES = [400, 409, 410, 422];

let preferred = OWN_URL; // The last that answered.

/** What the cluster said. Any other error is the network's. */
export class Refusal extends Error {
  constructor({ message, status, code, param }, waitS = 0) {
    super(message);
    Object.assign(this, { status, code, waitMs: 1000 * waitS });
    // Only Shoal's word on the request itself ends a reply. A proxy may say 404 while its coordinator restarts.
    this.isFinal = status === 404 ? ["id", "model"].includes(param) : status === 413 || (!!code && FINAL_STATUSES.includes(status));
  }
}

async function refusalOf(response) {
  const { status, headers } = response;
  const body = await response.json().catch(() => null); // A proxy's error is no JSON.
  const error = { status, message: `The request was refused (${status}).`, ...body?.error };
  return new Refusal(error, Number(headers.get("Retry-After")) || 0);
}

/** The lines of one coordinator's answer. It fails if that falls silent. */
export async function* readLines(front, path, { method, headers, body, signal } = {}) {
  const ending = new AbortController();
  let timer;
  const allow = (ms) => {
    clearTimeout(timer);
    timer = setTimeout(() => ending.abort(), ms);
  };
  try {
    allow(SILENCE_MS + (body?.size > SMALL_BODY_BYTES ? UPLOAD_MS : 0));
    const response = await fetch(front + path, {
      method,
      body,
      headers: { ...headers, Authorization: `Bearer ${recall("key") ?? ""}` },
      cache: "no-store", // Else a second tab's stream waits for the first's to end.
      signal: AbortSignal.any([ending.signal, signal].filter(Boolean)),
    });
    if (!response.ok) throw await refusalOf(response);
    preferred = front;
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let partial = "";
    for (let read; !(read = await reader.read()).done; ) {
      allow(SILENCE_MS);
      const lines = (partial + read.value).split("\n");
      partial = lines.pop();
      yield* lines;
    }
    yield partial;
  } finally {
    allow(0);
  }
}

/** Before it gets the key or a message. */
async function vet(front) {
  if (front === OWN_URL) return;
  const { cluster, trial_dispatchers } = await getJson(`${front}/v1/directory`);
  if (trial_dispatchers) throw new Error(`The trial of a restore answers at ${front}.`);
  if (isStranger(front, cluster, recall("cluster"))) throw new Error(`Another cluster answers at ${front}.`);
}

/** Gives each coordinator one try. If all fail, it throws the failure that says most. */
export async function atAnyFront(attempt) {
  const others = recall("fronts") ?? [];
  const first = Math.floor(Math.random() * others.length); // So a dead one's pages spread over the rest.
  const failures = [];
  for (const front of new Set([preferred, ...others.slice(first), ...others, OWN_URL])) {
    try {
      await vet(front);
      return await attempt(front);
    } catch (failure) {
      if ([401, 429].includes(failure.status)) throw Object.assign(failure, { isOnlyFailure: !failures.length });
      failures.push(failure);
    }
  }
  throw failures.find((each) => each.isFinal) ?? failures.find((each) => each instanceof Refusal) ?? failures[0];
}

export function ask(path, options) {
  return atAnyFront(async (front) => {
    let text = "";
    for await (const line of readLines(front, path, options)) text += line;
    return JSON.parse(text);
  });
}

/** A cluster's loopback is this browser's only if the page's own address is on its list. */
function withinReach(listed) {
  const isHere = isOnLoopback(OWN_URL) && listed.some((url) => isOnLoopback(url) && new URL(url).port === location.port);
  return listed.filter((url) => isHere || !isOnLoopback(url));
}

export function learnFronts() {
  ask("/v1/directory").then(({ coordinators, cluster }) => {
    if (cluster) remember("cluster", cluster);
    if (coordinators.length) remember("fronts", withinReach(coordinators)); // The trial of a restore names none.
  }, console.warn);
}
