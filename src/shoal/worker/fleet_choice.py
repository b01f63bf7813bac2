"""Of the fleets that the cluster offers this device, the nearest. join/fleet-choice.js does the same."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from shoal.wire.messages import Directory

TRIPS = 3  # The first also opens the connection.
URLS_TRIED = 2
# Fleets that are about as near share their devices by the cluster's order, which the operator's shares give.
AS_NEAR_S, AS_NEAR_TIMES = 0.01, 1.25
# A move costs downloads, so a device leaves its fleet only for a much nearer one.
STAYS_S, STAYS_TIMES = 0.03, 2.0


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


async def nearest(
    offered: list[list[str]], current: str, read: Callable[[str], Awaitable[Directory]]
) -> Timed:
    """Each fleet is given by its fronts' URLs. Raises OSError if none answers."""

    async def time_fleet(urls: list[str]) -> Timed | None:
        for url in random.sample(urls, min(URLS_TRIED, len(urls))):
            with contextlib.suppress(OSError):
                return min([await time_once(url) for _ in range(TRIPS)], key=lambda each: each.round_trip_s)
        return None

    async def time_once(url: str) -> Timed:
        began_s, directory = time.monotonic(), await read(url)
        return Timed(time.monotonic() - began_s, url, directory)

    timed = [each for each in await asyncio.gather(*map(time_fleet, offered)) if each]
    if not timed:
        raise ConnectionError("no coordinator of this device's fleet answers")
    return choose(timed, current)
