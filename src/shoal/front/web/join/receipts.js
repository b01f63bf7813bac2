// Answered calls whose credit is not yet acknowledged, kept so that they can be claimed.

import { piecesOf } from "./frames.js";

const MAX_KEPT_BYTES = 64 << 20;
const BOOKKEEPING_BYTES = 1000;

const weightBytes = ({ work, sums, proofs }) => BOOKKEEPING_BYTES + work.length + sums.length + proofs.length;

/** Removes the receipts with these ids, and returns them. */
function take(receipts, ...lists) {
  return lists.flatMap((ids = []) => ids).flatMap((id) => {
    const receipt = receipts.get(id);
    return receipts.delete(id) ? [receipt] : [];
  });
}

/** `awaiting` is what one connection still owes: `{calls, claims}`, each a Map from ids to receipts. */
export class Receipts {
  unclaimed = [];
  count = 0;
  creditedPieces = 0;
  refusedPieces = 0;
  #freeBytes = MAX_KEPT_BYTES;
  #lastClaim = 0;

  keep({ calls }, id, receipt) {
    calls.set(id, receipt);
    this.count++;
    this.#freeBytes -= weightBytes(receipt);
    while (this.#freeBytes < 0) {
      // A live dispatcher still credits a call that is forgotten here; an unclaimed one is lost.
      this.#forget(calls.size ? take(calls, [calls.keys().next().value]) : this.unclaimed.splice(0, 1));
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
    this.unclaimed = this.unclaimed.concat(take(calls, fates.unchecked), take(claims, fates.claims_deferred));
  }

  /** The connection ended, so its fates will never come. */
  orphan({ calls, claims }) {
    this.unclaimed = [...this.unclaimed, ...claims.values(), ...calls.values()];
    calls.clear();
    claims.clear();
  }

  /** Returns their pieces. */
  #forget(receipts) {
    this.count -= receipts.length;
    for (const receipt of receipts) this.#freeBytes += weightBytes(receipt);
    return receipts.reduce((pieces, { ticket }) => pieces + piecesOf(ticket), 0);
  }
}
