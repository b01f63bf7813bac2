"""In MongoDB, no damage to one copy of a key, or to one index, makes a record look absent."""

import asyncio
import contextlib
import hashlib
import uuid
from functools import partial

import bson
import pytest
from bson.errors import InvalidBSON
from bson.raw_bson import RawBSONDocument

from shoal.cluster import stores
from shoal.cluster.endings import pages
from shoal.store import legacy, mongo
from shoal.store.base import Record, StoreAway, scan_all
from shoal.store.formats import TABLE
from shoal.store.mongo import MongoStore
from shoal.store.mongo_documents import document_of
from shoal.store.sound import damaged_key, sound_page
from tests.store.test_backup import shoal_store
from tests.upgrade import test_fence

pytestmark = pytest.mark.cluster
KEY = "request/2"
VALUES = {"request/1": b"one", KEY: b"bound", "request/3": b"three"}


@pytest.fixture
def site(shared):
    shared.put(VALUES)
    return shared


def rename(records, key, field, new):
    records.insert_one(records.find_one_and_delete({"_id": key}) | {field: new})


@contextlib.contextmanager
def failing(client, point, index):
    """MongoDB's own switches leave an index as damage in its memory would."""
    client.admin.command("configureFailPoint", point, mode="alwaysOn", data={"indexName": index})
    try:
        yield
    finally:
        client.admin.command("configureFailPoint", point, mode="off")


async def requests_in(store, page=100):
    return {key: record.value async for key, record in scan_all(store, "request/", page=page)}


def test_an_id_whose_key_is_damaged_in_mongodb_does_not_look_unused(site):
    rename(site.records, KEY, "_id", "request/6")
    with pytest.raises(StoreAway):
        site.use(lambda store: store.get(KEY))


@pytest.mark.parametrize("field", ["_id", "key"])
@pytest.mark.parametrize("new", ["request/6", 7])
def test_every_call_names_a_record_whose_keys_differ_and_a_repair_loses_nothing(site, field, new):
    edition = site.use(lambda store: store.get(KEY)).edition
    rename(site.records, KEY, field, new)

    async def check(store):
        for call in (
            lambda: store.get(KEY),
            lambda: store.peek(KEY),
            lambda: store.put_if_absent(KEY, b"another"),
            lambda: store.cas(KEY, edition + 1, b"another"),
            lambda: store.delete(KEY),
            lambda: store.scan("request/", limit=2),
            lambda: store.scan(KEY),
        ):
            with pytest.raises(StoreAway, match="shoal store repair") as failure:
                await call()
            assert damaged_key(failure.value) == KEY
        before, damaged, after = await store._read(list(VALUES))  # As when reads queue.
        assert (before.value, damaged.key, after.value) == (b"one", KEY, b"three")
        assert [key for key, _ in await sound_page(store, "request/", "", 9)] == ["request/1", "request/3"]

    site.use(check)
    assert "only its key" in site.repair() and site.use(requests_in) == VALUES


def test_an_id_stays_used_although_its_key_and_its_value_are_both_damaged(site):
    site.damage(KEY)
    rename(site.records, KEY, "_id", "elsewhere")
    assert f"{KEY}: a request under that id gets 410" in site.repair()
    assert site.use(requests_in) == VALUES | {KEY: b"lost"}


def test_no_flipped_bit_of_a_document_frees_its_key_or_changes_its_value(site):
    def flipped(bit):
        """Each in a document of its own, under a key that no flip makes of another."""
        key = "request/" + hashlib.sha256(b"%d" % bit).hexdigest()[:8]
        raw = bson.encode(document_of(key, Record(b"bound", 1 << 40)))
        return key, (int.from_bytes(raw, "little") ^ 1 << bit % (8 * len(raw))).to_bytes(len(raw), "little")

    documents, bits = {}, range(32, 8 * len(flipped(0)[1]) - 8)
    for key, raw in map(flipped, bits):
        with contextlib.suppress(InvalidBSON):  # Nobody would confirm that write.
            bson.decode(raw, bson.CodecOptions(unicode_decode_error_handler="replace"))
            documents[key] = RawBSONDocument(raw)
    site.records.insert_many(documents.values())

    async def bind_again(store, key):
        try:
            assert (await store.put_if_absent(key, b"another")).value == b"bound"
        except StoreAway as failure:
            assert damaged_key(failure) == key

    site.use(lambda store: asyncio.gather(*(bind_again(store, key) for key in documents)))
    assert len(documents) > len(bits) / 2
    site.repair()
    assert documents.keys() <= site.use(requests_in).keys()


def test_a_retry_whose_key_is_damaged_on_its_way_binds_no_second_record(site, monkeypatch):
    insert = MongoStore._insert
    monkeypatch.setattr(
        MongoStore,
        "_insert",
        lambda store, some: insert(store, [each | {"_id": "request/6"} for each in some]),
    )
    assert site.use(lambda store: store.put_if_absent(KEY, b"another")).value == b"bound"


@pytest.mark.parametrize(
    ("point", "index"), [("skipIndexNewRecords", "_id_"), ("skipUpdatingIndexDocument", "key_1")]
)
def test_a_record_that_one_index_lacks_is_served_as_ever(site, server, point, index):
    document = site.records.find_one_and_delete({"_id": KEY})
    del document["key"]
    copy = {"value": b"bound"}, {"$set": {"key": KEY}}
    for field, write in (
        ("_id", partial(site.records.insert_one, document)),
        ("key", partial(site.records.update_one, *copy)),
    ):
        with failing(server, point, index) if index.startswith(field) else contextlib.nullcontext():
            write()
    found = {field for field in ("_id", "key") if site.records.find_one({field: KEY})}
    assert len(found) == 1 and not index.startswith(found.pop())

    async def check(store):
        record = await store.put_if_absent(KEY, b"another")
        assert record.value == b"bound" and record == await store.get(KEY) == await store.peek(KEY)
        for page in 1, 2, 9:
            assert list((await requests_in(store, page)).items()) == list(VALUES.items())
        assert await store.cas(KEY, record.edition, b"later") and (await store.get(KEY)).value == b"later"
        await store.delete(KEY)
        assert await store.get(KEY) is None

    site.use(check)


@pytest.mark.parametrize("index", ["_id_", "key_1"])
def test_a_document_that_has_left_only_an_index_entry_keeps_its_key(site, server, index, monkeypatch):
    with failing(server, "skipUnindexingDocumentWhenDeleted", index):
        site.records.delete_one({"_id": KEY})
    monkeypatch.setattr(mongo, "TIMEOUT_S", 1)
    with pytest.raises(StoreAway):
        site.use(lambda store: store.put_if_absent(KEY, b"another"))
    assert not site.records.count_documents({"value": b"another"})


@pytest.mark.parametrize("is_restored", [False, True])
def test_the_records_of_an_earlier_release_are_guarded_too(tmp_path, server, monkeypatch, is_restored):
    monkeypatch.setattr(legacy, "GUARDED_AT_ONCE", 7)
    site = test_fence.Site(tmp_path, database := server[uuid.uuid4().hex])
    done = site.upgrade("--fail-jobs")
    assert done.exit_code == 0, done.output
    if is_restored:
        file = site.data / "before-upgrade.backup"
        done = shoal_store("restore", file, "--replace", "--yes", "--config", site.config)
        assert done.exit_code == 0, done.output
    records = database[TABLE]
    assert all(each["key"] == each["_id"] and "checksum" in each for each in records.find())
    rename(records, test_fence.USED, "_id", "elsewhere")
    with pytest.raises(StoreAway, match="damaged"):
        site.run(lambda store: store.put_if_absent(test_fence.USED, b"another"), stores.open_store)


def test_the_head_of_the_log_of_endings_is_swapped_only_if_its_keys_agree(site):
    """No swap can mend an `_id`, so it would be tried for ever."""
    site.put({pages.HEAD: b"any"})
    site.damage(pages.HEAD)
    assert pages.page_of(site.use(pages.read_head)).start
    rename(site.records, pages.HEAD, "_id", "elsewhere")
    with pytest.raises(StoreAway, match="shoal store repair"):
        site.use(pages.read_head)
