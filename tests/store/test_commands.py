"""An operator's way through `shoal store`, on a replica set."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from shoal.config.ports import reserve_ports
from shoal.store import backup
from shoal.store.replicas import host_notes
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from tests.store.test_backup import identity_file, put, shoal_store
from tests.store.test_replacing import contents, kept_in

pytestmark = pytest.mark.cluster

TIMEOUT_S = 400  # A copy whose source is killed takes mongod 100 s to give up.


def write_settings(folder, names):
    ports = {name: reserve_ports(16) for name in names}
    members = "".join(
        f'{name} = {{host = "127.0.0.1", first_port = {port}}}\n' for name, port in ports.items()
    )
    write_private(folder / "secret", "ab" * 32)
    for name, port in ports.items():
        own = f'name = "{name}"\ndir = "{name}"\nsecret_file = "secret"\ncores = 2\nfirst_port = {port}\n'
        (folder / f"{name}.toml").write_text(f"{own}[store_members]\n{members}")


def test_restore_into_a_new_replica_set_then_lose_a_member_and_force_the_start(tmp_path):
    write_settings(tmp_path, "ab")
    asyncio.run(put(SqliteStore(tmp_path / "backup"), "request/1"))
    config = ("--config", tmp_path / "a.toml")
    serve = [sys.executable, "-m", "shoal", "store", "serve", "--bootstrap", "--config"]
    as_a_scripts_background_job = ["sh", "-c", 'trap "" INT; exec "$@"', "sh"]
    first = subprocess.Popen([*serve, tmp_path / "a.toml"])
    second = subprocess.Popen([*as_a_scripts_background_job, *serve, tmp_path / "b.toml"])
    try:
        two = shoal_store("status", *config, "--wait", 180)
        assert two.exit_code == 1 and "is serving" in two.output and "none may stop" in two.output
        stray = subprocess.run([*serve, tmp_path / "a.toml"], capture_output=True, text=True, check=False)
        assert "already running" in stray.stderr
        assert (
            "Restored 1 records"
            in shoal_store("restore", "--replace", tmp_path / "backup", *config, "--yes").output
        )
        assert (
            "set-aside" in shoal_store("restore", "--replace", tmp_path / "backup", *config, "--yes").output
        )
        assert "already running" in shoal_store("set-aside", tmp_path / "backup", *config).output
        assert "nothing to force" in shoal_store("force-start", *config, "--yes").output
        assert "already" in shoal_store("replace", *config).output
        second.terminate()
        assert second.wait(120) == 0
        status = shoal_store("status", *config)
        assert status.exit_code == 1 and "waiting for b" in status.output
        declined = shoal_store("force-start", *config, input="n\n")
        assert declined.exit_code == 1 and "Credited once" in declined.output
        assert shoal_store("force-start", *config, "--yes").exit_code == 0
        # The other says that the first admin key has ended, as after any backup without an identity.
        assert "Wrote 2 records" in shoal_store("backup", tmp_path / "again", *config).output
    finally:
        for process in first, second:
            process.terminate()
            process.wait()
    before = contents(tmp_path / "a" / "store")
    assert "not a readable backup" in shoal_store("set-aside", tmp_path / "a.toml", *config).output
    assert contents(tmp_path / "a" / "store") == before
    assert contents(kept_in(shoal_store("set-aside", tmp_path / "again", *config)) / "store") == before | {
        Path(host_notes.LEFT): b""
    }
    assert before and not (tmp_path / "a" / "store").exists()


@pytest.mark.timeout(1800)  # Each of its steps has its own timeout.
@pytest.mark.parametrize(
    ("dying", "own_steps"),
    [("a", {"replSetInitiate", "replSetReconfig", "put request/1 mark", "delete", "rename"}), ("b", set())],
)
def test_a_serve_that_is_killed_after_each_of_its_steps_founds_the_store_and_loses_nothing(
    tmp_path, dying, own_steps
):
    write_settings(tmp_path, "ab")
    asyncio.run(put(SqliteStore(tmp_path / "a" / "store.sqlite"), "request/1"))
    identity_file(tmp_path / "a" / "store.sqlite")
    (steps := tmp_path / "steps").touch()
    config = ("--config", tmp_path / "a.toml")

    def has_opened():
        return "opened True" in steps.read_text()

    def serve(name):
        program = ["tests.store.dying_serve", steps] if name == dying and not has_opened() else ["shoal"]
        arguments = ["store", "serve", "--bootstrap", "--config", tmp_path / f"{name}.toml"]
        root = Path(__file__).parents[2]
        return subprocess.Popen([sys.executable, "-m", *program, *arguments], cwd=root, process_group=0)

    running = {name: serve(name) for name in "ab"}
    try:
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert running[dying].wait(0.2) == -signal.SIGKILL
                running[dying], deadline = serve(dying), time.monotonic() + TIMEOUT_S
                if has_opened():
                    break
            assert time.monotonic() < deadline, f"it is stuck after {steps.read_text()}"
        assert "is serving" in shoal_store("status", *config, "--wait", TIMEOUT_S).output
        assert "Wrote 1 records" in shoal_store("backup", tmp_path / "backup", *config).output
    finally:
        for process in running.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    assert backup.read(tmp_path / "backup", "request/1") == b"request/1"
    assert not (tmp_path / "a" / "store.sqlite").exists()
    assert own_steps | {"allow", "opened False", "start", "note", "end"} <= set(
        steps.read_text().splitlines()
    )
