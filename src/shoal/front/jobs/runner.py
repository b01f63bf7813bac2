"""Keeps a task running for each job that is this front's, or that a client follows here."""

import asyncio
import contextlib
import logging
import secrets
import time
import weakref
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.cluster.fleets import Fleet
from shoal.front.accounts.keys import Account
from shoal.front.errors import ApiError, Unreadable
from shoal.front.fleets.directory import Fleets
from shoal.front.folder_wait import Withheld
from shoal.front.ids.records import patiently
from shoal.front.jobs.attempts import Progress
from shoal.front.jobs.clock import Clock
from shoal.front.jobs.records import BatchJob, Job, Kind, Name, QueueEntry, ResponseJob, Withdrawal
from shoal.front.jobs.roster import News, Roster
from shoal.front.jobs.storage import YIELD_POLL_S, YIELD_S, Storage, even_if_cancelled
from shoal.front.jobs.withdrawals import Withdrawals
from shoal.front.requests.attempt import quota_key
from shoal.ingress.fair_queue import has_room
from shoal.store.base import StoreAway

log = logging.getLogger(__name__)

TICK_S = 1.0
GATHER_S = 0.02  # Changes are told together.
RETRY_S = 5.0
RECOUNT_S = (
    10.0  # Of the time that a job has left. A clock may come to be believed, or its machine may sleep.
)
WRITES_AT_ONCE = 16  # Thousands of jobs may start or end together, and requests need the store too.
HEADLESS_S = 60.0  # A queue entry is stored first. For so long, its head may yet come.
# That have not ended. An account may have as many as it leaves free.
MAX_JOBS: dict[Kind, int] = {"response": 20_000, "batch": 200}

J = TypeVar("J", bound=Job)
Work = Callable[[QueueEntry, Progress], Awaitable[Job | None]]  # Returns once the job has ended, or is gone.


def _has_room(kind: Kind, account: str, others: Iterable[QueueEntry]) -> bool:
    queue_entries = [queue_entry for queue_entry in others if queue_entry.kind == kind]
    own = sum(queue_entry.weight for queue_entry in queue_entries if queue_entry.account == account)
    return has_room(own, sum(queue_entry.weight for queue_entry in queue_entries), MAX_JOBS[kind])


def _too_many() -> ApiError:
    return ApiError(429, "too_many_jobs", "Too many jobs have not ended. Wait, or cancel some.")


class Runner:
    def __init__(
        self,
        front: str,
        storage: Storage,
        clock: Clock,
        tell: Callable[[bytes], None],
        obstacle: Callable[[], str | None],
        fleets: Fleets,
    ) -> None:
        self.roster, self.obstacle = Roster(front, secrets.randbits(52)), obstacle
        self.fleets = fleets
        self._others: list[Fleet] = []  # What decides whose jobs this fleet runs.
        self.works: dict[Kind, Work] = {}
        self.tasks: dict[Name, asyncio.Task[None]] = {}
        self.writing = asyncio.Semaphore(WRITES_AT_ONCE)
        self.clock, self._storage, self._send = clock, storage, tell
        self._progress = weakref.WeakValueDictionary[Name, Progress]()
        self._coming: dict[Name, QueueEntry] = {}  # Those that this front is storing.
        self._lent: list[QueueEntry] = []  # This fleet's jobs that another ran at the last scan.
        self.withdrawals = Withdrawals(storage, self.retire, self._tell)
        self._will_tell = self._has_stopped = False
        storage.recall, storage.is_before = self.recall, clock.is_before

    def progress(self, name: Name) -> Progress:
        return self._progress.setdefault(name, Progress())

    @property
    def versions(self) -> set[str]:
        """Those that jobs may yet run on. The queue entry of one that can't be read outlasts its deadline."""
        return {
            version
            for queue_entry in (*self.roster.queue_entries.values(), *self._lent)
            for version in (
                queue_entry.version or queue_entry.home.kept_version,
                self.fleets.former_version(queue_entry.home),
            )
            if version and self._may_run(queue_entry)
        }

    async def left_s(self, job: Job | QueueEntry) -> float:
        """Ask again once that has passed."""
        is_timed_here = self._due_s(job) is not None or self.clock.is_of_this_boot(job.due)
        if job.ends_s <= self.clock.earliest() and not is_timed_here:
            await self.clock.is_sure.wait()
        return self._left_s(job)

    async def until_overdue(self, job: QueueEntry) -> None:
        while (left_s := await self.left_s(job)) > 0:
            await asyncio.sleep(min(left_s, RECOUNT_S))

    def _may_run(self, queue_entry: QueueEntry) -> bool:
        return self._left_s(queue_entry) > 0 or not self.clock.is_sure.is_set()

    def _left_s(self, job: Job | QueueEntry) -> float:
        """Only a lone clock's word on the time that its machine slept beats this process's own count."""
        if (due_s := self._due_s(job)) is None:
            return self.clock.left_s(job)
        counted_s = due_s - time.monotonic()
        return min(counted_s, self.clock.left_s(job)) if self.clock.is_alone else counted_s

    def _due_s(self, job: Job | QueueEntry) -> float | None:
        return progress.due_s if (progress := self._progress.get(job.name)) else None

    async def accept(self, kind: Kind, head: J, over: Name | None = None, version: str = "") -> J:
        """Returns the job that has its id, which is an earlier one if there is one."""
        queue_entry = self._queue_entry(kind, head, version)
        progress = self.progress(head.name)
        progress.due_s = time.monotonic() + head.ends_s - self.clock.now()
        self.check_room(kind, head.account, head.name.key)
        self._coming[head.name] = queue_entry
        try:
            if kind == "batch":
                await self._claim_room(queue_entry)
            stored = await self._storage.create(head, queue_entry, over)
        finally:
            del self._coming[head.name]
        if early := self.tasks.pop(
            head.name, None
        ):  # A scan saw its queue entry, and may have missed its head.
            early.cancel()
        if stored.name != head.name:
            await self.retire(head.name)
        elif (
            self.clock.now() > head.created_s + HEADLESS_S / 2
        ):  # After a pause, its queue entry may be gone.
            self.change(head.name, await self._storage.put_queue_entry(queue_entry))
        else:
            self.change(head.name, queue_entry)
        return stored

    def check_room(self, kind: Kind, account: str, key: str = "") -> None:
        """Attempts at one `key` make one job."""
        queue_entries = (self.roster.queue_entries | self._coming).values()
        if not _has_room(
            kind, account, (queue_entry for queue_entry in queue_entries if queue_entry.name.key != key)
        ):
            raise _too_many()

    async def _claim_room(self, queue_entry: QueueEntry) -> None:
        """It writes before it counts, so of two fronts at least one sees the other's."""
        await self._storage.put_queue_entry(queue_entry)
        last_s, rank = time.monotonic() + YIELD_S, (queue_entry.created_s, queue_entry.name)
        while True:
            stored = await patiently(lambda: self._storage.queue_entries(f"{queue_entry.kind}/"))
            others = [each for each in stored if each.name.key != queue_entry.name.key]
            if _has_room(queue_entry.kind, queue_entry.account, others):
                return
            earlier = [each for each in others if (each.created_s, each.name) < rank]
            if time.monotonic() > last_s or not _has_room(queue_entry.kind, queue_entry.account, earlier):
                await self.retire(queue_entry.name)
                raise _too_many()
            await asyncio.sleep(YIELD_POLL_S)

    async def keeps(self, head: Job) -> bool:
        """Whether this fleet runs it."""
        return await self._keeper_of(head) == self.fleets.own

    async def keepers_of(self, head: Job) -> list[Fleet]:
        """The fleet that runs it, unless that is forgotten."""
        keeper = await self._keeper_of(head)
        return [each for each in self.fleets.all if each.name == keeper]

    async def _keeper_of(self, head: Job) -> str:
        queue_entry = self.roster.queue_entries.get(head.name)
        if not queue_entry and self.fleets.are_several:
            with contextlib.suppress(Unreadable):
                queue_entry = await self._storage.queue_entry(head.name)
        return self.fleets.keeper(head.home, queue_entry.version if queue_entry else "")

    async def recall(self, kind: Kind, head: J) -> J | None:
        """For a job that had not ended. Its news may be late, or a backup may lack its queue entry.

        Returns its head, which is read again if its queue entry is gone.
        """
        if not await self.keeps(head):
            return head
        known = self.roster.queue_entries.get(head.name)
        if known and (known.has_started or kind == "batch"):
            return head
        try:
            queue_entry = await self._storage.queue_entry(head.name)
        except Unreadable:
            queue_entry = None
            await self._storage.delete_queue_entry(head.name)
        if not queue_entry:
            if not (latest := await self._storage.read(type(head), head.name)) or not latest.is_open:
                return latest
            queue_entry = await self._storage.put_queue_entry(self._queue_entry(kind, head))
        if queue_entry != known and self.roster.queue_entries.get(head.name) == known:
            self.change(head.name, queue_entry)
        return head

    async def retire(self, name: Name) -> None:
        """For a job that has ended, or is gone.

        A scan that misses its queue entry stops the job's own task.
        """

        async def delete_and_tell() -> None:
            await self._storage.delete_queue_entry(name)
            self.change(name, None)

        await even_if_cancelled(delete_and_tell())

    def change(self, name: Name, queue_entry: QueueEntry | None) -> None:
        self.roster.change(name, queue_entry)
        self._notice(name)
        if not self._will_tell:
            self._will_tell = True
            asyncio.get_running_loop().call_later(GATHER_S, self._tell)

    def hear(self, data: bytes) -> None:
        news = msgspec.msgpack.decode(data, type=News)
        self.roster.hear(news, time.monotonic())
        self.clock.hear(news.front, news.clock_s)
        self.withdrawals.hear(news.front, news.withdrawals)
        for name, _ in news.changes:
            self._notice(name)

    def tick(self) -> None:
        is_hindered, now_s = bool(self.obstacle()), time.monotonic()
        others = [replace(each, serial=0) for each in self.fleets.all if self.fleets.are_several]
        if others != self._others:
            self._others = others
            self.roster.doubt()
        self.clock.tick(not is_hindered, self.roster.queue_entries)
        self.roster.tick(self.roster.stays_fit(is_hindered, now_s) and not self._has_stopped, now_s)
        self._tell()
        for name in [*self.roster.queue_entries, *self.tasks]:
            self.review(name)

    def review(self, name: Name) -> None:
        """A follower's attempt joins the chat at its engine. Before the start, it would jump the line."""
        queue_entry, progress = self.roster.queue_entries.get(name), self._progress.get(name)
        is_followed = queue_entry and queue_entry.has_started and progress and progress.listeners
        is_kept = is_followed or name in self.roster.finished
        may_run = not (self._has_stopped or name in self.withdrawals)
        if queue_entry and (self.roster.is_mine(queue_entry) or is_kept) and may_run:
            if name not in self.tasks:
                self.tasks[name] = asyncio.create_task(self._work(queue_entry, self.progress(name)))
        elif task := self.tasks.pop(name, None):
            task.cancel()

    def restart(self, name: Name) -> None:
        self.tasks.pop(name).cancel()
        self.review(name)

    async def scan_forever(self) -> None:
        while True:
            if self.roster.begin_scan(time.monotonic()):
                try:
                    self._end_scan(await self._storage.queue_entries())
                    for name in set(self._progress) - set(self.roster.queue_entries):
                        self._notice(name)
                except StoreAway:
                    self.roster.doubt()
            await asyncio.sleep(TICK_S)

    async def stop(self, cause: str) -> None:
        tasks, self.obstacle, self._has_stopped = list(self.tasks.values()), lambda: cause, True
        self.tick()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _end_scan(self, stored: list[QueueEntry]) -> None:
        """A job that has moved may come back, and then needs its version."""
        self.roster.end_scan(filter(self._is_for_this_fleet, stored))
        own = (each for each in stored if each.home.fleet == self.fleets.own)
        self._lent = [each for each in own if not self._is_for_this_fleet(each)]

    def _is_for_this_fleet(self, job: QueueEntry) -> bool:
        is_overdue = job.ends_s < self.clock.earliest()
        is_kept = self.fleets.keeper(job.home, job.version) == self.fleets.own
        return is_kept or (is_overdue and self.fleets.closes_for(job.home, job.version))

    def _queue_entry(self, kind: Kind, head: Job, version: str = "") -> QueueEntry:
        return QueueEntry(
            head.name,
            kind,
            head.account,
            self.roster.front,
            head.created_s,
            head.ends_s,
            head.weight,
            version=head.version if isinstance(head, BatchJob) else version,
            due=head.due,
            home=head.home,
            key_stamp=head.key_stamp,
            chat=quota_key(Account(head.account), head.request_id) if isinstance(head, ResponseJob) else "",
            minute=head.minute if isinstance(head, ResponseJob) else 0,
        )

    def _notice(self, name: Name) -> None:
        if progress := self._progress.get(name):
            progress.wake()
        self.review(name)

    def _tell(self, *withdrawals: Withdrawal) -> None:
        self._will_tell = False
        self._send(
            msgspec.msgpack.encode(replace(self.roster.tell(self.clock.own()), withdrawals=withdrawals))
        )

    async def _work(self, queue_entry: QueueEntry, progress: Progress) -> None:
        while True:
            try:
                head = await self.works[queue_entry.kind](queue_entry, progress)
                if head or self.clock.earliest() > queue_entry.created_s + HEADLESS_S:
                    async with self.writing:
                        return await self.retire(queue_entry.name)
            except Withheld:
                with contextlib.suppress(StoreAway):
                    await self._storage.folder_wait.until_over()
                    continue
            except (ApiError, StoreAway) as error:
                log.debug("the job %s must wait: %s", queue_entry.name.key, error)
            except Exception:
                log.exception("the job %s failed, and is tried again", queue_entry.name.key)
            await asyncio.sleep(RETRY_S)
