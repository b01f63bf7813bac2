"""How far away the other coordinators are, and of other fleets', their time and whether they take chats."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Collection, Mapping

import msgspec

from shoal.cluster.state import Neighbour
from shoal.process.steward_link import StewardLink

PING_EVERY_S = 1.0
OWN_FLEET_EVERY = 3  # Of those rounds.
# A busy process answers late, so the quickest of several trips counts.
KEPT_TRIPS, SURE_TRIPS = 20, 5


class Ranging:
    def __init__(self, links: Callable[[], Mapping[str, StewardLink]]) -> None:
        self.own_fleet: Collection[str] = ()
        self._links = links
        self._trips_s: dict[str, deque[float]] = {}
        self._heard: dict[str, Neighbour] = {}  # Of those that answered their last ping.

    @property
    def spread_s(self) -> float:
        """To the farthest coordinator of its own fleet."""
        known = (self._trips_s.get(name, ()) for name in self.own_fleet)
        return max((min(trips_s) for trips_s in known if len(trips_s) >= SURE_TRIPS), default=0.0)

    @property
    def neighbours(self) -> dict[str, Neighbour]:
        return {name: each for name, each in self._heard.items() if name not in self.own_fleet}

    async def run(self) -> None:
        """Each is asked by itself, so that a silent one delays no other's news."""
        pings: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                links = self._links()
                pings = {name: ping for name, ping in pings.items() if not ping.done()}
                for name in self._trips_s.keys() - links.keys():
                    del self._trips_s[name]
                    self._heard.pop(name, None)
                for name in links.keys() - pings.keys():
                    pings[name] = tasks.create_task(self._ping(name, links[name]))
                await asyncio.sleep(PING_EVERY_S)

    async def _ping(self, name: str, link: StewardLink) -> None:
        began_s = time.monotonic()
        if (answer := await link.ask("ready")) is None:
            self._heard.pop(name, None)
            return
        now_s, trips_s = time.monotonic(), self._trips_s.setdefault(name, deque(maxlen=KEPT_TRIPS))
        trips_s.append(now_s - began_s)
        is_ready, its_s = msgspec.json.decode(answer, type=tuple[bool, float])
        # Rounded, since every process is told of a change.
        self._heard[name] = Neighbour(round(1000 * min(trips_s)), is_ready, (its_s - now_s) // 0.125 / 8)
        if name in self.own_fleet:
            await asyncio.sleep((OWN_FLEET_EVERY - 1) * PING_EVERY_S)
