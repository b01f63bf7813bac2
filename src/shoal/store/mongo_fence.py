"""The fence in MongoDB. It needs only `readWrite`. Each call may be repeated, and any command may land late.

So the fence never comes down: the drop of a view can name no UUID, and a late one would hit whatever has that
name by then. It begins with one rename of a draft, which belongs to one run and which any other can withdraw.
"""

import logging
from typing import Any

from bson import ObjectId
from pymongo import AsyncMongoClient, WriteConcern
from pymongo.asynchronous.database import AsyncDatabase
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure, PyMongoError

from shoal.errors import BadInput
from shoal.store.base import StoreAway
from shoal.store.formats import FENCE, FIRST_TABLE, TABLE, Unfenced

log = logging.getLogger(__name__)

Database = AsyncDatabase[dict[str, Any]]
Listing = dict[str, dict[str, Any]]
_FIRST_BARRIERS, BARRIERS = "barriers", "barriers2"
_DRAFT = "barriers-draft-"
DRIVER = DriverInfo("shoal")  # Releases before 0.4 give none.

_WRONG_PASSWORD = 18
FAILED_READ = 241  # The view's error, which no retry mends.
# It fails even with no records. A constant expression would fail already when the view is made.
_NO_TEXT = {"$substrBytes": [{"$toString": {"$size": "$any"}}, 0, 0]}
_FAILING = [
    {"$limit": 1},
    {"$facet": {"any": [{"$count": "count"}]}},
    {"$project": {"_id": {"$toInt": {"$concat": [FENCE, _NO_TEXT]}}}},
]


async def has_first_table(database: Database) -> bool:
    return _kind(await _list(database), FIRST_TABLE) == "collection"


async def set_view(database: Database) -> None:
    """Before a store's first record."""
    if (kind := _kind(await _list(database), FIRST_TABLE)) == "collection":
        raise Unfenced
    if kind is None:
        await _make_view(database)


async def draft(database: Database) -> str:
    """Barriers that take no write. Each scan of an old release begins with one."""
    name = f"{_DRAFT}{ObjectId()}"
    await database.create_collection(name, check_exists=False, validator={"_id": {"$exists": False}})
    return name


async def set_up(database: Database, own_draft: str | None) -> None:
    """No command both renames and makes the view. What an old release writes in between is kept aside."""
    while _kind(found := await _list(database), FIRST_TABLE) == "collection":
        if not _has_begun(found):  # First, so that no old release finds the store empty, and founds another.
            if not own_draft or own_draft not in found:
                raise BadInput("another run of `shoal store upgrade` has refused meanwhile: run this again")
            await database[own_draft].rename(_FIRST_BARRIERS, dropTarget=True)
        elif TABLE in found:
            stray = FIRST_TABLE if await database[TABLE].find_one() else TABLE
            await _rename(database, found[stray], kept := f"replaced-{ObjectId()}")
            if stray == FIRST_TABLE:
                log.warning("an earlier release wrote during the upgrade: that is set aside in `%s`", kept)
        else:
            await _rename(database, found[FIRST_TABLE], TABLE)
            break
    await _make_view(database)  # Even if it is there, since a majority may not have it yet.
    await database.drop_collection(_FIRST_BARRIERS)  # So that old releases come to the sentence.
    await _drop_drafts(database)


async def call_off(database: Database) -> bool:
    """False if it is too late. Otherwise no run that has made its draft can begin the fence."""
    await _drop_drafts(database)
    return not _has_begun(await _list(database))


async def old_clients(database: Database) -> list[str]:
    """The addresses of this login's connections that look like an earlier release's, idle ones too."""
    own = database.client.options.pool_options.appname
    listing: list[dict[str, Any]] = [
        {"$currentOp": {"allUsers": False, "idleConnections": True}},
        {"$match": {"clientMetadata.driver.name": {"$regex": r"^PyMongo.*\|async$"}, "appName": own}},
    ]
    return sorted({each["client"] async for each in await database.client.admin.aggregate(listing)})


async def takes_password(uri: str, password: str) -> bool:
    """For the user of that URI."""
    try:
        async with AsyncMongoClient[dict[str, Any]](uri, password=password, driver=DRIVER) as client:
            await client.admin.command("ping")
    except PyMongoError as error:
        if isinstance(error, OperationFailure) and error.code == _WRONG_PASSWORD:
            return False
        raise StoreAway(f"cannot try the old password: {error}") from None
    return True


def _has_begun(found: Listing) -> bool:
    return _kind(found, FIRST_TABLE) == "view" or "validator" in found.get(_FIRST_BARRIERS, {}).get(
        "options", ()
    )


async def _drop_drafts(database: Database) -> None:
    for name in await _list(database):
        if name.startswith(_DRAFT):
            await database.drop_collection(name)


async def _rename(database: Database, listed: dict[str, Any], name: str) -> None:
    """Only that very collection, and only to a free name. The view's majority confirms it too."""
    collection = database.get_collection(listed["name"], write_concern=WriteConcern(w=1, j=False))
    await collection.rename(name, collectionUUID=listed["info"]["uuid"])


async def _make_view(database: Database) -> None:
    await database.create_collection(FIRST_TABLE, check_exists=False, viewOn=TABLE, pipeline=_FAILING)


def _kind(found: Listing, name: str) -> str | None:
    return found.get(name, {}).get("type")


async def _list(database: Database) -> Listing:
    return {each["name"]: dict(each) async for each in await database.list_collections()}
