"""What the attempts at one chat have paid for. An engine knows that only of those that it ran."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

MAX_REFUNDABLE = 10_000

Spans = list[tuple[int, int]]  # Of a reply's tokens: the first, and the one after the last.


def length(spans: Spans) -> int:
    return sum(end - start for start, end in spans)


def without(spans: Spans, others: Spans) -> Spans:
    for low, high in others:
        parts = (part for start, end in spans for part in ((start, min(end, low)), (max(start, high), end)))
        spans = [(start, end) for start, end in parts if start < end]
    return spans


class Paid(msgspec.Struct, array_like=True, weakref=True):
    tokens: int = 0  # Of the reply. An attempt that begins now pays for none of so many.
    spans: Spans = []  # Those that attempts paid for as they ended.
    cached_tokens: int | None = None  # Of the prompt, as the attempt that pays for it found them.

    def add(self, other: "Paid") -> None:
        self.tokens = max(self.tokens, other.tokens)
        spans, self.spans = sorted(self.spans + other.spans), []
        for start, end in spans:
            low, high = self.spans.pop() if self.spans and self.spans[-1][1] >= start else (start, end)
            self.spans.append((low, max(high, end)))
        counts = [each.cached_tokens for each in (self, other) if each.cached_tokens is not None]
        self.cached_tokens = min(counts, default=None)


@dataclass(slots=True)
class _Payment:
    spans: Spans
    refund: Callable[[int], None]


class Refunds:
    """The latest payments of this front's retries. A front that was paused has missed them, and pays too."""

    def __init__(self) -> None:
        self._payments: dict[bytes, list[_Payment]] = {}
        self._order = deque[bytes]()

    def expect(self, key: bytes, spans: Spans, refund: Callable[[int], None]) -> None:
        self._payments.setdefault(key, []).append(_Payment(spans, refund))
        self._order.append(key)
        if len(self._order) > MAX_REFUNDABLE:
            del self._payments[oldest := self._order.popleft()][0]
            if not self._payments[oldest]:
                del self._payments[oldest]

    def hear(self, key: bytes, spans: Spans) -> None:
        """That another front has paid for these."""
        for payment in self._payments.get(key, []):
            before, payment.spans = length(payment.spans), without(payment.spans, spans)
            if twice := before - length(payment.spans):
                payment.refund(twice)
