"""One layer of a scenario, in virtual time: the real dispatcher, with no sockets and no engine.

    python benchmarks/one_layer.py scenarios/fifth.toml --replies 4000 --prompts 1500

It shows in seconds what a change of policy does to a layer's time, to frames and to the dispatcher's CPU.
"""

import argparse
import heapq
import importlib
import itertools
import random
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from shoal.dispatch.catalog import Catalog
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.handshake import Venue
from shoal.dispatch.jobs import Client
from shoal.dispatch.keyring import Keyring
from shoal.engine.convoys import CROWDED_ROWS
from shoal.lab.bench.models import make_versions
from shoal.lab.fleet.charges import Charges
from shoal.lab.fleet.roster import deal, draw_roster
from shoal.lab.fleet.scale import Scale
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.scenario import load_scenario
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.proof import Checker
from shoal.model.experts.work import HEADER, PROOFS
from shoal.model.format import Model
from shoal.model.trunk.forward import Trunk
from shoal.wire import frames, messages
from shoal.wire.cluster_map import Cell, ClusterMap
from shoal.wire.credentials import Credentials
from shoal.wire.market_messages import Grant
from shoal.wire.row_messages import Mixed, Priority, Rows, Verdict

SECRET = bytes(32)
WARM_UP_S = 8.0
LOOP_LATENESS_S = 0.0007  # The mean of what busy event loops add to a result.


class World:
    def __init__(self, scenario):
        self.now, self.rng, self.charges = 0.0, scenario.stream("one layer"), Charges(scenario.model)
        self.counts, self.cpu_s = Counter(), 0.0
        self.stall = 0.0, 0.0  # No result gets through between these times.
        self._events, self._order = [], itertools.count()

    def at(self, due, action, *arguments):
        heapq.heappush(self._events, (due, next(self._order), action, arguments))

    def every(self, period_s, action):
        def repeat():
            action()
            self.at(self.now + period_s(), repeat)

        self.at(self.now + period_s(), repeat)

    def timed(self, action, *arguments):
        started = time.perf_counter()
        action(*arguments, self.now)
        self.cpu_s += time.perf_counter() - started

    def run(self, until):
        while self._events[0][0] < until:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)


class Holder:
    def __init__(self, world, dispatcher, profile, slices):
        self.world, self.profile, self.slices = world, profile, tuple(slices.values())
        self.timeline = Timeline(profile, world.rng)
        self.session = dispatcher.connect(self, profile.network, world.now)
        self.credentials = Credentials(profile.secret)
        self.say(self.credentials.hello(0, messages.Holdings(list(slices))))
        world.at(1.0, dispatcher.roster.grant, Grant(profile.id, [(0, held) for held in slices]), (1, 1), 1.0)
        world.every(lambda: world.rng.uniform(4, 5), lambda: self.say(messages.Heartbeat()))

    def say(self, message):
        due = self.timeline.say(self.world.now, 50)
        self.world.at(due, self.world.timed, self.session.on_frame, messages.encode(message))

    def send(self, frame):
        self.world.at(self.world.now, self.receive, frame)

    def receive(self, frame):
        world, charges = self.world, self.world.charges
        if frame[0] != frames.CALL:
            if isinstance(message := messages.decode_to_device(frame), messages.Ping):
                self.say(messages.Pong(message.nonce))
            elif isinstance(message, messages.Challenge):
                self.say(self.credentials.sign("", message))
            return
        call, flags, _, _, work = frames.unpack_call(frame)
        rows, pieces, _, wants = HEADER.unpack_from(work)
        sums, proofs = compute(self.slices, work)
        self.timeline.receive(world.now, charges.call_bytes(len(frame), rows))
        size_bytes = charges.result_bytes(rows, pieces, wants, sums, proofs)
        due = self.timeline.answer(charges.expert_times(work, rows, pieces), size_bytes)
        result = frames.pack_result(call, sums, proofs if wants & PROOFS else b"")
        due += world.rng.expovariate(1 / LOOP_LATENESS_S)
        if world.stall[0] <= due < world.stall[1]:
            due = world.stall[1] + world.rng.uniform(0, 0.05)
        world.at(due, world.timed, self.session.on_frame, result)
        kind = f"{self.profile.group.name}, wants {wants}"
        world.counts.update({f"calls: {kind}": 1, f"pieces: {kind}": pieces, "Mbit": size_bytes * 8e-6})
        world.counts.update({"pieces": pieces, "hedged": pieces * (flags & frames.HEDGE)})


class Load:
    def __init__(self, world, dispatcher, model):
        self.world, self.router, self.version = world, dispatcher.router, model.version
        self.client, self.asked, self.took = Client(self.hear, self.hear), [], defaultdict(list)
        trunk, shape = Trunk(model), model.manifest.architecture
        tokens = [world.rng.randrange(shape.vocab) for _ in range(2048)]
        (routed,) = trunk.advance([(trunk.new_cache(len(tokens)), trunk.embed(tokens), 0, 0, None)])
        size = len(routed) // len(tokens)
        self.rows = [routed[start : start + size] for start in range(0, len(routed), size)]

    def ask(self, priority, count):
        rows = b"".join(self.world.rng.choices(self.rows, k=count))
        request = Rows(len(self.asked), self.version, 0, priority, priority == Priority.REPLY, rows)
        self.asked.append((self.world.now, priority.name.lower()))
        self.world.counts["rows"] += count
        self.world.timed(self.router.submit, self.client, request)

    def hear(self, message):
        if isinstance(message, Mixed | Verdict):
            since, kind = self.asked[message.job]
            self.took[kind if isinstance(message, Mixed) else "verdict"].append(self.world.now - since)


def assemble(scenario, folder, planner):
    model = Model.open(make_versions(scenario, folder)[0])
    shape, infos = scenario.model, model.manifest.slices[0]
    slices = {info.hash: Slice.load(model.path(info.hash)) for info in infos}
    checker = Checker(SECRET, shape.hidden, shape.intermediate)
    keyring = Keyring(SECRET, lambda held: checker.make_keys(slices[held]))
    world, dispatcher = (
        World(scenario),
        Dispatcher(CreditWriter(None), keyring, [SECRET], Venue("", SECRET), 30, planner),
    )
    cluster = ClusterMap(1, 1, "", [], [], [], [Cell(0, ("d",))], [model.version], model.version)
    dispatcher.follow(Catalog("d", cluster, lambda _: model.manifest))
    load = Load(world, dispatcher, model)
    layer = dispatcher.router.planners[0, model.version].pool.layer
    demand = Counter(layer.slice_of[expert] for row in load.rows for expert in layer.read_experts(row))
    holders, scale = Counter(), Scale(scenario, 1)
    for profile in deal(draw_roster(scenario), shape.layers // 2, shape.layers):
        neediest = sorted(range(len(infos)), key=lambda at: holders[at] / demand[at])
        held = neediest[: scale.budget_bytes(profile.group.budget_gb)]
        holders.update(held if len(held) < len(infos) else ())
        Holder(world, dispatcher, profile, {infos[at].hash: slices[infos[at].hash] for at in held})
    world.every(lambda: 0.001, lambda: world.timed(dispatcher.router.tick, world.now))
    world.every(lambda: 0.004, lambda: world.timed(dispatcher.router.serve_backlogs))
    world.every(lambda: 0.2, lambda: world.timed(dispatcher.router.review))
    world.every(lambda: 0.04, lambda: world.timed(dispatcher.visit_some, 0.04))
    return world, dispatcher, load


def report(world, load, layers, seconds):
    for kind, took in sorted(load.took.items()):
        quantiles = np.quantile(took, [0.5, 0.9, 0.99, 0.999]) * 1000
        print(f"{kind:8} ms: mean {np.mean(took) * 1000:.1f}, p50/90/99/99.9 {np.round(quantiles, 1)}")
    gaps = np.random.default_rng(0).choice(load.took["reply"], (50_000, layers)).sum(1)
    print(f"gap over {layers} layers: p50 {np.median(gaps):.3f} s, p99 {np.quantile(gaps, 0.99):.3f} s")
    counts = world.counts
    print(
        f"hedged {counts['hedged'] / counts['pieces']:.1%}, {world.cpu_s / counts['rows'] * 1e6:.0f} us a row"
    )
    print(*(f"{name}: {count / seconds:.0f}/s" for name, count in sorted(counts.items())), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--replies", type=float, default=4000, help="reply rows a second")
    parser.add_argument("--prompts", type=float, default=1500, help="prompt rows a second")
    parser.add_argument("--convoy", type=int, default=CROWDED_ROWS, help="the fewest rows in one; 0 for none")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--stall", type=float, default=0, help="seconds for which results are held up, once")
    parser.add_argument("--planner", default="shoal.dispatch.planner:Planner")
    options = parser.parse_args()
    scenario, (module, name) = load_scenario(options.scenario), options.planner.split(":")
    random.seed(scenario.seed)
    with tempfile.TemporaryDirectory() as folder:
        world, _, load = assemble(scenario, Path(folder), getattr(importlib.import_module(module), name))
    world.run(WARM_UP_S)
    rng = world.rng
    sizes = range(options.convoy, 2 * options.convoy + 1) if options.convoy else [1]
    world.every(
        lambda: rng.expovariate(options.replies / np.mean(sizes)),
        lambda: load.ask(Priority.REPLY, rng.choice(sizes)),
    )
    world.every(
        lambda: rng.expovariate(options.prompts / 13), lambda: load.ask(Priority.PROMPT, rng.randint(10, 16))
    )
    world.run(world.now + 3)
    world.counts, world.cpu_s, load.took = Counter(), 0.0, defaultdict(list)
    world.stall = world.now + 1, world.now + 1 + options.stall
    world.run(world.now + options.seconds)
    report(world, load, scenario.model.layers, options.seconds)


if __name__ == "__main__":
    main()
