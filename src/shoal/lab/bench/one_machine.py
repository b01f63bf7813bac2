"""A whole run on this machine's loopback."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from shoal.config.secrets import new_secret
from shoal.config.settings import Settings
from shoal.deploy.local import plan_cluster, wait_for_status, wait_until_ready
from shoal.errors import BadInput
from shoal.lab.bench import parts
from shoal.lab.bench.gauges import LAST_READING_S, watch_metrics
from shoal.lab.bench.journal import Journal
from shoal.lab.bench.models import make_versions, plant_keys
from shoal.lab.bench.observer import Json, watch_status
from shoal.lab.bench.parts import COORDINATORS_SHARE, FLEET_SHARE, BenchOptions, Clients, Run, meanwhile
from shoal.lab.bench.pool import ProcessPool, open_pool
from shoal.lab.bench.stage import Stage
from shoal.lab.bench.switchboard import proxied_hosts
from shoal.lab.bench.usage import Meter
from shoal.lab.clock import Clock
from shoal.lab.fleet.cable import Cable
from shoal.lab.fleet.launch import Fleet, count_shards
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.load.audit import trunk_bytes
from shoal.lab.scenario import IsolateCoordinator, Scenario
from shoal.lab.trust import certify
from shoal.model.format import Model
from shoal.system.cores import core_numbers, usable_cores

log = logging.getLogger(__name__)

PINNING_CORES = 16  # A run that gives its coordinators so many has the machine to itself.
SESSIONS_PER_CORE, DEVICES_PER_CORE = 10, 500  # A small scenario gets no more cores than this.
START_TIMEOUT_S = 240.0
JOINS_PER_S = 50  # The slowest pace at which a warm-up still counts as under way.
TRUNK_BYTES_PER_S = 50e6  # Likewise.
SETTLED_FOR_S = 1.0
LEAD_S = 2.0  # For the processes to learn when the ramp begins.


class Ready(NamedTuple):
    run: Run
    stage: Stage
    fleet: Fleet


async def run_here(scenario: Scenario, options: BenchOptions, out: Path, folder: Path) -> None:
    """Leaves its records in `out`, and models and the coordinators' data in `folder`."""
    processes = options.client_processes or parts.count_client_processes(scenario)
    with open_pool(processes) as pool:
        async with warmed_up(scenario, options, pool, out, folder) as (run, stage, fleet):
            clients, clock = Clients(run, pool, processes), Clock(time.time() + LEAD_S + scenario.ramp_s)
            await _play(run, clock, stage, fleet, clients)
    await clients.audit(clock)


@contextlib.asynccontextmanager
async def warmed_up(
    scenario: Scenario, options: BenchOptions, pool: ProcessPool, out: Path, folder: Path
) -> AsyncIterator[Ready]:
    """A cluster that has the model, and its fleet. The pool must not have started a process yet."""
    cable = Cable() if scenario.paced else None
    proxied = any(isinstance(event, IsolateCoordinator) for event in scenario.events)
    secret = new_secret()
    plan = _plan(scenario, options, folder, secret, proxied)
    shards = options.fleet_processes or count_shards(scenario, max(1, int(usable_cores() * FLEET_SHARE)))
    log.info(
        "coordinators: %d, with %d dispatchers and %d engines; fleet processes: %d",
        len(plan),
        *(sum(settings.count(kind) for settings in plan) for kind in ("dispatcher", "engine")),
        shards,
    )
    stage = Stage(scenario, plan, range(len(plan)), secret, out, options.release)
    async with stage.running(bootstrap=True, proxied=proxied):
        run = Run(scenario, plan, await pool.run(make_versions, scenario, folder), out, secret)
        fleet_plan = FleetPlan(scenario, run.urls, run.toy_slice_bytes, shards)
        async with Fleet(fleet_plan, out / "fleet", cable) as fleet:
            _keep_off_pinned_cores(fleet.pids, plan)
            await _warm_up(run, stage, fleet)
            yield Ready(run, stage, fleet)


def _plan(
    scenario: Scenario, options: BenchOptions, folder: Path, secret: str, proxied: bool
) -> list[Settings]:
    sessions = sum(kind.sessions for kind in scenario.chats)
    needed = math.ceil(sessions / SESSIONS_PER_CORE + scenario.device_count / DEVICES_PER_CORE)
    if scenario.model.architecture == "deepseek_v3_trunk":
        needed = usable_cores()
    cores = options.cores or min(needed, int(usable_cores() * COORDINATORS_SHARE))
    common = parts.common_settings(scenario, options.release, folder) | {"api_keys": False}
    common |= certify(folder, secret) if scenario.tls else {}
    common |= {"cores": max(2, cores // scenario.coordinators), "trusted_proxies": ["127.0.0.0/8"]}
    hosts: list[Json] = [proxied_hosts(index) if proxied else {} for index in range(scenario.coordinators)]
    if cores >= PINNING_CORES:
        each = cores // scenario.coordinators
        hosts = [
            own | {"pinned_cores": core_numbers()[at * each : (at + 1) * each]}
            for at, own in enumerate(hosts)
        ]
    return plan_cluster(folder, [options.over(common | own) for own in hosts])


def _keep_off_pinned_cores(shards: list[int], plan: list[Settings]) -> None:
    """A pinned process can't move away, so it would wait for devices that really have their own cores."""
    pinned = {
        settings.pinned_core(kind, index)
        for settings in plan
        for kind in ("dispatcher", "engine")
        for index in range(settings.count(kind))
    }
    if len(shards) <= len(free := set(core_numbers()) - pinned) < usable_cores():
        for shard, core in zip(shards, sorted(free, reverse=True), strict=False):
            os.sched_setaffinity(shard, {core})


async def _warm_up(run: Run, stage: Stage, fleet: Fleet) -> None:
    scenario, coordinators = run.scenario, list(stage.coordinators.values())
    started_s, step = time.monotonic(), "start"
    latest: Json = {}

    def has_settled(status: Json) -> bool:
        latest.update({key: status[key] for key in ("devices", "settled", "uncovered_slices", "serving")})
        serves = status["serving"] or status["uncovered_slices"]
        return bool(status["devices"] >= scenario.device_count and status["settled"] and serves)

    loading_s = trunk_bytes(Model.open(run.versions[0])) / TRUNK_BYTES_PER_S
    try:
        async with asyncio.timeout(START_TIMEOUT_S + loading_s + scenario.device_count / JOINS_PER_S):
            await wait_until_ready(coordinators)
            step = "take the model"
            if scenario.model.folded:
                await asyncio.to_thread(plant_keys, run.versions[0], run.plan, run.secret)
            await parts.publish_version(run, 0)
            step = "welcome every device"
            await fleet.joined()
            step = "settle"
            for pause_s in (SETTLED_FOR_S, 0) if scenario.start == "warm" else ():
                await wait_for_status(run.urls, has_settled, coordinators)
                await asyncio.sleep(pause_s)
    except TimeoutError:
        raise BadInput(f"the cluster did not {step} in time {latest or ''}; see {run.out}") from None
    log.info("ready after %.0f s, at %s", time.monotonic() - started_s, " ".join(run.urls))


async def _play(run: Run, clock: Clock, stage: Stage, fleet: Fleet, clients: Clients) -> None:
    journal = Journal(run.out)
    log.info("playing a ramp of %g s, then %g s", run.scenario.ramp_s, run.scenario.duration_s)
    fleet.begin(clock.time_zero)
    chores = (
        Meter(run.plan).run(clock, journal),
        watch_status(run.urls, clock, journal),
        watch_metrics(run.urls, clock, journal),
        parts.play_publishing(run, clock),
    )
    async with meanwhile(*chores), asyncio.TaskGroup() as tasks:
        tasks.create_task(stage.play(clock, run.origin_gbit, parts.coordinator_events(run.scenario)))
        tasks.create_task(clients.play(clock))
        tasks.create_task(parts.settle_fleet(run, fleet))
        tasks.create_task(clock.sleep_until(run.scenario.duration_s + LAST_READING_S))
