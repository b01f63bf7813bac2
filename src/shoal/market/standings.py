"""Tells dispatchers how much right work their devices on probation have done anywhere.

The ledger knows, and it outlasts every process. To read it is dear, so the leader does that for all
dispatchers together, and only while one asks.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable

from shoal.errors import BadInput
from shoal.store.base import StoreAway

log = logging.getLogger(__name__)

# After a read it rests for so many times as long as that took, within these limits.
REST_READS, LEAST_REST_S, MOST_REST_S = 10.0, 0.5, 30.0

ReadCredit = Callable[[set[str]], Awaitable[dict[str, int]]]


class Standings:
    def __init__(self) -> None:
        self._asked = defaultdict[str, set[str]](set)  # By dispatcher.
        self._answers: dict[str, dict[str, int]] = {}
        self._is_asked = asyncio.Event()

    def ask(self, dispatcher: str, devices: list[str]) -> None:
        if devices:
            self._asked[dispatcher].update(devices)
            self._is_asked.set()

    def take_answers(self) -> dict[str, dict[str, int]]:
        """By dispatcher. One that misses its answer asks again."""
        answers, self._answers = self._answers, {}
        return answers

    async def run(self, read_credit: ReadCredit) -> None:
        while await self._is_asked.wait():
            self._is_asked.clear()
            asked, self._asked = self._asked, defaultdict(set)
            began_at = time.monotonic()
            try:
                credit = await read_credit(set().union(*asked.values()))
            except (StoreAway, BadInput) as error:
                log.debug("the credit of devices on probation can't be read: %s", error)
                await asyncio.sleep(LEAST_REST_S)
                continue
            for dispatcher, devices in asked.items():
                if answer := {device: credit[device] for device in devices if credit[device]}:
                    self._answers[dispatcher] = answer
            rest_s = REST_READS * (time.monotonic() - began_at)
            await asyncio.sleep(min(max(rest_s, LEAST_REST_S), MOST_REST_S))
