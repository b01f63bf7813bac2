"""Reads what releases before 0.4 stored of requests."""

from typing import Any

import msgspec

from shoal.front.charges import Cost, Prompt

PAID_PROMPT = Prompt(0, 0, 0)  # Nobody knows how much of it was cached.


def with_cost(checkpoint: list[Any]) -> list[Any]:
    """An old one stands for a payment: of its prompt, and of its tokens or the count that 0.3.1 put last."""
    last = checkpoint[4] if len(checkpoint) > 4 else 0
    if not isinstance(last, int):
        return checkpoint
    paid = max(len(checkpoint[0]), last)
    return [*checkpoint[:4], msgspec.to_builtins(Cost(PAID_PROMPT, paid, paid))]
