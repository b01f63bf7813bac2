"""The store that a coordinator's settings describe."""

import asyncio
import contextlib
import logging
import os
import sqlite3
from pathlib import Path
from typing import TYPE_CHECKING

from shoal.cluster import folders, trials
from shoal.cluster.fleets import CARDS_PREFIX
from shoal.cluster.state import EARLIER_SAVED_NAME, MEMBERS_PREFIX, SAVED_NAME
from shoal.config.secrets import derive, in_use
from shoal.config.settings import GATE, MONGOD, Settings
from shoal.errors import BadInput
from shoal.store import election, fleets, forcing, formats, identity, sqlite_file
from shoal.store.base import Store, StoreAway, closing
from shoal.store.guard import Expectation, Guarded
from shoal.store.identity import Witness
from shoal.store.replicas import founding, host_notes
from shoal.store.replicas.mongod import MIN_FREE_BYTES
from shoal.store.replicas.settings import MemberAddress, MemberSettings, TlsFiles
from shoal.store.sqlite import SqliteStore
from shoal.store.watermark import Watermark
from shoal.system.durable import sync, write_private

if TYPE_CHECKING:
    from shoal.store.mongo import MongoStore

log = logging.getLogger(__name__)

EMBEDDED_NAME, MEMBER_FOLDER = "store.sqlite", "store"
RESTORE_NOTE = "restore-begun"
EMBEDDED_SPARE_BYTES, MEMBER_SPARE_BYTES = 64 << 20, 2 * MIN_FREE_BYTES
GLANCE_S = 2.0


def beats_of(fleet: str) -> tuple[str, ...]:
    own = fleets.prefix_of(fleet)
    return identity.KEY, CARDS_PREFIX, own + election.KEY, own + MEMBERS_PREFIX


def open_store(settings: Settings) -> Store:
    return _open_embedded(settings) if is_embedded(settings) else open_mongo(settings)


def open_own_or_shared(settings: Settings) -> Store:
    """A member's embedded store is the live one until it has moved in."""
    return _open_embedded(settings) if has_embedded(settings) else open_store(settings)


def _open_embedded(settings: Settings) -> Store:
    return SqliteStore(settings.dir / EMBEDDED_NAME, create=False)


def open_mongo(settings: Settings, table: str = formats.TABLE) -> "MongoStore":
    # PyMongo is slow to import, and a lone coordinator never needs it.
    from shoal.store.mongo import open_uri
    from shoal.store.replicas.member import connect

    if settings.store_uri:
        return open_uri(settings.store_uri, table)
    return connect(member_settings(settings), table)


async def format_of_store(settings: Settings) -> int:
    """An empty store has this release's, and so has one that this release is restoring."""
    async with closing(open_own_or_shared(settings)) as store:
        try:
            is_new = not await store.scan("", limit=1) or await store.get(identity.RESTORING)
            found = await identity.read(store)
        except formats.Unfenced:
            return formats.FIRST
    return found.format if found else formats.FORMAT if is_new else formats.FIRST


def is_of_earlier_release(settings: Settings) -> bool:
    """Of the coordinator's folder. It may also have been copied, or have been restored into."""
    return not (folders.is_current(settings.dir) or _is_new(settings))


def open_guarded(settings: Settings, *, may_name: bool, process: str = "command") -> Store:
    store = open_store(settings)
    expected = Expectation(
        settings.name,
        Witness(settings.dir),
        shared=not is_embedded(settings),
        is_new=lambda: _is_new(settings),
        secret=lambda: secret_tag(settings),
        is_forced=lambda: bool(settings.count("store") and forcing.owed(settings.dir / MEMBER_FOLDER)),
        is_put_back=lambda: bool(
            settings.count("store") and host_notes.is_put_back(settings.dir / MEMBER_FOLDER)
        ),
        forced_start=lambda: forcing.named_by(store),
        watermark=None
        if is_embedded(settings)
        else Watermark(store, settings.dir, settings.name, process, beats_of(settings.fleet)),
        traces=lambda: in_use(settings.secret_file).traces if settings.store_uri else (),
    )
    guarded = Guarded(store, expected, may_name=may_name)
    if hasattr(store, "before_retry"):
        store.before_retry = guarded.before_retry
    return guarded


def secret_tag(settings: Settings) -> str:
    return derive(settings.secret_file, "store mark")[:8].hex()


def spare_bytes(settings: Settings, folder: Path) -> int:
    """How much of that folder's disk the store needs left free."""
    try:
        is_same_disk = (
            next(filter(Path.exists, (folder, *folder.parents))).stat().st_dev == settings.dir.stat().st_dev
        )
    except OSError:
        return 0
    if is_same_disk and settings.count("store"):
        return MEMBER_SPARE_BYTES
    return EMBEDDED_SPARE_BYTES if is_same_disk and is_embedded(settings) else 0


def is_embedded(settings: Settings) -> bool:
    return not (settings.store_members or settings.store_uri)


def has_embedded(settings: Settings) -> bool:
    may_have = is_embedded(settings) or settings.count("store")
    return bool(may_have) and sqlite_file.exists(settings.dir / EMBEDDED_NAME)


def lacks_embedded(settings: Settings) -> bool:
    return is_embedded(settings) and not sqlite_file.exists(settings.dir / EMBEDDED_NAME)


def make_embedded(settings: Settings) -> None:
    """Only a first start, a bootstrap and a restore may, and they hold the folder's lock."""
    try:
        sqlite_file.connect(settings.dir / EMBEDDED_NAME, create=True).close()
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot make {settings.dir / EMBEDDED_NAME}: {error}") from None


def tidy_embedded(settings: Settings) -> None:
    """Before the roles start, and after they have stopped."""
    if is_embedded(settings):
        try:
            sqlite_file.tidy(settings.dir / EMBEDDED_NAME)
        except (sqlite3.Error, OSError) as error:
            log.error("the store in %s failed: %s", settings.dir / EMBEDDED_NAME, error)


def take_bootstrap(settings: Settings, flag: bool) -> None:
    """At each start. The file counts as the flag, and for this start alone, whatever becomes of it."""
    asked = flag or settings.bootstrap_file.exists()
    settings.bootstrap_file.unlink(missing_ok=True)
    Witness(settings.dir).allow_founding(asked)
    sync(settings.dir)
    if asked and settings.count("store"):
        founding.allow(member_settings(settings))
    if lacks_embedded(settings):
        if not (asked or _is_new(settings)):
            raise BadInput(
                f"{settings.dir / EMBEDDED_NAME} is gone or empty. It had the credit, keys and request ids. "
                "Restore a backup, or make a new store with `shoal coordinator --bootstrap`"
            )
        make_embedded(settings)


def begin_restore(settings: Settings) -> None:
    """If it is broken off, the next start must found no store, even on a new disk."""
    try:
        settings.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        settings.bootstrap_file.unlink(missing_ok=True)
        Witness(settings.dir).allow_founding(False)
        write_private(settings.dir / RESTORE_NOTE, "")
    except OSError as error:
        raise BadInput(f"cannot use the folder {settings.dir}: {error.strerror}") from None


def _is_new(settings: Settings) -> bool:
    """Before release 0.2.1, only the steward's saved state and the model showed that there was a store."""
    traces = *settings.library_dir.glob("files/*"), settings.dir / RESTORE_NOTE
    return not (_has_served(settings.dir) or any(map(os.path.exists, traces)))


def _has_served(folder: Path) -> bool:
    return any(map(os.path.exists, (Witness(folder).path, folder / SAVED_NAME, folder / EARLIER_SAVED_NAME)))


def are_trials_settings(settings: Settings) -> bool | None:
    """None if nothing tells. Only one of a trial's folders has made the restore."""

    async def ask_store() -> bool:
        store = open_store(settings)
        try:
            async with asyncio.timeout(GLANCE_S):
                return await trials.is_trial(settings.dir, store)
        finally:
            await store.close()

    if (known := trials.is_trials_folder(settings.dir)) is None and settings.store_uri:
        with contextlib.suppress(BadInput, StoreAway, TimeoutError):  # A laptop need not reach the store.
            return asyncio.run(ask_store())
    return known


def is_unserved_member(settings: Settings) -> bool:
    """Whether only `shoal store serve` has run in its folder."""
    return os.access(settings.dir / MEMBER_FOLDER, os.F_OK) and not _has_served(settings.dir)


def member_settings(settings: Settings) -> MemberSettings:
    tls = None
    if settings.uses_tls and settings.ca_file and settings.cert_file:
        tls = TlsFiles(settings.ca_file, settings.cert_file)
    return MemberSettings(
        name=settings.name,
        dir=settings.dir / MEMBER_FOLDER,
        listen=settings.listen,
        members={
            name: MemberAddress(address.host, address.first_port + MONGOD, address.first_port + GATE)
            for name, address in settings.store_members.items()
        },
        secret=derive(settings.secret_file, formats.label("store")),
        tls=tls,
        embedded=settings.dir / EMBEDDED_NAME,
        cache_gb=settings.store_cache_gb,
    )
