"""A device that reaches only a part of the cluster finds that part within one round of tries."""

import contextlib
import random
from unittest.mock import AsyncMock, Mock

from shoal.model.experts.expert import compute
from shoal.worker.core import Worker
from shoal.worker.machine import Machine

URLS = [f"http://127.0.0.1:{port}" for port in range(9000, 9012)]


async def test_no_coordinator_is_asked_twice_before_each_was_asked_once(monkeypatch):
    monkeypatch.setattr("shoal.worker.machine.get_json", asking := AsyncMock(side_effect=TimeoutError))
    host = Machine(URLS, Mock(), Mock(), compute, Mock())
    for _ in 2 * URLS:
        with contextlib.suppress(OSError):
            await host.find_dispatchers()
    asked = [call.args[1].removesuffix("/v1/directory") for call in asking.call_args_list]
    assert sorted(asked[: len(URLS)]) == sorted(asked[len(URLS) :]) == URLS


async def test_no_dispatcher_is_dialled_twice_before_each_was_dialled_once():
    worker = Worker(Mock(find_dispatchers=AsyncMock(return_value=URLS)), Mock(), 1, rng=random.Random(0))
    worker._dial = (dialled := []).append
    for _ in URLS:
        await worker._look_around()
    assert sorted(dialled) == URLS
