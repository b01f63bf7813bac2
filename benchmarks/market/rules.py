"""What each of the market's rules is worth: plays a case with one rule changed, beside the default.

    python -m benchmarks.market.rules [--jobs 4] [WORD ...]

Words select the experiments whose names contain them.
"""

import argparse
import dataclasses
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.market.market import Market
from shoal.market.rules import Rules

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SHARES = "urgent_share", "spare_share", "network_share", "deferred_share"
PRICED = ["herd", "market/thin-outage", "market/thin-shift", "market/thin-rollout"]
NEVER = 1e9
SHOWN = [
    "uncovered_slice_s",
    "first_covered_at_s",
    "overloaded_until_s",
    "least_carried_share",
    "rolled_out_at_s",
    "downloads",
    "peak_downloads",
    "stranger_origin_share",
]

# A name, the changed rules, and the cases that should feel it.
EXPERIMENTS: list[tuple[str, dict[str, float], list[str]]] = [
    ("price: holders counted, no networks or demand", {"same_network": 1, "load_weight": 0}, PRICED),
    ("price: risk only", {"load_weight": 0}, PRICED),
    ("price: load only", {"risk_weight": 0}, PRICED),
    ("price: risk weight 1000, 30 s of demand", {"risk_weight": 1000, "demand_window_s": 30}, PRICED),
    ("no demand floor", {"demand_floor": 0}, ["market/thin-shift"]),
    ("no admission", dict.fromkeys(SHARES, NEVER), ["herd", "market/cold"]),
    ("no wait for the best links", {"gather_share": 0}, ["market/cold-churn"]),
    ("no limit for a network's spares", {"network_share": NEVER}, ["herd"]),
    ("a quarter of the origin for spares", {"spare_share": 0.25}, ["herd", "market/wiped-herd"]),
    ("no duplicate of late first copies", {"late_factor": NEVER}, ["market/uneven-links"]),
    ("moves for load whatever the waits", {"wait_round_trips": -1, "wait_over_usual": -1}, ["fifth"]),
    ("no margin for moves", {"move_gain": 1}, ["market/thin-shift", "market/churn"]),
    ("grace of 180 s", {"grace_s": 180}, ["market/churn"]),
    ("no grace", {"grace_s": 0}, ["herd", "market/churn"]),
    ("no freeze on return", {"freeze_s": 0}, ["herd", "market/thin-outage"]),
    ("no distrust", {"free_strikes": NEVER}, ["market/sybils", "market/hoarders"]),
]


def play(run: tuple[str, str, dict[str, float]]) -> str:
    case, name, changes = run
    market = partial(Market, dataclasses.replace(Rules(), **changes))
    figures = Simulation(load_scenario(SCENARIOS / f"{case}.toml"), market).run()
    cells = ("-" if figures.get(field) is None else f"{figures[field]:,g}" for field in SHOWN)
    return f"| {case} | {name} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("words", nargs="*", default=[""])
    options = parser.parse_args()
    chosen = [each for each in EXPERIMENTS if any(word in each[0] for word in options.words)]
    runs = [(case, name, changes) for name, changes, cases in chosen for case in cases]
    defaults = [(case, "default", {}) for case in dict.fromkeys(case for case, _, _ in runs)]
    print("| case | rules | " + " | ".join(SHOWN) + " |")
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(play, sorted(defaults + runs, key=lambda run: run[0])):
            print(line, flush=True)


if __name__ == "__main__":
    main()
