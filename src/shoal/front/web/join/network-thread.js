// The Web Worker that talks to the cluster. Browsers slow a hidden page's timers, but not a worker's.

import { sleep } from "../page.js";
import { openCredentials } from "./credentials.js";
import { choice } from "./random.js";
import { answer, startThread, tell } from "./threads.js";
import { Volunteer } from "./volunteer.js";

const TICK_MS = 250;
const PROGRESS_EVERY_MS = 2000;
const TIME_EVERY_MS = 200; // Only while a download and calls share the link.
const ASLEEP_MS = 10_000; // After a pause this long, a connection that looks open may well be dead.

const fail = (error) => tell(self, "failure", error.message);
const queued = []; // Results come in the order of the calls.
let volunteer;
let stock = { slices: [], loading: null, trouble: "" };
let ready = false;
let tickedAt = Date.now();
let reportedAt = 0;

const computer = startThread("compute-thread.js", {
  stock: onStock,
  result: (result) => queued.shift()(result),
  ready() {
    ready = true;
    return volunteer.run();
  },
}, fail);

function holdings({ slices, loading } = stock) {
  return { cached: slices.map(({ hash }) => hash), loading: loading?.hash, loaded_bytes: loading?.loadedBytes };
}

function onStock(news) {
  const [before, after] = [stock, news].map(holdings).map(({ cached, loading }) => `${cached} ${loading}`);
  stock = news;
  if (before === after && Date.now() < reportedAt + PROGRESS_EVERY_MS) return;
  reportedAt = Date.now();
  volunteer.reportHoldings();
}

async function compute(hashes, work) {
  tell(computer, "compute", { hashes, work });
  return new Promise((resolve) => queued.push(resolve));
}

/** Tells the download how much it delays the calls, or null if there are none. */
async function timeRoundTrips() {
  for (;;) {
    const serving = volunteer.welcomedLines.filter((line) => line.leases.size);
    if (stock.loading) tell(computer, "delay", serving.length ? await choice(serving).delayMs() : null);
    await sleep(TIME_EVERY_MS);
  }
}

function tick() {
  if (Date.now() > tickedAt + ASLEEP_MS) volunteer.redial();
  tickedAt = Date.now();
  const { welcomedLines, receipts, assignment, trouble, leaving } = volunteer;
  tell(self, "status", {
    ready,
    leaving,
    stock,
    trouble,
    connected: welcomedLines.length > 0,
    leased: new Set(welcomedLines.flatMap((line) => [...line.leases.values()])),
    idleReason: assignment.idle_reason,
    credited: receipts.creditedPieces,
    refused: receipts.refusedPieces,
    unsettled: receipts.count,
  });
}

answer(self, {
  async start({ identity, ...introduction }) {
    volunteer = new Volunteer(await openCredentials(identity), introduction, {
      holdings,
      compute,
      fail,
      busy: () => queued.length > 0,
      follow: (assignment, fronts) => tell(computer, "follow", { ...assignment, fronts }),
      onRefusal: () => tell(computer, "suspect"),
    });
    tell(computer, "start", introduction.budget_bytes);
    setInterval(tick, TICK_MS);
    timeRoundTrips();
  },
  redial: () => volunteer.redial(),
  async drain() {
    await volunteer.drain();
    tick();
    tell(self, "drained");
  },
}, fail);
