"""A running chat, and its passes: runs of tokens on their way through the layers."""

import math
from collections import deque
from collections.abc import Callable

from shoal.engine.sequence import Sequence
from shoal.model.format import Manifest
from shoal.model.text.sampling import FIRST_DIGEST
from shoal.model.trunk.forward import Hidden
from shoal.wire.chat_messages import Start
from shoal.wire.peers import Message
from shoal.wire.row_messages import Priority

Listener = tuple[Callable[[Message], None], int]  # How to reach a front, and its stream.


class Chat:
    def __init__(self, request: Start, sequence: Sequence, manifest: Manifest) -> None:
        self.request, self.sequence, self.manifest = request, sequence, manifest
        self.listeners: dict[Listener, int] = {}  # Each with the number of reply tokens that it has.
        self.passes: deque[Pass] = deque()  # In order, until they are checked and released.
        self.ahead: list[tuple[int, bytes]] = []  # Tokens sampled and not yet released, with digests.
        self.fed = sequence.checked  # Tokens that have a pass.
        self.unheard_since: float | None = None
        self.sampled_at: float | None = None
        # When its last token left. The reader of a reply that has moved here has waited long enough.
        self.released_at = -math.inf if sequence.digests else math.inf

    @property
    def digest(self) -> bytes:
        if self.ahead:
            return self.ahead[-1][1]
        return self.sequence.digests[-1] if self.sequence.digests else FIRST_DIGEST

    @property
    def length(self) -> int:
        return len(self.sequence.tokens) + len(self.ahead)

    @property
    def sampled_all(self) -> bool:
        last = self.ahead[-1][0] if self.ahead else self.sequence.tokens[-1]
        replied = self.length - self.sequence.prompt_tokens
        return replied >= self.request.max_tokens or (replied > 0 and last in self.manifest.stop_tokens)

    def tokens(self, start: int, end: int) -> list[int]:
        released = len(self.sequence.tokens)
        ahead = self.ahead[max(start - released, 0) : max(end - released, 0)]
        return self.sequence.tokens[start:end] + [token for token, _ in ahead]


class Pass:
    __slots__ = (
        "attended",
        "chat",
        "end",
        "finished_at",
        "following",
        "held",
        "hidden",
        "jobs",
        "live",
        "mixed",
        "previous",
        "priority",
        "samples",
        "start",
    )

    def __init__(self, chat: Chat, start: int, hidden: Hidden, priority: Priority) -> None:
        self.chat, self.start, self.end, self.hidden = chat, start, start + len(hidden), hidden
        self.priority = priority
        self.samples = self.end == chat.length  # It ends with the newest token, so it yields the next.
        self.attended = 0  # Layers whose KV it has written.
        self.mixed: bytes | None = None  # The experts' output for the last of those, once it has come.
        self.jobs: set[int] = set()  # Those that are unanswered or unchecked.
        self.finished_at: float | None = None
        self.held = False  # It is checked, and waits for the time of its release.
        self.live = True
        # A pass may attend at a layer only after the one before it has.
        self.previous: Pass | None = None
        self.following: Pass | None = None
