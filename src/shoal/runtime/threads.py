"""Threads for work that takes seconds at most. A role watches them, since its pulse proves only its loop."""

import contextlib
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

LOOK_S = 1.0

_pools: "weakref.WeakSet[WatchedThreads]" = weakref.WeakSet()


class WatchedThreads(ThreadPoolExecutor):
    def __init__(self, count: int, name: str, *, waits_s: float = 0.0) -> None:
        """`waits_s` is for how long a healthy task may wait for another process."""
        super().__init__(count, name)
        self.name, self._excused_looks = name, round(waits_s / LOOK_S)
        self._open: set[Future[Any]] = set()
        self._looks: dict[Future[Any], int] = {}
        self._probe: Future[None] | None = None
        _pools.add(self)

    def submit(self, work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future = super().submit(work, *args, **kwargs)
        self._open.add(future)
        future.add_done_callback(self._open.discard)
        return future

    def look(self) -> int:
        """For how many looks one task has run, or the probe has waited while none ran, beyond `waits_s`."""
        if self._probe is None or self._probe.done():
            with contextlib.suppress(RuntimeError):  # It has been shut down.
                self._probe = self.submit(lambda: None)
        tasks = self._open.copy()
        watched = {task for task in tasks if task.running()} or tasks & {self._probe}
        self._looks = {task: self._looks.get(task, -1) + 1 for task in watched}
        return max(0, max(self._looks.values(), default=0) - self._excused_looks)


def look_at_threads() -> tuple[int, str]:
    """The most looks for which any have stood still, and their name. A paused process counts none."""
    return max(((pool.look(), pool.name) for pool in list(_pools)), default=(0, ""))
