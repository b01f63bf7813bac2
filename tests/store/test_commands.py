"""An operator's way through `shoal store`, on a replica set."""

import asyncio
import subprocess
import sys

import pytest

from shoal.cluster.ports import reserve_ports
from shoal.durable import write_private
from shoal.store.sqlite import SqliteStore
from tests.store.test_backup import put, shoal_store

pytestmark = pytest.mark.cluster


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
        assert "Restored 1 records" in shoal_store("restore", tmp_path / "backup", *config, "--yes").output
        assert "nothing to force" in shoal_store("force-start", *config, "--yes").output
        assert "already" in shoal_store("replace", *config).output
        second.terminate()
        assert second.wait(120) == 0
        status = shoal_store("status", *config)
        assert status.exit_code == 1 and "waiting for b" in status.output
        declined = shoal_store("force-start", *config, input="n\n")
        assert declined.exit_code == 1 and "Credited once" in declined.output
        assert shoal_store("force-start", *config, "--yes").exit_code == 0
        assert "Wrote 1 records" in shoal_store("backup", tmp_path / "again", *config).output
    finally:
        for process in first, second:
            process.terminate()
            process.wait()
