"""Answered calls whose credit is not yet acknowledged, kept so that they can be claimed."""

from collections import deque

from shoal.wire import frames
from shoal.wire.messages import Fates

MAX_KEPT_BYTES = 256 << 20
BOOKKEEPING_BYTES = 400

# The fields of a claim, after its id: the ticket, slice hashes, work, sums and proofs.
Receipt = tuple[bytes, bytes, bytes, bytes, bytes]


def _weight_bytes(receipt: Receipt) -> int:
    return BOOKKEEPING_BYTES + len(receipt[2]) + len(receipt[3]) + len(receipt[4])


class Awaiting:
    """The receipts whose fate one connection still owes, by call id and by claim id."""

    def __init__(self) -> None:
        self.calls: dict[int, Receipt] = {}
        self.claims: dict[int, Receipt] = {}


class Receipts:
    def __init__(self, max_bytes: int = MAX_KEPT_BYTES) -> None:
        self.unclaimed: deque[Receipt] = deque()
        self.count = 0
        self.credited_pieces = self.refused_pieces = 0
        self._free_bytes = max_bytes
        self._next_claim = 0

    def keep(self, awaiting: Awaiting, call: int, receipt: Receipt) -> None:
        awaiting.calls[call] = receipt
        self.count += 1
        self._free_bytes -= _weight_bytes(receipt)
        while self._free_bytes < 0:
            # A live dispatcher still credits a call that is forgotten here; an unclaimed one would be lost.
            self._forget(awaiting.calls.pop(next(iter(awaiting.calls))))

    def claim_next(self, awaiting: Awaiting) -> frames.Claim:
        self._next_claim += 1
        receipt = awaiting.claims[self._next_claim] = self.unclaimed.popleft()
        return frames.Claim(self._next_claim, *receipt)

    def settle(self, awaiting: Awaiting, fates: Fates) -> None:
        calls, claims = awaiting.calls, awaiting.claims
        self.credited_pieces += self._settle(calls, fates.used + fates.late + fates.stale)
        self.credited_pieces += self._settle(claims, fates.claims_credited)
        self.refused_pieces += self._settle(calls, fates.wrong) + self._settle(claims, fates.claims_refused)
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
                self._forget(receipt)
                pieces += frames.INTERVAL.unpack_from(receipt[0])[2]
        return pieces

    def _forget(self, receipt: Receipt) -> None:
        self.count -= 1
        self._free_bytes += _weight_bytes(receipt)
