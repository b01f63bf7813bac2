"""What fronts and other engines send is taken a few milliseconds at a time, with keep-alives in between.

One frame can start hundreds of long chats, and a front gives up on an engine that is silent for a second.
"""

from collections import deque
from functools import partial

from shoal.runtime.chores import Chores
from shoal.wire.peers import Link, Message, OnLink, OnMessage


class Inboxes:
    """Links take turns. Each one's messages keep their order, and its end comes after them."""

    def __init__(self, on_message: OnMessage, on_close: OnLink) -> None:
        self._on_message, self._on_close = on_message, on_close
        self._unread: dict[Link, deque[Message | None]] = {}
        self._chores = Chores()

    def add(self, link: Link, message: Message | None = None) -> None:
        """None for the link's end."""
        if link not in self._unread:
            self._unread[link] = deque()
            self._chores.add(partial(self._take_next, link))
        self._unread[link].append(message)

    def _take_next(self, link: Link) -> bool:
        unread = self._unread.pop(link)
        if (message := unread.popleft()) is None:
            self._on_close(link)
            return False
        try:
            self._on_message(link, message)
        except Exception:
            link.close()  # Its sender then starts afresh.
            self._on_close(link)
            raise
        if unread:
            self._unread[link] = unread
        return bool(unread)
