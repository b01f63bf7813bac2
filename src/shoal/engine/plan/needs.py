"""The quickest steady pace at which nearly all recent tokens would have been on time.

At a steady pace, a token is on time if an earlier one of its reply was ready late enough to hold it back
until its own check. So the pace that it needs is the least slope from any of those to itself. That is an edge
of their upper convex hull, so only the hull's corners are kept.
"""

import math

import numpy as np

from shoal.engine.rules import Rules

LEAST_S, STEP, STEPS = 1e-3, math.log(1.015), 700  # Needs are counted in steps of 1.5%, up to half a minute.

Corner = tuple[int, float]  # A token's position, and when it was ready.


def need_s(corners: list[Corner], position: int, now: float) -> float:
    """Of the token that is checked now, which becomes the last corner."""
    slope_s = (now - corners[-1][1]) / (position - corners[-1][0])
    while len(corners) > 1 and (further_s := (now - corners[-2][1]) / (position - corners[-2][0])) <= slope_s:
        slope_s = further_s
        corners.pop()
    corners.append((position, now))
    return slope_s


class Needs:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self._counts, self._tokens = np.zeros(STEPS), 0.0
        self._faded_at = -math.inf

    def add(self, need_s: float, tokens: int) -> None:
        """Of tokens that were checked together, only the first needs anything."""
        self._counts[min(int(math.log(max(need_s / LEAST_S, 1)) / STEP), STEPS - 1)] += 1
        self._tokens += tokens

    def pace_s(self, late_share: float) -> float:
        """At which only this share of the tokens would have been late."""
        late_steps = int(np.searchsorted(self._counts[::-1].cumsum(), late_share * self._tokens, "right"))
        return LEAST_S * math.exp(STEP * (STEPS - late_steps)) if late_steps < STEPS else 0.0

    def fade(self, now: float) -> None:
        left, self._faded_at = math.exp((self._faded_at - now) / self._rules.needs_memory_s), now
        self._counts *= left
        self._tokens *= left
