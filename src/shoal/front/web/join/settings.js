// Small values that outlast a reload. A browser that blocks storage throws at the mere mention of it,
// and the values then last as long as the page.

const unsaved = new Map();

export const canRemember = () => !unsaved.size;

export function recall(key, storage = "localStorage") {
  try {
    return unsaved.has(key) ? unsaved.get(key) : JSON.parse(window[storage].getItem(`shoal.${key}`));
  } catch {
    return null;
  }
}

export function remember(key, value, storage = "localStorage") {
  try {
    window[storage].setItem(`shoal.${key}`, JSON.stringify(value));
    unsaved.delete(key);
  } catch {
    unsaved.set(key, value);
  }
}
