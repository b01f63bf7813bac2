"""What load reports, gossip and prefix searches cost among 160 engines, 160 fronts and 320 dispatchers.

    python -m benchmarks.growth.reports

One process has a real engine and a real front's links. All the engines that they dial are that one, so each
sends and hears what it would in the whole cluster, on real sockets. Every figure of the load changes in every
report. Bytes are those of the frames. journal/growth.md has the figures.
"""

import asyncio
import os
import random
import resource
import time
from collections import Counter
from functools import partial
from time import monotonic

import msgspec
import uvloop

from benchmarks.growth import size
from shoal.engine.engine import Engine, Incoming
from shoal.engine.rules import TICK_S, Rules
from shoal.front.engines.gossip import Gossip
from shoal.front.engines.links import Engines
from shoal.front.engines.prefix_search import PrefixSearch
from shoal.front.jobs.roster import Roster
from shoal.front.traffic import Traffic
from shoal.text.page_hashes import HASH_BYTES
from shoal.wire import peers
from shoal.wire.chat_messages import Load
from shoal.wire.cluster_map import Cell, ClusterMap, cells_by_id
from shoal.wire.row_messages import Attach, CellHealth, Health

HOST, SECURITY, VERSION = "127.0.0.1", peers.Security(b"token"), 64 * "0"
WARM_S, MEASURE_S = 5.0, 20.0
PROMPT_PAGES = 125  # 8,000 tokens, of which no engine has any. That is the dearest answer.
COUNTS = {"chats": 200, "room": 500, "waiting": 20, "backlog_tokens": 100_000, "work_tokens": 1 << 32}
FLOATS = [f for f in msgspec.structs.fields(Load) if f.type is float and f.name not in ("slowdown", "share")]


def stirred(load: Load) -> Load:
    floats = {field.name: random.random() for field in FLOATS}
    counts = {name: random.randrange(most) for name, most in COUNTS.items()}
    return msgspec.structs.replace(load, **floats, **counts, versions=[VERSION], context={VERSION: 1 << 17})


def count_sent(sent: Counter[str]) -> None:
    def flush(link: peers.Link, flush=peers.Link.flush) -> None:
        for message in link.outbox:
            sent[type(message).__name__] += len(msgspec.msgpack.encode(message)) + 5 / len(link.outbox)
        flush(link)

    peers.Link.flush = flush


async def main() -> None:
    def handle(link: peers.Link, message: Incoming) -> None:
        engine.handle(link, message, monotonic())

    def dial(server: asyncio.Server, on_open) -> peers.Dialer:
        return peers.Dialer(HOST, port_of(server), SECURITY, Incoming, handle, on_open, timeout_s=10)

    def port_of(server: asyncio.Server) -> int:
        return server.sockets[0].getsockname()[1]

    def tell_health(link: peers.Link, attach: Attach, health: Health) -> None:
        link.send(health)
        asyncio.get_running_loop().call_later(2 * TICK_S, tell_health, link, attach, health)

    engine, names = Engine(1 << 20, Rules()), [each.name for each in size.processes("dispatcher")]
    cells = [
        Cell(n % size.LAYERS, (names[n], names[n - 4])) for n in range(size.LAYERS * size.CELLS_PER_LAYER)
    ]
    engine.load = lambda load=engine.load: stirred(load())
    server = await peers.serve(HOST, 0, SECURITY, Incoming, handle, lambda link: engine.on_close(link, 0))
    all_engines = size.processes("engine", port_of(server))
    engine.follow({VERSION}, cells, len(all_engines), monotonic())
    dialers = [dial(server, partial(engine.on_engine, each.name)) for each in all_engines[1:]]
    for name in names:
        own = [
            CellHealth(n, 800, 0.01, 0.01, 9e3)
            for n, cell in cells_by_id(cells).items()
            if name in cell.dispatchers
        ]
        dispatcher = await peers.serve(HOST, 0, SECURITY, Attach, partial(tell_health, health=Health(own)))
        dialers.append(dial(dispatcher, partial(engine.on_dispatcher, name)))

    front, engines, traffic = size.processes("front")[0].name, Engines("", SECURITY), Traffic()
    telling, hearing = Gossip(front, engines), Gossip("another", engines)
    search, searches = PrefixSearch(engines), []
    engines.follow(ClusterMap(1, 1, "", [], all_engines, [], cells, [VERSION], VERSION))
    for _ in range(5000):
        traffic.gaps.add(random.lognormvariate(0, 0.5))
    traffic.outcomes.update(["completed", "hung_up", "replayed"])
    count_sent(sent := Counter())
    for span_s in WARM_S, MEASURE_S:
        sent.clear()
        began_s, cpu_s, holds_s = monotonic(), time.process_time(), []
        for tick in range(round(span_s / TICK_S)):
            asyncio.get_running_loop().call_soon(engine.tick, monotonic())
            if tick % 10 == 0:
                telling.tick(traffic.window(), monotonic())
                telling.tell_of_jobs(msgspec.msgpack.encode(Roster(front + 9 * "0", 1 << 40).tell()))
            if tick % round(len(all_engines) / size.REQUESTS_PER_S / TICK_S) == 0:
                hashes = [os.urandom(HASH_BYTES) for _ in range(PROMPT_PAGES)]
                searches.append(asyncio.create_task(search.find(hashes)))
            holds_s.append(
                await size.longest_hold_s(asyncio.sleep(began_s + (tick + 1) * TICK_S - monotonic()))
            )
    assert len(engines.reached) == len(all_engines) and hearing.others_windows
    cores = (time.process_time() - cpu_s) / MEASURE_S
    gbit = {kind: round(count * len(all_engines) * 8e-9 / MEASURE_S, 3) for kind, count in sent.items()}
    print(f"Gbit/s in the whole cluster: {gbit}")
    print(f"an engine, a front and two dispatchers: {cores:.2f} cores, {1000 * max(holds_s):.0f} ms at once")
    del gbit["Health"]  # It travels with the dispatchers' answers, whose bytes are many times more.
    assert sum(gbit.values()) <= size.MOST_REPORTS_GBIT
    assert cores <= size.MOST_CORES and max(holds_s) <= size.MOST_HELD_S


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(main())
