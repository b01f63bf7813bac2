"""A store's identity, and how far it has come: one record, of which each coordinator keeps a copy.

Each coordinator counts its own beats in it, so no other can bring a store that went back up to date.
A bootstrap, a restore and a forced start each begin a new identity, which names those that it succeeds.

These hold for any history of a shared store, as `tests/store/test_histories.py` checks:

- A folder never serves a store that lacks a write which it confirmed there, or one that it has moved on from.
- It follows only a store that names its last one. If it meets any other live store of its cluster, nobody
  serves that until it is forced: no clock says which of two is the right one.
- But a folder that knows only a store which began empty stops no other.
- No live folder follows a trial, and no trial stops a live coordinator.
"""

import os
import secrets
import time
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from shoal.store import election, keys, summed
from shoal.store.base import Store, for_all, scan_all, update
from shoal.store.formats import FIRST, FORMAT
from shoal.system.disk import Disk
from shoal.system.durable import write_whole

KEY = "mark"
RESTORING = "restoring"  # While this key exists, the store holds nothing but part of a backup.
TRIED = "tried/"  # In `past`, before a name that a forced start stands for. No store need have had it.
TRIAL = "trial/"  # In `past`, before a declared trial's identity.


class Wait(msgspec.Struct, frozen=True, omit_defaults=True):
    """For coordinators' folders, after a rollback: see `shoal.cluster.endings.awaited`."""

    store: str = ""  # The identity that it was noted for.
    away: frozenset[str] = frozenset()  # Coordinators.
    heard: frozenset[str] = frozenset()
    reinstates: bool = False  # The operator wants all keys back once the wait is over.


class StoreIdentity(msgspec.Struct, frozen=True):
    id: str
    begun: int = 0  # In seconds since 1970, if an operator began it. It only ever orders identities.
    founded: bool = False  # By a bootstrap or a first start, so with nothing of the stores before it.
    secret: str = ""  # Stands for the cluster's founding secret, which API keys and ids depend on.
    past: frozenset[str] = frozenset()
    beats: dict[str, int] = {}
    owed: bool = False  # The keys must be suspended and the epoch raised before it serves.
    doubted: bool = False  # A coordinator has seen it further on.
    format: int = FORMAT
    wait: Wait = Wait()  # It is here so that every folder has a copy.

    def without_beats(self) -> "StoreIdentity":
        return replace(self, beats={})

    def after_beat(self, name: str) -> "StoreIdentity":
        return replace(self, beats=self.beats | {name: self.beats.get(name, 0) + 1})

    @property
    def is_trial(self) -> bool:
        return TRIAL + self.id in self.past

    def as_trial(self) -> "StoreIdentity":
        return replace(self, past=self.past | {TRIAL + self.id})

    def is_behind(self, seen: "StoreIdentity") -> bool:
        if self.id != seen.id:
            return self.id in seen.past
        return any(self.beats.get(name, 0) < count for name, count in seen.beats.items())

    def follows(self, seen: "StoreIdentity", shared: bool, may_found: bool) -> bool:
        """In a bootstrap, the new shared store may be founded by one that knew nothing of the last."""
        is_known = self.id == seen.id or seen.id in self.past
        is_asked_for = shared and may_found and self.founded and self.begun > seen.begun
        return not (self.is_behind(seen) or self.is_trial_to(seen)) and (is_known or is_asked_for)

    def has_replaced(self, old: "StoreIdentity") -> bool:
        """Whether an operator made this store in that one's place. Until it serves, that may be undone."""
        return old.id in self.past and bool(self.beats) and not (self.is_trial or self.doubted)

    def is_trial_to(self, seen: "StoreIdentity") -> bool:
        return self.is_trial and not seen.is_trial

    def has_had(self, rollback: str) -> bool:
        return rollback == self.id or not self.past.isdisjoint((rollback, TRIED + rollback))


class Seen(StoreIdentity, frozen=True):
    """An identity as one coordinator's folder has it."""

    replaced: frozenset[str] = frozenset()  # The `past` of the last store that it served, trials aside.

    def may_accuse(self, found: StoreIdentity, name: str) -> bool:
        """Not if the folder of the coordinator `name` is a clone's, a trial's or another cluster's.

        A store that began empty, as after a mistyped address, has replaced only those that its folder knew.
        """
        is_kin = not self.founded or not self.replaced.isdisjoint(found.past)
        is_rival = is_kin and not self.is_trial and found.secret == self.secret
        return name in self.beats and (found.id == self.id or found.id in self.replaced or is_rival)


def seen_after(last: Seen | None, identity: StoreIdentity) -> Seen:
    """For this folder, the store succeeds all that it has seen, even if the restore knew nothing of those."""
    last = last or Seen(identity.id)
    past = identity.past | last.past | ({last.id} - {identity.id})
    return Seen(**asdict(replace(identity, past=past)), replaced=last.replaced if identity.is_trial else past)


def _decode_seen(value: bytes) -> Seen:
    """In 0.2.1 nobody could declare a trial, so each of its restores counts as real."""
    fields = msgspec.json.decode(value)
    return msgspec.convert({"replaced": fields.get("past", ())} | fields, Seen)


def new_id() -> str:
    return secrets.token_hex(8)


def encode(identity: StoreIdentity) -> bytes:
    return msgspec.json.encode(identity)


def decode(value: bytes) -> StoreIdentity:
    return msgspec.convert({"format": FIRST} | msgspec.json.decode(value, type=dict), StoreIdentity)


def successor(name: str, *earlier: StoreIdentity | None) -> StoreIdentity:
    known = [identity for identity in earlier if identity]
    begun = max([int(time.time()), *(identity.begun + 1 for identity in known)])
    past = frozenset(each for identity in known for each in (identity.id, *identity.past))
    # A leader drops an absent coordinator from its state, but that one's beats stay.
    away = frozenset(each for identity in known if not identity.is_trial for each in identity.beats)
    wait = Wait(away=away | known[0].wait.away if known and not known[0].founded else away)
    return StoreIdentity(name, begun, secret=known[0].secret if known else "", past=past, wait=wait)


async def read(store: Store) -> StoreIdentity | None:
    record = await store.get(KEY)
    return decode(record.value) if record else None


async def latest_rollback(store: Store) -> str:
    """Its name, as `keys` has it."""
    identity = await read(store)
    return identity.id if identity and identity.begun else ""


async def beat(store: Store, name: str, of: StoreIdentity, secret: str) -> StoreIdentity | None:
    """Counts a beat, if the store still has that identity. Returns the identity, now durable."""
    record = await store.peek(KEY)  # If it is stale, the write fails.
    while record and (identity := decode(record.value)).id == of.id:
        if identity.is_behind(of):
            break
        identity = identity.after_beat(name)
        identity = replace(identity, secret=identity.secret or secret)  # An old backup names none.
        if await store.cas(KEY, record.edition, encode(identity)):
            return identity
        record = await store.get(KEY)
    return None


async def raise_format(store: Store, secret: str) -> None:
    """The last step of an upgrade. A store from before release 0.2.1 gets its first identity."""
    await store.put_if_absent(KEY, encode(StoreIdentity(new_id(), secret=secret)))
    await update(store, KEY, lambda old: encode(replace(decode(old), format=FORMAT)))


async def doubt(store: Store, is_behind: Callable[[StoreIdentity], bool]) -> None:
    """Tells the coordinators that have no witness of their own."""

    def doubted(value: bytes) -> bytes:
        identity = decode(value)
        return encode(replace(identity, doubted=True)) if is_behind(identity) else value

    await update(store, KEY, doubted)


async def set_back(
    store: Store, name: str, seen: StoreIdentity | None = None, secret: str = "", tries: Collection[str] = ()
) -> None:
    """Goes on from a store that may have lost writes. It is done once for a `name` and its `tries`."""

    def owing(identity: StoreIdentity | None) -> bytes:
        new = replace(successor(name, identity, seen), format=identity.format if identity else FIRST)
        if identity and identity.is_trial:
            new = new.as_trial()
        return encode(replace(new, owed=True, secret=secret or new.secret))

    def succeeded(value: bytes) -> bytes:
        identity = decode(value)
        if not identity.has_had(name):
            identity = decode(value := owing(identity))
        past = identity.past.union(TRIED + each for each in tries)
        return value if past == identity.past else encode(replace(identity, past=past))

    if not await store.scan("", limit=1) or await store.get(RESTORING):
        return  # An empty store has lost nothing, and a restore takes these steps itself.
    await store.put_if_absent(KEY, owing(None))
    await update(store, KEY, succeeded)
    await settle(store)


async def settle(store: Store) -> None:
    """Takes the steps that are owed. Any number may do so at once, and be killed at any point."""

    async def change_one(key: str) -> None:
        while (record := await store.get(key)) and (changed := changes[key](record.value)) != record.value:
            # Once another has finished, this may be a key that the operator has reinstated.
            if await store.get(KEY) != owing or await store.cas(key, record.edition, changed):
                break

    while (owing := await store.get(KEY)) and (identity := decode(owing.value)).owed:
        suspend: Callable[[bytes], bytes] = partial(keys.suspended, rollback=identity.id)
        changes = {key: suspend async for key, _ in scan_all(store, keys.PREFIX)}
        changes |= dict.fromkeys(await election.all_keys(store), election.leapt)
        await for_all(changes, change_one)
        await store.cas(KEY, owing.edition, encode(replace(identity, owed=False)))


class Witness:
    """The last identity that a coordinator saw. It is saved after the store has it, so it can only lag."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "last-mark"
        self._leave, self._disk = folder / "may-found", Disk()

    def read(self) -> Seen | None:
        """A damaged one is none, since it could accuse a healthy store."""
        try:
            value = summed.checked(self.path.read_bytes())
        except OSError:
            return None
        return _decode_seen(value) if value else None

    async def save(self, identity: StoreIdentity) -> None:
        await self._disk.write(write_whole, self.path, summed.with_sum(msgspec.json.encode(identity)))
        self.allow_founding(False)

    @property
    def may_found(self) -> bool:
        """Whether this start was a bootstrap, and has met no store yet."""
        return os.access(self._leave, os.F_OK)

    def allow_founding(self, allowed: bool) -> None:
        if allowed:
            self._leave.touch()
        else:
            self._leave.unlink(missing_ok=True)
