"""How many tokens of prompts an engine keeps in flight: enough to keep the fleet busy, in its own units."""

from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules

LEAST_PASSES = 8
SPARE_UNITS = 2.0  # With less than this waiting at any layer, the fleet has time to spare.


class PromptWindow:
    def __init__(self, rules: Rules) -> None:
        self.engines = 1  # Those that share the fleet.
        self.gauge = FleetUnits()
        self._rules = rules
        self._shares = 1.0  # How many engines' shares this one uses.

    @property
    def tokens(self) -> float:
        gauge, rules = self.gauge, self._rules
        flight_s = (gauge.layers * rules.window_units + rules.check_units) * gauge.unit_s
        fleets = max(gauge.tokens_per_s * flight_s, gauge.layers * rules.pass_tokens)
        return max(fleets * self._shares / self.engines, LEAST_PASSES * rules.pass_tokens)

    def long_tokens(self, short_tokens: int, share: float) -> float:
        """What is left for long prompts beside so many of short ones, if they may use this share of it."""
        gauge, rules = self.gauge, self._rules
        if gauge.backlog_s > rules.most_backlog_units * gauge.unit_s:
            return rules.pass_tokens
        left = max(self.tokens - short_tokens, self.tokens * rules.long_share)
        return max(left * share, rules.pass_tokens)

    def review(self, gauge: FleetUnits, is_binding: bool, elapsed_s: float) -> None:
        """An engine takes more than its share while its prompts wait and the fleet has time to spare."""
        self.gauge = gauge
        if gauge.unit_s:
            is_spare = gauge.backlog_s < SPARE_UNITS * gauge.unit_s
            step = min(elapsed_s / (gauge.layers * gauge.unit_s), 1)
            self._shares += step if is_binding and is_spare else -step
            self._shares = min(max(self._shares, 1), self.engines)
