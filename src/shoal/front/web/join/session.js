// One spell of lending, from the tap to Stop: this tab's turn, the wake lock and the threads.

import { getJson, sleep } from "../page.js";
import { startThread, tell } from "./threads.js";

const LOCK = "shoal.lending";
const RETRY_MS = 3000;
const UPGRADE_LOOK_MS = 15_000;
const HUNG_MS = 20_000; // Well past the time that the thread gives itself to settle.

const askRelease = async () => (await getJson("/web/release.json")).release;
const ownRelease = askRelease().catch(() => null); // The page has only just come from there.

export async function someTabLends() {
  const { held } = await navigator.locks.query();
  return held.some(({ name }) => name === LOCK);
}

/** Runs `action`, which changes what tabs share. Throws if one of them is lending. */
export function whileNoTabLends(action) {
  return navigator.locks.request(LOCK, { ifAvailable: true }, (lock) => {
    if (!lock) throw new Error("Another tab is lending this device. Stop it first.");
    return action();
  });
}

/**
 * Resolves after `stop` or a failure, to `{failure, pieces, kept}`: see `end` in network-thread.js. Tabs share
 * an identity and a budget, so they take turns. `listener` has `onWaiting()`, `onStatus(status)`,
 * `onAway(why)`, `onAwake(held)` and `onTurn()`, which returns the introduction.
 */
export async function lend(stop, listener) {
  if (await someTabLends()) listener.onWaiting();
  const ended = new AbortController();
  try {
    return await navigator.locks.request(LOCK, { signal: stop }, () => {
      keepAwake(ended.signal, listener.onAwake);
      return serveThroughOutages(listener.onTurn(), stop, listener).finally(() => ended.abort());
    });
  } catch (error) {
    if (error !== stop.reason) throw error;
    return {};
  }
}

/** The threads' code comes from the coordinator, so a failure is final only if that answered before and after. */
async function serveThroughOutages(introduction, stop, listener) {
  for (let end = {}; ; await sleep(RETRY_MS * (0.5 + Math.random() / 2))) {
    if (stop.aborted) return { ...end, failure: undefined };
    try {
      const release = await askRelease();
      if (stop.aborted) continue;
      if (release !== (await ownRelease)) return reload();
      end = await serve({ ...introduction, release }, stop, listener.onStatus);
      if (!end.failure && !end.outdated) return end;
      if (end.failure && (await askRelease())) return end;
    } catch (error) {
      listener.onAway(error.message);
    }
  }
}

/** The page resumes its lending. */
function reload() {
  location.reload();
  return new Promise(() => {});
}

function serve(introduction, stop, status) {
  const ended = new AbortController();
  const { signal } = ended;
  return new Promise((resolve) => {
    let outdated = false;
    const drain = () => {
      tell(thread, "drain");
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
      status,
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
