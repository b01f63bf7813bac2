// Slices in the browser's private file system. A file is named `<hash>.<size>`, so a shorter one is unfinished.
// When storage is missing or full, the device still serves, from memory alone.

import { sleep } from "../page.js";
import { isHash } from "./bytes.js";

const OPEN_TRIES = 20;
const OPEN_PAUSE_MS = 100;

const nameOf = (offer) => `${offer.hash}.${offer.size_bytes}`;

export class Cache {
  trouble = "";
  #folder = null;

  get works() {
    return Boolean(this.#folder) && !this.trouble;
  }

  /** The files that are there, the newest first. */
  async list() {
    const files = await this.#attempt(async () => {
      const root = await navigator.storage.getDirectory();
      this.#folder = await root.getDirectoryHandle("slices", { create: true });
      const found = [];
      for await (const handle of this.#folder.values()) found.push(await handle.getFile());
      return found;
    });
    return (files ?? [])
      .sort((one, other) => other.lastModified - one.lastModified)
      .map((file) => [file, ...file.name.split(".")])
      .filter(([, hash]) => isHash(hash))
      .map(([file, hash, size]) => ({ hash, size_bytes: Number(size), storedBytes: file.size }));
  }

  /** A slice's file, which is made if it is missing. It must be closed. */
  async open(offer) {
    const handle = this.#folder && (await this.#attempt(() => this.#lock(nameOf(offer))));
    let writable = Boolean(handle);
    return {
      size: handle?.getSize() ?? 0,
      read: (bytes, at) => handle.read(bytes, { at }),
      write: (bytes, at) => {
        try {
          if (writable && handle.write(bytes, { at }) !== bytes.length) throw new Error("it is full");
        } catch (error) {
          writable = false;
          this.#complain(error);
        }
        return writable;
      },
      empty: () => handle?.truncate(0),
      close: () => handle?.close(),
    };
  }

  async remove(offer) {
    await this.#folder?.removeEntry(nameOf(offer)).catch((error) => {
      if (error.name !== "NotFoundError") this.#complain(error);
    });
  }

  /** Just after a reload, the page before may still have the file open. */
  async #lock(name) {
    const file = await this.#folder.getFileHandle(name, { create: true });
    for (let tries = 1; ; tries++) {
      try {
        return await file.createSyncAccessHandle();
      } catch (error) {
        if (tries === OPEN_TRIES) throw error;
        await sleep(OPEN_PAUSE_MS);
      }
    }
  }

  #attempt(action) {
    return action().catch((error) => this.#complain(error));
  }

  #complain(error) {
    this.trouble = `This browser can't store slices (${error.message}), so a reload will download them again.`;
  }
}
