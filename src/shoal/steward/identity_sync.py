"""Keeps this coordinator's copy of the store's identity, and gives a new store what only the folder knows."""

import asyncio
import contextlib
import logging
from collections.abc import Collection
from functools import partial

from shoal.cluster import legacy
from shoal.cluster.endings import awaited, effects
from shoal.cluster.stores import is_embedded, secret_tag
from shoal.config.settings import Settings
from shoal.store import cadence, election, identity
from shoal.store.base import Record, Store, StoreAway
from shoal.store.fleets import FleetStore
from shoal.store.identity import StoreIdentity, Witness
from shoal.system.disk import Disk

log = logging.getLogger(__name__)

BEAT_S = 0.5
MOST_BEATS_PER_S = 10  # Of all coordinators together, which contend for one record.


class IdentitySync:
    def __init__(self, store: Store, settings: Settings, epoch: int) -> None:
        """`epoch` is the last that this coordinator knew of when it started."""
        self.coordinators: Collection[str] = ()  # In the cluster.
        self._store, self._settings, self._epoch = store, settings, epoch
        self._witness = Witness(settings.dir)
        self._seen = self._witness.read()
        self._vouched: list[Record | None] = []  # The identity was read after these.
        self._turn, self._disk = asyncio.Lock(), Disk()
        self._failure = self._ledger_noted_for = ""

    @property
    def begun(self) -> int:
        return self._seen.begun if self._seen else 0

    @property
    def greeted(self) -> str:
        """The last store that it has given all that its folder knew."""
        return self._seen.id if self._seen else ""

    async def read(self, keys: list[str]) -> list[Record | None] | None:
        """Records that it vouches for. None if the store was new to it, and must be read again."""
        records = await self._read_beside_identity(keys)
        # News may be from a store that came just after the identity was read.
        if records is None or (records != self._vouched and not await self.vouches()):
            return None
        self._vouched = records
        return records

    async def vouches(self) -> bool:
        """For what was just read. If the store is new to it, it greets that, and all must be read again."""
        return await self._read_beside_identity([]) is not None

    async def _read_beside_identity(self, keys: list[str]) -> list[Record | None] | None:
        """Reads that queue together cost a replica set one round."""
        seen = self._seen
        marked, *records = await asyncio.gather(*map(self._store.get, [identity.KEY, *keys]))
        found = identity.decode(marked.value) if marked else None
        shared = not is_embedded(self._settings)
        if found is None or (seen and not found.follows(seen, shared, self._witness.may_found)):
            raise StoreAway("another store has taken its place")
        if seen and found.id == seen.id:
            return records
        await self._greet(found)
        return None

    async def _greet(self, found: StoreIdentity) -> None:
        async with self._turn:
            if found.begun:
                await effects.repeat(self._settings.dir, self._store)
                if (wait := await awaited.hear(self._store, self._settings)).withholds:
                    log.warning("%s", wait.advice)
            if found.begun and self._epoch:
                await election.outrank(FleetStore(self._store, self._settings.fleet), self._epoch)
            await self._save(found)

    async def run(self) -> None:
        try:
            while True:
                with contextlib.suppress(StoreAway):
                    await self.beat()
                    await self._note_ledger()
                await self._rest()
        finally:  # So that no copy from before a clean stop passes for the store.
            with contextlib.suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await self.beat()

    async def _note_ledger(self) -> None:
        seen, note = self._seen, partial(legacy.note_ledger, self._settings.dir, self._store, self._disk)
        if seen and seen.id != self._ledger_noted_for and await note():
            self._ledger_noted_for = seen.id

    async def _rest(self) -> None:
        """Coordinators take turns by the clock, since beats that meet must be tried again."""
        names = sorted({self._settings.name, *self.coordinators})
        period_s = max(BEAT_S, len(names) / MOST_BEATS_PER_S)
        await cadence.rest(period_s, phase=names.index(self._settings.name) / len(names))

    async def beat(self) -> None:
        secret = secret_tag(self._settings)
        async with self._turn:
            if self._seen and (
                counted := await identity.beat(self._store, self._settings.name, self._seen, secret)
            ):
                await self._save(counted)

    async def _save(self, found: StoreIdentity) -> None:
        self._seen = seen = identity.seen_after(self._seen, found)
        try:
            await self._witness.save(seen)
        except OSError as error:
            if self._failure != str(error):
                self._failure = str(error)
                log.error("cannot save %s: %s", self._witness.path, error)
