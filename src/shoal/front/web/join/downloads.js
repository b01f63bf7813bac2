// Brings the slice cache in line with the assignment, one download at a time, within the budget.

import { sleep } from "../page.js";
import { choice, uniform } from "./random.js";
import { Damaged, MAX_SLICES } from "./slice-cache.js";
import { askFor, Crawling } from "./transfer.js";

const RETRY_MS = [1000, 4000];
// How often that pause doubles: after failures that cost little, and after downloads that were all in vain.
const DOUBLINGS = 1;
const DOUBLINGS_IF_DAMAGED = 5;
const SILENT_MS = 6000; // It leaves time for a front before the market sees a stall.
const DETOURS = 32; // After a silent or crawling origin, so many downloads begin at a front.

export class Downloads {
  offer = null; // The one being fetched, also between attempts.
  trouble = "";
  #sliceCache;
  #budgetBytes;
  #onChange;
  #wanted = new Map();
  #origins = [];
  #fronts = [];
  #suspicious = false;
  #failures = new Map(); // By slice. The one that has failed least goes first.
  #failuresInARow = 0;
  #detours = 0;
  #attempt = null;
  #wake = () => {};

  constructor(sliceCache, budgetBytes, onChange) {
    this.#sliceCache = sliceCache;
    this.#budgetBytes = budgetBytes;
    this.#onChange = onChange;
  }

  follow({ slices, origins, fronts }) {
    const before = `${[...this.#wanted.keys()]} ${this.#origins}`;
    let freeBytes = this.#budgetBytes;
    this.#wanted = new Map();
    this.#origins = origins;
    this.#fronts = fronts;
    for (const offer of slices) {
      if (offer.size_bytes > freeBytes || this.#wanted.has(offer.hash) || this.#wanted.size === MAX_SLICES) continue;
      this.#wanted.set(offer.hash, offer);
      freeBytes -= offer.size_bytes;
    }
    if (!this.#wanted.has(this.offer?.hash)) this.#attempt?.abort();
    for (const hash of this.#failures.keys()) if (!this.#wanted.has(hash)) this.#failures.delete(hash);
    if (before !== `${[...this.#wanted.keys()]} ${origins}`) this.#wake();
  }

  /** A result was refused. If a slice is the cause, it is fetched again. */
  suspectDamage() {
    this.#suspicious = true;
    this.#attempt?.abort();
    this.#wake();
  }

  async run() {
    for (;;) {
      while (this.#suspicious) {
        this.#suspicious = false;
        await this.#sliceCache.recheck();
      }
      const fileless = [...this.#sliceCache.fileless].find((hash) => this.#wanted.has(hash));
      if (fileless) {
        await this.#sliceCache.writeBack(fileless);
        continue;
      }
      const failures = ({ hash }) => this.#failures.get(hash) ?? 0;
      const lacking = [...this.#wanted.values()].filter(({ hash }) => !this.#sliceCache.slices.has(hash));
      const [missing] = lacking.sort((one, other) => failures(one) - failures(other));
      this.offer = (this.#origins.length && missing) || null;
      if (this.offer) {
        await this.#download(this.offer);
      } else {
        this.trouble = "";
        this.#onChange();
        await new Promise((resolve) => (this.#wake = resolve));
      }
    }
  }

  /**
   * A front has every slice too, and may be all that this network lets through. Fronts get two tries, since the
   * first goes on from what the origin left, which may be spoilt. A source that crawls gets another turn after the
   * rest, since the line may be what is slow.
   */
  async #download(offer) {
    const { signal } = (this.#attempt = new AbortController());
    this.#onChange();
    let doublings = DOUBLINGS;
    const fronts = this.#fronts.length ? [choice(this.#fronts), choice(this.#fronts)] : [];
    const origin = choice(this.#origins);
    const sources = [origin, ...fronts.map((front) => `${front}/slices`)];
    const isDetour = this.#detours-- > 0;
    for (const [turn, source] of (isDetour ? sources.reverse() : sources).entries()) {
      const isTrial = !turn && !isDetour && fronts.length;
      const error = await (isTrial ? this.#tryOrigin(source, offer, signal) : this.#fetchFrom(source, offer, signal));
      if (signal.aborted) return;
      if (!error) {
        [this.trouble, this.#failuresInARow] = ["", 0];
        return void this.#failures.delete(offer.hash);
      }
      if (error instanceof Crawling) {
        sources.push(source);
        this.#detours = source === origin ? DETOURS : 0;
      }
      if (error instanceof Damaged) doublings = DOUBLINGS_IF_DAMAGED;
    }
    this.#failures.set(offer.hash, (this.#failures.get(offer.hash) ?? 0) + 1);
    const pause = sleep(2 ** Math.min(this.#failuresInARow++, doublings) * uniform(...RETRY_MS));
    await Promise.race([pause, new Promise((resolve) => (this.#wake = resolve))]);
  }

  /** A firewall may drop its packets, which no error shows. */
  async #tryOrigin(origin, offer, signal) {
    const [watched, fetchedBytes] = [new AbortController(), this.#sliceCache.fetchedBytes(offer)];
    signal.addEventListener("abort", () => watched.abort());
    const timer = setTimeout(() => {
      if (this.#sliceCache.fetchedBytes(offer) > fetchedBytes) return;
      this.#detours = DETOURS;
      watched.abort();
    }, SILENT_MS);
    if (signal.aborted) watched.abort();
    return this.#fetchFrom(origin, offer, watched.signal).finally(() => clearTimeout(timer));
  }

  /** It keeps to a source for as long as that gets it further. Returns the error that ends that. */
  async #fetchFrom(source, offer, signal) {
    for (;;) {
      const fetchedBytes = this.#sliceCache.fetchedBytes(offer);
      const error = await this.#makeRoom(source, offer, signal)
        .then(() => this.#sliceCache.fetch(offer, source, signal))
        .catch((failure) => failure);
      if (!error || signal.aborted) return error;
      this.trouble =
        error instanceof RangeError
          ? "The browser won't give this much memory. Stop, and choose less."
          : `A download failed and is being retried: ${error.message}`;
      if (error instanceof Crawling || this.#sliceCache.fetchedBytes(offer) <= fetchedBytes) return error;
      await sleep(uniform(...RETRY_MS));
    }
  }

  /** No slice goes for one that the source does not send. If it can, it stays until that is whole. */
  async #makeRoom(source, offer, signal) {
    if (!this.#inTheWay(offer).length) return;
    await askFor(`${source}/${offer.hash}`, offer.size_bytes, signal);
    await this.#sliceCache.fetchBeside(this.#inTheWay(offer), offer, source, signal);
    signal.throwIfAborted();
    for (let hash; (hash = this.#inTheWay(offer)[0]); ) {
      await this.#sliceCache.remove(hash);
      this.#onChange();
    }
  }

  #inTheWay(offer) {
    const [{ slices }, found] = [this.#sliceCache, []];
    let usedBytes = [...slices.values()].reduce((sum, { size }) => sum + size, 0);
    for (const [hash, { size }] of slices) {
      if (usedBytes + offer.size_bytes <= this.#budgetBytes && slices.size - found.length < MAX_SLICES) break;
      if (this.#wanted.has(hash)) continue;
      usedBytes -= size;
      found.push(hash);
    }
    return found;
  }
}
