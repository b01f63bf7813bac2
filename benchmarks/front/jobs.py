"""What jobs cost three fronts on MongoDB, small and large, and how soon another front goes on with one.

python -m benchmarks.front.jobs
"""

import asyncio
import contextlib
import io
import json
import os
import time

import aiohttp

from benchmarks.front.three_fronts import child, three_fronts
from shoal.front.jobs.lines import MAX_FILE_BYTES, MAX_LINES

JOBS, TOKENS, LINES = 100, 40, 1000
MOST_PAUSE_S, MOST_TAKEOVER_S = 0.5, 10.0
OPEN = ("queued", "in_progress", "cancelling")


class Bench:
    def __init__(self, http, coordinators):
        self.http, self.urls = http, [each.url for each in coordinators]
        self.fronts = [child(each, "shoal.front") for each in coordinators]

    async def call(self, method, path, front=0, **body):
        async with self.http.request(method, f"{self.urls[front]}/v1/{path}", **body) as response:
            assert response.ok, await response.text()
            return await (response.json() if response.content_type == "application/json" else response.read())

    async def create(self, tokens, **more):
        body = {"input": "the deep sea", "max_output_tokens": tokens, "background": True} | more
        return await self.call("POST", "responses", json=body)

    async def ended(self, path, front=0):
        while (found := await self.call("GET", path, front))["status"] in OPEN:
            await asyncio.sleep(0.2)
        return found

    async def submit(self, content):
        form = aiohttp.FormData({"purpose": "batch"})
        form.add_field("file", io.BytesIO(content), filename="requests.jsonl")
        file = await self.call("POST", "files", data=form)
        order = {"input_file_id": file["id"], "endpoint": "/v1/responses"}
        return "batches/" + (await self.call("POST", "batches", json=order))["id"]

    def cpu_s(self):
        return sum(sum(front.cpu_times()[:2]) for front in self.fronts)

    @contextlib.asynccontextmanager
    async def timed(self, what, count=1):
        async def probe():
            while True:
                sent_s = time.monotonic()
                async with self.http.get(f"{self.urls[0]}/healthz"):
                    pauses_s.append(time.monotonic() - sent_s)
                await asyncio.sleep(0.05)

        pauses_s, began_s, cpu_s = [0.0], time.monotonic(), self.cpu_s()
        probing = asyncio.create_task(probe())
        yield
        probing.cancel()
        each_ms, cpu_ms = 1000 * (time.monotonic() - began_s) / count, 1000 * (self.cpu_s() - cpu_s) / count
        print(
            f"{what:<48} {each_ms:8.1f} ms, fronts' CPU {cpu_ms:8.1f} ms, worst pause {max(pauses_s):.2f} s"
        )
        assert max(pauses_s) < MOST_PAUSE_S


def lines(count, **more):
    body = {"input": "the deep sea", "max_output_tokens": 1} | more
    return "".join(json.dumps({"custom_id": str(at), "body": body}) + "\n" for at in range(count)).encode()


async def responses(bench):
    for what, more in ("short", {}), ("1 MB", {"user": "x" * 1_000_000}):
        async with bench.timed(f"accept a {what} job", 20):
            ids = [(await bench.create(5000, **more))["id"] for _ in range(20)]
        for method, action in ("GET", ""), ("POST", "/cancel"), ("DELETE", ""):
            async with bench.timed(f"  {method} {action}", len(ids)):
                for id in ids:
                    await bench.call(method, f"responses/{id}{action}", 1)

    async def play(number, **more):
        await asyncio.sleep(number / 10)
        return await bench.create(TOKENS, **more)

    for what, more in ("ordinary streams", {"background": False}), ("streamed jobs", {}):
        async with bench.timed(f"{JOBS} {what} of {TOKENS} tokens, each", JOBS):
            await asyncio.gather(*(play(number, stream=True, **more) for number in range(JOBS)))
    async with bench.timed(f"{JOBS} jobs with no client, each", JOBS):
        await bench.ended("responses/" + (await asyncio.gather(*map(play, range(JOBS))))[-1]["id"])


async def batches(bench):
    async with bench.timed(f"a batch of {LINES} lines of one token, each", LINES):
        assert (await bench.ended(await bench.submit(lines(LINES))))["request_counts"]["completed"] == LINES
    largest = lines(MAX_LINES, user="x" * (MAX_FILE_BYTES // MAX_LINES - 100))
    async with bench.timed("upload and start the largest batch"):
        path = await bench.submit(largest)
    async with bench.timed("  cancel it"):
        await bench.call("POST", f"{path}/cancel", 1)
        batch = await bench.ended(path)
    async with bench.timed("  download its file"):
        assert await bench.call("GET", f"files/{batch['input_file_id']}/content") == largest
    async with bench.timed("  delete that"):
        await bench.call("DELETE", f"files/{batch['input_file_id']}")


async def takeover(bench):
    job, began_s = await bench.create(6), time.monotonic()
    bench.fronts[0].suspend()
    assert (await bench.ended(f"responses/{job['id']}", 1))["usage"]
    print(f"a job of six tokens ends {time.monotonic() - began_s:.1f} s after its front is paused")
    assert time.monotonic() - began_s < MOST_TAKEOVER_S


async def main():
    os.environ.update(FRONT_ENGINE_RELAYS="1", FRONT_ENGINE_GAP_S="0.25")
    connector = aiohttp.TCPConnector(limit=0)
    async with three_fronts(tls=False) as coordinators, aiohttp.ClientSession(connector=connector) as http:
        await asyncio.sleep(5)
        for part in responses, batches, takeover:
            await part(Bench(http, coordinators))


if __name__ == "__main__":
    asyncio.run(main())
