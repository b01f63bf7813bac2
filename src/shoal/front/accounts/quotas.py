"""Each account's limits, which hold for all of a coordinator's fronts together. No I/O."""

import asyncio
import contextlib
import hashlib
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.accounts.shares import tenant_of
from shoal.front.errors import ApiError
from shoal.front.weights import MAX_ACCOUNT_BYTES, MAX_FRONT_BYTES, Weight
from shoal.process.shared_counts import Counts, SharedCounts
from shoal.runtime.allowance import Allowance
from shoal.runtime.silence import silence_timeout

LOADS_AT_ONCE, READS_AT_ONCE = 2, 64
MAX_OPEN_READS, READ_WAIT_S = 1024, 30.0
MAX_OPEN_ATTEMPTS = 64  # At one request.
CACHED_KNOWN_S = 2.0  # How long a request may wait to hear whether earlier ones have really overdrawn.
SURE_POLL_S = 0.02
FREE_ECHO_MINUTES = 60  # Of an account's tokens, that its free echoes may take at once.


class _Debt:
    """What an account has used and time has not yet paid off. A minute's worth may come at once.

    It is all that was used, plus the allowance that went unused, less the allowance of all time. The first is
    a sum over the fronts and the second their greatest, so neither needs a lock. A new limit counts afresh.
    A deposit counts as used too, but ends with its front, since nobody else could give it back.
    """

    def __init__(self, counts: SharedCounts, account: Account, what: str, per_minute: int) -> None:
        self._counts, self._deposits, self._per_minute = counts.lasting, counts.held, per_minute
        self._used, self._unused = (
            f"{each} {what} {per_minute} {account.name}" for each in ("used", "unused")
        )

    def add(self, units: int, now_s: float, is_deposit: bool = False) -> None:
        if (spare := self._spare(now_s)) > self._unused_units():
            self._counts.set(self._unused, spare)
        (self._deposits if is_deposit else self._counts).add(self._used, units)

    def excess(self, now_s: float) -> float:
        """With one more unit."""
        return round(max(self._unused_units() - self._spare(now_s), 0.0), 3) + 1 - self._per_minute

    def check(self, now_s: float, refusal: str) -> None:
        """Raises unless there is room for one more unit."""
        if (excess := self.excess(now_s)) > 0:
            retry_after_s = math.ceil(excess * 60 / self._per_minute)
            raise ApiError(429, "rate_limit_exceeded", refusal, retry_after_s=retry_after_s)

    def _spare(self, now_s: float) -> float:
        return (
            now_s * self._per_minute / 60 - self._counts.total(self._used) - self._deposits.total(self._used)
        )

    def _unused_units(self) -> float:
        return max(self._counts.values(self._unused), default=0.0)


class ChoiceSlots:
    """Those of one attempt. The first is the chat that the request itself counts as."""

    def __init__(self, on_change: Callable[[], None], count: int) -> None:
        self._on_change, self.count = on_change, count

    def close_one(self) -> None:
        if self.count > 1:
            self.count -= 1
            self._on_change()


class _Retried:
    """Requests that are open at several fronts. Each has its own name, since one holds few values."""

    def __init__(self, counts: Counts) -> None:
        self._counts = counts
        self._places: dict[str, dict[int, int]] = {}  # By account and request.

    def add(self, account: str, number: int) -> None:
        places = self._places.setdefault(account, {})
        places[number] = min(set(range(len(places) + 1)).difference(places.values()))
        self._counts.set(f"retried {places[number]} {account}", number)
        self._counts.set(f"retried places {account}", max(places.values()) + 1)

    def discard(self, account: str, number: int) -> None:
        if number in (places := self._places.get(account, {})):
            self._counts.set(f"retried {places.pop(number)} {account}", 0)
            if not places:
                self._counts.set(f"retried places {account}", 0)
                del self._places[account]

    def numbers(self, account: str) -> set[int]:
        places = range(int(max(self._counts.values(f"retried places {account}"), default=0)))
        return {int(each) for place in places for each in self._counts.values(f"retried {place} {account}")}


def _too_many_chats(account: Account) -> ApiError:
    message = f"The account '{account.name}' may run {account.chats} chats at once."
    return ApiError(429, "too_many_chats", message)


def _too_many_bodies(account: Account) -> ApiError:
    message = f"The account '{account.name}' has too many requests whose bodies have not arrived."
    return ApiError(429, "rate_limit_exceeded", message)


def _number(key: str) -> int:
    """It stands for a request's key in the counts, whose values hold 53 bits."""
    return 1 + (int.from_bytes(hashlib.blake2s(key.encode(), digest_size=7).digest()) >> 4)


@dataclass(eq=False)
class Deposit:
    """An attempt's prompts, which count against its account's limit in full until an engine starts them.

    It is also the `Limit` that the attempt's meter charges.
    """

    quotas: "Quotas"
    account: Account
    key: str = ""
    is_under_way: bool = False  # It rejoins a job that has started, so no limit holds it back.
    has_passed: bool = False  # Its account's limit of tokens, if that has one.
    prompts: int = 0
    tokens: int = 0

    def charge(self, tokens: int) -> None:
        self.quotas.charge(self.account, tokens, time.monotonic())

    def release(self, prompt_tokens: int) -> None:
        self.quotas.hold(
            self, max(self.tokens - prompt_tokens, 0), max(self.prompts - 1, 0), time.monotonic()
        )

    def waives_scored_echo(self, cached_tokens: int) -> bool:
        return self.quotas.waives_scored_echo(self.account, cached_tokens)


class Quotas:
    def __init__(
        self,
        count_use: Callable[[str], None] = lambda account: None,
        counts: SharedCounts | None = None,
    ) -> None:
        self._counts = counts = counts or SharedCounts()
        self._count_use, self._held, self._lasting = count_use, counts.held, counts.lasting
        self._loading = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(LOADS_AT_ONCE))
        self._reading = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(READS_AT_ONCE))
        self._retried = _Retried(counts.held)
        self._slots: dict[int, list[ChoiceSlots]] = {}  # By request.
        self._free_echoes: dict[tuple[str, int], Allowance] = {}

    def enter(self, account: Account, key: str, now_s: float) -> None:
        """Count a request, or refuse it. A further attempt at an open request needs no chat of its own."""
        if account.chats and self._attempts(key) >= MAX_OPEN_ATTEMPTS:
            message = f"A request id may have {MAX_OPEN_ATTEMPTS} attempts open at once."
            raise ApiError(429, "rate_limit_exceeded", message)
        while True:
            is_free, is_open = self.may_chat(account), self._attempts(key)
            if not (is_free or is_open):
                raise _too_many_chats(account)
            self.open_chat(account, key)
            if is_open or self._has_room(account, 0):
                break
            # A sibling has just let one in too. If both step back, the later one finds the chat free.
            self.leave(account, key)
        try:
            self.count_request(account, now_s)
        except ApiError:
            self.leave(account, key)
            raise

    def may_chat(self, account: Account, key: str = "") -> bool:
        return self._has_room(account, 1) or bool(self._attempts(key))

    def open_chat(self, account: Account, key: str) -> None:
        number = _number(key)
        if self._held.add(f"attempts {number}", 1) == 1:
            self._held.add(f"chats {account.name}", 1)
            if account.chats and self._attempts(key) > 1:
                self._retried.add(account.name, number)

    def leave(self, account: Account, key: str) -> None:
        number = _number(key)
        if self._held.add(f"attempts {number}", -1) <= 0:
            self._retried.discard(account.name, number)
            self._held.add(f"chats {account.name}", -1)

    def count_request(self, account: Account, now_s: float) -> None:
        if limit := account.requests_per_minute:
            requests = _Debt(self._counts, account, "requests", limit)
            requests.check(now_s, f"The account '{account.name}' may send {limit} requests a minute.")
            requests.add(1, now_s)
        self._count_use(account.name)

    def _attempts(self, key: str) -> float:
        return self._held.total(f"attempts {_number(key)}")

    def _has_room(self, account: Account, chats: int) -> bool:
        most = account.chats - chats
        return (
            not account.chats
            or self._held.total(f"chats {account.name}") <= most
            or self._chats(account) <= most
        )

    def _chats(self, account: Account) -> int:
        """Attempts at the same request share their chats, though each front that has one has counted them."""
        twice = 0.0
        for number in self._retried.numbers(account.name):
            twice += len(self._held.values(f"attempts {number}")[1:])
            twice += sum(sorted(self._held.values(f"slots {number}"))[:-1])
        return int(self._held.total(f"chats {account.name}") - twice)

    @contextlib.contextmanager
    def slots(self, account: Account, key: str, wanted: int, is_batch: bool = False) -> Iterator[ChoiceSlots]:
        """How many of a request's choices may run at once. Each is one chat, for all its attempts.

        The further choices of an account's batch lines have an allowance of their own, of the same size.
        """
        if wanted == 1:
            yield ChoiceSlots(lambda: None, 1)
            return
        number, name = _number(key), f"{'batch slots' if is_batch else 'chats'} {account.name}"
        if account.chats:
            used = self._held.total(name) if is_batch else self._chats(account)
            shared = max(self._held.values(f"slots {number}"), default=0)
            wanted = min(wanted, int(1 + shared + max(account.chats - used, 0)))
        attempts = self._slots.setdefault(number, [])

        def count() -> None:
            further = max((each.count - 1 for each in attempts), default=0)
            self._held.add(name, further - self._held.add(f"slots {number}", 0))
            self._held.set(f"slots {number}", further)

        attempts.append(slots := ChoiceSlots(count, wanted))
        count()
        try:
            yield slots
        finally:
            attempts.remove(slots)
            count()
            if not attempts:
                del self._slots[number]

    @contextlib.contextmanager
    def holding(self, account: Account, key: str, weight: Weight, is_batch: bool = False) -> Iterator[None]:
        """Further attempts at an open request count as no chat, so all of their bytes count.

        Batch lines are counted apart from their account's chats, and leave half of the front to chats.
        """
        if not (size_bytes := weight.extra_bytes + weight.ordinary_bytes * (self._attempts(key) > 1)):
            yield
            return
        names = own, everyones = f"bytes {is_batch} {tenant_of(account.name) or account.name}", "bytes"
        if self._held.total(own) + size_bytes > MAX_ACCOUNT_BYTES:
            message = f"An account may have {MAX_ACCOUNT_BYTES >> 20} MiB of large replies open at once."
            raise ApiError(429, "rate_limit_exceeded", message)
        if self._held.total(everyones) + size_bytes > MAX_FRONT_BYTES / (2 if is_batch else 1):
            raise errors.overloaded(cause="This front holds as many large replies as it can")
        for name in names:
            self._held.add(name, size_bytes)
        try:
            yield
        finally:
            for name in names:
                self._held.add(name, -size_bytes)

    def loading(self, account: Account) -> asyncio.Semaphore:
        """Held while an answer that may be large is read, since its size is known only afterwards."""
        return self._loading[account.name]

    @contextlib.asynccontextmanager
    async def reading(self, account: Account) -> AsyncIterator[None]:
        """Held while a body is read that counts as no chat yet. Its line is bounded in length and time."""
        if not account.chats:
            yield
            return
        name, turns = f"reads {account.name}", self._reading[account.name]
        if self._held.total(name) >= MAX_OPEN_READS:
            raise _too_many_bodies(account)
        async with contextlib.AsyncExitStack() as stack:
            self._held.add(name, 1)
            stack.callback(self._held.add, name, -1)
            try:
                async with silence_timeout(READ_WAIT_S):
                    await stack.enter_async_context(turns)
            except TimeoutError:
                raise _too_many_bodies(account) from None
            yield

    def check_tokens(self, account: Account, now_s: float) -> None:
        """A request may overdraw the limit, since its length is not known yet. The next one then waits."""
        if limit := account.tokens_per_minute:
            refusal = f"The account '{account.name}' may use {limit} tokens a minute."
            self._tokens(account).check(now_s, refusal)

    def check_deposit(self, deposit: Deposit, now_s: float) -> None:
        if not self._lets_pass(deposit):
            self.check_tokens(deposit.account, now_s)

    def _lets_pass(self, deposit: Deposit) -> bool:
        """A retry waits too, unless its request still runs, or was the last to be let in."""
        if (
            deposit.is_under_way
            or not deposit.account.tokens_per_minute
            or self._held.total(f"passed {deposit.key}")
        ):
            return True
        times_s, numbers = (
            self._lasting.values(f"last {each} {deposit.account.name}") for each in ("at", "key")
        )
        return max(zip(times_s, numbers, strict=False), default=(0, 0))[1] == _number(deposit.key)

    async def until_sure(self, deposit: Deposit) -> None:
        """Waits a little if the account seems overdrawn, while engines have yet to say what was cached."""
        if self._lets_pass(deposit):
            return
        tokens, until_s = self._tokens(deposit.account), time.monotonic() + CACHED_KNOWN_S
        while (now_s := time.monotonic()) < until_s and tokens.excess(now_s) > 0:
            if not self._held.total(f"unstarted {deposit.account.name}"):
                break
            await asyncio.sleep(SURE_POLL_S)

    def reserve(self, deposit: Deposit, prompt_tokens: int, now_s: float, prompts: int = 1) -> None:
        """Checks and charges in one step, or any number of prompts could pass the limit together."""
        self.check_deposit(deposit, now_s)
        self.hold(deposit, prompt_tokens, prompts, now_s)
        if deposit.account.tokens_per_minute:
            self._held.add(f"passed {deposit.key}", not deposit.has_passed)
            self._lasting.set(f"last key {deposit.account.name}", _number(deposit.key))
            self._lasting.set(f"last at {deposit.account.name}", now_s)
            deposit.has_passed = True

    def hold(self, deposit: Deposit, tokens: int, prompts: int, now_s: float) -> None:
        """In place of what it held before."""
        if deposit.account.tokens_per_minute:
            self._tokens(deposit.account).add(tokens - deposit.tokens, now_s, is_deposit=True)
            self._held.add(f"unstarted {deposit.account.name}", prompts - deposit.prompts)
        deposit.tokens, deposit.prompts = tokens, prompts

    def give_back(self, deposit: Deposit, now_s: float) -> None:
        if deposit.has_passed:
            self._held.add(f"passed {deposit.key}", -1)
            deposit.has_passed = False
        self.hold(deposit, 0, 0, now_s)

    def waives_scored_echo(self, account: Account, cached_tokens: int) -> bool:
        """The store keeps an echo for a day, though it takes no work. But scoring needs to repeat prompts."""
        if not (limit := account.tokens_per_minute):
            return True
        fresh = Allowance(FREE_ECHO_MINUTES * limit, limit / 60, now_s := time.monotonic())
        return self._free_echoes.setdefault((account.name, limit), fresh).spend(cached_tokens, now_s)

    def charge(self, account: Account, tokens: int, now_s: float) -> None:
        if account.tokens_per_minute:
            self._tokens(account).add(tokens, now_s)

    def _tokens(self, account: Account) -> _Debt:
        return _Debt(self._counts, account, "tokens", account.tokens_per_minute)
