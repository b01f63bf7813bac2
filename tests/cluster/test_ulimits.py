"""An arena is sparse, but limits on addresses and on a file's size count all of it."""

import pytest

from shoal.engine.run import cpu
from shoal.engine.run.arenas import LEAST_SLOTS, fitting_size
from shoal.engine.version import Version
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import SLOTS, Arena
from shoal.model.trunk.client import pages_in
from tests import clusters
from tests.clusters import chat, chat_body
from tests.engine.fleet import Fleet
from tests.promises.toys import Reply, toy


@pytest.mark.cluster
@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize("limit", ["--as=8000000000", "--fsize=100000000"])
async def test_engines_serve_under_a_limit(up, monkeypatch, limit, shared):
    monkeypatch.setattr(clusters, "SHOAL", ["prlimit", limit, *clusters.SHOAL])
    cluster = up("--workers", 2, cores=2, engines=2, kv_cache_gb=20, shared_trunk=shared)
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))


def test_slots_go_before_the_kv_cache_and_too_little_room_is_refused():
    pages = pages_in(DEEPSEEK_V3, 10**9) - SLOTS - 1
    assert fitting_size(DEEPSEEK_V3, 10**9, 10**12) == (pages + SLOTS + 1, SLOTS)
    some, least = (fitting_size(DEEPSEEK_V3, 10**9, room_bytes) for room_bytes in (5 * 10**9, 10**9))
    assert some.pages - some.slots - 1 == pages and Arena.size_bytes(DEEPSEEK_V3, *some) <= 5 * 10**9
    assert least.slots == LEAST_SLOTS and Arena.size_bytes(DEEPSEEK_V3, *least) <= 10**9
    with pytest.raises(MemoryError, match="ulimit"):
        fitting_size(DEEPSEEK_V3, 10**9, 10**8)


def test_chats_wait_for_an_arena_that_is_smaller_than_the_budget(monkeypatch):
    shape, budget_bytes, pages = toy().manifest.architecture, 1 << 30, 6
    room_bytes = Arena.size_bytes(shape, pages + LEAST_SLOTS + 1, LEAST_SLOTS)
    monkeypatch.setattr(cpu, "address_room_bytes", lambda: (room_bytes + 1) / cpu.ADDRESS_SHARE)
    version = Version(toy(), trunk=cpu.open_own(toy(), 1, budget_bytes))
    monkeypatch.setattr("tests.engine.hosting.Version", lambda *_: version)
    fleet = Fleet(0, budget_bytes, promised_tokens=32)
    replies = [fleet.start(Reply(range(at, at + 70), 20)) for at in range(8)]
    while not all(reply.done for reply in replies):
        fleet.turn()
        assert len(version.trunk.pool.users) <= pages and fleet.now < 600
    fleet.finish(*replies)
    assert any(reply.waits_s for reply in replies)
