"""How fast a device is, learned from its answers, and when its queues will be empty.

A call queues for the device's processor, then for its uplink, and its answer comes a round trip later.
"""

from math import exp, inf, log

from shoal.dispatch.devices.table import ENTRY, PaceTable
from shoal.dispatch.rules import Rules

SHORTEST_S = 1e-6
PROBE_COMPUTE_SHARE = 0.25  # A first guess. Calls of other shapes tell computing from sending.
LEAST_PROBE_SHARE = 0.1  # Of a round trip. Anything shorter is lost in its jitter.
LEAST_BLAME = 0.15  # Or an estimate that is far too small would never be blamed, and so never grow.
FAR_EARLY = -0.5  # Chance only makes an answer later, so one this early is believed whole.


class Booking:
    """A call, as its device's queues see it."""

    __slots__ = (
        "compute_s",
        "cpu_done_at",
        "cpu_share",
        "expected_s",
        "in_flight",
        "number",
        "overdue",
        "proof_share",
        "send_s",
        "sent_at",
    )

    number: int  # Rises with each of a device's calls.
    sent_at: float
    compute_s: float
    send_s: float
    cpu_done_at: float
    expected_s: float
    cpu_share: float  # Of `expected_s`: 0 if computing is hidden behind the uplink's queue.
    proof_share: float  # Of `send_s`.
    in_flight: int
    overdue: bool


class Pace:
    __slots__ = (
        "_booked",
        "_bookings",
        "_cpu_at",
        "_probes",
        "_rules",
        "_sent_proofs",
        "_sent_sums",
        "_table",
        "_uplink_at",
        "expert_s",
        "handicap_s",
        "measured",
        "newest_answered",
        "proof_s",
        "quickest_s",
        "replies_until",
        "seat",
        "short_until",
        "slack",
        "sum_s",
        "trip_s",
    )

    def __init__(self, table: PaceTable, rules: Rules) -> None:
        self._table, self._rules, self.seat = table, rules, table.take_seat()
        self.quickest_s = self.trip_s = inf
        self.sum_s = self.proof_s = self.expert_s = SHORTEST_S
        self.measured = False
        self.slack = rules.first_slack
        self.handicap_s = 0.0
        self.replies_until = 0.0  # Until then it is taken to serve replies.
        self.short_until = 0.0  # Until then it gets short batches, since it serves replies or should.
        self.newest_answered = self._booked = 0
        self._cpu_at = self._uplink_at = 0.0
        self._probes: list[tuple[float, int]] = []
        self._sent_sums = self._sent_proofs = False
        self._bookings: dict[int, Booking] = {}

    @property
    def unit_s(self) -> float:
        return self.trip_s + self.proof_s + self.expert_s

    def queue_s(self, now: float) -> float:
        return max(self._cpu_at - now, self._uplink_at - now, 0.0)

    def on_pong(self, took_s: float) -> None:
        self.quickest_s = max(min(self.quickest_s, took_s), SHORTEST_S)
        if not self.measured:
            self.trip_s = self.quickest_s

    def on_probe(self, took_s: float, pieces: int, proofs_a_sum: float) -> None:
        """The quickest probe gives the first estimates, held against the quickest pong until now."""
        self.trip_s = self.quickest_s = max(min(self.quickest_s, took_s), SHORTEST_S)
        self._probes = [*self._probes[-self._rules.first_probes :], (took_s, pieces)]
        least_s = max(self.trip_s * LEAST_PROBE_SHARE, self._rules.tick_s / 4)
        piece_s = min(max(each_s - self.trip_s, least_s) / count for each_s, count in self._probes)
        self.expert_s = piece_s * PROBE_COMPUTE_SHARE
        self.proof_s = piece_s - self.expert_s
        self.sum_s = self.proof_s * proofs_a_sum
        self.measured = True

    def book(self, booking: Booking, experts: float, sums: int, proofs: int, now: float) -> None:
        compute_s = booking.compute_s = experts * self.expert_s
        send_s = booking.send_s = sums * self.sum_s + proofs * self.proof_s
        cpu_at = self._cpu_at = booking.cpu_done_at = (
            self._cpu_at if self._cpu_at > now else now
        ) + compute_s
        hidden = self._uplink_at > cpu_at
        self._uplink_at = (self._uplink_at if hidden else cpu_at) + send_s
        booking.expected_s = self._uplink_at + self.trip_s - now
        booking.cpu_share = 0.0 if hidden else (cpu_at - now) / booking.expected_s
        booking.proof_share = proofs * self.proof_s / send_s
        booking.sent_at, booking.overdue = now, False
        booking.number = self._booked = self._booked + 1
        self._bookings[booking.number] = booking
        booking.in_flight = len(self._bookings)
        self.publish()

    def cancel(self, booking: Booking) -> None:
        self._bookings.pop(booking.number, None)

    def on_overdue(self, booking: Booking) -> None:
        rules, booking.overdue = self._rules, True
        growth = exp(rules.slack_gain * (1 - rules.overdue_share) / booking.in_flight)
        self.slack = min(self.slack * growth, rules.most_slack)

    def on_answer(self, booking: Booking, now: float, teaches: bool, lag_s: float = 0.0) -> None:
        del self._bookings[booking.number]
        newest = booking.number > self.newest_answered
        # An overdue call that a later one overtook was lost on the way, and says nothing of the device.
        if teaches and (newest or not booking.overdue):
            self._learn(booking, now - booking.sent_at, lag_s)
        if newest:
            self.newest_answered = booking.number
            self._book_again(booking, now)
        self.publish()

    def publish(self) -> None:
        ENTRY.pack_into(
            self._table.data,
            self.seat * ENTRY.size,
            self.trip_s,
            self.sum_s,
            self.proof_s,
            self.expert_s,
            self._cpu_at,
            self._uplink_at,
            self.short_until,
            self.handicap_s,
            0.0,
        )

    def _learn(self, booking: Booking, took_s: float, lag_s: float) -> None:
        """Each estimate takes the blame for the error by its share of the prediction."""
        rules = self._rules
        if took_s < self.quickest_s:
            took_s = self.quickest_s = max(took_s, SHORTEST_S)
        error = log(took_s / booking.expected_s)
        if error < FAR_EARLY:
            step = max(error, -1.0)
        else:
            step = rules.learning_gain * (error if error < 1.0 else 1.0)
        cpu = booking.cpu_share
        trip = self.trip_s / booking.expected_s
        if trip > 1.0 - cpu:
            trip = 1.0 - cpu
        # A queue that is taken for distance is never allowed to drain, and grows without end.
        plausible_s = (
            rules.most_trip_growth * (self.quickest_s + lag_s) + rules.download_share * booking.send_s
        )
        if error > 0 and booking.in_flight > 1 and self.trip_s > plausible_s:
            cpu, trip = cpu / max(1.0 - trip, SHORTEST_S), 0.0
        uplink = max(1.0 - cpu - trip, LEAST_BLAME)
        step /= booking.in_flight * (trip * trip + cpu * cpu + uplink * uplink)
        trip_s = self.trip_s * exp(step * trip)
        self.trip_s = trip_s if trip_s > self.quickest_s else self.quickest_s
        self.expert_s = max(self.expert_s * exp(step * cpu), SHORTEST_S)
        self._scale_uplink(exp(step * uplink), booking.proof_share)
        if not booking.overdue and self.slack > rules.least_slack:
            self.slack *= 1.0 - rules.slack_gain * rules.overdue_share / booking.in_flight

    def _scale_uplink(self, factor: float, proof_share: float) -> None:
        """Sums and proofs pack differently, so each has its own estimate, once the device has sent both."""
        if proof_share == 1.0:
            self._sent_proofs = True
        elif proof_share == 0.0:
            self._sent_sums = True
        if proof_share > 0.0 or not self._sent_proofs:
            self.proof_s = max(self.proof_s * factor, SHORTEST_S)
        if proof_share < 1.0 or not self._sent_sums:
            self.sum_s = max(self.sum_s * factor, SHORTEST_S)

    def _book_again(self, answered: Booking, now: float) -> None:
        """The answer shows where the queues really stood. The later calls follow from there."""
        uplink_at = now - self.trip_s
        cpu_at = uplink_at - answered.send_s
        if not answered.cpu_share and answered.cpu_done_at < cpu_at:
            cpu_at = answered.cpu_done_at
        for number, booking in self._bookings.items():
            if number > answered.number:
                cpu_at = (cpu_at if cpu_at > booking.sent_at else booking.sent_at) + booking.compute_s
                uplink_at = (uplink_at if uplink_at > cpu_at else cpu_at) + booking.send_s
        self._cpu_at, self._uplink_at = cpu_at, uplink_at
