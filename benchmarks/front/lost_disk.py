"""What running replies pay when their coordinator is killed and never returns, and what their copies cost.

    python -m benchmarks.front.lost_disk

Three real coordinators on MongoDB stand before `benchmarks.front.paced_engine`. One front has 600 streams of
50 accounts, each with a token every 0.6 s. The tokens that their clients got are compared with the charges.
journal/copies-of-readings.md has the figures.
"""

import asyncio
import contextlib
import os

import aiohttp

from benchmarks.front.cost import new_key
from benchmarks.front.three_fronts import child, three_fronts
from shoal.config.secrets import admin_key
from shoal.wire.bearer import bearer

STREAMS, ACCOUNTS, GAP_S, PROMPT = 600, 50, 0.6, [5, 6, 7]
WARM_S, MEASURE_S, SETTLING_S = 3.0, 20.0, 25.0
MOST_LOST_S = 0.1


async def main() -> None:
    async def follow(key: str) -> None:
        nonlocal tokens
        body = {"prompt": PROMPT, "max_tokens": 400, "stream": True}
        async with session.post(f"{lost.url}/v1/completions", json=body, headers=bearer(key)) as response:
            opened.release()
            with contextlib.suppress(aiohttp.ClientError):
                async for line in response.content:
                    tokens += b'" the"' in line

    tokens, opened, following = 0, asyncio.Semaphore(0), []
    os.environ.update(FRONT_ENGINE_RELAYS="1", FRONT_ENGINE_GAP_S=str(GAP_S))
    async with (
        three_fronts(tls=False, api_keys=True, fronts=1, engines=1) as coordinators,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), raise_for_status=True) as session,
    ):
        lost, other = coordinators[-1], coordinators[0]
        keys = [await new_key(session, lost, f"payer-{index}") for index in range(ACCOUNTS)]
        for index in range(STREAMS):
            following.append(asyncio.create_task(follow(keys[index % ACCOUNTS])))
            if index >= 25:
                await opened.acquire()
        await asyncio.sleep(WARM_S)
        parts = {
            "its front": [child(lost, "shoal.front")],
            "other fronts": [child(each, "shoal.front") for each in coordinators[:-1]],
            "engines": [child(each, "paced_engine") for each in coordinators],
        }

        def cpu_s() -> list[float]:
            return [sum(sum(each.cpu_times()[:2]) for each in part) for part in parts.values()]

        before = cpu_s()
        await asyncio.sleep(MEASURE_S)
        cores = [round((now - was) / MEASURE_S, 3) for was, now in zip(before, cpu_s(), strict=True)]
        print("cores:", dict(zip(parts, cores, strict=True)))
        lost.kill()
        await asyncio.gather(*following)
        await asyncio.sleep(SETTLING_S)
        async with session.get(f"{other.url}/v1/accounts", headers=bearer(admin_key(other.settings))) as got:
            charged = sum(each["tokens"] for each in (await got.json())["accounts"])
    owed = tokens + STREAMS * len(PROMPT)
    print(f"owed {owed}, charged {charged}")
    assert abs(owed - charged) <= STREAMS / GAP_S * MOST_LOST_S


if __name__ == "__main__":
    asyncio.run(main())
