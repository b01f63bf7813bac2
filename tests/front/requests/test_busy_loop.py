"""A loop that always has work, as when it sends a very large reply, leaves the front's threads their turn."""

import asyncio
import sys
import time

from shoal.front import server
from shoal.store.sqlite import SqliteStore
from tests.front.scripted import TIMEOUT_S

TURN_S, READS = 0.001, 100


async def test_the_store_answers_while_the_loop_is_never_idle(tmp_path, monkeypatch):
    store, found = SqliteStore(tmp_path / "store.db"), []
    record = await store.put_if_absent("key", b"value")

    async def read():
        for _ in range(READS):
            found.append(await store.get("key"))

    class BusyFront:
        def __init__(self, role):
            pass

        async def run(self):
            assert sys.getswitchinterval() < TURN_S / 10  # On busy cores the reads get through even without.
            reading, until_s = asyncio.create_task(read()), time.monotonic() + TIMEOUT_S
            while not reading.done() and (began_s := time.monotonic()) < until_s:
                while time.monotonic() < began_s + TURN_S:
                    pass
                await asyncio.sleep(0)
            reading.cancel()

    monkeypatch.setattr(server, "Front", BusyFront)
    usual_s = sys.getswitchinterval()
    try:
        await server.main(None)
    finally:
        sys.setswitchinterval(usual_s)
        await store.close()
    assert found == [record] * READS
