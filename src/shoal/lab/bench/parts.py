"""The steps of a run. One machine takes them all; on several, each part takes its own."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Coroutine, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from shoal.config.secrets import Secrets
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.lab import card
from shoal.lab.bench.models import largest_slice_bytes, publish_events, slices_by_version
from shoal.lab.bench.observer import POLL_S, read_ledger
from shoal.lab.bench.pool import ProcessPool, open_pool
from shoal.lab.bench.records import ClientsRecord, LedgerRecord, save_record
from shoal.lab.bench.release import Release
from shoal.lab.clock import Clock
from shoal.lab.fleet.launch import Fleet
from shoal.lab.fleet.records import read_records
from shoal.lab.fleet.roster import draw_roster, prefix_table
from shoal.lab.fleet.scale import Scale
from shoal.lab.load.audit import audit, combine, trunk_bytes
from shoal.lab.load.batches import play_batch
from shoal.lab.load.records import BatchTally, Conversation, Timing
from shoal.lab.load.sessions import LoadPlan, play_shard
from shoal.lab.scenario import CoordinatorEvent, Scenario
from shoal.model.format import Model
from shoal.origin.publishing import publish
from shoal.system.cores import usable_cores
from shoal.system.memory import usable_memory_bytes

log = logging.getLogger(__name__)

UNTHROTTLED_GBIT = 1e6
# Of a machine that they share. They add up to more than it, because no process is busy all the time.
COORDINATORS_SHARE, FLEET_SHARE = 3 / 4, 3 / 8
# Fewer layers make tokens sooner, and a client process that is busy with them would add to their gaps.
SESSIONS_PER_LAYER, SESSIONS_PER_PROCESS = 25, (100, 500)
AUDIT_BATCH = 4  # Conversations to a task.
AUDIT_MEMORY_SHARE = 1 / 4  # For the copies of the trunk, one in each process.


@dataclass(frozen=True)
class BenchOptions:
    """What the command line changes. None is for the bench to choose."""

    settings: dict[str, Any]
    cores: int | None = None
    fleet_processes: int | None = None
    client_processes: int | None = None
    release: Release = field(default_factory=Release)

    def over(self, settings: dict[str, Any]) -> dict[str, Any]:
        modules = settings.get("modules", {}) | self.settings.get("modules", {})
        return settings | self.settings | {"modules": modules}


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    plan: Sequence[Settings]  # Every coordinator's.
    versions: list[Path]
    out: Path
    secret: str

    @property
    def urls(self) -> list[str]:
        return [settings.url for settings in self.plan]

    @property
    def toy_slice_bytes(self) -> int:
        return largest_slice_bytes(self.versions[0])

    @property
    def origin_gbit(self) -> float:
        """Each coordinator's share: the leader adds them up."""
        return Scale(self.scenario, self.toy_slice_bytes).origin_gbit / self.scenario.coordinators


def common_settings(scenario: Scenario, release: Release, folder: Path) -> dict[str, Any]:
    """Writes the files that they name into `folder`."""
    table = folder / "prefixes.txt"
    table.write_text(prefix_table(scenario))
    settings: dict[str, Any] = {"prefix_table": str(table), "origin_gbit": UNTHROTTLED_GBIT}
    modules = {"dispatcher": release.guest("deep_dispatch")} if scenario.model.folded else {}
    if scenario.lease_s:
        settings["lease_s"] = scenario.lease_s
    if scenario.drafts:
        drafts = folder / "drafts.json"
        drafts.write_bytes(msgspec.json.encode(scenario.drafts))
        settings["drafter"], modules["engine"] = str(drafts), release.guest("emulated_drafts")
    if scenario.card:
        settings["shared_trunk"], modules["trunk"] = True, card.__name__
    return settings | {"modules": modules}


def coordinator_events(scenario: Scenario) -> dict[int, CoordinatorEvent]:
    return {number: e for number, e in enumerate(scenario.events) if isinstance(e, CoordinatorEvent)}


def count_client_processes(scenario: Scenario, parts: int = 1) -> int:
    least, most = SESSIONS_PER_PROCESS
    each = min(max(SESSIONS_PER_LAYER * scenario.model.layers, least), most)
    return math.ceil(max(1, sum(kind.sessions for kind in scenario.chats)) / parts / each)


@contextlib.asynccontextmanager
async def meanwhile(*chores: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Runs the chores until the block ends. One that fails ends the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(chore) for chore in chores]
        yield
        for task in tasks:
            task.cancel()


async def publish_version(run: Run, number: int) -> None:
    """Tries front after front, since a fault may strike in the middle."""
    while True:
        for url in run.urls:
            try:
                await publish(run.versions[number], url, Secrets.unchanged(run.secret.strip()).admin_key)
                return
            except (BadInput, aiohttp.ClientError, TimeoutError) as error:
                log.info("cannot publish at %s yet: %s", url, error)
            await asyncio.sleep(4 * POLL_S)


async def play_publishing(run: Run, clock: Clock) -> None:
    for number, event in enumerate(publish_events(run.scenario), 1):
        await clock.sleep_until(event.at_s)
        log.info("%.0f s: publish", clock.now_s())
        await publish_version(run, number)


async def settle_fleet(run: Run, fleet: Fleet) -> None:
    """Waits for the devices' last claims, and then reads what the ledger holds for them."""
    await fleet.finished()
    own = {device for record in read_records([run.out]) for device in record.accounts}
    # Other parts' devices may still be claiming. Credit for a device that nobody runs stays in.
    others = {profile.id for profile in draw_roster(run.scenario)} - own
    if balances := await read_ledger(run.urls):
        balances = {device: pieces for device, pieces in balances.items() if device not in others}
    dispatchers = {
        f"{settings.public_host}:{settings.public_port('dispatcher', index)}": settings.process_name(
            "dispatcher", index
        )
        for settings in run.plan
        for index in range(settings.count("dispatcher"))
    }
    save_record(LedgerRecord(balances, dispatchers), run.out)


class Clients:
    """One part of the chats, dealt over `processes` of the pool."""

    def __init__(self, run: Run, pool: ProcessPool, processes: int, part: int = 0, parts: int = 1) -> None:
        self._run, self._pool, self._part, self._parts = run, pool, part, parts
        self._shards = range(part, parts * processes, parts)
        self._timings: list[Timing] = []
        self._conversations: list[Conversation] = []
        self._batch: BatchTally | None = None

    async def play(self, clock: Clock) -> None:
        run = self._run
        context = Model.open(run.versions[0]).manifest.architecture.context
        plans = (
            LoadPlan(run.scenario, run.urls, context, clock.time_zero, shard, self._shards.stop)
            for shard in self._shards
        )
        chats = asyncio.gather(*(self._pool.run(play_shard, plan) for plan in plans))
        if run.scenario.batch and not self._part:
            self._batch, self._conversations = await play_batch(
                run.scenario, run.scenario.batch, run.urls, clock
            )
        for timings, conversations in await chats:
            self._timings += timings
            self._conversations += conversations

    async def audit(self, clock: Clock) -> None:
        run = self._run
        log.info("comparing %d conversations with the reference", len(self._conversations))
        # The longest go first, so that no core is left with one at the end.
        todo = sorted(self._conversations, key=lambda each: -sum(turn.max_tokens for turn in each.turns))
        batches = [todo[first : first + AUDIT_BATCH] for first in range(0, len(todo), AUDIT_BATCH)]
        each_bytes = sum(trunk_bytes(Model.open(folder)) for folder in run.versions)
        fitting = int(AUDIT_MEMORY_SHARE * usable_memory_bytes() / each_bytes)
        processes = max(1, min(usable_cores(), len(batches) // AUDIT_BATCH, fitting))
        with open_pool(processes) as pool:
            how = usable_cores() // processes, run.scenario.card
            audits = (pool.run(audit, run.versions, each, *how) for each in batches)
            findings = combine(await asyncio.gather(*audits))
        slices = slices_by_version(run.versions)
        record = ClientsRecord(
            run.scenario,
            clock.time_zero,
            self._part,
            self._parts,
            self._timings,
            findings,
            slices,
            self._batch,
        )
        save_record(record, run.out)
