"""The real market and dispatchers agree in the end, whichever one message between them is lost or late.

They speak over TCP, so a message is lost only with its link, and one that is late holds up those behind it.
"""

import itertools
from types import SimpleNamespace

import pytest

from shoal.market import service
from shoal.market.service import MarketService
from shoal.wire.cluster_map import ClusterMap, Process
from shoal.wire.market_messages import Report
from shoal.wire.messages import Leases
from tests.engine.hosting import Link
from tests.promises.rig import Rig
from tests.promises.toys import toy
from tests.promises.wires import LEASE_S, NEAR_S, Actor

REDIAL_S = 0.5


class Dial:
    """The market's `Dialer`, in virtual time."""

    def __init__(self, rig, name, on_message, on_open, on_close):
        self.rig, self.name, self.events = rig, name, (on_message, on_open, on_close)
        rig.after(0, self.connect)

    def connect(self):
        rig, station, (on_message, on_open, on_close) = self.rig, self.rig.stations[self.name], self.events
        due_at = rig.now

        def carry(message, deliver):
            nonlocal due_at
            is_news = not isinstance(message, Report) or message.devices or message.gone
            fault = rig.fault if is_news and next(rig.messages) == rig.struck else None
            due_at = max(due_at + 1e-6, rig.now + (LEASE_S if fault == "late" else NEAR_S))
            rig.after(due_at - rig.now, lambda: near.closed or (cut if fault == "lost" else deliver)())

        def cut():
            near.close()
            station.dispatcher.on_link_closed(far)
            on_close(near)
            rig.after(REDIAL_S, self.connect)

        near = Link(lambda message: carry(message, lambda: station.tell(far, message)))
        far = Link(lambda message: carry(message, lambda: on_message(near, message)))
        on_open(near)


class MarketRig(Rig):
    def __init__(self, monkeypatch, fault, struck):
        super().__init__(2)
        self.fault, self.struck, self.messages = fault, struck, itertools.count()

        def dial(name, *_, timeout_s, **events):
            return Dial(self, name, **events)

        monkeypatch.setattr(service, "Dialer", dial)
        monkeypatch.setattr(service, "time", SimpleNamespace(monotonic=lambda: self.now, thread_time=float))
        self.market = MarketService(self.epoch, None, may_decide=lambda: True)
        processes, version = [Process(name, "c", name, 0) for name in self.names], toy().version
        cluster_map = ClusterMap(self.epoch, 1, "c", [], [], processes, self.cells, [version], version)
        self.market.follow(cluster_map, {version: toy().manifest})
        Actor(self).every(service.ROUND_S, lambda: self.market._round(self.now))

    def grant(self, device):
        """That is the market's work here."""


@pytest.mark.parametrize("fault", ["lost", "late"])
def test_a_successor_is_leased_everywhere_and_the_market_knows_it(monkeypatch, fault):
    for struck in itertools.count():
        rig = MarketRig(monkeypatch, fault, struck)
        first = rig.device()
        rig.run(2)
        first.alive = False
        for wire in first.wires.values():
            wire.close()
        successor = rig.device()
        rig.run(2 * LEASE_S)
        for wire in successor.wires.values():
            assert len(wire.told(Leases)[-1].leases) == len(successor.slots), struck
        assert not rig.market.uncovered(toy().version), struck
        assert rig.market.status()["devices"] == 1, struck
        rig.finish(rig.chat())
        if next(rig.messages) <= struck:
            break
    assert struck > 12
