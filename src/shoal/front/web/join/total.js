// An identity's credit in all: the most that the ledger is known to have.

export class Total {
  #inLedger = null; // Its last answer.
  #earlier = 0; // The ledger has at least this much besides `#credited`. Claims may make it negative.
  #credited = 0; // Since the tap on Start. It is in the ledger.
  #unsettled = null; // The ledger may have these too. Null until a spell has said.

  /** Null until the ledger has answered. */
  get pieces() {
    return this.#inLedger === null ? null : Math.max(this.#inLedger, this.#credited, this.#earlier + this.#credited);
  }

  noteLedger(total) {
    const earlier = total - this.#credited - this.#unsettled;
    const hasGrown = this.#inLedger !== null && total >= this.#inLedger; // A restored backup may have less.
    [this.#inLedger, this.#earlier] = [total, hasGrown ? Math.max(earlier, this.#earlier) : earlier];
  }

  /** `credited` is what earlier spells have earned since the tap on Start. */
  noteStart(credited) {
    [this.#earlier, this.#credited, this.#unsettled] = [this.pieces - credited, credited, null];
  }

  /** The receipts that a spell begins with may be in the ledger already, and must not count twice. */
  noteSpell(credited, unsettled) {
    if (this.#unsettled === null) this.#earlier -= credited - this.#credited + unsettled;
    [this.#credited, this.#unsettled] = [credited, unsettled];
  }
}
