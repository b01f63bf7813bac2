"""A tab as the only holder of a real-size slice: its memory, a reload, and the time of one expert.

    python -m benchmarks.worker.browser [--model FOLDER]

Memory is the proportional set size of all of Chromium's processes, sampled five times a second.

Three runs with a slice of 705 MB, on a fully loaded AMD EPYC VM: lending adds 765 to 814 MB. It serves 8 to
14 s after the tap, and 4.6 s after a reload. An expert takes 4.4 to 8.2 ms for one row, and 1.8 to 2.9 ms for
each of eight. The page is src/shoal/front/web/join/, and this needs `chromium` on PATH.
"""

import asyncio
import contextlib
import json
import re
import sys
import time
from pathlib import Path

import psutil

from benchmarks.worker.real_size import real_size_cluster
from tests.browser.phone import browser_processes, join, open_phone, shows
from tests.clusters import Cluster, chat, chat_body, status_when

LIMIT_MB = 1000  # Above the browser with the page open and not yet started.
SAMPLE_S = 0.2

# The page's own modules on its stored slice. The experts take turns, so no weights are in a cache.
TIME_EXPERTS = """async () => {
  const { Kernels, aligned } = await import("/web/join/kernels.js");
  const kernels = await Kernels.load();
  const folder = await (await navigator.storage.getDirectory()).getDirectoryHandle("slices");
  const file = await (await folder.values().next()).value.getFile();
  const address = kernels.firstAddress;
  kernels.bytes(address, file.size).set(await file.bytes());
  const slice = kernels.describe(address, file.size);
  const [, experts, hidden] = slice.shape;
  const work = (rows, expert) => {
    const of = (Type, ...values) => [...new Uint8Array(Type.from(values).buffer)];
    const values = crypto.getRandomValues(new Uint8Array(hidden));
    const picks = [...of(Int16Array, 1, expert), ...of(Float32Array, 1)];
    const row = [...of(Float32Array, 1 / 64), ...values, ...picks];
    const [floor, wants] = [-16, 3];
    return Uint8Array.from([...of(Int16Array, rows, rows, floor, wants), ...Array(rows).fill(row).flat()]);
  };
  return [1, 8].map((rows) => {
    const times = Array.from({ length: 64 }, (_, turn) => {
      const [call, start] = [work(rows, turn % experts), performance.now()];
      if (!kernels.compute([slice], call, aligned(address + file.size))) throw new Error("malformed work");
      return (performance.now() - start) / rows;
    });
    return Math.round(10 * times.sort((a, b) => a - b)[32]) / 10;
  });
}"""


def memory_mb(profile: Path) -> int:
    total = 0
    for process in browser_processes(profile):
        with contextlib.suppress(psutil.Error):
            total += process.memory_full_info().pss
    return round(total / 1e6)


@contextlib.asynccontextmanager
async def measure(profile: Path, name: str, figures: dict):
    samples, start = [], time.monotonic()

    async def sample() -> None:
        while True:
            samples.append(await asyncio.to_thread(memory_mb, profile))
            await asyncio.sleep(SAMPLE_S)

    sampling = asyncio.create_task(sample())
    yield
    sampling.cancel()
    seconds, end_mb = round(time.monotonic() - start, 1), memory_mb(profile)
    figures[name] = {"seconds": seconds, "peak_mb": max([*samples, end_mb]), "end_mb": end_mb}


async def ask(cluster: Cluster, seed: int) -> bool:
    await status_when(cluster.url, lambda status: not status["uncovered_slices"], ready=True)
    expected = await asyncio.to_thread(cluster.expected, chat_body(seed))
    return await chat(cluster.url, chat_body(seed)) == expected


async def play(cluster: Cluster, profile: Path) -> dict:
    phases, downloads, equal = {}, [], []
    async with open_phone(profile) as phone:
        phone.on("request", lambda request: downloads.extend(re.findall(r"/[0-9a-f]{64}$", request.url)))
        await phone.pages[0].goto(f"{cluster.url}/join")
        await asyncio.sleep(2)
        empty_mb = memory_mb(profile)
        async with measure(profile, "join", phases):
            page = await join(phone, cluster.url)
            await phone.pages[0].close()
            await shows(page, "#state", "Serving")
        async with measure(profile, "chat", phases):
            equal.append(await ask(cluster, 1))
            await shows(page, "#credit", re.compile("[1-9]"))
        downloads.clear()
        async with measure(profile, "reload", phases):
            await page.reload()
            await shows(page, "#state", "Serving")
        equal.append(await ask(cluster, 2))
        await page.tap("#stop")
        await shows(page, "#state", "Stopped")
        one, batched = await page.evaluate(TIME_EXPERTS)
        return {
            "equal_to_reference": equal,
            "downloads_after_reload": len(downloads),
            "credit": await page.inner_text("#total"),
            "empty_mb": empty_mb,
            **phases,
            "most_added_mb": max(phase["peak_mb"] for phase in phases.values()) - empty_mb,
            "expert_ms": one,
            "expert_ms_a_row_of_8": batched,
        }


def main() -> None:
    with real_size_cluster(__doc__, workers=0) as cluster:
        figures = asyncio.run(play(cluster, cluster.folder / "profile"))
    print(json.dumps(figures, indent=2))
    right = all(figures["equal_to_reference"]) and not figures["downloads_after_reload"]
    sys.exit(not right or figures["most_added_mb"] > LIMIT_MB)


if __name__ == "__main__":
    main()
