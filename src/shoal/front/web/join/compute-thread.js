// The Web Worker that holds the slices and computes. A long call here delays no heartbeat.

import { Cache } from "./cache.js";
import { Downloads } from "./downloads.js";
import { Kernels } from "./kernels.js";
import { SliceCache } from "./slice-cache.js";
import { answer, tell } from "./threads.js";
import { Throttle } from "./throttle.js";
import { traffic } from "./traffic.js";

const REPORT_EVERY_MS = 250;

const cache = new Cache();
const throttle = new Throttle();
let sliceCache;
let downloads;

function report() {
  const offer = downloads.offer ?? sliceCache.loading;
  const loadedBytes = downloads.offer ? sliceCache.fetchedBytes(offer) : (sliceCache.loading?.loadedBytes ?? 0);
  tell(self, "stock", {
    slices: [...sliceCache.slices].map(([hash, { layer, shape, size }]) => {
      return { hash, layer, firstExpert: shape[0], experts: shape[1], sizeBytes: size };
    }),
    loading: offer && { hash: offer.hash, sizeBytes: offer.size_bytes, loadedBytes },
    trouble: downloads.trouble || cache.trouble,
    trafficBytes: traffic.bytes,
  });
}

answer(self, {
  async start(budgetBytes) {
    sliceCache = new SliceCache(await Kernels.load(), cache, throttle);
    downloads = new Downloads(sliceCache, budgetBytes, report);
    setInterval(() => (downloads.offer || sliceCache.loading) && report(), REPORT_EVERY_MS);
    await sliceCache.restore(budgetBytes);
    report();
    tell(self, "ready");
    await downloads.run();
  },
  follow: (assignment) => downloads.follow(assignment),
  allow: (bytes) => (traffic.mostBytes = bytes),
  suspect: () => downloads.suspectDamage(),
  delay: (delayMs) => throttle.noteDelay(delayMs),
  compute: ({ hashes, work, binding }) => tell(self, "result", sliceCache.compute(hashes, work, binding)),
}, (error) => tell(self, "failure", error.message));
