"""The way of orders through the trunk's process, on real lines."""

import socket
from time import monotonic
from types import SimpleNamespace

import pytest

from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import ORDER
from shoal.process.trunk_link import ANSWER
from shoal.trunk.batches import Batches, Line
from tests.trunk.test_queue import order


class Rig:
    def __init__(self):
        self.ran, self.detached, self.meanwhile, self.engines = [], [], lambda: None, []
        backend = SimpleNamespace(most_rows=1, run=self._run, detach=self.detached.append)
        self.batches = Batches(DEEPSEEK_V3, backend)
        for number in range(2):
            ours, theirs = socket.socketpair()
            theirs.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
            self.batches.add(Line(number, theirs), b"{}")
            assert ours.recv(100)[ANSWER.size :] == b"{}"
            self.engines.append(ours)

    def _run(self, orders):
        self.meanwhile()
        self.ran.append(orders)

    def work_until(self, holds):
        while not holds():
            self.batches.work_until(monotonic() + 0.01)


@pytest.fixture
def rig():
    yield (rig := Rig())
    for engine in rig.engines:
        engine.close()
    while len(rig.detached) < len(rig.engines):
        rig.batches.work_until(monotonic() + 0.01)
        rig.batches.let_go()


def test_an_engine_that_does_not_read_holds_up_no_other_and_loses_no_answer(rig):
    frozen, other = rig.engines
    orders, last = [order(name, 3) for name in range(200)], order(0, 3, arena=1)
    frozen.sendall(b"".join(orders)[:-5])
    rig.work_until(lambda: len(rig.ran) == len(orders) - 1)
    frozen.sendall(orders[-1][-5:])
    other.sendall(last)
    rig.work_until(lambda: len(rig.ran) > len(orders))
    assert other.recv(100)[ANSWER.size :] == last
    data, size = b"", ANSWER.size + ORDER.size
    while len(data := data + frozen.recv(1 << 20)) < size * len(orders):
        rig.batches.beat()
    assert [data[at * size + ANSWER.size :][: ORDER.size] for at in range(len(orders))] == orders


def test_a_lost_engines_arena_stays_until_its_batch_has_ended(rig):
    def lose_it():
        rig.engines[0].close()
        rig.work_until(lambda: rig.batches._ended)  # As the other thread would.
        assert not rig.batches.let_go()

    rig.engines[0].sendall(order(1, 3) + order(2, 3))
    rig.meanwhile = lose_it
    rig.work_until(lambda: rig.ran)
    assert rig.ran == [order(1, 3)] and rig.batches.let_go() == 1 and rig.detached == [0]
