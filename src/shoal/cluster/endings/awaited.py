"""The folders that a store which went back has yet to hear from.

Any of them may be the last to know that a key, a file or a job was ended, since no folder can tell that it is
an old copy. So those are withheld until all have met the store, or the operator gives them up.
"""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import asdict, replace

from shoal.cluster.fleets import read_fleets
from shoal.cluster.state import read_all_members, read_saved
from shoal.cluster.stores import is_embedded
from shoal.config.settings import Settings
from shoal.store import identity, keys
from shoal.store.base import Store, StoreAway, update
from shoal.store.identity import StoreIdentity, Wait


class Awaited(Wait, frozen=True):
    @property
    def withholds(self) -> bool:
        return bool(self.away)

    @property
    def advice(self) -> str:
        return (
            f"The folders of {', '.join(sorted(self.away))} may know of later deletes and revocations. "
            "So files and jobs get 503, and `reinstate --all` waits, until those coordinators start. "
            "If they are gone for good, run `shoal store stop-waiting`."
        )

    def with_members(self, settings: Settings) -> "Awaited":
        """With those that this coordinator last knew. No wait that is over begins again."""
        if not (self.withholds and (saved := read_saved(settings.dir))):
            return self
        return replace(self, away=self.away.union(saved.all_members) - self.heard)

    def with_folder(self, settings: Settings) -> "Awaited":
        """Once this coordinator's entries have been applied."""
        if not self.withholds:
            return self
        heard = self.heard | {settings.name}
        away = frozenset() if is_embedded(settings) else self.with_members(settings).away - heard
        return replace(self, away=away, heard=heard)


async def read(store: Store, found: StoreIdentity | None) -> Awaited:
    """Until the first steward has served such a store, it awaits all that its fleets' states name."""
    if found is None or not found.begun or found.founded or found.is_trial:
        return Awaited("")
    noted = Awaited(**asdict(found.wait))
    if noted.store == found.id:
        return noted
    if found.beats:  # An earlier release has served it.
        return Awaited("")
    return Awaited(found.id, noted.away.union(await read_all_members(store)))


async def has_closed_fleet(store: Store, folder: Path) -> bool:
    """If so, an awaited folder may know that an account is for closed fleets only."""
    known = saved.fleets if (saved := read_saved(folder)) else ()
    return any(fleet.is_closed for fleet in (*known, *await read_fleets(store)))


async def begin(store: Store, settings: Settings) -> None:
    """Before a leader's term, which drops from the state, and from its folder's, all that are not up yet."""
    if (found := await identity.read(store)) and not found.beats:
        await _change(store, lambda now: now.with_members(settings), is_noted_anyway=True)


async def hear(store: Store, settings: Settings) -> Awaited:
    return await _change(store, lambda now: now.with_folder(settings))


async def reinstate_when_over(store: Store) -> None:
    await _change(store, lambda now: replace(now, reinstates=True))


async def give_up(store: Store) -> None:
    await _change(store, lambda now: replace(now, away=frozenset()))


async def _change(
    store: Store, change: Callable[[Awaited], Awaited], is_noted_anyway: bool = False
) -> Awaited:
    """Any number may do so at once. One that is killed is repeated."""

    first = await read(store, await identity.read(store))
    last = change(first)

    def changed(value: bytes) -> bytes:
        nonlocal last
        if (found := identity.decode(value)).id != first.store:
            raise StoreAway("another store has taken its place")
        last = change(Awaited(**asdict(found.wait)) if found.wait.store == found.id else first)
        return identity.encode(replace(found, wait=last))

    if first.store and (is_noted_anyway or last != first):
        await update(store, identity.KEY, changed)
    if last.reinstates and not last.withholds:
        await keys.reinstate_all(store, first.store)
    return last
