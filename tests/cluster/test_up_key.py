"""The key of `shoal up`. Reaching its port, as anybody can through a tunnel, proves nothing."""

import asyncio
import contextlib
import shlex
import subprocess
from urllib.parse import urlsplit

import aiohttp
import psutil
import pytest
from aiohttp import web
from msgspec.structs import replace

from shoal.config.ports import reserve_ports
from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL, LocalCoordinator, ProcessGroup
from shoal.wire.bearer import bearer
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually, status_when

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("up"), "--workers", 1, private=True) as started:
        yield started


async def run(*command, **options):
    options |= {"capture_output": True, "text": True, "timeout": TIMEOUT_S}
    return await asyncio.to_thread(subprocess.run, list(map(str, command)), **options)


@contextlib.asynccontextmanager
async def tunnel(url):
    """Like `ssh -R`, it adds no header. Gives its URL, and all bytes that callers sent."""
    sent = bytearray()

    async def pipe(reader, writer, record):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                record += data
                writer.write(data)

    async def serve(reader, writer):
        inner = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        await asyncio.gather(pipe(reader, inner[1], sent), pipe(inner[0], writer, bytearray()))

    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1")) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", sent


@contextlib.contextmanager
def worker(url, folder):
    command = [*SHOAL, "worker", url, "--budget", "20MB", "--dir", str(folder), "--priority", "normal"]
    group = ProcessGroup([*command, "--on-battery"], folder.with_suffix(".log"))
    group.start()
    try:
        yield group
    finally:
        group.kill()


async def upload(session, url):
    form = aiohttp.FormData({"purpose": "batch"})
    form.add_field("file", b"{}\n", filename="mine.jsonl")
    async with session.post(f"{url}/v1/files", data=form, raise_for_status=True) as response:
        return f"/v1/files/{(await response.json())['id']}"


async def test_a_stranger_can_neither_chat_nor_touch_the_owners_files(cluster):
    async with tunnel(cluster.url) as (url, sent), aiohttp.ClientSession() as stranger:
        for key in None, "unused", "é":
            async with stranger.post(
                f"{url}/v1/chat/completions", json=chat_body(1), headers=bearer(key)
            ) as got:
                assert got.status == 401
        async with aiohttp.ClientSession(headers=bearer(cluster.key)) as owner:
            file = await upload(owner, cluster.url)
            for method, path in ("GET", "/v1/files"), ("GET", f"{file}/content"), ("DELETE", file):
                for session, at, status in (stranger, url, 401), (owner, cluster.url, 200):
                    async with session.request(method, at + path) as response:
                        assert response.status == status
        refused = await run(*SHOAL, "chat", "--url", url, "hello")
        assert "needs an API key" in refused.stderr and cluster.key.encode() not in sent
        assert await chat(url, chat_body(1), bearer(cluster.key)) == cluster.expected(chat_body(1))


async def test_a_device_needs_the_link_once_and_never_sends_its_key(cluster, tmp_path):
    async with tunnel(cluster.url) as (url, sent):
        with worker(url, tmp_path / "far") as far:
            await eventually(lambda: "this cluster is private" in far.log.read_text())
            status = await status_when(cluster.url, lambda now: now.get("turned_away"))
            assert (status["devices"], status["turned_away"]) == (1, {"without the key": 1})
        for given in f"{url}/join#key={cluster.key}", url:
            with worker(given, tmp_path / "far") as far:
                await status_when(cluster.url, lambda now: now["devices"] == 2)
                await far.stop()
            await status_when(cluster.url, lambda now: now["devices"] == 1)
        assert cluster.key.encode() not in sent and cluster.key not in far.log.read_text()


async def test_no_other_link_takes_a_working_key_away(cluster, tmp_path):
    async with tunnel(cluster.url) as (url, _):
        for given in f"{url}/join#key={cluster.key}", f"{url}/join#key=an-old-one", url:
            with worker(given, tmp_path / "far") as far:
                await status_when(cluster.url, lambda now: now["devices"] == 2)
                refused = await run(
                    *SHOAL, "worker", f"{url}#key=another", "--budget=20MB", "--dir", tmp_path / "far"
                )
                assert "another worker is using" in refused.stderr
                await far.stop()
            await status_when(cluster.url, lambda now: now["devices"] == 1)


async def test_a_proxy_on_loopback_gets_nothing_from_the_owners_commands(cluster, tmp_path, monkeypatch):
    """It may lead to another machine's loopback."""
    async with tunnel(cluster.url) as (proxy, sent):
        with monkeypatch.context() as proxied:
            proxied.setenv("http_proxy", proxy)
            proxied.setenv("no_proxy", "")
            assert not (await run(*SHOAL, "chat", "--url", cluster.url, "--max-tokens", "2", "hi")).returncode
            with worker(cluster.url, tmp_path / "own") as own:
                await status_when(cluster.url, lambda now: now["devices"] == 2)
                await own.stop()
        await status_when(cluster.url, lambda now: now["devices"] == 1)
        assert not sent


async def test_the_owners_commands_and_the_printed_lines_need_nothing_copied(cluster):
    expected = cluster.expected(chat_body(1)).text
    for url in cluster.url, cluster.url.replace("127.0.0.1", "localhost"):
        said = await run(*SHOAL, "chat", "--url", url, "--seed", 1, "--max-tokens", 8, "the deep blue sea")
        assert said.stdout == expected + "\n"
    for words in ["status"], ["credits"], ["model", "publish", cluster.model_dir]:
        assert (await run(*SHOAL, *words, "--url", cluster.url)).returncode == 0

    await eventually(lambda: "curl" in cluster.up.log.read_text())
    printed = cluster.up.log.read_text()
    assert all(f"{cluster.url}/{page}#key={cluster.key}\n" in printed for page in ("", "chat", "join"))
    _, url, _, header, _, body = shlex.split(printed[printed.index("curl") :].splitlines()[0])
    async with aiohttp.request("POST", url, headers=[header.split(": ")], data=body) as response:
        assert response.status == 200
    assert (cluster.folder / "cluster.key").stat().st_mode & 0o077 == 0
    logs = [*cluster.folder.glob("**/log"), cluster.folder / "cluster.json"]
    assert not any(cluster.key in path.read_text() for path in logs)


async def test_an_open_chat_gives_no_key_to_what_takes_the_port_next(up):
    cluster, keys = up("--workers", 1, private=True), []

    async def note(request):
        keys.append(request.headers.get("Authorization"))
        return web.Response(status=400)

    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    options = "--url", cluster.url, "--max-tokens", "2", "--deadline", "20"
    chatting = await asyncio.create_subprocess_exec(*SHOAL, "chat", *options, **pipes)
    chatting.stdin.write(b"one\n")
    assert await chatting.stdout.readline()
    await asyncio.to_thread(cluster.stop)
    runner = web.ServerRunner(web.Server(note))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", urlsplit(cluster.url).port).start()
    await chatting.communicate(b"two\n")
    await runner.cleanup()
    assert chatting.returncode and not keys


async def test_a_keyless_folder_keeps_all_under_its_key_and_under_a_new_one(up):
    first, unseeded, kept = up("--workers", 1), chat_body(seed=None), {"Idempotency-Key": "kept"}
    assert not load_settings(first.folder / "c0" / "shoal.toml").api_keys
    answer = await chat(first.url, unseeded, kept)
    async with aiohttp.ClientSession() as session:
        file = await upload(session, first.url)
    first.stop()
    old_key = None
    for _ in range(2):
        later = up(private=True)
        with pytest.raises(AssertionError, match="invalid_api_key"):
            await chat(later.url, unseeded, kept | bearer(old_key))
        assert await chat(later.url, unseeded, kept | bearer(later.key)) == answer
        async with aiohttp.request(
            "GET", f"{later.url}{file}/content", headers=bearer(later.key)
        ) as response:
            assert await response.read() == b"{}\n"
        old_key = later.key
        later.stop()
        await run(*SHOAL, "rotate", "secret", later.folder, check=True)


async def test_the_owners_programs_find_the_key_at_the_clusters_public_host(up):
    cluster = up("--workers", 1, private=True, listen="0.0.0.0", public_host="127.0.0.2", tls=False)
    for url in cluster.url, cluster.url.replace("127.0.0.2", "127.0.0.1"):
        said = await run(*SHOAL, "chat", "--url", url, "--seed", 1, "--max-tokens", 8, "the deep blue sea")
        assert said.stdout == cluster.expected(chat_body(1)).text + "\n"


async def test_a_worker_lends_to_the_trial_of_a_restore(cluster, tmp_path):
    live, port = load_settings(cluster.folder / "c0" / "shoal.toml"), reserve_ports(16)
    apart = {"dir": tmp_path / "data", "secret_file": tmp_path / "secret", "public_host": "localhost"}
    settings = replace(live, **apart, port=port, first_port=port + 1, cores=2)
    trial, file = LocalCoordinator(settings, live.secret_file.read_text()), tmp_path / "backup"
    await run(*SHOAL, "store", "backup", file, "--config", cluster.folder / "c0" / "shoal.toml", check=True)
    await run(*SHOAL, "store", "restore", "--trial", "--yes", file, "--config", trial.config, check=True)
    trial.start()
    try:
        await status_when(trial.url)
        await run(*SHOAL, "model", "publish", cluster.model_dir, "--url", trial.url, "--trial", check=True)
        with worker(trial.url, tmp_path / "new"):
            status = await status_when(trial.url, lambda now: now["devices"] or now.get("turned_away"))
        assert not status.get("turned_away")
    finally:
        trial.kill()


async def test_no_links_key_stays_in_a_workers_command_line(cluster, tmp_path):
    async with tunnel(cluster.url) as (url, _):
        with worker(f"{url}/join#key={cluster.key}).", tmp_path / "far") as far:
            await eventually(lambda: "Device " in far.log.read_text())
            words = psutil.Process(far.pgid).cmdline()
            assert "worker" in words and cluster.key not in " ".join(words)
            await status_when(cluster.url, lambda now: now["devices"] == 2)
            await far.stop()
        await status_when(cluster.url, lambda now: now["devices"] == 1)
