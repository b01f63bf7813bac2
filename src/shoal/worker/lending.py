"""One run of `shoal worker`: spells of serving, with rests between them, until it is stopped."""

import asyncio
import contextlib
import time
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from shoal.errors import BadInput
from shoal.worker.backend import Compute
from shoal.worker.core import Worker
from shoal.worker.deed import fetch_deed
from shoal.worker.disk_shelf import DiskShelf
from shoal.worker.display import Display
from shoal.worker.downlink import Downlink
from shoal.worker.host import Shelf
from shoal.worker.identity import Identity
from shoal.worker.machine import Machine, Uplink
from shoal.worker.memory import load_memory, save_memory
from shoal.worker.memory_shelf import MemoryShelf
from shoal.worker.receipts import Receipts
from shoal.worker.rest import Rest
from shoal.worker.stranded import rescue_stranded
from shoal.worker.strongbox import Strongbox
from shoal.worker.upgrading import command_line

DRAIN_S = 8.0
REMEMBER_EVERY_S, REVIEW_RECEIPTS_EVERY_S = 10.0, 0.25
ASK_CREDIT_EVERY_S, ASK_CREDIT_AGAIN_S = 1800.0, 5.0
ASK_FRONTS_EVERY_S = 600.0


@dataclass(frozen=True)
class Terms:
    """What the owner has chosen."""

    urls: list[str]
    folder: Path
    budget_bytes: int
    for_gpu: bool = False
    memory_only: bool = False
    name: str | None = None  # None keeps the last one.
    owner: str | None = None
    up_bytes_per_s: float | None = None
    down_bytes_per_s: float | None = None
    daily_bytes: int | None = None
    on_battery: bool = False
    ca: Path | None = None


def advice_to_move(terms: Terms) -> str:
    move = ["shoal", "identity", "move", terms.urls[0], "--dir", str(terms.folder)]
    move += ["--ca", str(terms.ca)] if terms.ca else []
    return (
        "this identity is from version 0.1, and its id and credit move to its key once. That shows "
        "the cluster its old secret, so begin with the one where it has earned. "
        f"Run: {command_line(*move)}"
    )


class Lending:
    def __init__(
        self, terms: Terms, identity: Identity, compute: Compute, session: aiohttp.ClientSession
    ) -> None:
        self._terms, self._identity, self._session = terms, identity, session
        self._credentials = identity.credentials()
        memory = self._memory = load_memory(terms.folder, identity.id)
        memory.name = memory.name if terms.name is None else terms.name
        memory.owner = memory.owner if terms.owner is None else terms.owner
        self._rest = Rest(memory, terms.daily_bytes, on_battery=terms.on_battery)
        uplink = self._uplink = Uplink(terms.up_bytes_per_s, self._rest.count)
        downlink = Downlink(terms.down_bytes_per_s, self._rest.count)
        if terms.memory_only:
            shelf: Shelf = MemoryShelf(session, downlink)
        else:
            slices = terms.folder / "slices"
            shelf = DiskShelf(slices, terms.budget_bytes, session, downlink, for_gpu=terms.for_gpu)
        self._machine = Machine(terms.urls, session, shelf, compute, uplink, downlink, self._on_answer)
        if not set(memory.urls) & set(terms.urls):  # It may be another cluster.
            memory.fronts = []
        memory.urls, self._machine.earlier_fronts = terms.urls, memory.fronts
        self.receipts, self.receipts_are_kept = Receipts(), False
        self._strongbox = Strongbox(terms.folder, identity.id, self.receipts)
        self._writer = ThreadPoolExecutor(1)
        self._display = Display(shelf, self.receipts)
        self._stopping, self._hurried = asyncio.Event(), asyncio.Event()

    def stop(self) -> None:
        """The first time, it settles the credit. The second time, it doesn't wait for that."""
        (self._hurried if self._stopping.is_set() else self._stopping).set()

    async def run(self) -> None:
        try:
            await _race(
                self._lend(),
                self._display.show(),
                self._remember(),
                self._guard_receipts(),
                self._follow_credit(),
                self._follow_fronts(),
            )
        finally:
            self._machine.close()
            self._writer.shutdown()
            self.receipts_are_kept = self._strongbox.close(time.time())
            save_memory(self._memory, self._terms.folder)

    async def _lend(self) -> None:
        while not self._stopping.is_set():
            self._display.resting = self._rest.reason()
            if self._display.resting:
                await _race(self._rest.ended(), self._stopping.wait())
            else:
                worker = self._display.worker = self._new_worker()
                rescue = rescue_stranded(
                    self.receipts, worker.downloads, self._machine.find_slice, self._machine.sleep
                )
                await _race(worker.run(), rescue, self._drain_when_due(worker))

    def _new_worker(self) -> Worker:
        return Worker(
            self._machine,
            self._credentials,
            self._terms.budget_bytes,
            self._memory.name,
            self._memory.owner,
            receipts=self.receipts,
            fronts=lambda: self._machine.fronts,
            save_up=self._uplink.save_up,
        )

    async def _drain_when_due(self, worker: Worker) -> None:
        await _race(self._rest.begun(), self._stopping.wait())
        await _race(worker.drain(), asyncio.sleep(DRAIN_S), self._hurried.wait())

    async def _on_answer(self, url: str) -> None:
        self._memory.fronts = self._machine.fronts or self._memory.fronts
        await self._enrol(url)

    async def _enrol(self, url: str) -> None:
        """It asks each time, since the cluster may be a new one. Without the store, the last deed does."""
        if self._identity.secret is None:
            return
        credentials = self._credentials
        try:
            credentials.deed = await fetch_deed(self._session, url, self._identity) or credentials.deed
        except OSError:
            if credentials.deed is None:
                raise
        if credentials.deed is None:
            raise BadInput(advice_to_move(self._terms))

    async def _remember(self) -> None:
        while True:
            await asyncio.wrap_future(self._writer.submit(save_memory, self._memory, self._terms.folder))
            await asyncio.sleep(REMEMBER_EVERY_S)

    async def _guard_receipts(self) -> None:
        while True:
            await asyncio.shield(
                asyncio.wrap_future(self._writer.submit(self._strongbox.review(time.time())))
            )
            await asyncio.sleep(REVIEW_RECEIPTS_EVERY_S)

    async def _follow_credit(self) -> None:
        """It asks seldom, but once more when work that the last answer may have lacked is settled."""
        while True:
            with contextlib.suppress(OSError):
                self._display.note_total(await self._machine.read_credit(self._identity.id))
                was_unsettled, due_at = self._is_settling(), time.monotonic() + ASK_CREDIT_EVERY_S
                while time.monotonic() < due_at and (self._is_settling() or not was_unsettled):
                    await asyncio.sleep(ASK_CREDIT_AGAIN_S)
            await asyncio.sleep(ASK_CREDIT_AGAIN_S)

    async def _follow_fronts(self) -> None:
        """A worker that keeps a dispatcher never looks for one, and so would hear of no new coordinator."""
        while True:
            await asyncio.sleep(ASK_FRONTS_EVERY_S)
            with contextlib.suppress(OSError, BadInput):
                await self._machine.find_dispatchers()

    def _is_settling(self) -> bool:
        return self.receipts.count > len(self.receipts.stranded)


async def _race(*coroutines: Coroutine[object, None, object]) -> None:
    """Runs them until one ends, and raises what that one raised."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for task in done:
        task.result()
