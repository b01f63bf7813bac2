"""One connection's leases. They share one term, and an id that has ended never comes back."""

from collections.abc import Collection


class LeaseSet:
    __slots__ = ("_expires_at", "_issued", "_live", "_term_s", "by_hash")

    def __init__(self, term_s: float, now: float) -> None:
        self.by_hash: dict[str, int] = {}
        self._live: frozenset[int] = frozenset()
        self._issued = 0
        self._term_s, self._expires_at = term_s, now + term_s

    def honours(self, ids: frozenset[int], now: float) -> bool:
        """The fence: whether a result that arrives now, under these leases, may be used."""
        return now < self._expires_at and ids <= self._live

    def expired(self, now: float) -> bool:
        return now >= self._expires_at

    def renew(self, now: float) -> None:
        if self.expired(now):
            self.hold((), now)
        self._expires_at = now + self._term_s

    def hold(self, hashes: Collection[str], now: float) -> None:
        """Ends the leases on other slices, and issues those that are missing, unless the term is over."""
        kept = {}
        for slice_hash in () if self.expired(now) else hashes:
            if slice_hash not in self.by_hash:
                self._issued += 1
            kept[slice_hash] = self.by_hash.get(slice_hash, self._issued)
        self.by_hash, self._live = kept, frozenset(kept.values())
