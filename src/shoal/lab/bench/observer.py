"""What the bench asks of the fronts besides chats: status, probes and the ledger."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Sequence
from typing import Any

import aiohttp

from shoal.lab.bench.journal import Journal, Sighting, Unreachable
from shoal.lab.clock import Clock
from shoal.lab.trust import trusted

log = logging.getLogger(__name__)

POLL_S = 0.5
TIMEOUT_S = 2.0
LEDGER_TIMEOUT_S = 60.0

Json = dict[str, Any]


async def fetch(url: str, timeout_s: float = TIMEOUT_S, **query: str) -> Any:
    """The JSON at `url`, or None if it is not to be had."""
    with contextlib.suppress(aiohttp.ClientError, TimeoutError):
        timeout = aiohttp.ClientTimeout(timeout_s)
        async with aiohttp.request(
            "GET", url, params=query, timeout=timeout, raise_for_status=True, ssl=trusted()
        ) as reply:
            return await reply.json()
    return None


async def newest_status(urls: Sequence[str], timeout_s: float = TIMEOUT_S) -> Json | None:
    """A deposed leader may not know it yet, so the highest epoch counts."""
    statuses = await asyncio.gather(*(fetch(f"{url}/v1/status", timeout_s) for url in urls))
    led = (status for status in statuses if status and status.get("leader"))
    return max(led, key=lambda status: status["epoch"], default=None)


async def watch_status(urls: Sequence[str], clock: Clock, journal: Journal) -> None:
    """Asks one front at a time, because the answer costs the cluster CPU time."""
    front = 0
    while True:
        if status := await newest_status([urls[front]]):
            journal.add(Sighting(round(clock.now_s(), 3), status["serving"], status["settled"]))
        else:
            front = (front + 1) % len(urls)
        await asyncio.sleep(POLL_S)


async def probe_front(index: int, url: str, clock: Clock, journal: Journal) -> None:
    """Notes when a front was out of reach, which dates the faults from outside. It excuses nothing."""
    reached_s, missed = clock.now_s(), False
    try:
        while True:
            sent_s = clock.now_s()
            try:
                timeout = aiohttp.ClientTimeout(TIMEOUT_S)
                async with aiohttp.request("GET", f"{url}/healthz", timeout=timeout, ssl=trusted()):
                    if missed:
                        journal.add(Unreachable(index, reached_s, clock.now_s()))
                    reached_s, missed = sent_s, False
            except (aiohttp.ClientError, TimeoutError):
                missed = True
            await asyncio.sleep(POLL_S)
    finally:
        if missed:
            journal.add(Unreachable(index, reached_s, clock.now_s()))


async def read_ledger(urls: Sequence[str]) -> dict[str, int] | None:
    """Every balance, or None if the cluster will not show them all."""
    balances: dict[str, int] = {}
    after: str | None = ""
    front = random.randrange(len(urls))  # Every fleet part reads at about the same time.
    try:
        async with asyncio.timeout(LEDGER_TIMEOUT_S) as limit:
            while after is not None:
                page = await fetch(f"{urls[front]}/v1/credits", LEDGER_TIMEOUT_S / 2, after=after)
                if page is None:
                    front = (front + 1) % len(urls)
                    await asyncio.sleep(POLL_S)
                else:
                    balances |= page["credits"]
                    after = page["next"]
                    limit.reschedule(asyncio.get_running_loop().time() + LEDGER_TIMEOUT_S)
    except TimeoutError:
        log.warning("no front showed the ledger for %g s", LEDGER_TIMEOUT_S)
        return None
    return balances
