"""Plays the market's drawn cases in the simulator, and counts those that keep their limits.

python -m benchmarks.market.cases [--jobs 4] FIRST_SEED LAST_SEED
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import msgspec

from shoal.lab.bench.verdict import missed_limits
from shoal.lab.scenario import Scenario
from shoal.lab.simulator.cases import KINDS, draw_case
from shoal.lab.simulator.simulation import Simulation

SHOWN = [
    "lost_slices",
    "covered_bound_s",
    "first_copies_over_bound",
    "covered_over_bound",
    "moved_share",
    "rollout_over_allowed",
    "least_carried_share",
    "downloads",
]


def play(seed: int) -> tuple[dict[str, float | None], list[str]]:
    scenario = msgspec.convert(draw_case(seed), Scenario)
    figures = Simulation(scenario).run()
    return figures, missed_limits(figures, scenario.expect)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    options = parser.parse_args()
    seeds = range(options.first, options.last + 1)
    played, kept = Counter[str](), Counter[str]()
    print("| seed | kind | " + " | ".join(SHOWN) + " | limits |")
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (figures, missed) in zip(seeds, pool.map(play, seeds), strict=True):
            kind = list(KINDS)[seed % len(KINDS)]
            played[kind] += 1
            kept[kind] += not missed
            cells = ("-" if figures.get(field) is None else f"{figures[field]:g}" for field in SHOWN)
            print(f"| {seed} | {kind} | {' | '.join(cells)} | {'missed' if missed else 'kept'} |", flush=True)
    print(", ".join(f"{kind}: {kept[kind]} of {played[kind]}" for kind in played))
    print(f"{kept.total()} of {played.total()} keep their limits")


if __name__ == "__main__":
    main()
