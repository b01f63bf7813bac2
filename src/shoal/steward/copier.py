"""Keeps this coordinator's copy of the log of endings, and gives a store the entries that it has lost."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from shoal.cluster import bans
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import FIRST_STAMP, Entry, Latest, Page
from shoal.cluster.endings.folder import DAY_S, Folder
from shoal.cluster.endings.tally import Tally, tally
from shoal.store import cadence, identity, keys
from shoal.store.base import Store, StoreAway
from shoal.store.turns import Turns
from shoal.system.disk import Disk

log = logging.getLogger(__name__)

LOOK_S = 0.5
LAST_LOOK_S = 2.0
APPEND_S = 2.0  # Running stewards have those entries already, and all contend for the head.
OVERDUE_S = 10.0  # Then the steward that should have appended an entry may be lost.
MOST_WAITING = 50_000  # The next comparison appends any more.
RETRY_S = 10.0  # After a comparison that failed, since each reads the whole log.


class Copier:
    def __init__(self, store: Store, folder: Path, greeted: Callable[[], str]) -> None:
        """`greeted` names the last store to which this folder's entries were applied."""
        self._store, self._folder, self._greeted, self._disk = store, Folder(folder), greeted, Disk()
        self._looks: Turns[bool, None] = Turns(self._look, slots=1)
        self._followed: str | None = None  # The store that the next two are about.
        self._first = 0  # The folder has every position from here,
        self._last = Page()  # up to the end of this page.
        self._failure = ""
        self._keeps: Turns[Sequence[Entry], None] = Turns(self._keep_all, slots=1)
        self._compared, self._compare_at_s = identity.StoreIdentity(""), 0.0
        self._waiting = deque[Entry](maxlen=MOST_WAITING)  # To be appended.
        self._kept: dict[Entry, float] = {}  # The folder has had these since then, ahead of the store.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._append_forever())
            tasks.create_task(self._compare_forever())
            try:
                while True:
                    await self._try(is_urgent=False)
                    await cadence.rest(LOOK_S)
            finally:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LAST_LOOK_S):
                        await self._try(is_urgent=True)
                        await self.append_waiting(time.monotonic())

    def accept(self, entries: Sequence[Entry]) -> tuple[str, tuple[Entry, ...]]:
        """For the acts of this coordinator's users. Returns its store, and them as the log will have them.

        It takes none until it knows whether that store is a trial's.
        """
        if not (found := self._compared).id or found.id != self._greeted():
            return "", ()
        stamped = tuple(replace(entry, stamp=1, is_rehearsed=found.is_trial) for entry in entries)
        self._waiting += stamped
        return found.id, stamped

    async def keep(self, store: str, entries: Sequence[Entry]) -> bool:
        """Whether the folder now has them. It takes none from a steward that serves another store."""
        if store == self._greeted():
            with contextlib.suppress(OSError):
                await self._keeps.ask(entries, share=0)
                return True
        return False

    async def _keep_all(self, lots: list[Sequence[Entry]]) -> list[None]:
        await self._append(entries := list(itertools.chain(*lots)))
        if len(self._kept) > MOST_WAITING:  # They are then left to the next comparison.
            self._kept.clear()
        self._kept |= dict.fromkeys(entries, time.monotonic())
        return [None] * len(lots)

    async def _append_forever(self) -> None:
        while True:
            await asyncio.sleep(APPEND_S)
            await self.append_waiting(time.monotonic())

    async def append_waiting(self, now_s: float) -> None:
        """Also a peer's that are overdue, so that a folder which was down gets them."""
        overdue = {entry for entry, kept_s in self._kept.items() if kept_s < now_s - OVERDUE_S}
        for entry in overdue:
            del self._kept[entry]
        self._waiting += overdue.difference(self._waiting)
        while lot := [
            self._waiting.popleft() for _ in range(min(len(self._waiting), pages.APPENDED_AT_ONCE))
        ]:
            try:
                await pages.append(self._store, lot)
            except StoreAway:
                self._waiting += lot
                return

    async def copy(self, stamp: int) -> bool:
        """Whether the folder now has the entry that was just appended with this stamp."""
        await self._try(is_urgent=True)
        return self._first <= stamp < self._last.end

    async def _try(self, is_urgent: bool) -> None:
        with contextlib.suppress(StoreAway, OSError):
            await self._looks.ask(is_urgent, share=0)

    async def _look(self, are_urgent: list[bool]) -> list[None]:
        greeted = self._greeted()
        head = pages.page_of(await pages.read_head(self._store, may_be_stale=not any(are_urgent)))
        if greeted != self._followed:  # The comparison sees to all that is older.
            self._followed, self._first, self._last = greeted, head.start, Page(head.start)
        if head.start > self._last.start:
            async for some in pages.since(self._store, self._last.start):
                await self._copy([page for page in some.values() if page.start < head.start])
        if head.start >= self._last.start and head.end > self._last.end:  # Otherwise the read was stale.
            await self._copy([head])
        return [None] * len(are_urgent)

    async def _copy(self, some: list[Page]) -> None:
        known = set(self._last.entries)
        new = [entry for page in some for entry in page.entries if entry not in known]
        await self._append(entry for entry in new if entry not in self._kept)
        for entry in new:
            self._kept.pop(entry, None)
        for page in some:
            if page.start > self._last.end and page.start % FIRST_STAMP:  # Damage has left a gap.
                self._first, self._compare_at_s = page.start, 0.0
            self._last = page

    async def _append(self, entries: Iterable[Entry]) -> None:
        if new := list(entries):
            try:
                await self._disk.write(self._folder.append, new)
                self._failure = ""
            except OSError as error:
                if self._failure != str(error):
                    self._failure = str(error)
                    log.error("cannot save the log of endings in %s: %s", self._folder.path, error)
                raise

    async def _compare_forever(self) -> None:
        compared = ""
        while True:
            await asyncio.sleep(LOOK_S)
            is_due = (greeted := self._greeted()) != compared or time.monotonic() > self._compare_at_s
            if greeted and greeted == self._followed and is_due:
                compared, self._compare_at_s = "", time.monotonic() + DAY_S
                try:
                    if await self.compare(time.time()):
                        compared = greeted
                except (StoreAway, OSError) as error:
                    log.warning("cannot compare the log of endings with its copy: %s", error)
                    await asyncio.sleep(RETRY_S)

    async def compare(self, now_s: float) -> bool:
        """Gives each side what it lacks, and drops what neither needs. False if the store is not greeted."""
        found = await identity.read(self._store)
        if found is None or found.id != self._greeted():
            return False
        self._compared = found
        async with tally() as own, tally() as stored:
            await self._exchange(found, own, stored, now_s)
        if found.id == self._followed:
            self._first = 0
        steps = self._folder.adopt_old_files()
        while await self._disk.write(lambda: next(steps, 0)):
            pass
        await self._disk.write(self._folder.compact, now_s)
        return True

    async def _exchange(self, found: identity.StoreIdentity, own: Tally, stored: Tally, now_s: float) -> None:
        store = self._store
        head = pages.page_of(await pages.read_head(store))
        latest, lasting, is_whole = Latest(), dict[str, list[Entry]](), True

        def noted(entries: Iterable[Entry]) -> Iterator[Entry]:
            for entry in entries:
                latest.add(entry)
                yield entry

        def is_needed(entry: Entry) -> bool:
            return not entry.is_spent(now_s) and latest.needs(entry)

        async def take(entries: Iterable[Entry]) -> None:
            nonlocal is_whole
            async for some in stored.add(noted(entries)):
                async for lacking in own.add(some):
                    try:
                        await self._append(filter(is_needed, lacking))
                    except OSError:  # The store must still get what only this folder has.
                        is_whole = False

        def belongs(entry: Entry) -> bool:
            is_earlier = entry.stamp < head.next_stamp(found.begun)
            return is_earlier and entry.counts_in(found.is_trial) and is_needed(entry)

        await own.add_all(noted(self._folder.read()))
        await take(head.entries)
        async for some in pages.since(store, 0):
            await take(entry for page in some.values() for entry in page.entries)
            for key, page in some.items():
                if its := [entry for entry in page.entries if not entry.until_s]:
                    lasting[key] = its
                if not page.entries or any(entry.is_spent(now_s) for entry in page.entries):
                    await pages.thin(store, key, lambda entry: not entry.is_spent(now_s))
        # These come after the log, so they show each ban that another folder has brought to it meanwhile.
        listed, revoked = await bans.read(store), await keys.revoked_accounts(store)
        counted = Latest(entry for entry in latest if entry.counts_in(found.is_trial))
        held = itertools.chain(filter(belongs, self._folder.read()), counted.unlogged(listed, revoked))
        async for lost in stored.add(held):
            for start in range(0, len(lost), pages.APPENDED_AT_ONCE):
                await pages.append(store, lost[start : start + pages.APPENDED_AT_ONCE])
        for key, its in lasting.items():
            if not all(map(latest.needs, its)):
                await pages.thin(store, key, latest.needs)
        if not is_whole:
            raise OSError(self._failure)
