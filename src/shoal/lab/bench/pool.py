"""Worker processes that end with their owner, however that ends."""

import asyncio
import contextlib
import multiprocessing
import os
import resource
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from shoal.process.supervisor import ENVIRONMENT

T = TypeVar("T")


class ProcessPool:
    """Starts a process for each call that finds none idle, up to `processes`."""

    def __init__(self, executor: ProcessPoolExecutor) -> None:
        self._executor = executor

    def run(self, function: Callable[..., T], *arguments: Any) -> "asyncio.Future[T]":
        return asyncio.wrap_future(self._executor.submit(function, *arguments))


@contextlib.contextmanager
def open_pool(processes: int) -> Iterator[ProcessPool]:
    os.environ.update(ENVIRONMENT)  # One thread a process, here as on the coordinators.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    context = multiprocessing.get_context("spawn")
    lifeline, owners_end = context.Pipe(duplex=False)
    with ProcessPoolExecutor(processes, context, _follow, (lifeline,)) as executor, owners_end:
        yield ProcessPool(executor)


def _follow(lifeline: Connection) -> None:
    def end_with_owner() -> None:
        lifeline.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=end_with_owner, daemon=True).start()
