"""One attempt at one choice: a stream from an engine, which moves to another if that one fails."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Container
from typing import NamedTuple

from msgspec.structs import replace

from shoal.chores import Chores
from shoal.front import errors
from shoal.front.engines.bulletins import Bulletins
from shoal.front.engines.choice import choose, mirror_of
from shoal.front.engines.homes import Marks
from shoal.front.engines.links import STRANDED_S, Engines, RemoteEngine
from shoal.front.engines.losses import Losses
from shoal.front.ids.checkpoints import ReplyProgress
from shoal.front.traffic import Traffic
from shoal.model.text.body import REVISION
from shoal.model.text.fields import RequestError, TooLong
from shoal.model.text.grammar import GrammarFailed
from shoal.model.text.transcript import ChoiceAnswer, Scored, Transcript
from shoal.wire.chat_messages import Failed, Mirror, Start, Started, Token

SETTLE_S = 1.0  # By then, engines that were lost together are all known to be.
RESTART_S = 5.0  # How long a chat that only one release can run waits for an engine of it.

OnPiece = Callable[[str, Scored | None], None]


class ChatSurroundings(NamedTuple):
    engines: Engines
    bulletins: Bulletins
    traffic: Traffic
    chores: Chores


class RemoteChat:
    """Plain tokens go from the engine's link to `on_piece` in one call chain, with no task in between."""

    def __init__(
        self,
        start: Start,
        least_tokens: int,
        progress: ReplyProgress,
        marks: Marks,
        transcript: Transcript,
        around: ChatSurroundings,
    ) -> None:
        self.key, self.version, self.transcript = start.key, start.version, transcript
        self.tokens = list(progress.tokens)
        self.heard_s = time.monotonic()  # When the last token came, or the chat began.
        self.progressed_s = -math.inf  # When an engine last read or made any of it, if only again.
        self.waiting_for: str | None = None  # A slice without a holder.
        self.expected_wait_s: float | None = None  # While it is in line.
        self.cached_tokens: int | None = None
        self.unread_tokens = 0  # As guessed before its placement was noted, which makes it look read.
        self.answered = asyncio.Event()  # An engine has taken it, or it has ended.
        self.on_piece: OnPiece = lambda text, scored: None
        self.on_free: Callable[[int], None] = lambda tokens: None  # Of its prompt, when it first starts.
        self._start, self._marks = start, marks
        self._least_tokens = least_tokens  # Of the reply, that an engine must have room for,
        self._most_tokens = start.max_tokens  # and that its present one will send.
        self._taken_s: float | None = None  # When an engine first took it.
        self._engines, self._bulletins, self._traffic, self._chores = around
        for token in self.tokens:
            transcript.push(token, b"")
        self._digest, self._digested = progress.digest, len(self.tokens)  # It can go on only from there.
        self._new_tokens, self._is_shared = 0, False  # What no other attempt pays for.
        self._taken_back = 0  # Tokens.
        self._copies = [progress.engine, progress.mirror]  # The engines that may have this chat's state.
        self._passed: set[RemoteEngine] = set()
        self._busy_for_s: list[float] = []  # What each engine that was too busy has said.
        self._patience_s = math.inf
        self._engine: RemoteEngine | None = None
        self._stream = self._repeats = 0
        self._unread: deque[Token | Failed] = deque()  # Scored tokens from its present engine, and their end.
        self._losses = Losses()
        self._lost_s = self._sits_out_until_s = -math.inf
        self._is_suspect = False  # Its engine was surely alive when it took the chat.
        self._done: asyncio.Future[ChoiceAnswer] | None = None

    def begin(self, patience_s: float = math.inf) -> asyncio.Future[ChoiceAnswer]:
        """It is refused if no engine could start it within `patience_s`. A second call only joins."""
        if self._done is not None:
            return self._done
        self._patience_s = math.inf if self.tokens else patience_s
        self._done, self.heard_s = asyncio.get_running_loop().create_future(), time.monotonic()
        if self.transcript.finish_reason:
            self._finish()
        elif len(self.tokens) >= self._start.max_tokens:
            self._outgrow()
        else:
            self._attach()
        return self._done

    def stop(self) -> None:
        if self._engine is not None:
            self._engine.stop(self._stream)
            self._engine = None
            self._unread.clear()

    def close(self) -> None:
        """For good. One that has only stopped would be given another engine."""
        self.stop()
        if self._done is not None:
            self._done.cancel()

    def progress(self) -> ReplyProgress | None:
        if not self._digested or self.transcript.finish_reason or not self._can_resume:
            return None
        return ReplyProgress(self.tokens[: self._digested], self._digest, *self._copies)

    @property
    def prompt_tokens(self) -> int:
        return len(self._start.prompt)

    @property
    def used_tokens(self) -> int:
        """What this attempt has cost the fleet. A scored prompt comes back among its tokens."""
        if self.cached_tokens is None:
            return 0
        uncached = self.prompt_tokens - self.cached_tokens
        read = 0 if self._is_shared else max(uncached, 0)
        return read + max(min(self._new_tokens, uncached + len(self.tokens)), 0) + self._taken_back

    @property
    def has_begun(self) -> bool:
        return self._taken_s is not None or bool(self.tokens or self.transcript.finish_reason)

    @property
    def homeless(self) -> bool:
        return self._engine is None and self._done is not None and not self._done.done()

    def missing_slice(self, uncovered: Container[str]) -> str | None:
        """An engine that reaches less than another is believed only if the leader agrees."""
        is_doubted = self._engine is not None and self._engine.is_behind
        return None if is_doubted and self.waiting_for not in uncovered else self.waiting_for

    def leave_stranded_engine(self, now_s: float) -> None:
        """An engine that hears no other can't know that its chats would run there."""
        if self._engine is None or not self._engine.is_stranded or now_s - self.progressed_s < STRANDED_S:
            return
        if not all(engine.is_stranded for engine in self._candidates()):
            self._engine.stop(self._stream)
            self._leave()
            self._attach()

    def try_all_again(self) -> None:
        if time.monotonic() >= max(self._lost_s + SETTLE_S, self._sits_out_until_s):
            self._passed.clear()
            self._attach()

    def replace_lost_mirror(self, reached: set[str]) -> None:
        if self._engine is None or self._engine.name not in reached:  # One that is unmapped closes later.
            return
        if self._copies[1] in reached or not self._can_resume:
            return
        if mirror := mirror_of(self._engine, self._candidates(self._engine)):
            self._copies[1] = mirror
            self._engine.send(Mirror(self._stream, mirror))
            self._bulletins.place(self._marks, self._engine.name, mirror)

    def fail(self, error: Exception) -> None:
        self.stop()
        self.answered.set()
        if self._done and not self._done.done():
            self._done.set_exception(error)
            self._done.exception()  # Its client may hang up before anyone looks.

    def on_queued(self, wait_s: float) -> None:
        self._on_taken()
        self.expected_wait_s = wait_s

    def on_started(self, started: Started) -> None:
        if started.read_tokens:
            self._progress()
            self._losses.on_progress(started.read_tokens)
            return
        self._on_taken()
        self._is_suspect = True
        self.expected_wait_s = None
        if self.cached_tokens is None:
            self.on_free(max(started.cached_tokens, self.prompt_tokens * started.is_shared))
        if self.cached_tokens is None or not self.tokens:
            # After a move, the engine's cache also has what was read for this very attempt.
            earlier = started.cached_tokens if self.cached_tokens is None else self.cached_tokens
            self.cached_tokens, self._is_shared = min(earlier, started.cached_tokens), started.is_shared

    def on_token(self, token: Token) -> None:
        self.waiting_for = None
        if token.scores:  # They are dear, and those of a cached prompt all come at once.
            if not self._unread:
                self._chores.add(self._take_next)
            self._unread.append(token)
        else:
            self._take(token)

    def _take_next(self) -> bool:
        if self._unread:
            match self._unread.popleft():
                case Token() as token:
                    self._take(token)
                case Failed() as failure:
                    self._fail_by_grammar(failure)
        return bool(self._unread)

    def _take(self, token: Token) -> None:
        self._progress()
        if self._repeats:
            self._repeats -= 1
            self._losses.on_repeat(self._position, self.progressed_s)
            return
        self._losses.on_token(self._position + 1)
        now_s = self.progressed_s
        (self._traffic.gaps if self.tokens else self._traffic.first_tokens).add(now_s - self.heard_s)
        self._traffic.tokens += 1
        self.heard_s = now_s
        self._new_tokens += not token.is_repeat
        self._taken_back += token.taken_back
        self.tokens.append(token.token)
        if token.digest:
            self._digest, self._digested = token.digest, len(self.tokens)
        self.on_piece(*self.transcript.push(token.token, token.scores))
        if self.transcript.finish_reason:
            self._finish()
        elif len(self.tokens) >= self._start.max_tokens:
            self._outgrow()
        elif len(self.tokens) >= self._most_tokens:
            self.stop()
            self._attach()

    def _progress(self) -> None:
        self.progressed_s = time.monotonic()
        self._passed.clear()  # One of those may be its mirror by its next move.

    def on_waiting(self, slice_name: str) -> None:
        self.waiting_for = slice_name or None

    def on_failed(self, failure: Failed) -> None:
        if failure.is_engines_fault:
            self.fail(errors.unavailable("an engine could not pick the next token"))
            return
        if failure.cause == "grammar" and self._unread:  # A stop string among them would end it first.
            self._unread.append(failure)
            return
        if failure.cause == "grammar":
            self._fail_by_grammar(failure)
            return
        if failure.cause == "outgrown" and self._most_tokens >= self._start.max_tokens:
            self._outgrow()
            return
        if failure.cause == "outgrown":
            self._least_tokens = self._most_tokens + 1
        elif failure.cause == "busy" and self.tokens:
            self._passed.clear()  # A slow engine hands it to its mirror, which it may once have left.
        elif failure.cause == "busy":
            self._busy_for_s.append(failure.retry_after_s)
        self._leave()
        self._attach()

    def _fail_by_grammar(self, failure: Failed) -> None:
        refusal = failure.refusal
        self.fail(errors.value_refused(refusal) if refusal else RequestError(str(GrammarFailed())))

    def on_lost(self) -> None:
        is_idle = self.waiting_for is not None or self.expected_wait_s is not None
        if self._unread:  # It has made progress, however far this front is behind.
            self._progress()
            self._losses.on_repeat(self._position + len(self._unread), self.progressed_s)
        self._leave()
        self._lost_s = time.monotonic()
        if self._losses.in_a_row and not self._is_suspect:
            return  # This engine may have gone with the last. The next is tried once that is known.
        sit_out_s = 0.0 if is_idle else self._losses.add()
        if self._losses.is_proven:
            self.fail(errors.engines_lost())
        elif self._losses.are_too_many:
            self.fail(errors.unavailable("engine after engine was lost before the reply got further"))
        elif sit_out_s:
            self._sits_out_until_s = self._lost_s + sit_out_s
        else:
            self._attach()

    def on_unmapped(self) -> None:
        """This front let go of an engine that may be well, which is no chat's doing."""
        self._leave()
        self._attach()

    def _leave(self) -> None:
        assert self._engine is not None
        self._passed.add(self._engine)
        self._engine = self.waiting_for = None
        self._unread.clear()
        self._traffic.moves += 1

    @property
    def _position(self) -> int:
        """Up to which its present engine's tokens have been taken."""
        return self.prompt_tokens + len(self.tokens) - self._repeats

    @property
    def _length(self) -> int:
        """What an engine must have room for."""
        return self.prompt_tokens + max(self._least_tokens, len(self.tokens) + 1)

    @property
    def _can_resume(self) -> bool:
        """Scores are in no checkpoint or mirror, so a scored reply is computed again from its start."""
        return self.transcript.scores is None

    @property
    def _lacks_release(self) -> bool:
        """Whether only engines of another release are left, which were not asked, or have refused."""
        fitting = self._fitting()
        is_other = [engine.load.revision != REVISION for engine in fitting]
        return self._engines.has_foreign or (bool(fitting) and all(is_other))

    def _on_taken(self) -> None:
        self._patience_s, self._taken_s = math.inf, self._taken_s or time.monotonic()
        self._busy_for_s.clear()
        self.answered.set()

    def _outgrow(self) -> None:
        """Ending here would give a shorter answer than a cluster with more memory does."""
        self.fail(
            TooLong(self.prompt_tokens + len(self.tokens), "the reply did not end within it", "max_tokens")
        )

    def _finish(self) -> None:
        self.stop()
        self.answered.set()
        if self._done and not self._done.done():
            self._done.set_result(self.transcript.answer(self._digest, self.cached_tokens or 0))

    def _candidates(self, *always: RemoteEngine) -> list[RemoteEngine]:
        return [engine for engine in self._fitting(*always) if engine.knows(self._start.revision)]

    def _fitting(self, *always: RemoteEngine) -> list[RemoteEngine]:
        ranked = self._engines.ranked(self._marks.opening)
        return [engine for engine in ranked if engine in always or engine.fits(self.version, self._length)]

    def _refuse_if_hopeless(self) -> None:
        """Otherwise it waits for an engine."""
        context = self._engines.possible_context(self.transcript.model)
        if context < self._length and len(self.tokens) >= self._least_tokens:
            self._outgrow()
        elif context < self._length:  # The engines have changed since it was let in.
            self.fail(TooLong(context, f"the prompt and its reply may need {self._length}"))
        elif self._busy_for_s:
            self.fail(errors.backlogged(min(self._busy_for_s)))
        elif self._lacks_release and time.monotonic() - max(self.heard_s, self._lost_s) > RESTART_S:
            self.fail(errors.other_release("no engine of this release can be reached"))

    def _attach(self) -> None:
        candidates = self._candidates()
        candidates = [engine for engine in candidates if not engine.is_stranded] or candidates
        untried = [engine for engine in candidates if engine not in self._passed]
        if not untried:
            self._refuse_if_hopeless()
            return
        wish = self._bulletins.wish(self._marks)
        copies = [engine for name in self._copies for engine in untried if engine.name == name]
        # The request is accepted already, so even an engine that reports no room is asked.
        engine = copies[0] if copies else choose(untried, wish) or untried[0]
        mirror = copies[1].name if len(copies) > 1 else mirror_of(engine, untried)
        start = replace(self._start, stream=engine.new_stream(), patience_s=self._patience_s)
        if self.version in engine.contexts:
            start.max_tokens = min(start.max_tokens, engine.contexts[self.version] - self.prompt_tokens)
        self._most_tokens, start.may_go_on = start.max_tokens, start.max_tokens < self.transcript.most_tokens
        if self._taken_s is not None:
            start.waited_s = time.monotonic() - self._taken_s
        if self._can_resume:
            start = replace(start, reply=self.tokens[: self._digested], digest=self._digest, mirror=mirror)
        self._repeats = len(self.tokens) - len(start.reply)
        self._engine, self._stream, self._copies = engine, start.stream, [engine.name, start.mirror]
        self._losses.on_moved()
        self._is_suspect = time.monotonic() - self._lost_s >= SETTLE_S
        self._bulletins.place(self._marks, engine.name, start.mirror)
        engine.start(start, max(wish.new_tokens(engine), self.unread_tokens), self)
