"""How fast each device is: guessed from its first pongs and probes, and then learned from real answers."""

from math import exp

import numpy as np

from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Calls, Ints, Seats
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire.market_messages import Speed

SHORTEST_S = 1e-6


class Pace:
    """One seat's part of it."""

    def __init__(self, seats: Seats, seat: int, rules: Rules) -> None:
        self._seats, self._seat, self._rules = seats, seat, rules
        self.is_next_door = False
        self._pongs = 0
        self._probes: list[tuple[float, int]] = []
        seats.slack[seat] = rules.first_slack
        self.start_afresh()

    @property
    def timed(self) -> bool:
        """Whether its round trip is known."""
        return self._pongs >= self._rules.first_samples

    @property
    def measured(self) -> bool:
        return bool(self._probes)

    @property
    def wants_probe(self) -> bool:
        return self.probes_left > 0 and not self._seats.taught[self._seat]

    @property
    def unit_s(self) -> float:
        seats, seat = self._seats, self._seat
        return seats.trip_s.item(seat) + seats.proof_s.item(seat) + seats.expert_s.item(seat)

    @property
    def row_s(self) -> float:
        """Its unit, with a sum in place of the proof if that takes longer."""
        seats, seat = self._seats, self._seat
        return self.unit_s + max(seats.sum_s.item(seat) - seats.proof_s.item(seat), 0.0)

    @property
    def speed(self) -> Speed:
        seats, seat = self._seats, self._seat
        busy_s = seats.sum_s.item(seat), seats.proof_s.item(seat) + seats.expert_s.item(seat)
        return Speed(seats.trip_s.item(seat), *(busy_s if self.measured else (0.0, 0.0)))

    def start_afresh(self) -> None:
        """Probes set its estimates again, until a real call is answered."""
        self.probes_left, self._seats.taught[self._seat] = self._rules.first_samples - 1, 0

    def forget_probes(self) -> None:
        self._probes = []

    def on_pong(self, took_s: float) -> None:
        self._pongs += 1
        self._note_trip(took_s)
        if not self.measured:
            self._estimate(SHORTEST_S, 1.0)

    def on_probe(self, took_s: float, pieces: int, proofs_a_sum: float) -> None:
        """The quickest probe gives the first estimates, held against the quickest pong until now."""
        rules = self._rules
        if not self._seats.taught[self._seat]:
            trip_s = self._note_trip(took_s)
            self._probes = [*self._probes[-rules.first_samples :], (took_s, pieces)]
            least_s = max(trip_s * rules.least_probe_trips, rules.least_slack_s / 4)
            self._estimate(min(max(s - trip_s, least_s) / count for s, count in self._probes), proofs_a_sum)

    def on_overdue(self, in_flight: int) -> None:
        rules, slack = self._rules, self._seats.slack
        growth = exp(rules.slack_gain * (1 - rules.overdue_share) / in_flight)
        slack[self._seat] = min(slack.item(self._seat) * growth, rules.most_slack)

    def _note_trip(self, took_s: float) -> float:
        seats, seat = self._seats, self._seat
        quickest_s = seats.quickest_s[seat] = max(min(seats.quickest_s.item(seat), took_s), SHORTEST_S)
        seats.next_door[seat] = self.is_next_door = quickest_s < self._rules.next_door_s
        return quickest_s

    def _estimate(self, piece_s: float, proofs_a_sum: float) -> None:
        seats, seat, share = self._seats, self._seat, self._rules.first_compute_share
        seats.trip_s[seat], seats.expert_s[seat] = seats.quickest_s[seat], piece_s * share
        seats.proof_s[seat] = piece_s * (1 - share)
        seats.sum_s[seat] = seats.proof_s[seat] * proofs_a_sum


def learn(seats: Seats, calls: Calls, answered: Ints, rules: Rules, path_s: float = 0.0) -> None:
    """Each estimate takes the blame for an answer's error by its share of the prediction."""
    seat, wants, cpu = calls.seat[answered].astype(np.intp), calls.wants[answered], calls.cpu_share[answered]
    took_s, expected_s = calls.took_s[answered], calls.expected_s[answered]
    in_flight = calls.in_flight[answered]
    np.minimum.at(seats.quickest_s, seat, took_s)
    np.bitwise_or.at(seats.taught, seat, wants)
    trip_s, quickest_s, untaught = seats.trip_s[seat], seats.quickest_s[seat], ~seats.taught[seat]

    ratio = took_s / expected_s
    step = np.log(ratio).clip(-1, 1) * np.where(ratio < rules.far_early, 1, rules.learning_gain)
    trip = np.minimum(trip_s / expected_s, 1 - cpu)
    # A queue that is taken for distance is never allowed to drain. A call's download is part of its trip.
    plausible_s = rules.most_trip_growth * quickest_s + calls.send_s[answered] / 2
    queued = (ratio > 1) & (in_flight > 1) & (trip_s > plausible_s)
    cpu = np.where(queued, cpu / np.maximum(1 - trip, SHORTEST_S), cpu)
    trip[queued] = 0
    if path_s:  # Pongs show that the way has grown longer.
        on_the_way = (ratio > 1) & (trip_s < plausible_s + path_s) & ~seats.next_door[seat]
        trip[on_the_way], cpu = 1, np.where(on_the_way, 0, cpu)
    uplink = np.maximum(1 - cpu - trip, rules.least_blame)
    # Calls that were predicted from the same estimates share one step.
    step /= np.maximum(in_flight, np.bincount(seat)[seat]) * (trip * trip + cpu * cpu + uplink * uplink)

    # Sums and proofs pack differently, so each has its own estimate, once the device has sent both.
    shown = wants | untaught
    for estimates, blame, least_s in (
        (seats.trip_s, trip, quickest_s),
        (seats.expert_s, cpu, SHORTEST_S),
        (seats.sum_s, uplink * (shown & SUMS > 0), SHORTEST_S),
        (seats.proof_s, uplink * (shown & PROOFS > 0), SHORTEST_S),
    ):
        np.multiply.at(estimates, seat, np.exp(step * blame))
        estimates[seat] = np.maximum(estimates[seat], least_s)
    # A slack that no longer sets any deadline stops falling, so that it is quick to rise again.
    eases = seats.slack[seat] * expected_s > np.maximum(took_s - expected_s, rules.least_slack_s)
    np.multiply.at(seats.slack, seat, 1 - eases * (rules.slack_gain * rules.overdue_share) / in_flight)
