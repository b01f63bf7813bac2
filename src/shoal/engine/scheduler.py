"""Moves chats through the layers. Rows that are ready go as one batch, and no chat waits long for another.

Nothing leaves here, as a token or as a cached prefix, until every result under it is checked.
"""

import heapq
import math
from collections.abc import Callable

from shoal.engine.cadence import Cadence
from shoal.engine.chat import Chat, Pass
from shoal.engine.convoys import Convoys
from shoal.engine.experts import Experts, shares
from shoal.engine.prefixes import Prefixes
from shoal.engine.routes import Routes
from shoal.model.text.sampling import chain, sample
from shoal.model.trunk.forward import Trunk
from shoal.wire.chat_messages import Failed, Token, Waiting
from shoal.wire.row_messages import Priority

PASS_TOKENS = 16
PASSES_A_LAYER = 24  # The most that one chat has at the first layer's experts.
REPLY_TOKENS = 4  # A pass this short that yields a token is as urgent as a reply.
SHORT_PROMPT_TOKENS = 128
MOST_AHEAD = 16
MOST_HELD = 12  # Fewer, so that holding tokens back never stops a chat from running ahead.

Stage = Callable[[Trunk, list[Pass], float], None]


class Scheduler:
    def __init__(self, routes: Routes, prefixes: Prefixes, on_end: Callable[[Chat, float], None]) -> None:
        self.experts = Experts(routes, self)
        self.ready: list[Pass] = []
        self.cadence, self.convoys = Cadence(), Convoys()
        self._held: list[tuple[float, int, Pass]] = []  # A heap of checked passes, by time of release.
        self.released_tokens = self.rollbacks = 0
        self._prefixes, self._on_end = prefixes, on_end

    def feed(self, chat: Chat) -> None:
        """Starts passes for the tokens that have none."""
        if chat.sampled_all:
            return
        sequence = chat.sequence
        starting = sum(run.attended <= 1 and run.finished_at is None for run in chat.passes)
        while chat.fed < chat.length and starting < PASSES_A_LAYER and len(chat.ahead) < MOST_AHEAD:
            start, end = chat.fed, min(chat.fed + PASS_TOKENS, chat.length)
            run = Pass(
                chat, start, sequence.trunk.embed(chat.tokens(start, end)), _priority(chat, start, end)
            )
            if chat.passes and chat.passes[-1].finished_at is None:
                run.previous, chat.passes[-1].following = chat.passes[-1], run
            chat.passes.append(run)
            chat.fed, starting = end, starting + 1
            self.ready.append(run)

    @property
    def due_at(self) -> float:
        """When `step` has more to do, though no answer has come."""
        if self.convoys.leaving:
            return -math.inf
        return min(self.convoys.start_by, self._held[0][0]) if self._held else self.convoys.start_by

    def step(self, now: float) -> None:
        """Takes the ready passes and a convoy through their next attention, or to their next token."""
        while self._held and self._held[0][0] <= now:
            if (run := heapq.heappop(self._held)[2]).live:
                run.held = False
                self.release(run.chat, now)
        self._advance_ready(now)
        if convoy := self.convoys.next_leaving(now):
            self._advance(convoy, self._attend_together, now)
            self._advance_ready(now)

    def stop(self, chat: Chat) -> None:
        self._abandon_from(chat, 0)

    def on_mixed(self, runs: list[Pass], mixed: bytes) -> None:
        if len(runs) > 1:
            for run, share in zip(runs, shares(mixed, len(runs)), strict=True):
                run.mixed = share
            self.convoys.leaving.append(runs)
            return
        run = runs[0]
        run.mixed = mixed
        if run.previous is None or run.previous.attended > run.attended:
            self.ready.append(run)

    def on_checked(self, run: Pass, now: float) -> None:
        if run.finished_at is not None:
            self.cadence.lags_s.append(now - run.finished_at)
            self.release(run.chat, now)

    def on_wrong(self, run: Pass) -> None:
        self.rollbacks += 1
        self._abandon_from(run.chat, run.start)
        self.feed(run.chat)

    def on_stuck(self, run: Pass, slice_name: str) -> None:
        for send, stream in run.chat.listeners:
            send(Waiting(stream, slice_name))

    def release(self, chat: Chat, now: float) -> None:
        """Hands out the tokens that are checked, in order."""
        sequence, passes = chat.sequence, chat.passes
        while passes and passes[0].finished_at is not None and not passes[0].jobs:
            if passes[0].samples and self._hold(passes[0], passes[0].finished_at, now):
                break
            run = passes.popleft()
            run.live, sequence.checked = False, run.end
            if run.samples:
                if not sequence.digests:
                    self._prefixes.index(sequence)
                sequence.extend(*chat.ahead.pop(0))
                self.released_tokens += 1
                chat.released_at = now
                tell(chat)
        if chat.sampled_all and not chat.ahead:
            self._on_end(chat, now)
        else:
            self.feed(chat)

    def _hold(self, run: Pass, sampled_at: float, now: float) -> bool:
        if len(run.chat.ahead) >= MOST_HELD:
            return False
        if not run.held and (until := self.cadence.release_at(sampled_at, run.chat.released_at)) > now:
            run.held = True
            heapq.heappush(self._held, (until, id(run), run))
        return run.held

    def _advance_ready(self, now: float) -> None:
        while self.ready:
            ready, self.ready = self.ready, []
            if self.convoys.least_rows > 1:
                ready = self.convoys.board(ready, now)
            self._advance(ready, self._attend, now)

    def _advance(self, runs: list[Pass], attend: Stage, now: float) -> None:
        batches: dict[tuple[Trunk, bool], list[Pass]] = {}
        for run in runs:
            if run.live:
                done = run.attended == run.chat.manifest.architecture.layers
                batches.setdefault((run.chat.sequence.trunk, done), []).append(run)
        for (trunk, done), batch in batches.items():
            (self._sample if done else attend)(trunk, batch, now)

    def _attend_together(self, trunk: Trunk, runs: list[Pass], now: float) -> None:
        """A convoy's passes are at one layer. Each has one token, its chat's newest."""
        rows, layer = b"".join(_routed_rows(trunk, runs)), runs[0].attended
        for run in runs:
            run.attended, run.mixed = layer + 1, None
        self.experts.ask(runs, layer, rows, Priority.REPLY, True, now)

    def _attend(self, trunk: Trunk, runs: list[Pass], now: float) -> None:
        for run, rows in zip(runs, _routed_rows(trunk, runs), strict=True):
            layer, count, following = run.attended, run.end - run.start, run.following
            run.attended, run.mixed = layer + 1, None
            if following and following.attended == layer and following.mixed is not None:
                self.ready.append(following)
            if run.attended < run.chat.manifest.architecture.layers:
                self.experts.ask([run], layer, rows, run.priority, count == 1 and run.samples, now)
                if layer == 1 and run.chat.fed < run.chat.length:
                    self.feed(run.chat)
                continue
            if following:
                run.following = following.previous = None
            # The last layer's experts feed nothing but the logits, which only the newest token needs.
            if run.samples:
                self.experts.ask([run], layer, rows[-(len(rows) // count) :], Priority.REPLY, True, now)
            else:
                run.finished_at = now
                self.release(run.chat, now)

    def _sample(self, trunk: Trunk, runs: list[Pass], now: float) -> None:
        all_logits = trunk.logits([(run.hidden, run.mixed or b"") for run in runs])
        for run, logits in zip(runs, all_logits, strict=True):
            chat, request = run.chat, run.chat.request
            token = sample(logits, request.seed, run.end, request.temperature, request.top_p)
            chat.ahead.append((token, chain(chat.digest, logits)))
            if chat.sampled_at is not None:
                self.cadence.strides_s.append(now - chat.sampled_at)
            run.finished_at = chat.sampled_at = now
            try:
                self._prefixes.ensure(chat.sequence, chat.length)
            except MemoryError:
                for send, stream in chat.listeners:
                    send(Failed(stream, "full"))
                self._on_end(chat, now)
                continue
            if run.jobs:
                self.feed(chat)
            else:
                self.on_checked(run, now)

    def _abandon_from(self, chat: Chat, position: int) -> None:
        while chat.passes and chat.passes[-1].start >= position:
            run = chat.passes.pop()
            run.live = False
            self.experts.cancel(run)
            if run.previous:
                run.previous.following = None
            if run.samples and run.finished_at is not None:
                chat.ahead.pop()
            chat.fed = run.start


def tell(chat: Chat) -> None:
    """Sends each listener the released tokens that it lacks."""
    sequence = chat.sequence
    for (send, stream), has in chat.listeners.items():
        for at in range(has, len(sequence.digests)):
            send(Token(stream, sequence.tokens[sequence.prompt_tokens + at], sequence.digests[at]))
        chat.listeners[send, stream] = max(has, len(sequence.digests))


def _routed_rows(trunk: Trunk, runs: list[Pass]) -> list[bytes]:
    return trunk.advance(
        [(run.chat.sequence.cache, run.hidden, run.start, run.attended, run.mixed) for run in runs]
    )


def _priority(chat: Chat, start: int, end: int) -> Priority:
    # A reply that is under way may be a whole pass behind after a takeover, and its reader is waiting.
    short = end - start <= REPLY_TOKENS or bool(chat.sequence.digests)
    if end == chat.length and short and not any(run.finished_at is None for run in chat.passes):
        return Priority.REPLY
    if chat.sequence.digests:
        return Priority.CATCH_UP
    return (
        Priority.PROMPT if start < chat.sequence.cached_tokens + SHORT_PROMPT_TOKENS else Priority.BACKGROUND
    )
