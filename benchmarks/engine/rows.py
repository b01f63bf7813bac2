"""What a row costs an engine, on real sockets, and how long a reply's row stays in it.

    taskset -c 0-7 python -m benchmarks.engine.rows --layers 12 --chats 167 --rule mirrored=false

Two real engines mirror each other, each on its own core. Each layer has a stand-in dispatcher, which computes
the experts itself, answers on a tick of 1 ms, and gives its verdicts later. The defaults are an engine's
share of `fifth.toml`, with its conversations' lengths. Every reply is compared with the reference.
"""

import argparse
import asyncio
import gc
import heapq
import itertools
import json
import multiprocessing
import os
import random
import socket
import tempfile
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import uvloop

from shoal.deploy.local import plan_cluster
from shoal.engine import service
from shoal.engine.rules import Rules
from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.work import SUMS, Work, encode_work, read_rows
from shoal.model.toy import make_toy
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.process.role import ROW_GC_THRESHOLDS
from shoal.reference import Reference
from shoal.system.cores import core_numbers, pin_to
from shoal.wire import peers
from shoal.wire.chat_messages import FromEngine, Load, Start, Token, Watch
from shoal.wire.cluster_map import Cell, ClusterMap, Process
from shoal.wire.row_messages import (
    Attach,
    CellHealth,
    ExpertOutput,
    Health,
    Priority,
    Rows,
    ToDispatcher,
    Verdict,
)

ENGINES, HOST, SECURITY = 2, "127.0.0.1", peers.Security(b"benchmark")
HIDDEN, TEMPERATURE, WARM_UP_S = 64, 0.7, 10.0
OPEN_WINDOW = {"least_believed": 1.0, "full_slowdown": 10.0}  # The histories must be read in the warm-up.
PROMPT_TOKENS, REPLY_TOKENS, HISTORY_TOKENS = (16, 60), (50, 160), 450
TICK_S, REPLY_S, SPREAD_S, PROMPT_S, CHECK_S, VERDICTS_EVERY = 0.001, 0.011, 0.003, 0.04, 0.4, 40


class Dispatcher:
    def __init__(self, model, layer):
        self._layer, self._floor = layer, model.manifest.floors[layer]
        self._slices = tuple(Slice.load(model.path(info.hash)) for info in model.manifest.slices[layer])
        self._links, self._answers, self._verdicts, self._serial = [], [], [], itertools.count()
        self._ticks = random.randrange(VERDICTS_EVERY)

    def on_message(self, link, message):
        if isinstance(message, Attach):
            self._links.append(link)
        elif isinstance(message, Rows):
            now = time.monotonic()
            work = Work(self._floor, SUMS, read_rows(message.rows, HIDDEN))
            answer = ExpertOutput(message.bundle, False, compute(self._slices, encode_work(work))[0])
            due = now + (REPLY_S if message.priority == Priority.REPLY else PROMPT_S)
            due += random.expovariate(1 / SPREAD_S)
            heapq.heappush(self._answers, (due, next(self._serial), link, answer))
            heapq.heappush(
                self._verdicts, (due + CHECK_S, next(self._serial), link, Verdict(message.bundle, True))
            )

    def tick(self, now):
        self._ticks += 1
        for queue in [self._answers] + [self._verdicts] * (self._ticks % VERDICTS_EVERY == 0):
            while queue and queue[0][0] <= now:
                _, _, link, message = heapq.heappop(queue)
                link.send(message)
        for link in self._links if self._ticks % 150 == 0 else ():
            link.send(Health([CellHealth(self._layer, 1, REPLY_S, 2 * REPLY_S, 12_900, 0.0, 0.4)]))


async def dispatch(model, cluster, layers):
    dispatchers = [Dispatcher(model, layer) for layer in layers]
    for layer, each in zip(layers, dispatchers, strict=True):
        await peers.serve(HOST, cluster.dispatchers[layer].port, SECURITY, ToDispatcher, each.on_message)
    while True:
        for each in dispatchers:  # By turns, since real ones don't tick together.
            time.sleep(max(TICK_S / len(dispatchers) - 1e-4, 0))
            each.tick(time.monotonic())
            await asyncio.sleep(0)


async def engine(model, cluster, index, settings, rules, counters):
    pin_to(core_numbers()[index])
    gc.freeze()
    gc.set_threshold(*ROW_GC_THRESHOLDS)
    readers, tasks, me = [], [], cluster.engines[index]
    role = SimpleNamespace(
        name=me.name,
        index=0,
        peer_port=me.port,
        security=SECURITY,
        settings=settings,
        library=SimpleNamespace(model=lambda version: model),
        load_versions=lambda load: tasks.append(asyncio.create_task(load(model.version))),
        follow_map=lambda follow: follow(cluster),
        report_metrics=readers.append,
    )
    serving = asyncio.create_task(service.main(role, rules))
    while not serving.done():
        await asyncio.sleep(1)
        metrics, times = readers[0](), psutil.Process().cpu_times()
        counters.put((index, metrics | {"at": time.monotonic(), "user": times.user, "system": times.system}))
    serving.result()


class Front:
    """Keeps so many chats open at one engine."""

    def __init__(self, model, cluster, index, chats):
        self.replies, self._open, self._streams = [], {}, itertools.count()
        self._model, self._chats, self._mirror = model, chats, cluster.engines[index - 1].name
        self._lengths = random.Random(cluster.engines[0].port)  # Both engines get the same.
        port = cluster.engines[index].port
        self._dialer = peers.Dialer(
            HOST, port, SECURITY, FromEngine, self._hear, lambda link: link.send(Watch())
        )

    def _begin(self, link, history, reply_tokens):
        prompt = history + random.choices(range(200), k=self._lengths.randint(*PROMPT_TOKENS))
        asked = self._model.version, prompt, random.randrange(1000), TEMPERATURE, 1.0, reply_tokens
        start = Start(next(self._streams), random.randbytes(8), "", *asked, [], FIRST_DIGEST, self._mirror)
        self._open[start.stream] = start, [], []
        link.send(start)

    def _hear(self, link, message):
        if isinstance(message, Load) and message.context:
            for _ in range(self._chats):  # Each is somewhere in its conversation.
                history = random.choices(range(200), k=self._lengths.randrange(HISTORY_TOKENS))
                left = self._lengths.randint(2, REPLY_TOKENS[1])
                asyncio.get_running_loop().call_later(
                    random.uniform(0.5, 1), self._begin, link, history, left
                )
            self._chats = 0
        elif isinstance(message, Token):
            start, tokens, times = self._open[message.stream]
            tokens.append(message)
            times.append(time.monotonic())
            if len(tokens) == start.max_tokens:
                self.replies.append(self._open.pop(message.stream))
                history = start.prompt + [token.token for token in tokens]
                self._begin(
                    link, history * (len(history) < HISTORY_TOKENS), self._lengths.randint(*REPLY_TOKENS)
                )

    def all_replies(self):
        return [reply for reply in self.replies + list(self._open.values()) if reply[1]]


async def chat(model, cluster, options):
    fronts = [Front(model, cluster, index, options.chats) for index in range(ENGINES)]
    await asyncio.sleep(WARM_UP_S + options.seconds)
    return [reply for front in fronts for reply in front.all_replies()]


def free_processes(kind, count):
    return [Process(f"{kind}-{index}", f"c{index}", HOST, reserve_port()) for index in range(count)]


def reserve_port():
    """Its socket stays bound, so that the port is given to no one else."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((HOST, 0))
    port = holder.getsockname()[1]
    holder.detach()
    return port


def run(main, *arguments):
    random.seed()
    uvloop.run(main(*arguments))


def check(model, replies):
    reference = Reference(model, partial(NativeTrunk, build=BEST_BUILD), compute)
    for start, heard, _ in replies:
        tokens = [token.token for token in heard]
        right, digests = reference.replay(start.prompt, tokens, start.seed, TEMPERATURE, 1.0)
        assert (tokens, heard[-1].digest) == (right, digests[-1])


def report(samples, replies, layers):
    spans = [[each for at, each in samples if at == index][round(WARM_UP_S) :] for index in range(ENGINES)]

    def grown(name):
        return sum(span[-1].get(name, np.nan) - span[0].get(name, np.nan) for span in spans)

    rows, bundles = grown("work_tokens_total") * layers, grown("layer_jobs_total")
    gaps_s = np.concatenate([np.diff(times) for _, _, times in replies])
    print(
        f"{1e6 * (grown('user') + grown('system')) / rows:.1f} µs a row, {1e6 * grown('system') / rows:.1f}",
        f"in the kernel; {rows / grown('at'):,.0f} rows/s an engine;",
        f"a layer {1e3 * np.median(gaps_s) / layers:.2f} ms,",
        f"away {1e3 * grown('layer_away_seconds_total') / bundles:.2f},",
        f"inside {1e3 * grown('layer_inside_seconds_total') / bundles:.2f}",
    )


def main(options, folder):
    model = make_toy(folder / "toy", layers=options.layers, experts=256, top_k=8, hidden=HIDDEN)
    engines, dispatchers = free_processes("engine", ENGINES), free_processes("dispatcher", options.layers)
    cells = [Cell(layer, (process.name,)) for layer, process in enumerate(dispatchers)]
    cluster = ClusterMap(1, 1, "", [], engines, dispatchers, cells, [model.version], model.version)
    changes = {name: json.loads(value) for name, value in (rule.split("=") for rule in options.rule)}
    rules = Rules(**OPEN_WINDOW | changes)
    context, others = multiprocessing.get_context("fork"), core_numbers()[ENGINES:]
    counters, (settings,) = context.Queue(), plan_cluster(folder, [{"engines": 1}])
    works = [(engine, model, cluster, index, settings, rules, counters) for index in range(ENGINES)]
    works += [(dispatch, model, cluster, range(at, options.layers, len(others))) for at in range(len(others))]
    processes = [context.Process(target=run, args=work, daemon=True) for work in works if work[-1]]
    for process in processes[:ENGINES]:
        process.start()
    print("engines:", *(process.pid for process in processes[:ENGINES]), flush=True)
    os.sched_setaffinity(0, others)
    for process in processes[ENGINES:]:
        process.start()
    replies = uvloop.run(chat(model, cluster, options))
    samples = [counters.get() for _ in range(counters.qsize())]
    for process in processes:
        process.kill()
    check(model, replies)
    report(samples, replies, options.layers)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--chats", type=int, default=140, help="at each engine")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=VALUE")
    with tempfile.TemporaryDirectory() as name:
        main(parser.parse_args(), Path(name))
