"""Hands checked tokens to their listeners, each at its time."""

import heapq
import itertools
import math
from collections.abc import Callable

from shoal.engine.chat import Chat
from shoal.engine.plan.cadence import Cadence


class OutputStreamer:
    def __init__(self, cadence: Cadence, on_end: Callable[[Chat, float], None]) -> None:
        self.released_tokens = 0
        self.due_at = math.inf
        self._cadence, self._on_end = cadence, on_end
        self._alarms: list[tuple[float, int, Chat]] = []  # A heap.
        self._serial = itertools.count()

    def release_due(self, now: float) -> None:
        while self._alarms and self._alarms[0][0] <= now:
            due_at, _, chat = heapq.heappop(self._alarms)
            if chat.timing.release_at == due_at:
                self._release_one(chat, now)
                self.release(chat, now)
        self.due_at = self._alarms[0][0] if self._alarms else math.inf

    def release(self, chat: Chat, now: float) -> None:
        """More of its tokens may be checked. The chat ends with its last."""
        token_buffer = chat.token_buffer
        is_complete = token_buffer.checked == token_buffer.sampled and chat.sampled_all
        checked = token_buffer.checked
        unread = max(len(chat.sequence.given), chat.repeats_until)
        unpaced = checked if chat.request.is_batch else min(unread, checked)
        # Nobody reads along with batch work, a prompt's scores, or what is made again.
        if token_buffer.released < unpaced:
            token_buffer.released = unpaced
            chat.tell()
        while token_buffer.released < token_buffer.checked:
            due_at = self._cadence.release_at(chat, is_complete)
            if due_at > now:
                if due_at < chat.timing.release_at:
                    chat.timing.release_at = due_at
                    heapq.heappush(self._alarms, (due_at, next(self._serial), chat))
                    self.due_at = self._alarms[0][0]
                return
            self._release_one(chat, now)
        if is_complete:
            self._on_end(chat, now)

    def release_all(self, chat: Chat, now: float) -> None:
        while chat.token_buffer.released < chat.token_buffer.checked:
            self._release_one(chat, now)

    def stop(self, chat: Chat) -> None:
        chat.timing.release_at = math.inf

    def _release_one(self, chat: Chat, now: float) -> None:
        chat.token_buffer.released += 1
        chat.timing.released_at, chat.timing.release_at = now, math.inf
        self.released_tokens += 1
        chat.tell()
