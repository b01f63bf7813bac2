"""Drives a dispatcher from an event loop. Sockets only fill an inbox, and a turn takes all of it at once.

Replies come first: all other work is done in small parts, between looks at the sockets. It gets as long as
the frames of that turn took, so a busy dispatcher starves neither. journal/replies-first.md has the figures.
"""

import asyncio
import logging
from math import inf
from typing import Any

from shoal.dispatch import clock
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.outbox import Link
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.side_checks import SideChecks
from shoal.wire import peers
from shoal.wire.frames import is_only_proofs

log = logging.getLogger(__name__)

Inbox = list[tuple[Session | Link, Any]]


class Ticker:
    def __init__(self, dispatcher: Dispatcher, rules: Rules) -> None:
        self._dispatcher, self._rules, self._loop = dispatcher, rules, asyncio.get_running_loop()
        # The tables can't be trusted after one.
        self.failure: asyncio.Future[None] = self._loop.create_future()
        self.side_checks: SideChecks | None = None  # Without it, proofs are checked as they are taken.
        self._inbox: Inbox = []
        self._outgoing = peers.outgoing_of(self._loop)
        self._timer, self._timer_at = self._loop.call_soon(self._on_timer), -inf
        self._is_called = False
        self._began_at = self._ended_at = 0.0  # The last turn.
        self._frames, self._frames_s = 0, 0.0
        self._looked_at = self._read_at = clock.now()  # At the sockets: for the last turn, and for the next.
        self._sleeps_until = -inf  # At the latest, if the last turn left nothing to do.
        dispatcher.lag.clock = clock.now

    def put(self, source: Session | Link, item: Any) -> None:
        """A device's frame or a peer's message; or None when its connection has ended."""
        if not self._inbox:
            self._read_at = clock.now()
            if not self._is_called:
                self._is_called = True
                self._loop.call_soon(self._turn)
        self._inbox.append((source, item))

    def metrics(self) -> dict[str, float]:
        return self._dispatcher.metrics() | {
            "frames_total": self._frames,
            "frame_seconds_total": self._frames_s,
        }

    def _on_timer(self) -> None:
        self._timer_at = inf
        if not self._is_called:
            self._turn()

    def _turn(self) -> None:
        inbox, self._inbox, dispatcher, now = self._inbox, [], self._dispatcher, clock.now()
        if self.failure.done():
            return
        frames = len(inbox)
        self._note_lag(frames, now)
        try:
            self._take(inbox, now)
            checks = self.side_checks if self.side_checks and self.side_checks.oldest_at < inf else None
            if checks:  # Their calls are not overdue.
                dispatcher.lag.read_until = clock.earlier(checks.oldest_at, self._looked_at)
            self._outgoing.is_due = True
            dispatcher.tick(now)
            self._outgoing.flush()
            ticked_at = ended_at = clock.now()
            if checks:
                ended_at = self._take_checked(checks, now, ticked_at)
            if dispatcher.due_at <= now:
                ended_at = self._work(now, ticked_at)
        except Exception as error:
            self.failure.set_exception(error)
            return
        # If the last turn had only just ended, these frames came while it ran, on average halfway.
        follows = now - self._ended_at < self._ended_at - self._began_at
        self._frames += frames
        self._frames_s += frames * (ticked_at - ((self._began_at + now) / 2 if follows else now))
        self._began_at, self._ended_at = now, ended_at
        due_at = dispatcher.due_at
        self._plan_next(clock.earlier(due_at, now + self._rules.tick_s) if checks else due_at, now)

    def _take_checked(self, checks: SideChecks, now: float, ticked_at: float) -> float:
        """Returns when it ended."""
        until, ended_at = self._work_until(now, ticked_at), ticked_at
        for session, result in checks.take_due(now):
            self._handle(session, result, now)
            if (ended_at := clock.now()) > until:
                break
        return ended_at

    def _work_until(self, now: float, ticked_at: float) -> float:
        return ticked_at + max(ticked_at - now, self._rules.least_turn_s)

    def _work(self, now: float, ticked_at: float) -> float:
        """Returns when it ended."""
        until = self._work_until(now, ticked_at)
        self._outgoing.is_due = True
        while self._dispatcher.work(now) and clock.now() < until:
            pass
        self._outgoing.flush()
        return clock.now()

    def _plan_next(self, due_at: float, now: float) -> None:
        if due_at <= now or self._inbox:
            self._is_called, self._sleeps_until = True, -inf
            self._loop.call_soon(self._turn)
            return
        tick_s = self._rules.tick_s
        if due_at < self._timer_at - tick_s and now + tick_s < self._timer_at - tick_s:
            due_at = max(due_at, now + tick_s)
            self._timer.cancel()
            self._timer, self._timer_at = self._loop.call_later(due_at - now, self._on_timer), due_at
        self._is_called, self._sleeps_until = False, self._timer_at + self._rules.least_slack_s

    def _note_lag(self, frames: int, now: float) -> None:
        """Frames may have lain there since the last look. But they would have ended a sleep."""
        looked_at, unread_s = self._read_at if frames else now, now - self._looked_at
        if looked_at <= self._sleeps_until:
            unread_s -= looked_at - self._ended_at
        elif not frames:  # The process may have been stopped between its look and this turn.
            looked_at = self._began_at
        if looked_at > self._looked_at:
            self._looked_at = looked_at
        self._dispatcher.lag.on_turn(frames, unread_s, self._looked_at)

    def _take(self, inbox: Inbox, now: float) -> None:
        self._outgoing.is_due = True
        checks, came_at = self.side_checks, now - self._dispatcher.lag.unread_s
        for source, item in inbox:
            if checks and isinstance(source, Session):
                if type(item) is bytes and is_only_proofs(item) and checks.add(source, item, came_at):
                    continue
                if source in checks.by_session and not checks.may_overtake(source, item):
                    for result in checks.take_all(source):
                        self._handle(source, result, now)
            self._handle(source, item, now)
        self._outgoing.flush()

    def _handle(self, source: Session | Link, item: Any, now: float) -> None:
        try:
            if not isinstance(source, Session):
                if item is None:
                    self._dispatcher.on_link_closed(source)
                else:
                    self._dispatcher.on_message(source, item, now)
            elif item is None:
                source.on_close(now)
            else:
                source.on_frame(item, now)
        except Exception:
            log.exception("a connection is ended, since its message could not be handled")
            source.close()
