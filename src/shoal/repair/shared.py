"""Repairs a store in MongoDB, and keeps the damaged documents aside.

MongoDB rolls a large transaction back. So only the changes that depend on each other share one, the last.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from bson import CodecOptions
from pymongo import DeleteOne, ReplaceOne
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import PyMongoError

from shoal.cluster.stores import open_mongo
from shoal.config.settings import Settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.front.ids import records as ids
from shoal.front.jobs.storage import PARTS
from shoal.ledger import records as ledger
from shoal.repair.damage import Damage, Remains
from shoal.repair.embedded import REPORT_NAME
from shoal.repair.filling import is_of_ledger
from shoal.repair.kinds import ANSWERS, kind_of
from shoal.repair.mending import Mending
from shoal.repair.plan import plan
from shoal.store import checksums, formats, mongo, mongo_documents
from shoal.store.base import Record, closing
from shoal.store.mongo import MongoStore
from shoal.store.mongo_documents import CHECKSUM, KEY_COPY, Document
from shoal.system.durable import write_private

_LARGE_KINDS = ids.PREFIX, ANSWERS, PARTS  # In size or in number.
_ANY_BYTES: "CodecOptions[Document]" = CodecOptions(unicode_decode_error_handler="surrogateescape")


async def repair(settings: Settings, file: Path | None, agree: Callable[[Damage], None]) -> list[str]:
    async with closing(open_mongo(settings, formats.TABLE)) as store:
        table = formats.FIRST_TABLE if await store.has_first_table() else formats.TABLE
    async with closing(open_mongo(settings, table)) as store:
        try:
            return await _repair(store, settings, file, agree)
        except PyMongoError as error:
            raise BadInput(f"the repair stopped, so run it again: {mongo.brief(error)}") from None


async def _repair(
    store: MongoStore, settings: Settings, file: Path | None, agree: Callable[[Damage], None]
) -> list[str]:
    records, damage = store.collection, Damage(is_fenced=store.collection.name == formats.TABLE)
    every = records.with_options(codec_options=_ANY_BYTES).find()
    damaged = [each async for each in every if not _is_sound(each)]
    for document in damaged:
        keys, record = mongo_documents.keys_of(document), mongo_documents.unchecked(document)
        checksum, likely = document.get(CHECKSUM), itertools.chain(keys, _near(document["_id"]))
        if record and (own := next((k for k in likely if _fits(k, record, checksum)), None)):
            other = await records.with_options(codec_options=_ANY_BYTES).find_one({"_id": own})
            if not (other and _is_sound(other)):  # Otherwise it has been written anew since.
                damage.mislaid[own] = record
        else:
            damage.records |= dict.fromkeys(filter(str.isprintable, keys), Remains(checksum, record))
    if await replacing.is_in_use(store, replacing.QUIET_S):
        raise BadInput("the store is in use: stop every coordinator. Members run `shoal store serve`")
    mending = await plan(store, damage, settings, file)
    if not (damaged or mending.changes or mending.taken):
        return []
    agree(damage)
    kept, unfinished = records.database[replacing.new_name()], settings.dir / f"{REPORT_NAME}.unfinished"
    earlier = unfinished.read_text().splitlines() if unfinished.exists() else []
    report = list(dict.fromkeys(earlier + mending.report))
    write_private(unfinished, "".join(f"{line}\n" for line in report))
    for document in damaged:
        await kept.insert_one({"document": _encodable(document)})
    in_place = {each["_id"] for each in damaged if _is_in_place(each, mending)}
    strays = [each for each in damaged if not _is_in_place(each, mending)]
    tied = {key for each in strays for key in mongo_documents.keys_of(each)}  # Both copies are unique.
    last: dict[str, Record | None] = {}
    for key, record in mending.writes():
        if key not in in_place and key not in tied and (replaced := await records.find_one({"_id": key})):
            await kept.insert_one({"document": replaced})
        if key not in tied and _is_independent(key, mending):
            await _write(records, {key: record})
        else:
            last[key] = record
    await _write(records, last, strays)
    unfinished.rename(settings.dir / REPORT_NAME)
    return [*report, f"The damaged records are kept in the collection {kept.name}."]


def _is_in_place(document: Document, mending: Mending) -> bool:
    """Whether the write of its own key replaces it."""
    key = document["_id"]
    is_written = isinstance(key, str) and (key in mending.changes or key in mending.taken)
    return is_written and set(mongo_documents.keys_of(document)) == {key}


def _is_independent(key: str, mending: Mending) -> bool:
    """Whether a repair that breaks off after this change, and is run again, still makes all the others."""
    if key in mending.taken:
        return not is_of_ledger(key)
    is_gone = mending.changes[key] is None and not (kind_of(key).is_logged or key.startswith(ledger.PREFIX))
    return is_gone or key.startswith(_LARGE_KINDS)


async def _write(
    records: "AsyncCollection[Document]", changes: dict[str, Record | None], strays: Sequence[Document] = ()
) -> None:
    """All, or none."""
    writes: list[DeleteOne | ReplaceOne[Document]] = [DeleteOne(_filter_for(each)) for each in strays]
    for key, record in changes.items():
        new = record and mongo_documents.document_of(key, record)
        if new and records.name == formats.FIRST_TABLE:  # Its release would not keep those up to date.
            del new[CHECKSUM], new[KEY_COPY]
        writes.append(ReplaceOne({"_id": key}, new, upsert=True) if new else DeleteOne({"_id": key}))
    if writes:
        async with records.database.client.start_session() as session:
            await session.with_transaction(lambda session: records.bulk_write(writes, session=session))


def _is_sound(document: Document) -> bool:
    try:
        return isinstance(mongo_documents.record_of(document["_id"], document), Record)
    except UnicodeEncodeError:  # Its key is no longer UTF-8.
        return False


def _fits(key: str, record: Record, checksum: object) -> bool:
    try:
        return checksums.of(key, *record) == checksum
    except UnicodeEncodeError:
        return False


def _near(key: object) -> Iterator[str]:
    """The keys that differ from it in one bit."""
    data = key.encode(errors="surrogateescape") if isinstance(key, str) else b""
    for bit in range(8 * len(data)):
        yield (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)).decode(errors="replace")


def _encodable(document: Document) -> Document:
    return {
        ascii(name)[1:-1]: value.encode(errors="surrogateescape") if isinstance(value, str) else value
        for name, value in document.items()
    }


def _filter_for(document: Document) -> Document:
    """The driver can't send a key that is no longer UTF-8."""
    if isinstance(key := document["_id"], str) and not key.isprintable():
        return {name: document.get(name) for name in ("revision", CHECKSUM)}
    return {"_id": key}
