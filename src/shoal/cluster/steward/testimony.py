"""Keeps this coordinator's copy of the store's mark, and gives a new store what only the folder knows."""

import asyncio
import contextlib
import logging
import random

import msgspec

from shoal.cluster import bans, rebinding
from shoal.cluster.settings import Settings
from shoal.cluster.state import KEYS_ENDED_KEY, TERMS_KEY
from shoal.cluster.stores import is_embedded, secret_mark
from shoal.durable import write_whole
from shoal.store import election, mark
from shoal.store.base import Store, StoreAway, update, upsert
from shoal.store.mark import Mark, Witness

log = logging.getLogger(__name__)

BEAT_S = 0.5
MOST_BEATS_PER_S = 10  # Of all coordinators together, which contend for one record.


class Testimony:
    def __init__(self, store: Store, settings: Settings, epoch: int) -> None:
        """`epoch` is the last that this coordinator knew of when it started."""
        self.coordinators = 1  # In the cluster.
        self._store, self._settings, self._epoch = store, settings, epoch
        self._witness = Witness(settings.dir)
        self._seen = self._witness.read()
        self._terms_note = settings.dir / "terms-ended"
        self._keys_note, self._keys_ended_s = settings.dir / "keys-ended", 0
        with contextlib.suppress(OSError, ValueError):
            self._keys_ended_s = int(self._keys_note.read_bytes())
        self._turn = asyncio.Lock()
        self._failure = ""

    @property
    def begun(self) -> int:
        return self._seen.begun if self._seen else 0

    async def vouches(self, saved_bans: bytes) -> bool:
        """For what was just read. If the store is new to it, it greets that, and all must be read again."""
        seen = self._seen
        found, terms, keys_ended_s = await asyncio.gather(
            mark.read(self._store), self._store.get(TERMS_KEY), self._read_keys_ended_s()
        )
        shared = not is_embedded(self._settings)
        if found is None or (seen and not found.follows(seen, shared, self._witness.may_found)):
            raise StoreAway("another store has taken its place")
        if seen and found.id == seen.id:
            if terms:
                self._note_terms(not terms.value, keys_ended_s)
            return True
        await self._greet(found, saved_bans)
        return False

    async def _greet(self, found: Mark, saved_bans: bytes) -> None:
        async with self._turn:
            if found.begun and saved_bans:
                kept = bans.read_bans(saved_bans)
                await upsert(
                    self._store, bans.KEY, lambda now: msgspec.json.encode(bans.read_bans(now) | kept)
                )
                await rebinding.repeat(self._store)
            if found.begun:
                await self._end_terms_again(found)
            if found.begun and self._epoch:
                await election.outrank(self._store, self._epoch)
            await self._save(found)

    async def _end_terms_again(self, found: Mark) -> None:
        """Even if new ones followed: the next terms then end the keys that this store still has."""
        missed_an_end = await self._read_keys_ended_s() < self._keys_ended_s
        if not found.founded and (missed_an_end or self._terms_note.exists()):
            log.warning("the volunteers' terms were ended in the last store, so they are in this one")
            await update(self._store, TERMS_KEY, lambda _: b"")
        if missed_an_end:
            await upsert(
                self._store, KEYS_ENDED_KEY, lambda now: b"%d" % max(int(now or 0), self._keys_ended_s)
            )

    async def _read_keys_ended_s(self) -> int:
        record = await self._store.get(KEYS_ENDED_KEY)
        return int(record.value or 0) if record else 0

    def _note_terms(self, ended: bool, keys_ended_s: int) -> None:
        with contextlib.suppress(OSError):  # The next visit tries again.
            if keys_ended_s > self._keys_ended_s:
                write_whole(self._keys_note, b"%d" % keys_ended_s)
                self._keys_ended_s = keys_ended_s
            if ended != self._terms_note.exists():
                write_whole(self._terms_note, b"") if ended else self._terms_note.unlink()

    async def run(self) -> None:
        try:
            while True:
                with contextlib.suppress(StoreAway):
                    await self.beat()
                spread_s = random.uniform(0.5, 1.5) * self.coordinators / MOST_BEATS_PER_S
                await asyncio.sleep(max(BEAT_S, spread_s))
        finally:  # So that no copy from before a clean stop passes for the store.
            with contextlib.suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await self.beat()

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
