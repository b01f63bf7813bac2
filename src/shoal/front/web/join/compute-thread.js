// The Web Worker that holds the slices and computes. A long call here delays no heartbeat.

import { Cache } from "./cache.js";
import { Downloads } from "./downloads.js";
import { Kernels } from "./kernels.js";
import { Shelf } from "./shelf.js";
import { answer, tell } from "./threads.js";
import { Throttle } from "./throttle.js";
import { traffic } from "./traffic.js";

const REPORT_EVERY_MS = 250;

const cache = new Cache();
const throttle = new Throttle();
let shelf;
let downloads;

function report() {
  const offer = downloads.offer ?? shelf.loading;
  const loadedBytes = downloads.offer ? shelf.fetchedBytes(offer) : (shelf.loading?.loadedBytes ?? 0);
  tell(self, "stock", {
    slices: [...shelf.slices].map(([hash, { layer, shape, size }]) => {
      return { hash, layer, firstExpert: shape[0], experts: shape[1], sizeBytes: size };
    }),
    loading: offer && { hash: offer.hash, sizeBytes: offer.size_bytes, loadedBytes },
    trouble: downloads.trouble || cache.trouble,
    trafficBytes: traffic.bytes,
  });
}

answer(self, {
  async start(budgetBytes) {
    shelf = new Shelf(await Kernels.load(), cache, throttle);
    downloads = new Downloads(shelf, budgetBytes, report);
    setInterval(() => (downloads.offer || shelf.loading) && report(), REPORT_EVERY_MS);
    await shelf.restore(budgetBytes);
    report();
    tell(self, "ready");
    await downloads.run();
  },
  follow: (assignment) => downloads.follow(assignment),
  allow: (bytes) => (traffic.mostBytes = bytes),
  suspect: () => downloads.suspectDamage(),
  delay: (delayMs) => throttle.noteDelay(delayMs),
  compute: ({ hashes, work, binding }) => tell(self, "result", shelf.compute(hashes, work, binding)),
}, (error) => tell(self, "failure", error.message));
