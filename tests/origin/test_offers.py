"""What a publish has sent is kept while it goes on, and makes way once it is given up."""

import os
import time
from pathlib import Path

import aiohttp
import pytest

from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.wire.bearer import bearer
from tests.clusters import status_when

pytestmark = pytest.mark.cluster


async def send(cluster, model, name=None):
    """One of its files, or else its manifest."""
    [coordinator] = (await status_when(cluster.url))["coordinators"]
    url = "/".join(filter(None, [coordinator["publish_url"], model.version, name]))
    data, key = model.read(name) if name else model.manifest_bytes, (cluster.folder / "admin.key").read_text()
    async with aiohttp.request("PUT", url, data=data, headers=bearer(key), raise_for_status=True):
        pass


async def test_an_offers_day_counts_from_its_last_file(up, tmp_path):
    cluster, model = up("--workers", 0), make_toy(tmp_path / "new", seed=1)
    await send(cluster, model)
    offer = Path(cluster.coordinators[0]["dir"]) / "library" / "offered" / model.version
    hours_ago = time.time() - 23 * 3600
    os.utime(offer, (hours_ago, hours_ago))
    await send(cluster, model, model.manifest.ends.hash)
    assert offer.stat().st_mtime > hours_ago + 22 * 3600


async def test_a_publish_that_was_given_up_makes_room_for_the_next(up, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster = up("--workers", 0, modules={"origin": "tests.cluster.cramped_origin"})
    wrong, right = (make_toy(tmp_path / name, seed=seed) for seed, name in enumerate(["wrong", "right"], 1))
    await send(cluster, wrong)
    await send(cluster, wrong, wrong.manifest.ends.hash)
    data = Path(cluster.coordinators[0]["dir"])
    (data / "full").symlink_to(data / "library" / "files" / wrong.manifest.ends.hash)
    assert await publish(tmp_path / "right", cluster.url) == right.version
