"""One attempt at a reply: a stream from an engine, which moves to another if that one fails."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from shoal.front.checkpoints import Progress
from shoal.front.choice import choose, mirror_of
from shoal.front.engines import Engine, Engines
from shoal.front.records import Answer
from shoal.front.traffic import Traffic
from shoal.model.text.tokenizer import FinishReason, Reply
from shoal.wire.chat_messages import Start


class Chat:
    """Tokens go from the engine's link to `on_text` in one call chain, with no task in between."""

    def __init__(
        self,
        start: Start,
        progress: Progress,
        affinity: bytes,
        reply: Reply,
        engines: Engines,
        traffic: Traffic,
    ) -> None:
        self.key, self.version = start.key, start.version
        self.tokens = list(progress.tokens)
        self.heard_s = time.monotonic()  # When the last token came, or the chat began.
        self.waiting_for: str | None = None  # A slice without a holder.
        self._start, self._affinity, self._reply = start, affinity, reply
        self._engines, self._traffic = engines, traffic
        self._pieces = [reply.push(token) for token in self.tokens]
        self._digest = progress.digest
        self._cached_tokens: int | None = None
        self._copies = [progress.engine, progress.mirror]  # The engines that may have this chat's state.
        self._passed: set[Engine] = set()
        self._engine: Engine | None = None
        self._stream = 0
        self._done: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()

    async def run(self, on_text: Callable[[str], None]) -> Answer:
        self._on_text = on_text
        for piece in self._pieces:
            on_text(piece)
        try:
            self._attach()
            return await self._done
        finally:
            self._detach()

    def progress(self) -> Progress | None:
        if not self.tokens or self._reply.finish_reason:
            return None
        return Progress(self.tokens, self._digest, *self._copies)

    @property
    def homeless(self) -> bool:
        return self._engine is None and not self._done.done()

    def try_all_again(self) -> None:
        self._passed.clear()
        self._attach()

    def fail(self, error: Exception) -> None:
        self._detach()
        if not self._done.done():
            self._done.set_exception(error)

    def on_started(self, cached_tokens: int) -> None:
        if self._cached_tokens is None or not self.tokens:
            self._cached_tokens = min(cached_tokens, len(self._start.prompt))

    def on_token(self, token: int, digest: bytes) -> None:
        now_s = time.monotonic()
        if self.tokens:
            self._traffic.add_gap(now_s - self.heard_s)
        self._traffic.tokens += 1
        self.heard_s, self.waiting_for, self._digest = now_s, None, digest
        self.tokens.append(token)
        piece = self._reply.push(token)
        self._pieces.append(piece)
        self._on_text(piece)
        if self._reply.finish_reason:
            self._finish(self._reply.finish_reason)

    def on_waiting(self, slice_name: str) -> None:
        self.waiting_for = slice_name

    def on_lost(self) -> None:
        assert self._engine is not None
        self._passed.add(self._engine)
        self._engine = None
        self._traffic.moves += 1
        self._attach()

    def _finish(self, reason: FinishReason) -> None:
        self._detach()
        if not self._done.done():
            usage = len(self._start.prompt), self._cached_tokens or 0
            self._done.set_result(Answer(self._pieces, reason, self._digest, *usage, time.time()))

    def _attach(self) -> None:
        ranked = self._engines.ranked(self._affinity)
        untried = [engine for engine in ranked if engine not in self._passed]
        if not untried:
            return
        copies = [engine for name in self._copies for engine in untried if engine.name == name]
        # The request is accepted already, so even an engine that reports no room is asked.
        engine = copies[0] if copies else choose(untried) or untried[0]
        mirror = copies[1].name if len(copies) > 1 else mirror_of(engine, untried)
        self._engine, self._stream, self._copies = engine, engine.new_stream(), [engine.name, mirror]
        so_far = self.tokens.copy()
        engine.start(
            replace(self._start, stream=self._stream, reply=so_far, digest=self._digest, mirror=mirror), self
        )

    def _detach(self) -> None:
        if self._engine is not None:
            self._engine.stop(self._stream)
            self._engine = None
