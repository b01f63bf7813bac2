// One spell of lending, from the tap to Stop: this tab's turn, the wake lock and the threads.

import { startThread, tell } from "./threads.js";

const LOCK = "shoal.lending";
const DRAIN_MS = 8000;

/**
 * Resolves once `stop` has been aborted and the credit is settled. Tabs share an identity and a budget, so
 * they take turns. `listener` has `onWaiting()`, `onStatus(status)` and `onAwake(held)`.
 */
export async function lend(introduction, stop, listener) {
  const { held } = await navigator.locks.query();
  if (held.some(({ name }) => name === LOCK)) listener.onWaiting();
  const ended = new AbortController();
  try {
    await navigator.locks.request(LOCK, { signal: stop }, () => {
      navigator.storage?.persist?.(); // Asks that the slices outlast a full disk.
      keepAwake(ended.signal, listener.onAwake);
      return serve(introduction, stop, ended.signal, listener.onStatus);
    });
  } catch (error) {
    if (error !== stop.reason) throw error;
  } finally {
    ended.abort();
  }
}

function serve(introduction, stop, ended, status) {
  return new Promise((resolve, reject) => {
    const thread = startThread("network-thread.js", { status, drained: resolve }, reject);
    tell(thread, "start", introduction);
    addEventListener("online", () => tell(thread, "redial"), { signal: ended });
    ended.addEventListener("abort", () => thread.terminate());
    stop.addEventListener("abort", () => {
      tell(thread, "drain");
      setTimeout(resolve, DRAIN_MS);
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
