// The device's key, kept in the browser so that its credit adds up. Its file is `shoal identity export`'s.

import { isHash, toHex } from "./bytes.js";
import { recall, remember } from "./settings.js";

const MAX_FILE_BYTES = 4096;

const hashOrNothing = (text) => (isHash(text) ? text : undefined);
const cleaned = (identity) => ({ key: hashOrNothing(identity?.key), secret: hashOrNothing(identity?.secret) });

export const storedIdentity = () => cleaned(recall("identity"));

export function loadIdentity() {
  const kept = storedIdentity();
  return kept.key ? kept : saveIdentity(kept);
}

/** Makes a key if it has none. It is random, since clusters have seen an old secret. */
export function saveIdentity({ key = toHex(crypto.getRandomValues(new Uint8Array(32))), secret }) {
  remember("identity", { key, secret });
  return { key, secret };
}

/** A file from before its device had a key adds nothing to the identity that grew from it. */
export const isPartOf = (file, identity) => (file.key ? file.key === identity.key : file.secret === identity.secret);

export function exportIdentity(identity) {
  const href = `data:application/json,${encodeURIComponent(JSON.stringify(identity))}`;
  Object.assign(document.createElement("a"), { href, download: "identity.json" }).click();
}

export async function readIdentity(file) {
  const bytes = new Uint8Array(await file.slice(0, MAX_FILE_BYTES).arrayBuffer());
  const encoding = { 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]] ?? "utf-8"; // PowerShell writes UTF-16.
  const identity = cleaned(await new Response(new TextDecoder(encoding).decode(bytes)).json().catch(() => null));
  if (!identity.key && !identity.secret) throw new Error(`${file.name} is not a device's identity.`);
  return identity;
}
