"""Tokenizes requests. All but the shortest are done on other threads, so that streams keep moving."""

import asyncio
import itertools
import math
import threading
import weakref
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from shoal.cluster.library import Library
from shoal.front import errors
from shoal.front.accounts.shares import tenant_of
from shoal.front.cache import Cache
from shoal.front.engines.links import Engines
from shoal.front.engines.prefix_search import PromptHashes, hashes_of
from shoal.front.requests.grammars import Grammars
from shoal.runtime.threads import WatchedThreads
from shoal.text import steps
from shoal.text.body import Request
from shoal.text.fields import TooLong
from shoal.text.grammar import Vocabulary
from shoal.text.request import Resolved, resolve_batch

INLINE_BYTES = 2048
ORDINARY_BYTES = 32 << 10  # Larger bodies have threads of their own, so that these never wait behind them.
MAX_QUEUED_BYTES = 32 << 20  # For one account, if it is alone. All together have twice that.
THREADS = 3  # One account may take all but one.
CACHED_VERSIONS = 4
PIECE_CHARS = 8192
HOPELESS_CONTEXTS = 2  # A count by pieces is a little off, so it judges only what is far too long.


class Prompt(NamedTuple):
    vocabulary: Vocabulary
    context: int
    batch: list[Resolved]
    hashes: list[PromptHashes]  # For each of the batch.

    @property
    def tokens(self) -> int:
        return sum(each.prompt_tokens for each in self.batch)


def _prepare(request: Request, account: str, vocabulary: Vocabulary, context: int) -> Prompt:
    _refuse_hopeless(request, vocabulary, context)
    batch = resolve_batch(request, vocabulary, context)
    version = vocabulary.model.version
    hashes = [hashes_of(account, version, request, index, each) for index, each in enumerate(batch)]
    return Prompt(vocabulary, context, batch, hashes)


def _refuse_hopeless(request: Request, vocabulary: Vocabulary, context: int) -> None:
    """Counts by pieces: handing over a million tokens at once would hold up the interpreter."""
    for whole in [*request.prompts, "".join(message["content"] for message in request.messages)]:
        if isinstance(whole, str) and len(whole) > HOPELESS_CONTEXTS * context:
            pieces = (whole[at : at + PIECE_CHARS] for at in range(0, len(whole), PIECE_CHARS))
            counts = itertools.accumulate(len(vocabulary.text.encode(piece)) for piece in pieces)
            if any(count > HOPELESS_CONTEXTS * context for count in counts):
                raise TooLong(context, "the prompt has more", request.prompt_param)


def _until(ending: threading.Event, work: Callable[[], Prompt]) -> Prompt:
    steps.has_ended.set(ending)
    return work()


class _SerialQueue:
    """Accounts take turns: each has only so many prompts in the threads' queue."""

    def __init__(self) -> None:
        self._threads = WatchedThreads(THREADS, "tokenize")
        self._queued_bytes = Counter[str]()
        self._turns: weakref.WeakValueDictionary[str, asyncio.Semaphore] = weakref.WeakValueDictionary()

    async def run(self, work: Callable[[], Prompt], account: str, size_bytes: int) -> Prompt:
        left_bytes = 2 * MAX_QUEUED_BYTES - self._queued_bytes.total() - size_bytes
        if self._queued_bytes[account] + size_bytes > left_bytes:
            raise errors.overloaded()
        self._queued_bytes[account] += size_bytes
        ending = threading.Event()
        try:
            async with self._turns.setdefault(account, asyncio.Semaphore(max(THREADS - 1, 1))):
                return await asyncio.wrap_future(self._threads.submit(_until, ending, work))
        finally:
            ending.set()
            self._queued_bytes -= Counter({account: size_bytes})


class Prompts:
    def __init__(self, library: Library, engines: Engines) -> None:
        self._library, self._engines = library, engines
        self._versions: Cache[Vocabulary] = Cache(math.inf, CACHED_VERSIONS)
        self._ordinary, self._slow = _SerialQueue(), _SerialQueue()
        self._grammars = Grammars()

    async def load(self, version: str) -> Vocabulary:
        def read() -> Vocabulary:
            return Vocabulary(self._library.model(version))

        return await self._versions.get(lambda: asyncio.to_thread(read), version)

    async def prepare(self, request: Request, account: str, size_bytes: int, version: str) -> Prompt:
        prompt = await self._tokenize(request, account, size_bytes, version)
        await self._grammars.check(request, prompt.batch[0], prompt.vocabulary, account)
        return prompt

    async def _tokenize(self, request: Request, account: str, size_bytes: int, version: str) -> Prompt:
        vocabulary = await self.load(version)
        work = partial(
            _prepare, request, account, vocabulary, self._engines.possible_context(vocabulary.model)
        )
        has_schemas = request.extras.tools or request.extras.schema  # Their choices may multiply.
        if size_bytes <= INLINE_BYTES and not has_schemas:
            return work()
        queue = self._ordinary if size_bytes <= ORDINARY_BYTES else self._slow
        return await queue.run(work, tenant_of(account) or account, size_bytes)
