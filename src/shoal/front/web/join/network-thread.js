// The Web Worker that talks to the cluster. Browsers slow a hidden page's timers, but not a worker's.

import { sleep } from "../page.js";
import { openCredentials } from "./credentials.js";
import { choice } from "./random.js";
import { loadUnsettled, saveUnsettled } from "./receipt-store.js";
import { answer, startThread, tell } from "./threads.js";
import { traffic } from "./traffic.js";
import { Volunteer } from "./volunteer.js";

const TICK_MS = 250;
const PROGRESS_EVERY_MS = 2000;
const TIME_EVERY_MS = 200; // Only while a download and calls share the link.
const REPORTED_SLICES_PER_MS = 3; // A tenth of what an address's allowance pays for.
const SHORT_LIST_SLICES = 128;
const OVERDUE_MS = 10_000;
const SAVE_AGAIN_MS = 2000; // After a save that failed.
const KEEPING_SHARE = 0.2; // Of the time, since each save writes them all.
const DRAIN_MS = 8000;
const CLAIM_FOR_MS = 60_000;
const ASLEEP_MS = 10_000; // After a pause this long, a connection that looks open may well be dead.

const queued = []; // Results come in the order of the calls.
let volunteer;
let device;
let kept = new Set(); // The receipts in the receipt store.
let keptForeign = new Set(); // And those of other clusters.
let keeping = false;
let unreported = false;
let stock = { slices: [], loading: null, trouble: "", trafficBytes: 0 };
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
  unreported ||= before !== after || Date.now() >= reportedAt + PROGRESS_EVERY_MS;
  reportHoldings();
}

function reportHoldings() {
  const { length } = stock.slices;
  const isTooSoon = length > SHORT_LIST_SLICES && Math.abs(Date.now() - reportedAt) < length / REPORTED_SLICES_PER_MS;
  if (!unreported || isTooSoon) return;
  [unreported, reportedAt] = [false, Date.now()];
  volunteer.reportHoldings();
}

async function compute(hashes, work, binding) {
  tell(computer, "compute", { hashes, work, binding });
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

/** Those that no dispatcher settles must outlast a reload. Claiming one twice does no harm. */
async function keepUnsettled() {
  const { unsettled, orphans } = volunteer.receipts;
  const [{ isHeard }, overdueAt] = [volunteer, Date.now() - OVERDUE_MS];
  const hasUnsaved = unsettled.receipts.some((receipt) => !kept.has(receipt));
  const hung = hasUnsaved ? volunteer.welcomedLines.filter((line) => line.checkForHang()) : [];
  const isInPeril = (receipt) => !isHeard || hung.length || orphans.has(receipt) || receipt.at < overdueAt;
  const inPeril = unsettled.receipts.filter(isInPeril);
  const isSpent = kept.size && !unsettled.receipts.some((receipt) => kept.has(receipt));
  const isForeignKept = unsettled.foreign.every((receipt) => keptForeign.has(receipt));
  if (!isSpent && isForeignKept && inPeril.every((receipt) => kept.has(receipt))) return;
  const beganAt = performance.now();
  keeping = true;
  const receipts = inPeril.length ? unsettled.receipts : [];
  if (await saveUnsettled(device, { ...unsettled, receipts })) {
    [kept, keptForeign] = [new Set(receipts), new Set(unsettled.foreign)];
  } else {
    await sleep(SAVE_AGAIN_MS);
  }
  await sleep((performance.now() - beganAt) * (1 / KEEPING_SHARE - 1));
  keeping = false;
}

/** Tells the page how many pieces are not settled, and whether the next spell will claim them. */
async function end(failure) {
  volunteer?.close();
  const unsettled = volunteer?.receipts.unsettled;
  const isKept = unsettled && (await saveUnsettled(device, unsettled));
  tell(self, "ended", { failure, kept: isKept, pieces: volunteer?.receipts.unsettledPieces });
}

async function drain(mostMs, rests) {
  if (volunteer) {
    await Promise.race([volunteer.drain(rests), sleep(mostMs)]);
    tick();
  }
  await end();
}

function fail(error) {
  end(error.message);
}

function tick() {
  if (Date.now() > tickedAt + ASLEEP_MS) volunteer.redial();
  tickedAt = Date.now();
  if (!keeping) keepUnsettled();
  reportHoldings();
  const { welcomedLines, receipts, assignment, trouble, refusal, leaving } = volunteer;
  const leasing = welcomedLines.filter((line) => line.leases.size);
  tell(self, "status", {
    ready,
    leaving,
    stock,
    trouble,
    turnedAway: trouble === refusal,
    connected: welcomedLines.length > 0,
    isUnheard: (leasing.length ? leasing : welcomedLines).every((line) => line.isSilent),
    leased: new Set(welcomedLines.flatMap((line) => [...line.leases.values()])),
    isNeeded: leasing.length === 0 || !leasing.every((line) => line.unneeded),
    trafficBytes: traffic.bytes + stock.trafficBytes,
    idleReason: assignment.idle_reason,
    credited: receipts.creditedPieces,
    refused: receipts.refusedPieces,
    unsettled: receipts.count,
    unsettledPieces: receipts.unsettledPieces,
    countedAt: Date.now(),
  });
}

answer(self, {
  async start({ identity, clusterKey, onlyClaims, ...introduction }) {
    const credentials = await openCredentials(identity, clusterKey);
    const unsettled = await loadUnsettled((device = credentials.id));
    volunteer = new Volunteer(credentials, introduction, {
      holdings,
      compute,
      fail,
      busy: () => queued.length > 0,
      follow: (assignment, fronts) => ready && tell(computer, "follow", { ...assignment, fronts }),
      onOutdated: () => tell(self, "outdated"),
      onRefusal: () => ready && tell(computer, "suspect"),
    });
    volunteer.isSparing = onlyClaims;
    if (unsettled) volunteer.receipts.restore(unsettled);
    kept = new Set(unsettled?.receipts);
    setInterval(tick, TICK_MS);
    tick();
    if (onlyClaims) return Promise.race([volunteer.run(), drain(CLAIM_FOR_MS, true)]);
    tell(computer, "start", introduction.budget_bytes);
    timeRoundTrips();
  },
  allow: (spellBytes) => tell(computer, "allow", spellBytes - traffic.bytes),
  redial: () => volunteer?.redial(),
  drain: (rests) => drain(DRAIN_MS, rests),
}, fail);
