"""One machine's faulty check keys must not reach the others."""

import asyncio
import contextlib
import signal
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from benchmarks.cluster import spreading
from shoal.cluster.library import Library
from shoal.config.secrets import derive
from shoal.errors import BadInput
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import Slice
from shoal.model.format import Model
from shoal.model.slice_store import SliceStoreAway
from shoal.model.toy import make_toy
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.replicator import Replicator
from tests.clusters import chat, chat_body, eventually, readiness_when, roles_of, signal_each
from tests.origin.faulty_origin import make_wrong_keys
from tests.promises.lies import flip_bit
from tests.slice_stores import FaultyStore

SECRET, NAMES = bytes(32), ("c0", "c1", "c2")


@contextlib.asynccontextmanager
async def origins(folder, model, monkeypatch):
    """The first computes wrongly."""
    urls, found = {}, {}
    monkeypatch.setattr(
        Replicator, "_peers", lambda own: {at: url for at, url in urls.items() if found[at] is not own}
    )
    async with (
        FaultyStore(model) as store,
        aiohttp.ClientSession() as session,
        contextlib.AsyncExitStack() as servers,
    ):
        for name in NAMES:
            library = Library(folder / name, SECRET)
            for file in model.manifest.files(with_slices=False):
                (library.files / file).write_bytes(model.read(file))
            (library.files / model.version).write_bytes(model.manifest_bytes)
            role = Mock(library=library, settings=SimpleNamespace(name=name, slice_store=store.url))
            role.secret.return_value = b"faulty" if name == NAMES[0] else SECRET
            origin = found[name] = Replicator(role, LibraryWriter(library), session)
            origin._state = Mock(wanted=model.version, map=Mock(serving=None, versions=[]))
            app = web.Application()
            app.add_routes([*origin.key_maker.routes(), *origin.retired_keys.routes()])
            urls[name] = str((await servers.enter_async_context(Server(app))).make_url(""))
        yield list(found.values()), urls


def has_right_keys(origin, model):
    shape = model.manifest.architecture
    checker = Checker(SECRET, shape.hidden, shape.intermediate)
    return all(
        origin._library.keys(name) == checker.make_keys(Slice.load(model.path(name)))
        for name in model.manifest.slices_by_hash()
    )


@pytest.fixture
def model(tmp_path):
    return make_toy(tmp_path / "toy")


async def test_two_coordinators_outvote_a_faulty_one_and_name_it(model, tmp_path, monkeypatch, caplog):
    async with origins(tmp_path, model, monkeypatch) as (every, _):
        await asyncio.gather(*(origin.install(model.version) for origin in every))
        assert all(has_right_keys(origin, model) for origin in every)
    assert "c0 made wrong check keys" in caplog.text


async def test_keys_that_one_made_alone_are_not_copied(model, tmp_path, monkeypatch):
    async with origins(tmp_path, model, monkeypatch) as ((faulty, *others), urls):
        faulty.key_maker._peers = dict
        await faulty.install(model.version)
        for origin in others:
            await origin.retired_keys.fetch_from(urls["c0"])
            await origin.install(model.version)
            assert has_right_keys(origin, model)


@pytest.mark.parametrize("bit", [0, -1])
async def test_damaged_keys_are_mended_from_one_peer_without_the_store(model, tmp_path, monkeypatch, bit):
    async with origins(tmp_path, model, monkeypatch) as ((_, damaged, peer), urls):
        del urls["c0"]
        await asyncio.gather(damaged.install(model.version), peer.install(model.version))
        monkeypatch.setattr(damaged.key_maker, "_read", Mock(side_effect=OSError))
        info = model.manifest.slices[0][0]
        path = damaged._library.keys_dir / info.hash
        path.write_bytes(flip_bit(path.read_bytes(), bit))
        damaged.key_maker._writer = LibraryWriter(damaged._library)
        await damaged.key_maker.obtain(model.version, info)
        assert has_right_keys(damaged, model)


async def test_a_faulty_coordinator_that_made_its_keys_alone_is_outvoted_later(model, tmp_path, monkeypatch):
    async with origins(tmp_path, model, monkeypatch) as ((faulty, *others), _):
        with monkeypatch.context() as alone:
            alone.setattr(faulty.key_maker, "_peers", dict)
            await faulty.install(model.version)
        await asyncio.gather(*(origin.install(model.version) for origin in others))
        for origin in *others, faulty:
            await origin.key_maker.review(model.version)
            assert has_right_keys(origin, model)
            assert bool(origin._library.corrected_at()) == (origin is faulty)


@pytest.mark.parametrize("lender", ["c0", "c1"])
async def test_one_peers_keys_are_borrowed_until_the_store_is_back(model, tmp_path, monkeypatch, lender):
    async with origins(tmp_path, model, monkeypatch) as (every, urls):
        peer, borrower, is_faulty = every[NAMES.index(lender)], every[2], lender == "c0"
        del urls["c1" if is_faulty else "c0"]
        peer.key_maker._peers = dict
        await peer.install(model.version)
        name = model.manifest.slices[0][0].hash
        with monkeypatch.context() as outage:
            outage.setattr(borrower.key_maker, "_read", Mock(side_effect=SliceStoreAway("it is away")))
            await borrower.install(model.version)
            await borrower.key_maker.review(model.version)
        assert borrower._library.keys(name) == peer._library.keys(name)
        assert not await peer.key_maker._ask(urls["c2"], name, None), "they would count as a second vote"
        await borrower.key_maker.review(model.version)
        assert has_right_keys(borrower, model) and await peer.key_maker._ask(urls["c2"], name, None)
        assert bool(borrower._library.corrected_at()) == is_faulty


@pytest.mark.cluster
@pytest.mark.parametrize("coordinators", [2, 3])
async def test_a_dispatcher_restarts_once_its_coordinators_keys_are_outvoted(up, coordinators):
    cluster = up("--coordinators", coordinators, "--workers", 3)
    faulty, name = cluster.coordinators[0], Model.open(cluster.model_dir).manifest.slices[0][0].hash
    folder = Path(faulty["dir"])
    library = Library(folder / "library", derive(folder.parent / "secret", "check"))
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
    right, dispatchers = await eventually(lambda: library.keys(name)), roles_of(faulty, "dispatcher")
    library.save_keys(name, flip_bit(right, -1))
    signal_each(roles_of(faulty, "origin"), signal.SIGKILL)  # It may have reviewed the right keys already.
    await eventually(lambda: library.keys(name) == right)
    await eventually(lambda: not any(each.is_running() for each in dispatchers))
    await readiness_when(cluster.url, 200)
    assert await chat(cluster.url, chat_body(2)) == cluster.expected(chat_body(2))


@pytest.mark.parametrize("failure", [SliceStoreAway, BadInput])
async def test_lost_keys_are_borrowed_however_the_store_fails(model, tmp_path, monkeypatch, failure):
    async with origins(tmp_path, model, monkeypatch) as ((_, loser, peer), urls):
        del urls["c0"]
        await asyncio.gather(loser.install(model.version), peer.install(model.version))
        monkeypatch.setattr(loser.key_maker, "_read", read := Mock(side_effect=failure("no slice")))
        for name, info in model.manifest.slices_by_hash().items():
            loser._library.keys_file(name).unlink()
            await loser.key_maker.obtain(model.version, info)
        assert has_right_keys(loser, model)
        assert failure is BadInput or read.call_count == 1, "each key waited for a store that is away"


def test_keys_with_any_flipped_bit_do_not_fit_their_slice(model):
    loaded = Slice.load(model.path(model.manifest.slices[0][0].hash))
    checker = Checker(SECRET, loaded.hidden, loaded.intermediate)
    keys = checker.make_keys(loaded)
    assert checker.are_keys_of(loaded, keys)
    for at in range(8 + int.from_bytes(keys[:8], "little"), len(keys), 37):
        assert not checker.are_keys_of(loaded, keys[:at] + bytes([keys[at] ^ 1 << at % 7]) + keys[at + 1 :])


async def test_wrong_keys_are_never_saved_and_one_peer_lends_right_ones(model, tmp_path, monkeypatch):
    async with origins(tmp_path, model, monkeypatch) as ((_, faulty, peer), urls):
        del urls["c0"]
        peer.key_maker._peers = dict
        await peer.install(model.version)
        monkeypatch.setattr(Checker, "make_keys", make_wrong_keys)
        with monkeypatch.context() as alone, pytest.raises(BadInput, match="wrong check keys"):
            alone.setattr(faulty.key_maker, "_peers", dict)
            await faulty.install(model.version)
        assert not list(faulty._library.keys_dir.iterdir())
        await faulty.install(model.version)
        await faulty.key_maker.review(model.version)
    monkeypatch.undo()
    assert has_right_keys(faulty, model)


@pytest.mark.parametrize("is_still_faulty", [False, True])
async def test_of_two_that_differ_the_one_with_wrong_keys_yields(
    model, tmp_path, monkeypatch, is_still_faulty
):
    async with origins(tmp_path, model, monkeypatch) as ((_, faulty, peer), urls):
        del urls["c0"]
        for name in model.manifest.slices_by_hash():  # As an earlier release left them.
            loaded = Slice.load(model.path(name))
            checker = Checker(SECRET, loaded.hidden, loaded.intermediate)
            faulty._library.save_keys(name, make_wrong_keys(checker, loaded))
            peer._library.save_keys(name, checker.make_keys(loaded))
        await peer.key_maker.review(model.version)
        with monkeypatch.context() as machine:
            if is_still_faulty:
                machine.setattr(Checker, "make_keys", make_wrong_keys)
            await faulty.key_maker.review(model.version)
    for origin in peer, faulty:
        assert has_right_keys(origin, model)
        assert bool(origin._library.corrected_at()) == (origin is faulty)


@pytest.mark.cluster
async def test_a_faulty_one_of_two_coordinators_bars_nobody(up, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster = up("--coordinators", 2, "--workers", 2, modules={"origin": "tests.origin.faulty_origin"})
    for seed, url in enumerate(cluster.urls):
        await readiness_when(url, 200)
        assert await chat(url, chat_body(seed)) == cluster.expected(chat_body(seed))
    folders = [Path(each["dir"]) for each in cluster.coordinators]
    for name in Model.open(cluster.model_dir).manifest.slices_by_hash():
        assert len({(folder / "library" / "keys" / name).read_bytes() for folder in folders}) == 1
    assert not any("barred" in (folder.parent / "log").read_text() for folder in folders)


async def test_a_slice_costs_each_of_many_coordinators_few_requests(tmp_path):
    model = make_toy(tmp_path / "model", layers=1, **spreading.SHAPE)
    async with contextlib.AsyncExitStack() as stack:
        made, _ = await spreading.spread(10, model, tmp_path, stack)
    assert max(made.values()) <= spreading.MOST_REQUESTS_A_SLICE * len(model.manifest.slices_by_hash())
