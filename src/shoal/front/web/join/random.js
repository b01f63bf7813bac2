// Jitter, so that devices that failed together don't retry together.

export const uniform = (low, high) => low + Math.random() * (high - low);
export const choice = (items) => items[Math.floor(uniform(0, items.length))];
