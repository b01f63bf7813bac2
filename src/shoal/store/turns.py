"""A queue in which calls are served in order of arrival, and those that wait together go together."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

Q = TypeVar("Q")
A = TypeVar("A")


class Turns(Generic[Q, A]):
    """`serve` answers a batch of questions, in their order. Up to `slots` batches are served at once.

    Nobody waits for a batch to fill. A caller that leaves before its turn costs nothing, and one that
    leaves later frees no slot, since the work goes on. If `stoppable`, it stops once no caller is left.
    """

    def __init__(
        self, serve: Callable[[list[Q]], Awaitable[list[A]]], slots: int, stoppable: bool = False
    ) -> None:
        self._serve, self._max_slots, self._stoppable = serve, slots, stoppable
        self._waiting: dict[asyncio.Future[A], tuple[Q, float]] = {}
        self._slots: set[asyncio.Task[None]] = set()
        self._callers = 0

    async def ask(self, question: Q, share: float = 1.0) -> A:
        """`share` is how much of a batch the question fills."""
        answer: asyncio.Future[A] = asyncio.get_running_loop().create_future()
        self._waiting[answer] = question, share
        self._callers += 1
        if len(self._slots) < self._max_slots:
            self._slots.add(asyncio.create_task(self._drain()))
        try:
            return await answer
        finally:
            self._waiting.pop(answer, None)
            self._callers -= 1
            while self._stoppable and self._slots and not self._callers:
                self._slots.pop().cancel()

    async def _drain(self) -> None:
        slot = asyncio.current_task()
        try:
            while self._waiting:
                await self._answer(self._next_batch())
        finally:
            self._slots -= {slot}

    def _next_batch(self) -> dict[asyncio.Future[A], Q]:
        batch: dict[asyncio.Future[A], Q] = {}
        filled = 0.0
        for answer, (question, share) in self._waiting.items():
            filled += share
            if batch and filled > 1:
                break
            batch[answer] = question
        for answer in batch:
            del self._waiting[answer]
        return batch

    async def _answer(self, batch: dict[asyncio.Future[A], Q]) -> None:
        try:
            for answer, value in zip(batch, await self._serve(list(batch.values())), strict=True):
                if not answer.done():
                    answer.set_result(value)
        except Exception as error:
            for answer in batch:
                if not answer.done():
                    answer.set_exception(error)
