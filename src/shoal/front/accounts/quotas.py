"""Each account's limits, as counted by this front. No I/O."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from shoal.front import errors
from shoal.front.accounts.keys import ANONYMOUS, Account
from shoal.front.accounts.shares import party_of
from shoal.front.errors import ApiError
from shoal.front.weights import MAX_ACCOUNT_BYTES, MAX_FRONT_BYTES, Weight

LOADS_AT_ONCE, READS_AT_ONCE = 2, 64
CACHED_KNOWN_S = 2.0  # How long a request may wait to hear whether earlier ones have really overdrawn.


@dataclass
class _Debt:
    """What is not yet paid off. A minute's worth may come at once."""

    units: float = 0.0
    counted_s: float = 0.0

    def add(self, units: float, per_minute: int, now_s: float) -> None:
        left = max(0.0, self.units - (now_s - self.counted_s) * per_minute / 60)
        self.units, self.counted_s = max(0.0, left + units), now_s

    def excess(self, per_minute: int, now_s: float) -> float:
        """With one more unit."""
        self.add(0, per_minute, now_s)
        return self.units + 1 - per_minute

    def check(self, per_minute: int, now_s: float, refusal: str) -> None:
        """Raises unless there is room for one more unit."""
        if (excess := self.excess(per_minute, now_s)) > 0:
            raise ApiError(
                429, "rate_limit_exceeded", refusal, retry_after_s=math.ceil(excess * 60 / per_minute)
            )


@dataclass
class _Use:
    requests: _Debt = field(default_factory=_Debt)
    tokens: _Debt = field(default_factory=_Debt)
    open_keys: Counter[str] = field(default_factory=Counter)
    running_keys: Counter[str] = field(default_factory=Counter)  # Those that have passed the token limit,
    last_key: str = ""  # and the last that did, which may be what overdrew it.
    unsure: set["Bill"] = field(default_factory=set)  # Charged in full, though they may be cached.
    is_surer: asyncio.Event = field(default_factory=asyncio.Event)
    extra_lanes: int = 0
    held_bytes: int = 0
    loading: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(LOADS_AT_ONCE))
    reading: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(READS_AT_ONCE))

    @property
    def chats(self) -> int:
        return len(self.open_keys) + self.extra_lanes

    def lets_pass(self, key: str) -> bool:
        return key in self.running_keys or key == self.last_key

    def know(self, bill: "Bill") -> None:
        if bill.unstarted <= 0:
            self.unsure.discard(bill)
        self.is_surer.set()


class Lanes:
    """Those of one request. The first is the chat that the request itself counts as."""

    def __init__(self, use: _Use, count: int) -> None:
        self._use, self.count = use, count
        use.extra_lanes += count - 1

    def close_one(self) -> None:
        if self.count > 1:
            self.count -= 1
            self._use.extra_lanes -= 1


def _count_down(counts: Counter[str], key: str) -> None:
    counts[key] -= 1
    if not counts[key]:
        del counts[key]


@dataclass(eq=False)
class Bill:
    """What one attempt at a request has been charged so far."""

    account: Account
    key: str
    tokens: int = 0
    has_passed: bool = False
    unstarted: int = 0  # Of its prompts.


class Quotas:
    def __init__(self, count_use: Callable[..., None] = lambda account, **amounts: None) -> None:
        self._count_use = count_use
        self._uses: defaultdict[str, _Use] = defaultdict(_Use)
        self._held_bytes = 0

    def enter(self, account: Account, key: str, now_s: float) -> None:
        """Count a request, or refuse it. Attempts at the same request count as one chat."""
        if key not in self._uses[account.name].open_keys and not self.may_chat(account):
            message = f"The account '{account.name}' may run {account.chats} chats at once."
            raise ApiError(429, "too_many_chats", message)
        self.count_request(account, now_s)
        self.open_chat(account, key)

    def may_chat(self, account: Account) -> bool:
        return not account.chats or self._uses[account.name].chats < account.chats

    def open_chat(self, account: Account, key: str) -> None:
        self._uses[account.name].open_keys[key] += 1

    def count_request(self, account: Account, now_s: float) -> None:
        use = self._uses[account.name]
        if limit := account.requests_per_minute:
            use.requests.check(
                limit, now_s, f"The account '{account.name}' may send {limit} requests a minute."
            )
            use.requests.add(1, limit, now_s)
        self._count(account, requests=1)

    def leave(self, account: Account, key: str) -> None:
        _count_down(self._uses[account.name].open_keys, key)

    @contextlib.contextmanager
    def lanes(self, account: Account, wanted: int) -> Iterator[Lanes]:
        """How many of a request's choices may run at once. Each counts as a chat."""
        use = self._uses[account.name]
        free = account.chats - use.chats if account.chats else wanted
        lanes = Lanes(use, 1 + max(min(wanted - 1, free), 0))
        try:
            yield lanes
        finally:
            while lanes.count > 1:
                lanes.close_one()

    @contextlib.contextmanager
    def holding(self, account: Account, key: str, weight: Weight) -> Iterator[None]:
        """Further attempts at an open request count as no chat, so all of their bytes count."""
        is_further = self._uses[account.name].open_keys[key] > 1
        size_bytes = weight.extra_bytes + weight.ordinary_bytes * is_further
        use = self._uses[party_of(account.name) or account.name]
        if size_bytes and use.held_bytes + size_bytes > MAX_ACCOUNT_BYTES:
            message = f"An account may have {MAX_ACCOUNT_BYTES >> 20} MiB of large replies open at once."
            raise ApiError(429, "rate_limit_exceeded", message)
        if size_bytes and self._held_bytes + size_bytes > MAX_FRONT_BYTES:
            raise errors.overloaded(cause="This front holds as many large replies as it can")
        use.held_bytes += size_bytes
        self._held_bytes += size_bytes
        try:
            yield
        finally:
            use.held_bytes -= size_bytes
            self._held_bytes -= size_bytes

    def reading(self, account: Account) -> contextlib.AbstractAsyncContextManager[None]:
        """Held while a body is read that counts as no chat yet."""
        return self._uses[account.name].reading if account.chats else contextlib.nullcontext()

    def loading(self, account: Account) -> asyncio.Semaphore:
        """Held while an answer that may be large is read, since its size is known only afterwards."""
        return self._uses[account.name].loading

    def check_tokens(self, account: Account, now_s: float) -> None:
        """A request may overdraw the limit, since its length is not known yet. The next one then waits."""
        if limit := account.tokens_per_minute:
            refusal = f"The account '{account.name}' may use {limit} tokens a minute."
            self._uses[account.name].tokens.check(limit, now_s, refusal)

    def check_bill(self, bill: Bill, now_s: float) -> None:
        """A retry waits too, unless its request still runs, or was the last to be let in."""
        if not self._uses[bill.account.name].lets_pass(bill.key):
            self.check_tokens(bill.account, now_s)

    async def until_sure(self, bill: Bill) -> None:
        """Waits a little if the account seems overdrawn, while engines have yet to say what was cached."""
        use, limit = self._uses[bill.account.name], bill.account.tokens_per_minute
        if not limit or use.lets_pass(bill.key):
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CACHED_KNOWN_S):
                while use.unsure and use.tokens.excess(limit, time.monotonic()) > 0:
                    use.is_surer.clear()
                    await use.is_surer.wait()

    def reserve(self, bill: Bill, prompt_tokens: int, now_s: float, prompts: int = 1) -> None:
        """Checks and charges in one step, or any number of prompts could pass the limit together."""
        self.check_bill(bill, now_s)
        use = self._uses[bill.account.name]
        use.running_keys[bill.key] += not bill.has_passed
        use.last_key, bill.has_passed = bill.key, True
        self.charge(bill.account, prompt_tokens - bill.tokens, now_s)
        bill.tokens, bill.unstarted = prompt_tokens, prompts
        use.unsure.add(bill)

    def refund(self, bill: Bill, free_tokens: int) -> None:
        """As soon as its engine has said that so much of a prompt need not be read."""
        tokens = min(free_tokens, bill.tokens)
        self.charge(bill.account, -tokens, time.monotonic())
        bill.tokens, bill.unstarted = bill.tokens - tokens, bill.unstarted - 1
        self._uses[bill.account.name].know(bill)

    def settle(self, bill: Bill, used_tokens: int, now_s: float) -> None:
        if bill.has_passed:
            _count_down(self._uses[bill.account.name].running_keys, bill.key)
        self.charge(bill.account, used_tokens - bill.tokens, now_s)
        bill.tokens, bill.has_passed, bill.unstarted = used_tokens, False, 0
        self._uses[bill.account.name].know(bill)

    def charge(self, account: Account, tokens: int, now_s: float) -> None:
        self._count(account, tokens=tokens)
        if limit := account.tokens_per_minute:
            self._uses[account.name].tokens.add(tokens, limit, now_s)

    def _count(self, account: Account, **amounts: int) -> None:
        if account is not ANONYMOUS:
            self._count_use(account.name, **amounts)
