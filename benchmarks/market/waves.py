"""Narrow slices through a publish that moves the hot ones: one layer of a scenario, in virtual time.

    python -m benchmarks.market.waves [--size 3] [--seed 7] [--calibration wrong] [SCENARIO]

The market and the dispatcher are real. Downloads take their link's time, and conversations keep
their version. Devices don't come and go. It gives the work and the downloads, in all and in each 15 s.
"""

import argparse
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.dispatch.one_layer import Chats
from benchmarks.dispatch.one_layer_fleet import Emulated, World, inflict
from shoal.dispatch.duties import Duties
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.lab.bench.models import make_versions, publish_events
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.fleet.roster import deal, draw_roster
from shoal.lab.scenario import BYTES_PER_MBIT, DeviceEvent, load_scenario
from shoal.market.catalogue import Offering
from shoal.market.market import Market
from shoal.model.experts.slices import Slice
from shoal.model.format import Model
from shoal.model.picks import read_slice_picks
from shoal.steward.rollout import Rollout
from shoal.wire import frames, messages
from shoal.wire.cluster_map import Cell, ClusterMap

NARROW = Path(__file__).parents[2] / "scenarios" / "market" / "narrow-slices.toml"
JOIN_S, STEP_S, SHOWN_S = 20.0, 0.5, 15


class Downloading(Emulated):
    def __init__(self, world, profile):
        self._leases = {}
        super().__init__(world, profile, [])

    def _receive(self, frame):
        if frame[0] == frames.CALL:
            leases = np.frombuffer(frames.unpack_call(frame)[3], "<u4").tolist()
            self._slices = tuple(self.world.slices[self._leases[lease]] for lease in leases)
        elif isinstance(message := messages.decode_to_device(frame), messages.Leases):
            self._leases.update(message.leases)
        super()._receive(frame)

    def _download(self):
        world = self.world
        self.cached = [held for held in self._wanted if held in self.cached or held == self._loading]
        self._loading = next((held for held in self._wanted if held not in self.cached), None)
        self._say(messages.Holdings(self.cached, self._loading))
        if self._loading:
            world.downloads += 1
            takes_s = world.slice_mbit / self.profile.group.down_mbit if world.now > JOIN_S else 0.05
            for second in range(1, int(takes_s) + 1):
                loaded_bytes = int(world.slice_bytes * second / takes_s)
                world.at(
                    world.now + second, self._say, messages.Holdings(self.cached, self._loading, loaded_bytes)
                )
            world.at(world.now + takes_s, self._download)


class Versions:
    """The leader's part, and a stand-in for the engine on each version."""

    def __init__(self, world, scenario, models, calibration):
        self._world, self._rollout = world, Rollout()
        self._manifests = {model.version: model.manifest for model in models}
        self._picks = {model.version: read_slice_picks(model) for model in models if calibration != "none"}
        for picks in self._picks.values() if calibration == "wrong" else ():
            world.rng.shuffle(picks[0])
        self._chats = {model.version: Chats(world, scenario, model) for model in models}
        self._open = defaultdict(int)
        self._serving = self.wanted = models[0].version
        self._listed, self._serial = [self._serving], 1
        self._follow()

    def step(self):
        before = self._listed, self._serving
        busy = [version for version, count in self._open.items() if count]
        self._listed, self._serving = self._rollout.step(
            *before, self.wanted, copied=bool, carries=self._world.market.carries, busy=busy, elapsed_s=STEP_S
        )
        if before != (self._listed, self._serving):
            self._follow()

    def open_session(self, kind):
        self._chats[self._serving].resume(self._session(kind))

    def _session(self, kind):
        while True:
            self._open[version := self._serving] += 1
            for _ in range(kind.turns.draw_count(self._world.rng)):
                yield from self._chats[version].turn(kind)
            self._open[version] -= 1

    def _follow(self):
        world = self._world
        self._serial += 1
        cluster = ClusterMap(1, self._serial, "", [], [], [], [Cell(0, ("d",))], self._listed, self._serving)
        world.dispatcher.follow(Duties("d", cluster, self._manifests.get), world.now)
        layers = {version: self._manifests[version].slices[:1] for version in self._listed}
        world.market.follow(
            Offering([0], layers, self._serving, picks=self._picks, successor=self._listed[-1]), world.now
        )


def play(scenario, calibration):
    with tempfile.TemporaryDirectory() as folder:
        models = list(map(Model.open, make_versions(scenario, Path(folder))))
        world = World(scenario, models[0], Rules(), Policy)
        for model in models:
            world.slices |= {
                info.hash: Slice.load(model.path(info.hash)) for info in model.manifest.slices[0]
            }
        world.market = Market()
        world.market.origin_bytes_per_s = 1e18
        versions = Versions(world, scenario, models, calibration)
    shape = scenario.model
    world.slice_bytes = models[0].manifest.slices[0][0].size_bytes
    world.slice_mbit = shape.full_slice_bytes / BYTES_PER_MBIT / scenario.download_speedup
    profiles = deal(draw_roster(scenario), shape.layers // 2, shape.layers)
    devices = [Downloading(world, profile) for profile in world.rng.sample(profiles, len(profiles))]
    world.run(JOIN_S)
    world.market.origin_bytes_per_s = (
        world.slice_bytes * scenario.origin_gbit * 1000 / shape.layers / world.slice_mbit
    )
    zero = JOIN_S + scenario.ramp_s
    for kind in scenario.chats:
        for _ in range(kind.sessions):
            world.at(world.rng.uniform(JOIN_S, zero), versions.open_session, kind)
    for event in scenario.events:
        if isinstance(event, DeviceEvent):
            world.at(zero + event.at_s, inflict, world, devices, event, event.for_s)
    for event, model in zip(publish_events(scenario), models[1:], strict=True):
        world.at(zero + event.at_s, setattr, versions, "wanted", model.version)
    world.run(zero)
    marks = [(world.counts["rows"], world.downloads)]
    for step in range(1, round(scenario.duration_s / STEP_S) + 1):
        world.run(zero + step * STEP_S)
        versions.step()
        if step * STEP_S % SHOWN_S == 0:
            marks.append((world.counts["rows"], world.downloads))
    rows, downloads = np.diff(marks, axis=0).T
    work = rows / SHOWN_S / bound_tokens_per_s(shape, scenario.devices)
    copies = sum(len(device.cached) for device in devices)
    print(f"work over the bound {work.mean():.3f}: {work.round(2).tolist()}")
    print(f"downloads a copy {downloads.sum() / copies:.3f}: {downloads.tolist()}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", type=Path, default=NARROW)
    parser.add_argument("--seed", type=int)
    parser.add_argument(
        "--size", type=float, default=1, help="times the scenario's devices, chats and origin"
    )
    parser.add_argument("--calibration", choices=["right", "wrong", "none"], default="right")
    options = parser.parse_args()
    scenario, size = load_scenario(options.scenario, seed=options.seed), options.size
    scenario = replace(
        scenario,
        devices=[replace(group, count=round(group.count * size)) for group in scenario.devices],
        chats=[replace(kind, sessions=round(kind.sessions * size)) for kind in scenario.chats],
        origin_gbit=scenario.origin_gbit * size,
    )
    play(scenario, options.calibration)


if __name__ == "__main__":
    main()
