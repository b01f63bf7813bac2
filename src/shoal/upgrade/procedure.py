"""The steps of an upgrade: look, fence, look again, back up, migrate, and name the new format.

Until the backup is noted in the store, no record has changed. SQLite's fence can come down again until then.
MongoDB's can't, so all that may refuse is first tried without it. A run that was killed is simply repeated.
Runs may overlap and be paused anywhere: after the fence's first command, they all take the same way forward.
A store of 0.4 or later has its fence, and its release may serve until the format is raised. So each run
looks and backs up anew.
"""

import asyncio
import contextlib
import fcntl
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from uuid import uuid4

from shoal.cluster import folders, legacy
from shoal.cluster.endings.entries import Entry
from shoal.cluster.endings.folder import Folder
from shoal.cluster.stores import format_of_store, has_embedded, open_own_or_shared, secret_tag, spare_bytes
from shoal.config.secrets import in_use
from shoal.config.settings import Settings
from shoal.deploy.replacing import is_in_use
from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.jobs import pausing, unfinishable
from shoal.ledger import records
from shoal.process.supervisor import own_folder
from shoal.store import backup, drafts, formats, identity
from shoal.store.base import Store, StoreAway, closing, upsert
from shoal.store.formats import FORMAT
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import free_name
from shoal.system.terminal import printable
from shoal.upgrade.fences import Fence, fence_of
from shoal.upgrade.migrations import migrate, revoked_keys

BEGUN = "upgrading"  # This record names the backup, while records may have either format.
BACKUP_NAME = "before-upgrade.backup"
QUIET_S = 2.0  # A steward writes twice a second. One that sleeps through this meets the fence.
TIMEOUT_S, LOOK_S = 120.0, 0.25  # For members to start.
TOO_LATE = "The upgrade has begun, and the old release can no longer use the store."
NOT_BEGUN = "This run has not upgraded the store. Until one does, the old release can use it."


class Declined(BadInput):
    """The store is left as the earlier release needs it."""


class _JobsWouldFail(BadInput):
    pass


@dataclass(frozen=True)
class Upgrade:
    settings: Settings
    say: Callable[[str], None]
    backup_file: Path | None = None
    fails_jobs: bool = False
    old_password: str | None = None

    async def run(self) -> None:
        settings = self.settings
        folders.refuse_later(settings.dir)
        if settings.store_members and not settings.count("store"):  # A member's folder must get the fence.
            raise BadInput(f"run this on a store member: {', '.join(settings.store_members)}")
        # Members run meanwhile. Their passwords show that they are of this release.
        is_alone = has_embedded(settings) or not settings.store_members
        with own_folder(settings.dir) if is_alone else _only_run_in(settings.dir):
            if (found := await self._format()) > FORMAT:
                raise BadInput(formats.refusal(found))
            fence = fence_of(settings, self.old_password)
            async with closing(open_own_or_shared(settings)) as store:
                if await self._is_past_backup(store):
                    await fence.refuse_two_stores()
                elif found == formats.FIRST:
                    await self._begin(store, fence)
                else:
                    await self._begin_fenced(store)
                if (found := await self._format()) < FORMAT:
                    await self._end_unproven_key(store, found)
                    if found == formats.FIRST:
                        self._note(await revoked_keys(store))
                    await migrate(in_use(settings.secret_file), store, found)
                    await identity.raise_format(store, secret_tag(settings))
                if begun := await store.get(BEGUN):
                    self.say(f"The store is upgraded. To go back, you would need {begun.value.decode()}.")
                    await store.delete(BEGUN)
                else:
                    self.say("The store has this release's format.")
            if is_alone:
                folders.make_current(settings.dir)

    async def rehearse(self, file: Path) -> None:
        """On a copy of that backup, so the cluster may serve meanwhile."""
        with tempfile.TemporaryDirectory(dir=file.parent) as scratch:
            async with closing(SqliteStore(Path(scratch) / file.name)) as store:
                await backup.copy_into(store, file)
                await self._check_store(store)
                await self._check_jobs(store)
                await migrate(in_use(self.settings.secret_file), store, backup.format_of(file))
        self.say(f"The store could be upgraded, as {file} has it.")

    async def _end_unproven_key(self, store: Store, found: int) -> None:
        old = await store.get(identity.KEY)
        # Another run may have ended since. It has taken this step, and its identity vouches for no key.
        if found == formats.FIRST and (not old or identity.decode(old.value).format == found):
            await legacy.end_first_key(store, self.settings.secret_file, old.value if old else None, self.say)

    def _note(self, entries: list[Entry]) -> None:
        """In the folder, since a restore may come before any steward has copied the store's log."""
        folder, owner = Folder(self.settings.dir), self.settings.dir.stat()
        try:
            folder.note(entries)
            for path in (folder.path, *folder.path.iterdir()) if entries and os.geteuid() == 0 else ():
                os.chown(path, owner.st_uid, owner.st_gid)  # Or the coordinator would be locked out.
        except OSError as error:
            raise BadInput(f"cannot write to {folder.path}: {error.strerror}. {TOO_LATE}") from None

    async def _format(self) -> int:
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            try:
                return await format_of_store(self.settings)
            except StoreAway as error:
                if has_embedded(self.settings) or not self.settings.store_members:
                    raise
                if time.monotonic() > deadline_s:
                    raise StoreAway(f"{error}. Start every member under this release first") from error
            await asyncio.sleep(LOOK_S)

    async def _is_past_backup(self, store: Store) -> bool:
        """In this order, since another run may have begun, and may end at any time."""
        has_begun, found = await _has_begun(store), await self._format()
        return found == FORMAT or (has_begun and found == formats.FIRST)

    async def _begin(self, store: Store, fence: Fence) -> None:
        """Afterwards the store has its fence, and it is empty or some run has noted a backup."""
        folder = self.settings.dir
        try:
            await fence.look_before(self._try_unfenced)
            folders.fence(folder)  # First, since MongoDB looks empty to an old release in between.
            await fence.set_up()
            if not await store.scan("", limit=1):
                return
            await self._check_store(store)
            await self._check_jobs(store)
            file = await self._back_up(store)
        except (BadInput, OSError, StoreAway) as error:
            if isinstance(error, StoreAway) and not has_embedded(self.settings):
                raise  # A command that has timed out may still take effect, so the folder's fence stays.
            if await fence.call_off():
                folders.unfence(folder)  # If another run succeeds, the member fences it after this one ends.
                raise Declined(f"{error}\n{NOT_BEGUN}") from None
            if await self._is_past_backup(store):
                return
            if isinstance(error, _JobsWouldFail):
                way_back = await self._back_up(store)
                raise BadInput(f"{TOO_LATE} Give --fail-jobs, or go back to it with {way_back}") from None
            raise BadInput(f"{error}\n{TOO_LATE} Mend that, and run this again.") from None
        await store.put_if_absent(BEGUN, self._note_of(file))

    async def _begin_fenced(self, store: Store) -> None:
        try:
            await self._check_old(store)
            file = await self._back_up(store)
            await self._check_old(store)  # The backup may have taken long.
            if self.fails_jobs:
                await self._check_jobs(store)
        except (BadInput, OSError, StoreAway) as error:
            if await self._is_past_backup(store):
                return
            raise Declined(f"{error}\n{NOT_BEGUN}") from None
        await upsert(store, BEGUN, lambda _: self._note_of(file))

    def _note_of(self, backup_file: Path) -> bytes:
        return f"{backup_file} on {self.settings.name}".encode(errors="replace")

    async def _try_unfenced(self, store: Store) -> None:
        await self._check_old(store)
        file = self._backup_path.with_name(
            uuid4().hex + drafts.SUFFIX
        )  # After a kill, any backup removes it.
        # Without a guard, so that it writes nothing to the store.
        await backup.back_up(store, file, records.PREFIX, "", spare_bytes(self.settings, file.parent))
        file.unlink(missing_ok=True)
        await self._check_old(store)  # The backup may have taken long.

    async def _check_old(self, store: Store) -> None:
        """Of a store that the old release could still serve. An embedded one has its folder's lock."""
        if not has_embedded(self.settings) and await is_in_use(store, QUIET_S):
            raise BadInput("the store is in use: stop every coordinator of the old release")
        await self._check_store(store)
        if not self.fails_jobs:
            await self._check_jobs(store)

    async def _check_store(self, store: Store) -> None:
        if await store.get(identity.RESTORING):
            raise BadInput("the store holds only part of a backup: restore that first")
        if (found := await identity.read(store)) and found.secret not in ("", secret_tag(self.settings)):
            raise BadInput(f"the store was made under another secret than {self.settings.secret_file}")

    async def _check_jobs(self, store: Store) -> None:
        try:
            jobs = await unfinishable.find(store, in_use(self.settings.secret_file))
        except ApiError as error:
            raise StoreAway(str(error)) from error
        if jobs:
            self.say(
                "These jobs will fail:" if self.fails_jobs else "Only the old release can finish these jobs:"
            )
            for job in jobs:
                self.say(f"  {printable(str(job))}")
            if not self.fails_jobs:
                raise _JobsWouldFail(
                    "let the old release finish those jobs or cancel them, or give --fail-jobs"
                )

    @property
    def _backup_path(self) -> Path:
        return (self.backup_file or self.settings.dir / BACKUP_NAME).absolute()

    async def _back_up(self, store: Store) -> Path:
        """A file from an earlier run may be older than the store, so it never counts."""

        async def reconcile(store: Store, copied: backup.Copied) -> None:
            if await self._is_past_backup(store):
                raise BadInput("another run of `shoal store upgrade` has gone on meanwhile")
            copied.drop(pausing.KEY)  # It would hold again under the old release.

        file = free_name(self._backup_path)
        spare = spare_bytes(self.settings, file.parent)
        count = await backup.back_up(store, file, records.PREFIX, records.HEAD, spare, reconcile=reconcile)
        self.say(f"Wrote {count} records to {file}.")
        return file


@contextlib.contextmanager
def _only_run_in(folder: Path) -> Iterator[None]:
    """A member's folder has another owner meanwhile."""
    with contextlib.ExitStack() as stack:
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = stack.enter_context((folder / folders.UPGRADE_LOCK).open("a"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another run of `shoal store upgrade` is at work in {folder}") from None
        except OSError as error:
            raise BadInput(f"cannot use the folder {folder}: {error.strerror}") from None
        yield


async def _has_begun(store: Store) -> bool:
    try:
        return await store.get(BEGUN) is not None
    except formats.Unfenced:
        return False
