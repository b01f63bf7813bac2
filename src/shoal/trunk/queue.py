"""The waiting orders of all engines, and which of them make the next batch. No I/O.

A batch has one stage, so its rows share each reading of the weights. It has a few dozen orders at most, so
plain lists are several times quicker than NumPy (journal/shared-trunk.md).
"""

import itertools
import math
from bisect import bisect_left, insort
from collections import OrderedDict
from typing import NamedTuple

from shoal.model.format import Architecture
from shoal.model.trunk.arena import HEAD, ORDER, STAGES_AT_END
from shoal.model.trunk.shares import Shares

COMING_S = 1.0  # For about so long a reply counts as bound for its next stage. It may have been abandoned.
FADE_EVERY_S = COMING_S / 50
PATIENCE_S = (
    0.02  # For so long a prompt waits to come along with replies, before prompts take their own turns.
)
INDEXED_SHARE = 1 / 20  # Of what a position costs attention, it costs an indexer so much.

Waiting = tuple[int, int, float, int, int, bytes]  # An order's urgency, turn, weight, arena, rows and bytes.


class Place(NamedTuple):
    """Of a prompt's order."""

    since: float
    stage: int
    waiting: Waiting


class Batch(NamedTuple):
    stage: int
    is_urgent: bool  # A reply leads it.
    rows: int
    orders: bytes
    by_arena: dict[int, bytes]  # The same orders.


class Queue:
    def __init__(self, shape: Architecture, most_rows: int) -> None:
        self._most_rows, self._row_positions = most_rows, shape.hidden / 4  # So many cost as much as a row.
        self._chosen = shape.indexer.positions if shape.indexer else shape.context
        # By stage, in their turn. No list is empty.
        self._replies: dict[int, list[Waiting]] = {}
        self._prompts: dict[int, list[Waiting]] = {}
        self._turns = itertools.count()
        self._places: dict[int, OrderedDict[int, Place]] = {}  # By urgency and turn. None is empty.
        self._shares = Shares()
        # These are by stage too. As indexes, the negative ones come last.
        self._next = [*range(1, shape.layers), HEAD, *[0] * STAGES_AT_END]
        self._waits = [0] * len(self._next)  # The batches that its replies have waited, in all.
        self._coming = [0.0] * len(self._next)  # Replies that have been through the stage before.
        self._faded_at = -math.inf

    def __bool__(self) -> bool:
        return bool(self._replies or self._prompts)

    def add(self, orders: bytes, now: float) -> None:
        end = 0
        for arena, stage, _, _, rows, position, _, urgency in ORDER.iter_unpack(orders):
            start, end = end, end + ORDER.size
            attended = position if position <= self._chosen else self._chosen + INDEXED_SHARE * position
            weight = rows * (1 + attended / self._row_positions)
            waiting = urgency, next(self._turns), weight, arena, rows, orders[start:end]
            if urgency:
                self._places.setdefault(urgency, OrderedDict())[waiting[1]] = Place(now, stage, waiting)
                insort(self._prompts.setdefault(stage, []), waiting)
            else:
                self._replies.setdefault(stage, []).append(waiting)

    def drop(self, arena: int) -> None:
        for by_stage in self._replies, self._prompts:
            for stage, waiting in list(by_stage.items()):
                for urgency, turn, *_ in (each for each in waiting if each[0] and each[3] == arena):
                    self._forget(urgency, turn)
                waiting[:] = [each for each in waiting if each[3] != arena]
                if not waiting:
                    del by_stage[stage]

    def take(self, is_prompts_turn: bool, now: float) -> Batch:
        """Its first order leads it. Others of that stage come along if they fit, the most urgent first."""
        leader = (
            self._leading_prompt(now) if self._places and (is_prompts_turn or not self._replies) else None
        )
        is_urgent = leader is None
        stage = leader.stage if leader else self._choose_stage()
        replies, prompts = self._replies.pop(stage, []), self._prompts.pop(stage, [])
        if leader:
            prompts.insert(0, prompts.pop(bisect_left(prompts, leader.waiting)))
        line = replies + prompts if is_urgent else [prompts[0], *replies, *prompts[1:]]
        by_arena: dict[int, bytes] = {}
        left, rows, taken = float(self._most_rows), 0, list[bytes]()
        for urgency, turn, weight, arena, its_rows, order in line:
            if (left := left - weight) < 0 and taken:
                break
            taken.append(order)
            if urgency:
                self._shares.on_served(urgency, weight, self._places)
                self._forget(urgency, turn)
            by_arena[arena], rows = by_arena.get(arena, b"") + order, rows + its_rows
        taken_replies = min(len(taken) - (not is_urgent), len(replies))
        if rest := replies[taken_replies:]:
            self._replies[stage] = rest
        if rest := prompts[len(taken) - taken_replies :]:
            self._prompts[stage] = rest
        if taken_replies:
            self._note_replies(stage, taken_replies, now)
        return Batch(stage, is_urgent, rows, b"".join(taken), by_arena)

    def _leading_prompt(self, now: float) -> Place | None:
        """The oldest of the urgency that is due. None while all may yet come along with replies."""
        firsts = {urgency: next(iter(places.values())) for urgency, places in self._places.items()}
        if self._replies and all(now < first.since + PATIENCE_S for first in firsts.values()):
            return None
        return firsts[self._shares.choose({urgency: first.waiting[2] for urgency, first in firsts.items()})]

    def _forget(self, urgency: int, turn: int) -> None:
        del self._places[urgency][turn]
        if not self._places[urgency]:
            del self._places[urgency]

    def _choose_stage(self) -> int:
        """That whose replies have waited longest, times the group that they are about to form.

        That group is they and those a stage ahead. So a straggler hurries back to its group, and a large
        group catches up with a small one and takes it along. Groups thus grow until the trunk keeps up.
        A stage counts only for the share of its replies that has come, so a group is seldom cut in two.
        """
        waits, coming, following, chosen, most = self._waits, self._coming, self._next, 0, 0.0
        for stage, replies in self._replies.items():
            waits[stage] = waited = waits[stage] + (ready := len(replies))
            if (claim := waited * (ready + coming[following[stage]]) / max(ready, coming[stage])) > most:
                chosen, most = stage, claim
        return chosen

    def _note_replies(self, stage: int, replies: int, now: float) -> None:
        if now > self._faded_at + FADE_EVERY_S:
            kept = math.exp((self._faded_at - now) / COMING_S)
            self._coming, self._faded_at = [kept * each for each in self._coming], now
        self._coming[stage] = max(self._coming[stage] - replies, 0)
        self._coming[self._next[stage]] += replies
        self._waits[stage] = 0
