"""A request's chats, one for each choice.

Each exists only while it runs. Those of many attempts at a large `n` would make every collection long.
"""

import asyncio
from collections.abc import Callable

from shoal.front.engines.chat import RemoteChat


class ChoiceChats:
    def __init__(self, count: int, make: Callable[[int], RemoteChat]) -> None:
        self.count, self._make = count, make
        self.used_tokens = 0  # By those that are closed.
        self.has_begun = False  # One of those.
        self._open: dict[int, RemoteChat] = {}
        self._has_ended = False

    def open(self, index: int) -> RemoteChat:
        if self._has_ended:  # A lane hears of its cancelling some turns later, when its id may be free.
            raise asyncio.CancelledError
        if index not in self._open:
            self._open[index] = self._make(index)
        return self._open[index]

    def close(self, index: int) -> None:
        if chat := self._open.pop(index, None):
            chat.close()
            self.used_tokens += chat.used_tokens
            self.has_begun |= chat.has_begun

    def close_all(self) -> None:
        self._has_ended = True
        for index in list(self._open):
            self.close(index)
