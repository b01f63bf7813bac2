// An identity's credit in all: the most that the ledger is known to have.

export class Total {
  #inLedger = null; // Its last answer.
  #answeredAt = Infinity;
  #earlier = 0; // The ledger has at least this much besides `#credited`. Claims may make it negative.
  #credited = 0; // Since the tap on Start. It is in the ledger.
  #unsettled = null; // The ledger may have these too. Null until a spell has said.

  /** Null until the ledger has answered. */
  get pieces() {
    return this.#inLedger === null ? null : Math.max(this.#inLedger, this.#credited, this.#earlier + this.#credited);
  }

  noteLedger(total, at) {
    // A restored backup may have less.
    if (total < this.#inLedger) this.#earlier = total - this.#credited - this.#unsettled;
    [this.#inLedger, this.#answeredAt] = [total, at];
  }

  /** `credited` is what earlier spells have earned since the tap on Start. */
  noteStart(credited) {
    [this.#earlier, this.#credited, this.#unsettled] = [this.pieces - credited, credited, null];
  }

  /** The receipts that a spell begins with may be in the ledger already, and must not count twice. */
  noteSpell(credited, unsettled, countedAt) {
    if (this.#unsettled === null) this.#earlier -= credited - this.#credited + unsettled;
    [this.#credited, this.#unsettled] = [credited, unsettled];
    // Counts that are older than the ledger's answer may lack work that it has.
    if (countedAt >= this.#answeredAt) this.#earlier = Math.max(this.#earlier, this.#inLedger - credited - unsettled);
  }
}
