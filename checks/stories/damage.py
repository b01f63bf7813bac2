"""Flips a bit in records of a store that no coordinator uses. Only this logs in with a coordinator's code."""

import contextlib
import itertools
import sqlite3
from pathlib import Path

from shoal.cluster.stores import open_mongo
from shoal.config.settings import load_settings

TABLE, IDS = "records2", "request/"
OF_EACH_KIND = 4

Values = dict[str, tuple[bytes, int]]  # With their revisions.


def _read(file: Path) -> Values:
    with contextlib.closing(sqlite3.connect(file)) as db:
        rows = db.execute(f"SELECT key, value, revision FROM {TABLE}")
        return {key: (value, revision) for key, value, revision in rows}


def _choose(live: Values, backup: Path) -> tuple[list[str], list[str]]:
    """Some of each kind whose last write the backup has, and some ids whose last write it lacks."""
    saved = _read(backup)
    same = sorted(key for key, each in live.items() if each[0] and saved.get(key) == each)
    kinds = itertools.groupby(same, lambda key: key.partition("/")[0])
    later = sorted(key for key in live if key.startswith(IDS) and saved.get(key) != live[key])
    return [key for _, keys in kinds for key in _spread(list(keys))], _spread(later)


def _spread(keys: list[str]) -> list[str]:
    return keys[:: len(keys) // OF_EACH_KIND + 1]


def _flipped(value: bytes) -> bytes:
    return value[:-1] + bytes([value[-1] ^ 1])


def damage_sqlite(file: Path, backup: Path) -> int:
    """Returns how many ids are beyond repair. Like a disk's fault, a blob's write sets off no trigger."""
    same, later = _choose(live := _read(file), backup)
    with contextlib.closing(sqlite3.connect(file)) as db:
        for key in same + later:
            [(row,)] = db.execute(f"SELECT rowid FROM {TABLE} WHERE key = ?", [key])
            with db.blobopen(TABLE, "value", row) as blob:
                blob.write(_flipped(live[key][0]))
    return len(later)


async def damage_mongo(config: Path, backup: Path) -> int:
    """The same, on every member."""
    store = open_mongo(load_settings(config), TABLE)
    try:
        live = {each["_id"]: (each["value"], each["revision"]) async for each in store.collection.find()}
        same, later = _choose(live, backup)
        for key in same + later:
            await store.collection.update_one({"_id": key}, {"$set": {"value": _flipped(live[key][0])}})
    finally:
        await store.close()
    return len(later)
