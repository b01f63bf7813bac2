"""How fast a device is, learned from its answers, and when its queue will be empty.

A call takes `rtt_s + row_s * (rows summed) + piece_s * (pieces proved)`, and all but the round
trip keeps the device busy. A Kalman filter tracks the three, so calls of any shape teach them all.
"""

import math

PRIOR_S = 0.004
SHORTEST_S = 1e-6
NOISE_FLOOR_S = 0.0002
OUTLIER_SIGMAS = 4.0
MOST_RESCALING = 4.0
LEAST_ROW_SHARE = 0.7
LEARN_EVERY_S = 0.008
SPREAD_WEIGHT = 0.05
# The variance that each estimate gains, relative to its square: for each sample, and each second.
WANDER, WANDER_PER_S = 1e-4, 4e-4
MOST_DOUBT = 0.25
# The share of an answer's lateness that is expected of the calls queued behind it.
CARRY = 0.5
# So many answers in a row, each this share early, show that the estimates were learned in a jam.
EARLY_RUN, EARLY_SHARE = 4, 0.1


class Pace:
    __slots__ = (
        "_covariance",
        "_early_run",
        "_learned_at",
        "_very_late_at",
        "drift_s",
        "free_at",
        "piece_s",
        "row_s",
        "rtt_s",
        "spread",
    )

    def __init__(self, rtt_s: float, now: float) -> None:
        self.rtt_s, self.row_s, self.piece_s = max(rtt_s, SHORTEST_S), PRIOR_S, PRIOR_S
        self.spread = 0.1  # The mean error of a prediction, as a share of it.
        self.free_at = now  # When the last answer that is owed should arrive.
        self.drift_s = 0.0  # All corrections to `free_at`, so that a call can tell those since it left.
        self._learned_at, self._very_late_at = now - LEARN_EVERY_S, math.inf
        self._early_run = 0
        self._doubt(PRIOR_S * 5)

    def book(self, rows: int, pieces: int, now: float) -> bool:
        """Moves `free_at` to this call's expected answer. Returns whether it waits behind others."""
        start = now + self.rtt_s
        queued = self.free_at > start
        self.free_at = (self.free_at if queued else start) + rows * self.row_s + pieces * self.piece_s
        return queued

    def learn(
        self, rows: int, pieces: int, queued: bool, expected_s: float, late_s: float, now: float
    ) -> None:
        """A call was expected to take `expected_s`, and came `late_s` after that."""
        if now - self._learned_at < LEARN_EVERY_S:
            # A busy device's answers teach little each, so most only correct its queue.
            self._carry(min(late_s, OUTLIER_SIGMAS * self.spread * expected_s))
            return
        trip = 0.0 if queued else 1.0
        tt, tr, tp, rr, rp, pp = self._wandered(now)
        t, r, p = (
            tt * trip + tr * rows + tp * pieces,
            tr * trip + rr * rows + rp * pieces,
            tp * trip + rp * rows + pp * pieces,
        )
        shorter_s = max(expected_s + late_s if late_s < 0 else expected_s, NOISE_FLOOR_S)
        noise_s = 1.25 * self.spread * shorter_s + NOISE_FLOOR_S
        variance = t * trip + r * rows + p * pieces + noise_s * noise_s
        limit_s = OUTLIER_SIGMAS * variance**0.5
        if late_s > limit_s:
            self._on_very_late(expected_s, late_s, now)
            return
        self._very_late_at = math.inf
        if late_s < -limit_s and not queued:
            # Chance only ever makes an answer later.
            self._rescale(1 + late_s / expected_s)
            return
        late_s = max(late_s, -limit_s)
        self.spread += SPREAD_WEIGHT * (min(abs(late_s) / shorter_s, 0.5) - self.spread)
        self._carry(late_s)
        gt, gr, gp = t / variance, r / variance, p / variance
        self.rtt_s = max(self.rtt_s + gt * late_s, self.rtt_s / 2, SHORTEST_S)
        self.piece_s = max(self.piece_s + gp * late_s, self.piece_s / 2, SHORTEST_S)
        # Were rows thought free, no queue would be expected, and the round trip would take the blame for it.
        self.row_s = max(self.row_s + gr * late_s, self.row_s / 2, self.piece_s * LEAST_ROW_SHARE)
        self._covariance = tt - gt * t, tr - gt * r, tp - gt * p, rr - gr * r, rp - gr * p, pp - gp * p
        self._early_run = self._early_run + 1 if late_s < -EARLY_SHARE * expected_s else 0
        if self._early_run == EARLY_RUN:
            self._early_run = 0
            self._doubt(self.row_s + self.piece_s)

    def _carry(self, late_s: float) -> None:
        self.drift_s += CARRY * late_s
        self.free_at += CARRY * late_s

    def _on_very_late(self, expected_s: float, late_s: float, now: float) -> None:
        """One very late answer is chance, and so are all that a pause held up. The next call's is news."""
        if now - late_s - expected_s > self._very_late_at:
            self._rescale(1 + late_s / expected_s)
            self._very_late_at = now
        self._very_late_at = min(self._very_late_at, now)

    def _rescale(self, ratio: float) -> None:
        ratio = min(max(ratio, 1 / MOST_RESCALING), MOST_RESCALING)
        self.rtt_s, self.row_s, self.piece_s = (
            max(estimate * ratio, SHORTEST_S) for estimate in (self.rtt_s, self.row_s, self.piece_s)
        )
        self._doubt(self.row_s + self.piece_s)

    def _doubt(self, service_s: float) -> None:
        self._covariance = (0.3 * self.rtt_s) ** 2, 0.0, 0.0, service_s**2, 0.0, service_s**2

    def _wandered(self, now: float) -> tuple[float, float, float, float, float, float]:
        tt, tr, tp, rr, rp, pp = self._covariance
        growth = WANDER + WANDER_PER_S * (now - self._learned_at)
        self._learned_at = now
        trip = (self.rtt_s + NOISE_FLOOR_S) ** 2
        service = (0.5 * (self.row_s + self.piece_s) + 0.01 * self.rtt_s) ** 2
        # What the calls never reveal must not grow without bound.
        if tt < MOST_DOUBT * trip:
            tt += growth * trip
        if rr < MOST_DOUBT * service:
            rr += growth * service
        if pp < MOST_DOUBT * service:
            pp += growth * service
        return tt, tr, tp, rr, rp, pp
