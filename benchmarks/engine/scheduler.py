"""A scenario in virtual time: the real engine, before a real dispatcher with one layer's emulated devices.

    python -m benchmarks.engine.scheduler scenarios/drafted-tenth.toml --cpu 0.6
    python -m benchmarks.engine.scheduler scenarios/fifth.toml --batch 1000
    python -m benchmarks.engine.scheduler 7 --load 0.3 --bursts
    python -m benchmarks.engine.scheduler scenarios/real-chat-drafted-short.toml --link-ms 2 --hop-ms 3

A number is a seed of the family. The engine is one of as many as there are layers, and hears its own report
as the others'. Its rows of every layer go to the one dispatcher, which thus has a layer's load. The trunk
computes nothing, and takes no time. Figures are for the whole cluster.
"""

import argparse
import itertools
import json
import random
import tempfile
from concurrent.futures import Future
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.dispatch import one_layer_fleet
from benchmarks.dispatch.one_layer import WARM_UP_S, Chats
from benchmarks.dispatch.one_layer_fleet import gather_devices, inflict
from benchmarks.engine.busy_world import BusyWorld
from benchmarks.engine.chains import RIGHT, WRONG, ZEROS, idle_version
from benchmarks.engine.starved_layers import StarvedLayers
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules as DispatchRules
from shoal.engine.drafter import Guess
from shoal.engine.engine import Engine
from shoal.engine.rules import TICK_S, Rules
from shoal.lab.bench.models import make_versions
from shoal.lab.family import draw_scenario
from shoal.lab.fitted_guesses import guess_reply
from shoal.lab.guests.emulated_drafts import FittedGuesser
from shoal.lab.load.timing import SHORT_PROMPT_TOKENS, WINDOW_S
from shoal.lab.scenario import DeviceEvent, Scenario, load_scenario
from shoal.model.format import Model
from shoal.wire.chat_messages import Start, Token
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import ExpertOutput, Health, Rows
from tests.engine.hosting import Link, step

LINK_S = 0.0002  # Each way, between the engine and the dispatcher.
LONG_PROMPT_TOKENS = 1000
GAUGES = "fullness", "busy", "queue_ms", "drafts", "short_read_per_s", "long_read_per_s"


class Player:
    """The engine's host, its clients and its drafter."""

    def __init__(self, world, scenario, layer, rules):
        self.world, self.scenario, self.layers = world, scenario, scenario.model.layers
        self.zero, self.replies, self.gauges = WARM_UP_S + scenario.ramp_s, [], []
        self._layer, self._counts, self._streams, self._due_at = layer, {}, itertools.count(), np.inf
        self._busy = self._busy_s = 0.0
        self.link_s, self.starved = LINK_S, None
        self.work_tokens = []  # At each tick of the timed part.
        self._arrivals = {}  # By bundle, when one that is held up reaches the dispatcher.
        self.engine = Engine(1 << 40, rules, self if scenario.drafts else None)
        self._budget = self.engine._chats.scheduler.budget
        self.engine.add_version(idle_version(self.layers))
        self.engine.follow({""}, [Cell(at, ("d",)) for at in range(self.layers)], self.layers, 0.0)
        self._attach("d", world)
        self._others = [Link(None) for _ in range(self.layers - 1)]
        world.at(WARM_UP_S - 1, self._tick)

    def slot(self, kind, number, is_batch=False):
        rng = self.scenario.stream("seat", kind.name, number, is_batch)
        system = self.scenario.stream("system", kind.name).randbytes(kind.system_tokens)

        def turn():
            if kind.stop_s is not None and self.world.now - self.zero >= kind.stop_s:
                return
            prompt = list(rng.randbytes(kind.prompt_tokens.draw_count(rng)))
            tokens = kind.reply_tokens.draw_count(rng)
            times, key = [self.world.now - self.zero], b"%d" % next(self._streams)

            def hear(message):
                if isinstance(message, Token):
                    times.append(self.world.now - self.zero)
                    if len(times) > tokens and not is_batch:
                        self.world.at(self.world.now + kind.think_s.draw(rng), turn)

            self.replies.append((is_batch, len(prompt), times))
            start = Start(
                0, key, "", "", [*system, *prompt], 0, 0.0, 1.0, tokens, [], b"", None, is_batch=is_batch
            )
            self.engine.handle(Link(hear), start, self.world.now)
            self.step_at(self.world.now)

        return turn

    def open(self, request):
        if not (fit := self.scenario.drafts.fit):
            return self
        guesses = Future()
        guesses.set_result(guess_reply(fit, [RIGHT] * request.max_tokens, random.getrandbits(62)))
        return FittedGuesser(len(request.prompt), guesses)

    def close(self):
        pass

    def guess(self, tokens, most, bar, offer):
        chance = self.scenario.drafts.acceptance
        offer([Guess(RIGHT if random.random() < chance else WRONG, chance) for _ in range(most)])

    def _attach(self, name, world):
        back = Link(lambda message: world.at(world.now + self.link_s, self._hear, take, message))
        take = self.engine.on_dispatcher(name, Link(partial(self._ask, world, back)))

    def _ask(self, world, back, message):
        due_at = world.now + self.link_s
        if isinstance(message, Rows):
            self._counts[message.bundle] = count = len(message.rows)
            if self.starved and (wait_s := self.starved.wait_s(message.cell, count, message.priority)):
                self._arrivals[message.bundle] = due_at = due_at + wait_s
                message = replace(message, sent_at=0.0)
            rows = b"".join(random.choices(self._layer.rows, k=count))
            message = replace(message, version=self._layer.version, cell=0, rows=rows)
        else:
            due_at = max(due_at, self._arrivals.get(getattr(message, "bundle", None), 0.0))
        world.at(due_at, world.tell, back, message)

    def _hear(self, take, message):
        if isinstance(message, ExpertOutput):
            message.totals = ZEROS * self._counts[message.bundle]
        elif isinstance(message, Health) and message.cells:
            cell = replace(message.cells[0], busy=self._busy)
            message = Health([replace(cell, cell=at) for at in range(self.layers)])
            for each, rows in zip(
                message.cells, self.starved.queued_rows if self.starved else (), strict=False
            ):
                each.backlog_s += float(rows) / cell.rows_per_s
            if self.world.now > self.zero:
                drafts = self.engine.metrics()["drafts_a_pass"]
                short, long, _ = (each.spent_per_s * self.layers for each in self._budget.allowances.values())
                self.gauges.append((cell.fullness, cell.busy, 1000 * cell.queue_s, drafts, short, long))
        take([message], self.world.now)
        self.step_at(self.world.now)

    def step_at(self, due_at):
        if due_at < self._due_at:
            self._due_at = due_at
            self.world.at(due_at, self._step)

    def _step(self):
        if (now := self.world.now) == self._due_at:
            step(self.engine, now)
            self._due_at = np.inf
            self.step_at(max(min(self.engine.release(now), self.engine.prefill_due_at()), now) + LINK_S)

    def _tick(self):
        world = self.world
        self._busy, self._busy_s = (1 - TICK_S) * self._busy + world.busy_s - self._busy_s, world.busy_s
        if self.starved:
            self.starved.tick(world.now)
        self.engine.tick(world.now)
        load = self.engine.load()
        if world.now > self.zero:
            self.work_tokens.append(load.work_tokens)
        for other in self._others:
            self.engine.handle(other, load, world.now)
        self.step_at(world.now)
        world.at(world.now + TICK_S, self._tick)


def figures(player):
    seconds, chats = player.scenario.duration_s, [each[1:] for each in player.replies if not each[0]]
    ends = np.concatenate([times[2:] for _, times in chats])
    gaps = np.concatenate([np.diff(times[1:]) for _, times in chats])
    firsts = {True: [], False: []}
    for tokens, times in chats:
        if (first := [*times, seconds][1]) > 0:
            firsts[tokens <= SHORT_PROMPT_TOKENS].append(first - times[0])
    replied = sum(time > 0 for _, times in chats for time in times[1:])
    read = sum(tokens for tokens, times in chats if times[1:] > [0])
    batch = sum(n + len(times) - 1 for is_batch, n, times in player.replies if is_batch and times[1:])
    windows = [gaps[ends // WINDOW_S == at] for at in range(int(np.ceil(seconds / WINDOW_S)))]
    long = [len(times) for tokens, times in chats if tokens >= LONG_PROMPT_TOKENS]
    found = {
        "tokens_per_s": replied * player.layers // seconds,
        "work_per_s": (replied + read) * player.layers // seconds,
        "computed_per_s": (player.work_tokens[-1] - player.work_tokens[0]) * player.layers // seconds,
        "batch_per_s": batch * player.layers // seconds,
        "gap_p50_s": np.median(gaps[ends > 0]),
        "gap_p999_s": np.quantile(gaps[ends > 0], 0.999),
        "gap_p99_s": [np.quantile(window, 0.99) for window in windows if len(window)],
        "first_p50_p99_s": np.quantile(firsts[True] or [0], [0.5, 0.99]),
        "first_long_p99_s": np.quantile(firsts[False] or [0], 0.99),
        "long_unbegun_of": [long.count(1), len(long)],
        "refusals": player.engine.metrics()["refusals_total"],
        **dict(zip(GAUGES, np.mean(player.gauges, 0), strict=True)),
    }
    return {name: np.round(value, 3).tolist() for name, value in found.items()}


def read_scenario(name, load=0.5, bursts=False, seed=None):
    if name.isdigit():
        return msgspec.convert(draw_scenario(int(name), load, bursts), Scenario)
    return load_scenario(Path(name), seed=seed)


def set_up(scenario, rules, cpu):
    random.seed(scenario.seed)
    with tempfile.TemporaryDirectory() as folder:
        model = Model.open(make_versions(scenario, Path(folder))[0])
        world = BusyWorld(cpu, scenario, model, DispatchRules(), Policy)
        layer = Chats(world, scenario, model)
    devices = gather_devices(world, scenario, layer.demand)
    return world, devices, Player(world, scenario, layer, rules)


def run(scenario, rules, cpu, batch, link_s=LINK_S, starved=None):
    world, devices, player = set_up(scenario, rules, cpu)
    player.link_s, player.starved = link_s, starved
    for kind in scenario.chats:
        for slot in range(0, kind.sessions, player.layers):
            at_s = scenario.ramp_s * (slot / kind.sessions - 1) if kind.start_s is None else kind.start_s
            world.at(player.zero + at_s, player.slot(kind, slot))
    for slot in range(0, batch, player.layers):
        world.at(player.zero, player.slot(scenario.chats[0], slot, is_batch=True))
    for event in scenario.events:
        if isinstance(event, DeviceEvent):
            world.at(player.zero + event.at_s, inflict, world, devices, event, event.for_s)
    world.run(player.zero + scenario.duration_s)
    return figures(player)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", help="a file, or a seed of the family")
    parser.add_argument("--load", type=float, default=0.5, help="for a seed: demand, as a share of the bound")
    parser.add_argument("--bursts", action="store_true", help="for a seed: long prompts, and then a wave")
    parser.add_argument("--seed", type=int, help="for a file: in place of its own")
    parser.add_argument("--seconds", type=float, help="in place of the scenario's")
    parser.add_argument("--cpu", type=float, default=0.8, help="a dispatcher's costs, over those of 0.2.1")
    parser.add_argument("--batch", type=int, default=0, help="so many requests come as batch work")
    parser.add_argument("--ramp", type=float, help="seconds, in place of the scenario's")
    parser.add_argument("--link-ms", type=float, default=1000 * LINK_S, help="each way, to the dispatcher")
    parser.add_argument("--hop-ms", type=float, help="what the way from a device adds, on average")
    parser.add_argument("--starved", type=float, nargs=2, metavar=("ROWS_PER_S", "SPELL_S"), help="one layer")
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    scenario = read_scenario(options.scenario, options.load, options.bursts, options.seed)
    if options.seconds:
        events = [event for event in scenario.events if event.at_s < options.seconds]
        scenario = replace(scenario, duration_s=options.seconds, events=events)
    rules = Rules(**{name: json.loads(value) for name, value in (rule.split("=") for rule in options.rule)})
    scenario = replace(scenario, ramp_s=options.ramp or scenario.ramp_s)
    if options.hop_ms:
        one_layer_fleet.LOOP_LATENESS_S = options.hop_ms / 1000
    starved = options.starved and StarvedLayers(scenario.model.layers, *options.starved, scenario.seed)
    print(json.dumps(run(scenario, rules, options.cpu, options.batch, options.link_ms / 1000, starved)))


if __name__ == "__main__":
    main()
