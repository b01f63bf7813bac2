"""The replicated store: a MongoDB replica set, served without transactions."""

import asyncio
import contextlib
import itertools
import random
import re
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar, cast
from urllib.parse import unquote_plus

import pymongo
from bson import ObjectId
from pymongo import InsertOne, UpdateOne
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import (
    BulkWriteError,
    ClientBulkWriteException,
    ConfigurationError,
    OperationFailure,
    PyMongoError,
    WriteConcernError,
)
from pymongo.read_concern import ReadConcern
from pymongo.server_description import ServerDescription

from shoal.errors import BadInput
from shoal.store import identity, mongo_fence, mongo_uri
from shoal.store.base import Record, StoreAway, check_size, first_edition, prefix_end
from shoal.store.checksums import ADVICE, Damaged
from shoal.store.dials import Dials
from shoal.store.formats import FIRST_TABLE, TABLE, Unfenced
from shoal.store.mongo_documents import (
    KEY_COPY,
    Document,
    add_guards,
    by_key,
    document_of,
    fields_of,
    has_only,
    index_copies,
    record_of,
)
from shoal.store.turns import Turns
from shoal.system.renewal import load_certificate

TIMEOUT_S = 7.0
ATTEMPT_S = 1.0  # While no primary is known. With one, an attempt has the whole timeout.
DIAL_S = 0.5  # An attempt that has no new connection by then is left, for one that may get an old one.
RETRY_PAUSE_S = 0.1
DRIVER_GRACE_S = 0.25
WATCH_PRIMARY_S = 0.05
# Each slot is a connection, so nothing waits in the driver's pool, where its time would be running.
READ_SLOTS, PEEK_SLOTS, INSERT_SLOTS, OTHER_SLOTS = 8, 2, 8, 16
BATCH_RECORDS, BATCH_BYTES = 512, 1 << 20
DUPLICATE_KEY, IMMUTABLE_FIELD, DATABASE_DIFFERS_IN_CASE = 11000, 66, 13297
NO_MAJORITY = 134, 187  # Of a read, at a new primary and at a deposed one.
MAX_NAME_BYTES = 63
LEAST_WIRE_VERSION = 25  # MongoDB 8.0's. An older one would serve, and fail only at a restore.
BARRIERS = 1024  # Writes that meet at one document conflict, and MongoDB tries them again after pauses.
FORCED_TAG = "shoal-forced-start"

Q = TypeVar("Q")
T = TypeVar("T")
Found = Record | Damaged | None  # A damaged record fails only its own call.


class Overtaken(Exception):
    """The record or the primary changed during an attempt, or it got no connection."""


class _Unquoted(Document):
    """The driver's error for a taken key spells out the document, which holds the loop for a large one."""

    def __repr__(self) -> str:
        return repr(self["_id"])


def follow_certificate(client: pymongo.AsyncMongoClient[Document], options: dict[str, Any]) -> None:
    """The driver reads its own certificate once, and has no public way to replace it."""
    if path := options.get("tlsCertificateKeyFile"):
        load_certificate(
            cast(ssl.SSLContext, client.options.pool_options._ssl_context),
            Path(path),
            Path(path),
            options.get("tlsCAFile"),
        )


def _check_database(uri: str) -> None:
    """The driver would drop a dot and all after it in silence, and it names no database that it refuses."""
    place = uri.partition("://")[2].partition("?")[0].rpartition("@")[2]
    name = unquote_plus(place.partition("/")[2])
    if name == "local":
        fault = "MongoDB does not replicate it"
    elif "." in name:
        fault = f"a name has no dots. Records that were stored under it are in {name.partition('.')[0]!r}"
    elif found := re.search(r'[ "$/\\\0]', name):
        fault = f"a name has no {found[0]!r}"
    elif len(name.encode()) > MAX_NAME_BYTES:
        fault = f"a name has at most {MAX_NAME_BYTES} bytes"
    else:
        return
    raise BadInput(f"`store_uri` cannot name the database {name!r}: {fault}")


class MongoStore:
    """`options` are PyMongo's. Concerns and retries are fixed here, whatever the URI says.

    A deposed primary can answer a write that changes nothing from stale data. So each "no"
    is confirmed by a linearizable read.

    Every command waits for a majority, which takes as long as the slower of two members if the third
    is dead. So reads that queue share one command, and so do inserts: a crowd costs a few such waits.
    """

    def __init__(self, uri: str, table: str = TABLE, **options: Any) -> None:
        _check_database(uri)
        self._table = table
        self._uri, self._options, self._dials = uri, options, Dials()
        self._leaving: asyncio.Task[None] | None = None  # Closes the client before this one.
        self._connect()
        self.before_retry: Callable[[str], Awaitable[None]] | None = None  # Of an insert, with its key.
        self._reads: Turns[str, Found] = self._turns(self._read, READ_SLOTS)
        self._peeks: Turns[str, Found] = self._turns(self._peek, PEEK_SLOTS)
        self._inserts: Turns[Document, bool] = self._turns(self._insert, INSERT_SLOTS)
        self._others: Turns[Callable[[], Awaitable[Any]], Any] = self._turns(_call_each, OTHER_SLOTS)

    def _connect(self) -> None:
        uri, options = self._uri, dict(self._options)
        try:
            self._client: pymongo.AsyncMongoClient[Document] = pymongo.AsyncMongoClient(
                uri,
                w="majority",
                journal=True,
                readPreference="primary",
                retryWrites=False,
                unicode_decode_error_handler="replace",  # Such a key then fails its checksum.
                retryReads=False,
                driver=mongo_fence.DRIVER,
                connectTimeoutMS=2000,
                heartbeatFrequencyMS=2500,
                maxPoolSize=READ_SLOTS + PEEK_SLOTS + INSERT_SLOTS + OTHER_SLOTS,
                event_listeners=[self._dials, *options.pop("event_listeners", ())],
                **options,
            )
        except (ConfigurationError, ValueError, OSError) as error:
            raise BadInput(f"the store's URI or TLS files are unusable: {error}") from None
        follow_certificate(self._client, options)
        database = self._client.get_default_database("shoal")
        self._records = database.get_collection(self._table, read_concern=ReadConcern("majority"))
        self._latest = self._records.with_options(read_concern=ReadConcern("linearizable"))
        self._barriers = database[mongo_fence.BARRIERS]

    async def get(self, key: str) -> Record | None:
        return _sound(await _persist(lambda: self._reads.ask(key, _share(key))))

    async def peek(self, key: str) -> Record | None:
        return _sound(await _persist(lambda: self._peeks.ask(key, _share(key))))

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        check_size(key, value)
        attempts = itertools.count()
        if key in (identity.KEY, identity.RESTORING):  # One of these is every store's first record.
            await self._alone(lambda: mongo_fence.set_view(self._records.database))
            await self._alone(lambda: index_copies(self._records))

        async def attempt() -> Record:
            if next(attempts) and self.before_retry:
                await self.before_retry(key)
            record = Record(value, first_edition())
            if await self._inserts.ask(document_of(key, record), _share(key, value)):
                return record
            if found := _sound(await self._reads.ask(key, _share(key))):
                return found
            raise Overtaken

        return await _persist(attempt)

    async def cas(self, key: str, edition: int, value: bytes) -> bool:
        check_size(key, value)
        tag = ObjectId()  # Lets a retry recognise the work of an attempt that timed out.
        change = {"$set": fields_of(key, Record(value, edition + 1)) | {"tag": tag}}
        attempts = 0

        async def attempt() -> bool:
            nonlocal attempts
            attempts += 1
            if (await self._records.update_one(self._at(key, edition), change)).matched_count:
                return True
            found = await self._head(key)
            if found.get("revision") == edition:
                raise Overtaken
            if attempts > 1 and found.get("revision") != edition + 1:
                raise StoreAway(f"a write to {key!r} timed out, and others have written since")
            return found.get("tag") == tag

        return await self._alone(attempt)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        return [(key, _sound(found)) for key, found in await self._scan(prefix, after, limit)]

    async def _scan(self, prefix: str, after: str, limit: int) -> list[tuple[str, Record | Damaged]]:
        found = await self._alone(lambda: self._page(prefix, after, limit)) if limit else []
        if found or prefix or after or not limit or self._table != TABLE:
            return found
        if await self.has_first_table():
            raise Unfenced  # It only looks empty.
        return await self._alone(lambda: self._page(prefix, after, limit))  # An upgrade may have come.

    async def delete(self, key: str) -> None:
        async def attempt() -> None:
            # It names the edition, so an attempt that lands late spares the key's next record.
            found = await self._head(key)
            same = self._at(key, found.get("revision"))
            if found and not (await self._records.delete_one(same)).deleted_count:
                raise Overtaken

        await self._alone(attempt)

    async def put_all_if(self, key: str, edition: int, values: dict[str, bytes]) -> None:
        for each in values.items():
            check_size(*each)
        # This changes nothing if the record matches. Otherwise it fails, and so ends the ordered command.
        match, records = {"_id": key, "revision": edition}, self._records.full_name
        fence = UpdateOne(match, {"$setOnInsert": {"_id": 0}}, upsert=True, namespace=records)

        async def attempt() -> None:
            present = set(await self._records.distinct("_id", {"_id": {"$in": list(values)}}))
            inserts = [  # Upserts take several times as long.
                InsertOne(document_of(name, Record(value, first_edition())), namespace=records)
                for name, value in values.items()
                if name not in present
            ]
            try:
                # The record is earlier in this very member's log, so no member has these without it.
                await self._client.bulk_write([fence, *inserts])
            except ClientBulkWriteException as error:
                if error.error:
                    raise Overtaken(brief(error.error)) from None
                if [each["code"] for each in error.details["writeErrors"]] != [IMMUTABLE_FIELD]:
                    raise BulkWriteError(error.details) from None

        await self._alone(attempt)

    async def delete_if(self, key: str, edition: int) -> bool:
        outcome = await self._alone(lambda: self._records.delete_one(self._at(key, edition)))
        return bool(outcome.deleted_count)

    async def index_copies(self) -> None:
        """It reads every record, so it has no time limit."""
        await _once(index_copies(self._records))

    async def add_guards(self, records: list[tuple[str, Record]]) -> None:
        await _once(add_guards(self._records, records))

    async def rename(self, name: str) -> None:
        """Moves all records at once to a collection with that new name, which leaves the store empty."""

        async def attempt() -> None:
            if name not in await self._records.database.list_collection_names():  # By an earlier attempt.
                await self._records.rename(name)

        await self._alone(attempt)

    async def has_first_table(self) -> bool:
        return await self._alone(lambda: mongo_fence.has_first_table(self._records.database))

    async def old_clients(self) -> list[str]:
        return await self._alone(lambda: mongo_fence.old_clients(self._records.database))

    async def draft_fence(self) -> str:
        return await self._alone(lambda: mongo_fence.draft(self._records.database))

    async def set_up_fence(self, draft: str | None) -> None:
        await self._alone(lambda: mongo_fence.set_up(self._records.database, draft))

    async def call_off_fence(self) -> bool:
        return await self._alone(lambda: mongo_fence.call_off(self._records.database))

    @property
    def collection(self) -> AsyncCollection[Document]:
        """For a repair, which must see the documents as they are."""
        return self._records

    async def close(self) -> None:
        await asyncio.gather(_close(self._client), *filter(None, [self._leaving]))

    def _forget_later_terms(self) -> None:
        """The driver shuns for good a primary whose term is below one that it has seen, as after a forced
        start, or a store that was put back. Whether that one may be built on is for the guard to say."""
        servers = self._client.topology_description.server_descriptions().values()
        is_shunned = any("marked stale" in str(server.error) for server in servers)
        if is_shunned and not self._primary() and (self._leaving is None or self._leaving.done()):
            self._leaving = asyncio.create_task(_close(self._client))
            self._connect()

    def forced_start(self) -> str | None:
        """The name of the one that the primary was last started by, until its members change."""
        servers = self._client.topology_description.server_descriptions().values()
        return next((server.tags.get(FORCED_TAG) for server in servers if server.is_writable), None)

    def _under(self, keys: object) -> Document:
        if self._table == FIRST_TABLE:  # It has no copies, and may lack their index.
            return {"_id": keys}
        return {"$or": [{"_id": keys}, {KEY_COPY: keys}]}

    def _at(self, key: str, edition: int | None) -> Document:
        return self._under(key) | {"revision": edition}

    async def _head(self, key: str) -> Document:
        """The latest document without its value, or an empty one."""
        found = await self._latest.find_one(self._under(key), {"value": False}) or {}
        return _sound(found if has_only(key, found) else Damaged(key))

    async def _read(self, keys: list[str]) -> list[Found]:
        if len(keys) == 1:  # MongoDB's own linearizable read saves a round trip, but is for one document.
            document = await self._latest.find_one(self._under(keys[0]))
            return [record_of(keys[0], document) if document else None]
        async with self._caught_up() as session:
            return await self._peek(keys, session)

    async def _peek(self, keys: list[str], session: AsyncClientSession | None = None) -> list[Found]:
        """Only a deposed primary is behind."""
        cursor = self._records.find(self._under({"$in": keys}), session=session, batch_size=len(keys) + 1)
        found = by_key(await cursor.to_list())
        return [found.get(key) for key in keys]

    async def _page(self, prefix: str, after: str, limit: int) -> list[tuple[str, Record | Damaged]]:
        span = {"$gte": prefix, "$gt": after, "$lt": prefix_end(prefix)}

        async def first(field: str, projection: Document | None = None) -> list[Document]:
            cursor = self._records.find({field: span}, projection, session=session, batch_size=limit)
            return await cursor.sort(field).limit(limit).to_list()

        async with self._caught_up() as session:
            found: dict[str, Found] = {**by_key(await first("_id"))}
            copies = await first(KEY_COPY, {KEY_COPY: True, "_id": False}) if self._table == TABLE else []
            if missed := [each[KEY_COPY] for each in copies if each[KEY_COPY] not in found]:
                found |= zip(missed, await self._peek(missed, session), strict=True)  # New, or damaged.
        keys = sorted(key for key in found if key > after and key.startswith(prefix))
        return [(key, record) for key in keys if (record := found[key])][:limit]

    @contextlib.asynccontextmanager
    async def _caught_up(self) -> AsyncIterator[AsyncClientSession]:
        """Each record that the session reads is committed, and no older than this call."""
        # In a causal session, a read sees all that came before the session's own write.
        async with self._client.start_session(causal_consistency=True) as session:
            barrier = {"_id": random.randrange(BARRIERS)}
            await self._barriers.update_one(barrier, {"$inc": {"n": 1}}, upsert=True, session=session)
            yield session

    async def _insert(self, documents: list[Document]) -> list[bool]:
        """False for each whose key was taken."""
        taken = set()
        try:
            await self._records.insert_many(map(_Unquoted, documents), ordered=False)
        except BulkWriteError as error:
            outcome = error.details
            taken = {each["index"] for each in outcome["writeErrors"] if each["code"] == DUPLICATE_KEY}
            if outcome["writeConcernErrors"] or outcome["nInserted"] + len(taken) != len(documents):
                raise
        return [index not in taken for index in range(len(documents))]

    async def _alone(self, attempt: Callable[[], Awaitable[T]]) -> T:
        answer: T = await _persist(lambda: self._others.ask(attempt))
        return answer

    def _turns(self, serve: Callable[[list[Q]], Awaitable[list[T]]], slots: int) -> Turns[Q, T]:
        return Turns(lambda questions: self._watch(serve(questions)), slots)

    async def _watch(self, attempt: Awaitable[T]) -> T:
        """A frozen primary never answers, so it is left once there is another. A slow one is waited for.

        Giving up on it would close the connection and repeat the work, and so make it slower still.
        """
        self._forget_later_terms()
        primary = self._primary()
        allowed_s = TIMEOUT_S if primary else ATTEMPT_S
        # The driver's own timeout also tells the server when to give up.
        with pymongo.timeout(allowed_s):
            # On Python 3.11 the driver can swallow a cancellation, so it never gets to see one.
            running = asyncio.ensure_future(attempt)
        # Once it is left, nobody sees it fail, and asyncio would log that.
        running.add_done_callback(lambda done: done.cancelled() or done.exception())
        # That timeout leaves out the TLS handshake, which a frozen server holds for a minute.
        try:
            async with asyncio.timeout(allowed_s + DRIVER_GRACE_S):
                while not running.done():
                    if primary and self._primary() not in (primary, None):
                        raise Overtaken("another member has become primary")
                    if self._dials.waited_s(running) > DIAL_S:
                        raise Overtaken("its primary is slow to take a new connection")
                    await asyncio.wait([running], timeout=WATCH_PRIMARY_S)
        finally:
            self._dials.leave(running)
        self._refuse_old_primary()
        return running.result()

    def _refuse_old_primary(self) -> None:
        """Its release is known only once a call has reached it. A load balancer has none."""
        for server in self._client.topology_description.server_descriptions().values():
            if server.is_writable and 0 < server.max_wire_version < LEAST_WIRE_VERSION:
                raise StoreAway("the store needs MongoDB 8, and its primary is older: upgrade it")

    def _primary(self) -> object | None:
        servers = self._client.topology_description.server_descriptions()
        return next((address for address, server in servers.items() if server.is_writable), None)


def open_uri(uri: str, table: str = TABLE) -> MongoStore:
    """The operator's own replica set, whose members the driver learns from the URI's hosts."""
    return MongoStore(uri, table, server_selector=_all_local if mongo_uri.is_silent_on_tls(uri) else None)


def _all_local(servers: list[ServerDescription]) -> list[ServerDescription]:
    """Secondaries count too, or the mistake would show only at a failover."""
    for host, _ in (address for server in servers for address in (server.address, *server.all_hosts)):
        if not mongo_uri.is_local(host):
            raise ConfigurationError(f"its replica set lists {host}, so {mongo_uri.PLAIN_TEXT}")
    return servers


async def _close(client: pymongo.AsyncMongoClient[Document]) -> None:
    with pymongo.timeout(ATTEMPT_S):
        await client.close()


def brief(error: Exception) -> str:
    """PyMongo's messages go on to list their timeouts, the whole topology or the whole reply."""
    cause = re.split(r", Timeout:| \(configured timeouts|, full error:", str(error))[0]
    return cause[:300] or type(error).__name__


def _sound(found: T | Damaged) -> T:
    if isinstance(found, Damaged):
        raise StoreAway(f"the store is damaged ({found}): {ADVICE}") from found
    return found


def _share(key: str, value: bytes = b"") -> float:
    # A key that can't be encoded fails here, and not with its whole batch.
    return max(1 / BATCH_RECORDS, (len(key.encode()) + len(value)) / BATCH_BYTES)


async def _call_each(calls: list[Callable[[], Awaitable[T]]]) -> list[T]:
    return [await call() for call in calls]


async def _persist(attempt: Callable[[], Awaitable[T]]) -> T:
    cause: Exception = TimeoutError(f"no answer within {TIMEOUT_S:g} s")
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                try:
                    return await attempt()
                except (PyMongoError, Overtaken, TimeoutError) as error:
                    if getattr(error, "code", None) == DATABASE_DIFFERS_IN_CASE:
                        raise StoreAway(f"`store_uri` cannot name that database: {brief(error)}") from error
                    if getattr(error, "code", None) == mongo_fence.FAILED_READ:
                        raise StoreAway(_explain(error)) from error
                    cause = error
                await asyncio.sleep(RETRY_PAUSE_S)
    raise StoreAway(_explain(cause)) from cause


async def _once(call: Awaitable[None]) -> None:
    try:
        await call
    except PyMongoError as error:
        raise StoreAway(_explain(error)) from error


def _explain(error: Exception) -> str:
    """A refusal is retried like an absence, since a login is refused while a store opens or is rotated."""
    if isinstance(error, BulkWriteError):
        failures = [OperationFailure(each["errmsg"], each["code"]) for each in error.details["writeErrors"]]
        error = failures[0] if failures else WriteConcernError("no majority has confirmed a write")
    is_refusal = (
        isinstance(error, OperationFailure | ConfigurationError)
        and not (error.timeout or isinstance(error, WriteConcernError))
        and getattr(error, "code", None) not in NO_MAJORITY
    )
    return f"{'MongoDB refuses' if is_refusal else 'the store is away'}: {brief(error)}"
