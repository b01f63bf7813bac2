// Lending, from the tap to Stop: this tab's turn, its spells of serving and its rests, and the wake lock.

import { linkedKeys } from "../linked-key.js";
import { getJson, sleep } from "../page.js";
import { countTraffic, hasLooked, monthBytes, reasonToRest } from "./rest.js";
import { startThread, tell } from "./threads.js";

export const ANOTHER_TAB = "Another tab is lending this device. Stop it first.";

const LOCK = "shoal.lending";
const RETRY_MS = 3000;
const UPGRADE_LOOK_MS = 15_000;
const REST_LOOK_MS = 250;
// A rest may outlast the day in which a receipt can be claimed, so a resting tab goes on trying.
const FIRST_CLAIM_PAUSE_MS = 5000;
const LONGEST_CLAIM_PAUSE_MS = 1_800_000;
const HUNG_MS = 20_000; // Well past the time that the thread gives itself to settle.

const askRelease = async () => (await getJson("/web/release.json")).release;
const refusedKeys = new Set();
const untriedKey = () => linkedKeys().find((key) => !refusedKeys.has(key));
const ownRelease = askRelease().catch(() => null); // The page has only just come from there.

export async function someTabLends() {
  const { held } = await navigator.locks.query();
  return held.some(({ name, mode }) => name === LOCK && mode === "exclusive");
}

/** Runs `action`, which changes what tabs share. Throws if one of them is lending. */
export function whileNoTabLends(action) {
  return navigator.locks.request(LOCK, { ifAvailable: true, mode: "shared" }, (lock) => {
    if (!lock) throw new Error(ANOTHER_TAB);
    return action();
  });
}

/**
 * Resolves after `stop` or a failure, to `{failure, pieces, kept}`: see `end` in network-thread.js. Tabs share
 * an identity and a budget, so they take turns. `listener` has `onWaiting()`, `onSpell()`, `onStatus(status)`,
 * `onRest(why)`, `onAway(why)`, `onAwake(held)`, `hasUnsettled()` and `onTurn()`, which returns the introduction.
 * `limits` are for `reasonToRest`.
 */
export async function lend(stop, limits, listener) {
  if (await someTabLends()) listener.onWaiting();
  await hasLooked;
  try {
    return await navigator.locks.request(LOCK, { signal: stop }, () => {
      const screen = new Screen(listener.onAwake);
      return serveThroughOutages(listener.onTurn(), stop, limits, listener, screen).finally(() => screen.letSleep());
    });
  } catch (error) {
    if (error !== stop.reason) throw error;
    return {};
  }
}

/** The threads' code comes from the coordinator, so a failure is final only if that answered before and after. */
async function serveThroughOutages(introduction, stop, limits, listener, screen) {
  let claimPauseMs = 0;
  for (let end = {}; ; ) {
    if (reasonToRest(limits)) screen.letSleep();
    const onlyClaims = await rest(stop, limits, listener, claimPauseMs);
    claimPauseMs = onlyClaims ? Math.min(2 * claimPauseMs || FIRST_CLAIM_PAUSE_MS, LONGEST_CLAIM_PAUSE_MS) : 0;
    if (stop.aborted) return { ...end, failure: undefined };
    if (!onlyClaims) screen.keepOn();
    try {
      const release = await askRelease();
      if (stop.aborted) continue;
      if (release !== (await ownRelease)) return reload();
      const clusterKey = untriedKey() ?? linkedKeys()[0];
      end = await serve({ ...introduction, release, onlyClaims, clusterKey }, stop, limits, listener);
      if (end.failure && (await askRelease())) return end;
    } catch (error) {
      listener.onAway(error.message);
      await sleep(RETRY_MS * (0.5 + Math.random() / 2));
    }
  }
}

/** It has no thread meanwhile, and so no slice in memory. Returns true if it wakes only to claim. */
async function rest(stop, limits, listener, claimPauseMs) {
  const claimAt = reasonToRest(limits) && (await listener.hasUnsettled()) ? performance.now() + claimPauseMs : Infinity;
  while (!stop.aborted && reasonToRest(limits)) {
    listener.onRest(reasonToRest(limits));
    if (performance.now() >= claimAt) return true;
    await sleep(REST_LOOK_MS);
  }
  return false;
}

/** The page resumes its lending. */
function reload() {
  location.reload();
  return new Promise(() => {});
}

function serve(introduction, stop, limits, listener) {
  const ended = new AbortController();
  const { signal } = ended;
  listener.onSpell();
  return new Promise((resolve) => {
    let outdated = false;
    let isLeaving = introduction.onlyClaims;
    let countedBytes = 0;
    const drain = () => {
      isLeaving = true;
      tell(thread, "drain", !stop.aborted);
      setTimeout(resolve, HUNG_MS, { failure: "It did not stop in order, so its last credit may be lost." });
    };
    // Its own coordinator may be upgraded later than the one that has turned it away.
    async function awaitUpgrade() {
      while (!signal.aborted && (await askRelease().catch(() => introduction.release)) === introduction.release) {
        await sleep(UPGRADE_LOOK_MS);
      }
      drain();
    }
    const handlers = {
      status(status) {
        countTraffic(status.trafficBytes - countedBytes);
        countedBytes = status.trafficBytes;
        tell(thread, "allow", countedBytes + limits.capBytes - monthBytes());
        const lacksKey = !status.connected && status.turnedAway && status.trouble.includes("cluster is private");
        if (lacksKey) refusedKeys.add(introduction.clusterKey);
        if (!isLeaving && ((lacksKey && untriedKey()) || reasonToRest(limits))) drain();
        listener.onStatus(status);
      },
      ended: (end) => resolve({ ...end, outdated }),
      outdated() {
        if (!outdated) awaitUpgrade();
        outdated = true;
      },
    };
    const thread = startThread("network-thread.js", handlers, (error) => resolve({ failure: error.message }));
    tell(thread, "start", introduction);
    addEventListener("online", () => tell(thread, "redial"), { signal });
    signal.addEventListener("abort", () => thread.terminate());
    stop.addEventListener("abort", drain, { signal });
  }).finally(() => ended.abort());
}

class Screen {
  #awake = null;
  #onAwake;

  constructor(onAwake) {
    this.#onAwake = onAwake;
  }

  keepOn() {
    if (!this.#awake) keepAwake((this.#awake = new AbortController()).signal, this.#onAwake);
  }

  letSleep() {
    this.#awake?.abort();
    this.#awake = null;
  }
}

/** The browser ends a wake lock whenever the page is hidden, so it is asked for again on each return. */
function keepAwake(ended, onAwake) {
  async function request() {
    if (document.hidden) return;
    const lock = await navigator.wakeLock?.request("screen").catch(() => null);
    onAwake(Boolean(lock));
    if (ended.aborted) lock?.release();
    else ended.addEventListener("abort", () => lock?.release());
  }
  document.addEventListener("visibilitychange", request, { signal: ended });
  request();
}
