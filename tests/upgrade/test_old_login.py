"""Without API keys, an old coordinator that the upgrade can't see must have lost its way into MongoDB."""

import contextlib
import re
import subprocess
import time

import pymongo
import pytest

from shoal.config.settings import load_settings
from shoal.system.durable import write_private
from shoal.upgrade import procedure
from tests.store.test_replacing import find_mongod, reserve_ports
from tests.upgrade.old_calls import OldMongo, binds_anew
from tests.upgrade.test_fence import USED, Site

pytestmark = pytest.mark.cluster


@pytest.fixture
def admin(tmp_path):
    """Of a replica set that asks for passwords."""
    (folder := tmp_path / "mongo").mkdir()
    write_private(key := tmp_path / "key", "ab" * 32)
    options = f"--port {(port := reserve_ports(1))} --bind_ip 127.0.0.1 --replSet r --nounixsocket"
    options += f" --wiredTigerCacheSizeGB 0.25 --keyFile {key} --dbpath {folder}"
    with contextlib.ExitStack() as stack:
        process = subprocess.Popen([find_mongod(), *options.split()], stdout=subprocess.DEVNULL)
        stack.callback(stack.enter_context(process).kill)
        with pymongo.MongoClient("127.0.0.1", port, directConnection=True) as first:
            members = [{"_id": 0, "host": f"127.0.0.1:{port}"}]
            first.admin.command("replSetInitiate", {"_id": "r", "members": members})
            while not first.admin.command("hello")["isWritablePrimary"]:
                time.sleep(0.1)
            first.admin.command("createUser", "root", pwd="root", roles=["root"])
        yield stack.enter_context(pymongo.MongoClient("127.0.0.1", port, username="root", password="root"))


def test_the_upgrade_waits_for_a_new_password_so_no_id_is_bound_in_the_gap(tmp_path, admin, monkeypatch):
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    monkeypatch.setattr("shoal.process.supervisor.start_logging", lambda *_: None)
    site = Site(tmp_path, database := admin["keyless"])
    database.command("createUser", "shoal", pwd="old", roles=["readWrite"])
    site.config.write_text("api_keys = false\n" + site.config.read_text().replace("//127", "//shoal:old@127"))
    old_uri = load_settings(site.config).store_uri

    def assert_is_refused(cause, *options):
        done = site.upgrade(*options)
        assert done.exit_code and cause in done.output
        site.assert_is_the_old_releases()

    for password in "o#d", "old":  # PyMongo takes the first as it stands.
        database.command("updateUser", "shoal", pwd=password)
        site.config.write_text(re.sub(":o.d@", f":{password}@", site.config.read_text()))
        assert_is_refused("--old-password")
    assert_is_refused("still takes", "--old-password", "old")
    database.command("updateUser", "shoal", pwd="new")
    site.config.write_text(site.config.read_text().replace(":old@", ":new@"))
    site.settings = load_settings(site.config)
    site.upgrade_until("records renamed", "--old-password", "old")
    with pymongo.MongoClient(old_uri) as woken:
        assert not binds_anew(OldMongo(woken.get_default_database()), USED)
    assert site.upgrade("--old-password", "old").exit_code == 0
    site.assert_is_upgraded()
