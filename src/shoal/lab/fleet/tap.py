"""A device's own record of its leases and its work, from the frames that cross its sockets.

Nothing here asks the worker or trusts a dispatcher's counts, and nothing here does I/O.
"""

import math

import msgspec

from shoal.lab.fleet.records import LONGEST_CALL_S, Earnings, Second
from shoal.lab.fleet.tally import Tally
from shoal.lab.folded import CompactProof
from shoal.model.experts.work import HEADER, SUMS
from shoal.wire import frames, messages

# A renewal that was granted in time may wait this long to be read by a busy emulator.
RENEWAL_GRACE_S = 0.25


class TappedCall(msgspec.Struct, gc=False):
    id: int
    ticket: bytes
    lease_ids: bytes
    rows: int
    pieces: int
    wants: int
    second: Second
    read_at: float
    nonce: bytes = b""  # If its proofs may be compact.
    proof: CompactProof | None = None  # While it is being made.
    due: float = 0.0  # When its result should leave.
    rows_computed: int = 0
    early_sums: tuple[bytes, ...] = ()  # Their frames, and the result's, until they are sent.
    result: bytes = b""
    result_bytes: float = 0.0  # Of them all, at full size.
    corrupt: bool = False
    lie: tuple[bytes, bytes] = (b"", b"")  # The sums and proofs that it told, if its device cheats.
    stale: bool = False
    sent: bool = False


class LeaseRecord:
    """The leases of one connection. Each message is dated when it arrives, later than the dispatcher
    dates it, so a lease that has ended here has surely ended there."""

    __slots__ = ("_covered", "_ended", "_expires_at", "_live", "hashes", "term_s")

    def __init__(self) -> None:
        self.term_s = 0.0
        self.hashes: dict[int, str] = {}
        self._live: frozenset[int] = frozenset()
        self._covered: bytes | None = None  # The last packed ids that were all live.
        self._ended: set[int] = set()
        self._expires_at = -math.inf

    def renew(self, now: float) -> None:
        self.expire(now)
        self._expires_at = now + self.term_s + RENEWAL_GRACE_S

    def replace(self, leases: list[tuple[int, str]], now: float) -> None:
        self.renew(now)
        self._keep_only({lease: slice_hash for lease, slice_hash in leases if lease not in self._ended})

    def expire(self, now: float) -> bool:
        """Whether any lease ended just now."""
        if now <= self._expires_at or not self._live:
            return False
        self._keep_only({})
        return True

    def covers(self, lease_ids: bytes, now: float) -> bool:
        if lease_ids != self._covered and self._live.issuperset(frames.unpack_lease_ids(lease_ids)):
            self._covered = lease_ids
        return now <= self._expires_at and lease_ids == self._covered

    def _keep_only(self, hashes: dict[int, str]) -> None:
        self._ended |= self._live.difference(hashes)
        self.hashes, self._live, self._covered = hashes, frozenset(hashes), None


class Dues:
    """What one device is owed, over all its connections."""

    __slots__ = ("account", "claimable", "group", "has_cheated", "turned_away_until", "welcomed")

    def __init__(self, group: str) -> None:
        self.group = group
        self.account = Earnings()
        self.claimable: dict[bytes, TappedCall] = {}  # By ticket.
        self.welcomed = self.has_cheated = False
        self.turned_away_until = -math.inf

    def is_barred(self, now: float) -> bool:
        """Turned away for a reason. An honest device that is turned away has no such excuse."""
        return self.has_cheated and now < self.turned_away_until

    def note_sent(self, call: TappedCall) -> None:
        if call.corrupt:
            self.has_cheated = True
        elif not call.sent:
            self.account.sent += call.pieces
            done = call.second.pieces_done
            done[self.group] = done.get(self.group, 0) + call.pieces
        call.sent = True


class Tap:
    """One connection."""

    __slots__ = ("_book", "_claims", "_tally", "_url", "answered", "leases")

    def __init__(self, book: Dues, tally: Tally, url: str) -> None:
        self.leases = LeaseRecord()
        self.answered: dict[int, TappedCall] = {}  # By id, until the fate comes.
        self._book, self._tally, self._url = book, tally, url
        self._claims: dict[int, bytes] = {}

    def on_call(self, frame: bytes, now: float) -> TappedCall:
        call_id, flags, ticket, lease_ids, work = frames.unpack_call(frame)
        rows, pieces, _, wants = HEADER.unpack_from(work)
        second = self._tally.second
        second.calls += 1
        second.pieces_asked += pieces
        if flags & frames.HEDGE:
            second.pieces_hedged += pieces
        return TappedCall(
            call_id, ticket, lease_ids, rows, pieces, wants, second, now, frames.nonce_of(frame)
        )

    def on_control(self, message: messages.ToDevice, now: float) -> None:
        match message:
            case messages.Renewal(fates):
                self.leases.renew(now)
                if fates:
                    self._settle(fates)
            case messages.Fates():
                self._settle(message)
            case messages.Leases(leases):
                self.leases.replace(leases, now)
            case messages.Welcome(lease_s=lease_s):
                self.leases.term_s, self._book.welcomed = lease_s, True
            case messages.Refusal(retry_after_s=retry_after_s):
                self._book.turned_away_until = now + (math.inf if retry_after_s is None else retry_after_s)

    def on_result_sent(self, call: TappedCall, now: float) -> None:
        call.stale = not self.leases.covers(call.lease_ids, now)
        self._book.note_sent(call)
        if call.wants & SUMS:
            second, answered, call_s = self._tally.second, self._tally.answered[self._url], now - call.read_at
            answered.calls += 1
            answered.call_s += call_s if call_s < LONGEST_CALL_S else LONGEST_CALL_S
            second.sum_calls += 1
            second.sum_lag_s += now - call.due

    def on_claim_sent(self, claim: frames.Claim) -> None:
        if call := self._book.claimable.get(claim.ticket):
            self._claims[claim.id] = claim.ticket
            self._book.note_sent(call)

    def close(self) -> None:
        self._book.claimable.update((call.ticket, call) for call in self.answered.values())
        self.answered.clear()

    def _settle(self, fates: messages.Fates) -> None:
        verdicts = self._tally.verdicts
        used, stale = self._take(fates.used), self._take(fates.stale)
        for call in used:
            verdicts.stale_used += call.stale
            verdicts.corrupt_used += call.corrupt
            if call.wants & SUMS:
                call.second.pieces_used += call.pieces
        verdicts.stale_refused += len(stale)
        credited = used + stale + self._take(fates.late) + self._take_claimed(fates.claims_credited)
        self._book.account.acknowledged += sum([call.pieces for call in credited if not call.corrupt])
        for call in self._take(fates.probes) + self._take_claimed(fates.claims_probes):
            verdicts.corrupt_used += call.corrupt
            if not call.corrupt:
                self._book.account.sent -= call.pieces  # It is owed nothing for these, and may get nothing.
        for call in self._take(fates.wrong) + self._take_claimed(fates.claims_refused):
            verdicts.corrupt_refused += call.corrupt
        for call in self._take(fates.unchecked):
            self._book.claimable[call.ticket] = call

    def _take(self, ids: list[int]) -> list[TappedCall]:
        answered = self.answered
        return [answered.pop(call_id) for call_id in ids if call_id in answered] if ids else []

    def _take_claimed(self, ids: list[int]) -> list[TappedCall]:
        calls = (self._book.claimable.pop(self._claims.pop(claim_id, b""), None) for claim_id in ids)
        return [call for call in calls if call] if ids else []
