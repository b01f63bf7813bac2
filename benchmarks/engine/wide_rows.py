"""What a row of DeepSeek-V3's width costs engines and the trunk's process, apart from its backend.

    taskset -c 0-5 python -m benchmarks.engine.wide_rows --chats 250

Real engines mirror each other, each on its own core, and the real trunk's process has two more. Its
backend is the emulated card, with the ASSUMED times of whole-server.toml. Each layer has a stand-in
dispatcher without TLS, so no reply is checked. Replies have a context of about 1,300, most of it shared.
"""

import argparse
import asyncio
import gc
import heapq
import itertools
import multiprocessing
import os
import random
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop

from benchmarks.engine import rows as narrow
from benchmarks.engine.mixed_layers import CARD
from benchmarks.engine.rows import HOST, SECURITY, free_processes, run
from shoal.deploy.local import plan_cluster
from shoal.engine.rules import Rules
from shoal.lab.card.backend import EmulatedCard
from shoal.lab.card.figures import CPU, LATE
from shoal.lab.card.hashed import HashedTrunk
from shoal.model.experts.packing import pack
from shoal.model.toy import make_toy
from shoal.model.toy_trunk import DEEPSEEK_V3 as SHAPE
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.model.trunk.spec import routed_type
from shoal.process import supervisor, trunk_link
from shoal.system.cores import core_numbers
from shoal.trunk.service import main as serve_trunk
from shoal.wire import peers
from shoal.wire.chat_messages import FromEngine, Load, Start, Token, Watch
from shoal.wire.cluster_map import Cell, ClusterMap
from shoal.wire.row_messages import Attach, CellHealth, ExpertOutput, Health, Rows, ToDispatcher, Verdict

PREFIX_TOKENS, REPLY_S, SPREAD_S, CHECK_S = 1280, 0.02, 0.005, 0.4
TRUNK_CORES = 2
ROW_BYTES = routed_type(SHAPE).itemsize


async def trunk(model, cluster, settings, counters, slowdown):
    os.sched_setaffinity(0, core_numbers()[settings.engines :][:TRUNK_CORES])
    card = EmulatedCard(
        HashedTrunk(SHAPE, [], 0), msgspec.structs.replace(CARD, slowdown=slowdown, cache_gb=129)
    )
    gc.freeze()
    readers, library = [], SimpleNamespace(model=lambda version: model)
    role = SimpleNamespace(settings=settings, library=library, map=cluster, report_metrics=readers.append)
    serving = asyncio.create_task(serve_trunk(role, lambda *_: card))
    while not serving.done():
        await asyncio.sleep(1)
        clocks = {"at": time.monotonic(), "cpu_s": time.process_time()}
        counters.put(("trunk", readers[0]() | card.totals | clocks))
    serving.result()


async def dispatch(cluster, layers):
    totals = pack(np.random.default_rng(0).normal(0, 2**20, SHAPE.hidden).astype(np.int64))
    links, answers, serial = {}, [], itertools.count()
    verdicts = {layer: [] for layer in layers}

    def hear(layer, link, message):
        if type(message) is Rows:
            due = time.monotonic() + REPLY_S + random.expovariate(1 / SPREAD_S)
            answer = ExpertOutput(message.bundle, False, totals * (len(message.rows) // ROW_BYTES))
            heapq.heappush(answers, (due, next(serial), link, answer))
            heapq.heappush(
                verdicts[layer], (due + CHECK_S, next(serial), link, Verdict(message.bundle, True))
            )
        elif type(message) is Attach:
            links[link] = layer

    for layer in layers:
        await peers.serve(HOST, cluster.dispatchers[layer].port, SECURITY, ToDispatcher, partial(hear, layer))
    for tick in itertools.count():
        await asyncio.sleep(0.001)
        now = time.monotonic()
        for queue in answers, verdicts[layers[tick % len(layers)]]:
            while queue and queue[0][0] <= now:
                _, _, link, message = heapq.heappop(queue)
                link.send(message)
        for link, layer in links.items() if tick % 80 == 0 else ():
            link.send(Health([CellHealth(layer, 1, REPLY_S, 2 * REPLY_S, 100_000, 0.0, 0.4)]))


async def chat(model, cluster, options):
    prefix, streams, links, heard = random.choices(range(200), k=PREFIX_TOKENS), itertools.count(), {}, set()

    def hear(index, link, message):
        if isinstance(message, Load) and message.context:
            links[index] = link
        elif isinstance(message, Token):
            heard.add(message.stream)

    def begin(index, tokens):
        stream, mirror = next(streams), cluster.engines[index - 1].name
        asked = model.version, [*prefix, stream], stream, narrow.TEMPERATURE, options.top_p, tokens
        links[index].send(Start(stream, random.randbytes(8), "", *asked, [], FIRST_DIGEST, mirror))

    dialers = [
        peers.Dialer(
            HOST, each.port, SECURITY, FromEngine, partial(hear, at), lambda link: link.send(Watch())
        )
        for at, each in enumerate(cluster.engines)
    ]
    while len(links) < len(dialers):
        await asyncio.sleep(0.1)
    for index in links:
        begin(index, 1)
    while len(heard) < len(links):
        await asyncio.sleep(0.1)
    for number in range(len(links) * options.chats):  # Slowly, so that they spread over the layers.
        begin(number % len(links), 60)
        await asyncio.sleep(4 / options.chats)
    await asyncio.sleep(6)
    began = time.monotonic()
    await asyncio.sleep(options.seconds)
    return began


def report(samples, began, engines):
    def grown(name, sources=range(engines)):
        spans = [[each for at, each in samples if at == source and each["at"] > began] for source in sources]
        return sum(span[-1][name] - span[0][name] for span in spans)

    rows, cpu_s = grown("layer_jobs_total"), grown("user") + grown("system")
    batches, batched = (grown(name, ["trunk"]) for name in ("batches_total", "batched_rows_total"))
    trunk_s, card_s, late_s = (grown(name, ["trunk"]) for name in ("cpu_s", CPU, LATE))
    print(
        f"In all: {engines * rows / grown('at'):,.0f} rows/s.",
        f"An engine: {rows / grown('at'):,.0f} rows/s, {1e6 * cpu_s / rows:.0f} µs a row,",
        f"{1e6 * grown('system') / rows:.0f} in the kernel, {cpu_s / grown('at'):.0%} busy.",
        f"A layer: {1e3 * grown('layer_away_seconds_total') / rows:.1f} ms away,",
        f"{1e3 * grown('layer_inside_seconds_total') / rows:.1f} in the engine and the trunk.",
        f"The trunk's process: {1e6 * (trunk_s - card_s) / batches:.0f} µs a batch",
        f"of {batched / batches:.1f} rows, or {1e6 * (trunk_s - card_s) / batched:.0f} µs a row,",
        f"besides the emulated card's {1e6 * card_s / batched:.0f},",
        f"which is {1e6 * late_s / batches:.0f} µs late on its ASSUMED times",
    )


def main(options, folder):
    model, door = make_toy(folder / "toy"), trunk_link.Door()
    model.manifest = SimpleNamespace(**msgspec.structs.asdict(model.manifest) | {"architecture": SHAPE})
    engines, dispatchers = (
        free_processes("engine", options.engines),
        free_processes("dispatcher", SHAPE.layers),
    )
    cells = [Cell(layer, (process.name,)) for layer, process in enumerate(dispatchers)]
    cluster = ClusterMap(1, 1, "", [], engines, dispatchers, cells, [model.version], model.version)
    rules = Rules(**narrow.OPEN_WINDOW, few_chats=10_000, short_prompt_tokens=2000, most_drafts=0)
    context, others = multiprocessing.get_context("fork"), core_numbers()[options.engines + TRUNK_CORES :]
    counters, processes = context.Queue(), []
    (settings,) = plan_cluster(folder, [{"engines": options.engines, "shared_trunk": True, "kv_cache_gb": 8}])

    def start(*work):
        processes.append(context.Process(target=run, args=work, daemon=True))
        processes[-1].start()

    os.environ[trunk_link.VARIABLE] = str(door.of_engines.fileno())
    for index in range(options.engines):
        start(narrow.engine, model, cluster, index, settings, rules, counters)
    os.environ[trunk_link.VARIABLE] = str(door.of_trunk.fileno())
    start(trunk, model, cluster, settings, counters, options.slowdown)
    print("engines and trunk:", *(process.pid for process in processes), flush=True)
    os.sched_setaffinity(0, others)
    for at in range(len(others)):
        start(dispatch, cluster, range(at, SHAPE.layers, len(others)))
    began = uvloop.run(chat(model, cluster, options))
    samples = [counters.get() for _ in range(counters.qsize())]
    for process in processes:
        process.kill()
    report(samples, began, options.engines)


if __name__ == "__main__":
    if not supervisor.ENVIRONMENT.keys() <= os.environ.keys():
        os.execve(sys.executable, sys.orig_argv, os.environ | supervisor.ENVIRONMENT)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--engines", type=int, default=2)
    parser.add_argument("--chats", type=int, default=250, help="at each engine")
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--slowdown", type=float, default=1.0, help="of the card")
    parser.add_argument("--top-p", type=float, default=1.0)
    with tempfile.TemporaryDirectory() as name:
        main(parser.parse_args(), Path(name))
