"""The least that a row can cost: its parts alone, before the dispatchers of `rows.py` and at their pace.

    taskset -c 0-7 python -m benchmarks.engine.row_floor

A relay keeps an engine's rows in flight, with no chats, checks or tokens. Each line adds one part.
"""

import asyncio
import multiprocessing
import os
import random
import select
import socket
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks.engine.rows import HIDDEN, HOST, SECURITY, dispatch, free_processes, run
from shoal.model.experts.proof import mix_totals
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import Trunk
from shoal.system.cores import core_numbers, pin_to
from shoal.wire import peers
from shoal.wire.cluster_map import ClusterMap
from shoal.wire.row_messages import Attach, ExpertOutput, FromDispatcher, Priority, Rows

LAYERS, CHATS, CONTEXT, SECONDS = 12, 160, 300, 4


class Relay:
    """Answers each layer's sum with a row for the next. A bundle's id holds its chat and its layer."""

    def __init__(self, model, computes):
        self.rows, self._version, self._computes = 0, model.version, computes
        self._trunk = trunk = Trunk(model)
        self._chats = [(trunk.new_cache(CONTEXT), trunk.embed([chat])) for chat in range(CHATS)]
        (self._row,) = trunk.advance([(*self._chats[0], 0, 0, None)])

    def bundle(self, chat, layer, totals=b""):
        self.rows += 1
        row = self._row
        if self._computes:
            cache, hidden = self._chats[chat]
            expert_output = mix_totals(totals, HIDDEN) if totals and layer else None
            (row,) = self._trunk.advance(
                [(cache, hidden, CONTEXT - 1, layer if expert_output else 0, expert_output)]
            )
        return Rows(chat * LAYERS + layer, self._version, layer, Priority.REPLY, True, row)

    def first_bundles(self):
        return [self.bundle(chat, random.randrange(LAYERS)) for chat in range(CHATS)]

    def after(self, expert_output):
        return self.bundle(
            expert_output.bundle // LAYERS, (expert_output.bundle + 1) % LAYERS, expert_output.totals
        )


async def on_sockets(relay, dispatchers, seconds):
    encode, decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(list[FromDispatcher]).decode
    sockets, poll = [socket.create_connection((HOST, each.port)) for each in dispatchers], select.epoll()
    by_number = {each.fileno(): each for each in sockets}

    def send(layer, messages):
        body = encode(messages)
        sockets[layer].send(len(body).to_bytes(4, "little") + body)

    for layer, each in enumerate(sockets):
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        each.send(SECURITY.token)
        send(layer, [Attach()])
        poll.register(each, select.EPOLLIN)
    for bundle in relay.first_bundles():
        send(bundle.cell, [bundle])
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        for number, _ in poll.poll():
            data = by_number[number].recv(1 << 16)  # Frames are small, so loopback never cuts one.
            while data:
                end = 4 + int.from_bytes(data[:4], "little")
                if bundles := [
                    relay.after(each) for each in decode(data[4:end]) if type(each) is ExpertOutput
                ]:
                    send(bundles[0].cell, bundles)
                data = data[end:]


async def on_links(relay, dispatchers, seconds):
    def hear(messages):
        for message in messages:
            if type(message) is ExpertOutput:
                bundle = relay.after(message)
                links[bundle.cell].send(bundle)

    dialers = [peers.Dialer(HOST, each.port, SECURITY, FromDispatcher, print) for each in dispatchers]
    while not all(links := [dialer.link for dialer in dialers]):
        await asyncio.sleep(0.01)
    for link in links:
        link.on_frame = hear
        link.send(Attach())
    for bundle in relay.first_bundles():
        links[bundle.cell].send(bundle)
    await asyncio.sleep(seconds)


async def measure(name, carry, relay, dispatchers, core, is_shown):
    pin_to(core)
    before = psutil.Process().cpu_times()
    await carry(relay, dispatchers, SECONDS)
    after = psutil.Process().cpu_times()
    user, system = (1e6 * (after[at] - before[at]) / relay.rows for at in (0, 1))
    if is_shown:
        rate = relay.rows / SECONDS
        print(f"{user + system:4.1f} µs a row, {system:4.1f} in the kernel, at {rate:,.0f} rows/s: {name}")


def main(folder):
    model = make_toy(folder / "toy", layers=LAYERS, experts=256, top_k=8, hidden=HIDDEN)
    context, cores, others = multiprocessing.get_context("fork"), core_numbers()[:2], core_numbers()[2:]
    os.sched_setaffinity(0, others)
    for name, carry, computes in (
        ("epoll, recv, decode, encode and send", on_sockets, False),
        ("the same with the event loop and links", on_links, False),
        ("and the trunk", on_links, True),
    ):
        dispatchers = free_processes("dispatcher", LAYERS)
        cluster = ClusterMap(1, 1, "", [], [], dispatchers, [], [model.version], model.version)
        works = [(dispatch, model, cluster, range(at, LAYERS, len(others))) for at in range(len(others))]
        servers = [context.Process(target=run, args=work, daemon=True) for work in works if work[-1]]
        works = [
            (measure, name, carry, Relay(model, computes), dispatchers, at, at == cores[0]) for at in cores
        ]
        relays = [context.Process(target=run, args=work, daemon=True) for work in works]
        for process in servers:
            process.start()
        time.sleep(1)
        for process in relays:
            process.start()
        for process in relays:
            process.join()
        for process in servers:
            process.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name))
