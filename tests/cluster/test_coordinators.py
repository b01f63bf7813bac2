"""Three coordinators on a real replica set."""

import asyncio
import contextlib
import re
import shutil
import signal
from pathlib import Path

import aiohttp
import pytest

from shoal.config.secrets import read_private
from shoal.config.settings import load_settings
from shoal.deploy.local import LocalCoordinator, plan_coordinator
from shoal.model.format import Model
from shoal.model.toy import vary_toy
from shoal.origin.publishing import publish
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, holds_bytes, reference_reply, status_when

pytestmark = pytest.mark.cluster


def live_names(status):
    return {coordinator["name"] for coordinator in status["coordinators"] if coordinator["live"]}


async def leader_and_survivor(cluster):
    index = int((await status_when(cluster.url))["leader"].removeprefix("c"))
    return cluster.coordinators[index], cluster.urls[index - 1]


async def chat_through(cluster, url, seed, number, victim):
    """The signal comes between two tokens of one reply."""
    body, chunks = chat_body(seed, max_tokens=200), iter(range(1000))

    def strike():
        if next(chunks) == 3:
            cluster.signal(victim, number)

    assert await chat(url, body, on_chunk=strike) == cluster.expected(body)


async def test_chats_go_on_while_the_leader_is_frozen_or_killed(up, tmp_path):
    cluster = up("--coordinators", 3, "--workers", 4, away_s=600)
    before = await status_when(cluster.url)
    assert all(len({name[:2] for name in cell["dispatchers"]}) == 2 for cell in before["cells"])

    leader, url = await leader_and_survivor(cluster)
    await chat_through(cluster, url, 1, signal.SIGSTOP, leader)
    await status_when(
        url, lambda status: status["epoch"] > before["epoch"] and not status["uncovered_slices"]
    )
    assert await chat(url, chat_body(2)) == cluster.expected(chat_body(2))
    cluster.signal(leader, signal.SIGCONT)
    await status_when(leader["url"], lambda status: len(live_names(status)) == 3)

    # The next leader dies in the middle of a publish, and returns with an empty disk.
    leader, url = await leader_and_survivor(cluster)
    model = vary_toy(Model.open(cluster.model_dir), tmp_path / "new", seed=1, changed=0.25)
    sending = asyncio.Event()
    publishing = asyncio.create_task(
        publish(tmp_path / "new", leader["url"], until_serving=True, on_progress=lambda *_: sending.set())
    )
    publishing.add_done_callback(lambda _: sending.set())
    await asyncio.wait_for(sending.wait(), TIMEOUT_S)
    await cluster.kill(leader)
    await asyncio.wait_for(publishing, TIMEOUT_S)
    shutil.rmtree(leader["dir"])
    cluster.restart(leader)
    after = await status_when(leader["url"], lambda status: len(live_names(status)) == 3, ready=True)
    assert after["cells"] == before["cells"]
    assert await chat(leader["url"], chat_body(3)) == reference_reply(tmp_path / "new", chat_body(3))

    damaged = Path(leader["dir"]) / "library" / "files" / model.manifest.slices[0][0].hash
    damaged.write_bytes(b"rot")
    await eventually(lambda: holds_bytes(damaged, model.path(damaged.name).read_bytes()))


async def test_a_coordinator_joins_takes_cells_and_leaves_and_the_map_outlasts_the_store(up):
    cluster = up("--coordinators", 3, "--workers", 4, away_s=8)
    founder = load_settings(cluster.folder / "c0" / "shoal.toml")
    settings = plan_coordinator(
        cluster.folder, "c3", {"store_members": founder.store_members, "api_keys": False}
    )
    newcomer = LocalCoordinator(settings, read_private(founder.secret_file))
    newcomer.start()
    try:
        await status_when(
            newcomer.url,
            lambda status: "c3/dispatcher-0" in [cell["dispatchers"][0] for cell in status["cells"]],
            watched=[newcomer],
            ready=True,
        )
        assert await chat(newcomer.url, chat_body(1)) == cluster.expected(chat_body(1))
        await chat_through(cluster, cluster.url, 2, signal.SIGKILL, {"pgid": newcomer.pgid})
        status = await status_when(cluster.url, lambda status: len(status["coordinators"]) == 3)
        assert not any(name.startswith("c3") for cell in status["cells"] for name in cell["dispatchers"])
        assert await chat(cluster.url, chat_body(3)) == cluster.expected(chat_body(3))

        # With two of its three members dead, the store is away. An empty disk has only a peer to go by.
        for coordinator in cluster.coordinators[1:]:
            await cluster.kill(coordinator)
        shutil.rmtree(settings.dir)
        newcomer.start()
        await eventually(lambda: any((settings.library_dir / "ready").glob("*")))
    finally:
        newcomer.kill()


async def until_devices_work_for(coordinator):
    """The status needs a leader, and a chat the store. The dispatcher's own counters need neither."""
    async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession() as session:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with session.get(f"{coordinator['url']}/metrics") as response:
                    counts = re.findall(r"shoal_pieces_probes_total{.*} (.+)", await response.text())
                if any(map(float, counts)):
                    return
            await asyncio.sleep(0.2)


async def test_a_coordinator_that_restarts_without_store_or_leader_leases_again(up):
    cluster = up("--coordinators", 3, "--workers", 4, away_s=600)
    leader, _ = await leader_and_survivor(cluster)
    follower, third = (each for each in cluster.coordinators if each is not leader)
    for coordinator in (follower, third, leader):
        await cluster.kill(coordinator)
    for alone in (follower, leader):
        cluster.restart(alone)
        await until_devices_work_for(alone)
        await cluster.kill(alone)

    for coordinator in cluster.coordinators:
        cluster.restart(coordinator)
    await status_when(cluster.url, lambda status: not status["uncovered_slices"], ready=True)
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
