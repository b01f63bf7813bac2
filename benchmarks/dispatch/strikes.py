"""`shoal bench`, while its dispatchers' carriers and porters are killed and frozen together.

    python -m benchmarks.dispatch.strikes 7 scenarios/real-bytes.toml --set porters=2

The number seeds the strikes and the scenario. All after it goes to `shoal bench`, whose report and exit
status this has. A strike takes one dispatcher, and at least one of its carriers and one of its porters. Each
is killed, frozen for a moment, or frozen until its dispatcher kills it. Strikes miss most scenarios' limits.
"""

import argparse
import contextlib
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from shoal.dispatch.carriers import child
from shoal.dispatch.porters import staff
from shoal.lab.bench.one_machine import LEAD_S
from shoal.lab.scenario import load_scenario

BEGINS = "playing a ramp"  # In the bench's log.
GAP_S, NAP_S = (2.0, 6.0), (0.1, 2.5)
CALM_S = 5.0  # At the end, so that no process is left frozen.

Crew = dict[str, list[psutil.Process]]  # One dispatcher's children, by their modules.


def crews_of(bench: psutil.Process) -> list[Crew]:
    """Those that have both kinds, and run."""
    crews: defaultdict[int, Crew] = defaultdict(lambda: {child.MODULE: [], staff.MODULE: []})
    for process in bench.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            match process.cmdline():
                case [_, "-m", child.MODULE | staff.MODULE as module, *_]:
                    if process.status() != psutil.STATUS_STOPPED:
                        crews[process.ppid()][module].append(process)
    return [crew for crew in crews.values() if all(crew.values())]


def wake(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def strike(crew: Crew, rng: random.Random, struck: Counter[str]) -> None:
    for module, members in crew.items():
        for victim in rng.sample(members, rng.randint(1, len(members))):
            way = rng.choice(["killed", "paused", "hung"])
            with contextlib.suppress(psutil.NoSuchProcess):
                victim.kill() if way == "killed" else victim.suspend()
                struck[f"{module.rpartition('.')[2]} {way}"] += 1
            if way == "paused":
                threading.Timer(rng.uniform(*NAP_S), wake, [victim]).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seed", type=int)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("options", nargs=argparse.REMAINDER)
    given = parser.parse_args()
    scenario, rng, struck = load_scenario(given.scenario), random.Random(given.seed), Counter[str]()
    command = [sys.executable, "-m", "shoal", "bench", given.scenario, f"--seed={given.seed}", *given.options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        for line in bench.stderr:
            sys.stderr.write(line)
            if BEGINS in line:
                break
        else:
            sys.exit(bench.wait())
        until = time.monotonic() + LEAD_S + scenario.ramp_s + scenario.duration_s - CALM_S
        time.sleep(LEAD_S + scenario.ramp_s)
        while time.monotonic() < until and bench.poll() is None:
            if crews := crews_of(psutil.Process(bench.pid)):
                strike(rng.choice(crews), rng, struck)
                struck["strikes"] += 1
            time.sleep(rng.uniform(*GAP_S))
        sys.stderr.writelines(bench.stderr)
    print(", ".join(f"{what}: {count}" for what, count in sorted(struck.items())), file=sys.stderr)
    sys.exit(bench.returncode if struck else "no dispatcher had both a carrier and a porter")


if __name__ == "__main__":
    main()
