"""One leader at a time, by compare-and-swap on one record. No two machines' clocks are compared.

The leader renews the record twice a second, and is sure of itself for 2.5 s from before its last renewal. A
rival takes over, under the next epoch, after six beats with no change. A leader may leave the seat to
an heir, and then all others wait longer, itself included.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable

import msgspec

from shoal.store.base import Record, Store, StoreAway, update

log = logging.getLogger(__name__)

KEY = "leader"
BEAT_S = 0.5
TERM_BEATS = 5
# Beats are counted, not timed, so time in which the store was away does not count against a leader.
TAKEOVER_BEATS = TERM_BEATS + 1
HEIR_AWAITED_BEATS = 3 * TAKEOVER_BEATS


class Seat(msgspec.Struct, omit_defaults=True):
    epoch: int
    name: str
    candidate: str  # Tells a process from its predecessor of the same name.
    heir: str | None = None


def leapt(seat: bytes) -> bytes:
    """For a store that has gone back in time. Dispatchers may remember later epochs, and refuse earlier ones.

    Epochs begin seconds apart, so none can have passed the count of seconds since 1970.
    """
    old = msgspec.json.decode(seat, type=Seat)
    return msgspec.json.encode(Seat(max(old.epoch + 1, int(time.time())), old.name, old.candidate))


async def outrank(store: Store, epoch: int) -> None:
    """For a new store. Dispatchers may remember this epoch, from the last one."""

    def raised(seat: bytes) -> bytes:
        old = msgspec.json.decode(seat, type=Seat)
        return seat if old.epoch > epoch else leapt(msgspec.json.encode(Seat(epoch, old.name, old.candidate)))

    await store.put_if_absent(KEY, msgspec.json.encode(Seat(0, "", "")))
    await update(store, KEY, raised)


class Election:
    def __init__(self, store: Store, name: str, monotonic: Callable[[], float] = time.monotonic) -> None:
        self._store, self._name, self._monotonic = store, name, monotonic
        self._candidate = secrets.token_hex(8)
        self._seat: Seat | None = None
        self._revision: int | None = None
        self._quiet_beats = 0
        self._sure_until = 0.0

    @property
    def epoch(self) -> int | None:
        """Set only while surely leading. After a lapse it comes back unchanged if nobody took over."""
        return self._seat.epoch if self._seat and self._monotonic() < self._sure_until else None

    @property
    def leader(self) -> str | None:
        """Who led when the store last answered."""
        return self._seat.name if self._seat else None

    async def run(
        self,
        heir: Callable[[], str | None] = lambda: None,
        rest: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        """`heir` is asked while it leads, and names whoever should do so in its place.

        `rest` is a leader's pause. A follower counts its beats as time, so it always sleeps a whole one.
        """
        complaint = None
        try:
            while True:
                try:
                    await self._beat(heir)
                    complaint = None
                except StoreAway as error:
                    if complaint != str(error):
                        complaint = str(error)
                        log.warning("the election waits: %s", complaint)
                await (asyncio.sleep(BEAT_S) if self.epoch is None else rest(BEAT_S))
        finally:
            self._sure_until = 0.0

    async def _beat(self, heir: Callable[[], str | None]) -> None:
        if self._seat and self.epoch is not None:
            if name := heir():
                await self._leave(Seat(self._seat.epoch, self._name, "", name))
            elif await self._hold(self._seat):
                return
        elif await self._sees_renewal():
            return
        record = await self._store.get(KEY)
        seat = self._observe(record or await self._store.put_if_absent(KEY, self._encode_first_seat()))
        patience = TAKEOVER_BEATS if seat.heir in (None, self._name) else HEIR_AWAITED_BEATS
        if seat.candidate == self._candidate:
            await self._hold(seat)
        elif self._quiet_beats >= patience:
            await self._hold(Seat(seat.epoch + 1, self._name, self._candidate))

    async def _sees_renewal(self) -> bool:
        """By the leader that it follows. A peek costs no write, but may be stale, so it proves no silence."""
        seat, revision = self._seat, self._revision
        if seat is None or revision is None or seat.candidate == self._candidate or self._quiet_beats:
            return False
        record = await self._store.peek(KEY)
        if record and record.revision > revision and record.value == msgspec.json.encode(seat):
            self._revision = record.revision
            return True
        return False

    def _encode_first_seat(self) -> bytes:
        return msgspec.json.encode(Seat(1, self._name, self._candidate))

    def _observe(self, record: Record) -> Seat:
        self._quiet_beats = self._quiet_beats + 1 if record.revision == self._revision else 0
        self._revision = record.revision
        self._seat = msgspec.json.decode(record.value, type=Seat)
        if self._seat.candidate != self._candidate:
            self._sure_until = 0.0
        return self._seat

    async def _leave(self, seat: Seat) -> None:
        assert self._revision is not None
        log.warning("leaving the lead to %s", seat.heir)
        self._sure_until = 0.0
        await self._store.cas(KEY, self._revision, msgspec.json.encode(seat))

    async def _hold(self, seat: Seat) -> bool:
        """Take or renew the seat. The term counts from before the write, so it ends before any takeover."""
        assert self._revision is not None
        began = self._monotonic()
        if not await self._store.cas(KEY, self._revision, msgspec.json.encode(seat)):
            return False
        self._seat, self._revision = seat, self._revision + 1
        self._sure_until = began + TERM_BEATS * BEAT_S
        return True
