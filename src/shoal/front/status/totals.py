"""What all of a coordinator's fronts have served together, since a reader may reach any of them. No I/O."""

from shoal.front.traffic import Histogram, Traffic
from shoal.process.shared_counts import SharedCounts


class Totals(Traffic):
    """None of them ever falls, even if a front is restarted. A sibling's part is up to a second old."""

    def __init__(self, own: Traffic, counts: SharedCounts) -> None:
        self._own, self._counts = own, counts.lasting
        self._added: dict[str, float] = {}  # The part of `own` that is in the counts.
        super().__init__()

    def tick(self, work_tokens: int) -> None:
        self.refresh()
        super().tick(work_tokens)

    def refresh(self, *heard_outcomes: str) -> None:
        """The counts list no names, so an outcome that only a sibling has had must be heard of."""
        own = self._own
        self.tokens = int(self._total("tokens", own.tokens))
        for name in {*self.outcomes, *own.outcomes, *heard_outcomes}:
            if count := self._total(f"outcome {name}", own.outcomes[name]):
                self.outcomes[name] = int(count)
        self._refresh_histogram("gaps", self.gaps, own.gaps)
        self._refresh_histogram("first tokens", self.first_tokens, own.first_tokens)

    def _refresh_histogram(self, name: str, whole: Histogram, own: Histogram) -> None:
        whole.counts = [int(self._total(f"{name} {at}", count)) for at, count in enumerate(own.counts)]
        whole.sum_s = self._total(name, own.sum_s)

    def _total(self, name: str, own: float) -> float:
        if more := own - self._added.get(name, 0):
            self._counts.add(name, more)
            self._added[name] = own
        return self._counts.total(name)
