"""A porter and its links, as their dispatcher sees them. No I/O."""

from collections.abc import Callable
from typing import Any

from shoal.dispatch.carriers.messages import Ping, Pong, Taken
from shoal.dispatch.outbox import Link, Ported, Unadded
from shoal.dispatch.porters import messages as m
from shoal.dispatch.porters.lane import Lane
from shoal.wire.peers import Message
from shoal.wire.row_messages import Rows

OnMessage = Callable[[Link, Any], None]  # It gets None when the link has ended.


class RemoteLink(Ported):
    def __init__(self, lane: Lane, number: int) -> None:
        self._lane, self._number = lane, number

    def send(self, message: Message) -> None:
        if type(message) is Unadded:
            vectors = [vector for sums in message.sums for vector in sums]
            if self._lane.takes(size_bytes := sum(sizes := [*map(len, vectors)])):
                counts, number = [*map(len, message.sums)], self._number
                output = m.Output(number, message.bundle, message.checked, message.hidden, counts, sizes)
                self._lane.send_with(output, vectors, size_bytes)
                return
            message = message.added()
        self._lane.send(m.Say(self._number, message))

    def close(self) -> None:
        self._lane.send(m.Closed(self._number))


class RemotePorter:
    def __init__(
        self, send: Callable[[m.ToPorter], None], rows_ring: int, totals_ring: int, on_message: OnMessage
    ) -> None:
        self.links: dict[int, RemoteLink] = {}
        self.pings = self.pongs = self.silent_pings = 0
        self.cpu_s = 0.0
        self._lane, self._on_message = Lane(send, totals_ring, rows_ring), on_message

    def ping(self) -> None:
        self.pings += 1
        self.silent_pings += 1
        self._lane.send_ahead(Ping(self.pings))

    def end(self) -> None:
        """Its process is dead or dying, and all its links with it."""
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
                    link = self.links[each.link] = RemoteLink(self._lane, each.link)
                self._on_message(link, each.message)
                continue
            match each:
                case m.Closed(number) if number in self.links:
                    self._on_message(self.links.pop(number), None)
                case Taken(position):
                    self._lane.on_taken(position)
                case Pong():
                    self.pongs, self.cpu_s = each.number, each.cpu_s
        self._lane.tell_taken()
