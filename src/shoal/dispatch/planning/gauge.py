"""How full a pool is, for the engines' admission; and whether it is jammed, for the log."""

import logging
from math import exp

from shoal.dispatch.planning.policy import Policy
from shoal.wire.row_messages import CellHealth

log = logging.getLogger(__name__)

FULLNESS_MEMORY_UNITS = 16.0
COST_MEMORY_ROWS = 4000.0
FIRST_ROWS = 50.0  # The weight of the first guess at a row's cost.


class PoolGauge:
    def __init__(self, policy: Policy, now: float) -> None:
        layer = policy.pool.layer
        self.jammed_at: float | None = None
        self._policy, self._read_at = policy, now
        self._fullness = 0.0
        self._proofs = 0  # That were queued at the last reading.
        # Fading totals, whose ratio is what a row costs.
        self._rows, self._pieces = FIRST_ROWS, FIRST_ROWS * (layer.top_k + layer.proofs_a_sum)

    def read(self, patience_s: float, now: float) -> CellHealth:
        policy, pool = self._policy, self._policy.pool
        elapsed_s, self._read_at = max(now - self._read_at, policy.rules.tick_s), now
        weight = 1 - exp(-elapsed_s / (FULLNESS_MEMORY_UNITS * pool.unit_s))
        self._fullness += weight * (pool.booked_pieces / elapsed_s / pool.pieces_per_s - self._fullness)
        kept = exp(-policy.rows_sent / COST_MEMORY_ROWS)
        self._rows = kept * self._rows + policy.rows_sent
        proofs = sum(map(len, policy.proofs.queues))
        self._pieces = kept * self._pieces + max(pool.booked_pieces + proofs - self._proofs, 0.0)
        self._proofs = proofs
        pool.booked_pieces, policy.rows_sent = 0.0, 0

        row_pieces = self._pieces / self._rows
        rows = len(policy.replies.items) + len(policy.prompts.items)
        waiting_pieces = rows * row_pieces + proofs
        self._watch_for_jam(patience_s, now)
        return CellHealth(
            cell=pool.key[0],
            strength=pool.strength,
            reply_s=pool.reply_s,
            unit_s=pool.unit_s,
            rows_per_s=pool.pieces_per_s / row_pieces,
            backlog_s=waiting_pieces / pool.pieces_per_s,
            fullness=min(max(self._fullness, pool.strain.share), 1.0),
        )

    def _watch_for_jam(self, patience_s: float, now: float) -> None:
        """A jam holds up replies. Prompts that wait are only load."""
        policy, pool = self._policy, self._policy.pool
        heads = [queue[0][0] for queue in (policy.replies.items, *policy.proofs.queues) if queue]
        waited_s = max(
            (now - row.job.arrived_at for row in heads if row.job and row.job.is_reply), default=0.0
        )
        if self.jammed_at is None and waited_s > 2 * patience_s:
            self.jammed_at = now
            slowest = max(range(len(pool.layer.slices)), key=lambda at: len(policy.proofs.queues[at]))
            log.warning(
                "cell %d is jammed: a reply has waited %.1f s. %d of %d holders take calls, "
                "and %.0f%% of their time is booked. %d rows wait, and %d proofs of slice %s",
                pool.key[0],
                waited_s,
                sum(holder.device.takes_calls for holder in pool.holders),
                len(pool.holders),
                100 * self._fullness,
                len(policy.replies.items),
                len(policy.proofs.queues[slowest]),
                pool.layer.slices[slowest].name,
            )
        elif self.jammed_at is not None and waited_s < patience_s:
            log.warning("cell %d's jam is over, after %.1f s", pool.key[0], now - self.jammed_at)
            self.jammed_at = None
