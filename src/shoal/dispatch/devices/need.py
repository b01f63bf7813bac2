"""Whether a dispatcher needs a device. Its volunteer and the operator are both told this one verdict."""

# A device that others could replace is needed while it does a piece a second. It may fall so far behind,
# and must then get as far ahead, so the verdict does not flicker.
LEEWAY_PIECES = 60


class Need:
    __slots__ = ("_ahead_pieces", "_reviewed_at", "is_needed", "new_pieces")

    def __init__(self, now: float) -> None:
        self.is_needed = True
        self.new_pieces = 0  # Credited since the last review.
        self._ahead_pieces: float = LEEWAY_PIECES  # From 0 to that.
        self._reviewed_at = now

    def review(self, is_replaceable: bool, now: float) -> None:
        gain = self.new_pieces - (now - self._reviewed_at)
        ahead = self._ahead_pieces + gain if is_replaceable else LEEWAY_PIECES
        self.is_needed = ahead > 0 if self.is_needed else ahead >= LEEWAY_PIECES
        self._ahead_pieces, self.new_pieces, self._reviewed_at = min(max(ahead, 0), LEEWAY_PIECES), 0, now
