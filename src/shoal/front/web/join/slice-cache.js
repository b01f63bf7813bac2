// The slices on this device. Each is read or downloaded straight to its place in the kernels' memory, and
// hashed there, so it is never in memory twice.

import { sleep } from "../page.js";
import { aligned } from "./kernels.js";
import { receive } from "./transfer.js";

export const MAX_SLICES = 4096; // As many as a device may list.
const READ_STEP_BYTES = 8 << 20;

/** A whole download was in vain. */
export class Damaged extends Error {}

export class SliceCache {
  slices = new Map(); // Those that are whole and checked, by hash, in the order of their addresses.
  loading = null; // An offer, with how many of its bytes are here.
  fileless = new Set(); // They have made way for a download, and are still in memory.
  #kernels;
  #cache;
  #throttle;
  #end;
  #budgetBytes;
  #unfinished = []; // The newest first.

  constructor(kernels, cache, throttle) {
    this.#throttle = throttle;
    this.#kernels = kernels;
    this.#cache = cache;
    this.#end = kernels.firstAddress;
  }

  /** Takes up what earlier visits stored. The newest files stay if the budget has shrunk. */
  async restore(budgetBytes) {
    this.#budgetBytes = budgetBytes;
    for (const file of await this.#cache.list()) {
      if (file.size_bytes > budgetBytes || this.slices.size === MAX_SLICES) {
        await this.#cache.remove(file);
        continue;
      }
      budgetBytes -= file.size_bytes;
      if (file.storedBytes === file.size_bytes) await this.#load(file, () => {}).catch(() => this.#cache.remove(file));
      else this.#unfinished.push(file);
    }
  }

  /** Downloads a slice, or resumes. */
  async fetch(offer, origin, signal) {
    const unfinished = await this.#begin(offer);
    await this.#load(offer, (sink) =>
      receive(`${origin}/${offer.hash}`, sink, this.#throttle, signal).finally(() => {
        unfinished.storedBytes = sink.loadedBytes;
      }),
    ).catch((error) => {
      if (error instanceof Damaged) unfinished.storedBytes = 0;
      throw error;
    });
    this.#unfinished.shift();
  }

  /** Downloads and checks a slice's file in place of those of the `leaving` ones, which can serve meanwhile. */
  async fetchBeside(leaving, offer, origin, signal) {
    if (!this.#cache.works) return;
    for (const hash of leaving) {
      this.fileless.add(hash);
      await this.#cache.remove({ hash, size_bytes: this.slices.get(hash).size });
    }
    const unfinished = await this.#begin(offer);
    const file = await this.#cache.open(offer);
    let hasher;
    const sink = {
      size_bytes: offer.size_bytes,
      rewind: () => {
        sink.loadedBytes = 0;
        hasher = this.#kernels.beginPassingHash(this.#end);
      },
      append: (chunk) => {
        expectRoom(sink, chunk);
        if (!file.write(chunk, sink.loadedBytes)) throw new Error(this.#cache.trouble);
        hasher.add(chunk);
        unfinished.storedBytes = sink.loadedBytes += chunk.length;
      },
    };
    try {
      sink.rewind();
      const storedBytes = Math.min(file.size, offer.size_bytes);
      for (const step = new Uint8Array(Math.min(READ_STEP_BYTES, storedBytes)); sink.loadedBytes < storedBytes; ) {
        const chunk = step.subarray(0, storedBytes - sink.loadedBytes);
        file.read(chunk, sink.loadedBytes);
        hasher.add(chunk);
        sink.loadedBytes += chunk.length;
        await sleep(0); // Calls go on meanwhile.
      }
      await receive(`${origin}/${offer.hash}`, sink, this.#throttle, signal);
      expectHash(hasher.finish(), offer);
    } catch (error) {
      if (error instanceof Damaged) {
        file.empty();
        unfinished.storedBytes = 0;
      }
      if (this.#cache.works) throw error;
    } finally {
      file.close();
    }
  }

  /** For a fileless slice that is to stay after all. Not for use during a fetch. */
  async writeBack(hash) {
    const { address, size } = this.slices.get(hash);
    const file = await this.#cache.open(await this.#begin({ hash, size_bytes: size }));
    file.write(this.#kernels.bytes(address, size), 0);
    file.close();
    this.#unfinished.shift();
    this.fileless.delete(hash);
  }

  /** With those that are stored, and not yet read back. */
  fetchedBytes({ hash }) {
    const storedBytes = this.#unfinished.find((file) => file.hash === hash)?.storedBytes ?? 0;
    return Math.max(storedBytes, this.loading?.loadedBytes ?? 0);
  }

  /** Hashes every slice anew, and drops those that are damaged. Not for use during a fetch. */
  async recheck() {
    for (const [hash, slice] of [...this.slices]) {
      const hasher = this.#kernels.beginHash(slice.address);
      for (let hashed = READ_STEP_BYTES; hashed < slice.size; hashed += READ_STEP_BYTES) {
        hasher.advance(hashed);
        await sleep(0);
      }
      hasher.advance(slice.size);
      if (hasher.finish(slice.size) !== hash) await this.remove(hash);
    }
  }

  /** Later slices move down, since WebAssembly's memory never shrinks. Not for use during a fetch. */
  async remove(hash) {
    const { address, size } = this.slices.get(hash);
    const gap = aligned(size);
    this.slices.delete(hash);
    this.fileless.delete(hash);
    this.#kernels.bytes(address, this.#end - address).copyWithin(0, gap);
    for (const slice of this.slices.values()) if (slice.address > address) slice.address -= gap;
    this.#end -= gap;
    await this.#cache.remove({ hash, size_bytes: size });
  }

  /** Null if a slice is not here, or the work is malformed. */
  compute(hashes, work, binding) {
    const slices = hashes.map((hash) => this.slices.get(hash));
    const free = this.#end + aligned(this.loading?.size_bytes ?? 0);
    return slices.every(Boolean) ? this.#kernels.compute(slices, work, free, binding) : null;
  }

  /** Other unfinished downloads stay while there is room for them. */
  async #begin(offer) {
    const unfinished = { ...offer, storedBytes: this.fetchedBytes(offer) };
    const others = this.#unfinished.filter(({ hash }) => hash !== offer.hash);
    let roomBytes = this.#budgetBytes - offer.size_bytes;
    for (const [hash, { size }] of this.slices) if (!this.fileless.has(hash)) roomBytes -= size;
    this.#unfinished = [unfinished];
    for (const file of others) {
      if (file.storedBytes && file.storedBytes <= roomBytes) {
        roomBytes -= file.storedBytes;
        this.#unfinished.push(file);
      } else await this.#cache.remove(file);
    }
    return unfinished;
  }

  async #load(offer, fetchRest) {
    const sink = new Sink(this.#kernels, this.#end, offer);
    this.loading = sink;
    try {
      await sink.fill(await this.#cache.open(offer), fetchRest);
      this.slices.set(offer.hash, this.#kernels.describe(this.#end, offer.size_bytes));
      this.#end += aligned(offer.size_bytes);
    } finally {
      this.loading = null;
    }
  }
}

function expectRoom(sink, chunk) {
  if (sink.loadedBytes + chunk.length > sink.size_bytes) throw new Damaged("the slice is longer than granted");
}

function expectHash(found, { hash }) {
  if (found !== hash) throw new Damaged("the slice does not match its hash");
}

/** One slice on its way in. */
class Sink {
  #kernels;
  #address;
  #file;
  #hasher;

  constructor(kernels, address, { hash, size_bytes }) {
    Object.assign(this, { hash, size_bytes });
    this.#kernels = kernels;
    this.#address = address;
    kernels.bytes(address, size_bytes); // Fails before any download, if the memory can't be had.
    this.rewind();
  }

  async fill(file, fetchRest) {
    this.#file = file;
    try {
      const storedBytes = Math.min(file.size, this.size_bytes);
      while (this.loadedBytes < storedBytes) {
        const room = this.#room(Math.min(READ_STEP_BYTES, storedBytes - this.loadedBytes));
        file.read(room, this.loadedBytes);
        this.#advance(room.length);
        await sleep(0); // Calls go on meanwhile.
      }
      await fetchRest(this);
      expectHash(this.#hasher.finish(this.loadedBytes), this);
    } catch (error) {
      if (error instanceof Damaged) file.empty();
      throw error;
    } finally {
      file.close();
    }
  }

  rewind() {
    this.loadedBytes = 0;
    this.#hasher = this.#kernels.beginHash(this.#address);
  }

  append(chunk) {
    expectRoom(this, chunk);
    this.#room(chunk.length).set(chunk);
    this.#file.write(chunk, this.loadedBytes);
    this.#advance(chunk.length);
  }

  #room(size) {
    return this.#kernels.bytes(this.#address + this.loadedBytes, size);
  }

  #advance(size) {
    this.loadedBytes += size;
    this.#hasher.advance(this.loadedBytes);
  }
}
