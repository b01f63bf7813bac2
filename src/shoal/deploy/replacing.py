"""Moves a store out of a restore's way. Nothing is deleted."""

import asyncio
import contextlib
import secrets
import time
from pathlib import Path

from shoal.cluster.stores import EMBEDDED_NAME, MEMBER_FOLDER, is_embedded, open_store
from shoal.config.settings import Settings
from shoal.durable import sync
from shoal.errors import BadInput
from shoal.store import backup, mark, sqlite_file
from shoal.store.base import Store

QUIET_S = 3.0  # A coordinator that serves a store writes its mark six times in this.


async def is_in_the_way(settings: Settings, digest: str) -> bool:
    """Unless the store is empty, or holds part of the backup with that digest."""
    if is_embedded(settings):
        return not _takes_restore(settings.dir / EMBEDDED_NAME, digest)
    store = open_store(settings)
    try:
        if claim := await store.get(mark.RESTORING):
            return claim.value != digest.encode()
        return bool(await store.scan("", limit=1))
    finally:
        await store.close()


def _takes_restore(path: Path, digest: str) -> bool:
    """It only reads: SQLite would delete the WAL of a damaged store that it may write to."""
    with contextlib.suppress(BadInput):
        if sqlite_file.exists(path):
            if claim := backup.read(path, mark.RESTORING):
                return claim == digest.encode()
            return not (sqlite_file.noted_count(path) or backup.read(path, mark.KEY) or backup.count_in(path))
    return False


async def set_aside(settings: Settings) -> str | None:
    """Says where the store now is, if there was one. The caller holds the folder's lock."""
    if settings.store_uri:
        return await _rename_records(settings.store_uri)
    paths = sqlite_file.files(settings.dir / EMBEDDED_NAME)
    if settings.store_members:
        paths.append(settings.dir / MEMBER_FOLDER)
    try:
        return _move_files(settings.dir, [path for path in paths if path.exists()])
    except OSError as error:
        raise BadInput(f"cannot move the old store aside: {error}") from None


def _new_name() -> str:
    return f"replaced-{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(3)}"


def _move_files(folder: Path, paths: list[Path]) -> str | None:
    """An interrupted move goes on in the same draft, so that a database and its WAL end up together."""
    draft = folder / "replaced.partial"
    if any((draft / path.name).exists() for path in paths):  # These are of a store that was made since.
        draft.rename(folder / _new_name())
    for path in paths:
        draft.mkdir(mode=0o700, exist_ok=True)
        path.rename(draft / path.name)
    if not draft.exists():
        return None
    sync(draft)
    kept = draft.rename(folder / _new_name())
    sync(folder)
    return str(kept)


async def _rename_records(uri: str) -> str | None:
    from shoal.store.mongo import MongoStore  # PyMongo is slow to import.

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := MongoStore(uri)).close)
        if not await store.scan("", limit=1):
            return None
        if await _is_in_use(store):
            raise BadInput("the store at `store_uri` is in use: stop every coordinator and any other restore")
        await store.rename(name := _new_name())
    return f"the collection {name}"


async def _is_in_use(store: Store) -> bool:
    keys = mark.KEY, mark.RESTORING
    before = await asyncio.gather(*map(store.get, keys))
    await asyncio.sleep(QUIET_S)
    return await asyncio.gather(*map(store.get, keys)) != before
