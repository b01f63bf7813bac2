"""A store whose password is the operator's is served under one secret at a time."""

import time

import pytest

from shoal.cluster import stores
from shoal.cluster.secrets import Secrets
from shoal.cluster.settings import parse_settings
from shoal.cluster.steward import testimony
from shoal.durable import write_private
from shoal.store import guard, mark
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore

FIRST = Secrets.unchanged("a" * 32)
SECOND = FIRST.rotated()


@pytest.fixture
def clock(monkeypatch):
    now = [time.time()]
    monkeypatch.setattr(time, "time", lambda: now[0])
    return now


@pytest.fixture
def start(tmp_path, monkeypatch, clock):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)

    async def start(name, store, secrets, is_command=False):
        values = {"name": name, "dir": name, "secret_file": f"{name}/secret", "store_uri": "mongodb://shared"}
        settings = parse_settings(values, tmp_path)
        write_private(settings.secret_file, secrets.text())
        monkeypatch.setattr(stores, "open_store", lambda settings: store)
        guarded = stores.open_guarded(settings, may_name=not is_command)
        await guarded.get("id")
        if not is_command:
            witness = testimony.Testimony(guarded, settings, 0)
            while not await witness.vouches(b""):
                pass
            await witness.beat()
        return guarded

    return start


def refused():
    return pytest.raises(StoreAway, match="secret that this coordinator lacks")


@pytest.mark.parametrize("stale", [FIRST, SECOND, SECOND.with_new_admin_key()])
async def test_a_coordinator_that_missed_a_rotation_is_refused_and_the_others_go_on(start, stale):
    store, latest = MemoryStore(), SECOND.rotated()
    running = await start("a", store, stale)
    rotated = await start("b", store, latest)
    with refused():
        await running.put_if_absent("account/thief", b"")
    with refused():
        await start("c", store, stale)
    assert await rotated.get("account/thief") is None
    await start("c", store, latest.with_new_admin_key())


async def test_a_command_with_the_new_secret_stops_no_coordinator(start):
    running = await start("a", store := MemoryStore(), FIRST)
    await start("b", store, SECOND, is_command=True)
    await running.get("id")


async def test_a_lost_secret_is_replaced_from_an_old_copy_but_not_one_that_is_in_use(start, clock):
    running, fork = await start("a", store := MemoryStore(), SECOND), FIRST.rotated()
    with refused():
        await start("b", store, fork)
    await running.get("id")
    clock[0] += 11
    with refused():
        await start("b", store, FIRST)
    await start("b", store, fork)
    await start("a", store, fork)
    with refused():
        await start("c", store, SECOND)


@pytest.mark.parametrize("then", [FIRST, SECOND])
async def test_a_backup_from_before_a_rotation_is_served_under_either_secret(start, tmp_path, then):
    await start("a", store := MemoryStore(), then)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await start("a", store, latest := SECOND.rotated())
    await restore(copy := MemoryStore(), tmp_path / "backup", mark.Witness(tmp_path / "a").read())
    await start("b", copy, then)
    await start("a", copy, latest)
    with refused():
        await start("b", copy, then)


async def test_a_forced_start_under_another_clusters_secret_can_be_taken_back(start):
    await start("a", store := MemoryStore(), SECOND)
    for name, secrets in ("away", Secrets.unchanged("b" * 32).rotated()), ("back", SECOND):
        await mark.set_back(store, name, secret=secrets.derive("store mark")[:8].hex())
        await start("a", store, secrets)
