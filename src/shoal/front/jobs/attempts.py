"""Runs a job's request as a patient client would: in its turn, and again after each refusal that may pass."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shoal.front.charges import Meter
from shoal.front.errors import ApiError, Unreadable
from shoal.front.http import as_api_error
from shoal.front.requests.trace import Trace
from shoal.text.transcript import Transcript

STARTING, ACCOUNT_STARTING = 16, 4  # Attempts at once that no engine has taken yet.
FIRST_PAUSE_S, MAX_PAUSE_S = 1.0, 8.0
# Only these end a job at once. No wait would change them.
FINAL_CODES = {
    "bad_input",
    "context_length_exceeded",
    "id_lost",
    "id_reused",
    "invalid_api_key",
    "model_not_found",
    "value_outside_schema",
    "version_gone",
}
PASSING_STATUSES = {429, 503}
MAX_OTHER_ERRORS = 3  # Such as a crash, which may be the job's own doing, or another's.
TURN = "turn"  # What a job waits for before its attempts at this front, and between them.
STOPPED = "stopped"  # The outcome of one that was cancelled, or that another front ends.

T = TypeVar("T")


def outcome_name(outcome: object) -> str:
    return outcome.code if isinstance(outcome, ApiError) else "completed"


class Progress:
    """How far a job has come in this process, and who waits to hear of that."""

    def __init__(self) -> None:
        self.on_taken: Callable[[], None] = lambda: None  # An engine has its present attempt.
        self.started = asyncio.Event()  # An engine has let some attempt in.
        self.transcript: Transcript | None = None  # A later attempt's may be shorter, but never differs.
        self.note: Callable[[], str] = str  # What its present attempt waits for, if anything.
        self.bound = asyncio.Event()  # An engine has taken some attempt, so its id is bound
        self.version = ""  # to this one.
        self.due_s: float | None = None  # By the monotonic clock, in the process that accepted it.
        self.meters: list[Meter] = []  # Of a line's attempts that have used something, and have ended.
        self.goes_first = False  # It has queued ahead of the ordinary jobs.
        self.refusal = ""  # The last, until an engine takes it.
        self.listeners: set[asyncio.Event] = set()
        self.trace = Trace(TURN, time.monotonic())

    def wake(self, *_: object) -> None:
        for listener in self.listeners:
            listener.set()


class _Slot:
    def __init__(self, slots: asyncio.Semaphore) -> None:
        self._slots, self._is_held = slots, False

    async def hold(self) -> None:
        self._is_held = self._is_held or await self._slots.acquire()

    def free(self) -> None:
        if self._is_held:
            self._is_held = False
            self._slots.release()


class Turns:
    """Accounts take turns at a few slots. So a full fleet is asked by a few jobs, however many wait."""

    def __init__(self, fleet_has_room: Callable[[], bool]) -> None:
        self._slots, self._fleet_has_room = asyncio.Semaphore(STARTING), fleet_has_room
        self._own_slots = weakref.WeakValueDictionary[str, asyncio.Semaphore]()

    async def insist(
        self,
        account: str,
        progress: Progress,
        attempt: Callable[[], Awaitable[T]],
        as_chat: Callable[[], contextlib.AbstractAsyncContextManager[None]] = contextlib.nullcontext,
        on_misfit: Callable[[], None] = lambda: None,
    ) -> T | ApiError:
        """An error is one that every attempt would get. `on_misfit` hears that only others can run."""
        own = _Slot(self._own_slots.setdefault(account, asyncio.Semaphore(ACCOUNT_STARTING)))
        common, pause_s, other_errors = _Slot(self._slots), FIRST_PAUSE_S, 0

        def free_both() -> None:
            own.free()
            common.free()

        def on_taken() -> None:
            progress.refusal = ""
            free_both()

        progress.on_taken = on_taken
        chat, has_chat = contextlib.AsyncExitStack(), False
        try:
            while True:
                if not has_chat:
                    await chat.enter_async_context(as_chat())
                    has_chat = True
                await own.hold()
                await common.hold()
                try:
                    return await attempt()
                except Unreadable as damage:  # It must not keep its account's turn and chat meanwhile.
                    progress.refusal = str(damage)
                    raise
                except Exception as failure:
                    error = as_api_error(failure)
                progress.trace.wait_for(TURN)
                progress.refusal = str(error)
                if error.code == "rate_limit_exceeded":
                    progress.note = lambda: "held back by its account's limits"
                other_errors += error.status not in PASSING_STATUSES
                if error.code in FINAL_CODES or other_errors >= MAX_OTHER_ERRORS:
                    return error
                await asyncio.sleep(FIRST_PAUSE_S)
                # It keeps its place only against those that would get the same refusal.
                if error.code != "rate_limit_exceeded" and self._fleet_has_room():
                    free_both()
                    if error.code in ("overloaded", "unavailable") and not progress.started.is_set():
                        on_misfit()
                        has_chat = False
                        await chat.aclose()
                elif error.code != "overloaded":
                    common.free()
                await asyncio.sleep(pause_s - FIRST_PAUSE_S)
                pause_s = min(2 * pause_s, MAX_PAUSE_S)
        finally:
            free_both()
            await chat.aclose()
