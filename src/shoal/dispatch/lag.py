"""Lateness that is no device's fault: the dispatcher's, its carriers', and a path's that all answers share.

Blaming devices for either would split rows and hedge calls, and so load what is already behind.
"""

from collections.abc import Callable, Iterable, Mapping, Sized
from math import inf

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.load import Load
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Floats, Ints


class Shared:
    """A multiple of what even the promptest quarter of some devices are late by."""

    def __init__(self, rules: Rules) -> None:
        self.seconds = 0.0
        self._rules = rules
        self._late_s: dict[int, float] = {}  # By seat, so that one device's stall counts once.

    def add(self, late_s: Iterable[tuple[int, float]]) -> None:
        rules = self._rules
        self._late_s.update(late_s)
        if len(self._late_s) >= rules.alike_devices:
            shared_s = sorted(self._late_s.values())[len(self._late_s) // 4]
            self._late_s.clear()
            self.fade()
            self.seconds = min(max(rules.alike_grace * shared_s, self.seconds), rules.most_timeout_s)

    def fade(self) -> None:
        self.seconds *= 1 - self._rules.behind_gain


class Lag:
    """A ticker tells it of the dispatcher's own. Whoever drives a dispatcher in no time need not."""

    def __init__(self, rules: Rules, load: Load) -> None:
        self.clock: Callable[[], float] = float  # A turn's `now` is old by the time that its calls leave.
        self.read_until = inf  # What came before then has been read.
        self.unread_s = 0.0  # For so long, at most, this turn's frames have lain unread.
        self.grace_s = 0.0  # Every call may take so much longer before it is overdue.
        self.most_replies = rules.most_rows_a_serve  # Rows that are placed between two looks at the sockets.
        self._carried_s = 0.0  # What carriers have lately added to a sum's time.
        self._rules, self._load = rules, load
        self._answers, self._pongs, self._path_pings = Shared(rules), Shared(rules), 0

    @property
    def path_s(self) -> float:
        """So much of an answer's lateness may be the path's. A fleet that is slower still pongs in time."""
        return self._pongs.seconds if self._pongs.seconds > self._rules.least_slack_s else 0.0

    def on_turn(self, frames: int, unread_s: float, read_until: float) -> None:
        self.unread_s, self.read_until = unread_s if unread_s > self._rules.least_slack_s else 0.0, read_until
        self._load.on_late(frames, self.unread_s + self.grace_s)

    def on_carried(self, held_s: float, is_sum: bool) -> float:
        """A result was held up so long at its carrier, or on its way here. Returns what that excuses."""
        rules = self._rules
        if is_sum:
            self._carried_s += rules.carried_gain * (min(held_s, rules.most_timeout_s) - self._carried_s)
            self._set_grace()
        return held_s if held_s > rules.least_slack_s and held_s > self.unread_s else self.unread_s

    def _set_grace(self) -> None:
        carried_s = self._rules.carried_grace * (self._carried_s - self._rules.least_slack_s)
        self.grace_s = carried_s if carried_s > self._answers.seconds else self._answers.seconds

    def next_wait_s(self, waited_s: float) -> float:
        """For a hedge's hedge. So these are few even while no answer comes to show that all are late."""
        return min(self._rules.hedge_backoff * waited_s, self._rules.most_timeout_s)

    def on_answers(self, seats: Ints, late_s: Floats) -> None:
        self._answers.add(zip(seats.tolist(), late_s.tolist(), strict=True))
        self._set_grace()

    def sound(self, devices: Iterable[ConnectedDevice], owed: Mapping[int, Sized], now: float) -> None:
        """While all are late, pings a few that have no result to send first. `owed` is by seat."""
        if self._path_pings and (self.path_s or self.grace_s > self._rules.least_slack_s):
            for device in devices:
                if self._path_pings and not (owed[device.seat] or device.path_ping):
                    self._path_pings -= 1
                    device.sound(now)

    def on_path_pong(self, seat: int, late_s: float) -> None:
        self._pongs.add([(seat, late_s - self.unread_s)])

    def review(self) -> None:
        """Grace fades also while nothing is answered."""
        self._answers.fade()
        self._pongs.fade()
        self._carried_s *= 1 - self._rules.behind_gain
        self._set_grace()
        self._path_pings = 2 * self._rules.alike_devices
        most, least = self._rules.most_rows_a_serve, self._rules.replies_a_serve_behind
        self.most_replies = round(most + self._load.behind * (least - most))
