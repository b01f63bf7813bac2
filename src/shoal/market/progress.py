"""One download, as its device's reports show it."""

from collections import deque
from dataclasses import dataclass, field

from shoal.market.devices import Holding, Network

SAMPLES, SAMPLE_S = 3, 0.9


@dataclass(slots=True)
class Download:
    holding: Holding
    network: Network  # On which it began.
    newcomer: bool
    loaded_bytes: int
    advanced_at: float
    began_at: float | None = None  # Set while it has run from the first byte without a pause.
    bytes_per_s: float | None = None  # None until measured.
    held_back: bool = False  # The origin sets its pace, not its link.
    claim: float = 0.0  # The bytes a second that it would take from an origin with room.
    first: bool = False  # Requests are waiting for it.
    _samples: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=SAMPLES))

    @property
    def size_bytes(self) -> int:
        return self.holding.slot.info.size_bytes

    @property
    def left_bytes(self) -> int:
        return self.size_bytes - self.loaded_bytes

    @property
    def link_bytes_per_s(self) -> float | None:
        return None if self.held_back else self.bytes_per_s

    def advance(self, loaded_bytes: int, now: float) -> None:
        """Rates count from the first news of progress, which may include what an earlier try had fetched."""
        self.loaded_bytes, self.advanced_at = loaded_bytes, now
        samples = self._samples
        if not samples or now - samples[-1][0] >= SAMPLE_S:
            samples.append((now, loaded_bytes))
            if len(samples) > 1:
                self.bytes_per_s = (loaded_bytes - samples[0][1]) / (now - samples[0][0])

    def forget_rate(self) -> None:
        self.began_at = self.bytes_per_s = None
        self._samples.clear()
