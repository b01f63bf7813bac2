"""What `shoal model publish` says, and a version that waits for the operator's word."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.publication import PUBLICATIONS_PREFIX, WANTED_KEY, Publication
from shoal.cluster.state import STATE_KEY, published_since, without_hosts
from shoal.model.format import Model
from shoal.model.picks import write_picks
from shoal.model.toy import make_toy, vary_toy
from shoal.steward.planner import FIRST_STATE
from tests.cluster.sites import shoal
from tests.clusters import chat, chat_body, reference_reply, status_when


async def publish(folder, url, *options):
    return await asyncio.to_thread(shoal, "model", "publish", folder, "--url", url, *options)


@pytest.mark.cluster
async def test_a_staged_version_outlasts_its_leader_and_serves_only_when_told(up, tmp_path):
    cluster = up("--coordinators", 3, "--workers", 4)
    old, folder = Model.open(cluster.model_dir), tmp_path / "new"
    new = vary_toy(old, folder, seed=1, changed=0.25)
    assert "4 of 16 slices are new to the fleet" in await publish(folder, cluster.url, "--dry-run")
    before = await status_when(cluster.url)
    assert before["wanted"] == old.version

    assert (await publish(folder, cluster.url, "--stage")).startswith(f"Version {new.version} is staged.")
    leader = int(before["leader"].removeprefix("c"))
    await cluster.kill(cluster.coordinators[leader])
    url = cluster.urls[leader - 1]
    after = await status_when(
        url, lambda status: status["epoch"] > before["epoch"] and status["rollout_idle"]
    )
    assert (after["serving"], after["wanted"], after["staged"]) == (old.version, new.version, True)
    assert all(each["holders"] for each in after["slices"])
    assert await chat(url, chat_body(1)) == cluster.expected(chat_body(1))

    assert await publish(folder, url) == f"Version {new.version} is serving."
    assert await chat(url, chat_body(2)) == reference_reply(folder, chat_body(2))


@pytest.mark.cluster
async def test_a_version_without_holders_is_not_said_to_serve(up):
    cluster = up("--workers", 0)
    assert "is published, but 16 of its slices have no holder" in await publish(
        cluster.model_dir, cluster.url
    )


@pytest.mark.cluster
async def test_a_calibration_reaches_the_market(up, tmp_path):
    make_toy(tmp_path / "toy", layers=1)
    write_picks(tmp_path / "toy", [[5] * 16 + [1] * 48])
    cluster = up("--workers", 0, "--model", tmp_path / "toy")
    status = await status_when(cluster.url, lambda status: status["slices"])
    assert [each["heat"] for each in status["slices"]] == [2.5, 0.5, 0.5, 0.5]


@pytest.mark.parametrize("is_staged", [True, False])
def test_a_restore_keeps_a_later_word_to_stage_or_to_switch(is_staged):
    stored = replace(FIRST_STATE, wanted="new", is_staged=not is_staged)
    saved = replace(stored, map=replace(stored.map, serial=9, serving="old"), is_staged=is_staged)
    records = published_since(without_hosts(STATE_KEY, msgspec.msgpack.encode(stored)), saved)
    assert records[PUBLICATIONS_PREFIX + "new"] == msgspec.msgpack.encode(Publication(is_staged))
    assert records[WANTED_KEY] == (b"old" if is_staged else b"new")
