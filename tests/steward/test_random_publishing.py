"""The real leader's round and market, through random publishes, churn and outages of the slice store."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from shoal.cluster.publication import WANTED_KEY, Commit, Publication
from shoal.cluster.state import MEMBERS_PREFIX, CoordinatorRecord, overwrite
from shoal.config.settings import Address
from shoal.deploy.local import plan_cluster
from shoal.market.service import MarketService
from shoal.steward.leader import Leader
from shoal.steward.planner import FIRST_STATE
from shoal.store.base import Record
from shoal.wire.cluster_map import Coordinator, Process
from tests.market.bazaar import SIZE, STEP_S, Bazaar, layers
from tests.market.test_expected_demand import ask, join

MODELS = {version: layers(1, 2, version) for version in "abc"}
PHONES, ROUND_S, DOWNLOAD_S = 24, 0.5, 6
PIECES = 0.6 * PHONES * 10 * STEP_S / 2  # For each slice and step: 60% of what the phones can do.
ACTIONS = "publish", "publish", "stage", "switch", "rollback", "churn", "churn", "outage", "reply", "elect"
NOTICED_S = 13  # By then the market has seen that downloads stand still.


class Records(dict):
    """A store that costs no time."""

    async def get(self, key):
        return super().get(key)

    peek = get

    async def put_if_absent(self, key, value):
        return self.setdefault(key, Record(value, 0))

    async def cas(self, key, edition, value):
        if is_current := self[key].edition == edition:
            self[key] = Record(value, edition + 1)
        return is_current

    async def scan(self, prefix, after="", limit=None):
        return [(key, record) for key, record in self.items() if key.startswith(prefix)]


class Phones(Bazaar):
    def _act(self, device, origin_share):
        """As the worst real ones do, it deletes its slice before it downloads the next."""
        super()._act(device, origin_share)
        if device.loading:
            device.cached = []
        if self.partial.get(device.device, [None])[0] != device.loading:
            self.partial.pop(device.device, None)
            device.loaded_bytes = 0


def manifest(version):
    shape = SimpleNamespace(layers=1, draft_layers=0, context=8)
    return SimpleNamespace(
        name="toy", slices=MODELS[version], arithmetic=1, draft_layers=[], architecture=shape
    )


class Cluster:
    def __init__(self, settings, rng):
        self.settings, self.rng, self.store, self.state = settings, rng, Records(), FIRST_STATE
        self.fleet, self.joined = Phones(MODELS["a"]), 0
        self.chosen, self.long_replies, self.away_s = None, set(), None
        self.replaced, self.absent = "a", []
        self.elect()
        self.join(PHONES)

    @property
    def serving(self):
        return self.state.map.serving

    def elect(self):
        epoch = self.state.map.epoch + 1
        market = MarketService(epoch, None, lambda: True)
        market._dial, market._rebuilt, self.fleet.market = lambda addresses: None, True, market._market
        role = SimpleNamespace(settings=self.settings, library=SimpleNamespace(manifest=manifest))
        self.leader = Leader(role, self.store, epoch, market, lambda state: setattr(self, "state", state))

    def join(self, count):
        self.joined += 1
        join(self.fleet, f"phone{self.joined}/", count, slices=1)
        self.fleet.links = dict.fromkeys(self.fleet.devices, SIZE / DOWNLOAD_S)

    def churn(self):
        """Two leave. Newcomers take their places, or the two that left before return with their slices."""
        returning, self.absent = self.absent, self.rng.sample(list(self.fleet.devices.values()), 2)
        for device in self.absent:
            self.fleet.leave(device)
        if returning and self.rng.random() < 0.5:
            self.fleet.devices |= {each.device: each for each in returning}
        self.join(PHONES - len(self.fleet.devices))

    async def publish(self, version, is_staged=False):
        commit = await Commit.begin(self.store, version)
        assert await commit.finish(Publication(is_staged), self.serving)
        self.chosen = self.serving if is_staged else version
        assert self.store[WANTED_KEY].value.decode() == self.chosen, "an earlier release would serve it"

    def granted(self):
        return {name: each.granted[0][1][0] for name, each in self.fleet.devices.items() if each.granted}

    async def beat(self):
        name, busy = self.settings.name, [*self.long_replies, self.serving or ""]
        processes = [Process(f"{name}/d", name, name, 1)]
        record = CoordinatorRecord(
            Coordinator(name, "url", ""), Address(name), "", [], processes, 1, list(MODELS), busy
        )
        await overwrite(self.store, MEMBERS_PREFIX + name, msgspec.msgpack.encode(record))

    async def run(self, seconds):
        for _ in range(round(seconds / ROUND_S)):
            served, granted = self.serving, self.granted()
            await self.beat()
            await self.leader._round(ROUND_S)
            if served and self.serving != served:
                assert self.serving == self.chosen, "it serves unasked"
                assert sum(self.fleet.holders(self.serving)) >= PHONES / 3, "it serves unready"
                assert min(self.fleet.holders(self.serving)), "it serves with a gap"
                self.replaced = served
            self.fleet.demand = ask(PIECES, PIECES, version=self.serving)
            self.fleet.stalled = set() if self.away_s is None else set(self.fleet.devices)
            had, reserve = self.serving_holders(), self.reserve()
            self.fleet.run(ROUND_S)
            self.check_moves(granted)
            for before, after in zip(had, self.serving_holders(), strict=True):
                assert after >= min(before, reserve, self.reserve()), (
                    "the market took what a serving slice needs"
                )

    def reserve(self):
        """Half the mean number of holders, without two that churn may have taken and those that stall."""
        stalled = sum(each.stalled for each in self.fleet.market.roster.devices.values())
        slices = 2 * len(self.state.map.versions) or 1
        return max(1, min(3, (PHONES - 2 - stalled) // slices // 2))

    def serving_holders(self):
        return self.fleet.holders(self.serving) if self.serving else []

    def check_moves(self, before):
        takers = {version for name, version in self.granted().items() if before.get(name) == self.serving}
        takers -= {
            each for each in takers & self.long_replies - {self.chosen} if self.has_only_its_reserve(each)
        }
        if self.serving:
            assert takers <= {self.serving, self.chosen}, (
                "a serving slice went to a version that is not wanted"
            )
        if self.away_s is not None:
            self.away_s += ROUND_S
            tried = [
                each for each in self.fleet.market.roster.devices.values() if each.trusted and each.stalled
            ]
            if self.away_s > NOTICED_S and len(tried) > 2:
                assert takers <= {self.serving}, "a serving slice went to a download that stands still"

    def has_only_its_reserve(self, version):
        return all(slot.present <= 3 for slot in self.fleet.market.holdings.catalogue.by_version[version])

    async def do_something(self):
        match self.rng.choice(ACTIONS):
            case "rollback":
                await self.publish(self.replaced)
            case "publish":
                await self.publish(self.rng.choice("abc"))
            case "stage":
                await self.publish(self.rng.choice("abc"), is_staged=True)
            case "switch":
                await self.publish(self.state.wanted)
            case "churn":
                self.churn()
            case "outage":
                self.away_s = 0.0
            case "reply":
                self.long_replies = set() if self.long_replies else {self.serving}
            case "elect":
                self.elect()


@pytest.mark.parametrize("seed", range(12))
async def test_only_the_chosen_version_serves_once_it_is_ready_and_no_other_takes_its_devices(
    seed, tmp_path, monkeypatch
):
    [settings], rng = plan_cluster(tmp_path, [{}]), random.Random(seed)
    cluster = Cluster(settings, rng)
    monkeypatch.setattr("shoal.market.service.time", SimpleNamespace(monotonic=lambda: cluster.fleet.now))
    await cluster.publish("a")
    await cluster.run(30)
    for _ in range(30):
        await cluster.do_something()
        await cluster.run(rng.choice([1, 4, 15, 40]))
        if rng.random() < 0.3:
            cluster.away_s = None
    cluster.away_s, cluster.long_replies = None, set()
    await cluster.run(90)
    assert cluster.serving == cluster.chosen
    assert sum(cluster.fleet.holders(cluster.chosen)) == PHONES
