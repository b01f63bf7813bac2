"""What a carrier does with its dispatcher's orders and its devices' frames. No I/O but theirs.

Replies wait for sums, so proofs are checked one call at a time, between looks at the sockets.
"""

import itertools
import logging
import time
from collections import deque
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from shoal.dispatch._kernels import write_work
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.backlog import Backlog
from shoal.dispatch.devices.codec import CallCodec
from shoal.dispatch.devices.early_sums import EarlySums
from shoal.dispatch.devices.tickets import Tickets
from shoal.dispatch.limits import RETRY_AFTER_S
from shoal.dispatch.shared_memory import LEAST_RING_BYTES, RingWriter, map_region
from shoal.model.experts.proof import Checker, SliceKeys, key_shape
from shoal.model.experts.work import PROOFS
from shoal.wire import frames, messages, sockets
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

# A socket's frames that answer no call, from one ping to the next. The dispatcher limits them too, but one
# read can bring a million before its word comes back.
MOST_UNASKED_A_PING = 2048
_FLOODED = messages.encode(messages.Refusal("too many messages that nobody asked for", RETRY_AFTER_S))


class Holding(NamedTuple):
    codec: CallCodec
    layout: tuple[memoryview, int, int, int]  # The first arguments of `write_work`.


# With its binding, and how long it waited to be sent. Its work is written again for the check.
Owed = tuple[Holding, m.Ask, bytes, float]


class CarriedDevice:
    """One socket's listener and meter."""

    def __init__(self, carrier: "Carrier", number: int, connection: sockets.Socket) -> None:
        self.number, self.socket = number, connection
        self.holdings: dict[int, Holding] = {}  # By pool.
        self.owed: dict[int, Owed] = {}
        # By call: proofs that wait for their check. No other frame waits, so a stranger can't pile any up.
        self.waiting: dict[int, tuple[bytes, float]] = {}
        self._carrier, self._unasked, self._ping = carrier, 0, 0
        self._early_sums = EarlySums()

    def on_frame(self, frame: bytes) -> None:
        owed = self.owed.get(call := frames.call_of_early_sum(frame))
        if owed and self._early_sums.add(call, frame, owed[1].items, owed[0].layout[1]):
            return
        owed, now = self.owed.get(call := frames.call_of_result(frame)), self._carrier.now()
        if owed and owed[1].wants == PROOFS and call not in self.waiting:
            self.waiting[call] = frame, now
            self._carrier.put_off(self)
            return
        while self.waiting:  # It may not overtake them.
            self.take_oldest()
        self._take(frame, now)

    def on_close(self) -> None:
        while self.waiting:
            self.take_oldest()
        self._carrier.on_closed(self)

    def pay_for_frame(self) -> bool:
        self._carrier.tell(m.Chatter(self.number))
        return self._may_go_on()

    def on_held(self, size_bytes: int) -> None:
        self._carrier.tell(m.Held(self.number, size_bytes))

    def ask(self, ask: m.Ask) -> None:
        holding = self.holdings[ask.pool]
        work = write_work(*holding.layout, ask.wants, ask.items)
        frame, binding = holding.codec.pack(
            ask.call, ask.flags, ask.run, ask.first, ask.pieces, ask.is_probe, ask.link, work
        )
        self.owed[ask.call] = holding, ask, binding, self._carrier.now() - ask.sent_at
        self.socket.send(frame)

    def take_oldest(self) -> None:
        try:
            self._take(*self.waiting.pop(next(iter(self.waiting))))
        except Exception:
            log.exception("a connection is ended, since its result could not be checked")
            self.socket.drop()

    def _may_go_on(self) -> bool:
        if self._ping != self._carrier.ping:
            self._unasked, self._ping = 0, self._carrier.ping
        self._unasked += 1
        return self._unasked < MOST_UNASKED_A_PING

    def _take(self, frame: bytes, read_at: float) -> None:
        carrier = self._carrier
        if (owed := self.owed.pop(frames.call_of_result(frame), None)) is None:
            carrier.backlog.tell(m.Frame(self.number, frame))
            if not self._may_go_on():
                self.socket.send(_FLOODED)
                self.socket.close()
            return
        holding, ask, binding, waited_s = owed
        frame = self._early_sums.whole(ask.call, frame)
        work = write_work(*holding.layout, ask.wants, ask.items) if ask.wants & PROOFS else b""
        terms, parts = holding.codec.check(frame, ask.wants, ask.items, work, binding)
        came_at = read_at - 2 * waited_s  # Results lie unread for about as long as orders do.
        answer = m.Answer(self.number, ask.call, terms, parts, [], came_at)
        carrier.backlog.tell(answer, len(frame) >= LEAST_RING_BYTES)


class Carrier:
    def __init__(
        self,
        tell: Callable[[m.FromCarrier], None],
        soon: Callable[[Callable[[], None]], object],
        rows_file: int,
        ring_file: int,
        now: Callable[[], float],
    ) -> None:
        """`soon` calls back once what was told has left, and the sockets have been looked at."""
        self.map: ClusterMap | None = None
        self.ring, self.ping = RingWriter(ring_file), 0
        self.backlog = Backlog(self.ring, tell)
        self.tell, self._soon, self.now = tell, soon, now
        self._region = cache(lambda region: memoryview(map_region(rows_file, region)))
        self._checker = cache(lambda *shape: Checker(self._secrets.check, *shape))
        self._keys: dict[tuple[int, int], tuple[Checker, SliceKeys]] = {}  # By pool and slice.
        self._devices: dict[int, CarriedDevice] = {}
        self._numbers, self._queue = itertools.count(), deque[CarriedDevice]()

    def on_socket(self, connection: sockets.Socket, peer: str, forwarded: str) -> CarriedDevice:
        device = CarriedDevice(self, next(self._numbers), connection)
        self._devices[device.number] = device
        # A header's bad bytes come as surrogates, which no message can hold.
        self.tell(m.Opened(device.number, peer, forwarded.encode(errors="replace").decode()))
        connection.report_to(device)
        return device

    def on_closed(self, device: CarriedDevice) -> None:
        del self._devices[device.number]
        self.backlog.flush(device.number)
        self.tell(m.Closed(device.number))

    def put_off(self, device: CarriedDevice) -> None:
        if not self._queue:
            self._soon(self._take_next)
        self._queue.append(device)

    def _take_next(self) -> None:
        device = self._queue.popleft()
        if self._queue:
            self._soon(self._take_next)
        if device.waiting:
            device.take_oldest()

    def obey(self, orders: list[m.ToCarrier]) -> None:
        for order in orders:
            if type(order) is m.Ask:
                if device := self._devices.get(order.socket):
                    device.ask(order)
                continue
            match order:
                case m.Send(number, frame) if device := self._devices.get(number):
                    device.socket.send(frame)
                case m.Taken(position):
                    self.ring.taken = position
                    self.backlog.on_room()
                case m.Ping(number):
                    self.ping = number
                    self.tell(m.Pong(number, time.process_time()))
                case m.Hold() if device := self._devices.get(order.socket):
                    device.holdings[order.pool] = self._holding(order)
                case m.Forget(number, call) if device := self._devices.get(number):
                    device.owed.pop(call, None)
                case m.Close(number, at_once) if device := self._devices.get(number):
                    device.socket.drop() if at_once else device.socket.close()
                case m.Keys(pool, at, stored):
                    checker = self._checker(*key_shape(stored))
                    self._keys[pool, at] = checker, checker.load_keys(stored)
                    self.tell(m.Pong(self.ping, time.process_time()))  # The next ping may be far behind.
                case m.Retire(pool):
                    self._keys = {place: its for place, its in self._keys.items() if place[0] != pool}
                    for device in self._devices.values():
                        device.holdings.pop(pool, None)
                case m.Map(cluster):
                    self.map = cluster
                case m.Secrets():
                    self._secrets = order

    def _holding(self, hold: m.Hold) -> Holding:
        checkers, keys = zip(*(self._keys[hold.pool, at] for at in hold.slices), strict=True)
        tickets = Tickets(self._secrets.tickets, hold.device, hold.hashes)
        layout = self._region(hold.region), hold.row_bytes, hold.input_bytes, hold.floor
        return Holding(CallCodec(checkers[0], keys, tickets, hold.lease_ids), layout)
