"""Holds the simulator against real sockets: plays a scenario, and compares it with the bench's report of it.

    shoal bench scenarios/double-outage.toml --report report.json
    python -m benchmarks.market.agreement scenarios/double-outage.toml report.json

Exits with 1 if the time until the lost slices have holders, or the downloads, differ by over a fifth.
"""

import json
import sys
from pathlib import Path

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation

TOLERANCE = 0.2


def main(scenario_path: Path, report_path: Path) -> int:
    real = json.loads(report_path.read_text())
    simulated = Simulation(load_scenario(scenario_path, seed=real["seed"])).run()
    agree = True
    print("| figure | real sockets | simulated | difference |")
    for field in ("first_copies_s", "downloads"):
        if real[field]:
            difference = simulated.get(field, 0.0) / real[field] - 1
            agree &= abs(difference) <= TOLERANCE
            print(f"| {field} | {real[field]:.4g} | {simulated.get(field, 0.0):.4g} | {difference:+.0%} |")
    return 0 if agree else 1


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])))
