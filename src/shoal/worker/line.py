"""A worker's conversation with one dispatcher: leases, calls and their fates."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable

import msgspec

from shoal.errors import BadInput
from shoal.model.experts.compact import compact
from shoal.model.experts.expert import Slice
from shoal.model.experts.work import PROOFS, split_work
from shoal.wire import frames, messages
from shoal.wire.connection import Connection
from shoal.worker.host import NO_RESULT, Host, compute
from shoal.worker.receipts import Awaiting, Receipt, Receipts

log = logging.getLogger(__name__)

FIRST_HEARTBEAT_S = 5.0
MAX_CALLS_IN_HAND = 1024  # Behind more than these, a result would be of use to nobody.
# Heartbeats may wait behind claims for as long as these take at the first rate, or a part at the second.
SLOW_BYTES_PER_S, SLOWEST_BYTES_PER_S = 10_000, 1000
WANTS_AT = 6  # Where the work's header says what is wanted.


class Line:
    def __init__(
        self,
        host: Host,
        receipts: Receipts,
        on_assignment: Callable[[messages.Assignment], None],
        *,
        in_parts: bool = False,
        is_stranger: Callable[[str], bool] = lambda cluster: False,
        compacts: bool = True,
    ) -> None:
        """With `in_parts`, results and heartbeats pass a large claim, however slow the uplink is."""
        self.awaiting = Awaiting()
        self.leases: dict[int, str] = {}
        self.heartbeat_s = FIRST_HEARTBEAT_S
        self.unanswered_heartbeats = self.calls = 0
        self.welcomed = self.unneeded = False
        self.refusal: messages.Refusal | None = None
        self.closed = asyncio.Event()
        self.caught_up = asyncio.Event()  # The dispatcher has read all that was sent before.
        self._host, self._receipts, self._on_assignment = host, receipts, on_assignment
        self._connection: Connection | None = None
        self._unsent: list[bytes] = []  # What waits for the welcome.
        self._unsent_claims: deque[bytes] = deque()  # Their frames, while a part awaits its answer.
        self._in_parts, self._awaits_more = in_parts, False
        self._is_stranger, self._compacts = is_stranger, compacts
        self._in_hand = self._claims_in_hand = self._unread_claim_bytes = 0
        self._leased: dict[bytes, tuple[tuple[Slice, ...], bytes]] = {}

    @property
    def takes_claims(self) -> bool:
        busy = self.unanswered_heartbeats or self._claims_in_hand or self._awaits_more
        is_current = self.welcomed and self.awaiting.cluster == self._receipts.cluster
        return is_current and not busy and not self.closed.is_set()

    @property
    def missed_heartbeats(self) -> float:
        """Those that no claim ahead of them excuses."""
        unread = self._unread_claim_bytes
        excused_s = max(unread // SLOW_BYTES_PER_S, frames.PART_BYTES // SLOWEST_BYTES_PER_S) if unread else 0
        return self.unanswered_heartbeats - excused_s // self.heartbeat_s

    def open(
        self,
        connection: Connection,
        hello: messages.Hello,
        sign: Callable[[messages.Challenge], messages.Signature],
    ) -> None:
        self._connection, self._sign = connection, sign
        if self.closed.is_set():
            connection.close()
        else:
            connection.send(messages.encode(hello))

    def say(self, message: messages.Control) -> None:
        self.send(messages.encode(message))

    def send(self, frame: bytes) -> None:
        if not self.welcomed:
            self._unsent.append(frame)
        elif self._connection and not self.closed.is_set():
            self._connection.send(frame)

    def claim(self, count: int) -> None:
        """Claims so many receipts. `caught_up` is set when the dispatcher has read them."""
        self.caught_up.clear()
        self._claims_in_hand += count
        for _ in range(count):
            self._claim(self._receipts.unclaimed.popleft())

    def heartbeat(self) -> None:
        if not self.closed.is_set():  # Otherwise nothing would ever set `caught_up` again.
            self.unanswered_heartbeats += 1
            self.caught_up.clear()
            self.say(messages.Heartbeat())

    def close(self) -> None:
        if not self.closed.is_set():
            self.on_close()
            if self._connection:  # A dispatcher that is full refuses before the line is open.
                self._connection.close()

    def on_close(self) -> None:
        self.closed.set()
        self.caught_up.set()
        self._unsent_claims.clear()
        self.forget_slices()
        self._receipts.orphan(self.awaiting)

    def forget_slices(self) -> None:
        """Lets go of slices that the slice cache is about to remove."""
        self._leased.clear()

    def on_frame(self, frame: bytes) -> None:
        if self.closed.is_set():
            return
        try:
            if frame and frame[0] == frames.CALL:
                self._on_call(frame)
            else:
                self._on_control(messages.decode_to_device(frame))
        except (BadInput, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            log.warning("ignored a message from a dispatcher: %s", error)

    def _on_call(self, frame: bytes) -> None:
        call, flags, ticket, lease_ids, work = frames.unpack_call(frame)
        leased = self._leased.get(lease_ids) or self._look_up(lease_ids)
        if leased is None or self._in_hand >= MAX_CALLS_IN_HAND:
            self.say(messages.Decline(call))
            return
        slices, hashes = leased
        receipt = Receipt(ticket, hashes, work)
        if not self._receipts.keep(self.awaiting, call, receipt):
            self.say(messages.Decline(call))
            return
        self.calls += 1
        self._in_hand += 1
        nonce, earlier = frames.nonce_of(frame), list[tuple[bytes, bytes]]()
        works = split_work(work, slices[0].hidden) if flags & frames.ROW_BY_ROW and slices else [work]

        def done(sums: bytes, proofs: bytes) -> None:
            has_failed = (sums, proofs) == NO_RESULT or NO_RESULT in earlier
            if len(earlier) + 1 < len(works):
                earlier.append((sums, proofs))
                if not has_failed:
                    self.send(frames.pack_early_sum(call, sums))
                return
            self._in_hand -= 1
            if not has_failed:
                all_sums = sums
                if earlier:
                    all_sums, proofs = map(b"".join, zip(*earlier, (sums, proofs), strict=True))
                self._receipts.keep_result(receipt, (all_sums, proofs))
                if nonce and self._compacts:
                    proofs = compact(slices, work, proofs, nonce + ticket)
                self.send(frames.pack_result(call, sums, proofs if work[WANTS_AT] & PROOFS else b""))
            elif self.awaiting.calls.pop(call, None):
                self._receipts.forget(receipt)
                self.say(messages.Decline(call))

        for each in works:
            compute(self._host, slices, each, done)

    def _claim(self, receipt: Receipt) -> None:
        claim = self._receipts.begin_claim(self.awaiting, receipt)

        def done(sums: bytes, proofs: bytes) -> None:
            if (sums, proofs) != NO_RESULT:
                frame = frames.pack_claim(receipt.claim(claim, sums, proofs))
                self._unsent_claims += frames.in_parts(frame) if self._in_parts else [frame]
            elif self.awaiting.claims.pop(claim, None):
                self._receipts.stranded.append(receipt)
            self._claims_in_hand -= 1
            self._send_claims()

        if not receipt.result and (slices := receipt.slices_in(self._host.slice_cache.slices)):
            compute(self._host, slices, receipt.work, done)
        else:
            done(*receipt.result or NO_RESULT)

    def _send_claims(self) -> None:
        while self._unsent_claims and not self._awaits_more:
            frame = self._unsent_claims.popleft()
            self._unread_claim_bytes += len(frame)
            self._awaits_more = frame[0] == frames.PART
            self.send(frame)
        if not (self._claims_in_hand or self._awaits_more):
            self.heartbeat()

    def _look_up(self, lease_ids: bytes) -> tuple[tuple[Slice, ...], bytes] | None:
        try:
            hashes = [self.leases[lease] for lease in frames.unpack_lease_ids(lease_ids)]
            slices = tuple(self._host.slice_cache.slices[slice_hash] for slice_hash in hashes)
        except KeyError:
            return None
        self._leased[lease_ids] = slices, bytes.fromhex("".join(hashes))
        return self._leased[lease_ids]

    def _on_control(self, message: messages.ToDevice) -> None:
        match message:
            case messages.Renewal(fates, unneeded=unneeded):
                self.unneeded = unneeded
                self.unanswered_heartbeats = self._unread_claim_bytes = 0
                if self._awaits_more:
                    self._unread_claim_bytes = frames.PART_BYTES
                else:
                    self.caught_up.set()
                if fates:
                    self._receipts.settle(self.awaiting, fates)
            case messages.More() if self._awaits_more:
                self._awaits_more, self._unread_claim_bytes = False, 0
                self._send_claims()
            case messages.Fates():
                self._receipts.settle(self.awaiting, message)
            case messages.Ping(nonce):
                self.say(messages.Pong(nonce))
            case messages.Leases(leases):
                self.leases = dict(leases)
                self._leased.clear()
            case messages.Assignment():
                self._on_assignment(message)
            case messages.Challenge() if not self.welcomed and self._connection:
                self._connection.send(messages.encode(self._sign(message)))
            case messages.Welcome(cluster=cluster) if self._is_stranger(cluster):
                self.close()
            case messages.Welcome(heartbeat_s, _, cluster):
                self.welcomed, self.heartbeat_s, self.awaiting.cluster = True, heartbeat_s, cluster
                self._receipts.follow(cluster)
                unsent, self._unsent = self._unsent, []
                for frame in unsent:
                    self.send(frame)
            case messages.Refusal():
                self.refusal = message
                self.close()
