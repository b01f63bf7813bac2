// Brings the shelf in line with the assignment, one download at a time, within the budget.

import { sleep } from "../page.js";
import { choice, uniform } from "./random.js";

const RETRY_MS = [1000, 4000];

export class Downloads {
  offer = null; // The one being fetched, also between attempts.
  trouble = "";
  #shelf;
  #budgetBytes;
  #onChange;
  #wanted = new Map();
  #origins = [];
  #attempt = null;
  #wake = () => {};

  constructor(shelf, budgetBytes, onChange) {
    this.#shelf = shelf;
    this.#budgetBytes = budgetBytes;
    this.#onChange = onChange;
  }

  follow({ slices, origins }) {
    let freeBytes = this.#budgetBytes;
    this.#wanted = new Map();
    this.#origins = origins;
    for (const offer of slices) {
      if (offer.size_bytes > freeBytes || this.#wanted.has(offer.hash)) continue;
      this.#wanted.set(offer.hash, offer);
      freeBytes -= offer.size_bytes;
    }
    if (!this.#wanted.has(this.offer?.hash)) this.#attempt?.abort();
    this.#wake();
  }

  async run() {
    for (;;) {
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
      await this.#shelf.fetch(offer, choice(this.#origins), signal);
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

  async #makeRoom(sizeBytes) {
    const { slices } = this.#shelf;
    let usedBytes = [...slices.values()].reduce((sum, { size }) => sum + size, 0);
    for (const [hash, { size }] of [...slices]) {
      if (usedBytes + sizeBytes <= this.#budgetBytes) break;
      if (this.#wanted.has(hash)) continue;
      usedBytes -= size;
      await this.#shelf.remove(hash);
    }
  }
}
