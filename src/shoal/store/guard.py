"""Keeps a coordinator off a store that is empty, half restored, gone back in time, or not its own."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from shoal.store import formats, identity, lineage, sound
from shoal.store.base import Record, Store, StoreAway
from shoal.store.identity import RESTORING, StoreIdentity, Witness
from shoal.store.watermark import Watermark

TRUSTED_S = 1.0  # Less than it takes to put another store in the place of a running one.
DELETED_BY_USERS = "jobs/head/"
FORCE = "`shoal store force-start` goes on without what it lacks"
LACKS_SECRET = (
    "the store has been served under a secret that this coordinator lacks. "
    "Copy `secret` here from a coordinator that serves, or from the latest site, and restart"
)

T = TypeVar("T")


class Refused(StoreAway):
    """The store answers, but must not be built on."""


class NotTheLatest(Refused):
    """An operator may choose to go on with it."""


class StraySecret(Refused):
    """It comes from a copy of the site that missed a rotation. An operator may choose to go on under it."""


@dataclass(frozen=True)
class Expectation:
    name: str  # The coordinator's.
    witness: Witness
    shared: bool  # With other coordinators.
    is_new: Callable[[], bool]  # This coordinator has never had a store.
    secret: Callable[[], str] = lambda: ""  # As an identity has it.
    is_forced: Callable[[], bool] = lambda: False  # Its member has yet to tell the store of a forced start.
    forced_start: Callable[[], str | None] = lambda: None  # As the store's primary names it.
    is_put_back: Callable[[], bool] = lambda: False  # Its member's folder was, to undo a restore.
    watermark: Watermark | None = None
    traces: Callable[[], Sequence[str]] = tuple  # As a lineage has them, if the store needs one.


class Guarded:
    """It is away while it is refused. Only a coordinator's own processes may give a store its identity."""

    def __init__(self, store: Store, expected: Expectation, *, may_name: bool) -> None:
        self._store, self._expected, self._may_name = store, expected, may_name
        self._trusted_until: float | None = None  # None until it is accepted, and after a refusal.
        self._checking: asyncio.Task[None] | None = None
        self._identity = ""  # Of the store that it last accepted.
        self._accepted: StoreIdentity | None = None  # That one's identity, without its beats.

    async def get(self, key: str) -> Record | None:
        return await self._call(lambda: self._store.get(key))

    async def peek(self, key: str) -> Record | None:
        return await self._call(lambda: self._store.peek(key))

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        await self._check_first()
        return await self._write(key, lambda: self._store.put_if_absent(key, value))

    async def cas(self, key: str, edition: int, value: bytes) -> bool:
        return await self._write(key, lambda: self._store.cas(key, edition, value))

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        return await self._call(lambda: self._store.scan(prefix, after, limit))

    async def delete(self, key: str) -> None:
        """All other deletes are of what is spent, so they need no count."""
        call = partial(self._store.delete, key)
        await (self._write(key, call) if key.startswith(DELETED_BY_USERS) else self._call(call))

    async def close(self) -> None:
        if self._checking:
            self._checking.cancel()
            await asyncio.wait([self._checking])
        await self._store.close()

    async def before_retry(self, key: str) -> None:
        """For a store that tries an insert again by itself, by when another may have taken its place."""
        if key.startswith(lineage.PREFIX):
            raise StoreAway("the store did not answer in time")  # The next check tries again.
        if key != identity.KEY:  # The check writes that one.
            await self._check_first()

    async def _check_first(self) -> None:
        """One stray record would make an empty store unfit for a restore."""
        if self._has_lapsed and self._checking and not self._checking.done():
            with contextlib.suppress(StoreAway):  # As in `_call`.
                await asyncio.shield(self._checking)
        if self._trusted_until is None or self._has_lapsed:
            await asyncio.shield(self._shared_check())

    async def _write(self, key: str, call: Callable[[], Awaitable[T]]) -> T:
        answer, watermark = await self._call(call), self._expected.watermark
        if watermark and not key.startswith(watermark.beats):
            with sound.vital():
                while self._identity and not await watermark.count(self._identity):
                    await asyncio.shield(self._shared_check())
        return answer

    async def _call(self, call: Callable[[], Awaitable[T]]) -> T:
        try:
            return await self._checked(call)
        except StoreAway as failure:
            sound.report(failure)
            raise

    async def _checked(self, call: Callable[[], Awaitable[T]]) -> T:
        """Later checks run beside the call, and hold back only its answer."""
        if self._trusted_until is None:
            await asyncio.shield(self._shared_check())
            return await call()
        checking = self._shared_check() if self._has_lapsed else None
        answer = await call()
        if checking:
            with contextlib.suppress(StoreAway):  # It may have begun long before this call, in an outage.
                await asyncio.shield(checking)
        if self._trusted_until is None or self._has_lapsed:
            await asyncio.shield(self._shared_check())
        return answer

    @property
    def _has_lapsed(self) -> bool:
        return self._trusted_until is not None and time.monotonic() >= self._trusted_until

    def _shared_check(self) -> asyncio.Task[None]:
        if self._checking is None or self._checking.done():
            self._checking = asyncio.create_task(self._check())
            self._checking.add_done_callback(lambda done: done.cancelled() or done.exception())
        return self._checking

    async def _check(self) -> None:
        try:
            with sound.vital():
                if self._trusted_until is None or not await self._looks_unchanged():
                    await self._compare()
        except Refused:
            self._trusted_until = None
            raise
        self._trusted_until = time.monotonic() + TRUSTED_S

    async def _looks_unchanged(self) -> bool:
        """Its reads cost no write but may be stale, so only `_compare` refuses, or accepts a change."""
        store, expected, accepted = self._store, self._expected, self._accepted
        if accepted is None or expected.traces() or expected.is_forced():
            return False
        seen = expected.witness.read()
        has_counts, record, restoring = await asyncio.gather(  # In this order they share one command.
            self._seems_to_have_counts(), store.peek(identity.KEY), store.peek(RESTORING)
        )
        if record is None or restoring or not has_counts:
            return False
        found, start = identity.decode(record.value), expected.forced_start()
        is_as_seen = seen is None or (seen.id == found.id and not found.is_behind(seen))
        return is_as_seen and found.without_beats() == accepted and (not start or found.has_had(start))

    async def _seems_to_have_counts(self) -> bool:
        return self._expected.watermark is None or await self._expected.watermark.seems_whole(self._identity)

    async def _compare(self) -> None:
        store, expected = self._store, self._expected
        # These come first, so that whatever they know of is in the store's answer.
        may_found, seen, is_forced = expected.witness.may_found, expected.witness.read(), expected.is_forced()
        found, restoring, lacking, secrets = await asyncio.gather(
            identity.read(store), store.get(RESTORING), self._lacking(), self._lineage()
        )
        if restoring:
            raise Refused("the store holds only part of a backup: run `shoal store restore` again")
        if is_forced:
            raise Refused("the store is away until its forced start has suspended the keys")
        found = found or await self._name(seen, may_found)
        if found.format != formats.FORMAT:
            raise Refused(formats.refusal(found.format))
        if seen and found.is_trial_to(seen):
            raise Refused(
                f"the store is a trial's, and {expected.witness.path} names a live one. "
                "End the trial on every member, or give this coordinator an empty `dir` for it"
            )
        if seen and found.id != seen.id and expected.is_put_back():
            raise Refused("this member's old `store` folder was put back: do that on every member")
        if (start := expected.forced_start()) and not found.has_had(start):
            await identity.set_back(store, start)  # Its members do so too, but clients get in before that.
            found = await identity.read(store) or found
        if seen and found.is_behind(seen) and expected.shared and not found.doubted:
            if not seen.may_accuse(found, expected.name):
                raise NotTheLatest(
                    f"the store is behind {expected.witness.path}. If that folder comes from a clone or "
                    f"a trial, stop this coordinator and empty it. Otherwise put the latest back, or {FORCE}"
                )
            await identity.doubt(store, lambda now: now.is_behind(seen))
        if lacks_writes := found.id in lacking:
            await identity.doubt(store, lambda now: now.id == found.id)
        if found.doubted or lacks_writes or (seen and found.is_behind(seen)):
            raise NotTheLatest(
                "the store has gone back in time, or a coordinator has served another in its place. "
                f"Put the latest one back, or {FORCE}"
            )
        if seen and not found.follows(seen, expected.shared, may_found):
            if expected.shared and seen.may_accuse(found, expected.name):
                await identity.doubt(store, lambda now: now.id == found.id)
            raise self._another()
        if found.secret and found.secret != expected.secret():
            raise NotTheLatest(
                "the store was made under another cluster's secret. Put the right `secret_file` back. "
                "If that is lost, `shoal store force-start` keeps the credit, but no API key or request id"
            )
        await self._compare_secrets(secrets)
        if found.owed:
            await identity.settle(store)
        self._identity, self._accepted = found.id, None if found.owed else found.without_beats()

    async def _compare_secrets(self, record: Record | None) -> None:
        """Only a secret that was rotated from the store's last one follows it unasked."""
        own = self._expected.traces()
        while own and (known := lineage.traces(record) or own[:1])[-1] != own[-1]:
            if own[-1] in known:
                raise Refused(
                    f"{LACKS_SECRET}. Only if every copy of that is lost, run `shoal rotate secret`, copy "
                    "the new one, and run `shoal store force-start`: the lost one's request ids then get 409"
                )
            if known[-1] not in own:
                raise StraySecret(
                    f"{LACKS_SECRET}. Only if that one is the stray, or every copy of it is lost, "
                    "run `shoal store force-start` here: its request ids then get 409"
                )
            if not self._may_name:
                return
            await lineage.extend(self._store, self._lineage_key, record, own)
            record = await self._lineage()

    async def _lineage(self) -> Record | None:
        return await self._store.get(self._lineage_key) if self._expected.traces() else None

    @property
    def _lineage_key(self) -> str:
        return lineage.PREFIX + self._expected.secret()

    async def _lacking(self) -> set[str]:
        return await self._expected.watermark.lacking() if self._expected.watermark else set()

    async def _name(self, seen: StoreIdentity | None, may_found: bool) -> StoreIdentity:
        """A store without an identity is empty, or from before release 0.2.1."""
        store, is_new = self._store, self._expected.is_new()
        is_empty = not await store.scan("", limit=1)
        if named := await identity.read(store):  # By another process, meanwhile.
            return named
        if is_empty and not (self._may_name and (may_found or is_new)):
            raise Refused(
                "the store is empty. Check the settings, restore a backup, "
                "or make a new store with `shoal coordinator --bootstrap`"
            )
        if not is_empty:
            raise self._another() if seen else Refused(formats.refusal(formats.FIRST))
        first = StoreIdentity(identity.new_id(), founded=True, secret=self._expected.secret())
        if may_found:
            first = replace(identity.successor(first.id, seen), founded=True, secret=first.secret)
        return identity.decode((await store.put_if_absent(identity.KEY, identity.encode(first))).value)

    def _another(self) -> NotTheLatest:
        return NotTheLatest(
            f"the store is not the one that {self._expected.witness.path} names. "
            f"Put that one back, or empty the folder if it was a mistake, or {FORCE}"
        )
