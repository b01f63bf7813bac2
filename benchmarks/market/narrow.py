"""Hundreds of narrow slices on slow phones: the real market and dispatcher on one layer, in virtual time.

    python -m benchmarks.market.narrow [--load 1.5] [--jobs 4] FIRST_SEED LAST_SEED

For each drawn fleet it gives the work once the market has followed the load, and the slices that this
placement would lose with its worst network, and with one network and a third of the other devices.
"""

import argparse
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec

from benchmarks.dispatch import one_layer
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.lab import family
from shoal.lab.scenario import MATRICES_PER_EXPERT, Scenario

SETTLE_S, TIMED_S = 40, 30
OUTAGES = 200
SHOWN = ["work_over_bound", "uplink_share", "gap_p99_s", "moves_before", "moves"]


def draw_fleet(seed, load):
    rng = random.Random(f"narrow {seed}")
    hidden, intermediate = rng.choice(family.WIDTHS)
    experts, top_k, width = rng.choice([192, 256]), rng.choice([6, 8]), rng.choice([1, 1, 2])
    model = {"layers": family.LAYERS, "experts": experts, "top_k": top_k, "experts_per_slice": width}
    model |= family.draw_toy(rng, hidden, intermediate)
    held, copies = rng.choice([2, 3, 4]), family.between(rng, 3, 10)
    phones = {
        "name": "phones",
        "count": family.LAYERS * round(experts / width * copies / held),
        "network": "carrier",
        "networks": rng.choice([2, 3, 5, 12]),
        "budget_gb": (held + 0.1) * width * MATRICES_PER_EXPERT * hidden * intermediate / 1e9,
        "rtt_ms": [50, 120],
        "up_mbit": round(family.between(rng, 2, 6), 1),
        "down_mbit": 25,
        "expert_ms": 4,
        "slow_rate": 0.01,
        "slow_s_range": [0.5, 3],
    }
    chats = family.draw_chats(rng, model, [phones], load)
    tables = {"model": model, "devices": [phones], "chats": chats, "events": []}
    return msgspec.convert(family.draw_scenario(seed, load) | tables, Scenario)


def lost_slices(devices, network, share, rng):
    left = [each for each in devices if each.profile.network != network and rng.random() >= share]
    return len(devices[0].world.slices) - len({held for each in left for held in each.cached})


def play(seed, load):
    found, devices = one_layer.run(draw_fleet(seed, load), Rules(), Policy, TIMED_S, market_s=SETTLE_S)
    rng, networks = random.Random(seed), sorted({each.profile.network for each in devices})
    slices = len(devices[0].world.slices)
    return [
        seed,
        slices,
        sum(len(each.cached) for each in devices) / slices,
        len(networks),
        *(found[name] for name in SHOWN),
        max(lost_slices(devices, network, 0, rng) for network in networks),
        statistics.mean(lost_slices(devices, rng.choice(networks), 1 / 3, rng) for _ in range(OUTAGES)),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load", type=float, default=1.5)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    options = parser.parse_args()
    print(f"| seed | slices | copies | networks | {' | '.join(SHOWN)} | lost with a network | and a third |")
    with ProcessPoolExecutor(options.jobs) as pool:
        for row in pool.map(partial(play, load=options.load), range(options.first, options.last + 1)):
            print(f"| {' | '.join(f'{round(value, 2):g}' for value in row)} |", flush=True)


if __name__ == "__main__":
    main()
