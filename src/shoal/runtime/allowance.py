"""A token bucket. It does no I/O and takes the time as an argument."""


class Allowance:
    __slots__ = ("_counted_at", "_left", "_most", "_per_s")

    def __init__(self, most: float, per_s: float, now: float) -> None:
        self._most, self._per_s = most, per_s
        self._left, self._counted_at = most, now

    def spend(self, units: float, now: float) -> bool:
        """Spends nothing, and returns False, if so many are not left."""
        self._left = min(self._most, self._left + self._per_s * (now - self._counted_at))
        self._counted_at = now
        if units > self._left:
            return False
        self._left -= units
        return True
