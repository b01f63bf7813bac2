"""A real worker sends a row's sum while it computes the next."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import aiohttp
import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.experts.expert import compute
from shoal.model.experts.work import HEADER, encode_work, split_work
from shoal.wire import frames, sockets
from shoal.worker.machine import INLINE_WEIGHTS, MAX_UNSENT_FRAMES, Machine, Uplink, WebSocket
from tests.clusters import eventually
from tests.model.expert_cases import random_slices, random_work, wild_work


@pytest.mark.parametrize("seed", range(5))
def test_rows_apart_give_the_bytes_of_their_call(seed):
    slices = random_slices(rng := np.random.default_rng(seed), 64, 32)
    work = encode_work(wild_work(rng, slices, 9))
    apart = [compute(slices, each) for each in split_work(work, 64)]
    assert tuple(map(b"".join, zip(*apart, strict=True))) == compute(slices, work)


@pytest.mark.parametrize("cut", [1, 7, 60])
def test_a_work_that_is_cut_short_is_still_refused(cut):
    slices = random_slices(rng := np.random.default_rng(0), 64, 32)
    with pytest.raises(BadInput):
        compute(slices, split_work(encode_work(random_work(rng, slices, 3, 2))[:-cut], 64)[-1])


@pytest.mark.parametrize("weights", [INLINE_WEIGHTS // 2, INLINE_WEIGHTS * 2])
async def test_a_sum_reaches_the_dispatcher_before_the_next_row_is_done(weights):
    arrived, in_time, loop_thread = threading.Event(), [], threading.current_thread()

    def second_waits(slices, work):
        if work.endswith(b"2"):
            in_time.append(threading.current_thread() is not loop_thread and arrived.wait(60))
        return b"sum", b"proofs"

    far = SimpleNamespace(on_frame=lambda frame: arrived.set(), on_close=lambda: None)
    server = await sockets.serve("127.0.0.1", 0, None, lambda *_: far)
    async with aiohttp.ClientSession() as session:
        with contextlib.closing(Machine([], session, None, second_waits, Uplink(None))) as machine:
            link = await machine.dial(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}", far)
            held = SimpleNamespace(hidden=weights // 3, intermediate=1)
            for row in b"1", b"2":
                machine.compute((held,), HEADER.pack(1, 1, 0, 1) + row, lambda sums, _: link.send(sums))
            await eventually(lambda: in_time and not machine._calls_in_thread)
            link.close()
            await asyncio.wait([link.task])
    server.close()
    assert in_time == [True]


async def test_early_sums_do_not_count_against_a_slow_uplinks_unsent_frames():
    socket = MagicMock(close=AsyncMock(), ping=AsyncMock())
    connection = WebSocket(socket, Mock(), Uplink(1), Mock())
    connection.close = Mock()
    for call in range(MAX_UNSENT_FRAMES):
        for frame in frames.pack_early_sum(call, b""), frames.pack_result(call, b"", b""):
            connection.send(frame)
    connection.close.assert_not_called()
    connection.send(frame)
    connection.close.assert_called_once()
    await connection.task
