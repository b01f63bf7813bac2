"""SIMULATES the trunk's queue before the emulated card, to see whether a batch should mix layers.

    python -m benchmarks.engine.mixed_layers

The queue and the card's charges are the real ones, and the card's times are ASSUMED. Passes go round 58
layers and the head, at a context of 1,300. Between two layers they are away for 22 ms, plus 8 at random.
"""

import heapq
import itertools
import random
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shoal.lab.card.times import Times
from shoal.lab.scenario import Card, load_scenario
from shoal.model.toy_trunk import DEEPSEEK_V3 as SHAPE
from shoal.model.trunk.arena import HEAD, ORDER, each_order
from shoal.model.trunk.gpu.shapes import MAX_ROWS
from shoal.trunk.queue import Queue
from shoal.trunk.service import BATCHES_AT_ONCE

CARD = load_scenario(Path(__file__).parents[2] / "scenarios/whole-server.toml").card
CONTEXT, CHUNK_ROWS, AWAY_S, SPREAD_S, SECONDS = 1300, 32, 0.022, 0.008, 8.0
# Replies, each one's rows, and prompts' chunks. The middle three have the mix of real chats.
LOADS = (60, 2, 0), (625, 2, 0), (240, 2, 35), (380, 2, 55), (520, 2, 76), (3500, 1, 0)


def simulate(card: Card, replies: int, rows: int, chunks: int, most_stages: int, seconds: float) -> dict:
    rng, queue, times = random.Random(0), Queue(SHAPE, MAX_ROWS), Times(SHAPE, card)
    coming, flying, came_at, free_at = [], [], {}, 0.0
    for slot in range(replies + chunks):
        size, urgency = (rows, 0) if slot < replies else (CHUNK_ROWS, 1)
        order = 0, rng.randrange(SHAPE.layers), slot, slot, size, CONTEXT, 0, urgency
        heapq.heappush(coming, (rng.uniform(0, AWAY_S), order))
    waits, done_rows, batches, now = [], 0, 0, 0.0
    while now < seconds:
        if flying and (not coming or flying[0][0] <= coming[0][0]):
            now, orders, _ = flying.pop(0)
            for order in each_order(orders):
                is_last = order.stage == SHAPE.layers - 1
                stage = (0 if order.urgency else HEAD) if is_last else order.stage + 1
                away_s = 0 if order.stage == HEAD else AWAY_S + rng.expovariate(1 / SPREAD_S)
                heapq.heappush(coming, (now + away_s, tuple(order._replace(stage=stage))))
                if now > seconds / 2 and not order.urgency:
                    waits.append(now - came_at[order.slot])
            if now > seconds / 2:
                done_rows, batches = done_rows + sum(order.rows for order in each_order(orders)), batches + 1
        else:
            now, order = heapq.heappop(coming)
            came_at[order[2]] = now
            queue.add(ORDER.pack(*order), now)
        while queue and len(flying) < BATCHES_AT_ONCE:
            parts = [queue.take(any(is_urgent for *_, is_urgent in flying), now)]
            while queue and len(parts) < most_stages and sum(p.rows for p in parts) < MAX_ROWS / 2:
                parts.append(queue.take(False, now))
            orders = b"".join(part.orders for part in parts)
            free_at = max(free_at, now) + times.charge(orders).whole_s
            flying.append((free_at, orders, parts[0].is_urgent))
    mean, p99 = np.mean(waits) * 1000, np.percentile(waits, 99) * 1000
    return {"rows/s": 2 * done_rows / seconds, "rows a batch": done_rows / batches, "ms": mean, "p99": p99}


if __name__ == "__main__":
    for slowdown, load, most_stages in itertools.product((1, 2), LOADS, (1, 4)):
        figures = simulate(replace(CARD, slowdown=slowdown), *load, most_stages, SECONDS)
        shown = ", ".join(f"{value:,.1f} {name}" for name, value in figures.items())
        print(f"assumed times x{slowdown}, load {load}, up to {most_stages} layers: {shown}", flush=True)
