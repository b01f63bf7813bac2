"""A tiny DeepSeek-V3 checkpoint, from its folder to chats through a cluster."""

import asyncio
import re
import shutil
import subprocess

import aiohttp
import pytest

from shoal.deploy.local import SHOAL
from tests.clusters import Cluster, chat, chat_body, reference_reply
from tests.model.checkpoints import make_checkpoint_with_module, store_in_fp8


@pytest.mark.cluster
async def test_it_is_served_exactly_and_imported_again_when_it_changes(tmp_path):
    checkpoint, versions = tmp_path / "checkpoint", set()
    make_checkpoint_with_module(checkpoint)
    bodies = [chat_body(seed, 20, "the deep blue sea " * (1 + 6 * seed)) for seed in range(3)]
    for change in (lambda: None, lambda: store_in_fp8(checkpoint)):
        change()
        with Cluster(tmp_path / "up", "--model", checkpoint, "--workers", 2) as cluster:
            replies = await asyncio.gather(*(chat(cluster.url, body) for body in bodies))
        imported = shutil.copytree(cluster.model_dir, tmp_path / replies[0].version)
        assert replies == [reference_reply(imported, body) for body in bodies]
        versions.add(replies[0].version)
    assert len(versions) == 2


@pytest.mark.cluster
async def test_a_toys_module_drafts_by_default_and_changes_no_reply(up, tmp_path):
    options = "--multi-token", "--architecture", "deepseek_v3", "--layers", "12", "--experts", "16"
    subprocess.run([*SHOAL, "model", "toy", tmp_path / "toy", *options], check=True)
    cluster = up("--model", tmp_path / "toy", "--workers", 2)
    async with aiohttp.ClientSession(cluster.url) as session:
        for seed in range(200):
            body = chat_body(seed, 24, f"the deep blue sea {seed}") | {"temperature": seed % 2}
            assert await chat(cluster.url, body) == cluster.expected(body)
            slices = (await (await session.get("/v1/status")).json())["slices"]
            metrics = await (await session.get("/metrics")).text()
            has_work = any(each["pieces_per_s"] for each in slices if each["layer"] == 12)
            if has_work and re.search(r"drafts_kept_total\S* [1-9]", metrics):
                return
    raise AssertionError("the module's experts had no work, or no draft was kept")
