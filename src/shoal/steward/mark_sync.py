"""Keeps this coordinator's copy of the store's mark, and gives a new store what only the folder knows."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Collection
from functools import partial
from pathlib import Path

import msgspec

from shoal.cluster import bans, ledgers, orders, rebinding
from shoal.cluster.state import KEYS_ENDED_KEY, TERMS_KEY
from shoal.cluster.stores import is_embedded, secret_mark
from shoal.config.settings import Settings
from shoal.disk import Disk
from shoal.durable import write_whole
from shoal.store import cadence, election, endings, mark
from shoal.store.base import Record, Store, StoreAway, update, upsert
from shoal.store.mark import Mark, Witness

log = logging.getLogger(__name__)

BEAT_S = 0.5
BEATS_BETWEEN_SWEEPS = 7200
MOST_BEATS_PER_S = 10  # Of all coordinators together, which contend for one record.


class MarkSync:
    def __init__(self, store: Store, settings: Settings, epoch: int) -> None:
        """`epoch` is the last that this coordinator knew of when it started."""
        self.coordinators: Collection[str] = ()  # In the cluster.
        self._store, self._settings, self._epoch = store, settings, epoch
        self._witness = Witness(settings.dir)
        self._seen = self._witness.read()
        self._terms_note = settings.dir / "terms-ended"
        self._keys_note, self._keys_ended_s = settings.dir / "keys-ended", 0
        with contextlib.suppress(OSError, ValueError):
            self._keys_ended_s = int(self._keys_note.read_bytes())
        self._vouched: list[Record | None] = []  # The mark was read after these.
        self._turn, self._disk = asyncio.Lock(), Disk()
        self._failure = self._ledger_noted_for = ""

    @property
    def begun(self) -> int:
        return self._seen.begun if self._seen else 0

    async def read(self, keys: list[str], saved_bans: bytes) -> list[Record | None] | None:
        """Records that it vouches for. None if the store was new to it, and must be read again."""
        records = await self._read_beside_mark(keys, saved_bans)
        # News may be from a store that came just after the mark was read.
        if records is None or (records != self._vouched and not await self.vouches(saved_bans)):
            return None
        self._vouched = records
        return records

    async def vouches(self, saved_bans: bytes) -> bool:
        """For what was just read. If the store is new to it, it greets that, and all must be read again."""
        return await self._read_beside_mark([], saved_bans) is not None

    async def _read_beside_mark(self, keys: list[str], saved_bans: bytes) -> list[Record | None] | None:
        """Reads that queue together cost a replica set one round."""
        seen, own_keys = self._seen, [mark.KEY, TERMS_KEY, KEYS_ENDED_KEY]
        marked, terms, keys_ended, *records = await asyncio.gather(*map(self._store.get, own_keys + keys))
        found = mark.decode(marked.value) if marked else None
        shared = not is_embedded(self._settings)
        if found is None or (seen and not found.follows(seen, shared, self._witness.may_found)):
            raise StoreAway("another store has taken its place")
        if seen and found.id == seen.id:
            if terms:
                self._note_terms(not terms.value, _seconds(keys_ended))
            return records
        await self._greet(found, saved_bans)
        return None

    async def _greet(self, found: Mark, saved_bans: bytes) -> None:
        async with self._turn:
            if found.begun:
                await endings.repeat(self._settings.dir, self._store)
            kept, keys_ended_s = bans.read_bans(saved_bans), self._keys_ended_s
            for order in self.noted_orders().values():
                kept, keys_ended_s = kept | order.bans, max(keys_ended_s, order.keys_ended_s)
            if found.begun and kept != bans.Bans():
                await upsert(
                    self._store, bans.KEY, lambda now: msgspec.json.encode(bans.read_bans(now) | kept)
                )
                await rebinding.repeat(self._store)
            if found.begun:
                await self._end_terms_again(found, keys_ended_s)
            if found.begun and self._epoch:
                await election.outrank(self._store, self._epoch)
            await self._save(found)

    def noted_orders(self) -> dict[Path, orders.Order]:
        return orders.noted(self._settings.dir)

    def forget_orders(self, noted: dict[Path, orders.Order]) -> None:
        """For those from before a read whose bans are saved."""
        for path, order in noted.items():
            if order.keys_ended_s <= self._keys_ended_s:
                with contextlib.suppress(OSError):
                    path.unlink()

    async def _end_terms_again(self, found: Mark, keys_ended_s: int) -> None:
        """Even if new ones followed: the next terms then end the keys that this store still has."""
        missed_an_end = _seconds(await self._store.get(KEYS_ENDED_KEY)) < keys_ended_s
        if not found.founded and (missed_an_end or self._terms_note.exists()):
            log.warning("the volunteers' terms were ended in the last store, so they are in this one")
            await update(self._store, TERMS_KEY, lambda _: b"")
        if missed_an_end:
            await upsert(self._store, KEYS_ENDED_KEY, lambda now: b"%d" % max(int(now or 0), keys_ended_s))

    def _note_terms(self, ended: bool, keys_ended_s: int) -> None:
        with contextlib.suppress(OSError):  # The next visit tries again.
            if keys_ended_s > self._keys_ended_s:
                write_whole(self._keys_note, b"%d" % keys_ended_s)
                self._keys_ended_s = keys_ended_s
            if ended != self._terms_note.exists():
                write_whole(self._terms_note, b"") if ended else self._terms_note.unlink()

    async def run(self) -> None:
        try:
            for count in itertools.count(1):
                if not count % BEATS_BETWEEN_SWEEPS:
                    await asyncio.to_thread(endings.forget_spent, self._settings.dir)
                with contextlib.suppress(StoreAway):
                    await self.beat()
                    await self._note_ledger()
                await self._rest()
        finally:  # So that no copy from before a clean stop passes for the store.
            with contextlib.suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await self.beat()

    async def _note_ledger(self) -> None:
        seen, note = self._seen, partial(ledgers.note, self._settings.dir, self._store, self._disk)
        if seen and seen.id != self._ledger_noted_for and await note():
            self._ledger_noted_for = seen.id

    async def _rest(self) -> None:
        """Coordinators take turns by the clock, since beats that meet must be tried again."""
        names = sorted({self._settings.name, *self.coordinators})
        period_s = max(BEAT_S, len(names) / MOST_BEATS_PER_S)
        await cadence.rest(period_s, phase=names.index(self._settings.name) / len(names))

    async def beat(self) -> None:
        secret = secret_mark(self._settings)
        async with self._turn:
            if self._seen and (
                counted := await mark.beat(self._store, self._settings.name, self._seen, secret)
            ):
                await self._save(counted)

    async def _save(self, found: Mark) -> None:
        self._seen = seen = mark.seen_after(self._seen, found)
        try:
            await self._witness.save(seen)
        except OSError as error:
            if self._failure != str(error):
                self._failure = str(error)
                log.error("cannot save %s: %s", self._witness.path, error)


def _seconds(record: Record | None) -> int:
    return int(record.value or 0) if record else 0
