"""Users who come only for one fault: a herd, or those whose long prompts meet a rolling restart."""

import asyncio
import itertools
from collections.abc import Coroutine

from checks.clients import Clients, crowd_content

HERD_S, HERD_DEADLINE_S = 3.0, 12
LONG_WORDS, LONG_DEADLINE_S, LONG_TRIES, AGAIN_S = 1500, 100, 30, 1.0


class SurgeClients(Clients):
    async def run_herd(self, url: str, chats: int) -> None:
        async def ask(number: int) -> None:
            await asyncio.sleep(HERD_S * number / chats)
            await self._ask(next(self._ids), crowd_content(number), "herd", url, HERD_DEADLINE_S)

        await self._watching([ask(number) for number in range(chats)])

    async def run_long_prompts(self, enough: asyncio.Event) -> None:
        """Each front has one to read at all times. One that is turned away goes to the next front."""

        async def keep_asking(first: int) -> None:
            while not enough.is_set():
                request, content = next(self._ids), self._prompts.short(LONG_WORDS) | {"max_tokens": 16}
                for url in itertools.islice(itertools.cycle(self._urls), first, first + LONG_TRIES):
                    if (await self._ask(request, content, "long", url, LONG_DEADLINE_S)).status == 200:
                        break
                    await asyncio.sleep(AGAIN_S)

        await self._watching([keep_asking(first) for first in range(len(self._urls))])

    async def _watching(self, users: list[Coroutine[None, None, None]]) -> None:
        watcher = asyncio.create_task(self._stalls.watch())
        await asyncio.gather(*users)
        watcher.cancel()
