// The binary frames, as in shoal/wire/frames.py.

import { fromHex, viewOf } from "./bytes.js";

export const CALL = 1;
const RESULT = 2;
const CLAIM = 3;
const CLAIM_HEADER_BYTES = 60;
export const PART = 4;
export const PART_BYTES = 32 << 10;
const TICKET_AT = 8;
const TICKET_BYTES = 44;
const TICKET_PIECES_AT = 24;
const COMPACT = 2;
const NONCE_BYTES = 32;
const WANTS_AT = 6;
const WANTS_PROOFS = 2;

export function unpackCall(frame) {
  const view = viewOf(frame);
  const leasesAt = TICKET_AT + TICKET_BYTES;
  const leases = view.getUint16(2, true);
  const ticket = frame.subarray(TICKET_AT, leasesAt);
  const nonceAt = frame[1] & COMPACT ? frame.length - NONCE_BYTES : frame.length;
  return {
    id: view.getUint32(4, true),
    ticket,
    leaseIds: Array.from({ length: leases }, (_, index) => view.getUint32(leasesAt + 4 * index, true)),
    work: frame.subarray(leasesAt + 4 * leases, nonceAt),
    binding: frame[1] & COMPACT ? concat([frame.subarray(nonceAt), ticket]) : null,
  };
}

export function packResult(id, { work, sums, proofs }) {
  return concat([words(RESULT, id, sums.length), sums, work[WANTS_AT] & WANTS_PROOFS ? proofs : []]);
}

export function packClaim(id, { ticket, hashes, work, sums, proofs }) {
  const header = [words(CLAIM | (hashes.length << 16), id), ticket, words(work.length, sums.length)];
  return concat([...header, ...hashes.map(fromHex), work, sums, proofs]);
}

/** The frames that carry a packed claim, in the order of sending: its header goes last. */
export function inParts(claim) {
  if (claim.length <= PART_BYTES) return [claim];
  const parts = [];
  for (let at = CLAIM_HEADER_BYTES; at < claim.length; at += PART_BYTES) {
    parts.push(concat([[PART], claim.subarray(at, at + PART_BYTES)]));
  }
  return [...parts, claim.subarray(0, CLAIM_HEADER_BYTES)];
}

export const piecesOf = (ticket) => viewOf(ticket).getUint32(TICKET_PIECES_AT, true);

const words = (...values) => new Uint8Array(Uint32Array.from(values).buffer);

function concat(parts) {
  const frame = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let at = 0;
  for (const part of parts) {
    frame.set(part, at);
    at += part.length;
  }
  return frame;
}
