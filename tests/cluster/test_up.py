import asyncio
import shutil
import signal
import subprocess

import aiohttp
import pytest

from shoal.cli.local_fleet import worker_budget_bytes
from shoal.config.ports import reserve_ports
from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.process.supervisor import own_folder
from tests.clusters import (
    TIMEOUT_S,
    Cluster,
    chat,
    chat_body,
    eventually,
    members_of,
    sharing_pages,
    signal_each,
    status_when,
)


async def credits(url):
    async with aiohttp.ClientSession() as session, session.get(f"{url}/v1/credits") as response:
        return (await response.json())["credits"]


@pytest.mark.cluster
async def test_it_serves_stops_whole_and_resumes(up):
    port = reserve_ports(1)
    first = up("--port", port)
    assert first.url == f"http://127.0.0.1:{port}"
    await status_when(
        first.url, lambda now: (now["devices"], {each["holders"] for each in now["slices"]}) == (8, {3})
    )
    unseeded = chat_body(seed=None)
    answer = await chat(first.url, unseeded, {"Idempotency-Key": "kept"})
    assert await chat(first.url, chat_body(1)) == first.expected(chat_body(1))
    async with asyncio.timeout(TIMEOUT_S):
        while not (earned := await credits(first.url)):
            await asyncio.sleep(0.1)

    rival = subprocess.run([*SHOAL, "up", "--dir", first.folder], capture_output=True, text=True)
    assert (rival.returncode, "already running" in rival.stderr) == (2, True)
    first.stop()
    left = [each for part in first.coordinators + first.workers for each in members_of(part["pgid"])]
    signal_each(left, signal.SIGSTOP)  # Now only those that were killed already can end.
    try:
        await eventually(
            lambda: not any(members_of(part["pgid"]) for part in first.coordinators + first.workers)
        )
    finally:
        signal_each(left, signal.SIGKILL)
    downloaded = {path: path.stat().st_ino for path in first.folder.glob("workers/*/slices/*")}

    second = up("--port", port)
    assert [worker["id"] for worker in second.workers] == [worker["id"] for worker in first.workers]
    assert {path: path.stat().st_ino for path in first.folder.glob("workers/*/slices/*")} == downloaded
    kept = await credits(second.url)
    assert all(kept[device] >= pieces for device, pieces in earned.items())
    assert await chat(second.url, unseeded, {"Idempotency-Key": "kept"}) == answer


@pytest.mark.cluster
async def test_it_says_why_it_does_not_come_up(tmp_path):
    (tmp_path / "c0" / "data").mkdir(parents=True)
    (tmp_path / "c0" / "data" / "store.sqlite").write_bytes(b"\xa5" * 8192)
    cluster = Cluster(tmp_path)
    cluster.up.start()
    try:
        await eventually(lambda: "not a database" in cluster.up.log.read_text())
    finally:
        cluster.stop()


@pytest.mark.cluster
async def test_it_resumes_without_a_coordinators_folder_or_its_own_toy(up):
    first, unseeded = up("--coordinators", 3, "--workers", 2), chat_body(seed=None)
    answer = await chat(first.url, unseeded, {"Idempotency-Key": "kept"})
    with sharing_pages(load_settings(config).first_port for config in first.folder.glob("c*/shoal.toml")):
        first.stop()
        for lost in "c0", "model":
            shutil.rmtree(first.folder / lost)
        second = up()
        assert await chat(second.url, unseeded, {"Idempotency-Key": "kept"}) == answer


def test_it_makes_no_new_secret_for_old_data(tmp_path):
    (tmp_path / "c0" / "data" / "library").mkdir(parents=True)
    command = [*SHOAL, "up", "--dir", tmp_path, "--port", "0"]
    assert (
        "secret is lost" in subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S).stderr
    )


@pytest.mark.cluster
async def test_when_it_is_killed_its_parts_stop_and_those_of_a_script_stay(up):
    cluster = up("--workers", 3)
    restarted, frozen, _ = cluster.workers
    await cluster.kill(restarted)
    cluster.restart(restarted)
    cluster.signal(frozen, signal.SIGSTOP)
    own = [part for part in cluster.coordinators + cluster.workers if part is not restarted]
    cluster.up.kill()
    try:
        await eventually(lambda: not any(members_of(part["pgid"]) for part in own))
    finally:
        for part in [part for part in own if members_of(part["pgid"])]:
            await cluster.kill(part)
    with own_folder(cluster.folder):
        pass
    assert members_of(restarted["pgid"])
    assert not (cluster.folder / "cluster.json").exists()


@pytest.mark.cluster
async def test_it_can_be_started_again_as_soon_as_it_was_killed(up):
    killed = up("--workers", 2)
    killed.up.kill()
    (killed.folder / "cluster.json").unlink(
        missing_ok=True
    )  # Or the harness would take it for the new one's.
    again = up()
    assert await chat(again.url, chat_body(1)) == again.expected(chat_body(1))


@pytest.mark.parametrize(("workers", "slices"), [(1, 16), (2, 8), (4, 8), (8, 6), (48, 1), (100, 1)])
def test_no_worker_of_several_can_hold_over_half_of_the_model(tmp_path, workers, slices):
    model = make_toy(tmp_path)
    assert worker_budget_bytes(model, workers) // model.manifest.slices[-1][-1].size_bytes == slices


@pytest.mark.cluster
async def test_it_resumes_beside_a_publish_that_lacks_room(up, tmp_path):
    first, larger = up("--workers", 2), make_toy(tmp_path / "larger", seed=1, layers=16)
    await publish(tmp_path / "larger", first.url)
    first.stop()
    second = up()
    assert await chat(second.url, chat_body(1)) == second.expected(chat_body(1))
    await eventually(lambda: f"Version {larger.version} does not serve yet" in second.up.log.read_text())


@pytest.mark.cluster
async def test_it_resumes_after_its_folder_has_moved(up, tmp_path):
    first = up("--workers", 1)
    answer = await chat(first.url, chat_body(seed=None), {"Idempotency-Key": "kept"})
    first.stop()
    with Cluster(first.folder.rename(tmp_path / "moved")) as second:
        assert await chat(second.url, chat_body(seed=None), {"Idempotency-Key": "kept"}) == answer
