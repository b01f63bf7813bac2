"""Drives a dispatcher from an event loop. Sockets only fill an inbox, and a tick takes all of it at once.

A tick that had frames rests out its time before sockets are read again, so that all that comes meanwhile
costs one waking, and shares calls and packets. An idle dispatcher reacts at once.
"""

import asyncio
import logging
import time
from math import inf
from typing import Any

from shoal.dispatch import clock
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.wire import peers

log = logging.getLogger(__name__)


class Ticker:
    def __init__(self, dispatcher: Dispatcher, rules: Rules) -> None:
        self._dispatcher, self._rules, self._loop = dispatcher, rules, asyncio.get_running_loop()
        self.failure: asyncio.Future[None] = (
            self._loop.create_future()
        )  # Its tables can't be trusted after one.
        self._inbox: list[tuple[Session | peers.Link, Any]] = []
        self._outgoing = peers.outgoing_of(self._loop)
        self._timer, self._timer_at = self._loop.call_soon(self._on_timer), -inf
        self._ticked_at = self._rested_at = 0.0
        self._frames, self._frames_s = 0, 0.0

    def put(self, source: Session | peers.Link, item: Any) -> None:
        """A device's frame or a peer's message; or None when its connection has ended."""
        if not self._inbox:
            self._loop.call_soon(self._tick)
        self._inbox.append((source, item))

    def metrics(self) -> dict[str, float]:
        return self._dispatcher.metrics() | {
            "frames_total": self._frames,
            "frame_seconds_total": self._frames_s,
        }

    def _on_timer(self) -> None:
        self._timer_at = inf
        if not self._inbox:
            self._tick()

    def _tick(self) -> None:
        inbox, self._inbox, dispatcher, now = self._inbox, [], self._dispatcher, clock.now()
        if self.failure.done():
            return
        try:
            self._outgoing.is_due = True
            for source, item in inbox:
                try:
                    if type(source) is Session and item is not None:
                        source.on_frame(item, now)
                    else:
                        self._deliver(source, item, now)
                except Exception:
                    log.exception("a connection is ended, since its message could not be handled")
                    source.close()
            self._outgoing.flush()
            self._outgoing.is_due = True
            dispatcher.tick(now)
            self._outgoing.flush()
        except Exception as error:
            self.failure.set_exception(error)
            return
        if inbox:
            self._rest(len(inbox), now)
        due_at = max(dispatcher.due_at, now + self._rules.tick_s)
        if due_at < self._timer_at - self._rules.tick_s:
            self._timer.cancel()
            self._timer, self._timer_at = self._loop.call_later(due_at - now, self._on_timer), due_at

    def _deliver(self, source: Session | peers.Link, item: Any, now: float) -> None:
        if isinstance(source, Session):
            source.on_close(now)
        elif item is None:
            self._dispatcher.on_link_closed(source)
        else:
            self._dispatcher.on_message(source, item, now)

    def _rest(self, frames: int, began_at: float) -> None:
        worked_s, rest_s = clock.now() - began_at, self._dispatcher.rest_s
        # If the last tick has only just ended, these frames came while it ran, on average halfway.
        follows = began_at - self._rested_at < self._rested_at - self._ticked_at
        self._frames += frames
        self._frames_s += frames * (worked_s + follows * (began_at - self._ticked_at) / 2)
        if worked_s < rest_s / 2:
            time.sleep(rest_s - worked_s)
        self._ticked_at, self._rested_at = began_at, clock.now()
