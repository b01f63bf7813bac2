"""How soon a 429 comes when far more requests arrive at once than the engines have room for.

    python -m benchmarks.front.surge

Each request has a connection and an id of its own. The client is bare, so that the time is the front's.

One run on a busy AMD EPYC VM, with 3,000 requests and room for 270: a 429 takes 0.16 s at the median and 0.32
s at p99, and costs a front 0.4 ms.
"""

import asyncio
import os
import time
import uuid

import msgspec
import numpy as np
import uvloop

from benchmarks.front.three_fronts import child, three_fronts

REQUESTS = 3000
ROOM = 30  # At each engine, for each front.
SETTLE_S = 2.0


def request(index: int) -> bytes:
    messages = [{"role": "user", "content": f"chat {index}" + " the" * 40}]
    body = msgspec.json.encode({"messages": messages, "max_tokens": 100, "stream": True})
    head = f"POST /v1/chat/completions HTTP/1.1\r\nHost: shoal\r\nIdempotency-Key: {uuid.uuid4().hex}\r\n"
    return f"{head}Content-Length: {len(body)}\r\nConnection: close\r\n\r\n".encode() + body


async def ask(port: int, data: bytes, writers: list[asyncio.StreamWriter]) -> tuple[int, float]:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writers.append(writer)
    writer.write(data)
    sent_s = time.monotonic()
    return int((await reader.readline()).split()[1]), time.monotonic() - sent_s


async def main() -> None:
    os.environ["FRONT_ENGINE_ROOM"] = str(ROOM)
    async with three_fronts(tls=False) as coordinators:
        fronts, ports = (
            [child(each, "shoal.front") for each in coordinators],
            [each.settings.port for each in coordinators],
        )
        writers: list[asyncio.StreamWriter] = []
        for name in "first surge", "second surge":
            await asyncio.sleep(SETTLE_S)
            cpu_s = -sum(sum(front.cpu_times()[:2]) for front in fronts)
            asks = [ask(ports[index % 3], request(index), writers) for index in range(REQUESTS)]
            answers = await asyncio.gather(*asks)
            cpu_s += sum(sum(front.cpu_times()[:2]) for front in fronts)
            print(f"{name}: fronts' CPU {cpu_s / REQUESTS * 1e6:.0f} us a request")
            for status in sorted({status for status, _ in answers}):
                waits_ms = [1000 * wait_s for each, wait_s in answers if each == status]
                median, p99 = np.quantile(waits_ms, [0.5, 0.99])
                print(f"  {len(waits_ms)} got {status}: median {median:.0f} ms, p99 {p99:.0f} ms")
        for writer in writers:
            writer.close()


if __name__ == "__main__":
    uvloop.run(main())
