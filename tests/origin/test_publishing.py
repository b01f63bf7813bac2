import asyncio
import io
import itertools
import shutil
import socket
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.cluster.library import Library
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.toy import make_toy, vary_toy
from shoal.origin import publishing
from shoal.origin.library_writer import Interrupted, LibraryWriter, hash_file
from shoal.origin.publishing import publish
from shoal.origin.replicator import Replicator
from shoal.wire.bearer import bearer
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, reference_reply, status_when


async def chunks(*pieces):
    for piece in pieces:
        if isinstance(piece, Exception):
            raise piece
        yield piece


async def send_and_hang_up(url, data, partial, key):
    async def body():
        yield data
        await asyncio.Event().wait()

    async with aiohttp.ClientSession() as session:
        sending = asyncio.ensure_future(session.put(url, data=body(), headers=bearer(key)))
        await eventually(lambda: partial.exists() and partial.stat().st_size)
        sending.cancel()


async def test_a_broken_transfer_resumes_and_a_wrong_one_leaves_nothing(tmp_path):
    (tmp_path / "whole").write_bytes(b"abcdef")
    name, writer = hash_file(tmp_path / "whole"), LibraryWriter(Library(tmp_path / "library"))
    with pytest.raises(BadInput, match="hash"):
        await writer.receive(name, 0, 6, chunks(b"abcdeX"))
    with pytest.raises(BadInput, match="longer"):
        await writer.receive(name, 0, 6, chunks(b"abcdefg"))
    with pytest.raises(ConnectionError):
        await writer.receive(name, 0, 6, chunks(b"abc", ConnectionError()))
    assert (writer.received_bytes(name), await writer.verify(name)) == (3, False)
    with pytest.raises(Interrupted):
        await writer.receive(name, 2, 6, chunks(b"cdef"))
    await writer.receive(name, 3, 6, chunks(b"def"))
    assert await writer.verify(name)


@pytest.mark.parametrize("left", [lambda whole: whole, lambda whole: whole + b"\0", lambda whole: whole[:9]])
async def test_a_manifest_is_fetched_whatever_a_crash_left_of_it(tmp_path, monkeypatch, left):
    model, library = make_toy(tmp_path / "toy", layers=1), Library(tmp_path / "library")
    (tmp_path / model.version).write_bytes(model.manifest_bytes)
    writer, app = LibraryWriter(library), web.Application()
    with pytest.raises(ConnectionError):
        await writer.receive(model.version, 0, 1 << 20, chunks(left(model.manifest_bytes), ConnectionError()))
    app.add_routes([web.static("/", tmp_path)])
    role = SimpleNamespace(
        library=library, settings=SimpleNamespace(name="own"), report_metrics=lambda read: None
    )
    async with TestServer(app) as peer, aiohttp.ClientSession() as session:
        monkeypatch.setattr(Replicator, "_peers", lambda _: {"peer": f"http://127.0.0.1:{peer.port}"})
        await Replicator(role, writer, session)._fetch_manifest(model.version)
    assert library.manifest(model.version) == model.manifest


def test_a_model_that_does_not_fit_is_refused_before_it_is_sent(tmp_path):
    with pytest.raises(BadInput, match="not enough disk"):
        LibraryWriter(Library(tmp_path)).check_room({"0" * 64: shutil.disk_usage(tmp_path).total})


def test_damaged_keys_count_as_missing(tmp_path):
    library = Library(tmp_path)
    library.save_keys("slice", b"keys")
    assert library.keys("slice") == b"keys"
    (library.keys_dir / "slice").write_bytes((library.keys_dir / "slice").read_bytes()[:-1])
    assert library.keys("slice") is None


@pytest.mark.cluster
async def test_rollout_and_rollback_under_load_fail_no_chat(up, tmp_path):
    cluster = up()
    old = Model.open(cluster.model_dir)
    new = vary_toy(old, tmp_path / "new", seed=1, changed=0.5)
    folders = {old.version: cluster.model_dir, new.version: tmp_path / "new"}
    files = Path(cluster.coordinators[0]["dir"]) / "library" / "files"
    seeds, replies = itertools.count(), {}

    async def keep_chatting():
        for seed in seeds:
            replies[seed] = await chat(cluster.url, chat_body(seed))
            await asyncio.sleep(0.2)

    async with asyncio.timeout(2 * TIMEOUT_S), asyncio.TaskGroup() as tasks:
        chatters = [tasks.create_task(keep_chatting()) for _ in range(2)]
        for model in (new, old):
            await publish(folders[model.version], cluster.url, until_serving=True)
            await status_when(cluster.url, lambda status: len(status["versions"]) == 1)
            kept = {model.version, *model.manifest.files()}
            await eventually(lambda kept=kept: {path.name for path in files.iterdir()} == kept)
        for chatter in chatters:
            chatter.cancel()

    assert [version for version, _ in itertools.groupby(replies[seed].version for seed in sorted(replies))][
        -2:
    ] == [
        new.version,
        old.version,
    ]
    for seed, reply in replies.items():
        assert reply == reference_reply(folders[reply.version], chat_body(seed))


@pytest.mark.cluster
async def test_the_origin_resumes_refuses_damage_and_shows_only_slices(up, tmp_path):
    cluster = up("--workers", 0)
    [coordinator] = (await status_when(cluster.url))["coordinators"]
    model = make_toy(tmp_path / "new", seed=5)
    first = model.path(model.manifest.slices[0][0].hash)
    whole = first.read_bytes()

    first.write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
    with pytest.raises(BadInput, match=f"{first} is damaged"):
        await publish(tmp_path / "new", cluster.url)
    assert (await status_when(cluster.url))["wanted"] != model.version

    first.write_bytes(whole)
    half = len(whole) // 2
    partial = Path(cluster.coordinators[0]["dir"]) / "library" / "partial" / first.name
    key = (cluster.folder / "admin.key").read_text()
    await send_and_hang_up(
        f"{coordinator['publish_url']}/{model.version}/{first.name}", whole[:half], partial, key
    )
    progress = []
    await publish(tmp_path / "new", cluster.url, on_progress=lambda *step: progress.append(step))
    sent = [done for stage, done, _ in progress if stage == "sending"]
    slices = [info for layer in model.manifest.slices for info in layer]
    assert len(sent) == 1 + len(slices)  # The other files came the first time.
    assert sent[1] - sent[0] < len(whole)
    assert sent[-1] == sum(model.manifest.files().values())

    async with aiohttp.ClientSession() as session:
        origin = coordinator["origin_url"]
        async with session.get(f"{origin}/{first.name}", headers={"Range": "bytes=10-19"}) as part:
            assert (part.status, await part.read()) == (206, whole[10:20])
            assert part.headers["Access-Control-Allow-Origin"] == "*"
        for path in (model.manifest.ends.hash, model.version, f"keys/{first.name}", "0" * 64):
            assert (await session.get(f"{origin}/{path}")).status == 404
        from_a_page = {"Origin": "https://page.example"}
        commit = f"{coordinator['publish_url']}/{model.version}/wanted"
        assert (await session.put(commit, headers=from_a_page)).status == 403


async def lacks_nothing(request):
    return web.json_response({})


async def publish_while_told(folder, answers, take=lacks_nothing):
    """Each status says the next of these: which version is wanted and which serves, or a proxy's response."""

    async def status(request):
        if isinstance(answer := next(answers), web.Response):
            return answer
        wanted, serving = answer
        versions = {"versions": [wanted, serving], "serving": serving}
        coordinator = {"name": "c0", "url": url, "publish_url": url, "live": True} | versions
        return web.json_response({"coordinators": [coordinator], "joining": [], "wanted": wanted} | versions)

    app = web.Application()
    app.add_routes([web.get("/v1/status", status), web.put("/{path:.+}", take)])
    async with TestServer(app) as server, asyncio.timeout(TIMEOUT_S):
        url = str(server.make_url(""))
        return await publish(folder, url, until_serving=True)


async def test_an_older_status_after_a_newer_one_is_not_taken_for_another_publish(tmp_path):
    new = make_toy(tmp_path, layers=1, experts=8).version
    before, filling = ("old", "old"), (new, "old")
    answers = iter([before, filling, before, filling, before, (new, new)])
    assert await publish_while_told(tmp_path, answers) == new


async def test_a_version_that_was_replaced_is_said_to_be(tmp_path):
    new = make_toy(tmp_path, layers=1, experts=8).version
    answers = itertools.chain([("old", "old"), (new, "old")], itertools.repeat(("rival", "old")))
    with pytest.raises(BadInput, match="version rival was published in the meantime"):
        await publish_while_told(tmp_path, answers)


@pytest.mark.parametrize(
    "first", ["its last key", ConnectionResetError(), ConnectionRefusedError()], ids=repr
)
async def test_a_publish_without_the_admin_key_outlasts_a_restart_of_the_origin(tmp_path, monkeypatch, first):
    new, keys = make_toy(tmp_path, layers=1, experts=8).version, iter([first])

    async def connect(name):
        reader, key = asyncio.StreamReader(), next(keys, "its new key")
        if isinstance(key, Exception):
            reader.set_exception(key)
        else:
            reader.feed_data(key.encode())
            reader.feed_eof()
        return reader, io.BytesIO()

    async def take(request):
        is_allowed = request.headers.get("Authorization") == "Bearer its new key"
        return web.json_response({}, status=200 if is_allowed else 401)

    monkeypatch.setattr("shoal.wire.local_key._connect", connect)
    assert await publish_while_told(tmp_path, itertools.repeat((new, new)), take) == new


async def test_a_coordinator_that_never_answers_is_said_to(tmp_path, monkeypatch):
    monkeypatch.setattr(publishing, "STATUS_TIMEOUT", aiohttp.ClientTimeout(0.1))
    make_toy(tmp_path / "toy", layers=1, experts=8)
    with socket.create_server(("127.0.0.1", 0)) as deaf, pytest.raises(BadInput, match="no answer"):
        await publish(tmp_path / "toy", f"http://127.0.0.1:{deaf.getsockname()[1]}")


@pytest.mark.parametrize("status", [500, 502, 504])
async def test_a_proxys_word_for_a_dead_coordinator_is_tried_again(tmp_path, status):
    new, statuses = make_toy(tmp_path, layers=1, experts=8).version, iter([status])

    def answers():
        yield "old", "old"
        yield web.Response(status=status)
        yield from itertools.repeat((new, new))

    async def take(request):
        return web.json_response({}, status=next(statuses, 200))

    assert await publish_while_told(tmp_path, answers(), take) == new


async def test_a_file_that_is_sent_and_never_arrives_is_no_progress(tmp_path, monkeypatch):
    monkeypatch.setattr(publishing, "TIMEOUT_S", 1.0)
    name = make_toy(tmp_path, layers=1, experts=8).manifest.ends.hash

    async def take(request):
        await request.read()
        return web.json_response({name: 0}, status=503 if request.query else 200)

    with pytest.raises(BadInput, match="answered 503"):
        await publish_while_told(tmp_path, itertools.repeat(("old", "old")), take)
