"""What a row costs the GPU backend's host, at DeepSeek-V3's width. It needs no GPU, since its device is idle.

    taskset -c 0-1 python -m benchmarks.model.gpu_host

Two threads run batches of ten engines' rows, as the trunk's process does. No launch or copy of a real GPU
is counted, and the known row is compared but not judged.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec

from benchmarks.model.gpu_trunk import SHAPE
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.gpu.backend import GpuBackend
from shoal.model.trunk.gpu.device import LANES, Device
from shoal.model.trunk.gpu.known_rows import KnownRows
from tests.model.gpu import cases

ENGINES, CONTEXT, ROWS_IN_FLIGHT, SECONDS = 10, 1300, 4096, 3.0
LOADS = (7, 1), (31, 1), (127, 1), (3, 32)  # A batch's orders, and each one's rows.


class Idle(Device):
    def start(self, key, work):
        return lambda: None


class Unjudged(bytes):
    def __ne__(self, other):
        return super().__ne__(other) and False


def measure(gpu: GpuBackend, shape, orders: int, rows: int) -> str:
    engines = [cases.client_of(gpu, shape) for _ in range(ENGINES)]
    prompts = [cases.chat(trunk, shape, "shared", CONTEXT, rows).pages for trunk in engines]
    each = []
    for trunk, pages in itertools.islice(
        itertools.cycle(zip(engines, prompts, strict=True)), ROWS_IN_FLIGHT // rows
    ):
        cache = trunk.new_cache()
        cache.pages.extend([*pages[:-1], trunk.pool.copy(pages[-1])])
        each.append(
            cases.orders_for(trunk, 1, taken := cases.take_slots(trunk, shape, "", [(cache, CONTEXT, rows)]))
        )
        trunk.arena.expert_output[taken[0][0] :][:rows] = 1
    batches = [b"".join(each[at : at + orders]) for at in range(0, len(each) - orders, orders)]
    for batch in batches:
        gpu.run(batch)

    def run(lane: int) -> int:
        for done, batch in enumerate(itertools.cycle(batches[lane::LANES])):
            if time.monotonic() > began + SECONDS:
                return done * orders * rows
            gpu.run(batch)

    began, cpu_s = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(LANES) as threads:
        done = sum(threads.map(run, range(LANES)))
    cpu_s = time.process_time() - cpu_s
    for trunk in engines:
        gpu.detach(trunk.number)
    return f"{done / SECONDS:,.0f} rows/s, {1e6 * cpu_s / done:.1f} µs of CPU a row"


if __name__ == "__main__":
    shape = msgspec.structs.replace(SHAPE, dense_layers=0, draft_layers=0, vocab=256, context=2048)
    trunk = cases.random_trunk("host", shape, fastest_kernels)
    known = KnownRows(trunk)
    next_row = known.next_row
    known.next_row = lambda stage: ((row := next_row(stage))[0], Unjudged(row[1]))
    gpu = GpuBackend(Idle(), trunk, known, 10**9)
    for orders, rows in LOADS:
        print(f"{orders} orders of {rows} rows: {measure(gpu, shape, orders, rows)}", flush=True)
