"""A long batch leaves the event loop free, and one that fails or hangs ends the engine, not its chats."""

import asyncio
import threading
from types import SimpleNamespace

from shoal.engine.run.batch import TrunkWork
from shoal.engine.run.cpu import HUNG_S, CpuRunner


def work_of(advance):
    return TrunkWork(SimpleNamespace(advance=advance), ["a step"], [])


async def test_only_a_tiny_batch_runs_on_the_event_loop():
    runner, done = CpuRunner("test", 0.001, None), asyncio.Queue()
    for expected_s in 0.0001, 0.01:
        runner.run(
            work_of(lambda steps: threading.current_thread()), expected_s, lambda *got: done.put_nowait(got)
        )
        assert runner.is_free == (expected_s < 0.001)
        results, _ = await done.get()
        assert (results.rows is threading.current_thread()) == (expected_s < 0.001)


async def test_a_batch_that_fails_in_its_thread_is_a_crash():
    crashes = asyncio.Queue()
    CpuRunner("test", 0, crashes.put_nowait).run(work_of(lambda steps: 1 / 0), 1.0, None)
    assert isinstance(await crashes.get(), ZeroDivisionError)


async def test_a_batch_that_hangs_is_a_crash():
    crashes, let_go, done = [], threading.Event(), asyncio.Event()
    runner = CpuRunner("test", 0, crashes.append)
    runner.run(work_of(lambda steps: let_go.wait()), 0.01, lambda *_: done.set())
    runner.tick(HUNG_S)
    assert not crashes
    runner.tick(2)
    assert isinstance(crashes[0], TimeoutError)
    let_go.set()
    await done.wait()
