"""The one queue in which requests wait to be parsed, tokenized, bound and given to an engine.

That is the dear part of taking a request, and only so many are in it at once. So a herd waits here, where it
costs nothing and can still be refused, and never at the store or the engines. Accounts take turns.

Hearing a herd comes before starting it, since a request that has not been read can't even be refused in time.

Only a herd is refused. A short queue that stands still is waiting for the store or for a core, so its
requests keep their places until their deadlines.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.ingress.fair_queue import FairQueue, has_room
from shoal.ingress.pacer import Pacer

SLOTS = 64
SLOT_S = 1.0  # One that is held for longer is freed, so that slow prompts or a silent store stop nobody else.
ARRIVALS_A_TURN, STARTS_A_TURN, ENDINGS_A_TURN = 64, 2, 64  # Of the loop.
STARTS_A_TICK = 16  # Of a herd, while the port is behind.
HERD = 128  # A request with fewer ahead of it is never refused.
MAX_WAIT_S, WAIT_SHARE = 30.0, 0.75  # The share is of the time that a request has left.
MAX_WAITING_BYTES = 512 << 20
BEST_PACE = 1000  # Requests a second. It is assumed until the queue has stood for `PACE_TICKS`.
PACE_TICKS = 3
ARRIVAL_COST = 0.5  # In starts: once a herd has all come, the queue moves that much faster.


def no_turn(wait_s: float = 0.0) -> ApiError:
    return errors.overloaded(wait_s, "More requests have come at once than this coordinator can take in time")


@dataclass(eq=False)
class Place:
    tenant: str
    size_bytes: int
    last_s: float  # The latest time at which its turn is of use.
    called: asyncio.Event = field(default_factory=asyncio.Event)  # Set once it has a slot, or is refused.
    retry_after_s: float | None = None  # If it is refused.


class WaitQueue:
    def __init__(self, is_port_behind: Callable[[], bool] = bool) -> None:
        self._is_port_behind = is_port_behind
        self.arrivals = Pacer(ARRIVALS_A_TURN)  # Thousands may have waited for one key's look-up.
        self.endings = Pacer(ENDINGS_A_TURN)  # Or a herd's deadlines would make those of others late.
        self._starts = Pacer(STARTS_A_TURN)
        self._queue = FairQueue[str, Place](SLOTS)
        self._waiting: dict[Place, None] = {}  # Those of the queue, in the order in which they came.
        self._holders: dict[Place, float] = {}  # Each with the time at which it took its slot.
        self._bytes_of, self._bytes = Counter[str](), 0  # Of those that wait.
        self._paces = deque[float]([BEST_PACE], PACE_TICKS)
        self._work = 0.0  # Since the last tick, in starts.

    @property
    def is_busy(self) -> bool:
        return len(self._holders) > SLOTS // 4

    def join(self, tenant: str, size_bytes: int, ends_s: float, now_s: float) -> Place:
        """Raises if its turn would come too late. Otherwise `leave` must follow."""
        place = Place(tenant, size_bytes, now_s + min(WAIT_SHARE * (ends_s - now_s), MAX_WAIT_S))
        self._work += ARRIVAL_COST
        self._call_next(now_s)  # The port may have caught up.
        if self._queue.try_take(tenant, now_s):
            self._call(place, now_s)
            return place
        if self._is_hopeless(place, len(self._queue.lines.get(tenant, ())), now_s):
            raise no_turn(self._wait_s)
        if not has_room(self._bytes_of[tenant], self._bytes, MAX_WAITING_BYTES):
            raise no_turn()
        self._queue.join(tenant, place)
        self._waiting[place] = None
        self._count_bytes(tenant, size_bytes)
        return place

    async def wait(self, place: Place) -> None:
        await place.called.wait()
        if place.retry_after_s is not None:
            await self.arrivals.wait(place.tenant)
            raise no_turn(place.retry_after_s)
        await self._starts.wait(place.tenant)

    def leave(self, place: Place, now_s: float) -> None:
        """Gives up its place or its slot, if it still has one."""
        if place in self._waiting:
            self._queue.leave(place.tenant, place)
            self._forget(place)
        elif self._holders.pop(place, None) is not None:
            self._queue.release(place.tenant)
            self._call_next(now_s)

    def tick(self, now_s: float) -> None:
        """Once a second. Ticks are counted and not timed, so a pause does not pass for a slow pace."""
        self._paces.append(max(self._work, 1) if self._waiting else BEST_PACE)
        self._work = 0
        for place in [place for place, since_s in self._holders.items() if now_s - since_s >= SLOT_S]:
            self.leave(place, now_s)
        self._call_next(now_s, STARTS_A_TICK)
        behind = Counter[str]()
        for place in reversed(list(self._waiting)):
            if self._is_hopeless(
                place, len(self._queue.lines[place.tenant]) - behind[place.tenant] - 1, now_s
            ):
                place.retry_after_s = self._wait_s
                place.called.set()
                self.leave(place, now_s)
            else:
                behind[place.tenant] += 1

    @property
    def _wait_s(self) -> float:
        return min(len(self._waiting) / max(self._paces), MAX_WAIT_S)

    def _is_hopeless(self, place: Place, own_ahead: int, now_s: float) -> bool:
        lines = self._queue.lines
        others = len(self._waiting) - len(lines.get(place.tenant, ()))
        ahead = own_ahead + min(others, (own_ahead + 1) * (len(lines) - (place.tenant in lines)))
        return ahead >= HERD and now_s + ahead / max(self._paces) > place.last_s

    def _call_next(self, now_s: float, least: int = 0) -> None:
        for _ in range(least if len(self._waiting) >= HERD and self._is_port_behind() else SLOTS):
            if not (taken := self._queue.take_next(now_s)):
                break
            self._forget(taken[1])
            self._call(taken[1], now_s)

    def _call(self, place: Place, now_s: float) -> None:
        self._holders[place] = now_s
        self._work += 1
        place.called.set()

    def _forget(self, place: Place) -> None:
        del self._waiting[place]
        self._count_bytes(place.tenant, -place.size_bytes)

    def _count_bytes(self, tenant: str, size_bytes: int) -> None:
        self._bytes += size_bytes
        self._bytes_of[tenant] += size_bytes
        if not self._bytes_of[tenant]:
            del self._bytes_of[tenant]
