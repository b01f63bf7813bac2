"""How full a pool is, for the engines and the market; and whether it is jammed, for the log."""

import logging

import numpy as np

from shoal.dispatch.devices.health import TAKING_CALLS
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.tables import Floats, Ints, Rows
from shoal.wire.row_messages import CellHealth

log = logging.getLogger(__name__)


def read_health(pools: list[Pool], busy: float, queue_s: float) -> list[CellHealth]:
    """A device that serves several of the pools gives each a share of its time."""
    served = np.bincount(np.concatenate([pool.ranking.seats for pool in pools] or [np.zeros(0, np.int32)]))
    return [_health(pool, served[pool.ranking.seats], busy, queue_s) for pool in pools]


def _health(pool: Pool, served: Ints, busy: float, queue_s: float) -> CellHealth:
    layer, ranking = pool.layer, pool.ranking
    pieces_per_s = float((ranking.each_per_s / served).sum()) or 1.0
    brought = layer.top_k * ranking.next_door_share  # Those proofs come with their sums.
    row_pieces = layer.top_k - brought + (pool.sum_pieces or layer.proofs_a_sum + brought)
    waiting_pieces = (pool.waiting_replies + pool.waiting_prompts) * row_pieces + int(pool.queued.sum())
    return CellHealth(
        cell=pool.key[0],
        strength=ranking.strength,
        reply_s=ranking.reply_s,
        unit_s=ranking.unit_s,
        rows_per_s=pieces_per_s / row_pieces,
        backlog_s=waiting_pieces / ranking.pieces_per_s,
        fullness=min(float(pool.booked_per_s.sum()) / pieces_per_s, 1.0),
        busy=busy,
        queue_s=queue_s,
        next_door_share=ranking.next_door_share,
    )


def waits_s(pool: Pool, now: float) -> Floats:
    """For each slice, how long its proofs wait, or rows that find none of its holders idle."""
    proofs_s = np.maximum(pool.queued / pool.ranking.slice_pieces_per_s, now - pool.served_at) * (
        pool.queued > 0
    )
    # At the pace at which rows really leave, which one busy slice can hold far below the pool's capacity.
    rows_s = (pool.waiting_replies + pool.waiting_prompts) / max(pool.rows_per_s, 1 / pool.ranking.unit_s)
    return np.asarray(np.maximum(proofs_s, pool.scarcity * rows_s))


class Jams:
    """A jam holds up replies. Prompts that wait are only load."""

    def __init__(self) -> None:
        self.since: dict[Pool, float] = {}

    def watch(self, pools: list[Pool], rows: Rows, timeout_s: float, now: float) -> None:
        waiting = np.flatnonzero((rows.unplaced | rows.queued) & rows.unchecked)
        waiting = waiting[rows.is_reply[rows.head[waiting]] & (rows.order[waiting] < now - timeout_s)]
        self.since = {pool: self.since[pool] for pool in pools if pool in self.since}
        for pool in pools if len(waiting) or self.since else ():
            waited_s = now - rows.order[waiting].min(initial=now, where=rows.pool[waiting] == pool.number)
            if pool not in self.since and waited_s > 2 * timeout_s:
                self.since[pool] = now
                _log_jam(pool, waited_s)
            elif pool in self.since and not waited_s:
                log.warning("cell %d's jam is over, after %.1f s", pool.key[0], now - self.since.pop(pool))


def _log_jam(pool: Pool, waited_s: float) -> None:
    log.warning(
        "cell %d is jammed: a reply has waited %.1f s. %d of %d holders take calls, "
        "and %.0f%% of their time is booked. %d rows wait, and %d proofs of slice %s",
        pool.key[0],
        waited_s,
        sum(holder.device.state in TAKING_CALLS for holder in pool.ranking.holders),
        len(pool.ranking.holders),
        100 * read_health([pool], 0.0, 0.0)[0].fullness,
        pool.waiting_replies,
        pool.queued.max(),
        pool.layer.slices[pool.queued.argmax()].name,
    )
