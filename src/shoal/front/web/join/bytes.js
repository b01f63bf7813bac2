// Bytes as text, and back.

export const toHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
export const fromHex = (hex) => Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16));
export const fromBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
export const fromJson = (bytes) => JSON.parse(new TextDecoder().decode(bytes));
export const viewOf = (bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
export const isHash = (text) => typeof text === "string" && /^[0-9a-f]{64}$/.test(text);
