"""An engine before a stand-in dispatcher, which answers in any order and may lie ahead of a check."""

import random

import numpy as np

from shoal.engine.engine import Engine
from shoal.engine.routes import Peer
from shoal.model.reference import run_experts
from shoal.model.trunk.forward import Trunk
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import Mixed, Rows, Verdict
from tests.promises.toys import LAYERS, TOP_K, toy, weights


class Fleet:
    def __init__(self, seed=0, kv_bytes=1 << 30, lies=0.0, lie=1.0):
        self.rng, self.now, self.rows_asked = random.Random(seed), 0.0, 0
        self.owed = {}  # By job: the rows, or the verdict that is to follow their answer.
        self._lies, self._lie = lies, np.float32(lie)
        self._models = {model.version: model for model in (toy(), toy(1))}
        self._peer, self.engine = Peer(self._take), Engine(kv_bytes)
        self.engine.models = {key: (model.manifest, Trunk(model)) for key, model in self._models.items()}
        self.engine.routes.follow([Cell(layer, ("d",)) for layer in range(LAYERS)])
        self.engine.routes.peers["d"] = self._peer

    def start(self, reply):
        return reply.start_on(self.engine, self.now)

    def turn(self):
        """Answers a random few of the jobs, and lets the engine take them as one batch."""
        self.now += 0.01
        for job in self.rng.sample(list(self.owed), self.rng.randint(0, len(self.owed))):
            if owed := self.owed.pop(job, None):
                self._answer(owed)
        self.engine.scheduler.step(self.now)
        if self.rng.random() < 0.05:
            self.engine.review(self.now)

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

    def _take(self, message):
        if isinstance(message, Rows):
            self.owed[message.job] = message
        elif self.rng.random() < 0.5:  # Otherwise the answer was already on its way.
            self.owed.pop(message.job, None)

    def _answer(self, owed):
        experts = self.engine.scheduler.experts
        if isinstance(owed, Verdict):
            experts.on_verdict(self._peer, owed, self.now)
            return
        ahead = owed.may_run_ahead and self.rng.random() < 0.7
        right = not ahead or self.rng.random() >= self._lies
        model = self._models[owed.version]
        slices = tuple(weights(model)[info.hash] for info in model.manifest.slices[owed.cell])
        mixed = run_experts(slices, model.manifest.floors[owed.cell], owed.rows, TOP_K)
        self.rows_asked += len(mixed) // (4 * slices[0].hidden)
        if not right:
            mixed = (np.frombuffer(mixed, np.float32) + self._lie).tobytes()
        if ahead:
            self.owed[owed.job] = Verdict(owed.job, right)
        experts.on_mixed(self._peer, Mixed(owed.job, not ahead, mixed), self.now)
