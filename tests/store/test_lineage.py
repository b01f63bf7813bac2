"""A store whose password is the operator's is served under one secret at a time."""

import asyncio
import time

import pytest
from click.testing import CliRunner

from shoal.cli import store as cli
from shoal.cluster import stores
from shoal.config.secrets import Secrets
from shoal.config.settings import parse_settings
from shoal.steward import identity_sync
from shoal.store import guard, identity
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from shoal.system.durable import write_private
from tests.store.fakes import MemoryStore

FIRST = Secrets.unchanged("a" * 32)
SECOND = FIRST.rotated()


def settings_of(name, folder):
    values = {
        "name": name,
        "dir": name,
        "secret_file": f"{name}/secret",
        "store_uri": "mongodb://shared/?tls=false",
    }
    return parse_settings(values, folder)


@pytest.fixture
def clock(monkeypatch):
    now = [time.time()]
    monkeypatch.setattr(time, "time", lambda: now[0])
    return now


@pytest.fixture
def start(tmp_path, monkeypatch, clock):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)

    async def start(name, store, secrets, is_command=False):
        settings = settings_of(name, tmp_path)
        write_private(settings.secret_file, secrets.text())
        for module in stores, cli.common:
            monkeypatch.setattr(module, "open_store", lambda settings: store)
        guarded = stores.open_guarded(settings, may_name=not is_command)
        await guarded.get("id")
        if not is_command:
            witness = identity_sync.IdentitySync(guarded, settings, 0)
            while not await witness.vouches():
                pass
            await witness.beat()
        return guarded

    return start


@pytest.fixture
def force(tmp_path, monkeypatch):
    monkeypatch.setattr(cli.common, "load_settings", lambda path: settings_of(path.name, tmp_path))
    return lambda name, answer: asyncio.to_thread(
        CliRunner().invoke, cli.command, ["force-start", "--config", name], input=answer
    )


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


@pytest.mark.parametrize("silent_s", [0, 11, 86_400, -11])
async def test_a_secret_from_an_old_copy_is_refused_however_long_nobody_has_served(start, clock, silent_s):
    running = await start("a", store := MemoryStore(), SECOND)
    clock[0] += silent_s
    for stray in FIRST, FIRST.rotated():
        with refused():
            await start("b", store, stray)
    await running.get("id")
    await start("b", store, SECOND)


async def test_a_forced_start_replaces_a_lost_secret_but_only_with_a_new_one(start, force):
    running, fork = await start("a", store := MemoryStore(), SECOND), FIRST.rotated()
    for secrets, answer in (FIRST, "y"), (fork, "n"):
        with refused():
            await start("b", store, secrets)
        assert (await force("b", answer)).exit_code == 1
        await running.get("id")
    forced = await force("b", "y")
    assert forced.exit_code == 0 and "409" in forced.output
    await start("b", store, fork)
    await start("a", store, fork)
    with refused():
        await start("c", store, SECOND)
    assert not await identity.latest_rollback(store)


async def test_a_forced_start_ousts_a_stray_secret_that_came_first_after_a_restore(start, force, tmp_path):
    await start("a", store := MemoryStore(), FIRST)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await start("a", store, SECOND)
    await restore(copy := MemoryStore(), tmp_path / "backup", identity.Witness(tmp_path / "a").read())
    stray = await start("b", copy, FIRST.rotated())
    with refused():
        await start("a", copy, SECOND)
    assert (await force("a", "y")).exit_code == 0
    await start("a", copy, SECOND)
    with refused():
        await stray.get("id")


@pytest.mark.parametrize("then", [FIRST, SECOND])
async def test_a_backup_from_before_a_rotation_is_served_under_either_secret(start, tmp_path, then):
    await start("a", store := MemoryStore(), then)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await start("a", store, latest := SECOND.rotated())
    await restore(copy := MemoryStore(), tmp_path / "backup", identity.Witness(tmp_path / "a").read())
    await start("b", copy, then)
    await start("a", copy, latest)
    with refused():
        await start("b", copy, then)


async def test_a_forced_start_under_another_clusters_secret_can_be_taken_back(start):
    await start("a", store := MemoryStore(), SECOND)
    for name, secrets in ("away", Secrets.unchanged("b" * 32).rotated()), ("back", SECOND):
        await identity.set_back(store, name, secret=secrets.derive("store mark")[:8].hex())
        await start("a", store, secrets)
