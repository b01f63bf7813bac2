"""Whether a device serves real calls in time. Pongs and probes can't improve its standing."""

from shoal.dispatch.rules import Rules
from shoal.model.experts.work import BOTH, PROOFS, SUMS


class Standing:
    __slots__ = ("_missed_at", "_misses", "_rules", "doubted", "pardons", "slow")

    def __init__(self, rules: Rules) -> None:
        self.doubted = False  # It has missed too many calls.
        self.slow = False  # Its answers come, but too late to be of use.
        self.pardons = 0  # Since it last served a real call.
        self._rules = rules
        # By what was wanted, so that answers of one kind can't make up for misses of another.
        self._misses = {SUMS: 0.0, PROOFS: 0.0, BOTH: 0.0}
        self._missed_at = 0.0

    @property
    def counts(self) -> bool:
        return not (self.doubted or self.slow)

    @property
    def most_missed(self) -> int:
        return max(self._misses, key=self._misses.__getitem__)

    def on_missed(self, wants: int, sent_at: float, now: float) -> None:
        """Calls that were in flight together are one miss."""
        if sent_at >= self._missed_at:
            self._missed_at = now
            self._misses[wants] = min(self._misses[wants] + 1, self._rules.most_misses)
            self.doubted |= self._misses[wants] >= self._rules.most_misses

    def on_served(self, wants: int) -> None:
        self.pardons = 0
        self._misses[wants] *= self._rules.miss_decay
        if self.doubted:
            self.doubted = max(self._misses.values()) >= self._rules.most_misses / 2

    def pardon(self) -> None:
        """When there is no work to try it on. One more miss brings the doubt back."""
        self.doubted = False
        self.pardons += 1
