"""One run of `shoal worker`: spells of serving, with rests between them, until it is stopped."""

import asyncio
import contextlib
import gc
import threading
import time
from collections.abc import Container, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp

from shoal.errors import BadInput
from shoal.system.cores import usable_cores
from shoal.wire import local_key
from shoal.worker import control
from shoal.worker.attestation import fetch_attestation
from shoal.worker.backend import Compute
from shoal.worker.control import DRAIN_S
from shoal.worker.core import Worker
from shoal.worker.disk_cache import DiskCache
from shoal.worker.display import Display
from shoal.worker.downlink import Downlink
from shoal.worker.giving_way import GivingWay
from shoal.worker.hours import Hours
from shoal.worker.identity import Identity
from shoal.worker.machine import Machine, Uplink
from shoal.worker.memory import load_memory, save_memory
from shoal.worker.memory_cache import MemoryCache
from shoal.worker.receipt_store import ReceiptStore
from shoal.worker.receipts import Receipts, split_hashes
from shoal.worker.rest import Rest
from shoal.worker.stranded import borrow_for_stranded, rescue_stranded
from shoal.worker.traffic import Caps, Traffic, on_the_wire
from shoal.worker.upgrading import command_line

# A rest may outlast the day in which a receipt can be claimed, so a resting device goes on trying.
CLAIM_FOR_S, FIRST_CLAIM_PAUSE_S, LONGEST_CLAIM_PAUSE_S = 60.0, 5.0, 1800.0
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
    caps: Caps = field(default_factory=Caps)
    hours: Hours | None = None
    cpu_percent: float | None = None  # Of all cores together.
    on_battery: bool = False
    giving_way: GivingWay | None = None
    ca: Path | None = None
    cluster_keys: Sequence[str] = ()  # For a private cluster that is not its owner's own, on this machine.
    fleet: str | None = None  # In place of the one that the cluster offers.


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
        self._traffic = Traffic(memory, terms.caps)
        self._rest = Rest(
            self._traffic, terms.hours, on_battery=terms.on_battery, giving_way=terms.giving_way
        )
        self._rest.pause(control.read_pause(terms.folder))
        uplink = self._uplink = Uplink(terms.up_bytes_per_s, self._count)
        downlink = self._downlink = Downlink(terms.down_bytes_per_s, self._count)
        self._slice_cache: MemoryCache | DiskCache = MemoryCache(session, downlink)
        most_cores = terms.cpu_percent and usable_cores() * terms.cpu_percent / 100
        self._machine = Machine(
            terms.urls,
            session,
            self._slice_cache,
            compute,
            uplink,
            downlink,
            self._on_answer,
            most_cores,
            self._find_cluster_key,
        )
        self._credentials.kept_keys = terms.cluster_keys
        self._machine.device, self._machine.wished_fleet = identity.id, terms.fleet or ""
        if not set(memory.urls) & set(terms.urls):  # It may be another cluster.
            memory.fronts, memory.elsewhere = [], []
        memory.urls, self._machine.earlier_fronts = terms.urls, memory.fronts
        self._machine.elsewhere = memory.elsewhere
        self._machine.cluster = memory.cluster if memory.fronts else ""
        self.receipts, self.receipts_are_kept = Receipts(), False
        self._receipt_store = ReceiptStore(terms.folder, identity.id, self.receipts)
        self._writer = ThreadPoolExecutor(1)
        self._display = Display(self._slice_cache, self.receipts)
        self._stopping, self._hurried = asyncio.Event(), asyncio.Event()
        self._moving = asyncio.Event()  # To another fleet.

    def stop(self) -> None:
        """The first time, it settles the credit. The second time, it doesn't wait for that."""
        (self._hurried if self._stopping.is_set() else self._stopping).set()

    async def run(self) -> None:
        try:
            await self._find_cluster_key()  # First, so that no proxy gets a request for its owner's cluster.
            await _race(
                self._lend(),
                self._display.show(),
                self._obey(),
                self._remember(),
                self._guard_receipts(),
                self._follow_credit(),
                self._follow_fronts(),
            )
        finally:
            self._machine.close()
            self._writer.shutdown()
            self.receipts_are_kept = self._receipt_store.close(time.time())
            save_memory(self._memory, self._terms.folder)

    def _count(self, payload_bytes: int) -> None:
        self._rest.count(on_the_wire(payload_bytes))

    async def _lend(self) -> None:
        await asyncio.to_thread(self._trim_slices)
        while not self._stopping.is_set():
            self._display.resting = self._rest.reason()
            if self._display.resting:
                await _race(self._rest_out(), self._stopping.wait(), self._claim_at_rest())
            else:
                with self._emptying_the_slice_cache():
                    await self._serve()

    def _trim_slices(self) -> None:
        if (folder := self._terms.folder / "slices").is_dir():
            budget_bytes = 0 if self._terms.memory_only else self._terms.budget_bytes
            DiskCache(folder, budget_bytes, self._session, None, only=())

    async def _rest_out(self) -> None:
        while self._display.resting:
            self._display.resting = await self._rest.other_reason(self._display.resting)

    async def _end_is_due(self) -> None:
        async def rest_begins() -> None:
            self._display.resting = await self._rest.other_reason("")

        await _race(rest_begins(), self._stopping.wait(), self._moving.wait())

    async def _claim_at_rest(self) -> None:
        pause_s = FIRST_CLAIM_PAUSE_S
        tried: set[str] = set()
        while True:
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_CLAIM_PAUSE_S)
            may_go_on = asyncio.Event()
            if self.receipts.count or self._receipt_store.has_unloaded():
                with self._emptying_the_slice_cache():
                    worker = self._new_worker()
                    worker.claims_allowed = 0
                    await _race(
                        worker.run(), self._claim_one(worker, tried, may_go_on), asyncio.sleep(CLAIM_FOR_S)
                    )
            if may_go_on.is_set() and self.receipts.count:
                with self._emptying_the_slice_cache():
                    if self.receipts.needed_slices():
                        await self._fill_slice_cache()
                    worker = self._new_worker()
                    await _race(worker.run(), self._settle_at_rest(worker))

    async def _claim_one(self, worker: Worker, tried: set[str], may_go_on: asyncio.Event) -> None:
        """A cluster that can't pay now costs the volunteer only a small claim, and that one's slices.

        It may be unable to check just some slices, so those that were `tried` wait for all others.
        """
        receipts = self.receipts
        await _meet_at_rest(worker)
        receipts.retry_stranded()
        if not receipts.unclaimed:
            return
        untried = [each for each in receipts.unclaimed if tried.isdisjoint(split_hashes(each.hashes))]
        if not untried:
            tried.clear()
        first = min(untried or receipts.unclaimed, key=lambda each: (not each.result, each.claim_bytes))
        tried.update(split_hashes(first.hashes))
        receipts.unclaimed.remove(first)
        receipts.unclaimed.appendleft(first)
        if not first.result:
            await self._fill_slice_cache(only=split_hashes(first.hashes))

        async def await_its_fate() -> None:
            while first in receipts.all and first not in receipts.stranded:
                await asyncio.sleep(REVIEW_RECEIPTS_EVERY_S)

        worker.claims_allowed = 1
        await _race(worker.drain(rests=True), await_its_fate())
        may_go_on.set()

    async def _settle_at_rest(self, worker: Worker) -> None:
        async def meet_and_drain() -> None:
            await _meet_at_rest(worker)
            await worker.drain(rests=True)

        shelved_for = self.receipts.cluster
        await _race(meet_and_drain(), asyncio.sleep(CLAIM_FOR_S))
        if self.receipts.stranded and self.receipts.cluster == shelved_for and self._may_download_at_rest():
            borrowing = borrow_for_stranded(self.receipts, worker.downloads, self._machine.find_slice)
            await _race(borrowing, self._cap_is_reached())
            if not self._may_download_at_rest():
                return
            self.receipts.retry_stranded()
            await _race(worker.drain(rests=True), asyncio.sleep(CLAIM_FOR_S))

    def _may_download_at_rest(self) -> bool:
        return not (self._traffic.is_day_spent or self._traffic.is_month_spent)

    async def _cap_is_reached(self) -> None:
        while self._may_download_at_rest():
            await asyncio.sleep(REVIEW_RECEIPTS_EVERY_S)

    async def _serve(self) -> None:
        self._moving.clear()
        await _race(self._fill_slice_cache(), self._end_is_due())
        if not (self._display.resting or self._stopping.is_set()):
            worker = self._display.worker = self._new_worker()
            rescue = rescue_stranded(
                self.receipts, worker.downloads, self._machine.find_slice, self._machine.sleep
            )
            await _race(worker.run(), rescue, self._drain_when_due(worker))

    async def _fill_slice_cache(self, only: Container[str] | None = None) -> None:
        terms, unwanted = self._terms, threading.Event()
        if terms.memory_only:
            return
        arguments = terms.folder / "slices", terms.budget_bytes, self._session, self._downlink
        try:
            cache = await asyncio.to_thread(
                DiskCache, *arguments, for_gpu=terms.for_gpu, is_unwanted=unwanted.is_set, only=only
            )
            self._slice_cache = self._machine.slice_cache = self._display.slice_cache = cache
        finally:
            unwanted.set()
        self.receipts.retry_stranded()

    @contextlib.contextmanager
    def _emptying_the_slice_cache(self) -> Iterator[None]:
        """A slice that no disk has stays for as long as a receipt needs it."""
        try:
            yield
        finally:
            if isinstance(self._slice_cache, MemoryCache):
                self._slice_cache.release(sparing=self.receipts.usable_slices(self._slice_cache.slices))
            else:
                self._slice_cache.release()
            self._display.worker, self.receipts.on_refusal = None, lambda: None
            gc.collect()  # The frames of a cancelled download hold what it had loaded.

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
            cluster=lambda: self._machine.name_in_welcomes,
            given=self._terms.urls,
        )

    async def _drain_when_due(self, worker: Worker) -> None:
        await self._end_is_due()
        await _race(
            worker.drain(rests=not self._stopping.is_set()), asyncio.sleep(DRAIN_S), self._hurried.wait()
        )

    async def _on_answer(self, url: str) -> None:
        self._memory.fronts = self._machine.fronts or self._memory.fronts
        self._memory.cluster, self._memory.elsewhere = self._machine.cluster, self._machine.elsewhere
        await self._enrol(url)

    async def _find_cluster_key(self) -> str | None:
        """It asks each time, since the key may have been replaced. Only proofs of it leave this process."""
        urls = [
            local_key.by_address(url) + end for end in (local_key.INVITATION, "") for url in self._terms.urls
        ]
        found = [await local_key.ask_for(url) for url in urls]
        known = [*found, self._credentials.cluster_key, *self._terms.cluster_keys]
        self._credentials.cluster_key = next(filter(None, known), None)
        return self._credentials.cluster_key

    async def _enrol(self, url: str) -> None:
        """It asks each time, since the cluster may be a new one. Without the store, it keeps the last."""
        if self._identity.secret is None:
            return
        credentials = self._credentials
        try:
            credentials.attestation = (
                await fetch_attestation(self._session, url, self._identity) or credentials.attestation
            )
        except OSError:
            if credentials.attestation is None:
                raise
        if credentials.attestation is None:
            raise BadInput(advice_to_move(self._terms))

    async def _obey(self) -> None:
        folder, was_away = self._terms.folder, False
        with contextlib.ExitStack() as locks:
            while True:
                is_asked, until = control.is_asked(folder), control.read_pause(folder)
                if was_away and until is not None:  # A drive that is plugged in again has lost its locks.
                    with contextlib.suppress(OSError, BadInput):
                        locks.enter_context(control.folder_lock(folder, 0))
                was_away = until is None
                self._rest.pause(until)
                if is_asked:
                    await asyncio.sleep(control.POLL_S)  # The answer should tell of that pause.
                    await asyncio.to_thread(control.answer, folder, self._status())
                await asyncio.sleep(control.LOOK_EVERY_S)

    def _status(self) -> control.Status:
        terms, traffic, slice_cache, display = self._terms, self._traffic, self._slice_cache, self._display
        return control.Status(
            device=self._identity.id,
            state=display.state(),
            resting=bool(display.resting) and not display.worker,
            credit=display.total(),
            run_credit=self.receipts.credited_pieces,
            unsettled_calls=self.receipts.count,
            slices_bytes=sum(map(slice_cache.size_bytes, slice_cache.slices)),
            budget_bytes=terms.budget_bytes,
            today_bytes=traffic.today_bytes,
            daily_cap_bytes=terms.caps.daily_bytes,
            month_bytes=traffic.month_bytes,
            monthly_cap_bytes=terms.caps.monthly_bytes,
            hours=str(terms.hours) if terms.hours else None,
            cpu_percent=terms.cpu_percent,
        )

    async def _remember(self) -> None:
        """At rest only what has changed, so that the disk can sleep. Else it must know that it can save."""
        saved = None
        while True:
            self._traffic.needs_saving.clear()
            if (copy := deepcopy(self._memory)) != saved or not self._display.resting:
                is_saved = await asyncio.wrap_future(
                    self._writer.submit(save_memory, copy, self._terms.folder)
                )
                self._rest.note_saving(is_saved)
                saved = copy if is_saved else None
            await _race(asyncio.sleep(REMEMBER_EVERY_S), self._traffic.needs_saving.wait())

    async def _guard_receipts(self) -> None:
        while True:
            await asyncio.shield(
                asyncio.wrap_future(self._writer.submit(self._receipt_store.review(time.time())))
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
        """A worker that keeps a dispatcher looks for none, and so would hear of no new front or fleet."""
        while True:
            await asyncio.sleep(ASK_FRONTS_EVERY_S)
            with contextlib.suppress(OSError, BadInput):
                fronts = set(self._machine.fronts)
                await self._machine.find_dispatchers()
                if self._machine.fleet and fronts.isdisjoint(self._machine.fronts):
                    self._moving.set()

    def _is_settling(self) -> bool:
        return self.receipts.count > len(self.receipts.stranded)


async def _meet_at_rest(worker: Worker) -> None:
    """Waits for a welcome, which may bring in other receipts."""
    worker.leave(rests=True)
    while not any(line.welcomed for line in worker.lines.values()):
        await asyncio.sleep(REVIEW_RECEIPTS_EVERY_S)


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
