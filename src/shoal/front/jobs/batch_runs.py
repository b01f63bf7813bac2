"""Runs a batch's lines on spare capacity, and stores their results many at a time."""

import asyncio
import contextlib
import time
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Callable, Container
from functools import partial

from msgspec.structs import replace

from shoal.api.adapters import format_of
from shoal.front.charges import Meter
from shoal.front.errors import ApiError, Unreadable
from shoal.front.jobs import objects
from shoal.front.jobs.attempts import STOPPED, Progress, outcome_name
from shoal.front.jobs.files import Files
from shoal.front.jobs.lines import Entries, Entry, Line, Splitter, with_versions
from shoal.front.jobs.pausing import Pause
from shoal.front.jobs.records import BatchJob, Content, File, QueueEntry
from shoal.front.jobs.requester import Reply, Requester
from shoal.front.jobs.runner import Runner
from shoal.front.jobs.storage import PART_BYTES, Storage, file_gone, not_found, persistently
from shoal.text.body import Kind

MAX_RUNNING_LINES = 256  # Of one account, if its limit on chats is no lower.
# Results are stored this often, and ever less often: each write lists all of the batch's parts.
SAVE_S, SAVE_S_PER_PART = 2.0, 0.1
LOOK_S = 30.0  # In case the news of its cancelling was lost.
OTHERS_POLL_S, DAMAGE_POLL_S = 0.05, 5.0
REREAD_S_PER_PART = 0.2  # Before a file is read again, for the lines that gave way.
LINES_LOOKED_AT = 100
TURN_S = 0.005  # Of the loop.
KINDS: dict[str, Kind] = {
    "/v1/chat/completions": "chat",
    "/v1/completions": "completion",
    "/v1/responses": "response",
}

_CANCELLED = ApiError(409, "batch_cancelled", "The batch was cancelled before this line had ended.")
_EXPIRED = ApiError(504, "batch_expired", "The batch's time ran out before this line had ended.")


class _GivesWay(Exception):
    """A line that fits no engine now leaves its slot to one that waits."""


async def _read_lines(storage: Storage, file: File, may_wait: bool) -> AsyncIterator[Line]:
    async def read(part: str) -> bytes:
        while True:
            try:
                return await persistently(partial(storage.part, file.name, part))
            except Unreadable:
                if not may_wait:
                    raise file_gone() from None
            await asyncio.sleep(DAMAGE_POLL_S)  # Another member of the store may have it whole.

    splitter = Splitter()
    for part in (*file.content.parts, None):
        for line in splitter.feed(await read(part) if part else b""):
            yield line


async def first_body(storage: Storage, file: File, endpoint: str) -> bytes:
    """Of the first line that has one, among the first few."""
    entries = Entries(endpoint)
    async for line in _read_lines(storage, file, may_wait=False):
        if (body := entries.read(line).body) or line.number > LINES_LOOKED_AT:
            return body
    return b""


class BatchRuns:
    def __init__(
        self, storage: Storage, runner: Runner, requester: Requester, files: Files, pause: Pause
    ) -> None:
        self.runner, self.pause = runner, pause
        self.storage, self.requester, self.files, self.turns = storage, requester, files, requester.turns()
        self._slots = weakref.WeakValueDictionary[tuple[str, int], asyncio.Semaphore]()
        self.waiting = Counter[str]()  # Each account's batches that wait for a slot.

    async def work(self, job: QueueEntry | BatchJob, progress: Progress) -> BatchJob | None:
        batch = await persistently(lambda: self.storage.read(BatchJob, job.name))
        if batch is None or batch.ended_s:
            return batch
        is_unread = batch.input.versions is None and not (batch.version or batch.cancelling_s)
        if is_unread and isinstance(job, QueueEntry):
            batch = await self._hold_named_version(job, batch)
        run = _Run(self, batch)
        progress.listeners.add(run.has_news)
        try:
            return await run.to_its_end()
        finally:
            progress.listeners.remove(run.has_news)
            run.refund_unstored()

    async def _hold_named_version(self, queue_entry: QueueEntry, batch: BatchJob) -> BatchJob:
        """A file from before 0.4.1 does not list the versions that its lines name."""
        named: tuple[str, ...] = ()
        with contextlib.suppress(ApiError):  # Its run meets that too.
            async for line in _read_lines(self.storage, batch.input, may_wait=False):
                named = with_versions(named, [line])
        kept = (
            each for card in self.runner.fleets.all if card.name == batch.home.fleet for each in card.versions
        )
        if not (version := next((each for each in kept if each.startswith(named)), "")):
            return batch
        await self.storage.advance(queue_entry := replace(queue_entry, version=version))
        if batch.name in self.runner.roster.queue_entries:
            self.runner.change(batch.name, queue_entry)
        return await self.storage.change(BatchJob, batch.name, partial(replace, version=version)) or batch

    async def take_slot(self, batch: BatchJob) -> asyncio.Semaphore:
        """Returns what to release."""
        account = batch.account
        chats = (await persistently(lambda: self.requester.account(account, batch.key_stamp))).chats
        count = min(chats or MAX_RUNNING_LINES, MAX_RUNNING_LINES)
        slots = self._slots.setdefault((account, count), asyncio.Semaphore(count))
        self.waiting[account] += 1
        try:
            await slots.acquire()
        finally:
            self.waiting -= Counter([account])
        return slots


class _Run:
    """It waits out the store at every call. If it is cancelled, the next begins from what is stored."""

    def __init__(self, runs: BatchRuns, batch: BatchJob) -> None:
        self.has_news = asyncio.Event()
        self._runs, self._storage, self._batch = runs, runs.storage, batch
        self._unsaved: dict[str, dict[int, bytes]] = {"output": {}, "error": {}}  # By the line's index.
        self._unsaved_bytes = 0
        self._meters: dict[
            int, Meter
        ] = {}  # Of the last attempts at the lines whose results it has not stored.
        self._counted: dict[int, Meter] = {}  # Of the batch's tokens, by day.
        self._gave_way: set[int] = set()  # They run after all others, and hold no memory until then.
        self._finishing = contextlib.ExitStack()  # While it has answers that the store lacks.

    async def to_its_end(self) -> BatchJob:
        self._count()
        with self._finishing:
            stop = await self._compute()
            await self._save()
        if stop:
            while self._runs.runner.roster.is_finished(self._batch.name):
                await asyncio.sleep(OTHERS_POLL_S)
            if stop is _EXPIRED:
                await self._change(BatchJob.overdue)
            await self._give_up_rest(stop)
        for meter in self._counted.values():  # No front looks at a batch that has ended.
            await persistently(partial(self._runs.requester.usage.make_sure_of, meter))
        await self._change(lambda batch: batch.ended(self._runs.runner.clock.now()))
        return self._batch

    def refund_unstored(self) -> None:
        for meter in self._meters.values():
            meter.waive()

    async def _compute(self) -> ApiError | None:
        """Returns why it stopped, unless every line has a result."""
        batch, looked_s, counted_bytes = self._batch, time.monotonic(), self._batch.size_bytes
        running = asyncio.create_task(self._run_lines())
        running.add_done_callback(lambda _: self.has_news.set())
        try:
            while not self._batch.cancelling_s and (left_s := await self._runs.runner.left_s(batch)) > 0:
                parts = sum(len(content.parts) for content in self._batch.results.values())
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(min(max(SAVE_S, SAVE_S_PER_PART * parts), left_s)):
                        await self.has_news.wait()
                if running.done():
                    return running.result()
                must_look = self.has_news.is_set() or time.monotonic() > looked_s + LOOK_S
                self.has_news.clear()
                await self._save()
                if must_look:
                    looked_s = time.monotonic()
                    await self._change(lambda stored: stored)
                if self._batch.size_bytes > counted_bytes + PART_BYTES:
                    await persistently(lambda: self._runs.files.make_room(batch.account, 0))
                    counted_bytes = self._batch.size_bytes
        except ApiError as error:
            if error.status >= 500:
                raise
            return error
        finally:
            running.cancel()
            await asyncio.gather(running, return_exceptions=True)
        return _CANCELLED if self._batch.cancelling_s else _EXPIRED

    async def _left(self, may_wait: bool) -> AsyncIterator[tuple[int, Entry]]:
        """The lines without a result."""
        entries, index, turn_s = Entries(self._batch.endpoint), 0, time.monotonic()
        async for line in _read_lines(self._storage, self._batch.input, may_wait):
            entry = entries.read(line)
            if not self._batch.is_done(index):
                yield index, entry
            index += 1
            if time.monotonic() > turn_s + TURN_S:
                await asyncio.sleep(0)
                turn_s = time.monotonic()

    async def _run_lines(self) -> None:
        if not self._batch.done:
            await self._runs.pause.until_over()
        await self._run_pass(range(self._batch.input.lines))
        while again := self._gave_way:
            self._gave_way = set()
            await asyncio.sleep(REREAD_S_PER_PART * len(self._batch.input.content.parts))
            await self._run_pass(again)

    async def _run_pass(self, indexes: Container[int]) -> None:
        refusal = None
        try:
            async with asyncio.TaskGroup() as lines:
                async for index, entry in self._left(may_wait=True):
                    if index not in indexes:
                        continue
                    if entry.problem:
                        self._add_error(index, entry, ApiError(400, "bad_input", entry.problem))
                        continue
                    await self._until_own()
                    try:
                        slots = await self._runs.take_slot(self._batch)
                    except ApiError as error:  # The lines that run outlive their key.
                        refusal = error
                        break
                    lines.create_task(self._run_line(index, entry)).add_done_callback(partial(_free, slots))
        except ExceptionGroup as failures:
            raise failures.exceptions[0] from None
        if refusal:
            raise refusal

    async def _until_own(self) -> None:
        """Another front's batch is kept here only for the lines that have begun."""
        roster = self._runs.runner.roster
        while (queue_entry := roster.queue_entries.get(self._batch.name)) and not roster.is_mine(queue_entry):
            await asyncio.sleep(OTHERS_POLL_S)

    async def _run_line(self, index: int, entry: Entry) -> None:
        batch, progress, id = self._batch, Progress(), objects.line_id(self._batch, index)

        async def attempt() -> Reply:
            await (
                self._storage.folder_wait.check_over()
            )  # The store may have gone back since the batch began.
            kind = KINDS[batch.endpoint]
            return await self._runs.requester.run_line(batch, id, kind, entry.body, progress)

        def give_way() -> None:
            if self._runs.waiting[batch.account] or self._gave_way:
                raise _GivesWay

        trace = progress.trace
        trace.account, trace.facts = batch.account, {"job": batch.id, "line": id}
        try:
            outcome = await self._runs.turns.insist(batch.account, progress, attempt, on_misfit=give_way)
        except _GivesWay:
            self._gave_way.add(index)
            return
        except asyncio.CancelledError:
            trace.write("batch_line", STOPPED)
            raise
        finally:
            for meter in progress.meters:
                if earlier := self._meters.get(index):
                    earlier.waive()
                self._meters[index] = meter
        if isinstance(outcome, ApiError):
            file, status, body = "error", outcome.status, outcome.body()
        else:
            file, status, body = "output", 200, format_of(outcome.heading).whole(outcome.answers)
        self._finishing.close()
        self._finishing.enter_context(self._runs.runner.roster.finishing(batch.name))
        self._add(file, index, objects.answered_line(id, entry.custom_id, status, body, trace.waits_ms()))
        trace.write("batch_line", outcome_name(outcome))

    async def _give_up_rest(self, cause: ApiError) -> None:
        try:
            async for index, entry in self._left(may_wait=False):
                self._add_error(
                    index, entry, ApiError(400, "bad_input", entry.problem) if entry.problem else cause
                )
                if self._unsaved_bytes > PART_BYTES:
                    await self._save()
        except ApiError as error:
            if error.status >= 500:
                raise
            for index in range(self._batch.input.lines):  # Its file is gone.
                if index not in self._unsaved["error"]:
                    self._add_error(index, Entry(None, None), error)
        await self._save()

    def _add_error(self, index: int, entry: Entry, error: ApiError) -> None:
        self._add("error", index, objects.unanswered_line(objects.line_id(self._batch, index), entry, error))

    def _add(self, which: str, index: int, result: bytes) -> None:
        self._unsaved[which][index] = result
        self._unsaved_bytes += len(result)
        if self._unsaved_bytes > PART_BYTES:
            self.has_news.set()

    async def _save(self) -> None:
        """Where another front has been first with some of the lines, the others are written again."""
        self._unsaved_bytes = 0
        for which, unsaved in self._unsaved.items():
            ready = sorted(unsaved)
            while indexes := [index for index in ready if not self._batch.is_done(index)]:
                data = b"".join(unsaved[index] for index in indexes)
                content = await persistently(partial(self._storage.put_parts, self._batch.name, data))
                tokens = sum(self._meters[index].price for index in indexes if index in self._meters)
                if self._batch.due is None:  # 0.3.0 accepted it, and charged lines before it stored them.
                    tokens = 0
                day = await persistently(self._runs.requester.usage.read_day)
                add = partial(
                    BatchJob.with_results,
                    which=which,
                    indexes=indexes,
                    content=content,
                    tokens=tokens,
                    day=day,
                )
                await self._change(add)
                if content.parts[0] in self._batch.results.get(which, Content()).parts:
                    for index in indexes:
                        self._meters.pop(index, None)
            for index in ready:
                del unsaved[index]
        if not any(self._unsaved.values()):
            self._finishing.close()

    async def _change(self, change: Callable[[BatchJob], BatchJob]) -> None:
        batch = await persistently(lambda: self._storage.change(BatchJob, self._batch.name, change))
        if batch is None:
            raise not_found("batch")
        self._batch = batch
        self._count()

    def _count(self) -> None:
        """Whichever front has stored those lines, since that one may have been killed."""
        batch, usage = self._batch, self._runs.requester.usage
        for day, tokens in batch.tokens.items():
            meter = self._counted.get(day)
            if tokens > (meter.price if meter and meter.was_stored else 0):  # An outage drops the others.
                self._counted[day] = usage.count_batch(batch.account, day, batch.id, tokens)


def _free(slots: asyncio.Semaphore, _: object) -> None:
    slots.release()
