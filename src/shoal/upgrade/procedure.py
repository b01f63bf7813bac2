"""The steps of an upgrade: look, fence, look again, back up, migrate, and name the new format.

Until the backup is noted in the store, no record has changed, and a refusal takes the fence down again.
From then on there is only the way forward, and that backup. A run that was killed is simply repeated.
Of runs that overlap, only the last may take the fence down or note its backup.
"""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from shoal.cluster import folders, legacy
from shoal.cluster.stores import format_of_store, has_embedded, open_own_or_shared, secret_tag, spare_bytes
from shoal.config.secrets import in_use
from shoal.config.settings import Settings
from shoal.deploy.replacing import is_in_use
from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.jobs import unfinishable
from shoal.ledger import records
from shoal.process.supervisor import own_folder
from shoal.store import backup, formats, identity
from shoal.store.base import Store, StoreAway, closing
from shoal.store.formats import FORMAT
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import free_name
from shoal.system.terminal import printable
from shoal.upgrade.fences import Fence, fence_of
from shoal.upgrade.migrations import migrate

BEGUN = "upgrading"  # This record names the backup, while records may have either format.
BACKUP_NAME = "before-upgrade.backup"
QUIET_S = 2.0  # A steward writes twice a second. One that sleeps through this meets the fence.
TIMEOUT_S, LOOK_S = 120.0, 0.25  # For members to start.
TAKEN_OVER = "another run of `shoal store upgrade` has taken over. If that one fails, run this again"


class Declined(BadInput):
    """The store is left as the earlier release needs it."""


@dataclass(frozen=True)
class Upgrade:
    settings: Settings
    say: Callable[[str], None]
    backup_file: Path | None = None
    fails_jobs: bool = False

    async def run(self) -> None:
        settings = self.settings
        folders.refuse_later(settings.dir)
        if settings.store_members and not settings.count("store"):  # A member's folder must get the fence.
            raise BadInput(f"run this on a store member: {', '.join(settings.store_members)}")
        # Members run meanwhile. Their passwords show that they are of this release.
        is_alone = has_embedded(settings) or not settings.store_members
        with own_folder(settings.dir) if is_alone else contextlib.nullcontext():
            if (found := await self._format()) > FORMAT:
                raise BadInput(formats.refusal(found))
            await (fence := fence_of(settings)).take_over()
            async with closing(open_own_or_shared(settings)) as store:
                # In this order, since another run may have begun, and may end at any time.
                if await _has_begun(store) or (found := await self._format()) == FORMAT:
                    await fence.refuse_two_stores()
                elif not await self._begin(store, fence):
                    found = FORMAT
                if found < FORMAT:
                    await self._end_unproven_key(store, found)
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
                await self._check(store)
                await migrate(in_use(self.settings.secret_file), store, backup.format_of(file))
        self.say(f"The store could be upgraded, as {file} has it.")

    async def _end_unproven_key(self, store: Store, found: int) -> None:
        old = await store.get(identity.KEY)
        # Another run may have ended since. It has taken this step, and its identity vouches for no key.
        if found == formats.FIRST and (not old or identity.decode(old.value).format == found):
            await legacy.end_first_key(store, self.settings.secret_file, old.value if old else None, self.say)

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

    async def _begin(self, store: Store, fence: Fence) -> bool:
        """False if the store is empty, and so needs only its fence."""
        folder = self.settings.dir
        try:
            await fence.look_before(self._check_unfenced)
            if await fence.is_taken_over():
                raise BadInput(TAKEN_OVER)
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            folders.fence(folder)  # First, since MongoDB looks empty to an old release in between.
            await fence.set_up()
            if not await store.scan("", limit=1):
                return False
            await self._check(store)
            file = await self._back_up(store)
        except (BadInput, OSError, StoreAway) as error:
            if await fence.is_taken_over():
                raise BadInput(TAKEN_OVER) from None
            if isinstance(error, StoreAway) and not has_embedded(self.settings):
                raise  # A command that has timed out may still take effect, so the fences stay.
            if not await _has_begun(store):  # By a second run of this command.
                await fence.take_down()
                folders.unfence(folder)
            raise Declined(f"{error}\nThe store is not upgraded, and the old release can use it.") from None
        if await fence.is_taken_over():  # The records may have had their old name for part of the backup.
            file.unlink()
            raise BadInput(TAKEN_OVER)
        await store.put_if_absent(BEGUN, f"{file} on {self.settings.name}".encode(errors="replace"))
        return True

    async def _check_unfenced(self, store: Store) -> None:
        if await is_in_use(store, QUIET_S):
            raise BadInput("the store is in use: stop every coordinator of the old release")
        if not self.fails_jobs:
            await self._check(store)

    async def _check(self, store: Store) -> None:
        if await store.get(identity.RESTORING):
            raise BadInput("the store holds only part of a backup: restore that first")
        if (found := await identity.read(store)) and found.secret not in ("", secret_tag(self.settings)):
            raise BadInput(f"the store was made under another secret than {self.settings.secret_file}")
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
                raise BadInput("let the old release finish those jobs or cancel them, or give --fail-jobs")

    async def _back_up(self, store: Store) -> Path:
        """A file from an earlier run may be older than the store, so it never counts."""
        file = free_name((self.backup_file or self.settings.dir / BACKUP_NAME).absolute())
        spare = spare_bytes(self.settings, file.parent)
        count = await backup.back_up(store, file, records.PREFIX, records.HEAD, spare)
        self.say(f"Wrote {count} records to {file}.")
        return file


async def _has_begun(store: Store) -> bool:
    try:
        return await store.get(BEGUN) is not None
    except formats.Unfenced:
        return False
