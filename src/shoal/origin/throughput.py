"""What the origin's one core can encrypt and send, which may be less than `origin_gbit`.

A market that counted on more would take the full origin for slow links, and start ever more downloads.
"""

from collections import deque

WINDOW_S = 5.0
TELLING_SHARE = 1 / 3  # Of that time. With less of it spent on sending, other work would blur the figure.


class Throughput:
    def __init__(self) -> None:
        self._sent_bytes, self._sending_s = 0, 0.0
        self._readings: deque[tuple[float, float, float, int]] = deque()

    def count(self, size_bytes: int, cpu_s: float) -> None:
        self._sent_bytes += size_bytes
        self._sending_s += cpu_s

    def limit_gbit(self, now_s: float, loop_cpu_s: float) -> float:
        """0 unless it has been busy with downloads lately."""
        readings = self._readings
        readings.append((now_s, loop_cpu_s, self._sending_s, self._sent_bytes))
        while readings[0][0] < now_s - WINDOW_S:
            readings.popleft()
        _, first_cpu_s, first_sending_s, first_bytes = readings[0]
        if self._sending_s - first_sending_s < TELLING_SHARE * WINDOW_S:
            return 0.0
        return 8e-9 * (self._sent_bytes - first_bytes) / (loop_cpu_s - first_cpu_s)
