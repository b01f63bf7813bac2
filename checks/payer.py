"""An account that adds up what its replies show, and then asks what it was charged."""

import asyncio
import contextlib
import random
import secrets
from collections.abc import Sequence
from typing import Any

import aiohttp

from checks.layouts import naming
from checks.records import Bill, now_ms
from checks.web import NETWORK_ERRORS, read_object

ACCOUNT = "payer"
SHARED_TOKENS, OWN_TOKENS, REPLY_TOKENS = 4, 8, 6
PAUSE_S, ATTEMPT_S, LAST_REPLY_S = 0.5, 10.0, 10.0
SETTLING_S = 45.0  # Use is up to 30 s behind.


class Payer:
    def __init__(
        self, session: aiohttp.ClientSession, urls: list[str], key: str, seed: int, models: Sequence[str] = ()
    ) -> None:
        self._session, self._urls, self._key, self._models = session, urls, key, models
        self._rng, self._bill = random.Random(f"{seed} payer"), Bill()

    async def run(self, seconds: float, admin_key: str) -> Bill:
        until = now_ms() + seconds * 1000
        while now_ms() < until:
            await self._buy(until + LAST_REPLY_S * 1000)
            await asyncio.sleep(PAUSE_S)
        until = now_ms() + SETTLING_S * 1000
        while True:
            for url in self._urls * 2:  # A front first tells the store all that it has.
                with contextlib.suppress(*NETWORK_ERRORS, KeyError):
                    self._bill.charged = await self._read(url, admin_key)
            if self._bill.charged >= self._bill.least or now_ms() > until:
                return self._bill
            await asyncio.sleep(PAUSE_S)

    async def _buy(self, until: float) -> None:
        """One id, at one front or all. Attempts may hang up, and none follows one that has finished."""
        prompt = [1] * SHARED_TOKENS + self._rng.choices(range(2, 200), k=OWN_TOKENS)
        body, id = {"prompt": prompt, "max_tokens": REPLY_TOKENS, "ignore_eos": True}, secrets.token_hex(16)
        shown: list[dict[str, Any]] = []
        while not shown and now_ms() < until:
            urls = self._rng.sample(self._urls, self._rng.choice([1, 1, len(self._urls)]))
            events = await asyncio.gather(
                *(self._ask(url, id, body | naming(self._models, id)) for url in urls)
            )
            shown = [each["usage"] for each in events if "usage" in each]
            if any(each.get("error", {}).get("status") == 410 for each in events):
                break
            await asyncio.sleep(0 if shown else PAUSE_S)
        self._bill.replies += bool(shown)
        if priced := [each for each in shown if "cached_tokens" in each["prompt_tokens_details"]]:
            least = most = priced[0]["total_tokens"] - priced[0]["prompt_tokens_details"]["cached_tokens"]
        else:
            least, most = REPLY_TOKENS if shown else 0, len(prompt) + REPLY_TOKENS
        self._bill.least += least
        self._bill.most += most

    async def _ask(self, url: str, id: str, body: object) -> dict[str, Any]:
        timeout_s = self._rng.choice([ATTEMPT_S, self._rng.uniform(0.01, 0.5)])
        headers = {"Authorization": f"Bearer {self._key}", "Idempotency-Key": id}
        with contextlib.suppress(*NETWORK_ERRORS, ValueError):
            async with (
                asyncio.timeout(timeout_s),
                self._session.post(f"{url}/v1/completions", json=body, headers=headers) as response,
            ):
                return read_object(await response.read())
        return {}

    async def _read(self, url: str, admin_key: str) -> int:
        headers = {"Authorization": f"Bearer {admin_key}"}
        async with (
            asyncio.timeout(ATTEMPT_S),
            self._session.get(f"{url}/v1/accounts", headers=headers) as got,
        ):
            accounts = read_object(await got.read())["accounts"]
        return sum(each["tokens"] for each in accounts if each["name"] == ACCOUNT)
