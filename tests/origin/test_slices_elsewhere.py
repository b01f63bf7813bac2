import asyncio
import os
import shutil
import signal
import time
import tracemalloc
from pathlib import Path

import aiohttp
import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.errors import BadInput
from shoal.model.toy import make_toy, vary_toy
from shoal.origin.library_writer import DAY_S
from shoal.origin.publishing import publish
from shoal.origin.uploads import check_trunk
from tests.cluster.sites import shoal
from tests.clusters import chat, chat_body, eventually, reference_reply, roles_of, signal_each, status_when
from tests.slice_stores import FaultyStore, away, flipping_a_bit, seaweedfs, trickling


def held(coordinator, part):
    return {path.name for path in (Path(coordinator["dir"]) / "library" / part).glob("*")}


def test_the_trunk_is_checked_a_layer_at_a_time(tmp_path):
    model = make_toy(tmp_path, layers=40, experts=4, hidden=512, intermediate=512, architecture="deepseek_v3")
    sizes = model.manifest.files(with_slices=False).values()
    tracemalloc.start()
    check_trunk(model)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 2 * max(sizes) < sum(sizes) / 2
    model.path(model.manifest.layers[-1].hash).write_bytes(b"rot")
    with pytest.raises(BadInput, match="damaged"):
        check_trunk(model)


@pytest.mark.cluster
async def test_a_model_is_served_from_a_real_s3_store(up, tmp_path, monkeypatch):
    model = make_toy(tmp_path / "toy")
    slices, upload = (
        model.manifest.slices_by_hash(),
        ["model", "upload", str(tmp_path / "toy"), "s3://models/toy"],
    )
    with seaweedfs(tmp_path / "store", monkeypatch) as (url, _):
        refused = CliRunner().invoke(main, upload, env={"AWS_SECRET_ACCESS_KEY": "another"})
        assert (refused.exit_code, "403" in refused.output) == (2, True)
        assert f"all {len(slices)} slices" in CliRunner().invoke(main, upload).output
        cluster = up("--model", tmp_path / "toy", slice_store=f"{url}/toy/")
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        assert not held(cluster.coordinators[0], "files") & slices.keys()

        name = min(slices)
        async with aiohttp.ClientSession() as session:
            async with session.get(f"{cluster.url}/slices/{name}") as whole:
                assert await whole.read() == model.read(name)
            async with session.get(f"{cluster.url}/slices/{name}", headers={"Range": "bytes=10-"}) as rest:
                assert (rest.status, await rest.read()) == (206, model.read(name)[10:])
            assert (await session.get(f"{cluster.url}/slices/{model.manifest.ends.hash}")).status == 404


@pytest.mark.cluster
async def test_a_front_blames_the_store_and_not_itself_while_that_is_away(up, tmp_path):
    model = make_toy(tmp_path / "toy")
    async with FaultyStore(model) as store, aiohttp.ClientSession() as session:
        options = "--model", tmp_path / "toy", "--workers", 1
        cluster = await asyncio.to_thread(up, *options, slice_store=store.url)
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        store.fault = away
        async with session.get(f"{cluster.url}/slices/{min(model.manifest.slices_by_hash())}") as reply:
            assert (reply.status, (await reply.json())["error"]["code"]) == (502, "bad_gateway")


@pytest.mark.cluster
async def test_each_key_is_made_twice_and_an_empty_coordinator_needs_no_store(up, tmp_path):
    old, new = make_toy(tmp_path / "old"), make_toy(tmp_path / "new", seed=1)
    slices = old.manifest.slices_by_hash()
    async with FaultyStore(old, new) as store:
        options = "--model", tmp_path / "old", "--coordinators", 3, "--workers", 0
        cluster = await asyncio.to_thread(up, *options, slice_store=store.url)
        await eventually(lambda: all(held(each, "ready") for each in cluster.coordinators))
        assert store.downloads == dict.fromkeys(slices, 2)

        store.fault, emptied = away, cluster.coordinators[-1]
        await cluster.kill(emptied)
        shutil.rmtree(emptied["dir"])
        cluster.restart(emptied)
        await eventually(lambda: held(emptied, "ready"))
        assert held(emptied, "keys") >= slices.keys()

        async def killing_an_origin(request, data):
            if store.downloads.keys() - slices.keys():
                store.fault = None
                signal_each(roles_of(cluster.coordinators[1], "origin"), signal.SIGKILL)
            return aiohttp.web.Response(body=data)

        store.fault = killing_an_origin
        await publish(tmp_path / "new", cluster.url)
        assert store.fault is None
        await eventually(lambda: all(new.version in held(each, "ready") for each in cluster.coordinators))


@pytest.mark.cluster
async def test_a_store_that_is_away_or_wrong_costs_only_time(up, tmp_path):
    old = make_toy(tmp_path / "old")
    new = vary_toy(old, tmp_path / "new", seed=1)
    trunk_only = shutil.copytree(
        tmp_path / "new", tmp_path / "trunk", ignore=lambda *_: new.manifest.slices_by_hash()
    )
    async with FaultyStore(old) as store:
        cluster = await asyncio.to_thread(up, "--model", tmp_path / "old", slice_store=store.url)
        [coordinator] = cluster.coordinators
        old_keys = list((Path(coordinator["dir"]) / "library" / "keys").iterdir())
        for path in old_keys:
            os.utime(path, (time.time() - 2 * DAY_S,) * 2)

        with pytest.raises(BadInput, match="answered 404: run `shoal model upload`"):
            await publish(trunk_only, cluster.url)
        store.models, store.fault = [old, new], flipping_a_bit
        with pytest.raises(BadInput, match="does not have that hash"):
            await publish(trunk_only, cluster.url)
        assert held(coordinator, "keys") == old.manifest.slices_by_hash().keys()
        store.fault = away
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))

        async def wrong_for_a_first_device(request, data):
            name = request.match_info["name"]
            if name in held(coordinator, "keys") and name not in spoilt and name not in old.manifest.files():
                spoilt.add(name)
                return await flipping_a_bit(request, data)
            return aiohttp.web.Response(body=data)

        store.fault, spoilt = wrong_for_a_first_device, set()
        await publish(trunk_only, cluster.url, until_serving=True)
        assert await chat(cluster.url, chat_body(2)) == reference_reply(tmp_path / "new", chat_body(2))
        assert spoilt == new.manifest.slices_by_hash().keys()

        await status_when(cluster.url, lambda status: len(status["versions"]) == 1)
        await eventually(lambda: old.version not in held(coordinator, "files"))
        await asyncio.sleep(0.2)
        assert all(path.exists() for path in old_keys), "late claims need them for a day"


@pytest.mark.cluster
async def test_the_serving_version_is_repaired_while_another_is_installed(up, tmp_path):
    old, new = make_toy(tmp_path / "old"), make_toy(tmp_path / "new", seed=1)
    new_slices, trickles = new.manifest.slices_by_hash(), []

    async def trickling_the_new(request, data):
        if request.match_info["name"] not in new_slices or request.http_range.stop == 1:
            return aiohttp.web.Response(body=data)
        trickles.append(asyncio.current_task())
        return await trickling(request, data)

    async with FaultyStore(old, new) as store:
        options = "--model", tmp_path / "old", "--coordinators", 3
        cluster = await asyncio.to_thread(up, *options, slice_store=store.url)
        await eventually(lambda: all(held(each, "ready") for each in cluster.coordinators))
        store.fault = trickling_the_new
        publishing = asyncio.create_task(publish(tmp_path / "new", cluster.url))
        await eventually(lambda: trickles)
        lost = Path(cluster.coordinators[2]["dir"]) / "library" / "files" / old.manifest.ends.hash
        await eventually(lambda: new.manifest.ends.hash in held(cluster.coordinators[2], "files"))
        lost.unlink()
        await eventually(lost.exists)
        assert not any(each.done() for each in trickles)
        for each in (publishing, *trickles):
            each.cancel()
        store.fault = None


@pytest.mark.cluster
async def test_coordinators_that_differ_in_their_store_are_named_and_take_no_new_version(up, tmp_path):
    old = make_toy(tmp_path / "old")
    make_toy(tmp_path / "new", seed=1)
    async with FaultyStore(old) as store:
        options = "--model", tmp_path / "old", "--coordinators", 3, "--workers", 0
        cluster = await asyncio.to_thread(up, *options)
        await cluster.kill(moved := cluster.coordinators[-1])
        config = Path(moved["command"][-1])
        config.write_text(f'slice_store = "{store.url}"\n{config.read_text()}')
        cluster.restart(moved)
        await status_when(cluster.url, lambda now: now["slice_store_groups"] == [["c0", "c1"], ["c2"]])
        said = "differ in `slice_store`: c0, c1 against c2"
        assert said in await asyncio.to_thread(shoal, "status", "--url", cluster.url)
        with pytest.raises(BadInput, match=said):
            await publish(tmp_path / "new", cluster.url)
        await publish(tmp_path / "old", cluster.url)  # That is how lost files are brought back.
