import asyncio
import contextlib
import hashlib
import json
import os
import re
import secrets
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
from click.testing import CliRunner
from filelock import FileLock

from shoal.cli.main import main
from shoal.deploy.local import SHOAL
from shoal.worker.identity import Identity, load_identity, read_identity, save_identity
from shoal.worker.memory import Memory, load_memory, save_memory
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, status_when


@pytest.fixture
def url():
    """A port that is ours, and where nothing listens."""
    with socket.socket() as taken:
        taken.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{taken.getsockname()[1]}"


def shoal(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)))


@pytest.mark.parametrize(
    ("arguments", "named"),
    [
        (["{url}"], "--budget"),
        (["{url}", "--budget", "lots"], "lots"),
        (["{url}", "--budget", "500000GB"], "memory has room"),
        (["{url}", "--budget", "1GB", "--cores", "0"], "--cores"),
        (["{url}", "--budget", "1GB", "--cpu-share", "nan"], "--cpu-share"),
        (["{url}", "--budget", "1GB", "--hours", "night"], "--hours"),
        (["--budget", "1GB", "status"], "options last"),
        (["pause", "2h"], "no worker has run"),
        (["{url}", "--budget", "1GB", "--up-mbit", "0"], "--up-mbit"),
        (["{url}", "--budget", "1GB", "--name", "x" * 65], "64 characters"),
        (["{url}", "--budget", "1GB", "--name", "\udcff"], "--name"),
        (["{url}", "--budget", "1GB", "--ca", __file__], "CA certificate"),
        (["no-scheme", "--budget", "1GB"], "https://"),
        (["http://", "--budget", "1GB"], "host"),
        (["http://[", "--budget", "1GB"], "host"),
    ],
)
@pytest.mark.timeout(20)
def test_bad_arguments_are_refused_by_name(tmp_path, url, arguments, named):
    result = shoal("worker", *(argument.format(url=url) for argument in arguments), "--dir", tmp_path)
    assert (result.exit_code, named in result.output) == (2, True), result.output


def test_a_folder_that_is_taken_damaged_or_impossible_is_refused(tmp_path, url):
    def refusal(folder):
        result = shoal("worker", url, "--budget", "1GB", "--dir", folder)
        assert result.exit_code == 2
        return result.output

    with FileLock(tmp_path / "lock"):
        assert "another worker" in refusal(tmp_path)
    (tmp_path / "identity.json").write_text("{}")
    assert "not a device's identity" in refusal(tmp_path)
    assert "--dir" in refusal(tmp_path / "identity.json" / "below")


def test_an_identity_is_private_moves_and_never_replaces_another(tmp_path):
    first, second, third, exported = (tmp_path / name for name in "abcd")
    load_identity(first)
    exported.write_text(shoal("identity", "export", "--dir", first).output)
    assert not (first / "identity.json").stat().st_mode & 0o077
    assert shoal("identity", "import", exported, "--dir", second).output.strip() == load_identity(first).id
    kept = load_identity(third)
    assert shoal("identity", "import", exported, "--dir", third).exit_code == 2
    assert load_identity(third) == kept != load_identity(first) == load_identity(second)


def test_another_identity_in_a_folder_does_not_inherit_the_owner(tmp_path):
    save_memory(Memory("attic", "ada", device="first"), tmp_path)
    assert [load_memory(tmp_path, device).owner for device in ("first", "second")] == ["ada", None]
    save_memory(Memory("attic", "ada"), tmp_path)  # An earlier release did not note whose they are.
    other = load_identity(tmp_path / "other")
    assert load_memory(tmp_path, other.id).owner == "ada"
    shoal("identity", "import", tmp_path / "other" / "identity.json", "--dir", tmp_path)
    assert load_memory(tmp_path, other.id).owner is None


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-be"])
def test_an_exported_file_is_imported_however_a_shell_saved_it(tmp_path, encoding):
    identity, file = load_identity(tmp_path / "a"), tmp_path / "file.json"
    assert shoal("identity", "export", file, "--dir", tmp_path / "a").exit_code == 0
    assert not file.stat().st_mode & 0o077
    file.write_bytes((file.read_text() + "\r\n").encode(encoding))
    assert shoal("identity", "import", file, "--dir", tmp_path / "b").exit_code == 0
    assert load_identity(tmp_path / "b") == identity


def test_an_old_identity_keeps_its_id_and_gains_a_key_that_its_old_file_does_not_undo(tmp_path):
    old, folder = tmp_path / "old.json", tmp_path / "worker"
    old.write_text(json.dumps({"secret": "5" * 64}))
    shoal("identity", "import", old, "--dir", folder)
    upgraded = load_identity(folder)
    assert upgraded.id == hashlib.sha256(b"5" * 64).hexdigest()[:24]
    assert shoal("identity", "import", old, "--dir", folder).exit_code == 0
    assert load_identity(folder) == upgraded


@pytest.mark.parametrize("action", ["export", "show"])
def test_a_mistyped_folder_is_named_and_gets_no_identity(tmp_path, action):
    result = shoal("identity", action, "--dir", tmp_path / "wroker")
    assert (result.exit_code, "wroker has no identity" in result.output) == (2, True)
    assert not any(tmp_path.iterdir())


def test_two_starts_on_a_new_folder_get_the_key_that_is_in_it(tmp_path, monkeypatch):
    both_look, token_hex = threading.Barrier(2), secrets.token_hex

    def make_key(size):
        with contextlib.suppress(threading.BrokenBarrierError):
            both_look.wait(0.5)
        return token_hex(size)

    monkeypatch.setattr(secrets, "token_hex", make_key)
    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(load_identity, [tmp_path] * 2)) == {read_identity(tmp_path / "identity.json")}


@pytest.mark.parametrize("action", ["import", "export"])
def test_another_key_for_the_same_old_id_replaces_none(tmp_path, action):
    keys = {
        tmp_path / "identity.json": Identity("1" * 64, "5" * 64),
        tmp_path / "usb": Identity("2" * 64, "5" * 64),
    }
    for path, identity in keys.items():
        save_identity(identity, path)
    assert shoal("identity", action, tmp_path / "usb", "--dir", tmp_path).exit_code == 2
    assert {path: read_identity(path) for path in keys} == keys


def test_a_new_key_and_its_folders_outlast_a_loss_of_power(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    load_identity(folder := tmp_path / "new" / "worker")
    assert synced == {
        path.stat().st_ino for path in (folder / "identity.json", folder, folder.parent, tmp_path)
    }


@pytest.mark.timeout(20)
def test_its_owners_file_named_lock_is_not_emptied(tmp_path, url):
    (tmp_path / "lock").write_text("1-2-3")
    assert shoal("worker", url, "--budget", "1GB", "--dir", tmp_path).exit_code == 2
    assert (tmp_path / "lock").read_text() == "1-2-3"


@pytest.mark.cluster
@pytest.mark.parametrize("output", ["closed", "blocked"])
async def test_it_serves_and_can_be_stopped_whatever_becomes_of_its_output(up, tmp_path, output):
    cluster, (reading, writing) = up("--workers", 0), os.pipe()
    with os.fdopen(reading, "rb") as reader, os.fdopen(writing, "wb", buffering=0) as writer:
        if output == "closed":
            reader.close()
        else:
            os.set_blocking(writing, False)
            while writer.write(b"x" * 4096):
                pass
            os.set_blocking(writing, True)
        command = [*SHOAL, "worker", cluster.url, "--budget", "1GB", "--dir", tmp_path / "worker"]
        with subprocess.Popen(command, stderr=writer) as worker:
            try:
                await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
                assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
                worker.terminate()
                await asyncio.to_thread(FileLock(tmp_path / "worker" / "lock", TIMEOUT_S).acquire)
                worker.terminate()
                await asyncio.to_thread(worker.wait, TIMEOUT_S)
            finally:
                worker.kill()


@pytest.mark.cluster
async def test_it_serves_from_memory_alone(up, tmp_path):
    cluster, folder = up("--workers", 0), tmp_path / "worker"
    command = [*SHOAL, "worker", cluster.url, "--budget", "1GB", "--dir", folder, "--memory-only"]
    with subprocess.Popen(command) as worker:
        try:
            await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
            assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        finally:
            worker.kill()
    assert not (folder / "slices").exists()


@pytest.mark.cluster
@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGHUP])
async def test_ctrl_c_or_a_closed_terminal_settles_the_credit_and_then_stops(up, tmp_path, stop):
    cluster, folder, log = up("--workers", 1), tmp_path / "worker", tmp_path / "log"
    await cluster.kill(cluster.workers[0])
    with log.open("w") as output:
        command = [*SHOAL, "worker", cluster.url, "--budget", "1GB", "--dir", folder]
        worker = subprocess.Popen(["env", "--default-signal=HUP", *command], stderr=output)
    try:
        await eventually(lambda: "serving" in log.read_text())
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        worker.send_signal(stop)
        assert await asyncio.to_thread(worker.wait, TIMEOUT_S) == 0
    finally:
        worker.kill()
    credited = int(re.search(r"Stopped, with ([\d,]+) pieces", log.read_text())[1].replace(",", ""))
    async with aiohttp.ClientSession() as session, session.get(f"{cluster.url}/v1/credits") as response:
        assert (await response.json())["credits"][load_identity(folder).id] == credited > 0
