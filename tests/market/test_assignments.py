"""Devices keep the assignment of the highest order, whichever dispatcher sent it, and must end up right."""

import copy
import itertools
import random
from types import SimpleNamespace

import pytest

from shoal.dispatch.duties import Duties
from shoal.market.catalogue import Offering
from shoal.market.market import Market
from shoal.steward import placement
from shoal.wire.cluster_map import ClusterMap, Process, cells_by_id
from shoal.wire.market_messages import Report
from tests.market.bazaar import layers, volunteer

MODEL = layers(6, 2)


class Cluster:
    """The real market, layout and assignments. Devices dial one dispatcher a step, in any order."""

    def __init__(self, coordinators, seed):
        self.rng, self.serials, self.now = random.Random(seed), itertools.count(), 100.0
        self.processes = [
            Process(f"c{host}/{at}", f"c{host}", "", 0, f"c{host}/{at}")
            for host in range(coordinators)
            for at in range(2)
        ]
        self.lay_out(placement.repair(placement.resize([], len(MODEL), 1), self.processes))
        self.market = Market()
        self.market.follow(Offering(list(cells_by_id(self.cells)), {"a": MODEL}, "a"), self.now)
        self.devices = {info.hash: volunteer(info.hash, 1) for layer in MODEL for info in layer}
        self.followed = {}
        self.lines = {}  # By device and dispatcher: the grant that it has there, and its order.
        self.mute = set()  # Dispatchers that the market hears, and that devices no longer reach.
        for name, device in self.devices.items():
            device.cached = device.proven = [name]
            self.lines[name, self.rng.choice(self.processes).name] = None
        self.run()

    def lay_out(self, cells):
        self.cells = cells
        cluster = ClusterMap(1, next(self.serials), "", [], [], self.processes, cells, ["a"], "a")
        self.duties = Duties("", cluster, lambda version: SimpleNamespace(slices=MODEL))

    def run(self):
        for _ in range(5):
            self.now += 0.25
            for (name, dispatcher), told in self.lines.items():
                report = copy.copy(self.devices[name])
                report.granted, report.answering = told and told[0].slots, dispatcher not in self.mute
                self.market.report(dispatcher, Report([report], [], []), self.now)
            order = 1, next(self.serials)
            for dispatcher, grants in self.market.clear(self.now).items():
                self.lines |= {(grant.device, dispatcher): (grant, order) for grant in grants}
            for (name, dispatcher), told in self.lines.items():
                if told and dispatcher not in self.mute:
                    assignment = self.duties.assignment(*told)
                    if assignment.order >= self.followed.setdefault(name, assignment).order:
                        self.followed[name] = assignment
            for name, assignment in self.followed.items():
                alive = {process.name for process in self.processes}.intersection(assignment.dispatchers)
                if undialled := sorted(each for each in alive if (name, each) not in self.lines):
                    self.lines[name, self.rng.choice(undialled)] = None

    def lose(self, coordinator, how):
        lost = {process.name for process in self.processes if process.coordinator == coordinator}
        self.processes = [process for process in self.processes if process.name not in lost]
        if how == "unreachable":
            self.mute = lost
        else:
            self.lines = {line: told for line, told in self.lines.items() if line[1] not in lost}
            for dispatcher in lost:
                self.market.lose(dispatcher, self.now)


@pytest.mark.parametrize("how", ["dead", "unreachable"])
@pytest.mark.parametrize(("count", "lost"), [(count, lost) for count in (3, 4, 5) for lost in range(count)])
def test_devices_follow_each_layout_after_the_loss_of_a_coordinator(count, lost, how):
    cluster = Cluster(count, seed=lost)
    cluster.lose(f"c{lost}", how)
    for step in [placement.repair] + [placement.rebalance] * 6:
        cluster.lay_out(step(cluster.cells, cluster.processes))
        cluster.run()
        for cell, layer in zip(cluster.cells, MODEL, strict=True):
            for info in layer:
                assert cluster.followed[info.hash].dispatchers == sorted(cell.dispatchers)
