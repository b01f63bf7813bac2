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
from shoal.wire import peers

log = logging.getLogger(__name__)

Inbox = list[tuple[Session | Link, Any]]


class Ticker:
    def __init__(self, dispatcher: Dispatcher, rules: Rules) -> None:
        self._dispatcher, self._rules, self._loop = dispatcher, rules, asyncio.get_running_loop()
        # The tables can't be trusted after one.
        self.failure: asyncio.Future[None] = self._loop.create_future()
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
            self._outgoing.is_due = True
            dispatcher.tick(now)
            self._outgoing.flush()
            ticked_at = ended_at = clock.now()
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
        self._plan_next(dispatcher.due_at, now)

    def _work(self, now: float, ticked_at: float) -> float:
        """Returns when it ended."""
        until = ticked_at + max(ticked_at - now, self._rules.least_turn_s)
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
        for source, item in inbox:
            try:
                if item is None:
                    self._on_close(source, now)
                elif isinstance(source, Session):
                    source.on_frame(item, now)
                else:
                    self._dispatcher.on_message(source, item, now)
            except Exception:
                log.exception("a connection is ended, since its message could not be handled")
                source.close()
        self._outgoing.flush()

    def _on_close(self, source: Session | Link, now: float) -> None:
        if isinstance(source, Session):
            source.on_close(now)
        else:
            self._dispatcher.on_link_closed(source)
