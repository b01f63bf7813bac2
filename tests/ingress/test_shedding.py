"""A port refuses unheard what it can't hear in time, and nothing else."""

import asyncio
import io
import ssl
import time
from collections import Counter

import aiohttp
import pytest
import uvloop

from shoal.front.http import as_last_response
from shoal.front.queue.wait_queue import no_turn
from shoal.ingress import shedding
from shoal.ingress.shedding import Shedder
from tests.clusters import eventually
from tests.ingress.test_tls_costs import serving


def count_shed(herd, heard_per_s, have_keys=True):
    """They all come at once, and a refusal takes a third of a hearing's time."""
    shedder, now_s, shed = Shedder(), 0.0, 0
    shedder.showed_key.append(have_keys)
    for number, snapshot in enumerate([shedder.join(ahead, now_s) for ahead in range(herd)], 1):
        is_shed = shedder.sheds(snapshot, herd - number, now_s)
        now_s += (1 / 3 if is_shed else 1) / heard_per_s
        shed += is_shed
    return shed


def test_only_a_herd_of_requests_that_would_take_long_to_hear_is_shed():
    assert count_shed(2000, 100) > 1800
    assert count_shed(1000, 400) == 0
    assert count_shed(shedding.HERD, 1) == 0
    assert count_shed(2000, 100, have_keys=False) == 0


def test_one_whose_turn_comes_soon_is_heard_beside_a_herd():
    shedder = Shedder()
    shedder.showed_key.append(True)
    assert shedder.sheds(shedder.join(2000, 0.0), 2000, 1.0)
    assert not shedder.sheds(shedder.join(2000, 1.0), 2000, 1.1)


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
@pytest.mark.parametrize("body_bytes", [10, 1 << 20])
def test_a_starved_port_answers_all_of_a_herd_and_keeps_nothing(tmp_path, monkeypatch, run, body_bytes):
    for name, value in {"HERD": 8, "LEAST_WAIT_S": 0.05, "MAX_HEARING_S": 0.05}.items():
        monkeypatch.setattr(shedding, name, value)

    async def starve():
        while True:
            time.sleep(0.02)
            await asyncio.sleep(0)

    async def send_herd():
        async with serving(tmp_path) as served, aiohttp.ClientSession(headers={"Key": "k"}) as session:

            async def ask():
                url, body = f"https://127.0.0.1:{served.port}/", io.BytesIO(bytes(body_bytes))
                async with session.post(url, data=body, ssl=served.trust) as response:
                    if response.status == 429:
                        assert (await response.json())["error"]["code"] == "overloaded"
                        assert response.headers["Retry-After"]
                    return response.status

            port = served.public_port
            port.refusal = lambda: as_last_response(no_turn())
            assert await ask() == 200
            starving = asyncio.create_task(starve())
            statuses = Counter(await asyncio.gather(*(ask() for _ in range(60))))
            starving.cancel()
            assert statuses.keys() == {200, 429}
            assert await ask() == 200
            await eventually(lambda: not any(each.visits for each in port._strangers.values()))

    run(send_herd())


async def test_connections_that_end_before_any_request_are_no_herd_of_requests(tmp_path):
    async with serving(tmp_path) as served:
        shedder, hello = served.public_port._shedder, ssl.MemoryBIO()
        shedder.showed_key.append(True)
        with pytest.raises(ssl.SSLWantReadError):
            served.trust.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
        data = hello.read()
        for _ in range(3):
            reader, writer = await asyncio.open_connection("127.0.0.1", served.port)
            writer.write(data)
            await reader.read(1)
            writer.close()
        await eventually(lambda: not served.public_port._greetings)
        assert not shedder.sheds(shedder.join(2000, 0.0), 2000, 1.0)
