"""Each account's limits, as counted by this front. No I/O."""

import math
from collections import Counter
from dataclasses import dataclass, field

from shoal.front.accounts import Account
from shoal.front.errors import ApiError


@dataclass
class _Use:
    spent: float = 0.0  # Requests not yet paid off; a minute's worth may come at once.
    counted_s: float = 0.0
    open_keys: Counter[str] = field(default_factory=Counter)


class Quotas:
    def __init__(self) -> None:
        self._uses: dict[str, _Use] = {}

    def enter(self, account: Account, key: str, now_s: float) -> None:
        """Count a request, or refuse it. Attempts at the same request count as one chat."""
        use = self._uses.setdefault(account.name, _Use())
        if account.chats and key not in use.open_keys and len(use.open_keys) >= account.chats:
            message = f"The account '{account.name}' may run {account.chats} chats at once."
            raise ApiError(429, "too_many_chats", message)
        if limit := account.requests_per_minute:
            use.spent = max(0.0, use.spent - (now_s - use.counted_s) * limit / 60)
            use.counted_s = now_s
            if use.spent + 1 > limit:
                message = f"The account '{account.name}' may send {limit} requests a minute."
                wait_s = math.ceil((use.spent + 1 - limit) * 60 / limit)
                raise ApiError(429, "rate_limit_exceeded", message, retry_after_s=wait_s)
            use.spent += 1
        use.open_keys[key] += 1

    def leave(self, account: Account, key: str) -> None:
        open_keys = self._uses[account.name].open_keys
        open_keys[key] -= 1
        if not open_keys[key]:
            del open_keys[key]
