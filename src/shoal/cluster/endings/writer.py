"""How an act gets into the log, and when it may be confirmed."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Protocol, TypeVar

from shoal.cluster.endings import effects, pages
from shoal.cluster.endings.entries import Act, Deleted, Entry, Listed, Marked, Rebound, Taken
from shoal.cluster.endings.folder import Folder
from shoal.store.base import Store, StoreAway
from shoal.store.turns import Turns
from shoal.system.disk import Disk

T = TypeVar("T")

COPY_TIMEOUT_S = 2.0  # For a steward that is paused, or whose disk hangs.
MAX_REMEMBERED = 10_000

# Has stewards copy the entry with this stamp: two of them, or all that run. Says whether enough have,
# or raises `StoreAway` if the caller's own folder would not make up for them.
AskStewards = Callable[[int, bool], Awaitable[bool]]
# Has stewards save users' acts, which they append later. Says whether two have.
HandOver = Callable[[Sequence[Entry]], Awaitable[bool]]


class Patiently(Protocol):
    def __call__(self, call: Callable[[], Awaitable[T]], /) -> Awaitable[T]: ...


async def wait_for_stewards(stamp: int, everywhere: bool) -> bool:
    """For one who cannot ask them. They look at the log twice a second."""
    await asyncio.sleep(COPY_TIMEOUT_S)
    return False


class Endings:
    """An act is logged before it takes effect, and confirmed only once it is outside the store."""

    def __init__(
        self,
        store: Store,
        folder: Path,
        ask_stewards: AskStewards,
        patiently: Patiently = lambda call: call(),
        hand_over: HandOver | None = None,
    ) -> None:
        """`patiently` may repeat a call while the store is away."""
        self._store, self._ask_stewards, self._patiently = store, ask_stewards, patiently
        self._folder, self._disk = Folder(folder), Disk()
        self._hand_over = hand_over
        self._acts: Turns[Entry, None] = Turns(self._add_all, slots=1)
        self._remembered: dict[Act, None] = {}

    async def last_stamp(self) -> int:
        """It is below every later entry's, and not below any earlier one's."""
        return await self._patiently(partial(pages.next_stamp, self._store)) - 1

    async def append(self, act: Act, until_s: int = 0) -> Entry:
        [entry] = await self._patiently(partial(pages.append, self._store, [Entry(act, until_s)]))
        return entry

    async def save(self, *entries: Entry, everywhere: bool = True) -> None:
        """For those of one append. They share a page, so a steward that has the last has them all."""
        try:
            if not await self._patiently(partial(self._ask_stewards, entries[-1].stamp, everywhere)):
                await self._disk.write(self._folder.note, entries)
        except OSError as error:
            raise StoreAway(
                f"no coordinator's folder could save that ({error.strerror}), so a restore may undo it. "
                "Send it again"
            ) from None

    async def add(self, act: Deleted | Marked | Taken, until_s: int = 0) -> None:
        """For a user's act, whose effect is the caller's. To repeat one adds nothing."""
        if act not in self._remembered:
            await self._acts.ask(Entry(act, until_s), 1 / pages.APPENDED_AT_ONCE)
            self._remembered[act] = None
            if len(self._remembered) > MAX_REMEMBERED:
                del self._remembered[next(iter(self._remembered))]

    async def _add_all(self, entries: list[Entry]) -> list[None]:
        """These need no order, so they pass through the store only if two stewards can't take them."""
        if not (self._hand_over and await self._hand_over(entries)):
            logged = await self._patiently(partial(pages.append, self._store, entries))
            await self.save(*logged, everywhere=False)
        return [None] * len(entries)

    async def enforce(self, act: Listed | Rebound) -> Entry:
        """It is then in force, even if no folder can save it."""
        entry = await self.append(act)
        await effects.apply_orders(self._store, [entry])
        return entry
