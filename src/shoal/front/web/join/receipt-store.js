// Keeps a device's unsettled receipts from one spell of lending to the next, in the browser's database.

const STORE = "receipts";

const outcome = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = request.oncomplete = () => resolve(request.result);
    request.onerror = request.onabort = () => reject(request.error);
  });

async function transact(action) {
  const opening = indexedDB.open("shoal");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
  const database = await outcome(opening);
  try {
    // By default a browser reports a write before it is on the disk.
    const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
    const request = action(transaction.objectStore(STORE));
    await outcome(transaction);
    return request.result;
  } finally {
    database.close();
  }
}

/** `{cluster, receipts, foreign}`, or nothing. */
export const loadUnsettled = (device) => transact((store) => store.get(device)).catch(() => undefined);

/** Resolves to whether they are kept. */
export const saveUnsettled = (device, unsettled) =>
  transact((store) => store.put(unsettled, device)).then(() => true, () => false);
