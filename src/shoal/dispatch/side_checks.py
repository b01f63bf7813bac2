"""Proofs are checked on a second core, by a thread that runs only C. journal/a-lone-dispatcher.md says why.

The thread only computes. Its results are fenced and credited when they are taken, as a carrier's are. Nothing
ever waits for it: a result that it is slow with is checked in the usual way.
"""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from math import inf

import msgspec

from shoal.dispatch import _kernels
from shoal.dispatch.devices.codec import Answer
from shoal.dispatch.session import Session
from shoal.model.experts.proof import terms_of
from shoal.wire import frames


class Waiting(msgspec.Struct, gc=False):
    session: Session
    call: int
    frame: bytes
    check: object
    number: int
    came_at: float


class SideChecks:
    def __init__(self, longest_s: float, on_thread: Callable[[], None] | None = None) -> None:
        self.by_session: dict[Session, dict[int, Waiting]] = {}  # Then by call. Only owed calls are here.
        self._longest_s, self._order, self._errands = longest_s, deque[Waiting](), _kernels.new_errands()
        self._thread = ThreadPoolExecutor(1, "checks", on_thread)
        self._running: Future[None] | None = None

    @property
    def oldest_at(self) -> float:
        return self._order[0].came_at if self._order else inf

    def add(self, session: Session, frame: bytes, came_at: float) -> bool:
        """False leaves it to the caller."""
        call = frames.call_of_result(frame)
        if call in self.by_session.get(session, ()) or not (check := session.open_check(call, frame)):
            return False
        if (number := _kernels.add_errand(self._errands, check)) is None:
            return False
        waiting = Waiting(session, call, frame, check, number, came_at)
        self.by_session.setdefault(session, {})[call] = waiting
        self._order.append(waiting)
        return True

    def may_overtake(self, session: Session, frame: bytes | None) -> bool:
        """Only other calls' sums do. After a pong or a goodbye, its proofs would pass for missed or lost."""
        if not frame or frame[0] not in (frames.RESULT, frames.EARLY_SUM):
            return False
        return frames.call_of_result(frame) not in self.by_session[session]

    def take_due(self, now: float) -> Iterator[tuple[Session, Answer | bytes]]:
        """Those that are checked, and the frames of those that have waited too long."""
        done, order = _kernels.errands_done(self._errands), self._order
        if self._running is None or self._running.done():
            self._running = self._thread.submit(_kernels.run_errands, self._errands)
        while order and (order[0].number < done or order[0].came_at < now - self._longest_s):
            waiting = order.popleft()
            if (its := self.by_session.get(waiting.session)) and its.get(waiting.call) is waiting:
                del its[waiting.call]
                if not its:
                    del self.by_session[waiting.session]
                yield waiting.session, self._result(waiting, done)

    def take_all(self, session: Session) -> list[Answer | bytes]:
        done = _kernels.errands_done(self._errands)
        return [self._result(waiting, done) for waiting in self.by_session.pop(session).values()]

    def _result(self, waiting: Waiting, done: int) -> Answer | bytes:
        if waiting.number < done:
            return Answer(0, waiting.call, terms_of(waiting.check), [], [], waiting.came_at)
        _kernels.cancel_errand(self._errands, waiting.number)
        return waiting.frame
