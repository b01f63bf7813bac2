// Brings the shelf in line with the assignment, one download at a time, within the budget.

import { sleep } from "../page.js";
import { choice, uniform } from "./random.js";
import { MAX_SLICES } from "./shelf.js";
import { Unreachable } from "./transfer.js";

const RETRY_MS = [1000, 4000];

export class Downloads {
  offer = null; // The one being fetched, also between attempts.
  trouble = "";
  #shelf;
  #budgetBytes;
  #onChange;
  #wanted = new Map();
  #origins = [];
  #fronts = [];
  #suspicious = false;
  #attempt = null;
  #wake = () => {};

  constructor(shelf, budgetBytes, onChange) {
    this.#shelf = shelf;
    this.#budgetBytes = budgetBytes;
    this.#onChange = onChange;
  }

  follow({ slices, origins, fronts }) {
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
    this.#wake();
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
        await this.#shelf.recheck();
      }
      const missing = [...this.#wanted.values()].find(({ hash }) => !this.#shelf.slices.has(hash));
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

  async #download(offer) {
    const { signal } = (this.#attempt = new AbortController());
    try {
      await this.#makeRoom(offer.size_bytes);
      this.#onChange();
      await this.#fetchByAnyWay(offer, signal);
      this.trouble = "";
    } catch (error) {
      if (signal.aborted) return;
      this.trouble =
        error instanceof RangeError
          ? "The browser won't give this much memory. Stop, and choose less."
          : `A download failed and is being retried: ${error.message}`;
      await sleep(uniform(...RETRY_MS));
    }
  }

  async #fetchByAnyWay(offer, signal) {
    try {
      await this.#shelf.fetch(offer, choice(this.#origins), signal);
    } catch (error) {
      if (!(error instanceof Unreachable) || !this.#fronts.length) throw error;
      await this.#shelf.fetch(offer, `${choice(this.#fronts)}/slices`, signal);
    }
  }

  async #makeRoom(sizeBytes) {
    const { slices } = this.#shelf;
    let usedBytes = [...slices.values()].reduce((sum, { size }) => sum + size, 0);
    for (const [hash, { size }] of [...slices]) {
      if (usedBytes + sizeBytes <= this.#budgetBytes && slices.size < MAX_SLICES) break;
      if (this.#wanted.has(hash)) continue;
      usedBytes -= size;
      await this.#shelf.remove(hash);
    }
  }
}
