import asyncio
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.cluster.library import Library
from shoal.config.secrets import derive
from shoal.origin import replicator
from shoal.origin.library_writer import DAY_S, LibraryWriter
from shoal.origin.retired_keys import RetiredKeys
from tests.clusters import eventually

RETIRED, EXPIRED, DAMAGED, SERVING = (digit * 64 for digit in "0123")


@pytest.fixture
async def session():
    async with aiohttp.ClientSession() as session:
        yield session


@pytest.fixture
async def peer_url(tmp_path, session):
    library = Library(tmp_path / "peer")
    for name, age_s in (DAMAGED, 0), (RETIRED, DAY_S / 2), (EXPIRED, 2 * DAY_S), (SERVING, 0):
        library.save_keys(name, name.encode())
        os.utime(library.keys_dir / name, (time.time() - age_s,) * 2)
    (library.keys_dir / DAMAGED).write_bytes(b"rot")
    (library.keys_dir / f"{RETIRED}.draft").touch()
    (library.files / SERVING).touch()
    app = web.Application()
    app.add_routes(RetiredKeys(library, session).routes())
    async with Server(app) as server:
        yield f"http://127.0.0.1:{server.port}"


async def test_only_whole_keys_of_retired_slices_are_copied_and_they_keep_their_age(
    tmp_path, session, peer_url
):
    library = Library(tmp_path / "new")
    (library.keys_dir / RETIRED).write_bytes(b"")
    await RetiredKeys(library, session).fetch_from(peer_url)
    [path] = library.keys_dir.iterdir()
    assert library.keys(RETIRED) == RETIRED.encode()
    assert time.time() - path.stat().st_mtime == pytest.approx(DAY_S / 2, rel=0.05)


def test_keys_that_0_3_1_hid_are_found_and_get_their_name_back(tmp_path):
    (library := Library(tmp_path)).save_keys(RETIRED, b"keys")
    (library.keys_dir / RETIRED).rename(library.keys_dir / f"{RETIRED}.2")
    assert library.keys(RETIRED) == b"keys" and RETIRED in RetiredKeys(library, None)._ages()
    LibraryWriter(library).sweep([RETIRED])
    assert [path.name for path in library.keys_dir.iterdir()] == [RETIRED]


async def test_a_replicator_goes_on_to_the_next_peer_if_one_has_none_to_offer(
    tmp_path, session, peer_url, monkeypatch
):
    library = Library(tmp_path / "new")
    role = SimpleNamespace(library=library, report_metrics=lambda read: None)
    monkeypatch.setattr(replicator.Replicator, "_peer_urls", lambda _: [f"{peer_url}/missing", peer_url])
    running = asyncio.create_task(replicator.Replicator(role, LibraryWriter(library), session).run())
    await eventually(lambda: library.keys(RETIRED))
    running.cancel()
    await asyncio.wait([running])


@pytest.mark.cluster
async def test_a_machine_that_returns_empty_gets_them_from_its_peers(up):
    cluster = up("--coordinators", 3, "--workers", 0)
    kept, _, replaced = cluster.coordinators
    secret = derive(Path(kept["dir"]).parent / "secret", "check")
    Library(Path(kept["dir"]) / "library", secret).save_keys(RETIRED, b"keys")
    await cluster.kill(replaced)
    shutil.rmtree(replaced["dir"])
    cluster.restart(replaced)
    assert (
        await eventually(lambda: Library(Path(replaced["dir"]) / "library", secret).keys(RETIRED)) == b"keys"
    )


async def test_another_fleets_keys_are_fetched_once_a_claim_needs_them(tmp_path, session, peer_url):
    library = Library(tmp_path / "own")
    assert library.keys_or_ask(SERVING) is library.keys_or_ask(DAMAGED) is None
    await RetiredKeys(library, session).fetch_asked([f"{peer_url}/another-model", peer_url])
    assert [path.name for path in library.keys_dir.iterdir()] == [SERVING]
    assert library.keys_or_ask(SERVING) == SERVING.encode() and not any(library.asked.iterdir())
