"""A queue in which calls are served in order of arrival, and those that wait together go together."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

Q = TypeVar("Q")
A = TypeVar("A")


class Turns(Generic[Q, A]):
    """`serve` answers a batch of questions, in their order. Up to `lanes` batches are served at once.

    Nobody waits for a batch to fill. A caller that leaves before its turn costs nothing, and one that
    leaves later frees no lane, since the work goes on.
    """

    def __init__(self, serve: Callable[[list[Q]], Awaitable[list[A]]], lanes: int) -> None:
        self._serve, self._free_lanes = serve, lanes
        self._waiting: dict[asyncio.Future[A], tuple[Q, float]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def ask(self, question: Q, share: float = 1.0) -> A:
        """`share` is how much of a batch the question fills."""
        answer: asyncio.Future[A] = asyncio.get_running_loop().create_future()
        self._waiting[answer] = question, share
        if self._free_lanes:
            self._free_lanes -= 1
            task = asyncio.create_task(self._drain())
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        try:
            return await answer
        finally:
            self._waiting.pop(answer, None)

    async def _drain(self) -> None:
        try:
            while self._waiting:
                await self._answer(self._next_batch())
        finally:
            self._free_lanes += 1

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
