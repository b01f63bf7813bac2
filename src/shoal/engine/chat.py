"""A chat, and its passes: runs of tokens on their way through the layers."""

import enum
import math
from array import array
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from shoal.engine.drafter import Guess, Guesser
from shoal.engine.kv.sequence import Sequence, pages_for
from shoal.engine.link import Link
from shoal.engine.version import Version
from shoal.model.arithmetic import Floats
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.model.trunk.shares import SHORT
from shoal.text.sampler import Pick, Sampler
from shoal.wire.chat_messages import Start, Started, Token, Waiting
from shoal.wire.peers import Message


class Recipient(NamedTuple):
    link: Link
    stream: int


class Kind(enum.IntEnum):
    """Of the work that waits for admission, the most urgent first."""

    SHORT = 0
    LONG = 1
    BATCH = 2


class Turn(NamedTuple):
    """Prompts are computed in this order."""

    kind: Kind = Kind.SHORT
    due: float = 0.0  # On its queue's clock.
    since: float = 0.0  # When it began to wait, at any engine.
    tenant_due: float = 0.0  # On its tenant's clock, if it has a tenant.


class Booking(NamedTuple):
    """What admission expects of a chat."""

    delay_s: float = 0.0  # By the load.
    spare_s: float = 0.0  # What an idle fleet would leave of its time.


class GuessRecord:
    """How a drafter's guesses have turned out, against the chances that it gave them."""

    __slots__ = ("expected", "kept")

    def __init__(self) -> None:
        self.kept = self.expected = 0.0

    def fade(self, left: float) -> None:
        self.kept *= left
        self.expected *= left

    def trust(self, prior: float, weight: float) -> float:
        """What to multiply its chances by. A little bad luck is forgiven."""
        return min((self.kept + math.sqrt(self.kept) / 2 + prior * weight) / (self.expected + weight), 1.0)


class Status(enum.Enum):
    """Only admission sets it. A reply that outgrows its memory waits again."""

    OUTSIDE = enum.auto()  # It is new, or has ended.
    QUEUED = enum.auto()  # In its queue.
    NEEDS_MEMORY = enum.auto()  # In its queue, where it has been first and did not fit.
    AWAITS_PREFIX = enum.auto()  # In no queue, while another chat reads what it starts with.
    RUNNING = enum.auto()  # Only now it has passes, and memory is promised to it.


class DraftState:
    __slots__ = ("allowance", "chances", "count", "guesser", "is_open", "last_chain", "record")

    def __init__(self) -> None:
        self.is_open = False  # The drafter has been told of the chat.
        self.guesser: Guesser | None = None
        self.chances: dict[int, float] = {}  # Of the drafts in the token buffer, by position.
        self.allowance = 0.0  # For the present decode. Its fraction is carried to the next.
        self.count = 0  # How many that decode has.
        self.record = GuessRecord()
        # The multi-token module's: where it began, its guesses, and their grades.
        self.last_chain: tuple[int, list[Guess], list[int]] = 0, [], []


class Timing(msgspec.Struct, gc=False):
    """What the release buffer knows of a chat."""

    released_at: float  # When its last token left. Infinite before the first.
    release_at: float = math.inf  # When its next one will, if that is checked.
    checked_at: float = 0.0
    corners: list[tuple[int, float]] = []  # As in plan/needs.py.
    decode_start: tuple[float, int] = 0.0, 0  # When its newest real token set out, and how many were sampled.
    usual_decode_s: float = 0.0  # The engine's, at that time.
    last_gap_s: float = 0.0  # Its last decode, divided by that decode's burst.
    luck: float = 0.0  # How many more tokens its decodes have lately yielded than other replies'.
    lead_rank: float = 0.0  # The share of replies that had a shorter lead, as its present decode began.


class Chat:
    """While it runs, sequence.settled <= fed <= token_buffer.drafted.

    Its passes end at `fed` without a hole. `prefill_until` stays as it was when the chat was let in.
    Admission feeds it up to `feed_until`, which is the same, except in batch work: there each token of the
    reply waits for admission too.
    """

    def __init__(self, request: Start, sequence: Sequence, now: float) -> None:
        self.request, self.sequence = request, sequence
        self.came_at, self.ends_at = now, now + max(request.timeout_s, 0.0)  # Its last listener's deadline.
        self.has_started = False
        self.token_buffer, self.version = sequence.token_buffer, sequence.version
        self.most_tokens = len(request.prompt) + request.max_tokens
        self.repeats_until = len(request.prompt) + len(request.reply) + len(request.repeats)
        self.sampler = Sampler(
            self.version.vocabulary,
            len(request.prompt),
            request.seed,
            request.temperature,
            request.top_p,
            request.options,
        )
        self.listeners: dict[Recipient, int] = {}  # Each with the number of reply tokens that it has.
        self.unheard_since: float | None = None

        self.status = Status.OUTSIDE
        self.turn, self.booking = Turn(), Booking()
        self.new_tokens = 0  # Those that had no KV when it joined its queue, or was let in.
        self.is_quick = False  # Its prompt is so small that its rows go to devices as a reply's.
        self.cached_tokens = 0
        self.prefill_until = 0  # Passes before this position are the prompt's.
        self.feed_until = 0
        self.said_read = 0  # How far its listeners know it to be read.
        self.waiting_for = ""  # A slice without a holder.
        self.fed = 0  # How many tokens have KV or a pass.
        self.passes: deque[Pass] = deque()  # In order, until they are checked.
        # How many others still have an order out. It may write the positions of those that replace it.
        self.abandoned = 0

        self.drafts = DraftState()
        # The reader of a reply that has moved here has waited long enough.
        self.timing = Timing(released_at=-math.inf if self.is_under_way else math.inf)

    @property
    def is_under_way(self) -> bool:
        """Whether its reader has had, or can have, some of the reply."""
        return max(self.token_buffer.checked, self.repeats_until) > len(self.sequence.given)

    @property
    def sampled_all(self) -> bool:
        return bool(self.token_buffer.picks) and (
            self.token_buffer.sampled >= self.most_tokens or self._has_stopped
        )

    @property
    def _has_stopped(self) -> bool:
        return self.sampler.ends(self.token_buffer.picks[-1].token, self.token_buffer.sampled - 1)

    @property
    def uncomputed_tokens(self) -> int:
        """Before it is let in: how many have no KV."""
        return self.sequence.known - self.sequence.settled

    @property
    def rank_tokens(self) -> int:
        """Prompts with fewer are served first. Those that hold up a reply or other chats go before all."""
        if self.request.is_batch:
            return self.version.shape.context
        is_awaited = self.sequence.is_awaited and self.turn.kind is Kind.SHORT
        return 0 if self.is_under_way or is_awaited else self.new_tokens

    def say(self, message: Callable[[int], Message]) -> None:
        """Sends each listener the message for its stream."""
        for link, stream in self.listeners:
            link.send(message(stream))

    def say_started(self, read_tokens: int = 0) -> None:
        self.say(lambda stream: Started(stream, self.cached_tokens, read_tokens))

    def say_progress(self) -> None:
        """So that a front can tell a slow prompt from one that stops its engines."""
        read_tokens = min(self.sequence.settled, self.prefill_until)
        if read_tokens > self.said_read:
            self.said_read = read_tokens
            self.say_started(read_tokens)

    def say_waiting(self, slice_name: str) -> None:
        if slice_name != self.waiting_for:
            self.waiting_for = slice_name
            self.say(lambda stream: Waiting(stream, slice_name))

    def tell(self) -> None:
        """Sends each listener the released tokens that it lacks."""
        picks = self.token_buffer.picks
        released = self.token_buffer.released - self.token_buffer.prompt_tokens
        for listener, has in self.listeners.items():
            for at in range(has, released):
                listener.link.send(Token(listener.stream, *picks[at]))
            self.listeners[listener] = max(has, released)
            if self.waiting_for:
                listener.link.send(Waiting(listener.stream, self.waiting_for))


class Lead(NamedTuple):
    """A multi-token module's last row, up to its experts. They give a guess at the token after `end`."""

    end: int
    hidden: Floats
    row: bytes


class Pass(msgspec.Struct, eq=False):
    """It holds all that a layer needs, since the chat's other objects are cold by then."""

    chat: Chat
    version: Version
    start: int
    end: int
    rows: int  # As many as it set out with. Rejected drafts lower only its `end`.
    is_reply: bool
    scored: int  # How many of its last rows need logits.
    weight: float  # Its work at one layer, in rows without attention.
    urgency: int = 0  # As in its orders.
    slot: int = -1  # Its first in the trunk's arena, from its first order to its last.
    logits: int = -1  # The same for its rows of logits, while it is at a head.
    held_pages: "array[int] | None" = None  # Those that its last order writes, if it is abandoned meanwhile.
    picks: list[Pick] | None = None  # Once it has been through the head,
    lead: Lead | None = None  # and then through a multi-token module.
    layer: int = 0  # Its next. The head counts as the layer after the last.
    totals: bytes | None = None  # The experts' packed output for the layer before, once it has come,
    answered_at: float = 0.0  # and when that was.
    bundles: set[int] = set()  # Those that are unanswered or unchecked.
    finished_at: float | None = None
    failed: bool = False  # Its grammar did. That counts only once the logits are checked.
    is_engines_fault: bool = False  # If it failed, then for another cause.
    refusal: str = ""  # Or because the schema refuses a value of the model's. It says which.
    is_owed: bool = False  # It is batch work within its promised share, so its rows go as a reply's.
    live: bool = True
    # A pass may enter a layer only when the one before it has left that layer.
    previous: "Pass | None" = None
    following: "Pass | None" = None

    @classmethod
    def of(cls, chat: Chat, start: int, end: int, is_owed: bool) -> "Pass":
        token_buffer, version = chat.token_buffer, chat.version
        scored = max(end - max(start, token_buffer.sampled - 1), 0)
        weight = 2 + (end - start) * (1 + start / version.width)  # Reading the weights costs about two rows.
        is_reply = start >= chat.feed_until
        urgency = 0 if is_reply else SHORT if is_owed else SHORT + chat.turn.kind
        return cls(chat, version, start, end, end - start, is_reply, scored, weight, urgency, is_owed=is_owed)

    def pages(self, start: int) -> "array[int]":
        """Those of its sequence, from that position to its own end."""
        return self.chat.sequence.cache.pages[start // PAGE_TOKENS : pages_for(self.end)]

    def abandon(self) -> None:
        """An order can't be called back. So what it writes is given to no other until it is back."""
        self.live, trunk = False, self.version.trunk
        if self.slot in trunk.open:
            self.chat.abandoned += 1
            self.held_pages = self.pages(self.start)
            trunk.pool.hold(self.held_pages)
        else:
            self.give_back_slots()

    def on_last_order_back(self) -> None:
        """Of one that is abandoned."""
        self.chat.abandoned -= 1
        self.version.trunk.pool.let_go(self.held_pages or ())
        self.give_back_logits()
        self.give_back_slots()

    def give_back_slots(self) -> None:
        if self.slot >= 0:
            self.version.trunk.slots.give_back(self.slot, self.rows)
            self.slot = -1

    def give_back_logits(self) -> None:
        if self.logits >= 0:
            self.version.trunk.logits_rows.give_back(self.logits, self.scored)
            self.logits = -1
