"""A porter and its links, as their dispatcher sees them."""

import itertools
import socket
from collections.abc import Callable
from math import inf
from typing import Any, cast

from shoal.dispatch.carriers.messages import Ping, Pong, Taken
from shoal.dispatch.loans import Borrower, LendingReader, Sum
from shoal.dispatch.outbox import Link, Ported, Unadded
from shoal.dispatch.porters import messages as m
from shoal.dispatch.porters.lane import Lane
from shoal.wire.peers import Message
from shoal.wire.row_messages import Rows

BLOCKING_PINGS = 2  # It has then had the time of two to answer the first.

OnMessage = Callable[[Link, Any], None]  # It gets None when the link has ended.


class Lender(Borrower):
    """Lends a porter the sums in carriers' rings, whose files it sends through `hatch` first."""

    def __init__(self, lane: Lane, hatch: socket.socket) -> None:
        super().__init__()
        self._lane, self._hatch, self._numbers = lane, hatch, itertools.count(1)
        self._mapped: dict[LendingReader, int] = {}

    def lend(self, sums: list[bytes | Sum]) -> list[tuple[int, int, int]] | None:
        """All or none. Their places must be the next loan that is sent."""
        places, mapped = [], self._mapped
        for each in sums:
            if type(each) is not Sum or each.copy is not None or each.ring.has_ended:
                return None
            if not (ring := mapped.get(each.ring) or self._map(each.ring)):
                return None
            places.append((ring, each.position, each.size_bytes))
        loan = self.lent = self.lent + 1
        for each in cast(list[Sum], sums):
            each.borrower, each.loan = self, loan
        return places

    @property
    def holds_up_a_ring(self) -> bool:
        return any(ring.is_held_up_by(self) for ring in self._mapped)

    def unmap_ended(self) -> None:
        for ring in [ring for ring in self._mapped if ring.has_ended]:
            self._lane.send(m.UnmapRing(self._mapped.pop(ring)))

    def end(self) -> None:
        """Once the porter has been killed."""
        self.returned = inf
        self._hatch.close()
        self._mapped.clear()

    def _map(self, ring: LendingReader) -> int:
        try:
            socket.send_fds(self._hatch, [b"."], [ring.file])
        except OSError:
            return 0
        number = self._mapped[ring] = next(self._numbers)
        self._lane.send(m.MapRing(number))
        return number


class RemoteLink(Ported):
    def __init__(self, lane: Lane, lender: Lender, number: int) -> None:
        self._lane, self._lender, self._number = lane, lender, number

    def send(self, message: Message) -> None:
        if type(message) is not Unadded:
            self._lane.send(m.Say(self._number, message))
            return
        rows = message.sums
        sums = rows[0] if len(rows) == 1 else [each for row in rows for each in row]
        head = self._number, message.bundle, message.checked, message.hidden, [*map(len, rows)]
        if places := self._lender.lend(sums):
            self._lane.send(m.Loan(*head, places))
            return
        vectors = [*map(bytes, sums)]
        if self._lane.takes(size_bytes := sum(sizes := [*map(len, vectors)])):
            self._lane.send_with(m.Output(*head, sizes), vectors, size_bytes)
        else:
            self._lane.send(m.Say(self._number, message.added()))

    def close(self) -> None:
        self._lane.send(m.Closed(self._number))


class RemotePorter:
    def __init__(
        self,
        send: Callable[[m.ToPorter], None],
        rows_ring: int,
        totals_ring: int,
        hatch: socket.socket,
        on_message: OnMessage,
    ) -> None:
        self.links: dict[int, RemoteLink] = {}
        self.pings = self.pongs = self.silent_pings = 0
        self.cpu_s = 0.0
        self._lane, self._on_message = Lane(send, totals_ring, rows_ring), on_message
        self._lender = Lender(self._lane, hatch)
        hatch.setblocking(False)

    def ping(self) -> None:
        self.pings += 1
        self.silent_pings += 1
        self._lane.send_ahead(Ping(self.pings))
        self._lender.unmap_ended()

    @property
    def holds_up_others(self) -> bool:
        """It is silent, and its loans will soon leave a carrier no room for any engine's sums."""
        return self.silent_pings >= BLOCKING_PINGS and self._lender.holds_up_a_ring

    def end(self) -> None:
        """Its process is dead or dying, and all its links with it."""
        self._lender.end()
        while self.links:
            self._on_message(self.links.popitem()[1], None)

    def hear(self, news: list[m.FromPorter]) -> None:
        if news:
            self.silent_pings = 0
        for each in news:
            if type(each) is m.Heard:
                if each.size_bytes and type(each.message) is Rows:
                    each.message.rows = bytes(self._lane.view(each.position, each.size_bytes))
                if (link := self.links.get(each.link)) is None:
                    link = self.links[each.link] = RemoteLink(self._lane, self._lender, each.link)
                self._on_message(link, each.message)
                continue
            match each:
                case m.Closed(number) if number in self.links:
                    self._on_message(self.links.pop(number), None)
                case Taken(position):
                    self._lane.on_taken(position)
                case m.Returned(loans):
                    self._lender.returned = max(loans, self._lender.returned)
                case Pong():
                    self.pongs, self.cpu_s = each.number, each.cpu_s
        self._lane.tell_taken()
