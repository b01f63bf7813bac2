"""One device's connection. Nothing that it sends is trusted: sizes, rates and ids are bounded first."""

from typing import TYPE_CHECKING

import msgspec

from shoal.allowance import Allowance
from shoal.dispatch.device import MAX_STRIKES, Device
from shoal.dispatch.handshake import Handshake, TooOld
from shoal.dispatch.leases import Leases
from shoal.errors import BadInput
from shoal.wire import frames, messages
from shoal.wire.connection import Connection

if TYPE_CHECKING:
    from shoal.dispatch.dispatcher import Dispatcher

MAX_CONTROL_BYTES = 300_000
FIRST_PINGS = 3
RETRY_AFTER_S = 10.0
# All but the results that are owed draws on an allowance: one unit a message, and more for its size.
ALLOWANCE, ALLOWANCE_PER_S = 4000.0, 1000.0
CONTROL_BYTES_A_UNIT, FRAME_BYTES_A_UNIT = 1 << 10, 32 << 10
HOLDINGS_UNITS = 10


class Session:
    def __init__(self, dispatcher: "Dispatcher", connection: Connection, domain: str, now: float) -> None:
        self.device: Device | None = None
        self.opened_at = now
        self._dispatcher, self._connection, self._domain = dispatcher, connection, domain
        self._allowance = Allowance(ALLOWANCE, ALLOWANCE_PER_S, now)
        self._handshake = Handshake(dispatcher.venue, connection)
        self._closed = False

    def on_frame(self, frame: bytes, now: float) -> None:
        device = self.device
        try:
            if self._closed:
                return
            if device is None:
                if hello := self._handshake.on_frame(_bounded(frame)):
                    self._admit(hello, now)
            elif not device.connected:
                return
            elif frame and frame[0] == frames.RESULT:
                device.heard_at = now
                if not self._dispatcher.router.on_result(device, *frames.unpack_result(frame), now):
                    self._spend(len(frame) / FRAME_BYTES_A_UNIT, now)
            elif frame and frame[0] == frames.CLAIM:
                self._spend(len(frame) / FRAME_BYTES_A_UNIT, now)
                if not self._dispatcher.credit.judge(device, frames.unpack_claim(frame)):
                    self._dispatcher.roster.on_wrong(device, now)
            else:
                self._spend(len(frame) / CONTROL_BYTES_A_UNIT, now)
                device.heard_at = now
                self._on_control(device, messages.decode_from_device(_bounded(frame)), now)
        except TooOld as error:
            self.refuse(str(error), None, now)
        except (BadInput, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.refuse(str(error)[:200], RETRY_AFTER_S, now)

    def refuse(self, reason: str, retry_after_s: float | None, now: float) -> None:
        self._connection.send(messages.encode(messages.Refusal(reason, retry_after_s)))
        self._connection.close()
        self.on_close(now)

    def on_close(self, now: float) -> None:
        self._closed = True
        self._dispatcher.sessions.pop(self, None)
        if self.device:
            self._dispatcher.roster.remove(self.device, now)

    def _admit(self, hello: messages.Hello, now: float) -> None:
        dispatcher = self._dispatcher
        device = Device(hello, self._connection, self._domain, Leases(dispatcher.lease_s, now), now)
        self.device = device
        dispatcher.roster.admit(device, now)
        dispatcher.credit.describe(device.id, hello.name, hello.owner)
        device.say(messages.Welcome(dispatcher.heartbeat_s, dispatcher.lease_s, dispatcher.venue.cluster))
        device.send_ping(now)

    def _on_control(self, device: Device, message: messages.FromDevice, now: float) -> None:
        roster = self._dispatcher.roster
        match message:
            case messages.Heartbeat():
                # Leases that ran out end before the term restarts, and the device is told so.
                lapsed = device.leases.expired(now)
                if lapsed:
                    roster.reconcile(device, now)
                device.leases.renew(now)
                device.say(messages.Renewal(device.take_fates()))
                if lapsed:
                    roster.reconcile(device, now)
            case messages.Pong(nonce):
                self._on_pong(device, nonce, now)
            case messages.Holdings():
                self._spend(HOLDINGS_UNITS, now)
                before, device.shelf = device.shelf, message
                roster.changed.add(device.id)
                if message.cached != before.cached:
                    roster.reconcile(device, now)
            case messages.Decline(call):
                self._dispatcher.router.on_decline(device, call, now)
            case messages.Goodbye() if not device.leaving:
                device.leaving = True
                roster.reconcile(device, now)
                self._dispatcher.credit.flush(device)
            case messages.Hello():
                raise BadInput("a connection has only one hello")

    def _on_pong(self, device: Device, nonce: int, now: float) -> None:
        if device.ping is None or device.ping[0] != nonce:
            return
        round_trip_s, device.ping = now - device.ping[1], None
        if device.timed:
            if device.strikes < MAX_STRIKES:
                device.benched_at = None
            return
        device.round_trips_s.append(round_trip_s)
        if len(device.round_trips_s) < FIRST_PINGS:
            device.send_ping(now)
        else:
            device.start_pace(now)
            self._dispatcher.roster.reconcile(device, now)

    def _spend(self, units: float, now: float) -> None:
        if not self._allowance.spend(1 + units, now):
            raise BadInput("too many messages that nobody asked for")


def _bounded(frame: bytes) -> bytes:
    if len(frame) > MAX_CONTROL_BYTES:
        raise BadInput(f"a control message has at most {MAX_CONTROL_BYTES} bytes")
    return frame
