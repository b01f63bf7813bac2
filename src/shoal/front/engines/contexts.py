"""Keeps each engine's longest context in the store, for a day after it was last seen.

A chat that only an absent engine holds can then wait for it, also at a front that has restarted since.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

import msgspec

from shoal.client import MAX_DEADLINE_S
from shoal.cluster.contexts import KEY, Seen, decode
from shoal.front.engines.links import Engines
from shoal.store.base import Store, StoreAway, upsert

LOOK_S, RENEW_S = 1.0, 3600.0
KEPT_S = MAX_DEADLINE_S + RENEW_S


async def remember_forever(store: Store, engines: Engines, now: Callable[[], float]) -> None:
    written, written_s = None, -math.inf
    while True:
        said = engines.said_contexts
        if said and (said != written or time.monotonic() > written_s + RENEW_S):
            with contextlib.suppress(StoreAway):
                engines.remembered = await _merge(store, said, now())
                written, written_s = said, time.monotonic()
        await asyncio.sleep(LOOK_S if written else LOOK_S / 20)


async def _merge(store: Store, said: dict[str, dict[str, int]], now_s: float) -> dict[str, dict[str, int]]:
    merged: dict[str, Seen] = {}

    def change(value: bytes) -> bytes:
        nonlocal merged
        stored = decode(value)
        merged = {name: seen for name, seen in stored.items() if seen.at_s > now_s - KEPT_S}
        merged |= {name: Seen(now_s, contexts) for name, contexts in said.items()}
        return msgspec.msgpack.encode(merged)

    await upsert(store, KEY, change)
    return {name: seen.contexts for name, seen in merged.items()}
