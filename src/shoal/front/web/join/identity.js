// The device's secret, kept in the browser so that its credit adds up. Its file is `shoal identity export`'s.

import { isHash, toHex } from "./bytes.js";
import { recall, remember } from "./settings.js";

export function loadSecret() {
  const kept = recall("identity")?.secret;
  return isHash(kept) ? kept : saveSecret(toHex(crypto.getRandomValues(new Uint8Array(32))));
}

export function saveSecret(secret) {
  remember("identity", { secret });
  return secret;
}

export async function deviceId(secret) {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(secret));
  return toHex(new Uint8Array(digest)).slice(0, 24);
}

export function exportSecret(secret) {
  const href = `data:application/json,${encodeURIComponent(JSON.stringify({ secret }))}`;
  Object.assign(document.createElement("a"), { href, download: "identity.json" }).click();
}

export async function readSecret(file) {
  const identity = await new Response(file.slice(0, 4096)).json().catch(() => null);
  if (!isHash(identity?.secret)) throw new Error(`${file.name} is not a device's identity.`);
  return identity.secret;
}
