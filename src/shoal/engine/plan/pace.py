"""Whether this engine's passes take longer than the others', and how many replies it should give away.

Each engine judges itself, so all fronts hear one verdict, and only one party meters the moves.
"""

from collections.abc import Collection
from statistics import median

from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load


class Pace:
    def __init__(self, rules: Rules) -> None:
        self.stride_s = 0.0
        self.lateness = 0.0  # By what share its stride is longer than the others' median, lately.
        self._rules = rules
        self._due_moves = 0.0

    @property
    def is_slow(self) -> bool:
        return self.lateness > self._rules.slow_lateness

    def review(self, stride_s: float, running: int, others: Collection[Load], elapsed_s: float) -> int:
        """Returns how many replies should move now. The last one stays, to show when the engine is well."""
        rules, self.stride_s = self._rules, stride_s
        if not stride_s:
            return 0
        usual_s = median([load.stride_s for load in others if load.chats and load.stride_s] or [stride_s])
        latest, strides = min(stride_s / usual_s - 1, rules.most_lateness), min(elapsed_s / stride_s, 1.0)
        self.lateness += (latest - self.lateness) * strides / rules.lateness_strides
        # A hiccup is over before it counts, but relief counts at once, so that moves don't overshoot.
        excess = max(min(latest, self.lateness) - rules.moving_lateness, 0.0)
        self._due_moves = self._due_moves % 1 + running * excess * rules.moving_gain * strides
        return min(int(self._due_moves), max(running - 1, 0))
