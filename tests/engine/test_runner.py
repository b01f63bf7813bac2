"""A long batch leaves the event loop free, and one that fails or hangs ends the engine, not its chats."""

import asyncio
import threading
from types import SimpleNamespace

from shoal.engine.rules import HUNG_S, Rules
from shoal.engine.run.batch import Batch
from shoal.engine.run.cpu import CpuRunner
from shoal.engine.service import EngineService
from shoal.wire import peers
from shoal.wire.cluster_map import Process


def batch_of(run, expected_s=0.01):
    version = SimpleNamespace(trunk=SimpleNamespace(backend=SimpleNamespace(run=run)))
    return Batch(True, version, b"an order", 1.0, expected_s)


async def test_only_a_tiny_batch_runs_on_the_event_loop():
    done, threads = asyncio.Queue(), []
    runner = CpuRunner("test", done.put_nowait, None)
    service = SimpleNamespace(_engine=SimpleNamespace(update=lambda batch, now: done.put_nowait(batch)))
    for expected_s in 0.0001, 0.01:
        EngineService._run(
            service,
            batch_of(lambda orders: threads.append(threading.current_thread()), expected_s),
            runner,
            0.001,
        )
        assert runner.is_free == (expected_s < 0.001)
        await done.get()
        assert (threads.pop() is threading.current_thread()) == (expected_s < 0.001)


async def test_a_batch_that_fails_in_its_thread_is_a_crash():
    crashes = asyncio.Queue()
    CpuRunner("test", None, crashes.put_nowait).run(batch_of(lambda orders: 1 / 0))
    assert isinstance(await crashes.get(), ZeroDivisionError)


async def test_a_batch_that_hangs_is_a_crash():
    crashes, let_go, done = [], threading.Event(), asyncio.Event()
    runner = CpuRunner("test", lambda batch: done.set(), crashes.append)
    runner.run(batch_of(lambda orders: let_go.wait()))
    runner.tick(HUNG_S)
    assert not crashes
    runner.tick(2)
    assert isinstance(crashes[0], TimeoutError)
    let_go.set()
    await done.wait()


async def test_a_dispatchers_frame_that_fails_is_a_crash(monkeypatch):
    """Its bundle is closed by then, so to drop only the link would leave its chat hanging."""
    monkeypatch.setattr(peers, "Dialer", lambda host, port, security, kind, take, on_open, *rest: on_open)
    role = SimpleNamespace(settings=SimpleNamespace(kv_cache_bytes=1 << 20, engine_threads=1), security=None)
    service, link = EngineService(role, Rules(), None), SimpleNamespace()
    monkeypatch.setattr(service._engine, "on_dispatcher", lambda name, link: lambda messages, now: 1 / 0)
    service._dial_dispatcher(Process("c0/dispatcher-0", "c0", "", 0))(link)
    link.on_frame([])
    assert isinstance(service._crash, ZeroDivisionError)
