"""One layer in virtual time under the real ticker, where work takes time, and either end can be starved."""

import asyncio
import heapq
import random
from collections import Counter, deque
from math import inf
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.dispatch.one_layer import WARM_UP_S, Chats
from benchmarks.dispatch.one_layer_fleet import TIMER_S, World, gather_devices
from shoal.dispatch import clock
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.dispatch.ticker import Ticker
from shoal.lab.bench.models import make_versions
from shoal.lab.scenario import load_scenario
from shoal.model.experts.work import HEADER, SUMS
from shoal.model.format import Model
from shoal.wire import frames
from shoal.wire.row_messages import Priority

FIFTH = Path(__file__).parents[2] / "scenarios" / "fifth.toml"
LAYERS, OTHER_LAYERS_S = 12, 0.1
TURN_S, FRAME_S, CALL_S, PATH_S = 3e-5, 4e-5, 6e-5, 1e-4
SPELL_S = 0.01


class Process:
    """It does one thing at a time.

    While it is starved, it is stopped for that share of the time, in spells.
    """

    def __init__(self, rng):
        self.starvation, self._rng, self._running_s = 0.0, rng, 0.0

    def time_for(self, work_s):
        """How long so much work, or sleep, takes."""
        took_s = work_s
        self._running_s -= work_s * bool(self.starvation)
        while self._running_s < 0:
            took_s += self._rng.expovariate(1 / SPELL_S)
            self._running_s += self._rng.expovariate(self.starvation / (1 - self.starvation) / SPELL_S)
        return took_s


class Spell(NamedTuple):
    """Counts are for each bundle."""

    sum_calls: float
    hedges: float
    row_s: float
    slowest_row_s: float
    answers_per_s: float
    checks_per_s: float


class StarvedLayer(World):
    """It is the ticker's event loop too. All answers take one `path`, as through one congested router."""

    def __init__(self, folder, monkeypatch, sessions, seed=1, rows=1, others_s=OTHER_LAYERS_S):
        random.seed(seed)
        scenario = replace(load_scenario(FIFTH), seed=seed)
        groups = [replace(group, count=group.count // LAYERS // 2) for group in scenario.devices]
        scenario = replace(scenario, devices=groups, model=replace(scenario.model, layers=1))
        model = Model.open(make_versions(scenario, folder)[0])
        self._sockets, self._callbacks, self._timer = [], deque(), (inf, None)
        self.detour_s, self._bundle_rows, self._others_s = 0.0, rows, others_s
        self._path_free_at, self._rows_s, self._sent = 0.0, [], Counter()
        super().__init__(scenario, model, Rules(), Policy)
        self.own, self.path = Process(self.rng), Process(self.rng)
        monkeypatch.setattr(clock, "now", lambda: self.now)
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "get_running_loop", lambda: self)
            self._ticker = Ticker(self.dispatcher, Rules())
        self._chats = Chats(self, scenario, model)
        self.devices = gather_devices(self, scenario, self._chats.demand)
        for device in self.devices:
            device.send = self._charged(device.send)
        self.run(WARM_UP_S)
        for _ in range(sessions):
            self.at(self.now + self.rng.random(), self._ask)
        self.run(self.now + 3)

    def play(self, seconds):
        self._sent, self._rows_s, began_at = Counter(), [], self.now
        self._chats.took.clear()
        self.run(self.now + seconds)
        rows = len(self._rows_s)
        sum_calls, hedges = self._sent["sums"] / rows, self._sent["hedges"] / rows
        per_s = [count / (self.now - began_at) for count in (rows, len(self._chats.took["check"]))]
        return Spell(sum_calls, hedges, np.mean(self._rows_s), max(self._rows_s), *per_s)

    def run(self, until):
        while self.now < until:
            while not (self._callbacks or self._sockets or self._timer[0] <= self.now):
                self._spend(max(min(self._events[0][0], self._timer[0]) - self.now, 1e-9))
            self._spend(TURN_S)
            arrived, self._sockets = self._sockets, []
            for source, item in arrived:
                self._ticker.put(source, item)
                self._spend(FRAME_S)
            if self._timer[0] <= self.now:
                self._callbacks.append(self._timer[1])
                self._timer = inf, None
            for _ in range(len(self._callbacks)):
                self._callbacks.popleft()()

    def tell(self, link, message):
        self._sockets.append((link, message))

    def timed(self, on_frame, frame):
        self._path_free_at = max(self._path_free_at, self.now) + self.path.time_for(PATH_S)
        self.at(self._path_free_at + self.detour_s, self.tell, on_frame.__self__, frame)

    def create_future(self):
        def fail(error):
            raise error

        return SimpleNamespace(done=lambda: False, set_exception=fail)

    def call_soon(self, callback):
        self._callbacks.append(callback)
        return SimpleNamespace(cancel=lambda: None)

    def call_later(self, delay_s, callback):
        self._timer = self.now + max(delay_s, TIMER_S), callback
        return SimpleNamespace(cancel=lambda: None)

    def _ask(self):
        asked_at = self.now

        def on_answer():
            self._rows_s.append(self.now - asked_at)
            self.at(self.now + self._others_s * self.rng.uniform(0.5, 1.5), self._ask)

        self._chats._ask(Priority.REPLY, self._bundle_rows, 0, on_answer)

    def _charged(self, send):
        def charged(frame):
            if frame[0] == frames.CALL:
                _, flags, _, _, work = frames.unpack_call(frame)
                if flags & frames.HEDGE:
                    self._sent["hedges"] += 1
                elif HEADER.unpack_from(work)[3] & SUMS:
                    self._sent["sums"] += 1
                self._spend(CALL_S)
            send(frame)

        return charged

    def _spend(self, work_s):
        until = self.now + self.own.time_for(work_s)
        while self._events[0][0] <= until:
            due, _, action, arguments = heapq.heappop(self._events)
            self.now = max(self.now, due)
            action(*arguments)
        self.now = until
