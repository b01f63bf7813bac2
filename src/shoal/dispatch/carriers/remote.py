"""A carrier and its sockets, as their dispatcher sees them. No I/O."""

import logging
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

from shoal.dispatch.carriers import messages as m
from shoal.dispatch.loans import LendingReader
from shoal.dispatch.planning.pool import Carried, Holder
from shoal.dispatch.session import Session
from shoal.dispatch.shared_memory import SharedRows
from shoal.dispatch.tables import CARRIER_NUMBERS, ITEM_BYTES
from shoal.wire.sockets import Meter

log = logging.getLogger(__name__)


class Listener(Protocol):
    on_frame: Callable[[Any], None]  # It also gets each `Answer`.
    session: Session

    def on_close(self) -> None: ...


class CarriedSocket(Carried):
    """It stands in for a `sockets.Socket`."""

    listener: Listener
    meter: Meter

    def __init__(self, carrier: "RemoteCarrier", number: int) -> None:
        self.carrier_number, self.largest_call_bytes = carrier.number, 0
        self.holders: dict[int, Holder] = {}  # By pool: the one that the carrier was last told of.
        self._carrier, self._number, self._send = carrier, number, carrier.send
        self._has_ended = False

    def end(self) -> None:
        """Its listener, meter and holders all keep it, and a dispatcher hardly ever collects cycles."""
        listener, self._has_ended = self.listener, True
        del self.listener
        vars(self).pop("meter", None)  # It has none until it is told to report.
        self.holders.clear()
        listener.on_close()

    def report_to(self, meter: Meter) -> None:
        self.meter = meter

    def send(self, frame: bytes) -> None:
        self._send(m.Send(self._number, frame))

    def close(self) -> None:
        self._send(m.Close(self._number, False))

    def drop(self) -> None:
        self._send(m.Close(self._number, True))

    def ask(
        self,
        holder: Holder,
        call: int,
        flags: int,
        wants: int,
        items: bytes,
        run: bytes,
        first: int,
        pieces: int,
        is_probe: bool,
        link: int,
        sent_at: float,
    ) -> None:
        pool = holder.pool
        if self.holders.get(pool.number) is not holder:
            if self._has_ended:
                return
            self.holders[pool.number] = holder
            self._carrier.introduce(self._number, holder)
        if (size_bytes := len(items) // ITEM_BYTES * pool.layer.row_bytes) > self.largest_call_bytes:
            self.largest_call_bytes = size_bytes
        self._send(
            m.Ask(
                self._number,
                pool.number,
                call,
                flags,
                wants,
                items,
                run,
                first,
                pieces,
                is_probe,
                link,
                sent_at,
            )
        )

    def forget(self, call: int, items: bytes) -> None:
        self._send(m.Forget(self._number, call))
        self._carrier.keep(items)


OnSocket = Callable[[CarriedSocket, str, str], Listener]


class RemoteCarrier:
    def __init__(
        self,
        send: Callable[[m.ToCarrier], None],
        rows: SharedRows,
        ring_file: int,
        on_socket: OnSocket,
        serial: int = 0,
        send_large: Callable[[m.Keys], None] | None = None,
    ) -> None:
        self._send_keys = send_large or send
        self.send, self.number = send, 1 + serial % (CARRIER_NUMBERS - 1)
        self.sockets: dict[int, CarriedSocket] = {}
        self.pings = self.pongs = self.opened = 0
        self.silent_pings = 0  # Its pongs may be late only because it is busy, or its pipe is.
        self.cpu_s = 0.0
        self._forgotten = deque[tuple[int, bytes]]()  # Calls' items, each after so many pings.
        self._rows, self.ring, self._on_socket = rows, LendingReader(ring_file), on_socket
        self._has_keys: dict[int, set[int]] = {}  # By pool: the slices.

    def ping(self) -> None:
        self.pings += 1
        self.silent_pings += 1
        self.send(m.Ping(self.pings))

    def keep(self, items: bytes) -> None:
        self._forgotten.append((self.pings, items))

    def in_transit(self) -> bytes:
        """The items of the calls that have ended, as far as it may not have heard so."""
        return b"".join([items for _, items in self._forgotten])

    def introduce(self, number: int, holder: Holder) -> None:
        pool, layer, slices = holder.pool.number, holder.pool.layer, holder.ordered_slices
        has_keys = self._has_keys.setdefault(pool, set())
        for at in holder.slices - has_keys:
            self._send_keys(m.Keys(pool, at, layer.stored_keys[at]))
        has_keys |= holder.slices
        layout = self._rows.region_of(layer.row_bytes), layer.row_bytes, layer.input_bytes, layer.floor
        self.send(m.Hold(number, pool, holder.device.id, holder.packed_ids, slices, holder.hashes, *layout))

    def keep_only(self, pools: set[int]) -> None:
        for pool in self._has_keys.keys() - pools:
            del self._has_keys[pool]
            self.send(m.Retire(pool))
            for each in self.sockets.values():
                each.holders.pop(pool, None)

    def end(self) -> None:
        """Its process is dead or dying, and all its connections with it."""
        self.ring.end()
        while self.sockets:
            self.sockets.popitem()[1].end()

    def hear(self, news: list[m.FromCarrier]) -> None:
        if news:
            self.silent_pings = 0
        for each in news:
            if type(each) is m.Answer:
                if each.placed:
                    each.parts = (self.ring.keep if self.ring.lends else self.ring.take)(each.placed)
                if carried := self.sockets.get(each.socket):
                    carried.listener.on_frame(each)
            elif isinstance(each, m.Pong):
                self.pongs, self.cpu_s = each.number, each.cpu_s
                while self._forgotten and self._forgotten[0][0] < each.number:
                    self._forgotten.popleft()
            else:
                try:
                    self._hear_of_socket(each)
                except Exception:
                    log.exception("a connection is ended, since its news could not be handled")
                    self.send(m.Close(each.socket, True))
        if position := self.ring.newly_taken():
            self.send(m.Taken(position))

    def _hear_of_socket(self, news: m.SocketNews) -> None:
        carried = self.sockets.get(news.socket)
        match news:
            case m.Frame(_, frame) if carried:
                carried.listener.on_frame(frame)
            case m.Opened(number, peer, forwarded):
                self.opened += 1
                carried = CarriedSocket(self, number)
                carried.listener = self._on_socket(carried, peer, forwarded)
                self.sockets[number] = carried
            case m.Held(_, size_bytes) if carried:
                carried.meter.on_held(size_bytes)
            case m.Chatter() if carried and not carried.meter.pay_for_frame():
                carried.close()
            case m.Closed(number) if carried:
                self.sockets.pop(number).end()
