"""`shoal store repair` as a whole: killed, refused, and in a cluster."""

import asyncio
import contextlib
import itertools
import shutil
import sqlite3
import tarfile
from pathlib import Path

import aiohttp
import bson
import pytest
from bson.raw_bson import RawBSONDocument

from shoal.cluster import stores
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.front.ids.records import request_key
from shoal.process.supervisor import own_folder
from shoal.repair.kinds import UNKNOWN, kind_of
from shoal.store import backup, identity, sqlite_file
from shoal.store.base import closing
from shoal.store.sqlite import SqliteStore
from tests.clusters import chat_body, readiness_when
from tests.repair.rig import Site, spoil
from tests.store.test_backup import shoal_store
from tests.store.test_undoing import ends_within

FIXTURES = Path(__file__).parents[1] / "upgrade"
VALUES = {"request/1": b"first value", "request/2": b"second value"}
MENDED = VALUES | {"request/1": b"lost"}


def requests_of(site):
    return {key: value for key, value in site.values().items() if key != identity.KEY}


def test_a_whole_store_is_left_as_it_is(site):
    site.put(VALUES)
    assert "has no damage" in site.repair() and not list(site.settings.dir.glob("rep*"))


@pytest.mark.parametrize("serves_between", [False, True])
def test_it_can_be_killed_at_any_step_and_keeps_the_damaged_store(tmp_path, serves_between):
    for step in itertools.count():
        (tmp_path / str(step)).mkdir()
        (site := Site(tmp_path / str(step))).put(VALUES)
        site.damage("request/1")
        has_ended, later = ends_within(step, "repair", "--config", site.config), {}
        if not site.file.exists():
            with pytest.raises(BadInput, match="gone or empty"):
                stores.take_bootstrap(site.settings, flag=False)
        elif serves_between:
            site.put(later := {"request/3": b"later"})
        assert "repair-report.txt" in site.repair()
        assert requests_of(site) == MENDED | later
        assert "request/1" in (site.settings.dir / "repair-report.txt").read_text()
        [kept] = site.settings.dir.glob("replaced-*")
        assert backup.read(kept / "store.sqlite", "request/1") == b"\xc1damaged"
        if has_ended:
            break
    assert step >= 4


def test_it_waits_for_the_coordinator_to_stop(lone):
    with own_folder(lone.settings.dir):
        assert "already running" in lone.try_repair().output


def test_writes_that_only_the_wal_has_are_kept(lone, tmp_path):
    async def crash():
        async with closing(SqliteStore(lone.file)) as store:
            await store.put_if_absent("request/2", VALUES["request/2"])
            shutil.copytree(lone.settings.dir, tmp_path / "crashed", ignore=shutil.ignore_patterns("*-shm"))

    lone.put({"request/1": VALUES["request/1"], "zzz": bytes(9000)})
    asyncio.run(crash())
    shutil.copytree(tmp_path / "crashed", lone.settings.dir, dirs_exist_ok=True)
    with lone.file.open("r+b") as file:
        file.write(b"no database")
    assert "every record is sound" in lone.repair()
    assert requests_of(lone) == VALUES | {"zzz": bytes(9000)}


@pytest.mark.parametrize("harm", ["writes", "keys"])
def test_it_asks_before_it_goes_on_without_what_it_cannot_name(lone, harm):
    lone.put({"request/1": b"lost"})
    lone.back_up()
    early = lone.file.read_bytes()
    lone.put({"request/2": b"later"})
    lone.file.write_bytes(damaged := early if harm == "writes" else early[:4096] + bytes(len(early) - 4096))
    declined = lone.try_repair(input="n\n")
    assert declined.exit_code and "can void two promises" in declined.output
    assert lone.file.read_bytes() == damaged and not list(lone.settings.dir.glob("rep*"))
    lone.repair("--yes")
    assert lone.use(identity.read).owed and "request/1" in lone.values()


@pytest.mark.cluster
@pytest.mark.parametrize("bit", [0x01, 0x80])
def test_a_flipped_bit_in_a_key_in_mongodb_costs_nothing(shared, bit):
    shared.put(VALUES)
    raw = bson.encode(shared.records.find_one_and_delete({"_id": "request/1"}))
    shared.records.insert_one(RawBSONDocument(raw.replace(b"t/1", bytes([ord("t") ^ bit]) + b"/1")))
    assert "only its key" in shared.repair() and requests_of(shared) == VALUES


@pytest.mark.cluster
def test_mongodb_keeps_the_damaged_documents_and_a_backup_names_those_that_vanished(shared):
    shared.put({"request/1": b"lost", "request/2": b"two", "request/3": b"three"})
    shared.back_up()
    shared.records.delete_one({"_id": "request/1"})
    shared.records.update_one({"_id": "request/2"}, {"$bit": {"revision": {"xor": 1}}})
    shared.records.update_one({"_id": "request/3"}, {"$rename": {"value": "valud"}})
    name = shared.repair().split("the collection ")[1].split(".\n")[0]
    assert requests_of(shared) == {"request/1": b"lost", "request/2": b"two", "request/3": b"three"}
    assert {each["document"]["_id"] for each in shared.records.database[name].find()} == {
        b"request/2",
        b"request/3",
    }


@pytest.mark.cluster
def test_a_repair_in_mongodb_that_breaks_off_changes_nothing(shared, monkeypatch):
    async def break_off(*_, **__):
        raise InterruptedError

    async def in_use(*_):
        return True

    shared.put(VALUES)
    shared.damage("request/1")
    before = list(shared.records.find())
    for target in "pymongo.asynchronous.collection.AsyncCollection.bulk_write", None:
        with monkeypatch.context() as patch:
            patch.setattr(target, break_off) if target else patch.setattr(replacing, "is_in_use", in_use)
            assert shared.try_repair().exit_code and list(shared.records.find()) == before
    shared.repair()
    assert requests_of(shared) == MENDED


@pytest.mark.cluster
async def test_a_cluster_keeps_its_credit_and_answers_and_a_lost_id_gets_410(up):
    cluster = up("--workers", 3)
    [coordinator], config = cluster.coordinators, ("--config", cluster.folder / "c0" / "shoal.toml")
    file = Path(coordinator["dir"]) / "store.sqlite"
    async with aiohttp.ClientSession(cluster.url) as session:

        async def ask(name):
            headers = {"Idempotency-Key": name}
            async with session.post("/v1/chat/completions", json=chat_body(1), headers=headers) as reply:
                return reply.status, await reply.json()

        async def credit():
            return sum((await (await session.get("/v1/credits")).json())["credits"].values())

        await readiness_when(cluster.url, 200)
        await ask("lost")
        kept, earned = await ask("kept"), await credit()
        await cluster.kill(coordinator)
        assert UNKNOWN not in {kind_of(key) for key, _ in backup.records_in(file, "", "~")}
        for key in (
            "request/" + request_key("(anonymous)", "lost"),
            "cluster/state",
            "cluster/wanted",
            identity.KEY,
        ):
            spoil(file, key)
        assert "is repaired" in (await asyncio.to_thread(shoal_store, "repair", *config)).output
        cluster.restart(coordinator)
        await readiness_when(cluster.url, 200)
        status, refusal = await ask("lost")
        assert (status, refusal["error"]["code"]) == (410, "id_lost")
        assert await ask("kept") == kept and (await ask("new"))[0] == 200 and await credit() >= earned


@pytest.mark.parametrize(
    ("text", "offset", "bit"),
    [
        pytest.param(b"SQLite format", 18, 0x80, id="it turns read-only"),
        pytest.param(b"SQLite format", 39, 0x10, id="free pages"),
        pytest.param(b"tablecommits", 5, 0x20, id="a table's name"),
        pytest.param(b"DELETE FROM checksums", 14, 0x01, id="a trigger's table"),
        pytest.param(b"key = old.key", 4, 0x01, id="a trigger's meaning"),
    ],
)
def test_damage_that_reads_do_not_show_is_mended(lone, text, offset, bit):
    lone.put(VALUES)
    data = bytearray(lone.file.read_bytes())
    data[data.index(text) + offset] ^= bit
    lone.file.write_bytes(data)
    assert "every record is sound" in lone.repair()
    lone.put({"request/1": b"later"})
    assert requests_of(lone) == VALUES | {"request/1": b"later"}


@pytest.mark.parametrize("archive", sorted(FIXTURES.glob("*-1.tar.xz")), ids=lambda path: path.name)
def test_a_whole_store_of_an_earlier_release_has_no_damage_before_or_after_its_upgrade(tmp_path, archive):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path, filter="data")
    (config := tmp_path / "c0/shoal.toml").write_text('name = "c0"\ndir = "data"\nsecret_file = "secret"\n')
    assert "has no damage" in shoal_store("repair", "--config", config).output
    assert shoal_store("upgrade", "--fail-jobs", "--config", config).exit_code == 0
    assert "has no damage" in shoal_store("repair", "--config", config).output


@pytest.mark.parametrize("find", [bytes.index, bytes.rindex])
def test_without_checksums_an_id_whose_two_keys_differ_does_not_become_unused(lone, find):
    """As in a store from before 0.2.1."""
    for path in sqlite_file.files(lone.file):
        path.unlink(missing_ok=True)
    with contextlib.closing(sqlite3.connect(lone.file)) as db, db:
        db.execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)")
        db.executemany("INSERT INTO records VALUES (?, ?, 1)", VALUES.items())
    data = bytearray(lone.file.read_bytes())
    data[find(bytes(data), b"request/2") + 8] ^= 4
    lone.file.write_bytes(data)
    assert "request/2: a request under that id gets 410" in lone.repair()
    assert backup.read(lone.file, "request/2") == b"lost"
