import time

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.fleets import CARDS_PREFIX, Card, Entrance, Fleet
from shoal.cluster.state import Neighbour, overwrite
from shoal.wire.cluster_map import ClusterMap, Coordinator
from tests.front.scripted import Rig, until

FLEETS = {"c0": "main", "c1": "far"}


class TwoFleets(Rig):
    """Each has one front and one engine."""

    def _role(self, name, overrides):
        return super()._role(name, overrides | {"fleet": FLEETS[name]})

    async def arrange(self, *served, closed=()):
        """Each fleet's model, as its name and the index of its version."""
        fleets = []
        for index, (role, (name, version)) in enumerate(zip(self.roles, served, strict=True)):
            own = role.settings = replace(role.settings, served_model_name=name, closed=index in closed)
            version = self.models[version].version
            entrances = (Entrance(own.name, own.url, own.url, own.public_host),)
            card = Fleet(own.fleet, is_closed=own.closed, model=name, entrances=entrances)
            last = next((each for each in role.fleets if each.name == own.fleet), card)
            fleets.append(replace(card, versions=(version,), serving=version).after(last))
            await overwrite(self.store, CARDS_PREFIX + own.fleet, msgspec.msgpack.encode(Card(fleets[-1])))
            fronts, engines = [Coordinator(own.name, own.url, "")], [self._processes[index]]
            role.map = ClusterMap(1, 1, own.name, fronts, engines, [], [], [version], version)
            self._followers[index](role.map)
        self.status["versions"] = []  # A front asks only about one that its own map lacks.
        neighbour = Neighbour(90, True, time.time() - time.monotonic())
        for role, other in zip(self.roles, reversed(self.roles), strict=True):
            role.fleets, role.neighbours = tuple(fleets), {other.settings.name: neighbour}
        await self.until_metric("engines_reached", 1)

    def lose_far_fleet(self, is_away=False):
        near = self.roles[0]
        near.neighbours, near.fleets = {}, (near.fleets[0], replace(near.fleets[1], is_away=is_away))

    async def fill(self, index):
        self.engines[index].room = 0
        self.engines[index].report()
        await until(lambda: not self.fronts[index]._engines.room)

    def chats_at(self):
        """The coordinators whose engines have taken chats, in order."""
        return [self.started.get_nowait().engine.coordinator for _ in range(self.started.qsize())]


@pytest.fixture
async def rig(tmp_path, two_versions, settings, steady_clock):
    rig = TwoFleets(tmp_path, two_versions)
    await rig.start(**{"drain_s": 8} | settings)
    await rig.arrange(("near", 0), ("org/far", 1))
    yield rig
    await rig.close()
