// How a device shows who it is, as in shoal/wire/credentials.py.

import { OWN_URL } from "../page.js";
import { fromBase64, fromHex, toHex } from "./bytes.js";

const PKCS8_PREFIX = "302e020100300506032b657004220420";
const ID_CHARS = 24;
const NOT_FOUND = 404;
const CONFLICT = 409;

const encode = (text) => new TextEncoder().encode(text);
const hashToId = async (bytes) =>
  toHex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))).slice(0, ID_CHARS);

export class IdTaken extends Error {}

/** `secret` is there only for a device from protocol 1, which keeps the id that is its hash. */
export async function openCredentials({ key, secret }, clusterKey) {
  const privateKey = await crypto.subtle.importKey("pkcs8", fromHex(PKCS8_PREFIX + key), "Ed25519", true, ["sign"]);
  const { x } = await crypto.subtle.exportKey("jwk", privateKey);
  const publicKey = fromBase64(x.replaceAll("-", "+").replaceAll("_", "/"));
  const id = await hashToId(secret ? encode(secret) : publicKey);
  const sign = async (...lines) => toHex(new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, encode(lines.join("\n")))));
  return {
    id,
    key: toHex(publicKey),
    fetchAttestation: async () => (secret ? fetchAttestation(id, toHex(publicKey), secret) : undefined),
    showKey: async () => (clusterKey ? admission(clusterKey, toHex(publicKey)) : ""),
    async sign(url, relay, nonce) {
      const ed25519 = await sign("shoal device", nonce, url, relay);
      return { ed25519, relay, ...(clusterKey && { admission: await admission(clusterKey, ed25519) }) };
    },
    askForKey: async (url, nonce) => ({ key: toHex(publicKey), nonce, ed25519: await sign("shoal api key", nonce, url, id) }),
  };
}

async function admission(clusterKey, signed) {
  const key = await crypto.subtle.importKey("raw", encode(clusterKey), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return toHex(new Uint8Array(await crypto.subtle.sign("HMAC", key, encode(signed))));
}

/** The secret goes only to this page's own coordinator, whose code holds it anyway. */
async function fetchAttestation(id, key, secret) {
  const url = `${OWN_URL}/v1/deeds/${id}/${key}`;
  let response = await fetch(url);
  if (response.status === NOT_FOUND) response = await fetch(url, { method: "POST", body: secret });
  if (response.ok) return response.json();
  const { message } = (await response.json()).error;
  throw response.status === CONFLICT ? new IdTaken(message) : new Error(message);
}
