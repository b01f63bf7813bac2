"""Tokenizes requests. A long prompt is done on another thread, so that streams keep moving."""

import asyncio
import itertools
import math
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from shoal.cluster.library import Library
from shoal.front import errors
from shoal.front.cache import Cache
from shoal.model.format import Model
from shoal.model.text.request import Request, RequestError, Resolved, resolve
from shoal.model.text.tokenizer import Text

INLINE_BYTES = 2048
MAX_QUEUED_BYTES = 32 << 20
THREADS = 2
CACHED_VERSIONS = 4
PIECE_CHARS = 8192
HOPELESS_CONTEXTS = 2  # A count by pieces is a little off, so it judges only what is far too long.


class Prompt(NamedTuple):
    model: Model
    text: Text
    resolved: Resolved


def _resolve_long(request: Request, text: Text, model: Model) -> Resolved:
    """Counts by pieces first: handing over a million tokens at once would hold up the interpreter."""
    context = model.manifest.architecture.context
    whole = request.prompt or "".join(message["content"] for message in request.messages)
    if isinstance(whole, str) and len(whole) > HOPELESS_CONTEXTS * context:
        pieces = (whole[at : at + PIECE_CHARS] for at in range(0, len(whole), PIECE_CHARS))
        counts = itertools.accumulate(len(text.encode(piece)) for piece in pieces)
        if any(count > HOPELESS_CONTEXTS * context for count in counts):
            param = "messages" if request.messages else "prompt"
            raise RequestError(f"the model's context is {context} tokens, and the prompt has more", param)
    return resolve(request, text, model)


class Prompts:
    def __init__(self, library: Library) -> None:
        self._library = library
        self._versions: Cache[tuple[Model, Text]] = Cache(math.inf, CACHED_VERSIONS)
        self._threads = ThreadPoolExecutor(THREADS, "tokenize")
        self._queued_bytes = 0

    async def load(self, version: str) -> tuple[Model, Text]:
        def read() -> tuple[Model, Text]:
            model = self._library.model(version)
            return model, Text(model)

        return await self._versions.get(lambda: asyncio.to_thread(read), version)

    async def resolve(self, request: Request, size_bytes: int, version: str) -> Prompt:
        model, text = await self.load(version)
        if size_bytes <= INLINE_BYTES:
            return Prompt(model, text, resolve(request, text, model))
        if self._queued_bytes + size_bytes > MAX_QUEUED_BYTES:
            raise errors.overloaded()
        self._queued_bytes += size_bytes
        try:
            work = self._threads.submit(_resolve_long, request, text, model)
            return Prompt(model, text, await asyncio.wrap_future(work))
        finally:
            self._queued_bytes -= size_bytes
