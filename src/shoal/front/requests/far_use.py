"""What forwarded attempts owe to the limits of the coordinators that their clients called. No I/O."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from shoal.front.charges import Meter
from shoal.front.requests.attempt import Attempt

FOLLOWED_S = 30.0  # After its end, since the store may say that another attempt has paid.

Use = Counter[tuple[str, int]]  # Tokens, by account with its limit. Those that are paid back count below 0.


@dataclass(eq=False, slots=True)
class _Debt:
    sender: str
    attempt: Attempt | None  # Until it ends. It holds its body.
    meter: Meter | None = None
    told: int = 0
    until_s: float = math.inf


class FarUse:
    def __init__(self) -> None:
        self._debts: set[_Debt] = set()

    def begin(self, sender: str, attempt: Attempt) -> _Debt:
        self._debts.add(debt := _Debt(sender, attempt))
        return debt

    def end(self, debt: _Debt, now_s: float) -> dict[str, Use]:
        """Returns its news, by sender."""
        assert debt.attempt
        debt.meter, debt.attempt, debt.until_s = debt.attempt.meter, None, now_s + FOLLOWED_S
        return _news_of({debt})

    def news(self, now_s: float) -> dict[str, Use]:
        """By sender."""
        news = _news_of(self._debts)
        self._debts = {debt for debt in self._debts if now_s < debt.until_s}
        return news


def _news_of(debts: set[_Debt]) -> dict[str, Use]:
    news = defaultdict[str, Use](Counter)
    for debt in debts:
        meter = debt.attempt.meter if debt.attempt else debt.meter
        if meter and (reading := meter.reading).charged != debt.told:
            news[debt.sender][reading.account, reading.limit] += reading.charged - debt.told
            debt.told = reading.charged
    return news
