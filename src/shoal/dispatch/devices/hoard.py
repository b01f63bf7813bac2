"""The memory that devices make a dispatcher hold unasked. No I/O.

An address may be a NAT with thousands of honest phones, so none has a limit of its own. Only when all
together hold too much do connections end: the largest ones of the addresses that hold the most.
"""

from collections import Counter
from collections.abc import Callable, Hashable

from shoal.dispatch import limits


class Hoard:
    def __init__(self) -> None:
        self.total_bytes = 0
        self._held: dict[Callable[[], None], tuple[Hashable, int]] = {}

    def hold(self, end: Callable[[], None], tenant: Hashable, size_bytes: int) -> None:
        """The connection that `end` ends now holds so much."""
        self.total_bytes += size_bytes - self._held.pop(end, (tenant, 0))[1]
        if size_bytes:
            self._held[end] = tenant, size_bytes
        if self.total_bytes > limits.UNASKED_BYTES:
            self._trim()

    def _trim(self) -> None:
        """A connection ranks by what its address holds once the larger ones are gone."""
        so_far, ranks = Counter[Hashable](), {}
        for end, (tenant, size_bytes) in sorted(self._held.items(), key=lambda item: item[1][1]):
            so_far[tenant] += size_bytes
            ranks[end] = so_far[tenant]
        for end in sorted(ranks, key=ranks.__getitem__, reverse=True):
            if self.total_bytes <= limits.UNASKED_BYTES * 3 // 4:
                return
            self.total_bytes -= self._held.pop(end)[1]
            end()
