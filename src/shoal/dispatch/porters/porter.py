"""What a porter does with its dispatcher's orders and its peers' messages. No I/O but theirs."""

import itertools
import os
import socket
import time
from collections.abc import Callable
from functools import partial

from shoal.dispatch import shared_memory
from shoal.dispatch.carriers.messages import Ping, Pong, Taken
from shoal.dispatch.porters import messages as m
from shoal.dispatch.porters.lane import Lane
from shoal.dispatch.shared_memory import RingReader
from shoal.model.experts.proof import add_up
from shoal.wire import peers
from shoal.wire.row_messages import ExpertOutput, Rows


class PortedLink(peers.Link):
    """It sends keep-alives only for the dispatcher's pings, so that a frozen one falls silent."""

    may_keep_alive = True

    def flush(self) -> None:
        if self.outbox or self.may_keep_alive:
            self.may_keep_alive = False
            super().flush()


def _output(order: m.Output | m.Loan, sums: list[memoryview]) -> ExpertOutput:
    if len(sums) == len(order.counts):
        return ExpertOutput(order.bundle, order.checked, b"".join(sums))
    each = map(bytes, sums)
    rows = [list(itertools.islice(each, count)) for count in order.counts]
    return ExpertOutput(order.bundle, order.checked, add_up(rows, order.hidden))


class Porter:
    def __init__(
        self, tell: Callable[[m.FromPorter], None], rows_ring: int, totals_ring: int, hatch: socket.socket
    ) -> None:
        self._hatch, self._rings = hatch, dict[int, RingReader]()
        self._loans = self._untold_bytes = 0
        self._lane = Lane(tell, rows_ring, totals_ring)
        self._links: dict[int, PortedLink] = {}
        self._numbers = itertools.count()

    def new_link(self, token: bytes) -> PortedLink:
        number = next(self._numbers)

        def on_open(_: peers.Link) -> None:
            self._links[number] = link

        def on_close(_: peers.Link) -> None:
            del self._links[number]
            self._lane.send(m.Closed(number))

        hear = partial(self._hear, number)
        link = PortedLink(m.FromPeer, hear, on_open, on_close, peers.SERVER_TIMEOUT_S, awaited_token=token)
        return link

    def obey(self, orders: list[m.ToPorter]) -> None:
        for order in orders:
            match order:
                case m.Loan():
                    sums = [self._rings[ring].peek(position, size) for ring, position, size in order.places]
                    self._answer(order, sums)
                    self._loans += 1
                    self._untold_bytes += sum(map(len, sums))
                case m.Say(number, message) if link := self._links.get(number):
                    link.send(message)
                case m.Output(sizes=sizes):
                    whole, ends = self._lane.view(order.position, sum(sizes)), itertools.accumulate(sizes)
                    self._answer(
                        order, [whole[end - size : end] for end, size in zip(ends, sizes, strict=True)]
                    )
                case m.MapRing(ring):
                    [file] = socket.recv_fds(self._hatch, 1, 1)[1]
                    self._rings[ring] = RingReader(file)
                    os.close(file)
                case m.UnmapRing(ring):
                    del self._rings[ring]
                case m.Closed(number) if link := self._links.get(number):
                    link.close()
                case Taken(position):
                    self._lane.on_taken(position)
                case Ping(number):
                    self._return_loans()
                    self._lane.send_ahead(Pong(number, time.process_time()))
                    for link in self._links.values():
                        link.may_keep_alive = True
        self._lane.tell_taken()
        if self._untold_bytes > shared_memory.RING_BYTES // 16:
            self._return_loans()

    def _answer(self, order: m.Output | m.Loan, sums: list[memoryview]) -> None:
        if link := self._links.get(order.link):
            link.send(_output(order, sums))

    def _return_loans(self) -> None:
        self._untold_bytes = 0
        self._lane.send_ahead(m.Returned(self._loans))

    def _hear(self, number: int, _: peers.Link, message: m.FromPeer) -> None:
        if type(message) is Rows and self._lane.takes(size_bytes := len(rows := message.rows)):
            message.rows = b""
            self._lane.send_with(m.Heard(number, message, size_bytes), [rows], size_bytes)
        else:
            self._lane.send(m.Heard(number, message))
