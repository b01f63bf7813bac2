"""The fence in MongoDB. It needs only `readWrite`. Each call may be repeated."""

import logging
from typing import Any

from bson import ObjectId
from pymongo import WriteConcern
from pymongo.asynchronous.database import AsyncDatabase
from pymongo.driver_info import DriverInfo

from shoal.store.formats import FENCE, FIRST_TABLE, FORMAT, TABLE, Unfenced

log = logging.getLogger(__name__)

Database = AsyncDatabase[dict[str, Any]]
_FIRST_BARRIERS, BARRIERS = "barriers", f"barriers{FORMAT}"
DRIVER = DriverInfo("shoal")  # Releases before 0.4 give none.

# It fails even with no records. A constant expression would fail already when the view is made.
_NO_TEXT = {"$substrBytes": [{"$toString": {"$size": "$any"}}, 0, 0]}
_FAILING = [
    {"$limit": 1},
    {"$facet": {"any": [{"$count": "count"}]}},
    {"$project": {"_id": {"$toInt": {"$concat": [FENCE, _NO_TEXT]}}}},
]


async def has_first_table(database: Database) -> bool:
    return (await _kinds(database)).get(FIRST_TABLE) == "collection"


async def set_view(database: Database) -> None:
    """Before a store's first record."""
    if (kind := (await _kinds(database)).get(FIRST_TABLE)) == "collection":
        raise Unfenced
    if kind is None:
        await _make_view(database, FIRST_TABLE)


async def set_up(database: Database) -> None:
    """No command does both steps. What an old release has written in between is kept aside."""
    while (kinds := await _kinds(database)).get(FIRST_TABLE) != "view":
        await _stop_old_scans(database)
        if FIRST_TABLE in kinds and TABLE in kinds:
            stray = FIRST_TABLE if await database[TABLE].find_one() else TABLE
            await database[stray].rename(kept := f"replaced-{ObjectId()}")
            if stray == FIRST_TABLE:
                log.warning("an earlier release wrote during the upgrade: that is set aside in `%s`", kept)
            continue
        if FIRST_TABLE in kinds:  # The view's majority confirms this too, so the gap need not wait for one.
            await database.get_collection(FIRST_TABLE, write_concern=WriteConcern(w=1, j=False)).rename(TABLE)
        await _make_view(database, FIRST_TABLE)
    await database.drop_collection(_FIRST_BARRIERS)  # So that old releases come to the sentence.


async def take_down(database: Database) -> None:
    if (kinds := await _kinds(database)).get(FIRST_TABLE) == "view":
        await _stop_old_scans(database)
        await database.drop_collection(FIRST_TABLE)
    if TABLE in kinds and kinds.get(FIRST_TABLE) != "collection":
        await database[TABLE].rename(FIRST_TABLE)
    await database.drop_collection(_FIRST_BARRIERS)


async def old_clients(database: Database) -> list[str]:
    """The addresses of this login's connections that look like an earlier release's, idle ones too."""
    own = database.client.options.pool_options.appname
    listing: list[dict[str, Any]] = [
        {"$currentOp": {"allUsers": False, "idleConnections": True}},
        {"$match": {"clientMetadata.driver.name": {"$regex": r"^PyMongo.*\|async$"}, "appName": own}},
    ]
    return sorted({each["client"] async for each in await database.client.admin.aggregate(listing)})


async def _stop_old_scans(database: Database) -> None:
    """Each writes there first. So no old release finds the store empty, and founds another or fills it."""
    while (await _kinds(database)).get(_FIRST_BARRIERS) != "view":
        await database.drop_collection(_FIRST_BARRIERS)
        await _make_view(database, _FIRST_BARRIERS)


async def _make_view(database: Database, name: str) -> None:
    await database.create_collection(name, check_exists=False, viewOn=TABLE, pipeline=_FAILING)


async def _kinds(database: Database) -> dict[str, str]:
    return {each["name"]: each["type"] async for each in await database.list_collections(nameOnly=True)}
