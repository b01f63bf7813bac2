"""What a real worker gains by sending each row's sum while it computes the next.

    python -m benchmarks.worker.row_by_row [--cores 4] [--device cuda]

The worker's own line and host answer full-size calls over loopback, with their owner's limit on the uplink.
Whole calls and calls by rows take turns. Rows share no expert, unless --experts is small.
"""

import asyncio
import contextlib
import itertools
import statistics
import time
from types import SimpleNamespace

import aiohttp
import click
import numpy as np
import uvloop

from shoal.model.experts.work import SUMS, encode_work
from shoal.wire import frames, messages, sockets
from shoal.wire.credentials import Credentials
from shoal.worker.backend import choose_backend
from shoal.worker.gpu_choice import RACE_SHAPE
from shoal.worker.line import Line
from shoal.worker.machine import Machine, Uplink
from shoal.worker.receipts import Receipts
from tests.model.expert_cases import random_slices, random_work

HASH, TICKET = "0" * 64, bytes(frames.TICKET_BYTES)


class Caller:
    def __init__(self, connection):
        self._connection, self._ids, self._results = connection, itertools.count(), asyncio.Queue()
        for message in messages.Welcome(5, 30), messages.Leases([(1, HASH)]):
            connection.send(messages.encode(message))

    def on_frame(self, frame):
        if frame[0] == frames.RESULT:
            self._results.put_nowait(time.perf_counter())

    def on_close(self):
        pass

    async def time_s(self, work, flags):
        began = time.perf_counter()
        self._connection.send(
            frames.pack_call(next(self._ids), flags, TICKET, frames.pack_lease_ids([1]), work)
        )
        return await self._results.get() - began


def works(rng, held, rows, picks):
    """Each has the next experts, so that no cache holds their weights."""
    experts = itertools.cycle(range(len(held.down_scales)))
    while True:
        work = random_work(rng, (held,), rows, picks)
        each = [row._replace(picks=[(next(experts), gate) for _, gate in row.picks]) for row in work.rows]
        yield encode_work(work._replace(wants=SUMS, rows=each))


async def compare(compute, held, up_mbit, rows, picks, repeats):
    callers = []
    server = await sockets.serve(
        "127.0.0.1", 0, None, lambda link, *_: callers.append(Caller(link)) or callers[0]
    )
    cache, took_s = SimpleNamespace(slices={HASH: held}), {0: [], frames.ROW_BY_ROW: []}
    async with aiohttp.ClientSession() as session:
        with contextlib.closing(Machine([], session, cache, compute, Uplink(up_mbit * 1e6 / 8))) as machine:
            line = Line(machine, Receipts(), print)
            link = await machine.dial(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}", line)
            line.open(link, Credentials(HASH).hello(0, messages.Holdings([])), print)
            turns = itertools.islice(itertools.cycle(took_s), 2 * repeats)
            for flags, work in zip(turns, works(np.random.default_rng(1), held, rows, picks), strict=False):
                took_s[flags].append(await callers[0].time_s(work, flags))
            line.close()
    server.close()
    whole, by_rows = (1000 * statistics.median(each) for each in took_s.values())
    print(f"{rows} rows of {picks} at {up_mbit} Mbit/s: whole {whole:.1f} ms, row by row {by_rows:.1f} ms")


@click.command(help=__doc__)
@click.option("--cores", default=4)
@click.option("--device", default="cpu")
@click.option("--experts", default=32)
@click.option("--repeats", default=30)
def main(cores, device, experts, repeats):
    (held,) = random_slices(np.random.default_rng(0), *RACE_SHAPE, 1, experts)
    compute = choose_backend(device, cores, 0)
    for up_mbit, rows, picks in (100, 4, 8), (100, 4, 2), (100, 2, 2), (20, 4, 8), (20, 2, 2):
        uvloop.run(compare(compute, held, up_mbit, rows, picks, repeats))


if __name__ == "__main__":
    main()
