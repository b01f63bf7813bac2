"""Rows that the CPU has computed on the model's own weights. No proof would catch a wrong trunk."""

import itertools

import numpy as np

from shoal.model.trunk.arena import DRAFT_HEAD, FOLLOW_ITSELF, FOLLOW_MODEL, HEAD, ORDER, Arena, Order
from shoal.model.trunk.backend import on_cpu
from shoal.model.trunk.client import PagePool, PooledCache
from shoal.model.trunk.forward import BareTrunk
from shoal.model.trunk.gpu.program import depths_at
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.model.trunk.noise import float_noise, shuffled

KNOWN_ROWS = 8  # They end a short chat, on both sides of a page's end. One row misses some wrong weights.
KNOWN_ARENA, KNOWN_PAGES = -1, 4  # The module's own rows are another chat, since they rewrite its KV.


class KnownRows:
    def __init__(self, trunk: BareTrunk) -> None:
        self._shape = shape = trunk.weights.architecture
        self.arena = arena = Arena(shape, KNOWN_PAGES)
        self.stages = [
            *range(shape.layers),
            HEAD,
            *[FOLLOW_MODEL, DRAFT_HEAD, FOLLOW_ITSELF] * shape.draft_layers,
        ]
        self.slots = self._tokens = tokens = min(PAGE_TOKENS + KNOWN_ROWS // 2, shape.context)
        self._cpu, self._pool = on_cpu(trunk), PagePool(arena)
        self._cpu.attach(0, arena)
        arena.tables[:2, : (tokens - 1) // PAGE_TOKENS + 1] = [
            [self._pool.take() for _ in range(0, tokens, PAGE_TOKENS)] for _ in range(2)
        ]
        arena.tokens[:tokens] = np.resize(shuffled("known rows", shape.vocab), tokens)
        layers = [*trunk.weights.layers, *([trunk.module.layer] if trunk.module else [])]
        scales = [abs(layer.routing.experts_scale).max() or 1 for layer in layers if layer.routing]
        self._turns = {}
        for stage in self.stages:
            before = stage - 1 if stage >= 0 else shape.layers - (stage in (HEAD, FOLLOW_MODEL))
            # As large as the hidden state, so that neither drowns the other.
            expert_output = float_noise(f"known {stage}", tokens, shape.hidden) / scales[before]
            arena.expert_output[:tokens] = expert_output.view(np.uint8)
            self._turns[stage] = itertools.cycle(self._compute(stage))
        del self._cpu  # With it go the host's weights.

    def next_row(self, stage: int) -> tuple[Order, bytes]:
        """With what `Lane.result` must give for it."""
        return next(self._turns[stage])

    def _compute(self, stage: int) -> list[tuple[Order, bytes]]:
        """The known rows' inputs are kept in slots of their own."""
        arena, first, known = self.arena, int(stage == FOLLOW_ITSELF), []
        positions = range(self._tokens)[-KNOWN_ROWS:]
        if positions.start and depths_at(self._shape, stage):
            self._cpu.run(ORDER.pack(0, stage, first, 0, positions.start, 0, 0, 0))
        for part in (arena.tokens, arena.hidden, arena.expert_output):
            part[self.slots : self.slots + len(positions)] = part[positions.start : positions.stop]
        if stage >= 0:  # One reading of the weights serves them all.
            self._cpu.run(ORDER.pack(0, stage, first, positions.start, len(positions), positions.start, 0, 0))
        for slot, position in enumerate(positions, self.slots):
            if stage < 0:
                self._cpu.run(ORDER.pack(0, stage, first, position, 1, position, 0, 0))
            order = Order(KNOWN_ARENA, stage, first, slot, 1, position, 0, 0)
            known.append((order, self._result(order)))
        self.slots += len(positions)
        return known

    def _result(self, order: Order) -> bytes:
        arena, at, depths = self.arena, order.position, depths_at(self._shape, order.stage)
        if not depths:
            return arena.logits[:1].tobytes()
        cache = PooledCache(self._shape, arena, self._pool)
        cache.pages.extend(arena.tables[order.first, : at // PAGE_TOKENS + 1])
        parts = [arena.routed[at], arena.hidden[at].view(np.int32).sum(dtype=np.int64)]
        for keys, _, scales in (cache.read(depth, at + 1) for depth in depths):
            parts += keys[at], scales[at]
        return b"".join(part.tobytes() for part in parts)
