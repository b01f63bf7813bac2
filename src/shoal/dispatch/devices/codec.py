"""All that is done with one holder's bytes, in the dispatcher's own process or in a carrier."""

import secrets
from typing import Any

from shoal.dispatch.devices.tickets import Tickets
from shoal.dispatch.tables import ITEM_BYTES
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire.frames import COMPACT, NONCE_BYTES, pack_call, unpack_result
from shoal.wire.peers import Message

COPIED_BYTES = 8192  # A smaller result costs less to copy than to view.

Terms = list[int] | None  # Each is None if its part of the result is wrong, and empty if none was wanted.
Parts = list[tuple[Any, int]] | None  # Each sum is bytes, or in the dispatcher a `loans.Sum`.


class Answer(Message, gc=False):
    """What a carrier's checks made of a result."""

    socket: int
    call: int
    terms: Terms
    parts: Parts
    placed: list[tuple[int, int, int]]  # Or the parts are in the ring: each one's position, size and residue.
    came_at: float  # When it may have come, had its carrier sent the call and read the result at once.


class CallCodec:
    __slots__ = ("_checker", "_keys", "_lease_ids", "_tickets")

    def __init__(
        self, checker: Checker, keys: tuple[SliceKeys, ...], tickets: Tickets, lease_ids: bytes
    ) -> None:
        self._checker, self._keys, self._tickets, self._lease_ids = checker, keys, tickets, lease_ids

    def pack(
        self,
        call: int,
        flags: int,
        run: bytes,
        first: int,
        pieces: int,
        is_probe: bool,
        link: int,
        work: bytes,
    ) -> tuple[bytes, bytes]:
        """The call's frame, and its binding: its nonce and its ticket, if its proofs may be compact."""
        ticket = self._tickets.issue(run, first, pieces, work, is_probe, link)
        if not flags & COMPACT:
            return pack_call(call, flags, ticket, self._lease_ids, work), b""
        nonce = secrets.token_bytes(NONCE_BYTES)  # A device that foresaw it could forge a proof.
        return pack_call(call, flags, ticket, self._lease_ids, work, nonce), nonce + ticket

    def check(
        self, result: bytes, wants: int, items: bytes, work: bytes, binding: bytes
    ) -> tuple[Terms, Parts]:
        """Proofs are checked whole. A sum is only read, and is right if it agrees with its proofs' terms."""
        _, sums, proofs = (
            unpack_result(result) if len(result) < COPIED_BYTES else unpack_result(memoryview(result))
        )
        terms = [] if wants == SUMS else self._checker.terms(self._keys, work, proofs, binding)
        return terms, [] if wants == PROOFS else self._checker.read_sums(sums, len(items) // ITEM_BYTES)

    def open_check(self, result: bytes, work: bytes, binding: bytes) -> object:
        """For a call that wants only proofs: the errand that finds its terms."""
        return self._checker.open_check(self._keys, work, unpack_result(memoryview(result))[2], binding)
