"""Of the fleets that the cluster offers this device, the nearest. join/fleet-choice.js does the same."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from shoal.wire.messages import Directory

TRIPS = 3  # The first also opens the connection.
URLS_TRIED = 2
# Fleets that are about as near share their devices by the cluster's order, which the operator's shares give.
AS_NEAR_S, AS_NEAR_TIMES = 0.01, 1.25
# A move costs downloads, so a device leaves its fleet only for a much nearer one.
STAYS_S, STAYS_TIMES = 0.03, 2.0
AWAITED_S = 300.0  # So that a fleet which restarts still has its devices.


class Timed(NamedTuple):
    round_trip_s: float
    url: str
    directory: Directory


def choose(timed: list[Timed], current: str) -> Timed:
    best_s = min(each.round_trip_s for each in timed)
    for each in timed:
        if each.directory.fleet == current and each.round_trip_s <= STAYS_TIMES * best_s + STAYS_S:
            return each
    return next(each for each in timed if each.round_trip_s <= AS_NEAR_TIMES * best_s + AS_NEAR_S)


def _is_of(directory: Directory, name: str | None) -> bool:
    """A cluster's only fleet gives no name."""
    return directory.trial_dispatchers is None and (not name or directory.fleet in ("", name))


class FleetChoice:
    def __init__(self, read: Callable[[str], Awaitable[Directory]]) -> None:
        self._read = read
        self._joined = Directory([], [])
        self._missed_at = math.inf  # Since when that fleet has not answered.

    @property
    def has_chosen(self) -> bool:
        return bool(self._joined.coordinators)

    async def nearest(self, offered: list[list[str]], names: Sequence[str] = ()) -> Timed:
        """Each fleet is given by its fronts' URLs, and its name. Raises OSError if it must wait for one."""
        answers = await asyncio.gather(
            *itertools.starmap(self._time_fleet, itertools.zip_longest(offered, names))
        )
        silent = {url for urls, answer in zip(offered, answers, strict=True) if not answer for url in urls}
        is_missed = not silent.isdisjoint(self._joined.coordinators)
        self._missed_at = min(self._missed_at, time.monotonic()) if is_missed else math.inf
        if not any(answers) or (is_missed and time.monotonic() - self._missed_at < AWAITED_S):
            raise ConnectionError("no coordinator of this device's fleet answers")
        chosen = choose(list(filter(None, answers)), self._joined.fleet)
        self._joined = chosen.directory
        return chosen

    async def _time_fleet(self, urls: list[str], name: str | None) -> Timed | None:
        """At its URL, a trial or another fleet may answer. That counts as silence."""
        for url in random.sample(urls, min(URLS_TRIED, len(urls))):
            with contextlib.suppress(OSError):
                trips = [await self._time_once(url) for _ in range(TRIPS)]
                if own := [each for each in trips if _is_of(each.directory, name)]:
                    return min(own, key=lambda each: each.round_trip_s)
        return None

    async def _time_once(self, url: str) -> Timed:
        began_s, directory = time.monotonic(), await self._read(url)
        return Timed(time.monotonic() - began_s, url, directory)
