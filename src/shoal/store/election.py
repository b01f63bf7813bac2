"""One leader of a fleet at a time, by compare-and-swap on one record. No two machines' clocks are compared.

The leader renews the record twice a second, and is sure of itself for 2.5 s from before its last renewal. A
rival takes over, under the next epoch, after six beats with no change. A leader may leave the leadership to
a successor, and then all others wait longer, itself included.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable

import msgspec

from shoal.store import fleets, sound
from shoal.store.base import Record, Store, StoreAway, scan_all, update

log = logging.getLogger(__name__)

KEY = "leader"
BEAT_S = 0.5
TERM_BEATS = 5
# Beats are counted, not timed, so time in which the store was away does not count against a leader.
TAKEOVER_BEATS = TERM_BEATS + 1
SUCCESSOR_AWAITED_BEATS = 3 * TAKEOVER_BEATS


class Leadership(msgspec.Struct, omit_defaults=True, rename={"successor": "heir"}):
    epoch: int
    name: str
    candidate: str  # Tells a process from its predecessor of the same name.
    successor: str | None = None


VACANT = msgspec.json.encode(Leadership(0, "", ""))


def is_key(key: str) -> bool:
    """Of any fleet's leadership."""
    return fleets.split(key)[1] == KEY


async def all_keys(store: Store) -> list[str]:
    return [KEY, *[key async for key, _ in scan_all(store, fleets.PREFIX) if is_key(key)]]


def leapt(leadership: bytes) -> bytes:
    """For a store that has gone back in time. Dispatchers may remember later epochs, and refuse earlier ones.

    Epochs begin seconds apart, so none can have passed the count of seconds since 1970.
    """
    old = msgspec.json.decode(leadership, type=Leadership)
    return msgspec.json.encode(Leadership(max(old.epoch + 1, int(time.time())), old.name, old.candidate))


async def outrank(store: Store, epoch: int) -> None:
    """For a new store. Dispatchers may remember this epoch, from the last one."""

    def raised(leadership: bytes) -> bytes:
        old = msgspec.json.decode(leadership, type=Leadership)
        if old.epoch > epoch:
            return leadership
        return leapt(msgspec.json.encode(Leadership(epoch, old.name, old.candidate)))

    await store.put_if_absent(KEY, VACANT)
    await update(store, KEY, raised)


class Election:
    def __init__(self, store: Store, name: str, monotonic: Callable[[], float] = time.monotonic) -> None:
        self._store, self._name, self._monotonic = store, name, monotonic
        self._candidate = secrets.token_hex(8)
        self._leadership: Leadership | None = None
        self._edition: int | None = None
        self._quiet_beats = 0
        self._sure_until = 0.0

    @property
    def epoch(self) -> int | None:
        """Set only while surely leading. After a lapse it comes back unchanged if nobody took over."""
        return self._leadership.epoch if self._leadership and self._monotonic() < self._sure_until else None

    @property
    def leader(self) -> str | None:
        """Who led when the store last answered."""
        return self._leadership.name if self._leadership else None

    async def run(
        self,
        successor: Callable[[], str | None] = lambda: None,
        rest: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        """`successor` is asked while it leads, and names whoever should do so in its place.

        `rest` is a leader's pause. A follower counts its beats as time, so it always sleeps a whole one.
        """
        complaint = None
        try:
            while True:
                try:
                    with sound.vital():
                        await self._beat(successor)
                    complaint = None
                except StoreAway as error:
                    if complaint != str(error):
                        complaint = str(error)
                        log.warning("the election waits: %s", complaint)
                await (asyncio.sleep(BEAT_S) if self.epoch is None else rest(BEAT_S))
        finally:
            self._sure_until = 0.0

    async def _beat(self, successor: Callable[[], str | None]) -> None:
        if self._leadership and self.epoch is not None:
            if name := successor():
                await self._leave(Leadership(self._leadership.epoch, self._name, "", name))
            elif await self._hold(self._leadership):
                return
        elif await self._sees_renewal():
            return
        record = await self._store.get(KEY)
        leadership = self._observe(
            record or await self._store.put_if_absent(KEY, self._encode_first_leadership())
        )
        wait_beats = TAKEOVER_BEATS if leadership.successor in (None, self._name) else SUCCESSOR_AWAITED_BEATS
        if leadership.candidate == self._candidate:
            await self._hold(leadership)
        elif self._quiet_beats >= wait_beats:
            await self._hold(Leadership(leadership.epoch + 1, self._name, self._candidate))

    async def _sees_renewal(self) -> bool:
        """By the leader that it follows. A peek costs no write, but may be stale, so it proves no silence."""
        leadership, edition = self._leadership, self._edition
        if (
            leadership is None
            or edition is None
            or leadership.candidate == self._candidate
            or self._quiet_beats
        ):
            return False
        record = await self._store.peek(KEY)
        if record and record.edition > edition and record.value == msgspec.json.encode(leadership):
            self._edition = record.edition
            return True
        return False

    def _encode_first_leadership(self) -> bytes:
        return msgspec.json.encode(Leadership(1, self._name, self._candidate))

    def _observe(self, record: Record) -> Leadership:
        self._quiet_beats = self._quiet_beats + 1 if record.edition == self._edition else 0
        self._edition = record.edition
        self._leadership = msgspec.json.decode(record.value, type=Leadership)
        if self._leadership.candidate != self._candidate:
            self._sure_until = 0.0
        return self._leadership

    async def _leave(self, leadership: Leadership) -> None:
        assert self._edition is not None
        log.warning("leaving the lead to %s", leadership.successor)
        self._sure_until = 0.0
        await self._store.cas(KEY, self._edition, msgspec.json.encode(leadership))

    async def _hold(self, leadership: Leadership) -> bool:
        """Takes or renews it. The term counts from before the write, so it ends before any takeover."""
        assert self._edition is not None
        began = self._monotonic()
        if not await self._store.cas(KEY, self._edition, msgspec.json.encode(leadership)):
            return False
        self._leadership, self._edition = leadership, self._edition + 1
        self._sure_until = began + TERM_BEATS * BEAT_S
        return True
