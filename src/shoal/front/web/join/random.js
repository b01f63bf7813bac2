// Jitter, so that devices that failed together don't retry together.

export const uniform = (low, high) => low + Math.random() * (high - low);
export const choice = (items) => items[Math.floor(uniform(0, items.length))];

/** Returns a `choice` that tries everything once before anything twice, since each miss may cost a timeout. */
export function inTurns() {
  const tried = new Set();
  return (items) => {
    if (items.every((item) => tried.has(item))) tried.clear();
    const chosen = choice(items.filter((item) => !tried.has(item)));
    tried.add(chosen);
    return chosen;
  };
}
