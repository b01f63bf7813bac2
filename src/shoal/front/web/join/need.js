// Whether the cluster needs this device, by the rule of shoal/worker/need.py.

const LEEWAY_PIECES = 60;

export class Need {
  isNeeded = true;
  #aheadPieces = LEEWAY_PIECES;
  #credited = 0;
  #notedAt = performance.now();

  note(isReplaceable, credited) {
    const now = performance.now();
    const gain = credited - this.#credited - (now - this.#notedAt) / 1000;
    const ahead = isReplaceable ? this.#aheadPieces + gain : LEEWAY_PIECES;
    this.isNeeded = this.isNeeded ? ahead > 0 : ahead >= LEEWAY_PIECES;
    [this.#aheadPieces, this.#credited, this.#notedAt] = [Math.min(Math.max(ahead, 0), LEEWAY_PIECES), credited, now];
  }
}
