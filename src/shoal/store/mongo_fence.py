"""The fence in MongoDB. It needs only `readWrite`. Each call may be repeated."""

from typing import Any

from bson import ObjectId
from pymongo.asynchronous.database import AsyncDatabase

from shoal.store.formats import FENCE, FIRST_TABLE, TABLE, Unfenced

Database = AsyncDatabase[dict[str, Any]]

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
        await database.create_collection(FIRST_TABLE, check_exists=False, viewOn=TABLE, pipeline=_FAILING)


async def set_up(database: Database) -> None:
    """No command does both steps. What an old release has written in between is kept aside."""
    while (kinds := await _kinds(database)).get(FIRST_TABLE) == "collection":
        if TABLE not in kinds:
            await database[FIRST_TABLE].rename(TABLE)
        else:
            stray = FIRST_TABLE if await database[TABLE].find_one() else TABLE
            await database[stray].rename(f"replaced-{ObjectId()}")
    if FIRST_TABLE not in kinds:
        await database.create_collection(FIRST_TABLE, check_exists=False, viewOn=TABLE, pipeline=_FAILING)


async def take_down(database: Database) -> None:
    if (kinds := await _kinds(database)).get(FIRST_TABLE) == "view":
        await database.drop_collection(FIRST_TABLE)
    if TABLE in kinds and kinds.get(FIRST_TABLE) != "collection":
        await database[TABLE].rename(FIRST_TABLE)


async def _kinds(database: Database) -> dict[str, str]:
    return {each["name"]: each["type"] async for each in await database.list_collections(nameOnly=True)}
