"""How many chats may run before more would wreck the gap."""

import math
from typing import NamedTuple

from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import FRESH_S, REMEMBERED_S, USUAL_OVER_LUCKY, Rules


class DecodeTimes(NamedTuple):
    """What replies' passes have lately taken."""

    median_s: float
    burst: float  # The tokens that each yields.
    lucky_row_s: float  # The quickest trip to the experts and back.
    batch_s: float  # The trunk's time at a layer.
    checked_gap_s: float = 0.0  # Between the checks of a reply's tokens.


class Headroom:
    def __init__(self, rules: Rules) -> None:
        self.most_chats = math.inf
        self.gap_s = self.idle_gap_s = self.idle_decode_s = 0.0
        self.of_idle = 1.0  # A decode, over an idle fleet's. A few chats are not taken to crowd any.
        self.is_overloaded = False  # There has been no room for too long to call it a hiccup.
        self._rules = rules
        self._crowded_s = 0.0
        self._mean_chats = 0.0
        self._quickest_s = math.inf  # The shortest decode. It is forgotten only while there are few chats.
        self._ends = 0.0

    def review(
        self, gauge: FleetUnits, decodes: DecodeTimes, chats: int, starting: int, elapsed_s: float
    ) -> None:
        """The gap is taken to grow in proportion to the chats, once it is halfway to being wrecked.

        `starting` are those that wait for nothing but room.
        """
        rules, decode_s = self._rules, decodes.median_s
        self._ends *= math.exp(-elapsed_s / REMEMBERED_S)
        if not decode_s:
            self._mean_chats, self._crowded_s = chats, 0.0
            self.most_chats, self.of_idle, self.is_overloaded = math.inf, 1.0, False
            self.gap_s = self.idle_gap_s
            return
        self._mean_chats += (chats - self._mean_chats) * min(elapsed_s / (4 * decode_s), 1)
        # Dispatchers know nothing of the trunk's time, nor of the way to them.
        self._quickest_s = min(self._quickest_s, decode_s)
        if chats <= rules.few_chats:
            self._quickest_s += (decode_s - self._quickest_s) * min(elapsed_s / REMEMBERED_S, 1)
        # An engine that has only known a loaded fleet has no idle decode, but some of its rows were lucky.
        lucky_s = gauge.layers * (USUAL_OVER_LUCKY * decodes.lucky_row_s + decodes.batch_s)
        self.idle_decode_s = idle_gap_s = max(gauge.layers * gauge.row_s, min(self._quickest_s, lucky_s))
        self.of_idle = decode_s / idle_gap_s if chats > rules.few_chats and idle_gap_s else 1.0
        wrecked_s = max(rules.most_idle_gaps * idle_gap_s, rules.readable_gap_s)
        self.idle_gap_s = idle_gap_s / decodes.burst
        self.gap_s = gap_s = max(decode_s / decodes.burst, decodes.checked_gap_s)
        if gap_s < wrecked_s / 2:
            self.most_chats = math.inf
        else:
            self.most_chats = max(self._mean_chats * wrecked_s / gap_s, rules.few_chats)
        hiccup_s = rules.hiccup_gaps * wrecked_s
        self._crowded_s += elapsed_s if chats + starting + 1 > self.most_chats else -elapsed_s / 2
        self._crowded_s = min(max(self._crowded_s, 0.0), 2 * hiccup_s)
        self.is_overloaded = self._crowded_s > hiccup_s

    def room(self, chats: int) -> float:
        """Beside so many, with that of those that should end in a moment."""
        return self.most_chats - chats + self._ends * FRESH_S / REMEMBERED_S

    def gap_with_s(self, chats: int) -> float:
        """If so many ran."""
        return self.gap_s * max(chats / max(self._mean_chats, self._rules.few_chats), 1.0)

    def on_end(self) -> None:
        self._ends += 1

    def wait_s(self, room: float) -> float:
        """Until enough chats have ended to make room for one, if there is this much now."""
        excess = 1 - room
        if excess <= 0:
            return 0.0
        return min(excess * REMEMBERED_S / (self._ends + 1), 2 * REMEMBERED_S)
