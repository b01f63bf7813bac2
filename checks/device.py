"""One device process: the real worker behind a tap. It reads its plan, and prints its record."""

import asyncio
import contextlib
import itertools
import json
import random
import sys
from functools import partial
from pathlib import Path
from typing import Any, cast

import msgspec

from checks import links, records
from checks.conduct import ROLES, Habits, Withheld
from checks.records import Drought, now_ms
from checks.tap import Tap, note
from checks.web import open_session
from shoal.model.experts.expert import compute
from shoal.wire.connection import Connection, Listener
from shoal.worker.core import Worker
from shoal.worker.disk_cache import DiskCache
from shoal.worker.identity import load_identity
from shoal.worker.line import Line
from shoal.worker.machine import Machine, Uplink
from shoal.worker.receipts import Receipts

SETTLE_S, STAY_MS = 60.0, 8_000
SMALL_ROLES = ("prover", "framer", "gpu", "accomplice", "lurker")  # These hold part of a layer.
FLEETS = ("mixed", "whole", "small", "ring")
LINKS = {"prover": links.FAR, "framer": links.FRAMERS, "bluffer": links.BLUFFERS, "gpu": links.PLAIN}
LINKS |= {"colluder": links.BLUFFERS, "accomplice": links.FRAMERS, "lurker": links.FRAMERS}


class Plan(msgspec.Struct):
    role: str
    urls: list[str]
    ca: str | None
    folder: str
    debts: str
    models: list[str]
    seed: int
    until: int
    droughts: list[Drought]
    fleet: str  # One of FLEETS.
    homes: list[str] = []  # The cluster's fleets that it joins by turns. With none, the cluster chooses.
    belongs: str = ""  # A witness's `home`, which need not be the fleet that it asks for.
    invitation: str | None = None


class TappedMachine(Machine):
    def __init__(self, role: str, habits: Habits, *machine: Any, **named: Any) -> None:
        super().__init__(*machine, **named)
        self.taps: list[Tap] = []
        self._role, self._habits = role, habits

    def own_cluster(self) -> str:
        """A witness meets a trial, and so must know whose welcome to take."""
        return self.name_in_welcomes if self._role == "witness" else ""

    async def dial(self, url: str, listener: Listener) -> Connection:
        tap = ROLES[self._role](len(self.taps), cast(Line, listener), self._habits)
        self.taps.append(tap)
        tap.open(await super().dial(url, tap), url)
        note(records.Dialled(now_ms(), tap.number, url))
        return tap


def layers_of(model: str) -> list[list[dict[str, Any]]]:
    return list(json.loads(Path(model, "manifest.json").read_bytes())["slices"])


def is_rounded(model: str) -> bool:
    return bool(json.loads(Path(model, "manifest.json").read_bytes())["arithmetic"] > 1)


def slices_of(model: str) -> list[dict[str, Any]]:
    return [info for layer in layers_of(model) for info in layer]


def counterparts(models: list[str]) -> dict[str, Path]:
    return {
        own["hash"]: Path(other, "files", theirs["hash"])
        for model, other in zip(models, models[1:] + models[:1], strict=True)
        for own, theirs in zip(slices_of(model), slices_of(other), strict=True)
    }


def equip(plan: Plan) -> tuple[links.Link, int]:
    """A device's link, and its budget in bytes."""
    layers = layers_of(plan.models[0])
    link = LINKS.get(plan.role, links.PLAIN if plan.fleet == "whole" else links.THIN)
    if plan.role in SMALL_ROLES or plan.fleet == "small":
        return link, sum(info["size_bytes"] for info in layers[0]) - 1
    if plan.role == "witness":  # It is alone in its fleet, through rollouts too.
        return links.Link(0.002), sum(
            info["size_bytes"] for model in plan.models for info in slices_of(model)
        )
    return link, sum(info["size_bytes"] for layer in layers for info in layer)


async def sleep_until(at: int) -> None:
    await asyncio.sleep((at - now_ms()) / 1000)


async def report_droughts(plan: Plan, machine: TappedMachine) -> None:
    for at in (at for each in plan.droughts for at in (each.began, each.ended)):
        while now_ms() < at:
            await sleep_until(at)
        for tap in machine.taps:
            tap.report_holdings()


async def live(plan: Plan) -> None:
    folder = Path(plan.folder)
    identity = load_identity(folder)
    note(records.Started(now_ms(), 0, identity.id, plan.role, plan.belongs))
    link, budget_bytes = equip(plan)
    loot, debts = folder.parent / "loot", Path(plan.debts)
    withheld = Withheld({slices_of(model)[0]["hash"] for model in plan.models}, plan.droughts)
    habits = Habits(
        random.Random(plan.seed), plan.until, link, loot, debts, counterparts(plan.models), withheld
    )
    async with open_session(Path(plan.ca) if plan.ca else None, reuse=True) as session:
        slice_cache = DiskCache(folder / "slices", budget_bytes, session, None)
        parts = plan.urls, session, slice_cache, compute, Uplink(None)
        machine = TappedMachine(
            plan.role, habits, *parts, find_key=partial(asyncio.sleep, 0, plan.invitation)
        )
        machine.device, receipts, credentials = identity.id, Receipts(), identity.credentials()
        credentials.cluster_key = plan.invitation
        async with asyncio.TaskGroup() as group:
            reporting = group.create_task(report_droughts(plan, machine))
            for machine.wished_fleet in itertools.cycle(plan.homes or [""]):
                terms = credentials, budget_bytes, plan.role
                worker = Worker(
                    machine, *terms, receipts=receipts, claims_in_parts=False, cluster=machine.own_cluster
                )
                running = group.create_task(worker.run())
                if len(plan.homes) < 2 or now_ms() + 2 * STAY_MS > plan.until:
                    break
                await sleep_until(now_ms() + STAY_MS)
                running.cancel()  # With no goodbye, so it claims at the next fleet what this one owes.
                await asyncio.wait([running])
            await sleep_until(plan.until)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(worker.drain(), SETTLE_S)
            note(records.Ended(now_ms(), 0, "unsettled" if worker.unsettled else "settled"))
            running.cancel()
            reporting.cancel()


if __name__ == "__main__":
    asyncio.run(live(msgspec.json.decode(sys.stdin.buffer.read(), type=Plan)))
