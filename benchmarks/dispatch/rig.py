"""A real coordinator with TLS on, and a stand-in for its engine that loads the dispatcher with known rows."""

import asyncio
import contextlib
import itertools
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from shoal.config import secrets
from shoal.config.tls import peer_security
from shoal.deploy.deployment import add_coordinators
from shoal.deploy.local import LocalCoordinator, plan_cluster, wait_for_status, wait_until_ready
from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.work import SUMS, Row, Work, encode_row, encode_work
from shoal.model.format import Model
from shoal.origin.publishing import publish
from shoal.wire import peers
from shoal.wire.row_messages import Attach, ExpertOutput, FromDispatcher, Health, Priority, Rows, Verdict

TIMEOUT_S = 180


class Bundle(NamedTuple):
    rows: bytes
    answer: bytes


def solve(model: Model, rows: Sequence[Row]) -> Bundle:
    """Rows of the first layer, with the answer that they must get."""
    floor = model.manifest.floors[0]
    slices = tuple(Slice.load(model.path(info.hash)) for info in model.manifest.slices[0])
    sums, _ = compute(slices, encode_work(Work(floor, SUMS, rows)))
    return Bundle(b"".join(map(encode_row, rows)), sums)


def pinned(core: int, command: Sequence[object]) -> list[str]:
    return ["taskset", "-c", str(core), *map(str, command)]


@contextlib.asynccontextmanager
async def coordinator_of(
    model: Model, folder: Path, core: int, **changes: object
) -> AsyncIterator[LocalCoordinator]:
    """One process of each role, all on `core`."""
    (certified,) = add_coordinators(folder / "tls", ["127.0.0.1"], {})
    tls = {"tls": True, "ca_file": str(certified.ca_file), "cert_file": str(certified.cert_file)}
    (settings,) = plan_cluster(folder, [tls | {"drain_s": 0, "origin_gbit": 1000, **changes}])
    coordinator = LocalCoordinator(settings, secrets.new_secret())
    coordinator.command = pinned(core, coordinator.command)
    coordinator.bootstrap()
    try:
        async with asyncio.timeout(TIMEOUT_S):
            await wait_until_ready([coordinator])
            await publish(model.files.parent, settings.url, secrets.admin_key(settings), ca=settings.ca_file)
        yield coordinator
    finally:
        await coordinator.stop()


async def wait_until_settled(coordinator: LocalCoordinator, devices: int) -> None:
    async with asyncio.timeout(TIMEOUT_S):
        await wait_for_status(
            [coordinator.url],
            lambda status: status["devices"] >= devices and status["settled"],
            [coordinator],
            coordinator.settings.ca_file,
            ready=True,
        )


def processes_of(coordinator: LocalCoordinator) -> dict[str, psutil.Process]:
    """By the last part of their module's name."""
    supervisor = psutil.Process(coordinator.pgid)
    roles = {role.cmdline()[-3].rpartition(".")[2]: role for role in supervisor.children()}
    return roles | {"supervisor": supervisor}


def cpu_s(coordinator: LocalCoordinator) -> Counter[str]:
    """So far, user and system, of each role and of this process."""
    used = {name: sum(process.cpu_times()[:2]) for name, process in processes_of(coordinator).items()}
    return Counter(used | {"load": time.process_time()})


class Load:
    """Keeps bundles in flight at the dispatcher of the first layer, and compares every answer."""

    def __init__(self, coordinator: LocalCoordinator, model: Model) -> None:
        self.answered = self.ahead_of_proofs = 0
        self._version, self._ids = model.version, itertools.count()
        self._owed: dict[int, bytes] = {}
        self._wrong, self._sending = 0, False
        self._attached = asyncio.Event()
        settings = coordinator.settings
        self._dialer = peers.Dialer(
            settings.local_host,
            settings.peer_port("dispatcher"),
            peer_security(settings),
            FromDispatcher,
            self._hear,
            lambda link: link.send(Attach()),
            timeout_s=TIMEOUT_S,
        )

    @contextlib.asynccontextmanager
    async def running(
        self, bundles: Sequence[Bundle], priority: Priority, in_flight: int
    ) -> AsyncIterator[None]:
        await self._attached.wait()
        self._bundles, self._priority, self._sending = itertools.cycle(bundles), priority, True
        for _ in range(in_flight):
            self._ask(self._dialer.link)
        yield
        self._sending = False
        async with asyncio.timeout(TIMEOUT_S):
            while self._owed:
                await asyncio.sleep(0.05)
        if self._wrong:
            raise SystemExit(f"{self._wrong} answers were wrong")

    def close(self) -> None:
        self._dialer.close()

    def _ask(self, link: peers.Link) -> None:
        number, bundle = next(self._ids), next(self._bundles)
        self._owed[number] = bundle.answer
        link.send(
            Rows(number, self._version, 0, self._priority, self._priority is Priority.REPLY, bundle.rows)
        )

    def _hear(self, link: peers.Link, message: FromDispatcher) -> None:
        if isinstance(message, ExpertOutput):
            self._wrong += message.totals != self._owed.pop(message.bundle)
            self.answered += 1
            self.ahead_of_proofs += not message.checked
            if self._sending:
                self._ask(link)
        elif isinstance(message, Verdict):
            self._wrong += not message.right
        elif isinstance(message, Health):
            self._attached.set()


def split_cores() -> tuple[int, list[int]]:
    """Pins this process to the first of its cores. Returns that one, and the others."""
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {first})
    return first, others
