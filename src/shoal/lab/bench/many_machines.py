"""One part of a run on several machines. Parts share a start time, and otherwise only meet as strangers."""

import asyncio
import contextlib
import logging
import math
import shutil
from pathlib import Path

from shoal.config.secrets import Secrets
from shoal.config.settings import Settings
from shoal.deploy.local import plan_cluster, wait_for_status
from shoal.errors import BadInput
from shoal.lab.bench import parts
from shoal.lab.bench.gauges import LAST_READING_S, watch_metrics
from shoal.lab.bench.hosts import ARRIVALS_PORT_OFFSET, Hosts, Part, listen_for
from shoal.lab.bench.journal import Journal, Restarted, Struck, Usage, only, read_journals
from shoal.lab.bench.models import make_versions, plant_files, plant_keys
from shoal.lab.bench.observer import newest_status, probe_front, watch_status
from shoal.lab.bench.parts import BenchOptions, Clients, Run, meanwhile
from shoal.lab.bench.pool import open_pool
from shoal.lab.bench.stage import Stage
from shoal.lab.bench.usage import Meter
from shoal.lab.clock import Clock
from shoal.lab.fleet.launch import Fleet, count_shards
from shoal.lab.fleet.moving import taking_arrivals
from shoal.lab.fleet.plan import FleetFolder, FleetPlan, Neighbours
from shoal.lab.scenario import IsolateCoordinator, Scenario
from shoal.lab.trust import certify
from shoal.model.format import Model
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
    if scenario.paced:
        raise BadInput("a `paced` scenario runs on one machine, without --part")
    if part.kind == "fleet" and hosts.fleets and len(hosts.fleets) != part.of:
        raise BadInput(
            f"there are {part.of} fleet parts, but the hosts file has {len(hosts.fleets)} `fleets`"
        )
    clock = Clock(start_at + scenario.ramp_s)
    if part.kind != "coordinator" and clock.now_s() > -scenario.ramp_s:
        raise BadInput(f"--start-at was {clock.now_s() + scenario.ramp_s:.0f} s ago")
    run_name = f"run-{start_at:.0f}"
    out, folder = out / f"{run_name}-{part.name}", folder / f"{run_name}-{part.name}"
    if part.kind != "coordinator" and out.exists():
        raise BadInput(f"{out} exists, and only a coordinator's part can resume")
    for path in (out, folder):
        path.mkdir(parents=True, exist_ok=True)
    common = parts.common_settings(scenario, options.release, folder) | {"tls": False}
    if scenario.tls:
        own_host = hosts.coordinators[part.number if part.kind == "coordinator" else 0]
        common |= certify(folder, hosts.secret, own_host)
    overrides = [options.over(common | hosts.settings(index)) for index in range(scenario.coordinators)]
    plan = plan_cluster(folder, overrides)
    try:
        if part.kind == "coordinator":
            await _run_coordinator(scenario, options, plan, part.number, hosts.secret, clock, out, folder)
        else:
            run = await _prepare(scenario, plan, hosts.secret, out, folder)
            async with meanwhile(Meter([]).run(clock, Journal(out))):
                if part.kind == "fleet":
                    await _run_fleet(run, clock, part, options, hosts)
                else:
                    await _run_clients(run, clock, part, options)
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

    async def prepare() -> Run:
        run = await _prepare(scenario, plan, secret, out, folder)
        if scenario.model.folded:
            await asyncio.to_thread(plant_keys, run.versions[0], [plan[index]], secret)
            plant_files(run.versions[0], plan[index])
        return run

    # The model is published once all have started, and an origin must then find its keys.
    prepared = await prepare() if first_start and scenario.model.folded else None
    journal = Journal(out)
    chores = Meter([plan[index]]).run(clock, journal), watch_metrics([plan[index].url], clock, journal)
    async with stage.running(bootstrap=first_start), meanwhile(*chores):
        run = prepared or await prepare()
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


async def _run_fleet(run: Run, clock: Clock, part: Part, options: BenchOptions, hosts: Hosts) -> None:
    host = hosts.fleets[part.number] if hosts.fleets else None
    cores = math.ceil(usable_cores() * (parts.FLEET_SHARE if host in hosts.coordinators else 1))
    shards = options.fleet_processes or count_shards(run.scenario, cores, part.of)
    neighbours = _neighbours(run, hosts) if host else None
    plan = FleetPlan(run.scenario, run.urls, run.toy_slice_bytes, shards, part.number, part.of, neighbours)
    async with contextlib.AsyncExitStack() as stack:
        fleet = await stack.enter_async_context(Fleet(plan, run.out / "fleet"))
        if host:
            folder = FleetFolder(run.out / "fleet")
            await stack.enter_async_context(taking_arrivals(plan, folder, clock, listen_for(host)))
        fleet.begin(clock.time_zero)
        await parts.settle_fleet(run, fleet)


def _neighbours(run: Run, hosts: Hosts) -> Neighbours:
    dispatchers = {
        each.process_name("dispatcher", index): each.public_url("ws", each.public_port("dispatcher", index))
        for each in run.plan
        for index in range(each.count("dispatcher"))
    }
    slices = Model.open(run.versions[0]).manifest.slices
    layers = {info.hash: layer for layer, infos in enumerate(slices) for info in infos}
    key = Secrets.unchanged(run.secret.strip()).derive("arrivals").hex()
    return Neighbours(hosts.fleets, hosts.port + ARRIVALS_PORT_OFFSET, key, dispatchers, layers)


async def _run_clients(run: Run, clock: Clock, part: Part, options: BenchOptions) -> None:
    """The first of these parts is also the operator, who publishes and watches the status."""
    journal = Journal(run.out)
    processes = options.client_processes or parts.count_client_processes(run.scenario, part.of)
    own_fronts = list(enumerate(run.urls))[part.number :: part.of]
    chores = [probe_front(index, url, clock, journal) for index, url in own_fronts]
    if part.number == 0:
        chores += [_publish_all(run, clock), watch_status(run.urls, clock, journal)]
    with open_pool(processes) as pool:
        clients = Clients(run, pool, processes, part.number, part.of)
        async with meanwhile(*chores):
            await clients.play(clock)
            # An audit would take the cores of coordinators and devices that are still being read.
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
