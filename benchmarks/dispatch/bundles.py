"""What a reply's bundle takes at one layer's devices, under a fixed load. It is in virtual time.

    python -m benchmarks.dispatch.bundles scenarios/real-chat-small.toml --replies 0.3 --prompts 0.7
    python -m benchmarks.dispatch.bundles 7 --hops-ms 2 --crowded --rule queue_weight=1

A number is a seed of the family. Bundles of a token and its drafts come at random, whatever the last ones
took, so that two planners meet the same load. Loads are shares of the scenario's bound.
"""

import argparse
import json
import random
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.dispatch.one_layer import BUNDLE_ROWS, PREFILL_UNITS, WARM_UP_S, Chats
from benchmarks.dispatch.one_layer_fleet import Emulated, World, gather_devices
from benchmarks.engine.scheduler import read_scenario
from shoal.dispatch.planning.calls import REPLY
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.lab.bench.models import make_versions
from shoal.lab.bound import bound_tokens_per_s
from shoal.model.format import Model
from shoal.wire.row_messages import Priority

DRAFTED_ROWS = 1, 2, 3, 3, 3, 4, 4, 4, 4, 5  # Their mean is the main job's.
SETTLING_S = 2.0


class Counting(Policy):
    def _send_sums(self, calls, purpose, now, hedged=None):
        self.world.counts["reply calls"] += len(calls) * (purpose is REPLY)
        super()._send_sums(calls, purpose, now, hedged)


class Load(Chats):
    """Prompts that find the engines' window full are left out."""

    def replies(self, rows_per_s, sizes, together, rng):
        since = self.world.now
        for _ in range(together):
            self._ask(Priority.REPLY, rng.choice(sizes), 0, lambda: self._note("bundle", since))
        wait_s = rng.expovariate(rows_per_s / np.mean(sizes) / together)
        self.world.at(since + wait_s, self.replies, rows_per_s, sizes, together, rng)

    def prompts(self, rows_per_s, rng):
        since, health = self.world.now, self.health

        def on_answer():
            self._in_flight -= BUNDLE_ROWS
            self._note("prompt", since)

        if self._in_flight < PREFILL_UNITS * health.unit_s * health.rows_per_s:
            self._in_flight += BUNDLE_ROWS
            self._ask(Priority.PROMPT, BUNDLE_ROWS, 200, on_answer)
        self.world.at(since + rng.expovariate(rows_per_s / BUNDLE_ROWS), self.prompts, rows_per_s, rng)

    def _note(self, name, since):
        self.took[name].append(self.world.now - since)


def delay(world, device, mean_s):
    """Each call and each result waits a random time for a busy process, and keeps its place."""
    receive, deliver, last = device._receive, device._deliver, {}

    def later(action, frame):
        last[action] = max(last.get(action, 0.0), world.now + world.rng.expovariate(1 / mean_s))
        world.at(last[action], action, frame)

    device._receive = lambda frame: later(receive, frame)
    if mean_s:
        device._deliver = lambda frame: later(deliver, frame)


def run(scenario, rules, options):
    random.seed(scenario.seed)
    with tempfile.TemporaryDirectory() as folder:
        model = Model.open(make_versions(scenario, Path(folder))[0])
        world = Counting.world = World(scenario, model, rules, Counting)
        load = Load(world, scenario, model)
    Emulated.row_by_row = not options.whole
    devices = gather_devices(world, scenario, load.demand)
    for device in devices if options.hops_ms else ():
        delay(world, device, options.hops_ms / 2000)
    world.run(WARM_UP_S)
    bound = bound_tokens_per_s(scenario.model, scenario.devices)
    sizes = [options.rows] if options.rows else DRAFTED_ROWS
    load.replies(options.replies * bound, sizes, options.together, scenario.stream("r"))
    if options.prompts:
        load.prompts(options.prompts * bound, scenario.stream("p"))
    world.run(world.now + SETTLING_S)
    world.counts, world.cpu_s, load.took = Counter(), 0.0, defaultdict(list)
    world.run(world.now + options.seconds)
    counts, took = world.counts, {name: 1000 * np.array(each) for name, each in load.took.items()}
    found = {
        "bundle_ms": took["bundle"].mean(),
        "bundle_p99_ms": np.quantile(took["bundle"], 0.99),
        "calls_a_bundle": counts["reply calls"] / len(took["bundle"]),
        "check_ms": took["check"].mean(),
        "check_p99_ms": np.quantile(took["check"], 0.99),
        "prompt_ms": np.mean(took.get("prompt", 0.0)),
        "rows_per_s": counts["rows"] / options.seconds,
        "calls_per_s": counts["calls"] / options.seconds,
        "us_a_row": world.cpu_s / counts["rows"] * 1e6,
    }
    return {name: round(float(value), 2) for name, value in found.items()}, world, devices


def read_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", help="a file, or a seed of the family")
    parser.add_argument("--seed", type=int, help="for a file: in place of its own")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--replies", type=float, default=0.5, help="their rows, drafts included")
    parser.add_argument("--prompts", type=float, default=0.8)
    parser.add_argument("--rows", type=int, help="in every bundle, in place of 1 to 5")
    parser.add_argument(
        "--hops-ms", type=float, default=0, help="the mean of a call's and its result's waits"
    )
    parser.add_argument("--together", type=int, default=1, help="so many bundles come in one tick")
    parser.add_argument("--crowded", action="store_true", help="plan as on a crowded network")
    parser.add_argument("--whole", action="store_true", help="devices send no early sums, as those of 0.4.0")
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=NUMBER")
    return parser.parse_args(arguments)


def play(options):
    rules = Rules(**{name: json.loads(value) for name, value in (rule.split("=") for rule in options.rule)})
    scenario = read_scenario(options.scenario, seed=options.seed)
    return run(scenario, rules.under_load(float(options.crowded), 0.0), options)


if __name__ == "__main__":
    print(json.dumps(play(read_options())[0]))
