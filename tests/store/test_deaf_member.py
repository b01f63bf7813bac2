"""A mongod that serves the connections it has, and takes no new one."""

import asyncio
import os
import subprocess
from pathlib import Path

import pytest

from shoal.store.replicas import member, mongod
from tests.store.members import Members, until

pytestmark = pytest.mark.cluster


@pytest.fixture
async def lone(tmp_path, monkeypatch):
    folder, library, source = tmp_path / "deaf", tmp_path / "deaf.so", Path(__file__).with_name("deaf.c")
    folder.mkdir()
    command = [os.environ.get("CC", "cc"), "-shared", "-fPIC", "-o", library, source]
    await asyncio.to_thread(subprocess.run, command, check=True)
    monkeypatch.setenv("DEAF", str(folder))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setattr(mongod, "STOP_TIMEOUT_S", 0.1)
    members = Members(tmp_path, "a", bootstrap=True)
    gate = asyncio.create_task(member.run_member(members.settings()))
    try:
        await members.whole()
        yield members, folder / (tmp_path / "a/data/mongod.lock").read_text().strip()
    finally:
        gate.cancel()
        await asyncio.wait([gate])


async def test_calls_go_on_over_the_connections_that_a_client_has(lone):
    members, deafness = lone
    async with members.store() as store:
        await store.get("first")
        deafness.touch()
        keys = [f"id/{index}" for index in range(6)]
        records = await asyncio.gather(*(store.put_if_absent(key, b"bound") for key in keys))
        changes = [store.cas(key, each.edition, b"changed") for key, each in zip(keys, records, strict=True)]
        assert all(await asyncio.gather(*changes))
        assert [record.value for _, record in await store.scan("id/")] == [b"changed"] * len(keys)


async def test_an_attempt_that_was_left_sends_nothing_once_its_connection_is_made(lone):
    members, deafness = lone
    async with members.store() as store:
        await store.get("first")
        deafness.touch()
        await asyncio.gather(store.get("takes the one connection"), store.put_if_absent("spent", b""))
        await store.delete("spent")
        left = [task for task in asyncio.all_tasks() if task.get_coro().__name__ == "_insert"]
        deafness.unlink()
        await asyncio.wait(left)
        assert await store.get("spent") is None


async def test_its_gate_restarts_it_so_that_new_clients_get_in(lone, monkeypatch):
    members, deafness = lone
    monkeypatch.setattr(member, "COMMAND_S", member.DEAF_S / 2)  # What each silence counts as.
    deafness.touch()
    async with members.store() as store:
        await until(lambda: store.get("serving"))
