"""A request's chats, one for each choice.

Each exists only while it runs. Those of many attempts at a large `n` would make every collection long.
"""

from collections.abc import Callable

from shoal.front.chat import RemoteChat


class ChoiceChats:
    def __init__(self, count: int, make: Callable[[int], RemoteChat]) -> None:
        self.count, self._make = count, make
        self.used_tokens = 0  # By those that are closed.
        self._open: dict[int, RemoteChat] = {}

    def open(self, index: int) -> RemoteChat:
        if index not in self._open:
            self._open[index] = self._make(index)
        return self._open[index]

    def close(self, index: int) -> None:
        if chat := self._open.pop(index, None):
            chat.stop()
            self.used_tokens += chat.used_tokens

    def close_all(self) -> None:
        for index in list(self._open):
            self.close(index)
