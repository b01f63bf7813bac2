// Paces downloads so that calls do not queue behind them, by the rule of shoal/worker/downlink.py.

import { sleep } from "../page.js";

const TOLERATED_DELAY_MS = 25;
const REVIEW_MS = 500;
const STALL_MS = 100; // A longer wait for bytes that are due says nothing of the link's rate.
const SLOWER = 0.7;
const FASTER = 1.05;
const LEAST_SHARE = 0.25; // Of the download's best rate: a delay that it does not cause must not stop it.
const NEW_DOWNLOAD_AFTER_MS = 5000;
const CATCH_UP_MS = 50;

export class Throttle {
  bytesPerS = Infinity;
  #bestBytesPerS = 0;
  #receivedBytes = 0;
  #receivedAt = 0;
  #measuredMs = 0;
  #dueAt = -Infinity;
  #delayMs = null;

  /** Only the least counts: a full queue delays every round trip. Null means that no calls could wait. */
  noteDelay(delayMs) {
    if (delayMs === null) this.bytesPerS = Infinity;
    this.#delayMs = delayMs === null ? null : Math.min(this.#delayMs ?? Infinity, delayMs);
  }

  async admit(sizeBytes) {
    const now = performance.now();
    if (now > this.#dueAt + NEW_DOWNLOAD_AFTER_MS) this.#restart(now);
    this.#receivedBytes += sizeBytes;
    this.#measuredMs += Math.min(now - this.#receivedAt, (1000 * sizeBytes) / this.bytesPerS + STALL_MS);
    this.#receivedAt = now;
    if (this.#measuredMs >= REVIEW_MS) this.#review();
    this.#dueAt = Math.max(this.#dueAt, now - CATCH_UP_MS) + (1000 * sizeBytes) / this.bytesPerS;
    if (this.#dueAt > now) await sleep(this.#dueAt - now);
  }

  #restart(now) {
    this.bytesPerS = Infinity;
    this.#bestBytesPerS = this.#receivedBytes = this.#measuredMs = 0;
    this.#receivedAt = now;
  }

  #review() {
    const rate = (1000 * this.#receivedBytes) / this.#measuredMs;
    this.#bestBytesPerS = Math.max(this.#bestBytesPerS, rate);
    if (this.#delayMs > TOLERATED_DELAY_MS) this.bytesPerS = Math.max(SLOWER * rate, LEAST_SHARE * this.#bestBytesPerS);
    else if (this.#delayMs !== null) this.bytesPerS *= FASTER;
    this.#receivedBytes = this.#measuredMs = 0;
    this.#delayMs = null;
  }
}
