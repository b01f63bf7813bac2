"""Calls whose credit is not yet acknowledged, kept so that they can be claimed.

A receipt has the work and not its result, which is up to sixteen times as large: the rare claim computes
it again. None is dropped to make room. A device that has no room declines calls.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from shoal.model.experts.expert import Slice
from shoal.wire import frames
from shoal.wire.messages import Fates

MAX_KEPT_BYTES = 256 << 20
BOOKKEEPING_BYTES = 400


class Receipt(NamedTuple):
    ticket: bytes
    hashes: bytes  # Of the call's slices, in the order of its leases.
    work: bytes
    slices: tuple[Slice, ...]

    def claim(self, claim_id: int, sums: bytes, proofs: bytes) -> frames.Claim:
        return frames.Claim(claim_id, self.ticket, self.hashes, self.work, sums, proofs)


def split_hashes(hashes: bytes) -> list[str]:
    return hashes.hex(" ", frames.HASH_BYTES).split()


class Awaiting:
    """The receipts whose fate one connection still owes, by call id and by claim id."""

    def __init__(self) -> None:
        self.calls: dict[int, Receipt] = {}
        self.claims: dict[int, Receipt] = {}


class Receipts:
    def __init__(self, max_bytes: int = MAX_KEPT_BYTES, work_bytes: Callable[[bytes], int] = len) -> None:
        self.unclaimed: deque[Receipt] = deque()
        self.cluster = ""  # The one that issued their tickets.
        self.count = 0
        self.credited_pieces = self.refused_pieces = self.probe_pieces = 0
        self._free_bytes, self._work_bytes = max_bytes, work_bytes
        self._counts: Counter[bytes] = Counter()  # By `hashes`.
        self._next_claim = 0
        self.on_refusal: Callable[[], None] = lambda: None

    def keep(self, awaiting: Awaiting, call: int, receipt: Receipt) -> bool:
        """Returns False if there is no room for it."""
        if call in awaiting.calls or self._free_bytes < BOOKKEEPING_BYTES + len(receipt.work):
            return False
        awaiting.calls[call] = receipt
        self._tally(receipt, 1)
        return True

    def restore(self, cluster: str, receipts: Iterable[Receipt]) -> None:
        """Those that an earlier run left unsettled."""
        self.cluster = cluster
        for receipt in receipts:
            self.unclaimed.append(receipt)
            self._tally(receipt, 1)

    def forget(self, receipt: Receipt) -> None:
        self._tally(receipt, -1)

    def follow(self, cluster: str) -> None:
        """Another cluster would take these tickets for forgeries, and bar the device."""
        if cluster != self.cluster:
            self.cluster = cluster
            while self.unclaimed:
                self.forget(self.unclaimed.pop())

    def needed_slices(self) -> set[str]:
        """Those that receipts keep in use."""
        self._counts = +self._counts
        return {slice_hash for hashes in self._counts for slice_hash in split_hashes(hashes)}

    def begin_claim(self, awaiting: Awaiting, receipt: Receipt) -> int:
        self._next_claim += 1
        awaiting.claims[self._next_claim] = receipt
        return self._next_claim

    def settle(self, awaiting: Awaiting, fates: Fates) -> None:
        calls, claims = awaiting.calls, awaiting.claims
        self.credited_pieces += self._settle(calls, fates.used + fates.late + fates.stale)
        self.credited_pieces += self._settle(claims, fates.claims_credited)
        self.probe_pieces += self._settle(calls, fates.probes) + self._settle(claims, fates.claims_probes)
        self.refused_pieces += self._settle(calls, fates.wrong) + self._settle(claims, fates.claims_refused)
        if fates.wrong or fates.claims_refused:
            self.on_refusal()
        self.unclaimed.extend(calls.pop(call) for call in fates.unchecked if call in calls)
        self.unclaimed.extend(claims.pop(claim) for claim in fates.claims_deferred if claim in claims)

    def orphan(self, awaiting: Awaiting) -> None:
        """The connection ended, so its fates will never come."""
        for receipts in (awaiting.claims, awaiting.calls):
            self.unclaimed.extend(receipts.values())
            receipts.clear()

    def _settle(self, receipts: dict[int, Receipt], ids: list[int]) -> int:
        pieces = 0
        for settled in ids:
            if receipt := receipts.pop(settled, None):
                self._tally(receipt, -1)
                pieces += frames.INTERVAL.unpack_from(receipt.ticket)[2]
        return pieces

    def _tally(self, receipt: Receipt, sign: int) -> None:
        self.count += sign
        self._counts[receipt.hashes] += sign
        self._free_bytes -= sign * (BOOKKEEPING_BYTES + self._work_bytes(receipt.work))
