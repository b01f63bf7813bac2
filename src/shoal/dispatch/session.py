"""One device's connection. Nothing that it sends is trusted: sizes, rates and ids are bounded first."""

from collections.abc import Callable

import msgspec

from shoal.dispatch import limits
from shoal.dispatch.devices.codec import Answer
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.early_sums import EarlySums
from shoal.dispatch.devices.handshake import Handshake, TurnedAway, Venue
from shoal.dispatch.devices.slice_cache import SliceCache
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.judging.results import Results
from shoal.dispatch.lease_manager import LeaseManager
from shoal.dispatch.planning.calls import PROBE
from shoal.dispatch.planning.pool import Carried
from shoal.dispatch.register import Sighting, seen
from shoal.errors import BadInput
from shoal.model.experts.work import PROOFS
from shoal.runtime.allowance import Allowance
from shoal.wire import frames, messages
from shoal.wire.connection import Connection


class Session:
    def __init__(
        self,
        connection: Connection,
        domain: str,
        shared_chatter: Allowance,
        lease_manager: LeaseManager,
        results: Results,
        credit: Credit,
        venue: Venue,
        on_change: Callable[["Session"], None],
        now: float,
    ) -> None:
        self.device: ConnectedDevice | None = None
        self.address = ""
        self.opened_at, self.closed = now, False
        self._connection, self._domain, self._venue, self._on_change = connection, domain, venue, on_change
        self._lease_manager, self._results, self._credit = lease_manager, results, credit
        most, per_s = limits.CONNECTION_CHATTER
        self._own_chatter = Allowance(
            most, per_s + limits.CHATTER_A_HEARTBEAT / lease_manager.heartbeat_s, now
        )
        self._shared_chatter, self._renewed_at, self._held_heartbeats = shared_chatter, now, 0.0
        self._is_carried = isinstance(connection, Carried)
        self._handshake = Handshake(venue, connection)
        self._early_sums = EarlySums()
        self._parts = bytearray()  # The end of the next claim.
        self.on_parts: Callable[[int], None] | None = None  # Hears their size.

    def on_frame(self, frame: bytes | Answer, now: float) -> None:
        device = self.device
        try:
            if isinstance(frame, Answer):
                if device and device.connected and not self._results.take(device, frame.call, frame, now):
                    self._spend(1, now)
            elif device is None:
                if not self.closed and (hello := self._handshake.on_frame(self._paid_for(frame, now))):
                    self._admit(hello, now)
            elif not device.connected:
                return
            elif frame and frame[0] == frames.RESULT:
                if not self._on_result(device, frame, now):
                    self._spend(1 + len(frame) // limits.FRAME_BYTES_A_UNIT, now)
            elif frame and frame[0] == frames.EARLY_SUM:
                if not self._on_early_sum(device, frame):
                    self._spend(1 + len(frame) // limits.FRAME_BYTES_A_UNIT, now)
            elif frame and frame[0] == frames.CLAIM:
                self._on_claim(device, frame, now)
            elif frame and frame[0] == frames.PART:
                self._on_part(device, frame, now)
            else:
                device.on_heard(now)
                if not self._on_control(device, messages.decode_from_device(self._paid_for(frame, now)), now):
                    self._spend(1, now)
        except TurnedAway as error:
            self.turn_away(error, now)
        except (BadInput, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.refuse(str(error)[:200], limits.RETRY_AFTER_S, now)

    def open_check(self, call_id: int, result: bytes) -> object | None:
        """Only for proofs that are owed, and not for a probe's, whose time must be exact."""
        call = (
            self._results.owed_call(self.device, call_id) if self.device and self.device.connected else None
        )
        if not call or call.wants != PROOFS or call.purpose is PROBE or self._is_carried:
            return None
        try:
            return call.holder.codec.open_check(result, call.work, call.binding)
        except BadInput:  # `on_frame` meets it again.
            return None

    def turn_away(self, turned: TurnedAway, now: float) -> None:
        self._lease_manager.turned_away[turned.who] = turned.cause
        if self.device:
            self._lease_manager.register.on_banned(
                seen(self.device), turned.refusal.reason, was_connected=True
            )
        elif hello := turned.hello:
            labels = hello.name or "", hello.owner or ""
            offender = Sighting(turned.who, *labels, self.address, self._domain, hello.release)
            self._lease_manager.register.on_banned(offender, turned.refusal.reason, was_connected=False)
        self._end(turned.refusal, now)

    def refuse(self, reason: str, retry_after_s: float | None, now: float) -> None:
        self._end(messages.Refusal(reason, retry_after_s), now)

    def _end(self, refusal: messages.Refusal, now: float) -> None:
        self._connection.send(messages.encode(refusal))
        self._connection.close()
        self.on_close(now)

    def close(self) -> None:
        self._connection.close()

    @property
    def is_holder(self) -> bool:
        return bool(self.device and self._lease_manager.holders.get(self.device))

    def begin_move(self, now: float) -> bool:
        """It gets no more work here, if others can do that meanwhile. Returns whether that has just begun."""
        device = self.device
        if not (device and device.connected) or device.is_moving:
            return False
        if all(holder.is_replaceable for holder in self._lease_manager.holders[device].values()):
            device.is_moving = True
            self._lease_manager.reconcile(device, now)
        return device.is_moving

    def end_move(self) -> None:
        """Once it owes no more answers it is hung up on, and so dials again."""
        if (
            (device := self.device)
            and device.is_moving
            and device.connected
            and not self._results.awaits(device)
        ):
            self._credit.flush(device)
            self.close()

    def on_close(self, now: float) -> None:
        self._parts, self.on_parts = bytearray(), None
        if not self.closed:
            self.closed = True
            self._on_change(self)
        if self.device:
            self._lease_manager.remove(self.device, now)

    def _admit(self, hello: messages.Hello, now: float) -> None:
        lease_manager = self._lease_manager
        device = self.device = lease_manager.admit(hello, self._connection, self._domain, now)
        device.address = self.address
        self._on_change(self)
        self._credit.describe(device.id, hello.name, hello.owner)
        device.say(
            messages.Welcome(
                lease_manager.heartbeat_s, lease_manager.lease_s, self._venue.cluster, takes_parts=True
            )
        )
        device.send_ping(now)

    def _on_result(self, device: ConnectedDevice, frame: bytes, now: float) -> bool:
        if (call_id := frames.call_of_result(frame)) < 0:
            raise BadInput(
                f"a result frame has at least {frames.RESULT_HEADER_BYTES} bytes, not {len(frame)}"
            )
        if not self._is_carried:
            return self._results.take(device, call_id, self._early_sums.whole(call_id, frame), now)
        self._credit.on_stray(device, call_id)  # Its carrier knew of no such call when it came.
        return False

    def _on_early_sum(self, device: ConnectedDevice, frame: bytes) -> bool:
        """A carrier passes on only those that must be paid for."""
        call = None if self._is_carried else self._results.owed_call(device, frames.call_of_early_sum(frame))
        return bool(
            call and self._early_sums.add(call.id, frame, call.items, call.holder.pool.layer.row_bytes)
        )

    def _on_part(self, device: ConnectedDevice, frame: bytes, now: float) -> None:
        """Its size is paid for with its claim."""
        if len(self._parts) + len(frame) > frames.MAX_FRAME_BYTES:
            raise BadInput(f"the parts of a claim have at most {frames.MAX_FRAME_BYTES} bytes")
        if len(frame) <= frames.PART_BYTES:
            self._spend(1, now)
        self._parts += frame[1:]
        if self.on_parts:
            self.on_parts(len(self._parts))
        device.on_heard(now)
        device.say(messages.More())

    def _on_claim(self, device: ConnectedDevice, frame: bytes, now: float) -> None:
        """One that its address can't pay for may be of an honest herd, which is slowed and not refused."""
        frame, self._parts = frame + self._parts, bytearray()
        if self.on_parts:
            self.on_parts(0)
        claim, size_units = frames.unpack_claim(frame), len(frame) // limits.FRAME_BYTES_A_UNIT
        if not self._shared_chatter.spend(1 + size_units, now):
            self._spend(1, now)
            self._held_heartbeats = limits.CLAIM_HELD_HEARTBEATS
            if size_units:
                self._credit.tell(device, "claims_deferred", claim.id)
                return
        if not self._credit.judge(device, claim):
            self._lease_manager.on_lie(device, now, "a wrong or forged claim")

    def _on_control(self, device: ConnectedDevice, message: messages.FromDevice, now: float) -> bool:
        """Returns whether it answers something that the dispatcher sent."""
        lease_manager = self._lease_manager
        match message:
            case messages.Heartbeat() if (
                now >= self._renewed_at + self._held_heartbeats * lease_manager.heartbeat_s
            ):
                self._renewed_at, self._held_heartbeats = now, 0.0
                # Leases that ran out end before the term restarts, and the device is told so.
                lapsed = device.leases.expired(now)
                if lapsed:
                    lease_manager.reconcile(device, now)
                device.leases.renew(now)
                holders = lease_manager.holders[device].values()
                is_replaceable = bool(holders) and all(holder.is_replaceable for holder in holders)
                device.need.review(is_replaceable, now)
                device.say(messages.Renewal(device.take_fates(), is_replaceable, not device.need.is_needed))
                if lapsed:
                    lease_manager.reconcile(device, now)
            case messages.Pong(nonce):
                return self._on_pong(device, nonce, now)
            case messages.Holdings():
                before, device.slice_cache = device.slice_cache, SliceCache(message)
                lease_manager.changed.add(device.id)
                device.needs_a_visit()
                if device.slice_cache.short_hashes != before.short_hashes:
                    self._spend(limits.NEW_HOLDINGS_UNITS, now)
                    lease_manager.reconcile(device, now)
            case messages.Decline(call):
                return self._results.on_decline(device, call, now)
            case messages.Goodbye(rests) if not device.leaving:
                device.leaving, device.rests = True, rests
                lease_manager.reconcile(device, now)
                self._credit.flush(device)
            case messages.Hello():
                raise BadInput("a connection has only one hello")
        return False

    def _on_pong(self, device: ConnectedDevice, nonce: int, now: float) -> bool:
        if device.path_ping and device.path_ping[0] == nonce:
            pinged_at, device.path_ping = device.path_ping[1], None
            self._results.on_path_pong(device, now - pinged_at)
            return True
        if device.ping is None or device.ping[0] != nonce:
            return False
        pinged_at, device.ping, was_timed = device.ping[1], None, device.pace.timed
        device.pace.on_pong(now - pinged_at)
        if was_timed:
            self._results.on_pong(device, pinged_at, now)
        elif device.pace.timed:
            self._lease_manager.reconcile(device, now)
        else:
            device.send_ping(now)
        return True

    def pay(self, units: float, now: float) -> bool:
        if not self._shared_chatter.spend(units, now):
            if not self._own_chatter.spend(units, now):
                return False
            self._held_heartbeats = self._held_heartbeats or limits.HELD_HEARTBEATS
        return True

    def _spend(self, units: float, now: float) -> None:
        if not self.pay(units, now):
            raise BadInput("too many messages that nobody asked for, from this device or its address")

    def _paid_for(self, frame: bytes, now: float) -> bytes:
        """A control message's size is paid for before it is read."""
        if len(frame) > limits.CONTROL_BYTES:
            raise BadInput(f"a control message has at most {limits.CONTROL_BYTES} bytes")
        if len(frame) >= limits.CONTROL_BYTES_A_UNIT:
            self._spend(len(frame) // limits.CONTROL_BYTES_A_UNIT, now)
        return frame
