// One spell of lending, from the tap to Stop: this tab's turn, the wake lock and the threads.

import { startThread, tell } from "./threads.js";

const LOCK = "shoal.lending";
const HUNG_MS = 20_000; // Well past the time that the thread gives itself to settle.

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
 * `onAwake(held)` and `onTurn()`, which returns the introduction.
 */
export async function lend(stop, listener) {
  if (await someTabLends()) listener.onWaiting();
  const ended = new AbortController();
  try {
    return await navigator.locks.request(LOCK, { signal: stop }, () => {
      keepAwake(ended.signal, listener.onAwake);
      return serve(listener.onTurn(), stop, ended.signal, listener.onStatus).finally(() => ended.abort());
    });
  } catch (error) {
    if (error !== stop.reason) throw error;
    return {};
  }
}

function serve(introduction, stop, ended, status) {
  return new Promise((resolve, reject) => {
    const thread = startThread("network-thread.js", { status, ended: resolve }, reject);
    tell(thread, "start", introduction);
    addEventListener("online", () => tell(thread, "redial"), { signal: ended });
    ended.addEventListener("abort", () => thread.terminate());
    stop.addEventListener("abort", () => {
      tell(thread, "drain");
      setTimeout(reject, HUNG_MS, new Error("It did not stop in order, so its last credit may be lost."));
    });
  });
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
