"""A restore verifies its backup first, and keeps the store that it replaces."""

import asyncio
import contextlib
import itertools
import shutil
import subprocess
import time
from pathlib import Path

import pymongo
import pytest

from shoal.cluster.endings.entries import Deleted, TermsEnded
from shoal.cluster.stores import secret_tag
from shoal.config.ports import reserve_ports
from shoal.config.settings import load_settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.process.supervisor import own_folder
from shoal.store import identity
from shoal.store.backup import back_up
from shoal.store.base import closing, upsert
from shoal.store.formats import TABLE
from shoal.store.mongo import MongoStore
from shoal.store.replicas.mongod import find_mongod
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_backup import lone_coordinator, put, shoal_store


def contents(folder, pattern="**/*"):
    return {path.relative_to(folder): path.read_bytes() for path in folder.glob(pattern) if path.is_file()}


def kept_in(done):
    assert done.exit_code == 0, done.output
    return Path(done.output.split("is kept in ")[1].split(".\n")[0].removeprefix("the collection "))


@pytest.fixture
async def file(tmp_path):
    await (store := MemoryStore()).put_if_absent("request/1", b"backed up")
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    return tmp_path / "backup"


@pytest.fixture
async def crashed(tmp_path):
    """The settings of a coordinator `c`, whose last write is in its WAL alone."""
    await (live := SqliteStore(tmp_path / "live" / "store.sqlite")).put_if_absent("request/1", b"old")
    shutil.copytree(tmp_path / "live", tmp_path / "c", ignore=shutil.ignore_patterns("*-turn", "*-shm"))
    await live.close()
    return "--yes", "--config", lone_coordinator(tmp_path, "c")


def answer_in(folder):
    return asyncio.run(put(SqliteStore(folder / "store.sqlite"), "request/1"))


def test_a_damaged_backup_is_found_before_anything_is_touched(tmp_path, file, crashed):
    assert "Read 1 records" in shoal_store("verify", file).output
    file.write_bytes(file.read_bytes().replace(b"backed up", b"backed op"))
    before = contents(tmp_path)
    for done in shoal_store("verify", file), shoal_store("restore", "--replace", file, *crashed):
        assert done.exit_code and "is damaged" in done.output
    assert contents(tmp_path) == before


def test_a_store_stays_if_it_runs_or_the_restore_is_a_trial_or_declined_or_of_itself(tmp_path, file, crashed):
    with own_folder(tmp_path / "c"):
        assert "already running" in shoal_store("restore", "--replace", file, *crashed).output
    assert "only into an empty store" in shoal_store("restore", file, "--trial", *crashed).output
    assert "Aborted" in shoal_store("restore", "--replace", file, *crashed[1:], input="n\n").output
    assert (
        "the store itself"
        in shoal_store("restore", "--replace", tmp_path / "c" / "store.sqlite", *crashed).output
    )
    assert answer_in(tmp_path / "c") == b"old"


def test_each_restore_keeps_the_store_before_it(tmp_path, file, crashed):
    first, second = (kept_in(shoal_store("restore", "--replace", file, *crashed)) for _ in range(2))
    assert [answer_in(each) for each in (first, second, tmp_path / "c")] == [b"old", *[b"backed up"] * 2]


@pytest.mark.parametrize("damaged", ["store.sqlite", "store.sqlite-wal"])
@pytest.mark.parametrize("left", [b"", b"garbage" * 1000], ids=["emptied", "garbled"])
def test_a_damaged_store_is_kept_byte_for_byte(tmp_path, file, crashed, damaged, left):
    (tmp_path / "c" / damaged).write_bytes(left)
    before = contents(tmp_path / "c")
    assert contents(kept_in(shoal_store("restore", "--replace", file, *crashed))) == before


@pytest.mark.parametrize("renames", range(4))
def test_an_interrupted_move_ends_with_the_store_and_its_wal_together(file, crashed, monkeypatch, renames):
    def rename(path, target, real=Path.rename):
        if next(count) == renames:
            raise KeyboardInterrupt
        return real(path, target)

    count = itertools.count()
    monkeypatch.setattr(Path, "rename", rename)
    assert shoal_store("restore", "--replace", file, *crashed).exit_code
    assert answer_in(kept_in(shoal_store("restore", "--replace", file, *crashed))) == b"old"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    """A replica set of the operator's own."""
    folder, port = tmp_path_factory.mktemp("mongo"), reserve_ports(1)
    options = f"--port {port} --bind_ip 127.0.0.1 --replSet r --wiredTigerCacheSizeGB 0.25 --nounixsocket"
    options += " --setParameter enableTestCommands=1"
    with contextlib.ExitStack() as stack:
        process = subprocess.Popen(
            [find_mongod(), "--dbpath", folder, *options.split()], stdout=subprocess.DEVNULL
        )
        stack.callback(stack.enter_context(process).kill)
        client = stack.enter_context(pymongo.MongoClient("127.0.0.1", port, directConnection=True))
        client.admin.command(
            "replSetInitiate", {"_id": "r", "members": [{"_id": 0, "host": f"127.0.0.1:{port}"}]}
        )
        while not client.admin.command("hello")["isWritablePrimary"]:
            time.sleep(0.1)
        yield client


def own_database(folder, server, name):
    uri, config = (
        f"mongodb://127.0.0.1:{server.address[1]}/{name}?replicaSet=r",
        lone_coordinator(folder, "c"),
    )
    config.write_text(f'{config.read_text()}store_uri = "{uri}"\n')
    write_private(folder / "secret", "ab" * 32)
    return uri, ("--yes", "--config", config)


@pytest.mark.cluster
@pytest.mark.xdist_group("own-replica-set")
class TestUnderStoreUri:
    @pytest.mark.parametrize("name", ["admin", "config", "", "Åland-1", "x" * 63])
    def test_a_restore_keeps_the_old_records_in_any_database(self, tmp_path, file, server, monkeypatch, name):
        monkeypatch.setattr(replacing, "QUIET_S", 0)
        uri, options = own_database(tmp_path, server, name)
        asyncio.run(put(MongoStore(uri), "request/1", b"old"))
        kept = kept_in(shoal_store("restore", "--replace", file, *options))
        assert [each["value"] for each in server[name or "shoal"][kept.name].find()] == [b"old"]
        assert asyncio.run(put(MongoStore(uri), "request/1")) == b"backed up"

    @pytest.mark.parametrize("sign", [identity.KEY, "leader", "tally/other/of/front-0"])
    async def test_a_store_that_another_coordinator_serves_stays(self, tmp_path, file, server, sign):
        uri, options = own_database(tmp_path, server, "served")
        await (store := MongoStore(uri)).put_if_absent("request/1", b"old")
        restoring = asyncio.create_task(
            asyncio.to_thread(shoal_store, "restore", "--replace", file, *options)
        )
        while not restoring.done():
            await upsert(store, sign, lambda _: b"beat")
        assert "is in use" in restoring.result().output
        assert await put(store, "request/1") == b"old"

    async def test_a_delete_that_only_the_old_store_knows_of_outlasts_its_restore(
        self, tmp_path, server, monkeypatch
    ):
        """Its coordinator ran alone, and that one's folder is lost."""
        monkeypatch.setattr(replacing, "QUIET_S", 0)
        uri, options = own_database(tmp_path, server, "alone")
        names = [f"file/{index}" for index in range(20)]  # A page, and the head.
        async with closing(MongoStore(uri)) as store:
            await identity.raise_format(store, secret_tag(load_settings(options[-1])))
            for name in *names, "file/kept":
                await store.put_if_absent(name, b"private")
            await back_up(store, tmp_path / "backup", "credit/", "credit/head")
            for name in names:
                await endings_in(store).add(Deleted(name, b"", "no parts"), 10**10)
            kept_in(
                await asyncio.to_thread(shoal_store, "restore", "--replace", tmp_path / "backup", *options)
            )
            assert [key for key, _ in await store.scan("file/")] == ["file/kept"]

    async def test_a_damaged_head_of_the_log_of_endings_is_replaced(self, tmp_path, server):
        async with closing(MongoStore(own_database(tmp_path, server, "head")[0])) as store:
            before = await endings_in(store).append(TermsEnded())
            server["head"][TABLE].update_many({}, {"$set": {"value": b"?"}})
            assert (await endings_in(store).append(TermsEnded())).stamp > before.stamp

    def test_an_old_mongodb_is_refused(self, tmp_path, file, server, monkeypatch):
        monkeypatch.setattr(
            "shoal.store.mongo.LEAST_WIRE_VERSION", server.admin.command("hello")["maxWireVersion"] + 1
        )
        done = shoal_store("restore", "--replace", file, *own_database(tmp_path, server, "old")[1])
        assert done.exit_code and "needs MongoDB 8" in done.output
        assert not server["old"][TABLE].count_documents({})

    def test_members_elsewhere_get_nothing_in_plain_text_unless_the_uri_says_so(
        self, tmp_path, file, server, monkeypatch
    ):
        """Here only the name `localhost` is this machine, and the set lists its member by address."""
        monkeypatch.setattr("shoal.store.mongo_uri.is_loopback", "localhost".__eq__)
        options = own_database(tmp_path, server, "plain")[1]
        config = options[-1]
        config.write_text(config.read_text().replace("mongodb://127.0.0.1", "mongodb://localhost"))
        done = shoal_store("restore", "--replace", file, *options)
        assert done.exit_code and "`tls=true`" in done.output
        assert "plain" not in server.list_database_names()
        config.write_text(config.read_text().replace("replicaSet=r", "replicaSet=r&tls=false"))
        assert not shoal_store("restore", "--replace", file, *options).exit_code

    def test_a_name_that_differs_from_another_only_in_case_is_refused(self, tmp_path, file, server):
        server["Taken"]["other"].insert_one({})
        done = shoal_store("restore", "--replace", file, *own_database(tmp_path, server, "taken")[1])
        assert done.exit_code and "`store_uri` cannot name" in done.output and "Taken" in done.output


@pytest.mark.parametrize("name", ["local", "shoal.trial", "x" * 64, "é" * 32, "a$b", "a b", "$external"])
def test_a_database_that_cannot_hold_a_store_is_refused_by_name(name):
    with pytest.raises(BadInput) as refusal:
        MongoStore(f"mongodb://127.0.0.1:{reserve_ports(1)}/{name}")
    assert name in str(refusal.value)


def test_another_clusters_backup_moves_no_store_aside(tmp_path, crashed):
    write_private(tmp_path / "secret", "s" * 32)
    theirs, file = MemoryStore(), tmp_path / "theirs"
    asyncio.run(
        theirs.put_if_absent(
            identity.KEY, identity.encode(identity.StoreIdentity("theirs", secret="another"))
        )
    )
    asyncio.run(back_up(theirs, file, "credit/", "credit/head"))
    before = contents(tmp_path)
    for done in (
        shoal_store("restore", "--replace", file, *crashed),
        shoal_store("set-aside", file, *crashed[1:]),
    ):
        assert done.exit_code and "another cluster's secret" in done.output
    assert contents(tmp_path) == before


@pytest.mark.parametrize("flags", [(), ("--trial", "--replace")])
def test_a_restore_must_say_whether_it_is_a_trial(tmp_path, file, crashed, flags):
    before = {path: path.read_bytes() for path in (tmp_path / "c").iterdir()}
    done = shoal_store("restore", file, *flags, *crashed)
    assert done.exit_code == 2 and "either --trial" in done.output
    assert {path: path.read_bytes() for path in (tmp_path / "c").iterdir()} == before
