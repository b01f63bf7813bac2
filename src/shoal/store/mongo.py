"""The replicated store: a MongoDB replica set, used one document at a time."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import pymongo
from bson import ObjectId
from pymongo.errors import ConfigurationError, DuplicateKeyError, PyMongoError
from pymongo.read_concern import ReadConcern

from shoal.errors import BadInput
from shoal.store.base import Record, StoreAway, check_size, first_revision, prefix_end

# A frozen primary never answers, so attempts are short for as long as a failover takes.
# The last one is long, for a store that is merely slow.
ATTEMPT_S = 1.0
FAILOVER_S = 4.0
PATIENCE_S = 7.0
RETRY_PAUSE_S = 0.1
DRIVER_GRACE_S = 0.25

T = TypeVar("T")
Document = dict[str, Any]


class Overtaken(Exception):
    """The record changed between the two steps of one attempt."""


class MongoStore:
    """`options` are PyMongo's. Concerns and retries are fixed here, whatever the URI says.

    A deposed primary can answer a write that changes nothing from stale data. So each "no"
    is confirmed by a linearizable read.
    """

    def __init__(self, uri: str, **options: Any) -> None:
        try:
            self._client: pymongo.AsyncMongoClient[Document] = pymongo.AsyncMongoClient(
                uri,
                w="majority",
                journal=True,
                readPreference="primary",
                retryWrites=False,
                retryReads=False,
                connectTimeoutMS=2000,
                heartbeatFrequencyMS=2500,
                maxPoolSize=32,
                **options,
            )
        except (ConfigurationError, ValueError, OSError) as error:
            raise BadInput(f"the store's URI or TLS files are unusable: {error}") from None
        database = self._client.get_default_database("shoal")
        self._records = database.get_collection("records", read_concern=ReadConcern("majority"))
        self._latest = self._records.with_options(read_concern=ReadConcern("linearizable"))
        self._barriers = database["barriers"]

    async def get(self, key: str) -> Record | None:
        found = await _persist(lambda: self._latest.find_one({"_id": key}))
        return _record(found) if found else None

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        check_size(key, value)

        async def attempt() -> Record:
            document = {"_id": key, "value": value, "revision": first_revision()}
            try:
                await self._records.insert_one(document)
            except DuplicateKeyError:
                if found := await self._latest.find_one({"_id": key}):
                    return _record(found)
                raise Overtaken from None
            return _record(document)

        return await _persist(attempt)

    async def cas(self, key: str, revision: int, value: bytes) -> bool:
        check_size(key, value)
        tag = ObjectId()  # Lets a retry recognise the work of an attempt that timed out.
        change = {"$set": {"value": value, "revision": revision + 1, "tag": tag}}
        attempts = 0

        async def attempt() -> bool:
            nonlocal attempts
            attempts += 1
            if (await self._records.update_one({"_id": key, "revision": revision}, change)).matched_count:
                return True
            found = await self._latest.find_one({"_id": key}, {"value": False}) or {}
            if found.get("revision") == revision:
                raise Overtaken
            if attempts > 1 and found.get("revision") != revision + 1:
                raise StoreAway(f"a write to {key!r} timed out, and others have written since")
            return found.get("tag") == tag

        return await _persist(attempt)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        keys = {"$gte": prefix, "$gt": after, "$lt": prefix_end(prefix)}

        async def attempt() -> list[tuple[str, Record]]:
            # In a causal session, a read sees all that came before the session's own write.
            async with self._client.start_session(causal_consistency=True) as session:
                await self._barriers.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True, session=session)
                cursor = self._records.find({"_id": keys}, session=session, batch_size=limit)
                found = await cursor.sort("_id").limit(limit).to_list()
            return [(document["_id"], _record(document)) for document in found]

        return await _persist(attempt) if limit else []

    async def delete(self, key: str) -> None:
        async def attempt() -> None:
            # It names the revision, so an attempt that lands late spares the key's next record.
            found = await self._latest.find_one({"_id": key}, {"revision": True})
            if found and not (await self._records.delete_one(found)).deleted_count:
                raise Overtaken

        await _persist(attempt)

    async def close(self) -> None:
        with pymongo.timeout(ATTEMPT_S):
            await self._client.close()


def brief(error: Exception) -> str:
    """PyMongo's messages go on to list their timeouts, the whole topology or the whole reply."""
    cause = re.split(r", Timeout:| \(configured timeouts|, full error:", str(error))[0]
    return cause[:300] or type(error).__name__


def _record(document: Document) -> Record:
    return Record(document["value"], int(document["revision"]))


async def _persist(attempt: Callable[[], Awaitable[T]]) -> T:
    began = time.monotonic()
    while True:
        spent_s = time.monotonic() - began
        allowed_s = ATTEMPT_S if spent_s < FAILOVER_S else max(ATTEMPT_S, PATIENCE_S - spent_s)
        try:
            # The driver's own timeout also tells the server when to give up.
            with pymongo.timeout(allowed_s):
                # On Python 3.11 the driver can swallow a cancellation, so it never gets to see one.
                running = asyncio.ensure_future(attempt())
            # If its caller is cancelled, nobody else sees it fail, and asyncio would log that.
            running.add_done_callback(lambda done: done.cancelled() or done.exception())
            # That timeout leaves out the TLS handshake, which a frozen server holds for a minute.
            async with asyncio.timeout(allowed_s + DRIVER_GRACE_S):
                return await asyncio.shield(running)
        except (PyMongoError, Overtaken, TimeoutError) as error:
            if time.monotonic() - began + ATTEMPT_S > PATIENCE_S:
                raise StoreAway(f"the store is away: {brief(error)}") from error
        await asyncio.sleep(RETRY_PAUSE_S)
