"""Repairs a store in MongoDB, in one transaction, which also keeps the damaged documents aside."""

import itertools
from collections.abc import Iterator
from pathlib import Path

from bson import CodecOptions
from pymongo import ReplaceOne
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.errors import PyMongoError

from shoal.cluster.stores import open_mongo
from shoal.config.settings import Settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.repair.damage import Damage, Remains
from shoal.repair.embedded import REPORT_NAME
from shoal.repair.plan import plan
from shoal.store import checksums, formats, mongo, mongo_documents
from shoal.store.base import Record, closing, first_edition
from shoal.store.mongo import MongoStore
from shoal.store.mongo_documents import CHECKSUM, KEY_COPY, Document
from shoal.system.durable import write_private

_ANY_BYTES: "CodecOptions[Document]" = CodecOptions(unicode_decode_error_handler="surrogateescape")


async def repair(settings: Settings, file: Path | None) -> list[str]:
    async with closing(open_mongo(settings, formats.TABLE)) as store:
        table = formats.FIRST_TABLE if await store.has_first_table() else formats.TABLE
    async with closing(open_mongo(settings, table)) as store:
        try:
            return await _repair(store, settings, file)
        except PyMongoError as error:
            raise BadInput(f"the repair stopped, so run it again: {mongo.brief(error)}") from None


async def _repair(store: MongoStore, settings: Settings, file: Path | None) -> list[str]:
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
    if not (damaged or mending.changes):
        return []
    kept, writes = records.database[replacing.new_name()], []
    for key, change in mending.changes.items():
        if change is not None:
            new = mongo_documents.document_of(
                key, change if isinstance(change, Record) else Record(change, first_edition())
            )
            if records.name == formats.FIRST_TABLE:  # Its release would not keep those up to date.
                del new[CHECKSUM], new[KEY_COPY]
            writes.append(ReplaceOne({"_id": key}, new, upsert=True))

    async def change_all(session: AsyncClientSession) -> None:
        for document in damaged:
            await kept.insert_one({"document": _encodable(document)}, session=session)
            await records.delete_one(_filter_for(document), session=session)
        async for replaced in records.find({"_id": {"$in": list(mending.changes)}}, session=session):
            await kept.insert_one({"document": replaced}, session=session)
        await records.delete_many({"_id": {"$in": list(mending.changes)}}, session=session)
        if writes:
            await records.bulk_write(writes, session=session)

    write_private(settings.dir / REPORT_NAME, "".join(f"{line}\n" for line in mending.report))
    async with records.database.client.start_session() as session:
        await session.with_transaction(change_all)
    return [*mending.report, f"The damaged records are kept in the collection {kept.name}."]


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
