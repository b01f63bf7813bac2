"""Whether the cluster needs this device. Only its dispatchers know if others could take its place."""

# A device that others could replace is needed while it does a piece a second. It may fall so far behind,
# and must then get as far ahead, so the verdict does not flicker.
LEEWAY_PIECES = 60


class Need:
    def __init__(self) -> None:
        self.is_needed = True
        self._ahead_pieces: float = LEEWAY_PIECES  # From 0 to that.
        self._credited = 0

    def note(self, is_replaceable: bool, credited: int, elapsed_s: float) -> None:
        ahead = (
            self._ahead_pieces + credited - self._credited - elapsed_s if is_replaceable else LEEWAY_PIECES
        )
        self.is_needed = ahead > 0 if self.is_needed else ahead >= LEEWAY_PIECES
        self._ahead_pieces, self._credited = min(max(ahead, 0), LEEWAY_PIECES), credited
