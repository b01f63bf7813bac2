"""A record as MongoDB holds it: with a checksum, and with its key twice, each under a unique index.

Every call looks under both. So one damaged key or index hides no record, and frees no key for another.
See journal/keys-kept-twice.md.
"""

from collections.abc import Iterable
from typing import Any

from pymongo import IndexModel, UpdateOne
from pymongo.asynchronous.collection import AsyncCollection

from shoal.store import checksums
from shoal.store.base import Record
from shoal.store.checksums import Damaged

CHECKSUM = "checksum"  # Against damage in a memory or on a wire, which every member would copy.
KEY_COPY = "key"
KEY_FIELDS = "_id", KEY_COPY

Document = dict[str, Any]


async def index_copies(records: AsyncCollection[Document]) -> None:
    """It reads every document, unless the index is there. Releases before 0.4 can go on without copies."""
    await records.create_indexes([IndexModel(KEY_COPY, unique=True, sparse=True)], commitQuorum="majority")


async def add_guards(records: AsyncCollection[Document], some: list[tuple[str, Record]]) -> None:
    """A transaction is one entry of the log, and so five times as fast. It waits out a killed run's."""
    writes = [
        UpdateOne(
            {"_id": key, "revision": record.edition, KEY_COPY: {"$exists": False}},
            {"$set": _guards_of(key, record)},
        )
        for key, record in some
    ]
    if records.database.name == "config":  # MongoDB allows no transaction there. Each write is safe alone.
        await records.bulk_write(writes)
        return
    async with records.database.client.start_session() as session:
        await session.with_transaction(lambda _: records.bulk_write(writes, session=session))


def document_of(key: str, record: Record) -> Document:
    return {"_id": key} | fields_of(key, record)


def fields_of(key: str, record: Record) -> Document:
    return {"value": record.value, "revision": record.edition} | _guards_of(key, record)


def _guards_of(key: str, record: Record) -> Document:
    """Releases before 0.4 wrote neither."""
    return {CHECKSUM: checksums.of(key, memoryview(record.value), record.edition), KEY_COPY: key}


def keys_of(document: Document) -> set[str]:
    """One, unless it is damaged."""
    return {key for field in KEY_FIELDS if isinstance(key := document.get(field), str)}


def has_only(key: str, document: Document) -> bool:
    return all(document.get(field, key) == key for field in KEY_FIELDS)


def unchecked(document: Document) -> Record | None:
    match document:
        case {"value": bytes(value), "revision": int(edition)} if type(value) is bytes:
            return Record(value, int(edition))
    return None


def record_of(key: str, document: Document) -> Record | Damaged:
    record = unchecked(document) if has_only(key, document) else None
    if record and (CHECKSUM not in document or document[CHECKSUM] == checksums.of(key, *record)):
        return record
    return Damaged(key, record)


def by_key(documents: Iterable[Document]) -> dict[str, Record | Damaged]:
    return {key: record_of(key, document) for document in documents for key in keys_of(document)}
