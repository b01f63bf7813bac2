"""A tiny DeepSeek-V3 checkpoint, from its folder to chats through a cluster."""

import asyncio
import shutil

import pytest

from tests.clusters import Cluster, chat, chat_body, reference_reply
from tests.model.checkpoints import DEEPSEEK, make_checkpoint, store_in_fp8


@pytest.mark.cluster
async def test_it_is_served_exactly_and_imported_again_when_it_changes(tmp_path):
    checkpoint, versions = tmp_path / "checkpoint", set()
    make_checkpoint(checkpoint, DEEPSEEK)
    bodies = [chat_body(seed, 20, "the deep blue sea " * (1 + 6 * seed)) for seed in range(3)]
    for change in (lambda: None, lambda: store_in_fp8(checkpoint)):
        change()
        with Cluster(tmp_path / "up", "--model", checkpoint, "--workers", 2) as cluster:
            replies = await asyncio.gather(*(chat(cluster.url, body) for body in bodies))
        imported = shutil.copytree(cluster.model_dir, tmp_path / replies[0].version)
        assert replies == [reference_reply(imported, body) for body in bodies]
        versions.add(replies[0].version)
    assert len(versions) == 2
