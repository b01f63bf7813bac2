"""The origin's bandwidth, shared fairly between downloads, each within its device's link."""

import numpy as np
from numpy.typing import NDArray


class SimulatedOrigin:
    def __init__(self, link_bytes_per_s: list[float], bytes_per_s: float) -> None:
        """Downloads are named by their device's number."""
        self.bytes_per_s = bytes_per_s
        self.throttled = True
        self.stops = 0
        self.left_bytes = np.zeros(len(link_bytes_per_s))
        self.sent_bytes = np.zeros(len(link_bytes_per_s))
        self.running = np.zeros(len(link_bytes_per_s), dtype=bool)
        self._links = np.array(link_bytes_per_s)

    def advance(self, step_s: float) -> list[int]:
        """Returns the downloads that have ended."""
        if self.stops:
            return []
        (running,) = self.running.nonzero()
        sent = self.left_bytes[running]
        if self.throttled:
            wanted = np.minimum(sent, self._links[running] * step_s)
            sent = np.minimum(wanted, _fair_share(wanted, self.bytes_per_s * step_s))
        self.left_bytes[running] -= sent
        self.sent_bytes[running] += sent
        ended: list[int] = running[self.left_bytes[running] <= 0].tolist()
        return ended


def _fair_share(wanted: NDArray[np.float64], total: float) -> float:
    """The cap at which the downloads take `total` between them."""
    if wanted.sum() <= total:
        return total
    ascending = np.sort(wanted)
    shares = (total - (ascending.cumsum() - ascending)) / np.arange(len(ascending), 0, -1)
    return float(shares[(shares <= ascending).argmax()])
