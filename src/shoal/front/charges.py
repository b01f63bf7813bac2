"""Who pays for a token. No I/O: `accounts/usage.py` keeps these records on a disk and in the store.

All attempts at a request get the same tokens in the same order. So what it costs is no sum over its attempts,
but the furthest that any of them came. Each has a `Meter`, whose `Reading` is merged into the `Page` that all
of them share, and that page is counted in the account's `Total`. Both steps may be repeated, by any front and
in any order, and change nothing the second time. journal/charges.md has the other designs.

A minute here is one of the cluster's running time, which the store counts. No clock that can be set is asked.
"""

import secrets
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

RETRIED_FOR_MINUTES = 1440  # As long as answers are kept. A later attempt computes its reply again, and pays.
FULL_BYTES = 6 << 20  # Of a page's charges. The rest of its record is for those to grow in.
ADVANCE_EVERY = 16  # A running reply counts against its account's limit in steps of so many tokens.


class Prompt(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """One start of a choice. The earliest counts, until the request has an answer."""

    started_ms: int
    cached_tokens: int
    price: int
    is_discounted: bool = False  # Its cached tokens are free.

    def price_with(self, cached_tokens: int | None) -> int:
        if cached_tokens is None or not self.is_discounted:
            return self.price
        return self.price + self.cached_tokens - cached_tokens


class Cost(msgspec.Struct, array_like=True, gc=False):
    """Of one choice."""

    prompt: Prompt | None = None
    tokens: int = 0  # That engines have sent.
    prepaid: int = (
        0  # The first of those, if they repeat a scored prompt, or a release before 0.4 charged them.
    )
    shown: int | None = None  # The cached tokens in the stored answer, which all replies show.

    @property
    def price(self) -> int:
        return (self.prompt.price_with(self.shown) if self.prompt else 0) + max(self.tokens - self.prepaid, 0)

    def __or__(self, other: "Cost") -> "Cost":
        prompt = min(self.prompt, other.prompt) if self.prompt and other.prompt else self.prompt
        shown = other.shown if self.shown is None else max(self.shown, other.shown or 0)
        tokens, prepaid = max(self.tokens, other.tokens), max(self.prepaid, other.prepaid)
        return Cost(prompt or other.prompt, tokens, prepaid, shown)


class Reading(msgspec.Struct, array_like=True, gc=False):
    """What one attempt has used so far."""

    account: str
    limit: int  # Its tokens a minute.
    id: int
    minute: int = 0  # Of its page.
    request: bytes = b""
    costs: dict[int, Cost] = {}  # By choice.
    requests: int = 0  # In a reading that only counts those.
    charged: int = 0  # Against the limit.
    id_key: str = ""  # Of its id's idempotency record, if the store keeps one. A restore may forget that.


class Charge(msgspec.Struct, array_like=True, gc=False):
    """Of one request."""

    costs: dict[int, Cost] = {}
    shares: dict[int, int] = {}  # What each reading has added to its price. They sum to that.

    def __add__(self, other: "Charge") -> "Charge":
        """With its other choices, from a later page."""
        shares = {id: self.shares.get(id, 0) + other.shares.get(id, 0) for id in self.shares | other.shares}
        return Charge(self.costs | other.costs, shares)


_encode = msgspec.msgpack.Encoder().encode
_decode_charge = msgspec.msgpack.Decoder(Charge).decode
_NOTHING = Cost()


class Page(msgspec.Struct):
    """An account's requests of one minute, and the choices for which the page before was full."""

    changes: int = 0
    tokens: int = 0
    requests: dict[int, int] = {}  # By reading.
    charges: dict[bytes, msgspec.Raw] = {}  # Each a `Charge`, by request.
    is_full: bool = False  # For good, so that all attempts at a choice meet on the same page.

    def merge_all(self, readings: Iterable[Reading]) -> tuple[dict[int, Charge], list[Reading]]:
        """Returns the charges by reading, and what it passes on to the next minute's page."""
        size_bytes, charges, passed = sum(len(name) + len(raw) for name, raw in self.charges.items()), {}, []
        for each in readings:
            self.is_full |= size_bytes >= FULL_BYTES
            if self.is_full and each.request:
                if not (held := self.charge_of(each.request).costs):
                    passed.append(each)
                    continue
                if rest := {index: cost for index, cost in each.costs.items() if index not in held}:
                    passed.append(replace(each, costs=rest, requests=0))
                    each = replace(
                        each, costs={index: each.costs[index] for index in each.costs.keys() & held}
                    )
            size_bytes -= self._size_bytes(each.request)
            charges[each.id] = self.merge(each)
            size_bytes += self._size_bytes(each.request)
        return charges, passed

    def _size_bytes(self, request: bytes) -> int:
        return len(request) + len(self.charges[request]) if request in self.charges else 0

    def charge_of(self, request: bytes) -> Charge:
        raw = self.charges.get(request)
        return _decode_charge(raw) if raw else Charge()

    def merge(self, reading: Reading) -> Charge:
        if reading.requests > self.requests.get(reading.id, 0):
            self.requests[reading.id] = reading.requests
            self.changes += 1
        charge, added, is_new = self.charge_of(reading.request), 0, False
        for index, cost in reading.costs.items():
            before = charge.costs.get(index, _NOTHING)
            is_begun = cost.prompt or cost.tokens or cost.shown is not None
            if is_begun and (after := before | cost) != before:
                charge.costs[index], is_new = after, True
                added += after.price - before.price
        if is_new:
            charge.shares[reading.id] = charge.shares.get(reading.id, 0) + added
            self.charges[reading.request] = msgspec.Raw(_encode(charge))
            self.tokens += added
            self.changes += 1
        return charge


class Total(msgspec.Struct):
    """All that an account has used."""

    requests: int = 0
    tokens: int = 0
    counted: dict[int, tuple[int, int, int]] = {}  # By minute: its page's changes, requests and tokens.
    open_from: int = 0  # Earlier minutes' pages are gone, so nobody knows what they had. They gain no more.

    def count(self, minute: int, page: Page) -> None:
        changes, requests, tokens = self.counted.get(minute, (0, 0, 0))
        if minute >= self.open_from and page.changes > changes:
            now = self.counted[minute] = page.changes, sum(page.requests.values()), page.tokens
            self.requests += now[1] - requests
            self.tokens += now[2] - tokens

    def close(self, minute: int, page: Page) -> None:
        """Before that page is deleted."""
        self.count(minute, page)
        self.open_from = max(self.open_from, minute + 1)
        self.counted = {each: state for each, state in self.counted.items() if each >= self.open_from}


def minute_of(bound: int, now: int) -> int:
    """Where the attempts at a request meet, whose id was bound in that minute."""
    return bound + max(now - bound, 0) // RETRIED_FOR_MINUTES * RETRIED_FOR_MINUTES


class Tariff(NamedTuple):
    """Of one choice's prompt."""

    prompt_tokens: int
    dictated_tokens: int = 0  # Those of them that come back as tokens, to be scored.
    is_first: bool = True  # Of the choices that share it.
    is_echoed: bool = False  # Then the store keeps it for a day, though it may take no work.
    is_scored: bool = False  # Then each choice stores its own scores.


class Limit(Protocol):
    """An account's limit on tokens, as one attempt meets it."""

    def charge(self, tokens: int) -> None:
        """Fewer than none are paid back."""

    def release(self, prompt_tokens: int) -> None:
        """That prompt was held against it in full, until now."""

    def waives_scored_echo(self, cached_tokens: int) -> bool: ...


@dataclass(eq=False, slots=True)
class Meter:
    """Events of one attempt go in. Out come its reading, and charges against its account's limit.

    The limit can't wait for the store. So it is charged in advance for all that no other attempt is known to
    pay for, and is put right whenever the store has answered.
    """

    reading: Reading
    _limit: Limit | None = None
    has_news: bool = True  # For the store.
    has_ended: bool = False
    was_stored: bool = False
    is_contested: bool = False  # It is a retry, or may get one.
    _on_change: "Callable[[Meter], None] | None" = None
    _tariffs: dict[int, Tariff] = field(default_factory=dict)  # Of the choices that have yet to start.
    _known: dict[int, Cost] = field(default_factory=dict)  # Paid for, by the store's word or a checkpoint's.
    _share: int = 0  # Its own part of that.
    _advances: dict[int, int] = field(default_factory=dict)  # For the rest, by choice.

    @classmethod
    def new(cls, account: str, tokens_per_minute: int = 0, limit: Limit | None = None) -> "Meter":
        return cls(Reading(account, tokens_per_minute, secrets.randbits(63)), limit)

    def bind(self, minute: int, request: bytes, on_change: "Callable[[Meter], None]") -> None:
        """Only now it has a page."""
        self.reading.minute, self.reading.request, self._on_change = minute, request, on_change
        self._note_news()

    def on_request(self) -> None:
        self.reading.requests += 1
        self._note_news()

    def on_batch(self, tokens: int) -> None:
        self.reading.costs[0] = Cost(tokens=tokens)
        self._note_news()

    def on_opened(self, index: int, tariff: Tariff, begun: Cost = _NOTHING) -> None:
        """`begun` is from an earlier attempt's checkpoint. That one's front may never tell the store."""
        self._tariffs[index] = tariff
        self.reading.costs[index] = Cost(prepaid=tariff.dictated_tokens) | begun
        if begun != _NOTHING:
            self._known[index] = self._known.get(index, _NOTHING) | begun
            self._note_news()

    def on_started(self, index: int, cached_tokens: int, now_s: float) -> None:
        """Again after a move, where the next engine may have less of the prompt."""
        cost, tariff = self.reading.costs[index], self._tariffs.pop(index, None)
        if tariff and not cost.prompt:
            cost.prompt = Prompt(int(now_s * 1000), cached_tokens, *self._price(tariff, cached_tokens))
        elif not tariff and (prompt := cost.prompt) and prompt.is_discounted and not cost.tokens:
            least = min(prompt.cached_tokens, cached_tokens)
            cost.prompt = Prompt(prompt.started_ms, least, prompt.price_with(least), True)
        self._advance(index)
        self._note_news()
        if tariff and tariff.is_first and self._limit:
            self._limit.release(tariff.prompt_tokens)

    def on_tokens(self, index: int, tokens: int) -> None:
        """The choice has so many in all."""
        cost = self.reading.costs[index]
        if tokens > cost.tokens:
            cost.tokens = tokens
            self._note_news()
            if not tokens % ADVANCE_EVERY:
                self._advance(index)

    def on_shown(self, cached_tokens: Iterable[int | None]) -> None:
        """Those of the stored answer's choices. They decide the price, whichever attempt found them."""
        for index, shown in enumerate(cached_tokens):
            self.reading.costs.setdefault(index, Cost()).shown = shown
        self._note_news()

    def on_ended(self, is_whole: bool) -> None:
        self.has_ended = True
        self.is_contested |= not is_whole
        self._put_right()
        self._note_news()

    def on_stored(self, charge: Charge) -> None:
        self._known, self._share = charge.costs, charge.shares.get(self.reading.id, 0)
        self.was_stored, charged = True, self.reading.charged
        self._put_right()
        if self.reading.charged != charged and self._on_change:
            self._on_change(self)

    def waive(self) -> None:
        """All so far was for a reply that nobody will see. Only before it is bound."""
        self.reading.costs, self._tariffs, self._known = {}, {}, {}
        self._put_right()

    @property
    def is_due(self) -> bool:
        """Otherwise it has only gained tokens since the store last heard of it."""
        return self.has_ended or self.is_contested or not self.was_stored

    @property
    def is_urgent(self) -> bool:
        """Its limit has been charged in advance, perhaps for what another attempt pays."""
        is_advanced = self.is_contested and bool(self.reading.limit and self.reading.charged)
        return is_advanced and (self.has_ended or not self.was_stored)

    @property
    def last_reading(self) -> Reading | None:
        """Once it has all its tokens: a copy for others to keep, if it has a page."""
        return replace(self.reading, limit=0, charged=0) if self.reading.request else None

    def reading_if_shown(self, cached_tokens: Sequence[int | None]) -> Reading | None:
        """Its last one, for its answer to carry. Another attempt's answer may yet be the stored one."""
        if reading := self.last_reading:
            costs = reading.costs.items()
            reading.costs = {index: cost | Cost(shown=cached_tokens[index]) for index, cost in costs}
        return reading

    @property
    def price(self) -> int:
        return sum(cost.price for cost in self.reading.costs.values())

    def cached_tokens(self, index: int) -> int:
        """As the earliest start found them, as far as is known."""
        prompt = (self._known.get(index, _NOTHING) | self.reading.costs[index]).prompt
        return prompt.cached_tokens if prompt else 0

    def _price(self, tariff: Tariff, cached_tokens: int) -> tuple[int, bool]:
        """With whether the cached tokens are free."""
        if not (tariff.is_first or (tariff.is_echoed and tariff.is_scored)):
            return 0, False
        if tariff.is_echoed and not (
            tariff.is_scored and self._limit and self._limit.waives_scored_echo(cached_tokens)
        ):
            return tariff.prompt_tokens, False
        return tariff.prompt_tokens - cached_tokens, True

    def _note_news(self) -> None:
        self.has_news = True
        if self._on_change:
            self._on_change(self)

    def _unpaid(self, index: int) -> int:
        cost, known = self.reading.costs[index], self._known.get(index)
        return (known | cost).price - known.price if known else cost.price

    def _advance(self, index: int) -> None:
        before, self._advances[index] = self._advances.get(index, 0), self._unpaid(index)
        self._charge(self._advances[index] - before)

    def _put_right(self) -> None:
        self._advances = {index: self._unpaid(index) for index in self.reading.costs}
        self._charge(self._share + sum(self._advances.values()) - self.reading.charged)

    def _charge(self, tokens: int) -> None:
        self.reading.charged += tokens
        if tokens and self._limit:
            self._limit.charge(tokens)
