// Replies, as background responses: docs/jobs.md. A tab streams only the one in sight, and polls for the others,
// since a browser allows all its tabs six connections to a host.

import { recall } from "../join/settings.js";
import { sleep } from "../page.js";
import { Refusal, ask, atAnyFront, learnFronts, readLines } from "./cluster.js";
import * as history from "./history.js";

const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 8000;
const SAVE_EVERY_MS = 2000;
const DELTAS = { "response.output_text.delta": "text", "response.reasoning_text.delta": "thinking" };
const LAST_EVENTS = ["response.completed", "response.incomplete", "response.failed"];
const KEY_END_CHARACTERS = 4;
const KEPT_MS = 2 * 86_400_000; // By the cluster.
const STAND_IN = { input: ".", max_output_tokens: 1 };

const keyEnd = () => (recall("key") ?? "").slice(-KEY_END_CHARACTERS);
const hiddenFrom = new Map(); // For a discard, the end of the key that could not reach it.

/** To another account, a response looks as if it were gone. */
const needsItsKey = (turn, error, usedEnd) => error.isFinal && error.status === 404 && (turn?.keyEnd ?? usedEnd) !== usedEnd;

/** In the page's own words, where one of its controls is the remedy. */
function explain({ code, status, message }) {
  if (code === "context_length_exceeded" || status === 413) {
    return "This is too long for the model. Shorten the message, or choose New chat.";
  }
  return status === 404 && code !== "model_not_found" ? "The cluster no longer has this reply, or it was asked for with another key." : message;
}

/** A stream's comment, such as "place 3, waiting in line, about 42 s". */
function describeWait(comment) {
  const [, place, rest] = comment.match(/^(?:place (\d+)(?:, )?)?(?:keep-alive)?(.*)/);
  if (!place) return rest && `Still ${rest}.`;
  return [`Place ${place} in line`, rest.replace(/^waiting in line(, )?/, "")].filter(Boolean).join(", ");
}

function endingOf({ status, output, error, model: writtenBy, system_fingerprint: version, shoal }) {
  if (!output.length) return { state: status, problem: error ? explain(error) : "" };
  const parts = output.flatMap((item) => item.content ?? []);
  const joined = (type) => parts.map((part) => (part.type === type ? part.text : "")).join("");
  return { state: status, thinking: joined("reasoning_text"), text: joined("output_text"), writtenBy, version, digest: shoal.logits_digest };
}

const fail = (turn, refusal) => history.endTurn(turn, { state: "failed", problem: explain(refusal) });

async function create(requestId, request) {
  const body = new Blob([JSON.stringify({ ...request, background: true })], { type: "application/json" });
  return (await ask("/v1/responses", { method: "POST", headers: { "Idempotency-Key": requestId }, body })).id;
}

/** The page's list may be days old, and a cluster with one fleet lets its model answer to any name. */
async function checkListed(model) {
  const { data } = await ask("/v1/models");
  if (!data.length || data.some(({ id }) => id === model)) return;
  throw new Refusal({ message: `The cluster no longer serves ${model}.`, status: 404, code: "model_not_found", param: "model" });
}

/** Whether the reply is still wanted. Stop does not abort this, since its answer names the job that must be stopped. */
async function submit(turn) {
  const input = await history.inputOf(turn);
  if (turn.model && !(await history.wasSent(turn))) await checkListed(turn.model);
  const usedEnd = (turn.keyEnd = keyEnd());
  if (!(await history.noteSending(turn))) return false;
  try {
    turn.responseId = await create(turn.requestId, { input, model: turn.model });
  } catch (error) {
    // A limit may have been reached by this very job, at a coordinator whose answer was lost.
    if (error.status === 401 || (error.status === 429 && error.isOnlyFailure)) await history.noteRefused(turn, usedEnd);
    throw error;
  }
  learnFronts();
  return history.noteAccepted(turn);
}

/** Adds events to `turn`, and returns the response once it has ended. */
async function stream(front, turn, signal, onChange) {
  const path = `/v1/responses/${turn.responseId}?stream=true&starting_after=${turn.after}`;
  let savedAt = -Infinity;
  for await (const line of readLines(front, path, { signal })) {
    if (/^: (?!Server-Timing:)/.test(line)) onChange({ wait: describeWait(line.slice(2)) });
    if (line.startsWith("data: ")) {
      const event = JSON.parse(line.slice(6));
      if (event.type === "error") throw new Refusal(event.error);
      if (LAST_EVENTS.includes(event.type)) return event.response;
      turn.after = event.sequence_number;
      turn.writtenBy = event.response?.model ?? turn.writtenBy;
      if (!(event.type in DELTAS)) continue;
      turn[DELTAS[event.type]] += event.delta;
      onChange({});
    }
    if (performance.now() > savedAt + SAVE_EVERY_MS) {
      savedAt = performance.now();
      history.noteProgress(turn);
    }
  }
  throw new Error("The stream broke off.");
}

/** Until the turn ends or `signal` aborts. `onChange` gets what it `wait`s for, if anything, and if it `needsKey`. */
export async function follow(turn, signal, onChange) {
  let pauseMs = FIRST_RETRY_MS;
  while (!signal.aborted) {
    const [before, usedEnd] = [turn.after, keyEnd()];
    try {
      if (!turn.responseId && !(await submit(turn))) return;
      return history.endTurn(turn, endingOf(await atAnyFront((front) => stream(front, turn, signal, onChange))));
    } catch (error) {
      if (signal.aborted) return;
      if (needsItsKey(turn, error, usedEnd)) return onChange({ wait: "This reply was asked for with another key.", needsKey: true });
      if (error.isFinal) return fail(turn, error);
      if (error.status === 401) return onChange({ wait: usedEnd ? "The cluster does not accept this API key." : "This needs an API key.", needsKey: true });
      onChange({ wait: `${error instanceof Refusal ? error.message : "No coordinator answers."} Trying again…` });
      if (turn.after > before) pauseMs = FIRST_RETRY_MS;
      await sleep((error.waitMs ?? 0) + pauseMs * (0.5 + Math.random() / 2));
      pauseMs = Math.min(2 * pauseMs, LONGEST_RETRY_MS);
    }
  }
}

/** One look at a reply that is out of sight. The cluster keeps it for only two days. */
export async function collect(turn) {
  const usedEnd = keyEnd();
  try {
    if (!turn.responseId && !(await submit(turn))) return;
    const response = await ask(`/v1/responses/${turn.responseId}`);
    if (!["queued", "in_progress"].includes(response.status)) return history.endTurn(turn, endingOf(response));
  } catch (error) {
    if (error.isFinal && !needsItsKey(turn, error, usedEnd)) return fail(turn, error);
  }
}

/** Only a request's repetition names its job. A stopped message is sent again only if the cluster has it already. */
async function findJob(requestId, input, model) {
  try {
    return { job: await create(requestId, { ...STAND_IN, model }), isStandIn: true };
  } catch (error) {
    if (error.status !== 409) throw error;
    return { job: await create(requestId, { input, model }) };
  }
}

/** Stops and removes what is no longer wanted. What fails stays for the next call. */
export async function sendDiscards() {
  for (const id of await history.discarded()) {
    const usedEnd = keyEnd();
    const discard = await history.discardOf(id);
    if (!discard || hiddenFrom.get(id) === usedEnd) continue;
    const { input, model, at, sentWith } = discard;
    const isGone = input && Date.now() > at + KEPT_MS;
    // Another key may be of the same account. If it finds no such job, the one that sent it still might.
    let isHidden = input && !isGone && sentWith?.at(-1) !== usedEnd;
    try {
      if (!isGone) {
        const { job, isStandIn } = input ? await findJob(id, input, model) : { job: id };
        await ask(`/v1/responses/${job}`, { method: "DELETE" });
        isHidden &&= isStandIn;
      }
    } catch (error) {
      const isFinal = error.isFinal || (input && error.status === 401);
      if (input && error instanceof Refusal && !isFinal) continue; // The others' removal may make room.
      if (!isFinal) return;
      const isReplaced = input && usedEnd && error.status === 401; // The next key may be of its account.
      isHidden ||= isReplaced || needsItsKey(discard, error, usedEnd);
    }
    if (isHidden) hiddenFrom.set(id, usedEnd);
    else await history.forgetDiscard(id);
  }
}
