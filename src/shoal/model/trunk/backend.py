"""Carries out orders. A narrow trunk's backend runs in its engine, a wide one's in the trunk's process."""

import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.trunk.arena import DRAFT_HEAD, FOLLOW_MODEL, HEAD, NO_PAGE, Arena, Order, each_order
from shoal.model.trunk.forward import BareTrunk
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache
from shoal.model.trunk.multi_token import DraftStep
from shoal.model.trunk.native import NativeTrunk, views_of
from shoal.model.trunk.spec import Last


class Backend(Protocol):
    most_pages: int | None  # That running chats may have in all, if it keeps copies in a memory of its own.
    most_rows: int  # That are worth putting into one batch.

    def attach(self, number: int, arena: Arena) -> None: ...

    def detach(self, number: int) -> None:
        """No batch that runs has an order of that arena."""

    def run(self, orders: bytes) -> None:
        """Returns once all results are in their arenas, KV included. Two threads may be in it at once.

        Orders that are open together never write the same place, and none needs another's results. One
        whose pass has been abandoned may find any page's bytes before its own positions.
        """

    def busy_s(self) -> float:
        """A clock that runs at full speed only while the backend could do no more."""


class StepBackend:
    """For any trunk: it makes a step of each order."""

    most_pages: int | None = None
    most_rows = 64

    def __init__(self, trunk: BareTrunk, threads: int = 1) -> None:
        self._trunk, self._threads = trunk, threads
        self._arenas: dict[int, Arena] = {}

    def attach(self, number: int, arena: Arena) -> None:
        self._arenas[number] = arena

    def detach(self, number: int) -> None:
        del self._arenas[number]

    def busy_s(self) -> float:
        return time.process_time() / self._threads

    def run(self, orders: bytes) -> None:
        self._advance([order for order in each_order(orders) if order.stage >= 0])
        if heads := [order for order in each_order(orders) if order.stage == HEAD]:
            self._score(heads, self._trunk.logits)
        self._run_module(orders)

    def _advance(self, orders: list[Order]) -> None:
        steps = []
        for order in orders:
            hidden, expert_output = self._inputs(order)
            if not order.stage:
                hidden[:] = self._trunk.embed(self._tokens(order))
            cache = self._cache(order)
            steps.append((cache, hidden, order.position, order.stage, expert_output if order.stage else None))
        for order, rows in zip(orders, self._trunk.advance(steps) if steps else (), strict=True):
            self._put_routed(order, rows)

    def _run_module(self, orders: bytes) -> None:
        by_stage = defaultdict[int, list[Order]](list)
        for order in each_order(orders):
            if order.stage < HEAD:
                by_stage[order.stage].append(order)
        module = self._trunk.multi_token
        for stage, some in by_stage.items():
            assert module
            if stage == DRAFT_HEAD:
                self._score(some, module.logits)
            else:
                self._follow(some, module.follow_model if stage == FOLLOW_MODEL else module.follow_itself)

    def _score(self, orders: list[Order], head: Callable[[Sequence[Last]], Floats]) -> None:
        logits, done = head([self._inputs(order) for order in orders]), 0
        for order in orders:
            target = self._arenas[order.arena].logits
            target[order.logits : order.logits + order.rows] = logits[done : done + order.rows]
            done += order.rows

    def _follow(
        self, orders: list[Order], follow: Callable[[list[DraftStep]], list[tuple[Floats, bytes]]]
    ) -> None:
        steps = [
            DraftStep(self._cache(order), order.position, *self._inputs(order), self._tokens(order))
            for order in orders
        ]
        for order, step, (hidden, rows) in zip(orders, steps, follow(steps), strict=True):
            step.hidden[-1] = hidden[-1]
            self._put_routed(order, rows)

    def _inputs(self, order: Order) -> tuple[Floats, bytes]:
        arena, slots = self._arenas[order.arena], slice(order.slot, order.slot + order.rows)
        return arena.hidden[slots], arena.expert_output[slots].tobytes()

    def _tokens(self, order: Order) -> list[int]:
        tokens: list[int] = self._arenas[order.arena].tokens[order.slot : order.slot + order.rows].tolist()
        return tokens

    def _put_routed(self, order: Order, rows: bytes) -> None:
        routed = np.frombuffer(rows, np.uint8).reshape(order.rows, -1)
        self._arenas[order.arena].routed[order.slot : order.slot + order.rows] = routed

    def _cache(self, order: Order) -> KVCache:
        arena, cache = self._arenas[order.arena], self._trunk.new_cache()
        numbers = arena.tables[order.first, : -(-(order.position + order.rows) // PAGE_TOKENS)]
        if NO_PAGE in numbers:
            raise BadInput("an order's rows must fit its chat's pages")
        cache.pages = list[Any](arena.pages[page].data for page in numbers.tolist())
        return cache


class NativeBackend(StepBackend):
    """The C kernels read the orders of layers and the head themselves, so those cost no Python."""

    def __init__(self, trunk: BareTrunk, kernels: NativeTrunk, threads: int) -> None:
        super().__init__(trunk, threads)
        self._run_orders = kernels.run_orders
        self._views: dict[int, tuple[memoryview, ...]] = {}

    def attach(self, number: int, arena: Arena) -> None:
        super().attach(number, arena)
        self._views[number] = views_of(arena)

    def detach(self, number: int) -> None:
        super().detach(number)
        del self._views[number]

    def run(self, orders: bytes) -> None:
        if self._run_orders(self._views, orders):
            self._run_module(orders)


def on_cpu(trunk: BareTrunk, threads: int = 1) -> Backend:
    kernels = trunk.kernels
    return NativeBackend(trunk, kernels, threads) if isinstance(kernels, NativeTrunk) else StepBackend(trunk)
