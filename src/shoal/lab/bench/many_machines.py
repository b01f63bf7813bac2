"""One part of a run on several machines. Parts share a start time, and otherwise only meet as strangers."""

import asyncio
import logging
import shutil
from pathlib import Path

from shoal.config.settings import Settings
from shoal.deploy.local import plan_cluster, wait_for_status
from shoal.errors import BadInput
from shoal.lab.bench import parts
from shoal.lab.bench.gauges import LAST_READING_S, watch_metrics
from shoal.lab.bench.hosts import Hosts, Part
from shoal.lab.bench.journal import Journal, Restarted, Struck, Usage, only, read_journals
from shoal.lab.bench.models import make_versions
from shoal.lab.bench.observer import newest_status, probe_front, watch_status
from shoal.lab.bench.parts import BenchOptions, Clients, Run, meanwhile
from shoal.lab.bench.pool import open_pool
from shoal.lab.bench.stage import Stage
from shoal.lab.bench.usage import Meter
from shoal.lab.clock import Clock
from shoal.lab.fleet.launch import Fleet, count_shards
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.scenario import IsolateCoordinator, Scenario
from shoal.system.cores import usable_cores

log = logging.getLogger(__name__)

LINGER_POLL_S = 5.0
# After the timed part a coordinator stays until the cluster has had no devices for this long,
# in which the fleet's parts read the ledger.
QUIET_S = 60.0
# The same if it can get no status, as when the others have gone. The fleet may need so long to settle.
UNANSWERED_S = 120.0
MAX_LINGER_S = 3600.0
KEPT_LOG_BYTES = 1 << 16  # At each end of each log.


async def run_part(
    scenario: Scenario,
    options: BenchOptions,
    part: Part,
    hosts: Hosts,
    start_at: float,
    out: Path,
    folder: Path,
) -> None:
    """The ramp begins at the Unix time `start_at`, and the warm-up at once."""
    if scenario.tls or scenario.paced or scenario.model.folded:
        raise BadInput("a scenario with `tls`, `paced` or `folded` runs on one machine, without --part")
    clock = Clock(start_at + scenario.ramp_s)
    if part.kind != "coordinator" and clock.now_s() > -scenario.ramp_s:
        raise BadInput(f"--start-at was {clock.now_s() + scenario.ramp_s:.0f} s ago")
    run_name = f"run-{start_at:.0f}"
    out, folder = out / f"{run_name}-{part.name}", folder / f"{run_name}-{part.name}"
    if part.kind != "coordinator" and out.exists():
        raise BadInput(f"{out} exists, and only a coordinator's part can resume")
    for path in (out, folder):
        path.mkdir(parents=True, exist_ok=True)
    common = parts.common_settings(scenario, options.release, folder)
    overrides = [options.over(common | hosts.settings(index)) for index in range(scenario.coordinators)]
    plan = plan_cluster(folder, overrides)
    try:
        if part.kind == "coordinator":
            await _run_coordinator(scenario, options, plan, part.number, hosts.secret, clock, out, folder)
        else:
            run = await _prepare(scenario, plan, hosts.secret, out, folder)
            async with meanwhile(Meter([]).run(clock, Journal(out))):
                await (_run_fleet if part.kind == "fleet" else _run_clients)(run, clock, part, options)
    finally:
        _trim_logs(out)
    shutil.rmtree(folder, ignore_errors=True)


async def _prepare(scenario: Scenario, plan: list[Settings], secret: str, out: Path, folder: Path) -> Run:
    shutil.rmtree(folder / "models", ignore_errors=True)  # A power cut may have left them half written.
    with open_pool(1) as pool:
        return Run(scenario, plan, await pool.run(make_versions, scenario, folder / "models"), out, secret)


async def _run_coordinator(
    scenario: Scenario,
    options: BenchOptions,
    plan: list[Settings],
    index: int,
    secret: str,
    clock: Clock,
    out: Path,
    folder: Path,
) -> None:
    """Started again, as after a power cut, it neither founds a second store nor repeats a fault."""
    # A machine that replaces another in mid-run has an empty disk too, but comes after the start.
    first_start = not plan[index].dir.exists() and clock.now_s() < -scenario.ramp_s
    earlier = read_journals([out])
    played = {entry.event for entry in only(Struck, earlier)}
    if not first_start:
        alive_s = max((entry.until_s for entry in only(Usage, earlier)), default=None)
        Journal(out).add(Restarted(index, alive_s, clock.now_s()), durable=True)
    stage = Stage(scenario, plan, [index], secret, out, options.release)
    async with stage.running(bootstrap=first_start), meanwhile(Meter([plan[index]]).run(clock, Journal(out))):
        run = await _prepare(scenario, plan, secret, out, folder)
        while clock.now_s() < -scenario.ramp_s - 1:
            stage.coordinators[index].check_running()
            await asyncio.sleep(1)
        events = {
            number: event
            for number, event in parts.coordinator_events(scenario).items()
            if number not in played
            and event.at_s > clock.now_s()
            and not isinstance(event, IsolateCoordinator)
        }
        await stage.play(clock, run.origin_gbit, events)
        await _linger(run, clock)


async def _linger(run: Run, clock: Clock) -> None:
    """Goes by the fleet rather than the time, which may be wrong on this machine."""
    needed_s = answered_s = from_s = clock.now_s()
    while clock.now_s() - answered_s < UNANSWERED_S and clock.now_s() - from_s < MAX_LINGER_S:
        if status := await newest_status(run.urls):
            answered_s = clock.now_s()
            needed_s = answered_s if status["devices"] else needed_s
        if answered_s > needed_s and clock.now_s() - needed_s >= QUIET_S:
            return
        await asyncio.sleep(LINGER_POLL_S)


async def _run_fleet(run: Run, clock: Clock, part: Part, options: BenchOptions) -> None:
    shards = options.fleet_processes or count_shards(run.scenario, usable_cores(), part.of)
    plan = FleetPlan(run.scenario, run.urls, run.toy_slice_bytes, shards, part.number, part.of)
    async with Fleet(plan, run.out / "fleet") as fleet:
        fleet.begin(clock.time_zero)
        await parts.settle_fleet(run, fleet)


async def _run_clients(run: Run, clock: Clock, part: Part, options: BenchOptions) -> None:
    """The first of these parts is also the operator, who publishes and watches the status."""
    journal = Journal(run.out)
    processes = options.client_processes or parts.count_client_processes(run.scenario, part.of)
    chores = [probe_front(index, url, clock, journal) for index, url in enumerate(run.urls)]
    if part.number == 0:
        chores += [
            _publish_all(run, clock),
            watch_status(run.urls, clock, journal),
            watch_metrics(run.urls, clock, journal),
        ]
    with open_pool(processes) as pool:
        clients = Clients(run, pool, processes, part.number, part.of)
        async with meanwhile(*chores):
            await clients.play(clock)
            await clock.sleep_until(run.scenario.duration_s + LAST_READING_S)
    await clients.audit(clock)


async def _publish_all(run: Run, clock: Clock) -> None:
    await wait_for_status(run.urls[:1], lambda status: len(status.get("coordinators", [])) >= len(run.plan))
    await parts.publish_version(run, 0)
    log.info("%.0f s: published the first version", clock.now_s())
    await parts.play_publishing(run, clock)


def _trim_logs(out: Path) -> None:
    for path in out.rglob("*.log"):
        if path.stat().st_size > 2 * KEPT_LOG_BYTES:
            text = path.read_bytes()
            path.write_bytes(text[:KEPT_LOG_BYTES] + b"\n[...]\n" + text[-KEPT_LOG_BYTES:])
