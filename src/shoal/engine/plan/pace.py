"""Whether this engine's passes take longer than the others', and how many replies it should give away.

Each engine judges itself, so all fronts hear one verdict, and only one place meters the moves.
"""

from collections.abc import Collection
from statistics import median

from shoal.engine.rules import Rules
from shoal.process.starvation import Starvation
from shoal.wire.chat_messages import Load


class Pace:
    def __init__(self, rules: Rules) -> None:
        self.decode_s = 0.0
        self.lateness = 0.0  # By what share its decode is longer than the others' median, lately.
        self.starvation = Starvation()
        self.is_leaving = False  # It is badly starved of CPU, and the others can take all of its replies.
        self._rules = rules
        self._due_moves = 0.0

    @property
    def is_slow(self) -> bool:
        return self.is_leaving or self.lateness > self._rules.slow_lateness

    def review(self, decode_s: float, running: int, others: Collection[Load], elapsed_s: float) -> int:
        """Returns how many replies should move now. The last one stays, to show when the engine is well."""
        rules, self.decode_s = self._rules, decode_s
        if not decode_s:
            return 0
        usual_s = median([load.decode_s for load in others if load.chats and load.decode_s] or [decode_s])
        latest, decodes = min(decode_s / usual_s - 1, rules.most_lateness), min(elapsed_s / decode_s, 1.0)
        self.lateness += (latest - self.lateness) * decodes / rules.lateness_decodes
        self.is_leaving = self._should_leave(running, others, usual_s)
        if self.is_leaving:
            return max(running - 1, 0)
        # A hiccup is over before it counts, but relief counts at once, so that moves don't overshoot.
        excess = max(min(latest, self.lateness) - rules.moving_lateness, 0.0)
        self._due_moves = self._due_moves % 1 + running * excess * rules.moving_gain * decodes
        return min(int(self._due_moves), max(running - 1, 0))

    def _should_leave(self, running: int, others: Collection[Load], usual_s: float) -> bool:
        """Fewer chats would not mend starvation, so these moves need no meter. Each costs a pass."""
        if not self.starvation.is_bad or self.starvation.lasted_s < self._rules.starved_decodes * usual_s:
            return False
        well = [load for load in others if load.context and not load.is_starved]
        leaving = running + sum(load.chats for load in others if load.is_starved)
        chats, busy = sum(load.chats for load in well), sum(load.busy for load in well)
        # They must have the cores for it, or at least be less short of them than this engine is.
        return busy * (chats + leaving) < max(len(well), busy / (1 - self.starvation.lost_share)) * chats
