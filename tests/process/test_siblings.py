"""Several real fronts on one port."""

import asyncio
import contextlib
import os
import re
import signal
import socket

import aiohttp
import pytest

from shoal.config.secrets import admin_key
from shoal.config.settings import load_settings
from shoal.deploy.local import plan_coordinator
from shoal.process.siblings import Siblings
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually, roles_of, signal_each

FRONTS = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("siblings"), "--workers", 1, fronts=FRONTS) as cluster:
        yield cluster


async def all_fronts(cluster):
    def found():
        return len(fronts := roles_of(cluster.coordinators[0], "front")) == FRONTS and fronts

    return await eventually(found)


@contextlib.contextmanager
def frozen(processes):
    signal_each(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_each(processes, signal.SIGCONT)


@contextlib.asynccontextmanager
async def sessions_at_each(cluster):
    """Each keeps one connection, to another of the fronts."""
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TIMEOUT_S):
        sessions = []
        for front in (fronts := await all_fronts(cluster)):
            sessions.append(await stack.enter_async_context(aiohttp.ClientSession(cluster.url)))
            while True:  # In short spells, or the supervisor would take the others for hung.
                with frozen(set(fronts) - {front}), contextlib.suppress(TimeoutError):
                    await asyncio.sleep(0.05)
                    await (await asyncio.wait_for(sessions[-1].get("/healthz"), 0.5)).read()
                    break
                await asyncio.sleep(0.5)
        yield sessions


@pytest.mark.cluster
async def test_they_answer_as_one_and_outlive_each_other(cluster):
    def ask(session, key, id, **more):
        headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": id}
        return session.post("/v1/chat/completions", json=chat_body(1) | more, headers=headers)

    async def until_counted(session, pattern):
        while not re.search(pattern, await (await session.get("/metrics")).text()):
            await asyncio.sleep(0.1)

    admin = {"Authorization": f"Bearer {admin_key(load_settings(cluster.folder / 'c0' / 'shoal.toml'))}"}
    async with sessions_at_each(cluster) as sessions:
        created = await sessions[0].post("/v1/accounts", json={"name": "ada", "chats": 1}, headers=admin)
        key = (await created.json())["key"]
        replies = await asyncio.gather(*(ask(session, key, "one id") for session in sessions))
        digests = {(await reply.json())["shoal"]["logits_digest"] for reply in replies}
        assert digests == {cluster.expected(chat_body(1)).digest}

        running = await ask(sessions[0], key, "long", max_tokens=2000, ignore_eos=True, stream=True)
        for session in sessions[1:]:
            assert (await (await ask(session, key, "next")).json())["error"]["code"] == "too_many_chats"
        running.close()
        await until_counted(sessions[1], r'outcome="too_many_chats"} 2.0')
        await until_counted(sessions[2], r'outcome="hung_up"} 1.0')
        assert (await ask(sessions[2], key, "next")).status == 200

    hung, dead, left = await all_fronts(cluster)
    hung.suspend()
    dead.kill()
    for seed in range(12):
        assert await chat(cluster.url, chat_body(seed)) == cluster.expected(chat_body(seed))
    await eventually(lambda: not hung.is_running())
    async with sessions_at_each(cluster):
        assert left.is_running()


def test_the_port_refuses_connections_only_once_the_last_front_is_gone(tmp_path):
    settings = plan_coordinator(tmp_path, "c", {"fronts": 2})
    siblings = Siblings(settings)
    for _ in range(2):
        with siblings.lending(0):
            with siblings.lending(1) as lent, socket.socket(fileno=os.dup(lent.port)) as port:
                port.listen()
            socket.create_connection(("127.0.0.1", settings.port)).close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", settings.port))


@pytest.mark.parametrize(("cores", "fronts"), [(1, 1), (7, 1), (8, 2), (32, 8), (256, 8)])
def test_their_number_follows_the_cores(tmp_path, cores, fronts):
    values = {"cores": cores, "port": 1, "first_port": 2}
    assert plan_coordinator(tmp_path, "c", values).count("front") == fronts
