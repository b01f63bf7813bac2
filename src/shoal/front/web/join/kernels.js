// The C kernels in WebAssembly. Their memory holds the slices back to back, then one call's scratch.

import { getJson } from "../page.js";
import { fromBase64, fromJson, toHex, viewOf } from "./bytes.js";

const PAGE_BYTES = 65536;
const LINE_BYTES = 64;
const HASH_BLOCK_BYTES = 64;
const HOLDER_WORDS = 10;
const ARRAYS = ["gate_up", "down", "gate_up_scales", "down_scales", "sigmoid"]; // As in ShoalHolder.

export const aligned = (address) => Math.ceil(address / LINE_BYTES) * LINE_BYTES;

export class Kernels {
  #exports;

  /** Throws unless this browser gives the known answer. */
  static async load() {
    const response = await fetch(new URL("kernels.wasm", import.meta.url));
    if (!response.ok) throw new Error(`The kernels could not be fetched: status ${response.status}.`);
    const binary = await response.arrayBuffer();
    if (!globalThis.WebAssembly?.validate(binary)) throw new Error("This browser lacks WebAssembly SIMD.");
    const kernels = new Kernels((await WebAssembly.instantiate(binary)).instance.exports);
    const known = await getJson("/web/known-call.json");
    for (const call of [known, ...known.others]) kernels.#testAgainst(call);
    return kernels;
  }

  constructor(exports) {
    this.#exports = exports;
    this.firstAddress = aligned(exports.__heap_base.value);
  }

  /** A view of the memory, which grows to hold it. Growing ends all earlier views. */
  bytes(address, size) {
    const { memory } = this.#exports;
    const missing = address + size - memory.buffer.byteLength;
    if (missing > 0) memory.grow(Math.ceil(missing / PAGE_BYTES));
    return new Uint8Array(memory.buffer, address, size);
  }

  /** What the safetensors file at `address` holds, and where in the file its arrays are. */
  describe(address, size) {
    const file = this.bytes(address, size);
    const view = viewOf(file);
    const bodyAt = 8 + view.getUint32(0, true);
    const tensors = fromJson(file.subarray(8, bodyAt));
    const offsetOf = (name) => bodyAt + tensors[name].data_offsets[0];
    const [layer, ...shape] = [0, 4, 8, 12, 16].map((at) => view.getInt32(offsetOf("layout") + at, true));
    const rounded = tensors.layout.shape[0] > 5;
    return { address, size, layer, shape: [...shape, Number(rounded)], offsets: ARRAYS.map(offsetOf) };
  }

  /**
   * Returns the sums and the proofs, or null if the work is malformed. With the call's `binding`, it also has
   * `compact` proofs if it can. The memory from `free` on is used.
   */
  compute(slices, work, free, binding) {
    const holdersAt = free + 4 * slices.length;
    const words = Uint32Array.from([
      ...slices.map((_, index) => holdersAt + 4 * HOLDER_WORDS * index),
      ...slices.flatMap(({ address, shape, offsets }) => [...shape, ...offsets.map((at) => address + at)]),
    ]);
    const workAt = free + words.byteLength;
    const scratchAt = workAt + work.length;
    this.bytes(free, words.byteLength).set(new Uint8Array(words.buffer));
    this.bytes(workAt, work.length).set(work);
    const scratchBytes = this.#exports.open_call(free, slices.length, workAt, work.length);
    this.bytes(scratchAt, scratchBytes);
    if (!scratchBytes || !this.#exports.run_call(scratchAt)) return null;
    const take = (gather) => {
      const out = this.bytes(scratchAt + scratchBytes, gather(0));
      gather(out.byteOffset);
      return out.slice();
    };
    const [sums, proofs] = [this.#exports.gather_sums, this.#exports.gather_proofs].map(take);
    return { sums, proofs, compact: binding && this.#compact(binding, scratchAt + scratchBytes) };
  }

  #compact(binding, free) {
    this.bytes(free, binding.length).set(binding);
    const found = viewOf(this.bytes(this.#exports.compact_proofs(free, binding.length, free + binding.length), 8));
    const [address, size] = [0, 4].map((at) => found.getUint32(at, true));
    return size ? this.bytes(address, size).slice() : null;
  }

  /** Hashes the bytes from `address` on as they arrive. Both functions take how many are there by now. */
  beginHash(address) {
    const { hash_begin: begin, hash_advance: advance, hash_finish: finish } = this.#exports;
    begin(address);
    return { advance, finish: (size) => toHex(this.bytes(finish(size), 32)) };
  }

  /** For bytes that have no place in memory. They only pass through `free`, so calls can go on between chunks. */
  beginPassingHash(free) {
    const hasher = this.beginHash(free);
    let [size, rest] = [0, new Uint8Array()]; // The rest is short of a block.
    const place = (chunk) => {
      const bytes = this.bytes(free, rest.length + chunk.length);
      bytes.set(rest);
      bytes.set(chunk, rest.length);
      this.#exports.hash_move(free);
      size += chunk.length;
      rest = bytes.slice(bytes.length - (size % HASH_BLOCK_BYTES));
      return size;
    };
    return { add: (chunk) => hasher.advance(place(chunk)), finish: () => hasher.finish(place([])) };
  }

  #testAgainst(known) {
    const [file, work, binding] = [known.slice, known.work, known.binding].map(fromBase64);
    const address = this.firstAddress;
    this.bytes(address, file.length).set(file);
    const got = this.compute([this.describe(address, file.length)], work, aligned(address + file.length), binding);
    const isRight = (part) => got?.[part] && toHex(got[part]) === toHex(fromBase64(known[part]));
    if (!["sums", "proofs", "compact"].every(isRight)) {
      throw new Error("This browser's arithmetic failed the known-answer test, so it can't volunteer.");
    }
  }
}
