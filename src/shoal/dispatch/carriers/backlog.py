"""Results whose sums wait for room in a carrier's ring, and the small frames behind them.

Inside their messages, a burst of sums would fill the pipe. The carrier would then hear of no room either,
and a jam would last. Room comes once the dispatcher has read on, and a hung porter has been killed.
"""

from collections import deque
from collections.abc import Callable

from shoal.dispatch import shared_memory
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.shared_memory import RingWriter

MOST_WAITING, MOST_FRAME_BYTES = 64, 1024  # For each socket, so that a stranger can't pile anything up.


class Backlog:
    def __init__(self, ring: RingWriter, tell: Callable[[m.FromCarrier], None]) -> None:
        self._ring, self._tell = ring, tell
        self._by_socket: dict[int, deque[tuple[m.Answer | m.Frame, bool]]] = {}

    def tell(self, news: m.Answer | m.Frame, needs_room: bool = False) -> None:
        """A socket's news stay in order."""
        if (waiting := self._by_socket.get(news.socket)) is None:
            if not self._try(news, needs_room):
                self._by_socket[news.socket] = deque([(news, needs_room)])
            return
        waiting.append((news, needs_room))
        if len(waiting) > MOST_WAITING or (type(news) is m.Frame and len(news.frame) > MOST_FRAME_BYTES):
            self.flush(news.socket)

    def on_room(self) -> None:
        for socket, waiting in list(self._by_socket.items()):
            while waiting and self._try(*waiting[0]):
                waiting.popleft()
            if not waiting:
                self.flush(socket)

    def flush(self, socket: int) -> None:
        for news, needs_room in self._by_socket.pop(socket, ()):
            if not self._try(news, needs_room):
                self._tell(news)

    def _try(self, news: m.Answer | m.Frame, needs_room: bool) -> bool:
        if needs_room and type(news) is m.Answer and news.parts:
            if placed := self._ring.place(news.parts):
                news.parts, news.placed = [], placed
            elif sum(len(vector) for vector, _ in news.parts) <= shared_memory.RING_BYTES // 4:
                return False  # For so much there will be room, though half of the ring may stay lent.
        self._tell(news)
        return True
