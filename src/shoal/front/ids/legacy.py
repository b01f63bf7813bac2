"""Reads what releases before 0.4 stored of requests.

They kept only each account's sum, and may have charged any part of a request that they left open.
So all of it counts as paid: that may be too little, but is never twice.
"""

from typing import Any

import msgspec

from shoal.front.charges import Cost, Prompt

PAID_PROMPT = Prompt(0, 0, 0)  # Nobody knows how much of it was cached.
PAID = Cost(PAID_PROMPT, prepaid=(1 << 31) - 1)
MINUTE = 0  # In which their ids count as bound, and their jobs as accepted.
LAST_REVISION = 8  # That of 0.3.1.


def with_cost(checkpoint: list[Any]) -> list[Any]:
    """An old one has none. 0.3.1 put a count of tokens in its place."""
    if len(checkpoint) > 4 and not isinstance(checkpoint[4], int):
        return checkpoint
    return [*checkpoint[:4], msgspec.to_builtins(PAID)]
