"""The binary frames between a device and a dispatcher. A frame's first byte tells its kind.

call:   kind, flags, lease count, call id, ticket, lease ids, work, a nonce if flagged
result: kind, call id, size of the sums, sums, proofs
claim:  kind, slice count, claim id, ticket, sizes of the work and the sums, slice hashes, work, sums, proofs
part:   kind, some of the end of the next claim
early:  kind, call id, the sum of that call's next row

`shoal.model.experts.work` defines the work, the sums and the proofs. All numbers are little-endian.
"""

import struct
from typing import NamedTuple, TypeVar

from shoal.errors import BadInput

CALL, RESULT, CLAIM, PART, EARLY_SUM = 1, 2, 3, 4, 5
CONTROL = ord("{")
HEDGE = 1  # A flag: these pieces were asked of another device too.
COMPACT = 2  # A flag: the call ends with a nonce, and its proofs may be compact.
ROW_BY_ROW = 4  # A flag: each row's sum is to be sent while the next is computed.
NONCE_BYTES = 32
MAX_FRAME_BYTES = 4 << 20
PART_BYTES = 32 << 10
HASH_BYTES = 32

# The dispatcher's run, the call's first piece and its count of pieces, then an authenticator.
INTERVAL = struct.Struct("<16sQI")
AUTHENTICATOR_BYTES = 16
TICKET_BYTES = INTERVAL.size + AUTHENTICATOR_BYTES

_CALL = struct.Struct(f"<BBHI{TICKET_BYTES}s")
_RESULT = struct.Struct("<BxxxII")
RESULT_HEADER_BYTES = _RESULT.size
_EARLY_SUM = struct.Struct("<BxxxI")
EARLY_SUM_HEADER_BYTES = _EARLY_SUM.size
_CLAIM = struct.Struct(f"<BxHI{TICKET_BYTES}sII")

Bytes = TypeVar("Bytes", bytes, memoryview)


class Claim(NamedTuple):
    id: int
    ticket: bytes
    hashes: bytes  # Of the call's slices, in the order of its leases.
    work: bytes
    sums: bytes
    proofs: bytes


def pack_lease_ids(ids: list[int]) -> bytes:
    return struct.pack(f"<{len(ids)}I", *ids)


def unpack_lease_ids(packed: bytes) -> tuple[int, ...]:
    return struct.unpack(f"<{len(packed) // 4}I", packed)


def pack_call(
    call: int, flags: int, ticket: bytes, lease_ids: bytes, work: bytes, nonce: bytes = b""
) -> bytes:
    header = _CALL.pack(CALL, flags | COMPACT if nonce else flags, len(lease_ids) // 4, call, ticket)
    return b"".join((header, lease_ids, work, nonce))


def unpack_call(frame: bytes) -> tuple[int, int, bytes, bytes, bytes]:
    """The arguments of `pack_call`, but for the nonce."""
    _, flags, leases, call, ticket = _header(_CALL, frame, "call")
    work_at = _CALL.size + 4 * leases
    nonce_at = len(frame) - NONCE_BYTES if flags & COMPACT else len(frame)
    if work_at > nonce_at:
        raise BadInput(f"a call frame of {len(frame)} bytes cannot name {leases} leases")
    return call, flags, ticket, frame[_CALL.size : work_at], frame[work_at:nonce_at]


def nonce_of(call_frame: bytes) -> bytes:
    """Empty unless its proofs may be compact."""
    return call_frame[-NONCE_BYTES:] if call_frame[1] & COMPACT else b""


def pack_result(call: int, sums: bytes, proofs: bytes) -> bytes:
    return _RESULT.pack(RESULT, call, len(sums)) + sums + proofs


def unpack_result(frame: Bytes) -> tuple[int, Bytes, Bytes]:
    """The arguments of `pack_result`."""
    if len(frame) < RESULT_HEADER_BYTES:
        raise BadInput(f"a result frame has at least {RESULT_HEADER_BYTES} bytes, not {len(frame)}")
    _, call, sums_size = _RESULT.unpack_from(frame)
    proofs_at = RESULT_HEADER_BYTES + sums_size
    return call, frame[RESULT_HEADER_BYTES:proofs_at], frame[proofs_at:]


def call_of_result(frame: bytes) -> int:
    """-1 unless the frame is a result."""
    call: int = (
        _RESULT.unpack_from(frame)[1] if len(frame) >= RESULT_HEADER_BYTES and frame[0] == RESULT else -1
    )
    return call


def is_only_proofs(frame: bytes) -> bool:
    """Whether it is a result without sums."""
    return frame[8:RESULT_HEADER_BYTES] == b"\0\0\0\0" and frame[0] == RESULT


def pack_early_sum(call: int, packed: bytes) -> bytes:
    return _EARLY_SUM.pack(EARLY_SUM, call) + packed


def call_of_early_sum(frame: bytes) -> int:
    """-1 unless the frame is an early sum."""
    is_one = len(frame) >= EARLY_SUM_HEADER_BYTES and frame[0] == EARLY_SUM
    call: int = _EARLY_SUM.unpack_from(frame)[1] if is_one else -1
    return call


def pack_claim(claim: Claim) -> bytes:
    slices = len(claim.hashes) // HASH_BYTES
    header = _CLAIM.pack(CLAIM, slices, claim.id, claim.ticket, len(claim.work), len(claim.sums))
    return b"".join((header, claim.hashes, claim.work, claim.sums, claim.proofs))


def in_parts(claim: bytes) -> list[bytes]:
    """The frames that carry a packed claim, in the order of sending: its header goes last."""
    if len(claim) <= PART_BYTES:
        return [claim]
    starts = range(_CLAIM.size, len(claim), PART_BYTES)
    return [*(bytes([PART]) + claim[at : at + PART_BYTES] for at in starts), claim[: _CLAIM.size]]


def unpack_claim(frame: bytes) -> Claim:
    _, slices, claim, ticket, work_size, sums_size = _header(_CLAIM, frame, "claim")
    work_at = _CLAIM.size + HASH_BYTES * slices
    sums_at = work_at + work_size
    proofs_at = sums_at + sums_size
    hashes, work, sums = frame[_CLAIM.size : work_at], frame[work_at:sums_at], frame[sums_at:proofs_at]
    return Claim(claim, ticket, hashes, work, sums, frame[proofs_at:])


def _header(layout: struct.Struct, frame: Bytes, kind: str) -> tuple:  # type: ignore[type-arg]
    if len(frame) < layout.size:
        raise BadInput(f"a {kind} frame has at least {layout.size} bytes, not {len(frame)}")
    return layout.unpack_from(frame)
