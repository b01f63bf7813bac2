"""The shares of the less urgent prompts. They hold wherever prompts wait, in an engine or at a trunk."""

from collections.abc import Container, Mapping

SHORT, LONG, BATCH = 1, 2, 3  # As an order's urgency.
SHARES = {LONG: 0.25, BATCH: 0.02}  # The least that each gets, over what more urgent prompts do.


class Shares:
    """The most urgent work goes first, until it has passed so much that the next of another kind is due."""

    def __init__(self) -> None:
        self._earned = dict.fromkeys(SHARES, 0.0)

    def choose(self, first_weights: Mapping[int, float]) -> int:
        """Among the urgencies that wait, each with the weight of its next work."""
        for urgency, earned in self._earned.items():
            if urgency in first_weights and first_weights[urgency] <= earned:
                return urgency
        return min(first_weights)

    def on_served(self, urgency: int, weight: float, waiting: Container[int]) -> None:
        for other, share in SHARES.items():
            if other not in waiting:
                self._earned[other] = 0.0
            elif other == urgency:
                self._earned[other] = max(self._earned[other] - weight, 0.0)
            elif other > urgency:
                self._earned[other] += share * weight
