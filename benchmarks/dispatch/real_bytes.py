"""What one layer's dispatch carries and costs with real bytes: 667 devices, TLS and every check.

    python -m benchmarks.dispatch.real_bytes [--rows 12900] [--paced] [--release FOLDER]

The fleet and the model are one layer of scenarios/real-bytes.toml. Eight stand-ins for engines offer rows at
a fixed rate, at random times: replies' singly, and prompts' 32 at a time. They compare every total, so the
fleet must have no liars. The ledger is audited as in `shoal bench`. A row counts once it is checked.
A scenario may pause or slow its coordinator.
The full rate needs 32 cores. It prints its report as JSON, and exits with 3 if a promise is broken.
"""

import argparse
import asyncio
import dataclasses
import itertools
import json
import logging
import math
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import uvloop
from msgspec.structs import replace

from shoal.config.settings import parse_assignments
from shoal.config.tls import peer_security
from shoal.lab import folded
from shoal.lab.bench import parts, verdict
from shoal.lab.bench.journal import Journal, Usage, only, read_journals
from shoal.lab.bench.merge import fleet_fields
from shoal.lab.bench.one_machine import warmed_up
from shoal.lab.bench.pool import open_pool
from shoal.lab.bench.release import Release
from shoal.lab.bench.usage import Meter, usage_fields
from shoal.lab.clock import Clock
from shoal.lab.fields import PROMISE_FIELDS
from shoal.lab.fleet.summary import Serving
from shoal.lab.scenario import Scenario, load_scenario
from shoal.model.experts.work import SUMS, Work, encode_row, encode_work, read_rows
from shoal.model.format import Model
from shoal.model.trunk.forward import Trunk
from shoal.system.cores import usable_cores
from shoal.wire import peers
from shoal.wire.row_messages import Attach, ExpertOutput, FromDispatcher, Priority, Rows, Verdict

SCENARIO = Path(__file__).parents[2] / "scenarios/real-bytes.toml"
ENGINES, DISTINCT_ROWS = 8, 1024
BUNDLE_ROWS = {Priority.REPLY: 1, Priority.PROMPT: 32}
REPLY_SHARE = 0.35  # Of the rows.
ROWS_PER_PROCESS_S = 4000
MOST_OPEN_S = 3.0  # With so many seconds' rows unchecked, further ones are not sent.
TICK_S, LEAD_S, WINDOW_S = 0.001, 5.0, 5
SHOWN = "hedge_share", "work_share", "bytes_per_row", "packets_per_row", "emulator_late_p99_ms"


class Bundle(NamedTuple):
    priority: Priority
    rows: bytes
    answer: bytes


@dataclass
class Seen:
    """Times are of the bundles that were answered or checked in the timed part."""

    checked_by_second: Counter[int] = field(default_factory=Counter)
    reply_s: list[float] = field(default_factory=list)
    check_s: list[float] = field(default_factory=list)
    unsent_rows: int = 0
    wrong: int = 0


def make_bundles(folder: Path, priority: Priority) -> list[Bundle]:
    model = Model.open(folder)
    trunk, shape, size = Trunk(model), model.manifest.architecture, BUNDLE_ROWS[priority]
    tokens = np.random.default_rng(0).integers(shape.vocab, size=DISTINCT_ROWS).tolist()
    (routed,) = trunk.advance([(trunk.new_cache(DISTINCT_ROWS), trunk.embed(tokens), 0, 0, None)])
    rows = read_rows(routed, shape.hidden)
    slices = tuple(folded.read_slice(model.read(info.hash)) for info in model.manifest.slices[0])
    works = (Work(model.manifest.floors[0], SUMS, rows[at : at + size]) for at in range(0, len(rows), size))
    return [
        Bundle(
            priority, b"".join(map(encode_row, work.rows)), folded.compute_sums(slices, encode_work(work))[0]
        )
        for work in works
    ]


class Task(NamedTuple):
    """For some of the engines, which share a process."""

    run: parts.Run
    token: bytes
    bundles: dict[Priority, list[Bundle]]
    time_zero: float
    engines: range
    rows_per_s: float


class StandIns:
    def __init__(self, task: Task) -> None:
        self.seen = Seen()
        self._scenario, self._version = task.run.scenario, Model.open(task.run.versions[0]).version
        self._clock, self._rng = Clock(task.time_zero), self._scenario.stream("rows", task.engines[0])
        self._ids, self._open_rows = itertools.count(), 0
        self._open: dict[int, tuple[Bundle, float]] = {}

    async def play(self, task: Task) -> Seen:
        settings, rows_per_s = task.run.plan[0], task.rows_per_s
        security = dataclasses.replace(peer_security(settings), token=task.token)
        place = settings.local_host, settings.peer_port("dispatcher"), security
        dialers = [
            peers.Dialer(*place, FromDispatcher, self._hear, lambda link: link.send(Attach()), timeout_s=60)
            for _ in task.engines
        ]
        async with asyncio.timeout(LEAD_S):
            while not all(dialer.link for dialer in dialers):
                await asyncio.sleep(TICK_S)
        shares = {Priority.REPLY: REPLY_SHARE, Priority.PROMPT: 1 - REPLY_SHARE}
        await self._clock.sleep_until(-self._scenario.ramp_s)
        due_s = dict.fromkeys(shares, self._clock.now_s())
        while (now_s := self._clock.now_s()) < self._scenario.duration_s:
            for priority, size in BUNDLE_ROWS.items():
                while due_s[priority] < now_s:
                    due_s[priority] += self._rng.expovariate(rows_per_s * shares[priority] / size)
                    if self._open_rows < MOST_OPEN_S * rows_per_s:
                        self._send(self._rng.choice(dialers).link, self._rng.choice(task.bundles[priority]))
                    elif now_s >= 0:
                        self.seen.unsent_rows += size
            await asyncio.sleep(TICK_S)
        for dialer in dialers:
            dialer.close()
        return self.seen

    def _send(self, link: peers.Link | None, bundle: Bundle) -> None:
        if link is None:
            raise ConnectionError("the dispatcher has dropped an engine's link; --out keeps its log")
        number = next(self._ids)
        self._open[number] = bundle, self._clock.now_s()
        self._open_rows += BUNDLE_ROWS[bundle.priority]
        link.send(Rows(number, self._version, 0, bundle.priority, True, bundle.rows, 0, time.monotonic()))

    def _hear(self, link: peers.Link, message: FromDispatcher) -> None:
        if not isinstance(message, ExpertOutput | Verdict):
            return
        (bundle, sent_s), now_s, seen = self._open[message.bundle], self._clock.now_s(), self.seen
        is_timed = 0 <= now_s < self._scenario.duration_s
        if isinstance(message, Verdict):
            seen.wrong += not message.right
        else:
            seen.wrong += message.totals != bundle.answer
            if is_timed and bundle.priority is Priority.REPLY:
                seen.reply_s.append(now_s - sent_s)
        if isinstance(message, Verdict) or message.checked:
            del self._open[message.bundle]
            self._open_rows -= BUNDLE_ROWS[bundle.priority]
            if is_timed:
                seen.checked_by_second[int(now_s)] += BUNDLE_ROWS[bundle.priority]
                seen.check_s.append(now_s - sent_s)


def play_stand_ins(task: Task) -> Seen:
    return uvloop.run(StandIns(task).play(task))


def one_layer_of(whole: Scenario, **changes: Any) -> Scenario:
    devices = [replace(group, count=round(group.count / whole.model.layers)) for group in whole.devices]
    return replace(whole, model=replace(whole.model, layers=1), devices=devices, chats=[], **changes)


async def play(scenario: Scenario, options: parts.BenchOptions, rows_per_s: float, out: Path) -> list[Seen]:
    processes = min(ENGINES, math.ceil(rows_per_s / ROWS_PER_PROCESS_S))
    with tempfile.TemporaryDirectory() as folder, open_pool(processes) as pool:
        async with warmed_up(scenario, options, pool, out, Path(folder)) as (run, stage, fleet):
            bundles = {
                priority: await pool.run(make_bundles, run.versions[0], priority) for priority in BUNDLE_ROWS
            }
            token = options.release.peer_token(stage.coordinators[0].config)
            clock = Clock(time.time() + LEAD_S + scenario.ramp_s)
            hands = [range(first, ENGINES, processes) for first in range(processes)]
            tasks = [
                Task(run, token, bundles, clock.time_zero, each, rows_per_s * len(each) / ENGINES)
                for each in hands
            ]
            fleet.begin(clock.time_zero)
            async with parts.meanwhile(Meter(run.plan).run(clock, Journal(out))):
                *seen, _, _ = await asyncio.gather(
                    *(pool.run(play_stand_ins, task) for task in tasks),
                    stage.play(clock, run.origin_gbit, parts.coordinator_events(scenario)),
                    parts.settle_fleet(run, fleet),
                )
    return seen


def percentiles(times_s: list[float], unit_s: float) -> dict[str, float]:
    return {f"p{share}": float(np.percentile(times_s, share)) / unit_s for share in (50, 99) if times_s}


def report_of(scenario: Scenario, seen: list[Seen], out: Path) -> dict[str, Any]:
    fleet = fleet_fields(scenario, [out], [Serving(-math.inf, frozenset())])
    checked = sum((each.checked_by_second for each in seen), Counter())
    usage = usage_fields(scenario, only(Usage, read_journals([out])), checked.total() * scenario.model.top_k)
    windows = [
        range(start, start + WINDOW_S)
        for start in range(0, int(scenario.duration_s) - WINDOW_S + 1, WINDOW_S)
    ]
    return {
        "wrong_answers": sum(each.wrong for each in seen),
        **{name: fleet[name] for name in PROMISE_FIELDS if name in fleet},
        "rows_per_s": checked.total() / scenario.duration_s,
        "rows_per_s_windows": [sum(checked[second] for second in window) / WINDOW_S for window in windows],
        "unsent_rows": sum(each.unsent_rows for each in seen),
        "reply_ms": percentiles([took_s for each in seen for took_s in each.reply_s], 1e-3),
        "check_s": percentiles([took_s for each in seen for took_s in each.check_s], 1.0),
        **{name: fleet[name] for name in SHOWN},
        **{name: usage[name] for name in ("cpu_us_per_row", "busiest_process_cores", "coordinator_peak_mb")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=float, default=12_900, help="offered, a second")
    parser.add_argument("--paced", action="store_true", help="uplinks send small packets; it needs root")
    parser.add_argument("--release", type=Path, help="another release's source, for the coordinator to run")
    parser.add_argument(
        "--scenario", type=Path, default=SCENARIO, help="whose fleet and model to take a layer of"
    )
    parser.add_argument("--seed", type=int)
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a coordinator's setting"
    )
    parser.add_argument("--cores", type=int, default=max(2, usable_cores() // 2), help="the coordinator's")
    parser.add_argument("--fleet-processes", type=int, default=max(1, usable_cores() // 2))
    parser.add_argument("--out", type=Path, help="keeps the logs and records")
    given = parser.parse_args()
    logging.basicConfig(format="%(message)s")
    logging.getLogger("shoal.lab").setLevel(logging.INFO)
    whole = load_scenario(given.scenario, seed=given.seed)
    scenario = one_layer_of(whole, paced=given.paced or whole.paced)
    settings = {"dispatchers": 1, "engines": 1, "fronts": 1} | parse_assignments(given.set)
    release = Release(given.release and given.release.resolve())
    options = parts.BenchOptions(settings, given.cores, given.fleet_processes, release=release)
    with tempfile.TemporaryDirectory() as scratch:
        (out := (given.out or Path(scratch, "out")).resolve()).mkdir(parents=True)
        report = report_of(scenario, uvloop.run(play(scenario, options, given.rows, out)), out)
    print(verdict.summary(report), file=sys.stderr)
    print(json.dumps(report))
    sys.exit(verdict.PROMISE_BROKEN if any(report.get(name, 0) != 0 for name in PROMISE_FIELDS) else 0)


if __name__ == "__main__":
    main()
