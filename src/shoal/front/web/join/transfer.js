// A slice's bytes from an origin, with little memory beyond the slice's own.

import { traffic } from "./traffic.js";

const RANGE_BYTES = 16 << 20; // Bounds what a browser buffers when the network outruns the disk.
const LEAST_RANGE_BYTES = 64 << 10;
const RANGE_S = 0.25;
const CHUNK_BYTES = 512 << 10;
const PAGE_BYTES = 256 << 10; // An answer that ends sooner may be an error page.
const STALL_MS = 30_000;
const PARTIAL_CONTENT = 206;
const CRAWL_BYTES_PER_MS = 50; // A slice would take over four hours.
const FIRST_PERIOD_MS = 30_000;

/** The source gives next to nothing, or else this device's own line is that slow. */
export class Crawling extends Error {}

/** Of the one download at a time, as in shoal/worker/transfer.py. Each try at a slice gets twice as long as the last. */
const pace = {
  url: "",
  follow(url, resumes) {
    if (url.split("/").pop() !== this.url.split("/").pop()) this.periodMs = FIRST_PERIOD_MS;
    if (url !== this.url || !resumes) Object.assign(this, { url, beganAt: performance.now(), bytes: 0 });
  },
  /** By this device, so the time does not count. */
  async heldBack(wait) {
    const since = performance.now();
    await wait;
    this.beganAt += performance.now() - since;
  },
  crawls(bytes) {
    this.bytes += bytes;
    const waitedMs = performance.now() - this.beganAt;
    if (waitedMs < this.periodMs) return false;
    const isSlow = this.bytes < CRAWL_BYTES_PER_MS * waitedMs;
    Object.assign(this, { periodMs: this.periodMs * (1 + isSlow), beganAt: performance.now(), bytes: 0 });
    return isSlow;
  },
};

/** Fills the rest of `sink`, which has `size_bytes`, `loadedBytes`, `append(chunk)` and `rewind()`. */
export async function receive(url, sink, throttle, signal) {
  pace.follow(url, sink.loadedBytes > 0);
  while (sink.loadedBytes < sink.size_bytes) {
    signal.throwIfAborted();
    if (traffic.bytes >= traffic.mostBytes) throw new Error("this month's data is used up");
    const start = sink.loadedBytes;
    await receiveRange(url, sink, throttle, signal);
    if (sink.loadedBytes <= start) throw new Error("the slice is shorter than granted");
  }
}

/** Throws unless the file begins to come. An error page may have any status. */
export async function askFor(url, sizeBytes, signal) {
  const answered = new Error();
  let [awaitedBytes, gotBytes] = [1, 0];
  const inspect = ({ status, headers }) => {
    // Another site may hide its Content-Range, and the Content-Encoding that would explain another length.
    const stated = Number(headers.get("Content-Range")?.split("/")[1]);
    if (stated && stated !== sizeBytes) throw new Error("the origin sends a file of another size");
    const isVague = !stated && Number(headers.get("Content-Length")) !== sizeBytes;
    if (isVague) awaitedBytes = Math.min(sizeBytes, PAGE_BYTES);
    sink.append = (chunk) => {
      if ((gotBytes += chunk.length) >= awaitedBytes) throw answered; // A server that ignores ranges would send all.
      sink.loadedBytes = status === PARTIAL_CONTENT && gotBytes === 1 ? 1 : 0;
    };
  };
  const sink = { size_bytes: 1, loadedBytes: 0, inspect, rewind() {} };
  await receive(url, sink, { bytesPerS: Infinity, admit() {} }, signal).catch((error) => {
    if (error !== answered) throw error;
  });
}

async function receiveRange(url, sink, throttle, signal) {
  const transfer = new AbortController();
  signal.addEventListener("abort", () => transfer.abort(), { signal: transfer.signal });
  const watch = () => setTimeout(() => transfer.abort(new Error("the origin is silent")), STALL_MS);
  let stall = watch();
  try {
    // A browser reads far ahead of a page that pauses, so the ranges shrink with the rate.
    const rangeBytes = Math.min(RANGE_BYTES, Math.max(LEAST_RANGE_BYTES, Math.floor(throttle.bytesPerS * RANGE_S)));
    const end = Math.min(sink.loadedBytes + Math.min(rangeBytes, traffic.mostBytes - traffic.bytes), sink.size_bytes);
    const headers = { Range: `bytes=${sink.loadedBytes}-${end - 1}` };
    // The HTTP cache would keep a second copy on disk.
    const response = await fetch(url, { headers, cache: "no-store", signal: transfer.signal }).catch(() => {
      signal.throwIfAborted();
      throw new Error("the origin can't be reached");
    });
    if (!response.ok) throw new Error(`the origin answered ${response.status}`);
    sink.inspect?.(response);
    if (response.status !== PARTIAL_CONTENT) sink.rewind();
    const reader = readerOf(response.body);
    for (let chunk = new Uint8Array(CHUNK_BYTES); ; ) {
      const { done, value } = await reader.read(new Uint8Array(chunk.buffer));
      if (done) return;
      clearTimeout(stall);
      stall = watch();
      traffic.count(value.length);
      sink.append((chunk = value));
      if (pace.crawls(chunk.length) && sink.loadedBytes < sink.size_bytes) throw new Crawling("the origin crawls");
      await pace.heldBack(throttle.admit(chunk.length));
    }
  } finally {
    clearTimeout(stall);
    transfer.abort();
  }
}

/** One that reuses the buffer it is given leaves no garbage. Not every browser's `fetch` has one. */
function readerOf(body) {
  try {
    return body.getReader({ mode: "byob" });
  } catch {
    return body.getReader();
  }
}
