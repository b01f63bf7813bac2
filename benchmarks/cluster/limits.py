"""Real clusters at their limits: overloads, faults under load, and all kinds of work at once.

    python -m benchmarks.cluster.limits 1001 1002 1003 1004 --cases x2 x4 x10 shares
    python -m benchmarks.cluster.limits scenarios/real-bytes-small.toml

A number is a seed of the family. Only a scenario's model and devices are used, with at least 1% of slow
calls, before three coordinators. The fleets run side by side, each on its share of the cores and in a network
namespace of its own. Give each 5 to 8 cores. It needs `mongod`, `ip` and `tc`, and all cases take 8 minutes.
A sample of the replies is checked against the reference. A row that misses its target ends in `!`.
The targets, the columns and the last figures are in journal/the-sweep-at-the-limits.md.
"""

import argparse
import json
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import uvloop
from msgspec.structs import replace

from benchmarks.cluster.limits_cases import CASES, EVENTS
from benchmarks.cluster.limits_trial import Trial
from benchmarks.engine.scheduler import read_scenario
from shoal.lab.bench.one_machine import warmed_up
from shoal.lab.bench.parts import BenchOptions
from shoal.lab.bench.pool import open_pool
from shoal.lab.clock import Clock
from shoal.lab.load.audit import audit
from shoal.lab.scenario import Uniform
from shoal.lab.trust import trusted

AUDITED_REPLIES, LONGEST_S = 40, 1800
IN_NAMESPACE = "unshare", "--net", "--map-root-user", "sh", "-c", 'ip link set lo up mtu 9000; exec "$@"', "-"


def make_scenario(name, cases):
    scenario = read_scenario(name)
    devices = [
        replace(each, slow_rate=max(each.slow_rate, 0.01), slow_s_range=each.slow_s_range or Uniform(0.5, 3))
        for each in scenario.devices
    ]
    events = [event for event in EVENTS if event.do in cases]
    return replace(scenario, coordinators=3, devices=devices, events=events, ramp_s=0, duration_s=LONGEST_S)


def report(case, found, is_met=True):
    print(json.dumps([case, found, is_met]), flush=True)


async def play(name, options, folder):
    scenario, cores = make_scenario(name, options.cases), len(os.sched_getaffinity(0))
    bench = BenchOptions({}, cores=cores, fleet_processes=max(2, cores // 2))
    with open_pool(1) as pool:
        async with (
            warmed_up(scenario, bench, pool, folder, folder) as ready,
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=trusted())) as http,
        ):
            ready.fleet.begin((clock := Clock(time.time())).time_zero)
            trial = Trial(ready, clock, http, options.lengths)
            report("calm", await trial.calibrate())
            for case in options.cases:
                report(case, *await CASES[case](trial))
            await trial.stop()
    done = [each.conversation for each in trial.requests if each.is_done]
    findings = audit(ready.run.versions, random.sample(done, AUDITED_REPLIES))
    assert findings.tokens_checked and not findings.wrong_answers, findings


def print_table(outputs):
    rows = [(name, *json.loads(line)) for name, output in outputs.items() for line in output.splitlines()]
    for case in dict.fromkeys(row[1] for row in rows):
        own = [row for row in rows if row[1] == case]
        print(f"{case}:", *own[0][2])
        for name, _, found, is_met in own:
            values = (f"{value:.{2 if value < 3 else 0}f}".removeprefix("0") for value in found.values())
            print(Path(name).stem, *values, *"!" * (not is_met))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fleets", nargs="+", help="scenario files, or seeds of the family")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="in this order")
    parser.add_argument("--lengths", type=int, nargs=2, default=[60, 20], help="of prompts and of replies")
    parser.add_argument("--only", type=int, help=argparse.SUPPRESS)
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if options.only is not None:
        each = len(cores) // len(options.fleets)
        os.sched_setaffinity(0, cores[options.only * each :][:each])
        resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            uvloop.run(play(options.fleets[options.only], options, Path(folder)))
        return
    command = *IN_NAMESPACE, sys.executable, "-m", __spec__.name, *sys.argv[1:], "--only"
    children = {
        name: subprocess.Popen([*command, str(number)], stdout=subprocess.PIPE, text=True)
        for number, name in enumerate(options.fleets)
    }
    print_table({name: child.communicate()[0] for name, child in children.items()})
    if failed := [name for name, child in children.items() if child.returncode]:
        sys.exit(f"failed: {' '.join(failed)}")


if __name__ == "__main__":
    main()
