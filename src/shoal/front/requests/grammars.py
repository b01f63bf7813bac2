"""Has each new grammar compiled before its request is accepted, so that a bad one gets its own status."""

import asyncio
import hashlib
import weakref
from functools import partial

from shoal.front import errors
from shoal.front.cache import Cache
from shoal.runtime.threads import WatchedThreads
from shoal.text.body import Request
from shoal.text.fields import RequestError
from shoal.text.grammar import MAX_LOSSES, TIMEOUT_S, ParsersLost, Vocabulary
from shoal.text.request import Resolved, check_grammar

AT_ONCE = 32
AT_ONCE_FOR_AN_ACCOUNT = 8
VERDICTS = 4096
VERDICT_KEPT_S = 60.0


class Grammars:
    def __init__(self) -> None:
        self._threads = WatchedThreads(AT_ONCE, "grammars", waits_s=MAX_LOSSES * TIMEOUT_S)
        self._verdicts: Cache[RequestError | None] = Cache(VERDICT_KEPT_S, VERDICTS)
        self._turns: weakref.WeakValueDictionary[str, asyncio.Semaphore] = weakref.WeakValueDictionary()

    async def check(self, request: Request, resolved: Resolved, vocabulary: Vocabulary, account: str) -> None:
        if not resolved.options.grammar:
            return
        key = account, vocabulary.model.version, hashlib.sha256(resolved.options.grammar.encode()).digest()
        judge = partial(self._judge, request, resolved, vocabulary)
        turns = self._turns.setdefault(account, asyncio.Semaphore(AT_ONCE_FOR_AN_ACCOUNT))
        try:
            # A request that ends while it waits for its turn leaves no work behind.
            if key not in self._verdicts:
                await turns.acquire()
                verdict = asyncio.ensure_future(self._verdicts.get(judge, key))
                verdict.add_done_callback(lambda _: turns.release())
                # Its request may end first, and then nobody would have seen it fail.
                verdict.add_done_callback(lambda done: done.cancelled() or done.exception())
                refusal = await asyncio.shield(verdict)
            else:
                refusal = await self._verdicts.get(judge, key)
        except ParsersLost as lost:  # Each needs a refusal of its own, since a refusal's frames are cleared.
            raise errors.unavailable(str(lost)) from None
        if refusal:
            raise RequestError(str(refusal), refusal.param)

    async def _judge(
        self, request: Request, resolved: Resolved, vocabulary: Vocabulary
    ) -> RequestError | None:
        try:
            await asyncio.wrap_future(self._threads.submit(check_grammar, request, resolved, vocabulary))
        except RequestError as refusal:
            return RequestError(
                str(refusal), refusal.param
            )  # Without its traceback, which holds the request.
        return None
