"""When a device's frames get through: its downlink, its processor and its uplink are three queues.

The whole round trip is charged on the way back. A dispatcher cannot tell the difference, and so
a frame that comes in needs no timer, and one that goes out needs just one.
"""

import math
import random

from shoal.lab.fleet.roster import Profile

BYTES_PER_MBIT = 1e6 / 8


class Timeline:
    __slots__ = (
        "_busy_until",
        "_call_bytes",
        "_call_bytes_per_s",
        "_down_until",
        "_expert_s",
        "_group",
        "_last_said_at",
        "_rng",
        "_rtt_s",
        "_up_bytes_per_s",
        "_up_until",
        "down_bytes_per_s",
        "slowness",
    )

    def __init__(self, profile: Profile, rng: random.Random) -> None:
        group = self._group = profile.group
        self.slowness = 1.0
        self.down_bytes_per_s = self._call_bytes_per_s = group.down_mbit * BYTES_PER_MBIT
        self._up_bytes_per_s = group.up_mbit * BYTES_PER_MBIT
        self._rtt_s, self._expert_s, self._rng = profile.rtt_s, group.expert_ms / 1000, rng
        self._down_until = self._busy_until = self._up_until = self._last_said_at = -math.inf
        self._call_bytes = 0

    @property
    def rtt_s(self) -> float:
        return self._rtt_s * self.slowness

    def receive(self, now: float, size_bytes: int) -> None:
        start = self._down_until if self._down_until > now else now
        self._down_until = start + size_bytes / self._call_bytes_per_s
        self._call_bytes += size_bytes

    def answer(self, expert_times: float, size_bytes: float) -> float:
        """When the result of the call that was last received reaches the dispatcher."""
        group, draw = self._group, self._rng.random
        start = self._busy_until if self._busy_until > self._down_until else self._down_until
        done = self._busy_until = start + expert_times * self._expert_s * self.slowness
        start = self._up_until if self._up_until > done else done
        sent = self._up_until = start + size_bytes / self._up_bytes_per_s
        due = sent + self._rtt_s * self.slowness * (1 - group.jitter * math.log(1 - draw()))
        if draw() < group.slow_rate and group.slow_s_range:
            due += group.slow_s_range.draw(self._rng)
        return due

    def say(self, now: float, size_bytes: float) -> float:
        """When any other frame does. These keep their order, and wait for what they may be answering."""
        self._up_until = max(now, self._down_until, self._up_until) + size_bytes / self._up_bytes_per_s
        self._last_said_at = max(self._last_said_at, self._up_until + self.rtt_s)
        return self._last_said_at

    def start_download(self) -> None:
        self._call_bytes = 0

    def download(self, offered_bytes_per_s: float, elapsed_s: float) -> float:
        """How many bytes a download got since it was last asked. It and the calls may each have half
        of the downlink, and whatever the other leaves."""
        whole = self.down_bytes_per_s
        left_bytes = max(whole * elapsed_s - self._call_bytes, whole * elapsed_s / 2)
        self._call_bytes, self._call_bytes_per_s = 0, max(whole - offered_bytes_per_s, whole / 2)
        return min(offered_bytes_per_s * elapsed_s, left_bytes)

    def end_download(self) -> None:
        self._call_bytes_per_s = self.down_bytes_per_s

    def clear(self) -> None:
        """What was queued is lost with the connections."""
        self._down_until = self._busy_until = self._up_until = self._last_said_at = -math.inf
