"""Calls whose credit is not yet acknowledged, kept so that they can be claimed.

A receipt has the call's result, so that it needs no slice. A result is up to sixteen times as large as its
work, so once results have used up their own room a receipt has the work alone, and a claim computes it again.
None is dropped to make room: a device that has no room for the work declines calls.
Another cluster's receipts take no room here. They wait on the disk until the device returns to it.
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping

import msgspec

from shoal.model.experts.expert import Slice
from shoal.wire import frames
from shoal.wire.messages import Fates

MAX_KEPT_BYTES = 256 << 20
MAX_RESULT_BYTES = 128 << 20
BOOKKEEPING_BYTES = 400
RESULT_TO_WORK = 16

Result = tuple[bytes, bytes]  # The sums and the proofs.


class Receipt(msgspec.Struct, array_like=True, eq=False, gc=False):
    """It is stored as it is. New fields go last and have defaults."""

    ticket: bytes
    hashes: bytes  # Of the call's slices, in the order of its leases.
    work: bytes
    result: Result | None = None
    cluster: str = ""  # The one that issued its ticket.
    saved_at: float = 0.0

    @property
    def pieces(self) -> int:
        return int(frames.INTERVAL.unpack_from(self.ticket)[2])

    @property
    def result_bytes(self) -> int:
        return len(self.result[0]) + len(self.result[1]) if self.result else 0

    @property
    def claim_bytes(self) -> int:
        """A guess, if it has no result."""
        result_bytes = self.result_bytes or RESULT_TO_WORK * len(self.work)
        return min(len(self.work) + result_bytes, frames.MAX_FRAME_BYTES)

    def claim(self, claim_id: int, sums: bytes, proofs: bytes) -> frames.Claim:
        return frames.Claim(claim_id, self.ticket, self.hashes, self.work, sums, proofs)

    def slices_in(self, held: Mapping[str, Slice]) -> tuple[Slice, ...]:
        """Empty unless all are there."""
        hashes = split_hashes(self.hashes)
        return tuple(held[each] for each in hashes) if all(each in held for each in hashes) else ()


def split_hashes(hashes: bytes) -> list[str]:
    return hashes.hex(" ", frames.HASH_BYTES).split()


class Awaiting:
    """The receipts whose fate one connection still owes, by call id and by claim id."""

    def __init__(self, cluster: str = "") -> None:
        self.cluster = cluster
        self.calls: dict[int, Receipt] = {}
        self.claims: dict[int, Receipt] = {}


class Receipts:
    def __init__(
        self,
        max_bytes: int = MAX_KEPT_BYTES,
        work_bytes: Callable[[bytes], int] = len,
        max_result_bytes: int = MAX_RESULT_BYTES,
    ) -> None:
        self.all: dict[Receipt, None] = {}
        self.unclaimed: deque[Receipt] = deque()
        self.stranded: list[Receipt] = []  # These have no result, and lack a slice to compute it with.
        # The oldest first. Each is in `all`, or is another cluster's on its way to the disk.
        self.unsaved: dict[Receipt, None] = {}
        self.in_peril = False  # No dispatcher has one of the unsaved in hand.
        self.cluster = ""  # The one that last welcomed the device.
        self.credited_pieces = self.refused_pieces = self.probe_pieces = self.restored_pieces = 0
        self._free_bytes, self._free_result_bytes, self._work_bytes = max_bytes, max_result_bytes, work_bytes
        self._next_claim = 0
        self.on_refusal: Callable[[], None] = lambda: None
        self.on_answer: Callable[[Receipt], None] = lambda _: None  # Before its result leaves.
        self.on_follow: Callable[[], None] = lambda: None  # Restores the new cluster's receipts.

    @property
    def count(self) -> int:
        return len(self.all)

    def keep(self, awaiting: Awaiting, call: int, receipt: Receipt) -> bool:
        """Returns False if there is no room for it."""
        size_bytes = BOOKKEEPING_BYTES + len(receipt.work)
        if call in awaiting.calls or self._free_bytes < size_bytes:
            return False
        receipt.cluster, awaiting.calls[call] = awaiting.cluster, receipt
        self.all[receipt] = self.unsaved[receipt] = None
        self._tally(receipt, 1)
        return True

    def keep_result(self, receipt: Receipt, result: Result, *, always: bool = False) -> None:
        if receipt not in self.all or receipt.result:
            return
        if always or self._free_result_bytes > 0:
            receipt.result = result
            self._free_result_bytes -= receipt.result_bytes
            self.unsaved[receipt] = None
        self.on_answer(receipt)

    def restore(self, receipts: Iterable[Receipt]) -> None:
        """Those that were left unsettled when the device last lent to this cluster."""
        for receipt in receipts:
            self.restored_pieces += receipt.pieces
            self.unclaimed.append(receipt)
            self.all[receipt] = None
            self._tally(receipt, 1)

    def forget(self, receipt: Receipt) -> None:
        self.unsaved.pop(receipt, None)
        self._release(receipt)

    def follow(self, cluster: str) -> None:
        if cluster != self.cluster:
            waiting = [*self.stranded, *self.unclaimed]
            self.cluster, self.stranded, self.unclaimed = cluster, [], deque()
            self._take_back(waiting)
            self.on_follow()

    def expire(self, saved_before: float) -> None:
        """Forgets the old ones among those that no dispatcher is asked about."""
        if old := [each for each in self.stranded if 0 < each.saved_at < saved_before]:
            for receipt in old:
                self.forget(receipt)
            self.stranded = [each for each in self.stranded if each in self.all]

    def retry_stranded(self) -> None:
        """A slice or a result may have come."""
        stranded, self.stranded = self.stranded, []
        self._take_back(stranded)

    def needed_slices(self) -> set[str]:
        """Those that receipts without a result name."""
        lists = {each.hashes for each in self.all if not each.result}
        return {slice_hash for hashes in lists for slice_hash in split_hashes(hashes)}

    def usable_slices(self, held: Mapping[str, Slice]) -> set[str]:
        """The needed ones, without those of receipts that `held` can't compute anyway."""
        lists = {each.hashes for each in self.all if not each.result and each.slices_in(held)}
        return {slice_hash for hashes in lists for slice_hash in split_hashes(hashes)}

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
        self._take_back(calls.pop(call) for call in fates.unchecked if call in calls)
        self._take_back(claims.pop(claim) for claim in fates.claims_deferred if claim in claims)

    def orphan(self, awaiting: Awaiting) -> None:
        """The connection ended, so its fates will never come."""
        for receipts in (awaiting.claims, awaiting.calls):
            self._take_back(receipts.values())
            receipts.clear()

    def _take_back(self, receipts: Iterable[Receipt]) -> None:
        """A cluster would take another's tickets for forgeries, and bar the device."""
        for receipt in receipts:
            if receipt.cluster == self.cluster:
                self.unclaimed.append(receipt)
            else:
                self._release(receipt)
            self.in_peril |= receipt in self.unsaved

    def _settle(self, receipts: dict[int, Receipt], ids: list[int]) -> int:
        pieces = 0
        for settled in ids:
            if receipt := receipts.pop(settled, None):
                self.forget(receipt)
                pieces += receipt.pieces
        return pieces

    def _release(self, receipt: Receipt) -> None:
        self.all.pop(receipt, None)
        self._tally(receipt, -1)

    def _tally(self, receipt: Receipt, sign: int) -> None:
        self._free_bytes -= sign * (BOOKKEEPING_BYTES + self._work_bytes(receipt.work))
        self._free_result_bytes -= sign * receipt.result_bytes
