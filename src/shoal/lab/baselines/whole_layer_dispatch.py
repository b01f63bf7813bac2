"""The policy of Shoal 0.1, on the product's estimates and hedges.

Holders of a whole layer are a case of their own. They sum replies ahead of their proofs, and the nearest are
reserved for that. All other calls carry their proofs, and all thresholds are in seconds.
"""

import math
from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.dispatch.engines.jobs import Item, JobRow
from shoal.dispatch.planning.calls import Calls, Purpose
from shoal.dispatch.planning.policy import NOBODY, Policy
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import BOTH, PROOFS

LONGEST_QUEUE_S, OVERLAP_S, CALL_COST_S = 0.25, 0.01, 0.0005
PROMPT_CALL_S, WHOLE_WAIT_S = 0.1, 0.06
PROOF_CALL_S, LINGER_S = 0.4, 0.03
LEAST_SAVING_S, LONGEST_PROOF_WAIT_S = 0.003, 0.08  # Else sums carry their proofs.
RESERVE_FACTOR, MOST_RESERVED = 1.5, 0.75


class WholeLayerPolicy(Policy):
    def __init__(self, pool: Pool, calls: Calls, rules: Rules) -> None:
        super().__init__(pool, calls, rules)
        self._whole: list[Holder] = []
        self._lanes: list[list[Holder]] = [[] for _ in pool.layer.slices]
        self._reserved: set[Holder] = set()
        self._batches: dict[Holder, tuple[list[Item], float]] = {}  # With the time that each takes.
        self._worth_splitting = self._splitting = False
        self._replies, self._reviewed_at = 0, -math.inf

    def review(self, now: float) -> None:
        super().review(now)
        holders, top_k, slices = self.pool.holders, self.pool.layer.top_k, len(self._lanes)
        self._whole = [holder for holder in holders if len(holder.slices) == slices]
        partial_holders = [holder for holder in holders if len(holder.slices) < slices]
        self._lanes = [[holder for holder in partial_holders if at in holder.slices] for at in range(slices)]
        saved_s = [top_k * holder.device.pace.proof_s for holder in self._whole[:3]]
        self._worth_splitting = all(self._lanes) and sum(saved_s) > LEAST_SAVING_S * len(saved_s)
        self._splitting = self._worth_splitting
        wanted_per_s = RESERVE_FACTOR * self._replies / max(now - self._reviewed_at, self.rules.tick_s)
        self._replies, self._reviewed_at, self._reserved = 0, now, set()
        for lane in [self._whole] if self._whole else self._lanes:
            left_per_s = wanted_per_s if self._whole else wanted_per_s * top_k / slices
            for holder in lane[: int(len(lane) * MOST_RESERVED)]:
                if left_per_s > 0:
                    self._reserved.add(holder)
                    left_per_s -= 1 / _busy_s(holder, top_k if self._whole else 1, not self._splitting)

    def plan_reply(self, row: JobRow, picks: int, now: float, avoided_seat: int = NOBODY) -> bool:
        self._replies += 1
        hedge, alone = avoided_seat != NOBODY, self._splitting or not row.unasked
        whole_s, whole = self._earliest(self._whole, picks.bit_count(), not alone, avoided_seat, now)
        spread: dict[Holder, int] = {}
        spread_s = 0.0
        for slice_at, some in _by_slice(row, picks).items():
            takes_s, holder = self._earliest(self._lanes[slice_at], some.bit_count(), True, avoided_seat, now)
            spread_s = max(spread_s, takes_s)
            if holder is None or spread_s > whole_s:
                break
            spread[holder] = spread.get(holder, 0) | some
        if whole and whole_s <= spread_s + CALL_COST_S * len(spread):
            if alone:
                self.send_sums(whole, [(row, picks)], Purpose.REPLY, now, hedge)
                return True
            spread = {whole: picks}
        elif spread_s == math.inf:
            return False
        self.rows_sent += not hedge
        for holder, some in spread.items():
            self.calls.send(holder, BOTH, [(row, some)], Purpose.REPLY, now, hedge)
        return True

    def plan_prompt(self, row: JobRow, picks: int, now: float) -> bool:
        shares: list[tuple[Holder | None, int]] = [(self._with_room(self._whole, now), picks)]
        if shares[0][0] is None and not (self._whole and row.job and now - row.job.arrived_at < WHOLE_WAIT_S):
            shares = [
                (self._with_room(self._lanes[at], now), some) for at, some in _by_slice(row, picks).items()
            ]
        placed = [(holder, some) for holder, some in shares if holder]
        if len(placed) < len(shares):
            return False
        self.rows_sent += 1
        for holder, some in placed:
            items, busy_s = self._batches.get(holder, ([], 0.0))
            self._batches[holder] = [*items, (row, some)], busy_s + _busy_s(holder, some.bit_count(), True)
        return True

    def serve_proofs(self, now: float) -> None:
        oldest_at = now
        for slice_at, (queue, lane) in enumerate(zip(self.proofs.queues, self._lanes, strict=True)):
            while queue and now - queue[0][0].order >= LINGER_S:
                holder = self._free(lane, now) or self._free(self._whole, now)
                if holder is None:
                    oldest_at = min(oldest_at, queue[0][0].order)
                    break
                pace = holder.device.pace
                count = int(_call_busy_s(holder, PROOF_CALL_S) / (pace.proof_s + pace.expert_s)) or 1
                self.calls.send(holder, PROOFS, self.proofs.take(slice_at, count), Purpose.BATCH, now)
        self._splitting = self._worth_splitting and now - oldest_at < LONGEST_PROOF_WAIT_S

    def serve(self, now: float) -> None:
        super().serve(now)
        batches, self._batches = self._batches, {}
        for holder, (items, _) in batches.items():
            self.calls.send(holder, BOTH, items, Purpose.BATCH, now)

    def _earliest(
        self, lane: list[Holder], pieces: int, proved: bool, avoided_seat: int, now: float
    ) -> tuple[float, Holder | None]:
        best_s, best = math.inf, None
        for holder in lane:
            pace = holder.device.pace
            if pace.trip_s + pace.sum_s >= best_s:
                break
            takes_s = pace.queue_s(now) + pace.trip_s + _busy_s(holder, pieces, proved)
            may_take = pace.seat != avoided_seat and pace.queue_s(now) <= LONGEST_QUEUE_S
            if takes_s < best_s and may_take and self._is_there(holder):
                best_s, best = takes_s, holder
        return best_s, best

    def _with_room(self, lane: list[Holder], now: float) -> Holder | None:
        batches = self._batches
        roomy = [
            each
            for each in lane
            if each not in batches or batches[each][1] < _call_busy_s(each, PROMPT_CALL_S)
        ]
        return self._free(roomy, now)

    def _free(self, lane: list[Holder], now: float) -> Holder | None:
        idle = (holder for holder in lane if holder.device.pace.queue_s(now) <= OVERLAP_S)
        return next((each for each in idle if each not in self._reserved and self._is_there(each)), None)

    def _is_there(self, holder: Holder) -> bool:
        return holder.device.takes_calls and holder in self.pool


def _busy_s(holder: Holder, pieces: int, proved: bool) -> float:
    pace = holder.device.pace
    return pace.sum_s + pieces * (pace.expert_s + pace.proof_s * proved)


def _call_busy_s(holder: Holder, call_s: float) -> float:
    return max(call_s - holder.device.pace.trip_s, call_s / 3)


def _by_slice(row: JobRow, picks: int) -> dict[int, int]:
    return {at: some for at in row.slices if (some := row.picks_in(frozenset([at])) & picks)}


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=WholeLayerPolicy))
