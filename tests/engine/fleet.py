"""An engine before a stand-in dispatcher, which answers in any order and may lie ahead of a check.

Batches are committed at any later turn, as they are when threads run them.
"""

import random

from shoal.engine.rules import TICK_S
from shoal.model.experts.expert import compute
from shoal.model.experts.packing import SUM_BITS, pack, split, unpack
from shoal.model.experts.work import SUMS, Work, encode_work, read_rows
from shoal.wire.chat_messages import Watch
from shoal.wire.cluster_map import Cell, layer_of
from shoal.wire.row_messages import CellHealth, Drop, ExpertOutput, Health, Keep, Rows, Stuck, Verdict
from tests.engine.hosting import Link, commit, make_engine, step
from tests.promises.toys import HIDDEN, toy, weights

TURN_S = 0.01


class Fleet:
    def __init__(self, seed=0, kv_bytes=1 << 30, lies=0.0, lie=1, drafter=None, models=(), **rules):
        self.rng, self.now, self.rows_asked = random.Random(seed), 0.0, 0
        self.owed = {}  # By bundle: the rows, or the row that was a lie in the answer that went ahead.
        self.asked, self.deferred = [], []
        self.health = {"reply_s": 0.01, "unit_s": 0.01, "rows_per_s": 10_000.0}
        self.rows_a_turn, self.judges, self.busy = float("inf"), True, 0.0
        self._lies, self._lie = lies, lie
        self._models = {model.version: model for model in models or (toy(), toy(1))}
        shape = next(iter(self._models.values())).manifest.architecture
        self.cells = [Cell(layer, ("d",), layer >= shape.layers) for layer in range(shape.served_layers)]
        self.unheld, self.silent = set(), set()  # Layers that have no holder, and those that never answer.
        self._out = {}  # The batches that are running, by whether they are urgent.
        self.stalled = None  # A batch that never ends.
        self._turns = 0
        self.engine = make_engine(self._models.values(), kv_bytes, drafter, **rules)
        self.follow(self._models)
        self._link = Link(self._take)
        self.engine.on_dispatcher("d", self._link)
        self.tick()
        self.tick()

    def follow(self, versions):
        self.engine.follow(set(versions), self.cells, 1, self.now)

    def metric(self, name):
        return self.engine.metrics()[name]

    def start(self, reply):
        reply.clock = lambda: self.now
        return reply.start_on(self.engine, self.now)

    def tick(self):
        cells = [CellHealth(at, int(at not in self.unheld), **self.health) for at in range(len(self.cells))]
        self.engine.handle(self._link, Health(cells), self.now)
        self.engine.tick(self.now, self.busy)

    def pass_time(self, seconds):
        """While nothing is computed."""
        self.now += seconds
        self.tick()
        self.tick()

    def turn(self):
        self.now += TURN_S
        self._turns += 1
        left_at = self.rows_asked + self.rows_a_turn
        for bundle in self.rng.sample(list(self.owed), self.rng.randint(0, len(self.owed))):
            is_due = self.rows_asked < left_at if isinstance(self.owed.get(bundle), Rows) else self.judges
            if bundle in self.owed and is_due:
                self._answer(bundle, self.owed.pop(bundle))
        while self.deferred and self.rng.random() < 0.4:
            self.deferred.pop(self.rng.randrange(len(self.deferred)))()
        self._compute()
        if self._turns % round(TICK_S / TURN_S) == 0:
            self.tick()

    def run(self, seconds):
        for _ in range(round(seconds / TURN_S)):
            self.turn()

    def run_until(self, holds):
        for _ in range(100_000):
            if holds():
                return
            self.turn()
        raise AssertionError("the engine is stuck")

    def finish(self, *replies):
        self.run_until(lambda: all(reply.done for reply in replies))
        for reply in replies:
            reply.assert_exact()
        return replies[0]

    def _compute(self):
        engine = self.engine
        for is_urgent in self.rng.sample([True, False], 2):
            if self._out.get(is_urgent, self.stalled) is not self.stalled and self.rng.random() < 0.7:
                commit(engine, self._out.pop(is_urgent), self.now)
        if not self._out and self.rng.random() < 0.7:
            step(engine, self.now)
            return
        for is_urgent in {True, False} - self._out.keys():
            if batch := engine.schedule(is_urgent, self.now):
                self._out[is_urgent] = batch
        engine.release(self.now)

    def _take(self, message):
        if isinstance(message, Rows):
            self.owed[message.bundle] = message
            self.asked.append(message)
        elif self.rng.random() < 0.5:  # Otherwise the answer was already on its way.
            if isinstance(message, Drop):
                self.owed.pop(message.bundle, None)
            elif isinstance(message, Keep) and (self.owed.get(message.bundle) or 0) >= message.rows:
                self.owed[message.bundle] = None

    def _answer(self, bundle, owed):
        if not isinstance(owed, Rows):
            self.engine.handle(self._link, Verdict(bundle, owed is None), self.now)
            return
        model, layer = self._models[owed.version], layer_of(owed.cell)
        if layer in self.silent:
            self.engine.handle(self._link, Stuck(bundle, f"layer {layer}"), self.now)
            return
        slices = tuple(weights(model)[info.hash] for info in model.manifest.slices[layer])
        work = Work(model.manifest.floors[layer], SUMS, read_rows(owed.rows, HIDDEN))
        rows = list(split(compute(slices, encode_work(work))[0], HIDDEN))
        self.rows_asked += len(rows)
        ahead = owed.may_run_ahead and self.rng.random() < 0.7
        if ahead:
            self.owed[bundle] = self.rng.randrange(len(rows)) if self.rng.random() < self._lies else None
            if self.owed[bundle] is not None:
                rows[self.owed[bundle]] = pack(unpack(rows[self.owed[bundle]], HIDDEN, SUM_BITS) + self._lie)
        self.engine.handle(self._link, ExpertOutput(bundle, not ahead, b"".join(rows)), self.now)


class Pair:
    """An engine and its mirror, with a link between them that delivers when it is told to."""

    def __init__(self, fleet=None, successor=None):
        self.fleet, self.successor = fleet or Fleet(), successor or Fleet()
        self.sent, self.in_flight, self._answers = [], [], []
        self.link, self._back = Link(self._send), Link(self._answers.append)
        self.fleet.engine.on_engine("successor", self.link)

    def start(self, reply):
        reply.mirror = "successor"
        return self.fleet.start(reply)

    def deliver(self):
        while self.in_flight:
            self.successor.engine.handle(self._back, self.in_flight.pop(0), self.successor.now)
        while self._answers:
            self.fleet.engine.handle(self.link, self._answers.pop(0), self.fleet.now)

    def copy(self):
        """Until the mirror has all that it will be sent."""
        for _ in range(4):
            self.fleet.tick()
            self.deliver()

    def run_to(self, reply, tokens):
        self.fleet.run_until(lambda: len(reply.tokens) >= tokens)
        self.copy()

    def take_over(self, reply):
        """Returns how many tokens the successor had to compute again."""
        self.successor.finish(self.successor.start(reply))
        return self.successor.metric("recomputed_tokens_total")

    def _send(self, copy):
        self.sent += [copy] * (not isinstance(copy, Watch))
        self.in_flight.append(copy)
