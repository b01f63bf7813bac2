"""Moves a store out of a restore's way. None is deleted, and none is built where another lies."""

import asyncio
import contextlib
import secrets
import shutil
import sqlite3
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from shoal.cluster.endings import pages
from shoal.cluster.endings.folder import Folder
from shoal.cluster.endings.tally import tally
from shoal.cluster.stores import EMBEDDED_NAME, MEMBER_FOLDER, is_embedded, open_store, secret_tag
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import backup, drafts, election, identity, sqlite_file, watermark
from shoal.store.base import Store, StoreAway
from shoal.store.replicas import host_notes
from shoal.store.sound import damaged_key, scan_sound
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import sync

QUIET_S = 20.0  # A steward writes twice a second, and one that hangs is restarted within this.
LOOK_S = 0.5
DRAFT_FOLDER = "restoring" + drafts.SUFFIX  # It is emptied unasked, so no operator may pick its name.


async def replace_embedded(settings: Settings, fill: Callable[[Store], Awaitable[object]]) -> str | None:
    """The old store stays in place until a draft is whole. Otherwise like `set_aside`."""
    draft = settings.dir / DRAFT_FOLDER / EMBEDDED_NAME
    shutil.rmtree(draft.parent, ignore_errors=True)
    try:
        draft.parent.mkdir(mode=0o700)
        store = SqliteStore(draft)
        try:
            await fill(store)
        finally:
            await store.close()
        sqlite_file.tidy(draft)
        backup.verify(draft)
        kept = await set_aside(settings)
        draft.rename(settings.dir / EMBEDDED_NAME)
        sync(settings.dir)
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot make {settings.dir / EMBEDDED_NAME}: {error}") from None
    finally:
        shutil.rmtree(draft.parent, ignore_errors=True)
    return kept


async def read_present(settings: Settings, key: str) -> bytes | None:
    """From the store that is to be replaced. A damaged file and a stopped member give nothing."""
    if not settings.store_uri:
        with contextlib.suppress(BadInput):
            return backup.read(settings.dir / EMBEDDED_NAME, key)
        return None
    store = open_store(settings)
    try:
        return record.value if (record := await store.get(key)) else None
    finally:
        await store.close()


async def present_identity(settings: Settings) -> identity.StoreIdentity | None:
    with contextlib.suppress(msgspec.DecodeError):
        return identity.decode(await read_present(settings, identity.KEY) or b"")
    return None


async def is_in_the_way(settings: Settings, digest: str) -> bool:
    """Unless the store is empty, or holds part of the backup with that digest."""
    if is_embedded(settings):
        return not _takes_restore(settings.dir / EMBEDDED_NAME, digest)
    store = open_store(settings)
    try:
        if claim := await store.get(identity.RESTORING):
            return claim.value != digest.encode()
        return bool(await store.scan("", limit=1))
    finally:
        await store.close()


def _takes_restore(path: Path, digest: str) -> bool:
    """It only reads: SQLite would delete the WAL of a damaged store that it may write to."""
    with contextlib.suppress(BadInput):
        if sqlite_file.exists(path):
            if claim := backup.read(path, identity.RESTORING):
                return claim == digest.encode()
            return not (
                sqlite_file.noted_count(path) or backup.read(path, identity.KEY) or backup.count_in(path)
            )
    return False


async def set_aside(settings: Settings) -> str | None:
    """Says where the store now is, if there was one. The caller holds the folder's lock."""
    if settings.store_uri:
        return await _rename_records(settings, settings.store_uri)
    paths = sqlite_file.files(settings.dir / EMBEDDED_NAME)
    if settings.store_members:
        paths.append(settings.dir / MEMBER_FOLDER)
    try:
        if settings.store_members and paths[-1].exists():
            host_notes.note_set_aside(paths[-1])
        return _move_files(settings.dir, [path for path in paths if path.exists()])
    except OSError as error:
        raise BadInput(f"cannot move the old store aside: {error}") from None


def new_name() -> str:
    return f"replaced-{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(3)}"


def _move_files(folder: Path, paths: list[Path]) -> str | None:
    """An interrupted move goes on in the same draft, so that a database and its WAL end up together."""
    draft = folder / "replaced.partial"
    if any((draft / path.name).exists() for path in paths):  # These are of a store that was made since.
        draft.rename(folder / new_name())
    for path in paths:
        draft.mkdir(mode=0o700, exist_ok=True)
        path.rename(draft / path.name)
    if not draft.exists():
        return None
    sqlite_file.complete(draft / EMBEDDED_NAME)
    sync(draft)
    kept = draft.rename(folder / new_name())
    sync(folder)
    return str(kept)


async def _rename_records(settings: Settings, uri: str) -> str | None:
    from shoal.store.mongo import open_uri  # PyMongo is slow to import.

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := open_uri(uri)).close)
        if not await store.scan("", limit=1):
            return None
        before = await _signs_of_use(store)
        if (found := await present_identity(settings)) and found.secret == secret_tag(settings):
            await take_log(store, Folder(settings.dir))
        if await is_in_use(store, QUIET_S) or await _signs_of_use(store) != before:
            raise BadInput("the store at `store_uri` is in use: stop every coordinator and any other restore")
        await store.rename(name := new_name())
    return f"the collection {name}"


async def take_log(store: Store, folder: Folder) -> None:
    """The store that goes may have the last copy of what was ended while only one coordinator ran."""
    head = None
    try:
        head = await store.get(pages.HEAD)
    except StoreAway as failure:
        if not damaged_key(failure):
            raise
    try:
        async with tally() as own:
            await own.add_all(folder.read())
            async for lacking in own.add(pages.page_of(head).entries):
                folder.append(lacking)
            async for some in pages.since(store, 0):
                async for lacking in own.add(entry for page in some.values() for entry in page.entries):
                    folder.append(lacking)
    except OSError as error:
        raise BadInput(f"cannot save the old store's log of endings in {folder.path}: {error}") from None


async def _signs_of_use(store: Store) -> list[object]:
    """Every confirmed write raises a watermark, whatever the steward does.

    Release 0.2.0 only renews its lead.
    """
    prefixes = identity.KEY, identity.RESTORING, election.KEY, watermark.PREFIX
    return [each for prefix in prefixes async for each in scan_sound(store, prefix)]


async def is_in_use(store: Store, quiet_s: float) -> bool:
    before = await _signs_of_use(store)
    for _ in range(round(quiet_s / LOOK_S)):
        await asyncio.sleep(LOOK_S)
        if await _signs_of_use(store) != before:
            return True
    return False
