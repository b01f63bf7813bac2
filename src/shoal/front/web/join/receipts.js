// Calls whose credit is not yet acknowledged, kept so that they can be claimed.
// A tab keeps their results too: it makes few, and its slices can't outlast their place in its memory.

import { piecesOf } from "./frames.js";

const MAX_KEPT_BYTES = 64 << 20;
const BOOKKEEPING_BYTES = 1000;
const CLAIMABLE_MS = 25 * 3600_000;

export const weightBytes = ({ work, sums, proofs }) => BOOKKEEPING_BYTES + work.length + sums.length + proofs.length;

export const piecesIn = (receipts) => receipts.reduce((pieces, { ticket }) => pieces + piecesOf(ticket), 0);

/** Removes the receipts with these ids, and returns them. */
function take(receipts, ...lists) {
  return lists.flatMap((ids = []) => ids).flatMap((id) => {
    const receipt = receipts.get(id);
    return receipts.delete(id) ? [receipt] : [];
  });
}

/** `awaiting` is what one connection still owes: its `cluster`, and `calls` and `claims`, which map ids to receipts. */
export class Receipts {
  unclaimed = [];
  creditedPieces = 0;
  refusedPieces = 0;
  unsettledPieces = 0;
  orphans = new Set(); // No dispatcher has their calls in hand, though one may have their claims.
  cluster = ""; // The one that last welcomed the device.
  #all = new Set();
  #foreign = []; // These wait a day for the device to return to their cluster, and take none of this one's room.
  #freeBytes = MAX_KEPT_BYTES;
  #lastClaim = 0;
  #onRefusal;

  constructor(onRefusal) {
    this.#onRefusal = onRefusal;
  }

  /** Returns false if there is no room for it. None is dropped to make room. */
  keep({ calls, cluster }, id, receipt) {
    if (calls.has(id) || weightBytes(receipt) > this.#freeBytes) return false;
    calls.set(id, Object.assign(receipt, { cluster, at: Date.now() }));
    this.#add(receipt);
    return true;
  }

  /** Those that an earlier spell left unsettled. */
  restore({ cluster, receipts, foreign = [] }) {
    this.cluster = cluster;
    this.#setAside(foreign);
    for (const receipt of receipts) this.#add(Object.assign(receipt, { cluster: receipt.cluster ?? cluster }));
    this.#takeBack(receipts);
  }

  /** All of them, for `restore`. */
  get unsettled() {
    return { cluster: this.cluster, receipts: [...this.#all], foreign: [...this.#foreign] };
  }

  get count() {
    return this.#all.size;
  }

  follow(cluster) {
    this.cluster = cluster;
    const fresh = this.#foreign.splice(0).filter(({ at }) => at > Date.now() - CLAIMABLE_MS);
    for (const receipt of fresh) this.#add(receipt);
    this.#takeBack([...fresh, ...this.unclaimed.splice(0)]);
  }

  has(receipt) {
    return this.#all.has(receipt);
  }

  /** The cluster may be unable to check just these slices, so the next spell begins with others. */
  putLast({ hashes }) {
    for (const receipt of [...this.#all]) {
      if (receipt.hashes.some((hash) => hashes.includes(hash)) && this.#all.delete(receipt)) this.#all.add(receipt);
    }
  }

  claimNext({ claims }) {
    claims.set(++this.#lastClaim, this.unclaimed[0]);
    return [this.#lastClaim, this.unclaimed.shift()];
  }

  settle({ calls, claims }, fates) {
    this.creditedPieces += this.#forget(take(calls, fates.used, fates.late, fates.stale));
    this.creditedPieces += this.#forget(take(claims, fates.claims_credited));
    this.refusedPieces += this.#forget([...take(calls, fates.wrong), ...take(claims, fates.claims_refused)]);
    this.#forget([...take(calls, fates.probes), ...take(claims, fates.claims_probes)]);
    this.#takeBack([...take(calls, fates.unchecked), ...take(claims, fates.claims_deferred)]);
    if (fates.wrong?.length || fates.claims_refused?.length) this.#onRefusal();
  }

  /** The connection ended, so its fates will never come. */
  orphan({ calls, claims }) {
    this.#takeBack([...claims.values(), ...calls.values()]);
    calls.clear();
    claims.clear();
  }

  /** A cluster would take another's tickets for forgeries, and bar the device. */
  #takeBack(receipts) {
    const foreign = receipts.filter(({ cluster }) => cluster !== this.cluster);
    this.#forget(foreign);
    this.#setAside(foreign);
    for (const receipt of receipts.filter(({ cluster }) => cluster === this.cluster)) {
      this.unclaimed.push(receipt);
      this.orphans.add(receipt);
    }
  }

  #setAside(receipts) {
    for (const receipt of receipts) {
      receipt.at ??= Date.now();
      this.#foreign.push(receipt);
    }
  }

  /** Returns their pieces. */
  #forget(receipts) {
    for (const receipt of receipts) {
      this.#all.delete(receipt);
      this.orphans.delete(receipt);
      this.unsettledPieces -= piecesOf(receipt.ticket);
      this.#freeBytes += weightBytes(receipt);
    }
    return piecesIn(receipts);
  }

  #add(receipt) {
    this.#all.add(receipt);
    this.unsettledPieces += piecesOf(receipt.ticket);
    this.#freeBytes -= weightBytes(receipt);
  }
}
