"""One connection of an emulated device: the stretch between the real socket and the real worker."""

from __future__ import annotations

import contextlib
import sys
from collections import Counter
from functools import partial
from time import monotonic
from typing import TYPE_CHECKING

from shoal.lab.fleet import tcp
from shoal.lab.fleet.backlog import FATES_A_PART, LEAST_TRIP_S, SETTLING_S
from shoal.lab.fleet.tap import Tap, TappedCall
from shoal.lab.fleet.world import World
from shoal.model.experts.compact_numpy import MAGIC
from shoal.wire import frames, messages, sockets
from shoal.wire.connection import Listener

if TYPE_CHECKING:
    from shoal.lab.fleet.device import EmulatedDevice


class EmulatedConnection:
    """A `Listener` to the socket and a `Connection` to the worker. While the device is away, the tap
    goes on reading, and the frames wait here."""

    __slots__ = (
        "_backlog",
        "_charges",
        "_dated",
        "_device",
        "_has_queued",
        "_paced_byte_s",
        "_rtt_s",
        "_socket",
        "_socket_open",
        "_tally",
        "_timeline",
        "_timers",
        "_traffic",
        "_unread",
        "_unsent",
        "_unsettled",
        "_url",
        "_worker",
        "holding",
        "tap",
    )

    def __init__(self, device: EmulatedDevice, world: World, url: str, worker: Listener) -> None:
        self.tap = Tap(device.book, world.tally, url)
        self.holding: frozenset[str] = frozenset()
        self._device, self._timeline, self._url, self._worker = device, device.timeline, url, worker
        self._timers, self._tally, self._charges = world.timers, world.tally, world.charges
        self._backlog, self._rtt_s = world.backlog, device.profile.rtt_s
        self._dated: list[tuple[bytes, float]] = []  # Its calls in the backlog. No later frame passes them.
        self._unsettled: list[messages.Fates] = []  # Parts in the backlog. Only an end waits for them.
        self._socket_open = True
        self._paced_byte_s = 1 / device.profile.group.up_bytes_per_s if world.is_paced else 0.0
        self._traffic: Counter[str] = Counter()
        self._has_queued = False  # A call or a claim.
        self._unread: list[tuple[bytes, TappedCall | None]] = []
        self._unsent: list[TappedCall | tuple[bytes, float]] = []

    async def open(self) -> None:
        headers = {"X-Forwarded-For": self._device.profile.address}
        self._socket = await sockets.dial(self._url, self, headers)
        if self._socket_open and sys.platform == "linux":
            tcp.date_packets(self._socket.tcp)
        if self._paced_byte_s and self._socket_open:
            tcp.pace(self._socket.tcp, 1 / self._paced_byte_s)
        try:
            await self._device.present.wait()
        except BaseException:
            self.close()
            raise
        if not self._socket_open:
            raise ConnectionResetError(f"{self._url} closed the connection")
        self._device.sessions.append(self)

    def on_frame(self, frame: bytes) -> None:
        is_call = frame[0] == frames.CALL
        # A real device begins a call when it comes, however busy the other devices of this process are.
        unread_s = self._socket.unread_s if is_call else 0.0
        now = monotonic() - unread_s
        self._dated.append((frame, now))
        if is_call and self._rtt_s > LEAST_TRIP_S:
            self._backlog.add(self._catch_up, now + self._rtt_s)
            self._timers.fire()
        else:
            self._catch_up()

    def _catch_up(self) -> None:
        dated, self._dated = self._dated, []
        for frame, read_at in dated:
            self._take(frame, read_at)

    def _take(self, frame: bytes, now: float) -> None:
        if not self._socket_open:
            return
        call = None
        if frame[0] == frames.CALL:
            call = self.tap.on_call(frame, now)
        else:
            leased, message = self.tap.leases.hashes, messages.decode_to_device(frame)
            if isinstance(message, messages.Fates) and len(message.used) > FATES_A_PART:
                self._put_off(message.used, now)
                message.used = []
                frame = messages.encode(message)
            elif isinstance(message, messages.Refusal):
                self._settle_all(now)
            elif isinstance(message, messages.Assignment):
                self._device.note_assignment(message)
            self.tap.on_control(message, now)
            if self.tap.leases.hashes is not leased:
                self.note_holding()
        if self._device.absences:
            self._unread.append((frame, call))
        else:
            self._deliver(frame, call, now)
        self._timers.fire()

    def _put_off(self, used: list[int], now: float) -> None:
        for start in range(0, len(used), FATES_A_PART):
            self._unsettled.append(messages.Fates(used[start : start + FATES_A_PART]))
            self._backlog.add(self._settle_part, now + SETTLING_S)

    def _settle_part(self) -> None:
        if self._unsettled:
            self.on_frame(messages.encode(self._unsettled.pop()))

    def _settle_all(self, now: float) -> None:
        while self._unsettled:
            self._take(messages.encode(self._unsettled.pop()), now)

    def on_close(self) -> None:
        self._catch_up()
        self._settle_all(monotonic())
        self._socket_open = False
        self.note_holding()
        if not self._device.absences:
            self._tell_closed()

    def send(self, frame: bytes) -> None:
        if frame[0] == frames.RESULT:
            call = self._device.call
            assert call
            call.result = frame
            self.tap.answered[call.id] = call
            if call.proof:
                self._prove_later(call)
            else:
                self._send_when_due(call)
        elif frame[0] == frames.EARLY_SUM:
            assert self._device.call
            self._device.call.early_sums += (frame,)
        elif frame[0] == frames.CLAIM:
            claim = frames.unpack_claim(frame)
            if (call := self._device.book.claimable.get(claim.ticket)) and call.corrupt:
                sums, proofs = call.lie  # A liar keeps to its story.
                frame = frames.pack_claim(claim._replace(sums=sums, proofs=proofs))
            size_bytes = self._charges.claim_bytes(len(frame), claim)
            self.say(frame, size_bytes)
            self._device.replay(frame, size_bytes)
        else:
            self.say(frame, len(frame))

    def _prove_later(self, call: TappedCall) -> None:
        self._backlog.add(partial(self._prove, call), call.due - call.result_bytes * self._paced_byte_s)

    def _prove(self, call: TappedCall) -> None:
        """A whole proof takes milliseconds, for which no other device of the process should wait."""
        assert call.proof
        if not self._socket_open:
            call.proof = None
        elif proofs := call.proof.advance():
            call.proof, call.result = None, call.result.removesuffix(MAGIC) + proofs
            self._send_when_due(call)
        else:
            self._prove_later(call)
        self._timers.fire()

    def _send_when_due(self, call: TappedCall) -> None:
        if self._paced_byte_s:  # Then its last byte leaves on time.
            call.due -= sum(map(len, (*call.early_sums, call.result))) * self._paced_byte_s
        self._timers.at(call.due, self._emit_result, call)

    def count_traffic(self) -> None:
        """Adds what has crossed the socket since the last count. One that has broken tells nothing more."""
        with contextlib.suppress(OSError):
            if self._socket_open:
                before, self._traffic = self._traffic, tcp.read_traffic(self._socket.tcp)
                self._tally.traffic += self._traffic - before

    def close(self) -> None:
        self.count_traffic()
        self._socket_open = False
        self._socket.close()
        self._leave()

    def say(self, frame: bytes, size_bytes: float) -> None:
        """Sends any frame but a call's first result."""
        now = monotonic()
        self._has_queued |= frame[0] != frames.CONTROL
        # Connections share a link, so a new one does not wait for the backlog of another.
        due = self._timeline.say(now, size_bytes) if self._has_queued else now + self._timeline.rtt_s
        self._timers.at(due, self._emit, (frame, size_bytes))

    def wake(self) -> None:
        """Sends what was on its way, then lets the worker read what came meanwhile."""
        now = monotonic()
        self._dated = [(frame, now) for frame, _ in self._dated]
        unsent, unread, self._unsent, self._unread = self._unsent, self._unread, [], []
        for waiting in unsent:
            if isinstance(waiting, TappedCall):
                waiting.due = now  # The wait was the device's, and no lag of the emulator.
                self._emit_result(waiting, now)
            else:
                self._emit(waiting, now)
        for frame, call in unread:
            self._deliver(frame, call, now)
        if not self._socket_open:
            self._tell_closed()

    def note_holding(self) -> None:
        """Records the slices of which this connection makes the device a live holder."""
        slice_cache, holding = self._device.slice_cache, frozenset[str]()
        if self._socket_open and not self._device.absences:
            holding = frozenset(slice_cache.slices.keys() & self.tap.leases.hashes.values()).difference(
                slice_cache.faked
            )
        self._tally.hold(self.holding, holding, monotonic())
        self.holding = holding

    def _deliver(self, frame: bytes, call: TappedCall | None, now: float) -> None:
        if call is None:
            self._timeline.receive(now, len(frame))
        else:
            self._timeline.receive(now, self._charges.call_bytes(len(frame), call.rows))
            self._device.call, self._has_queued = call, True
        self._worker.on_frame(frame)
        self._device.call = None

    def _emit_result(self, call: TappedCall, now: float) -> None:
        if self._device.absences:
            self._unsent.append(call)
        elif self._socket_open:
            for frame in call.early_sums:
                self._socket.send(frame)
            self._write(call.result, call.result_bytes)
            self.tap.on_result_sent(call, now)
            if self._device.replays:
                self._device.replay(call.result, call.result_bytes)
            call.early_sums, call.result = (), b""

    def _emit(self, sized_frame: tuple[bytes, float], now: float) -> None:
        frame, size_bytes = sized_frame
        if self._device.absences:
            self._unsent.append(sized_frame)
        elif self._socket_open:
            self._write(frame, size_bytes)
            if frame[0] == frames.CLAIM:
                self.tap.on_claim_sent(frames.unpack_claim(frame))

    def _write(self, frame: bytes, size_bytes: float) -> None:
        self._socket.send(frame)
        intake = self._tally.second.intake_bytes
        intake[self._url] = intake.get(self._url, 0.0) + size_bytes

    def _tell_closed(self) -> None:
        if self in self._device.sessions:
            self._leave()
            self._worker.on_close()

    def _leave(self) -> None:
        if self in self._device.sessions:
            self._device.sessions.remove(self)
        self.tap.close()
        self.note_holding()
