"""One device's connection. Nothing that it sends is trusted: sizes, rates and ids are bounded first."""

from collections.abc import Callable

import msgspec

from shoal.allowance import Allowance
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.handshake import Handshake, TooOld, Venue
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.lessor import Lessor
from shoal.dispatch.router import Router
from shoal.errors import BadInput
from shoal.wire import frames, messages
from shoal.wire.connection import Connection

MAX_CONTROL_BYTES = 300_000
RETRY_AFTER_S = 10.0
# All but the results that are owed draws on an allowance: one unit a message, and more for its size.
ALLOWANCE, ALLOWANCE_PER_S = 4000.0, 1000.0
CONTROL_BYTES_A_UNIT, FRAME_BYTES_A_UNIT = 1 << 10, 32 << 10
HOLDINGS_UNITS = 10


class Session:
    def __init__(
        self,
        connection: Connection,
        domain: str,
        lessor: Lessor,
        router: Router,
        credit: Credit,
        venue: Venue,
        on_end: Callable[["Session"], None],
        now: float,
    ) -> None:
        self.device: ConnectedDevice | None = None
        self.opened_at = now
        self._connection, self._domain, self._venue, self._on_end = connection, domain, venue, on_end
        self._lessor, self._router, self._credit = lessor, router, credit
        self._allowance = Allowance(ALLOWANCE, ALLOWANCE_PER_S, now)
        self._handshake = Handshake(venue, connection)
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
                if not self._router.on_result(device, *frames.unpack_result(frame), now):
                    self._spend(len(frame) / FRAME_BYTES_A_UNIT, now)
            elif frame and frame[0] == frames.CLAIM:
                self._spend(len(frame) / FRAME_BYTES_A_UNIT, now)
                if not self._credit.judge(device, frames.unpack_claim(frame)):
                    self._lessor.on_lie(device, now)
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
        if not self._closed:
            self._closed = True
            self._on_end(self)
        if self.device:
            self._lessor.remove(self.device, now)

    def _admit(self, hello: messages.Hello, now: float) -> None:
        lessor = self._lessor
        device = self.device = lessor.admit(hello, self._connection, self._domain, now)
        self._credit.describe(device.id, hello.name, hello.owner)
        device.say(messages.Welcome(lessor.heartbeat_s, lessor.lease_s, self._venue.cluster))
        device.send_ping(now)

    def _on_control(self, device: ConnectedDevice, message: messages.FromDevice, now: float) -> None:
        lessor = self._lessor
        match message:
            case messages.Heartbeat():
                # Leases that ran out end before the term restarts, and the device is told so.
                lapsed = device.leases.expired(now)
                if lapsed:
                    lessor.reconcile(device, now)
                device.leases.renew(now)
                device.say(messages.Renewal(device.take_fates()))
                if lapsed:
                    lessor.reconcile(device, now)
            case messages.Pong(nonce):
                self._on_pong(device, nonce, now)
            case messages.Holdings():
                self._spend(HOLDINGS_UNITS, now)
                before, device.shelf = device.shelf, message
                lessor.changed.add(device.id)
                if message.cached != before.cached:
                    lessor.reconcile(device, now)
            case messages.Decline(call):
                self._router.on_decline(device, call, now)
            case messages.Goodbye() if not device.leaving:
                device.leaving = True
                lessor.reconcile(device, now)
                self._credit.flush(device)
            case messages.Hello():
                raise BadInput("a connection has only one hello")

    def _on_pong(self, device: ConnectedDevice, nonce: int, now: float) -> None:
        if device.ping is None or device.ping[0] != nonce:
            return
        pinged_at, device.ping = device.ping[1], None
        device.pace.on_pong(now - pinged_at)
        if device.timed:
            self._router.on_pong(device, pinged_at, now)
            late = self._router.stalled_until < pinged_at < now - self._router.patience_s
            device.lags = late and not device.shelf.loading  # A download may fill its link for a while.
            if device.lags:  # If it only stalled, the next pong clears it.
                device.send_ping(now)
            return
        device.pongs += 1
        if device.timed:
            self._lessor.reconcile(device, now)
        else:
            device.send_ping(now)

    def _spend(self, units: float, now: float) -> None:
        if not self._allowance.spend(1 + units, now):
            raise BadInput("too many messages that nobody asked for")


def _bounded(frame: bytes) -> bytes:
    if len(frame) > MAX_CONTROL_BYTES:
        raise BadInput(f"a control message has at most {MAX_CONTROL_BYTES} bytes")
    return frame
