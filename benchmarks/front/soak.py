"""100,000 chats through one front must leave its memory level, and never pause it for over 0.2 s.

    python -m benchmarks.front.soak

About 1,500 TLS streams are open at once, before `benchmarks.front.paced_engine`. Half have an id. A fifth
hang up, and a tenth meet their deadline. A pause is the time that `/healthz` takes, which another process
asks every 20 ms. Memory is level if it grows by under 1 KiB a chat after the first fifth: a front remembers
each prompt's engine for ten minutes. journal/front-cost.md has the figures.
"""

import asyncio
import http.client
import multiprocessing
import random
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import aiohttp

from benchmarks.front.cost import add_key
from benchmarks.front.paced_engine import GAP_S, SHORT_TOKENS
from benchmarks.front.three_fronts import child, three_fronts
from shoal.wire.tls import client_context

CHATS, OPEN = 100_000, 1500
MOST_KIB_A_CHAT, LONGEST_PAUSE_S = 1.0, 0.2


def probe(port: int, ca: Path, longest_s: "Synchronized[float]") -> None:
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=client_context(ca))
    connection.connect()
    while True:
        began_s = time.monotonic()
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        longest_s.value = max(longest_s.value, time.monotonic() - began_s)
        time.sleep(0.02)


async def chat(session: aiohttp.ClientSession, url: str, number: int) -> str:
    ending = random.choices(["completed", "hung up", "deadline"], [7, 2, 1])[0]
    headers = {"Idempotency-Key": uuid.uuid4().hex} if number % 2 else {}
    headers |= {"X-Deadline-Seconds": str(4 * GAP_S)} if ending == "deadline" else {}
    messages = [{"role": "user", "content": f"chat {number}"}]
    body = {"messages": messages, "max_tokens": SHORT_TOKENS + 1, "stream": True}
    async with session.post(url, json=body, headers=headers) as response:
        if response.status == 429:
            await asyncio.sleep(float(response.headers["Retry-After"]))
            return "refused"
        if ending == "hung up":
            await response.content.readuntil(b'" the"')
            response.close()
        else:
            text = await response.read()
            assert (b"[DONE]" if ending == "completed" else b'"deadline"') in text, text
    return ending


async def main() -> None:
    async with three_fronts(tls=True, count=1, api_keys=True) as [coordinator]:
        front, ca = child(coordinator, "shoal.front"), coordinator.settings.ca_file
        endings, sizes_mib = Counter[str](), list[int]()
        url = f"{coordinator.url}/v1/chat/completions"
        spawn = multiprocessing.get_context("spawn")
        longest_s = spawn.Value("d")
        prober = spawn.Process(target=probe, args=(coordinator.settings.port, ca, longest_s), daemon=True)
        prober.start()

        async def converse(session: aiohttp.ClientSession, numbers: Iterator[int]) -> None:
            await asyncio.sleep(random.uniform(0, 20))
            for number in numbers:
                while (ending := await chat(session, url, number)) == "refused":
                    endings[ending] += 1
                endings[ending] += 1
                if (number + 1) % (CHATS // 10) == 0:
                    sizes_mib.append(front.memory_info().rss >> 20)
                    print(f"{number + 1}: {sizes_mib[-1]} MiB, {longest_s.value:.3f} s", flush=True)

        connector = aiohttp.TCPConnector(limit=0, ssl=client_context(ca))
        async with aiohttp.ClientSession(connector=connector) as session:
            await add_key(session, coordinator)
            numbers = iter(range(CHATS))
            await asyncio.gather(*(converse(session, numbers) for _ in range(OPEN)))
        assert prober.is_alive()
        prober.kill()
    growth_kib = (max(sizes_mib) - sizes_mib[1]) * 1024 / (0.8 * CHATS)
    print(dict(endings))
    print(f"{growth_kib:.2f} KiB a chat; the longest pause was {longest_s.value:.3f} s")
    assert growth_kib < MOST_KIB_A_CHAT and longest_s.value <= LONGEST_PAUSE_S


if __name__ == "__main__":
    asyncio.run(main())
