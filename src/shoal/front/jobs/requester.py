"""What jobs need of the request path: an account's limits, a request's check, and one attempt at it."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from msgspec.structs import replace

from shoal.api.completion import Heading
from shoal.api.request import parse_request
from shoal.client import MAX_DEADLINE_S
from shoal.front import errors
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.accounts.quotas import Quotas
from shoal.front.accounts.usage import Usage
from shoal.front.charges import Meter
from shoal.front.engines.chat import OnPiece
from shoal.front.errors import ApiError
from shoal.front.ids.records import patiently
from shoal.front.jobs.attempts import FINAL_CODES, Progress, Turns
from shoal.front.jobs.clock import Clock
from shoal.front.jobs.records import BatchJob, Job, QueueEntry, ResponseJob
from shoal.front.jobs.storage import persistently
from shoal.front.requests.admission import Admission
from shoal.front.requests.attempt import Attempt, Listener
from shoal.front.requests.replies import Replies
from shoal.front.requests.router import Router
from shoal.front.requests.trace import Trace
from shoal.process.role import Role
from shoal.text.body import Kind, Request
from shoal.text.fields import RequestError
from shoal.text.transcript import ChoiceAnswer, Transcript

CHATS_POLL_S, KEY_POLL_S = 0.1, 0.5
HEARING_S = 3.0  # Fronts tell their time every second.


class Reply(NamedTuple):
    heading: Heading
    answers: list[ChoiceAnswer]


class _Reporter(Listener):
    def __init__(self, progress: Progress) -> None:
        self._progress = progress

    def take(self) -> None:
        self._progress.on_taken()

    async def open(self, heading: Heading) -> None:
        self._progress.version = heading.version
        self._progress.bound.set()
        self._progress.on_taken()

    async def begin(self, index: int, so_far: Transcript | ChoiceAnswer) -> OnPiece | None:
        if isinstance(so_far, Transcript):
            self._progress.transcript = so_far
        return self._progress.wake

    def start(self, index: int) -> None:
        self._progress.started.set()
        self._progress.wake()


def _parse(body: bytes, kind: Kind) -> Request:
    return replace(parse_request(body, kind), stream=False)


def attempt_at(
    account: Account, request_id: str | None, request: Request, body: bytes, trace: Trace, is_batch: bool
) -> Attempt:
    ends_s = time.monotonic() + MAX_DEADLINE_S  # A job keeps its own time.
    return Attempt(
        account,
        request_id,
        request,
        body,
        MAX_DEADLINE_S,
        ends_s,
        trace,
        is_batch=is_batch,
        is_job=not is_batch,
    )


def _attempt_of(job: ResponseJob, account: Account, trace: Trace) -> Attempt:
    request = _parse(job.body, "response")
    attempt = attempt_at(account, job.request_id, request, job.body, trace, False)
    attempt.job_minute, attempt.home = job.minute, job.home
    attempt.held_version = request.pinned_version or ""
    return attempt


class Requester:
    def __init__(
        self,
        role: Role,
        accounts: Accounts,
        quotas: Quotas,
        usage: Usage,
        admission: Admission,
        replies: Replies,
        router: Router,
    ) -> None:
        self.router = router
        self.account, self.admission, self.usage = accounts.named, admission, usage
        self._role, self._quotas, self._replies = role, quotas, replies
        self._is_closed_only = accounts.is_closed_only
        self._spare: dict[Attempt, asyncio.Timeout] = {}
        self._recounts: set[Callable[[], None]] = set()
        self._lines = weakref.WeakValueDictionary[tuple[str, bool], asyncio.Lock]()  # With `goes_first`.

    def tick(self) -> None:
        """A line that gets no capacity would keep an old version from retiring for a day."""
        for recount in self._recounts:
            recount()
        serving = self._role.map and self._role.map.serving
        for attempt, timeout in self._spare.items():
            if (
                serving
                and attempt.version not in (None, serving, attempt.held_version)
                and not timeout.when()
            ):
                timeout.reschedule(asyncio.get_running_loop().time() + self._role.settings.old_version_s)

    def serving(self, beginning: str) -> str:
        """The serving version, if it begins so."""
        serving = (self._role.map and self._role.map.serving) or ""
        return serving if serving.startswith(beginning) else ""

    def goes_first(self, queue_entry: QueueEntry) -> bool:
        """It holds a version that has been replaced, whose room the next publish may need."""
        serving = self._role.map and self._role.map.serving
        return bool(serving) and queue_entry.kind == "response" and queue_entry.version not in ("", serving)

    def _has_job_ahead(self, account: str) -> bool:
        """A cancelled job's traceback may keep that line long after it has emptied."""
        line = self._lines.get((account, True))
        return bool(line and line.locked())

    async def set_clock(self, clock: Clock) -> None:
        """Before a date is given or judged. A new front may not have heard the others yet."""
        if not self._role.map or len(self._role.map.coordinators) > 1 or self.admission.fleets.are_several:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARING_S):
                    await clock.is_sure.wait()
        await patiently(self.usage.read_minute)

    def turns(self) -> Turns:
        return Turns(lambda: self.admission.has_room)

    def count_request(self, account: Account) -> None:
        self._quotas.count_request(account, time.monotonic())

    async def is_bound(self, job: ResponseJob) -> bool:
        """An engine has taken it, so its reply is fixed, though it may not have started."""
        id_record = await self.admission.known(_attempt_of(job, Account(job.account), Progress().trace))
        return bool(id_record and not id_record.is_reserved)

    async def stored_reply(self, job: ResponseJob) -> Reply | None:
        try:
            plan = await self.admission.stored(_attempt_of(job, Account(job.account), Progress().trace))
        except (ApiError, RequestError) as error:
            if error.code not in FINAL_CODES:
                raise
            return None
        if plan is None:
            return None
        meter = Meter.new(job.account)
        self._replies.charge_as_stored(plan, meter, job.minute)
        meter.on_ended(is_whole=True)
        return Reply(plan.heading, plan.stored)

    @contextlib.asynccontextmanager
    async def as_chat(
        self, queue_entry: QueueEntry, is_mine: Callable[[], bool], goes_first: bool
    ) -> AsyncIterator[None]:
        """Waits in its account's line until that may run one more chat. One that has started goes on.

        It is no chat at a front that only follows it for a stream.
        """
        account, is_counted = Account(queue_entry.account, chats=0), False
        key = queue_entry.chat or queue_entry.name.key

        def recount(is_open: bool = True) -> None:
            nonlocal is_counted
            if is_counted != (is_open and is_mine()):
                is_counted = not is_counted
                (self._quotas.open_chat if is_counted else self._quotas.leave)(account, key)

        if not queue_entry.has_started:
            async with self._lines.setdefault((queue_entry.account, goes_first), asyncio.Lock()):
                while True:
                    account = await persistently(
                        lambda: self.account(queue_entry.account, queue_entry.key_stamp)
                    )
                    is_next = goes_first or not self._has_job_ahead(queue_entry.account)
                    if is_next and self._quotas.may_chat(account, key):
                        break
                    await asyncio.sleep(CHATS_POLL_S)
        recount()
        self._recounts.add(recount)
        try:
            yield
        finally:
            self._recounts.remove(recount)
            recount(is_open=False)

    async def run_response(self, job: ResponseJob, progress: Progress, has_started: bool) -> Reply:
        try:
            account = await self.account(job.account, job.key_stamp)
        except ApiError as error:
            if error.status != 401 or not has_started:
                raise
            # As a running chat does, it outlives its key.
            account = Account(
                job.account, closed_only=job.home.is_closed or await self._is_closed_only(job.account)
            )
        attempt = _attempt_of(job, account, progress.trace)
        attempt.is_under_way = has_started
        return await self._run(attempt, job, progress)

    async def run_line(self, batch: BatchJob, id: str, kind: Kind, body: bytes, progress: Progress) -> Reply:
        """Nothing of it is shown until its batch has stored it, so it needs no id that is bound for good."""
        account = await self.account(batch.account, batch.key_stamp)
        attempt = attempt_at(account, None, _parse(body, kind), body, progress.trace, True)
        attempt.line_id, attempt.home = id, batch.home
        kept = batch.version or batch.home.kept_version
        if (pinned := attempt.request.pinned_version) and kept.startswith(pinned):
            attempt.held_version = kept
        try:
            async with asyncio.timeout(None) as timeout:
                self._spare[attempt] = timeout
                return await self._run(attempt, batch, progress)
        except TimeoutError:
            raise errors.unavailable("its version is about to retire") from None
        finally:
            del self._spare[attempt]
            if attempt.meter and attempt.meter.price:
                progress.meters.append(attempt.meter)

    @contextlib.asynccontextmanager
    async def _while_key_lasts(self, job: Job, progress: Progress) -> AsyncIterator[None]:
        """Or until it has started. It may wait for hours in an engine's line."""
        refusals: list[ApiError] = []

        async def watch() -> None:
            while not (refusals or progress.started.is_set()):
                await asyncio.sleep(KEY_POLL_S)
                try:
                    await self.account(job.account, job.key_stamp)
                except ApiError as error:
                    if error.status == 401 and not progress.started.is_set():
                        refusals.append(error)
                        timeout.reschedule(0)

        watching = asyncio.create_task(watch())
        try:
            async with asyncio.timeout(None) as timeout:
                yield
        except TimeoutError as late:
            raise (refusals.pop() if refusals else late) from None
        finally:
            watching.cancel()

    async def _run(self, attempt: Attempt, job: Job, progress: Progress) -> Reply:
        progress.note = attempt.note
        assert attempt.home
        if not attempt.request.pinned_version:
            attempt.held_version = self.router.fleets.former_version(attempt.home)
        try:
            async with (
                contextlib.nullcontext() if attempt.is_under_way else self._while_key_lasts(job, progress)
            ):
                running = self._replies.run(attempt, _Reporter(progress))
                answers = await self.router.metering(attempt.home.caller, attempt, running)
        except Exception as error:
            progress.note = str  # The attempt has the body, which a waiting job must not hold.
            if isinstance(error, RequestError):
                bound_to = attempt.version if attempt.is_job else None
                self.router.fleets.check_final(error, attempt.home, bound_to or "")
            raise
        finally:
            progress.trace.request_id = attempt.request_id or ""
        assert attempt.heading
        return Reply(attempt.heading, answers)
