"""When a device's frames get through: its downlink, its processor and its uplink are three queues.

The whole round trip is charged on the way back. A dispatcher cannot tell the difference, and so
a frame that comes in needs no timer, and one that goes out needs just one.
"""

import math
import random

from shoal.lab.fleet.roster import Profile
from shoal.lab.scenario import BYTES_PER_MBIT, Uniform

# A phone proves so many times more slowly than a server's core. Other devices go by their experts' speed, but
# none is quicker than that core.
PHONE_PROVING_TIMES, PHONE_EXPERT_S = 3.0, 0.004


class Stalls:
    """A link that keeps its frames in order, and now and then passes none for a while."""

    def __init__(self, every_s: float, length_s: Uniform, rng: random.Random) -> None:
        self._every_s, self._length_s, self._rng = every_s, length_s, rng
        self._next_at: float | None = None
        self._open_at = self._last_due = -math.inf

    def sending_from(self, ready_at: float) -> float:
        if self._next_at is None:
            self._next_at = ready_at + self._rng.expovariate(1 / self._every_s)
        while self._next_at <= ready_at:
            self._open_at = self._next_at + self._length_s.draw(self._rng)
            self._next_at = self._open_at + self._rng.expovariate(1 / self._every_s)
        return max(ready_at, self._open_at)

    def in_order(self, due: float) -> float:
        self._last_due = max(due, self._last_due)
        return self._last_due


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
        "_stalls",
        "_up_bytes_per_s",
        "_up_until",
        "down_bytes_per_s",
        "slowness",
    )

    def __init__(self, profile: Profile, rng: random.Random) -> None:
        group = self._group = profile.group
        self.slowness = 1.0
        self.down_bytes_per_s = self._call_bytes_per_s = group.down_mbit * BYTES_PER_MBIT
        self._up_bytes_per_s = group.up_bytes_per_s
        self._rtt_s, self._expert_s, self._rng = profile.rtt_s, group.expert_ms / 1000, rng
        self._down_until = self._busy_until = self._up_until = self._last_said_at = -math.inf
        self._call_bytes = 0
        self._stalls: Stalls | None = None
        if group.stall_every_s and group.stall_s_range:
            self._stalls = Stalls(group.stall_every_s, group.stall_s_range, rng)

    @property
    def rtt_s(self) -> float:
        return self._rtt_s * self.slowness

    def receive(self, now: float, size_bytes: int) -> None:
        start = self._down_until if self._down_until > now else now
        self._down_until = start + size_bytes / self._call_bytes_per_s
        self._call_bytes += size_bytes

    def answer(self, expert_times: float, size_bytes: float, proving_s: float = 0.0) -> float:
        """When the result of the call that was last received reaches the dispatcher.

        `proving_s` is what a server's core would take for its compact proof.
        """
        group, draw = self._group, self._rng.random
        sent = self.compute_and_send(expert_times, size_bytes, proving_s)
        due = sent + self._rtt_s * self.slowness * (1 - group.jitter * math.log(1 - draw()))
        if draw() < group.slow_rate and group.slow_s_range:
            due += group.slow_s_range.draw(self._rng)
        return self._stalls.in_order(due) if self._stalls else due

    def compute_and_send(self, expert_times: float, size_bytes: float, proving_s: float = 0.0) -> float:
        """When its last byte leaves. An early sum needs no more, since it is of no use before its result."""
        start = self._busy_until if self._busy_until > self._down_until else self._down_until
        if proving_s:
            proving_s *= max(1.0, PHONE_PROVING_TIMES * self._expert_s / PHONE_EXPERT_S)
        done = self._busy_until = start + (expert_times * self._expert_s + proving_s) * self.slowness
        return self._upload(done, size_bytes)

    def say(self, now: float, size_bytes: float) -> float:
        """When any other frame does. These keep their order, and wait for what they may be answering."""
        due = self._upload(max(now, self._down_until), size_bytes) + self.rtt_s
        due = self._last_said_at = max(self._last_said_at, due)
        return self._stalls.in_order(due) if self._stalls else due

    def _upload(self, ready_at: float, size_bytes: float) -> float:
        start = self._up_until if self._up_until > ready_at else ready_at
        if self._stalls:
            start = self._stalls.sending_from(start)
        self._up_until = start + size_bytes / self._up_bytes_per_s
        return self._up_until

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
