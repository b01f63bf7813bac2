"""One layer of a scenario, in virtual time: the real dispatcher, with no sockets and no engine.

    python -m benchmarks.dispatch.one_layer scenarios/fifth.toml
    python -m benchmarks.dispatch.one_layer 7 --load 1.5 --rule batch_units=1
    python -m benchmarks.dispatch.one_layer 7 --load 1.5 --market 40

A number is a seed of the family. The scenario's chats pass through this layer, and take what it recently
took for each of the others. Its first fault of devices is played in the middle of the timed part. This shows
in seconds what a change of policy does to gaps, to throughput, to frames and to the dispatcher's CPU.
"""

import argparse
import heapq
import itertools
import json
import pkgutil
import random
import tempfile
from collections import Counter, defaultdict, deque
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.dispatch.one_layer_fleet import World, gather_devices, inflict
from shoal.dispatch.rules import Rules
from shoal.lab.bench.models import make_versions
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.family import draw_scenario
from shoal.lab.scenario import DeviceEvent, Scenario, load_scenario
from shoal.model.experts.work import read_rows
from shoal.model.format import Model
from shoal.model.trunk.forward import Trunk
from shoal.wire.row_messages import Attach, ExpertOutput, Health, Priority, Rows, Verdict

WARM_UP_S = 7.0
ENGINE_S = 0.001  # For each layer.
BUNDLE_ROWS = 32
PREFILL_UNITS = 8  # As engines do, prompts keep so many units of the layer's capacity in flight.


class Chats:
    """Each session is a generator, which yields what it waits for."""

    def __init__(self, world, scenario, model):
        self.world, self.layers, self.version = world, scenario.model.layers, model.version
        self.took, self.health = defaultdict(list), None
        self._waiting, self._sent, self._ids = {}, {}, itertools.count()
        self._recent_s, self._unsent, self._in_flight = deque([0.03], 200), [], 0
        trunk, shape = Trunk(model), model.manifest.architecture
        tokens = [world.rng.randrange(shape.vocab) for _ in range(2048)]
        (routed,) = trunk.advance([(trunk.new_cache(len(tokens)), trunk.embed(tokens), 0, 0, None)])
        size = len(routed) // len(tokens)
        self.rows = [routed[start : start + size] for start in range(0, len(routed), size)]
        experts = (expert for row in read_rows(routed, shape.hidden) for expert, _ in row.picks)
        self.demand = Counter(expert // scenario.model.experts_per_slice for expert in experts)
        self.demand.update(range(len(world.slices)))
        world.tell(self, Attach())

    def send(self, message):
        if isinstance(message, Health):
            self.health = message.cells[0] if message.cells else self.health
        elif isinstance(message, ExpertOutput):
            self.world.at(self.world.now, self._waiting.pop(message.bundle))
        if isinstance(message, Verdict) or (isinstance(message, ExpertOutput) and message.checked):
            since, is_reply = self._sent.pop(message.bundle)
            if is_reply:
                self.took["check"].append(self.world.now - since)

    def resume(self, session):
        next(session)(lambda: self.resume(session))

    def session(self, kind):
        while True:
            yield from self.turn(kind)

    def turn(self, kind):
        world, rng = self.world, self.world.rng
        tokens, began_at = kind.prompt_tokens.draw_count(rng), world.now
        yield lambda then, tokens=tokens: self._read_prompt(tokens, then)
        if tokens <= 64:
            self.took["short prompt"].append(world.now - began_at)
        for _ in range(kind.reply_tokens.draw_count(rng)):
            began_at = world.now
            yield lambda then: self._ask(Priority.REPLY, 1, 0, then)
            self._recent_s.append(world.now - began_at)
            yield self._sleep(sum(rng.choices(self._recent_s, k=self.layers - 1)) + self.layers * ENGINE_S)
            self.took["gap"].append(world.now - began_at)
            world.counts["replies"] += 1
        yield self._sleep(kind.think_s.draw(rng))

    def _sleep(self, seconds):
        return lambda then: self.world.at(self.world.now + seconds, then)

    def _read_prompt(self, tokens, then):
        sizes = deque(
            [BUNDLE_ROWS] * (tokens // BUNDLE_ROWS) + [tokens % BUNDLE_ROWS] * (tokens % BUNDLE_ROWS > 0)
        )
        left = len(sizes)

        def on_answer(size, since):
            nonlocal left
            left, self._in_flight = left - 1, self._in_flight - size
            self.took["prompt bundle"].append(self.world.now - since)
            if not left:
                others_s = self.world.rng.choices(self.took["prompt bundle"][-200:], k=self.layers - 1)
                self._sleep(sum(others_s))(then)
            self._admit()

        order = self.world.now + 240 * self.health.unit_s * min(tokens / 256, 1)
        for size in sizes:
            heapq.heappush(self._unsent, (order, next(self._ids), size, tokens, on_answer))
        self._admit()

    def _admit(self):
        while self._unsent and self._in_flight < PREFILL_UNITS * self.health.unit_s * self.health.rows_per_s:
            *_, size, tokens, on_answer = heapq.heappop(self._unsent)
            self._in_flight += size
            now = self.world.now
            self._ask(Priority.PROMPT, size, tokens, lambda a=on_answer, s=size, t=now: a(s, t))

    def _ask(self, priority, count, prompt_tokens, then):
        bundle, world = next(self._ids), self.world
        self._waiting[bundle], self._sent[bundle] = then, (world.now, priority is Priority.REPLY)
        world.counts["rows"] += count
        rows = b"".join(world.rng.choices(self.rows, k=count))
        world.tell(self, Rows(bundle, self.version, 0, priority, True, rows, prompt_tokens))


def figures(world, chats, scenario, devices, seconds):
    counts, bound = world.counts, bound_tokens_per_s(scenario.model, scenario.devices)
    uplinks = Counter()
    for device in devices:
        uplinks[device.profile.group.name] += device.profile.group.up_bytes_per_s * seconds
    found = {
        "work_over_bound": counts["rows"] / seconds / bound,
        "uplink_share": counts["bytes"] / uplinks.total(),
        "tokens_per_s": counts["replies"] / seconds,
        "hedge_share": counts["hedged"] / counts["pieces"],
        "kb_a_row": counts["bytes"] / counts["rows"] / 1000,
        "kb_down_a_row": counts["call bytes"] / counts["rows"] / 1000,
        "frames_a_row": 2 * counts["calls"] / counts["rows"],
        "us_a_row": world.cpu_s / counts["rows"] * 1e6,
        "unit_s": chats.health.unit_s,
        "idle_gap_s": scenario.model.layers * (chats.health.reply_s + ENGINE_S),
        "fullness": chats.health.fullness,
        "capacity_over_bound": chats.health.rows_per_s / bound,
    }
    for name in "gap", "check", "short prompt":
        p50, p99 = np.quantile(chats.took[name] or [np.nan], [0.5, 0.99])
        found |= {f"{name.replace(' ', '_')}_p50_s": p50, f"{name.replace(' ', '_')}_p99_s": p99}
    for key, size_bytes in sorted((key, size) for key, size in counts.items() if isinstance(key, tuple)):
        found[f"{key[0]}_{('sums', 'proofs', 'both')[key[1] - 1]}"] = size_bytes / uplinks[key[0]]
    return {name: round(float(value), 3) for name, value in found.items()}


def run(scenario, rules, make_policy, seconds, even=False, market_s=0.0):
    random.seed(scenario.seed)
    with tempfile.TemporaryDirectory() as folder:
        model = Model.open(make_versions(scenario, Path(folder))[0])
        world = World(scenario, model, rules, make_policy)
        chats = Chats(world, scenario, model)
    if market_s:
        world.open_market(model)
    devices = gather_devices(world, scenario, defaultdict(lambda: 1) if even else chats.demand)
    world.run(WARM_UP_S * (2 if market_s else 1))
    placed = world.downloads
    for kind in scenario.chats:
        for _ in range(kind.sessions):
            world.at(world.now + world.rng.uniform(0, seconds / 2), chats.resume, chats.session(kind))
    world.run(world.now + seconds * 2 / 3 + market_s)
    settled = world.downloads
    world.counts, world.cpu_s, chats.took = Counter(), 0.0, defaultdict(list)
    for event in [event for event in scenario.events if isinstance(event, DeviceEvent)][:1]:
        world.at(world.now + seconds / 3, inflict, world, devices, event, seconds / 4)
    world.run(world.now + seconds)
    moves = {"moves_before": settled - placed, "moves": world.downloads - settled} if market_s else {}
    return figures(world, chats, scenario, devices, seconds) | moves, devices


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", help="a file, or a seed of the family")
    parser.add_argument("--load", type=float, default=0.5, help="for a seed: demand, as a share of the bound")
    parser.add_argument("--seed", type=int, help="for a file: in place of its own")
    parser.add_argument("--seconds", type=float, default=24)
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=NUMBER")
    parser.add_argument("--even", action="store_true", help="place slices as if nothing were known of demand")
    parser.add_argument(
        "--market",
        type=float,
        default=0,
        metavar="SECONDS",
        help="the real market places slices, and has so long to follow the load",
    )
    parser.add_argument("--policy", default="shoal.dispatch.planning.policy:Policy")
    options = parser.parse_args()
    if options.scenario.isdigit():
        scenario = msgspec.convert(draw_scenario(int(options.scenario), options.load), Scenario)
    else:
        scenario = load_scenario(Path(options.scenario))
        scenario = msgspec.structs.replace(scenario, seed=options.seed or scenario.seed)
    rules = Rules(**{name: json.loads(value) for name, value in (rule.split("=") for rule in options.rule)})
    policy = pkgutil.resolve_name(options.policy)
    found, _ = run(scenario, rules, policy, options.seconds, options.even, options.market)
    print(json.dumps(found))


if __name__ == "__main__":
    main()
