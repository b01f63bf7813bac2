"""One attempt at one choice: a stream from an engine, which moves to another if that one fails.

An engine's messages only change the chat's status. One loop, `_run_until`, gives it an engine if it has none.
"""

import asyncio
import enum
import math
import time
from collections import deque
from collections.abc import Callable, Container
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from shoal.front import errors
from shoal.front.charges import Meter
from shoal.front.engines.gossip import Gossip
from shoal.front.engines.links import STRANDED_S, Engines, RemoteEngine
from shoal.front.engines.losses import Losses
from shoal.front.engines.placement import Placement
from shoal.front.engines.prefix_search import FRESH_S, PrefixSearch, PromptHashes
from shoal.front.ids import legacy
from shoal.front.ids.checkpoints import ReplyProgress
from shoal.front.traffic import Traffic
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.runtime.chores import Chores
from shoal.text.fields import RequestError, TooLong
from shoal.text.grammar import GrammarFailed
from shoal.text.transcript import ChoiceAnswer, Scored, Transcript
from shoal.wire.chat_messages import Failed, Match, Mirror, Start, Started, Token

OnPiece = Callable[[str, Scored | None], None]


class ChatSurroundings(NamedTuple):
    engines: Engines
    gossip: Gossip
    traffic: Traffic
    chores: Chores
    search: PrefixSearch


class Status(enum.IntEnum):
    """It rises, but a chat that leaves its engine is unplaced again, and a preempted one is queued."""

    UNPLACED = enum.auto()
    SENT = enum.auto()
    QUEUED = enum.auto()
    RUNNING = enum.auto()
    ENDED = enum.auto()


@dataclass(slots=True)
class _Stream:
    """The chat at its present engine."""

    engine: RemoteEngine
    number: int
    most_tokens: int  # Of the reply, that fit there.
    repeats: int  # Tokens that the chat has already, and that are yet to come again.
    unread: deque[Token | Failed] | None = None  # Scored tokens, and their end.


class RemoteChat:
    """Plain tokens go from the engine's link to `on_piece` in one call chain, with no task in between."""

    def __init__(
        self,
        start: Start,
        least_tokens: int,
        progress: ReplyProgress,
        hashes: PromptHashes,
        transcript: Transcript,
        around: ChatSurroundings,
        meter: Meter,
        index: int,
    ) -> None:
        self.start, self.transcript = start, transcript
        self.status = Status.UNPLACED
        self.tokens = list(progress.tokens)
        self.placement = Placement(around.engines, start, hashes.opening, [progress.engine, progress.mirror])
        self.heard_s = time.monotonic()  # When the last token came, or the chat was made.
        self.progressed_s = -math.inf  # When an engine last read or made any of it, if only again.
        self.waiting_for: str | None = None  # A slice without a holder.
        self.expected_wait_s: float | None = None  # From when it is queued until it starts.
        self.on_piece: OnPiece | None = None
        self.on_change: Callable[[], None] | None = None  # Hears whenever it waits for something else.
        self._hashes, self._around = hashes, around
        self._sought = [*hashes.prefixes, start.key]  # With the key, a retry finds the chat itself.
        self._found: dict[str, Match] = {}
        self._asked_s = -math.inf
        self._meter, self._index = meter, index  # Of its choice.
        self._least_tokens = least_tokens  # Of the reply, that an engine must have room for.
        self._digest, self._digested = progress.digest, len(self.tokens)  # It can go on only from there.
        self._last_digest = progress.digest  # The same, but also after its last token.
        self._ends_s = self.heard_s + start.timeout_s
        self._taken_s: float | None = None  # When an engine first took it.
        self._stream: _Stream | None = None  # None while it is unplaced, and once it has ended.
        self._failure: Exception | None = None  # Only once it has ended.
        self._changed: asyncio.Future[None] | None = None
        self._losses, self._has_started = Losses(), False
        self._lost: tuple[RemoteEngine, int] | None = None  # Its last lost engine, with that one's life.
        self._was_only_silent = False  # That engine was.
        for token in self.tokens:
            transcript.push(token, b"")
        self._end_if_complete()

    async def until_taken(self) -> None:
        """Raises if no engine takes it. It returns for one that needs none, such as a bare echo."""
        await self._run_until(Status.QUEUED)
        if self._failure and self._taken_s is None:
            raise self._failure

    async def until_progress(self) -> None:
        """Until devices have computed some of it, or it has ended."""
        await self._run_until(Status.ENDED, or_progress=True)

    async def has_started(self) -> bool:
        """Waits until an engine lets it in, or it fails before that."""
        await self._run_until(Status.RUNNING)
        return self._has_started or not self._failure

    async def answer(self) -> ChoiceAnswer:
        await self._run_until(Status.ENDED)
        if self._failure:
            raise self._failure
        is_known = self._meter.reading.costs[self._index].prompt != legacy.PAID_PROMPT
        cached_tokens = self._meter.cached_tokens(self._index) if is_known else None
        return self.transcript.answer(self._last_digest, cached_tokens)

    def fail(self, failure: Exception) -> None:
        if self.status is not Status.ENDED:
            self._failure = failure
            self._leave(Status.ENDED)

    def close(self) -> None:
        self._leave(Status.ENDED)
        self._failure = self.on_piece = self.on_change = None  # All lead back to it.

    async def _run_until(self, status: Status, or_progress: bool = False) -> None:
        while self.status < status and not (or_progress and self.progressed_s > -math.inf):
            if self.status is Status.UNPLACED and self._should_ask(now_s := time.monotonic()):
                self._asked_s, self._found = now_s, await self._around.search.find(self._sought)
                if self.status is not Status.UNPLACED:
                    continue
            if self.status is Status.UNPLACED:
                self._place(time.monotonic())
            self._changed = asyncio.get_running_loop().create_future()
            await self._changed

    def _should_ask(self, now_s: float) -> bool:
        has_a_page = len(self._sought) > 1
        return has_a_page and now_s - self._asked_s > FRESH_S and self.placement.has_a_choice

    def _place(self, now_s: float) -> None:
        """It stays unplaced if it has to wait for an engine, and raises if that is hopeless."""
        if now_s < self._losses.rests_until_s:
            return
        wish = self._around.search.wish(self._hashes, self._sought, self._found)
        if (picked := self.placement.pick(self._length, wish)) is None:
            self._refuse_if_hopeless()
            return
        engine, mirror = picked
        start = replace(self.start, stream=engine.new_stream())
        if start.version in engine.contexts:
            start.max_tokens = min(start.max_tokens, engine.contexts[start.version] - len(start.prompt))
        start.may_go_on = start.max_tokens < self.transcript.most_tokens
        start.timeout_s = math.inf if self._has_started else self._ends_s - now_s
        if self._taken_s is not None:
            start.waited_s = now_s - self._taken_s
        if self._can_resume:
            start.reply, start.digest, start.mirror = self.tokens[: self._digested], self._digest, mirror
        start.repeats = self.tokens[len(start.reply) :]
        self._stream = _Stream(engine, start.stream, start.max_tokens, len(start.repeats))
        self.status, self.placement.copies = Status.SENT, [engine.name, start.mirror]
        self._losses.on_moved(now_s)
        self._was_only_silent = self._lost is not None and self._lost[0].has_outlived(self._lost[1])
        self._around.search.note_sent(self._sought, engine.name)
        engine.start(start, wish.new_tokens(engine), self)

    def _refuse_if_hopeless(self) -> None:
        context = self._around.engines.possible_context(self.transcript.model)
        if context < self._length and len(self.tokens) >= self._least_tokens:
            raise self._outgrown()
        if context < self._length:  # The engines have changed since it was let in.
            raise TooLong(context, f"the prompt and its reply may need {self._length}")
        if self.placement.busy_for_s:
            raise errors.backlogged(min(self.placement.busy_for_s))

    def _leave(self, status: Status) -> None:
        if self._stream:
            self._stream.engine.stop(self._stream.number)
            self._stream = None
        self._become(status)

    def _become(self, status: Status) -> None:
        self.status = status
        self._tell_change()
        if self._changed and not self._changed.done():
            self._changed.set_result(None)

    def _tell_change(self) -> None:
        if self.on_change:
            self.on_change()

    # Once a second:

    def leave_stranded_engine(self, now_s: float) -> None:
        """An engine that hears no other can't know that its chats would run there."""
        is_held = self._stream and self._stream.engine.is_stranded and now_s - self.progressed_s >= STRANDED_S
        if is_held and not self.placement.are_all_stranded(self._length):
            self.move_on()

    def try_all_again(self, now_s: float) -> None:
        if self._losses.are_settled(now_s):
            self.placement.passed.clear()
            self._become(Status.UNPLACED)

    def replace_lost_mirror(self, reached: set[str]) -> None:
        stream, copies = self._stream, self.placement.copies
        if stream is None or stream.engine.name not in reached:  # One that is unmapped closes later.
            return
        if copies[1] in reached or not self._can_resume:
            return
        if mirror := self.placement.mirror_for(stream.engine, self._length):
            copies[1] = mirror
            stream.engine.send(Mirror(stream.number, mirror))

    # From its engine's link:

    def on_queued(self, wait_s: float, now_s: float) -> None:
        self.expected_wait_s = wait_s
        self._on_taken(Status.QUEUED, now_s)

    def on_started(self, started: Started, now_s: float) -> None:
        if started.read_tokens:
            self._on_progress(now_s)
            self._losses.on_progress(started.read_tokens)
            return
        self.expected_wait_s, self._has_started = None, True
        self._on_taken(Status.RUNNING, now_s)
        self._losses.on_started()
        self._meter.on_started(self._index, started.cached_tokens, time.time())

    def on_token(self, token: Token, now_s: float) -> None:
        if self.waiting_for:
            self.on_waiting("")
        stream = self._stream
        assert stream
        if not token.scores:
            self._take(token, stream, now_s)
        elif stream.unread:
            stream.unread.append(token)
        else:  # Scores are dear, and those of a cached prompt all come at once.
            stream.unread = deque([token])
            self._around.chores.add(self._take_next)

    def on_waiting(self, slice_name: str) -> None:
        self.waiting_for = slice_name or None
        self._tell_change()

    def on_failed(self, failure: Failed) -> None:
        assert self._stream
        if failure.is_engines_fault:
            self.fail(errors.unavailable("an engine could not pick the next token"))
        elif failure.cause == "grammar" and self._stream.unread:  # A stop string among them ends it first.
            self._stream.unread.append(failure)
        elif failure.cause == "grammar":
            refusal = failure.refusal
            self.fail(errors.value_refused(refusal) if refusal else RequestError(str(GrammarFailed())))
        elif failure.cause == "outgrown" and self._stream.most_tokens >= self.start.max_tokens:
            self.fail(self._outgrown())
        else:
            if failure.cause == "outgrown":
                self._least_tokens = self._stream.most_tokens + 1
            elif failure.cause == "busy" and self.tokens:
                self.placement.passed.clear()  # A slow engine hands it to its mirror, which it may have left.
            elif failure.cause == "busy":
                self.placement.busy_for_s.append(failure.retry_after_s)
            self.move_on()

    def on_lost(self, now_s: float) -> None:
        assert self._stream
        if unread := self._stream.unread:  # It has made progress, however far this front is behind.
            self._on_progress(now_s)
            self._losses.on_repeat(self._size - self._stream.repeats + len(unread), now_s)
        self._losses.on_lost(now_s, is_idle=self.waiting_for is not None or self.expected_wait_s is not None)
        self._lost = self._stream.engine, self._stream.engine.load.life
        self.move_on()
        if self._losses.is_proven and not self._was_only_silent:
            self.fail(errors.engines_lost())
        elif self._losses.are_too_many:
            self.fail(errors.unavailable("engine after engine was lost before the reply got further"))

    def move_on(self) -> None:
        assert self._stream
        self.placement.passed.add(self._stream.engine)
        self.waiting_for = None
        self._around.traffic.moves += 1
        self._leave(Status.UNPLACED)

    def _on_taken(self, status: Status, now_s: float) -> None:
        self._taken_s = self._taken_s or now_s
        self.placement.busy_for_s.clear()
        self._become(status)

    def _on_progress(self, now_s: float) -> None:
        if self.progressed_s == -math.inf:
            self._become(self.status)
        self.progressed_s = now_s
        self.placement.passed.clear()  # One of those may be its mirror by its next move.

    def _take_next(self) -> bool:
        if self._stream and self._stream.unread:
            match self._stream.unread.popleft():
                case Token() as token:
                    self._take(token, self._stream, time.monotonic())
                case Failed() as failure:
                    self.on_failed(failure)
        return bool(self._stream and self._stream.unread)

    def _take(self, token: Token, stream: _Stream, now_s: float) -> None:
        self._on_progress(now_s)
        if stream.repeats:
            stream.repeats -= 1
            self._losses.on_repeat(self._size - stream.repeats, now_s)
            return
        tokens, traffic = self.tokens, self._around.traffic
        (traffic.gaps if tokens else traffic.first_tokens).add(now_s - self.heard_s)
        traffic.tokens += 1
        self.heard_s = now_s
        tokens.append(token.token)
        self._meter.on_tokens(self._index, len(tokens))
        if len(tokens) == 1:
            self._tell_change()
        self._losses.on_token(self._size)
        piece, scored = self.transcript.push(token.token, token.scores)
        self._last_digest = token.digest or self._last_digest
        if token.digest and not self.transcript.finish_reason:
            self._digest, self._digested = token.digest, len(tokens)
        if self.on_piece:
            self.on_piece(piece, scored)
        if self.transcript.finish_reason or len(tokens) >= stream.most_tokens:
            self._leave(Status.UNPLACED)
            self._end_if_complete()

    def _end_if_complete(self) -> None:
        if self.transcript.finish_reason:
            self._become(Status.ENDED)
        elif len(self.tokens) >= self.start.max_tokens:
            self.fail(self._outgrown())

    def _outgrown(self) -> TooLong:
        """Ending here would give a shorter answer than a cluster with more memory does."""
        return TooLong(self._size, "the reply did not end within it", "max_tokens")

    # What others read:

    def progress(self) -> ReplyProgress | None:
        (engine, mirror), cost = self.placement.copies, self._meter.reading.costs[self._index]
        if self._digested and self._can_resume:
            return ReplyProgress(self.tokens[: self._digested], self._digest, engine, mirror, cost)
        return ReplyProgress([], FIRST_DIGEST, engine, mirror, cost) if cost.prompt else None

    @property
    def may_be_refused(self) -> bool:
        """At its turn, if it can no longer end by its deadline."""
        return self.status < Status.RUNNING and not self._has_started and self.start.timeout_s < math.inf

    def missing_slice(self, uncovered: Container[str]) -> str | None:
        """An engine that reaches less than another is believed only if the leader agrees."""
        is_doubted = self._stream and self._stream.engine.is_behind
        return None if is_doubted and self.waiting_for not in uncovered else self.waiting_for

    @property
    def _size(self) -> int:
        return len(self.start.prompt) + len(self.tokens)

    @property
    def _length(self) -> int:
        """What an engine must have room for."""
        return len(self.start.prompt) + max(self._least_tokens, len(self.tokens) + 1)

    @property
    def _can_resume(self) -> bool:
        """Scores are in no checkpoint or mirror, so a scored reply is computed again from its start."""
        return self.transcript.scores is None
