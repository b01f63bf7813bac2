"""Pools of any shape with made-up holders, and random work for the kernels."""

from types import SimpleNamespace

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.planning.layer import ServedLayer
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Move, Tables, Wait
from shoal.model.experts.work import BOTH, PROOFS, SUMS, Row, encode_row

HIDDEN = 16


class Member:
    def __init__(self, seat, holds):
        self.seat, self.holds = seat, bytes(holds)


def make_pool(tables, number, slices, experts_a_slice, top_k, rules):
    shape = SimpleNamespace(hidden=HIDDEN, intermediate=16, top_k=top_k)
    infos = [SimpleNamespace(experts=experts_a_slice)] * slices
    layer = ServedLayer(
        SimpleNamespace(architecture=shape, slices=[infos] * 8, floors=[-20], arithmetic=1), 0, None, []
    )
    tables.widen(top_k)
    return Pool(number, (0, str(number)), layer, tables.seats, rules)


def make_row(experts):
    return encode_row(Row(1.0, np.zeros(HIDDEN, np.int8), [(expert, 0.5) for expert in experts]))


class Traffic:
    """Two pools in the same tables. `kernels` is called as the dispatcher would, with much left to chance."""

    def __init__(self, rng, kernels=_kernels):
        self.rng, self.kernels, self.tables, self.now, self.owed = rng, kernels, Tables(), 100.0, []
        self.pools = [self._pool(number) for number in (1, 2)]

    def step(self):
        rng, tables, kernels, pool = self.rng, self.tables, self.kernels, self.rng.choice(self.pools)
        self.now += rng.choice([0, 0.001, 0.05]) * rng.random()
        if rng.random() < 0.1:
            self._set_pace(rng.randrange(tables.seats.size))
            pool.arrange(self.now)
        self._load(pool, rng.choice([1, 1, 3, 12]))
        waiting = self._rows(pool, tables.rows.unplaced)
        if rng.random() < 0.5:
            avoided = rng.choice([-1, *pool.ranking.seats.tolist()])
            calls, _ = kernels.cover(tables.bound, pool.bound, waiting, len(waiting), avoided, self.now)
        else:
            calls, _ = kernels.fill(tables.bound, pool.bound, waiting, 10, rng.uniform(0.5, 2), self.now)
        for place, items in calls:
            self._send(pool, place, rng.choice([SUMS, SUMS, BOTH]), items)
        queued = self._rows(pool, tables.rows.queued)
        for place, items in kernels.deal(tables.bound, pool.bound, queued, rng.choice([0, 0.3]), self.now):
            self._send(pool, place, PROOFS, items)
        for _ in range(rng.randint(0, len(self.owed))):
            self._answer(*self.owed.pop(rng.randrange(len(self.owed))))
        self._scan(pool)

    def _scan(self, pool):
        rng, bound, kernels = self.rng, self.tables.bound, self.kernels
        kernels.soonest_prover(bound, pool.bound, rng.randrange(pool.layer.slice_count), 3, -1, self.now)
        kernels.find_waiting(bound, rng.choice(list(Wait)), rng.choice([2, 1000]))
        kernels.take_overdue(bound, self.now)
        kernels.judge_sums(bound)
        for head, count in kernels.take_checked(bound):
            kernels.take_parts(bound, head, count)

    def _pool(self, number):
        rng, seats = self.rng, self.tables.seats
        slices, each = rng.choice([(1, 64), (4, 16), (16, 4), (300, 1)])
        rules = Rules(most_passed_over=rng.choice([2, 32]), deadline_stretch=rng.choice([1.0, 1.3]))
        pool = make_pool(self.tables, number, slices, each, rng.choice([1, 2, 8, 8, 9, 64]), rules)
        pool.layer.max_pieces = max(pool.layer.top_k, rng.choice([1, 20, 256]))
        for _ in range(rng.choice([0, 1, 5, 25, 25])):
            share, surely = rng.choice([0, 0.3, 0.6, 1]), rng.randrange(slices)
            self._set_pace(seat := seats.claim())
            pool.add(Member(seat, (at == surely or rng.random() < share for at in range(slices))))
        pool.arrange(self.now)
        return pool

    def _set_pace(self, seat):
        rng, seats = self.rng, self.tables.seats
        seats.next_door[seat], seats.slack[seat] = rng.random() < 0.1, rng.random()
        seats.trip_s[seat] = seats.quickest_s[seat] = rng.choice([0.01, rng.uniform(0.001, 0.1)])
        for estimates in seats.sum_s, seats.proof_s, seats.expert_s:
            estimates[seat] = rng.choice([1e-4, 10 ** rng.uniform(-5, -2)])
        seats.handicap_s[seat] = rng.choice([0, 0, 0, 0, 2, np.inf])

    def _rows(self, pool, masks):
        return np.flatnonzero((self.tables.rows.pool == pool.number) & (masks != 0))[-40:].copy()

    def _load(self, pool, count):
        rng, layer, head = self.rng, pool.layer, self.tables.rows.claim(count)
        data = b"".join(make_row(rng.sample(range(layer.experts), layer.top_k)) for _ in range(count))
        bundle, order = (head, count) if rng.random() < 0.9 else None, self.now + rng.randrange(2)
        self.kernels.load(self.tables.bound, pool.bound, head, data, order, bundle, rng.random() < 0.5)
        if rng.random() < 0.1:
            self.kernels.move_rows(self.tables.bound, head, count, Move.SPARED)

    def _send(self, pool, place, wants, items):
        call, seat, is_reply = (
            self.tables.calls.claim(),
            pool.ranking.seats.item(place),
            self.rng.random() < 0.3,
        )
        self.kernels.write_call(self.tables.bound, pool.bound, call, seat, wants, items, is_reply, self.now)
        self.kernels.note_sent(self.tables.bound, call, items, b"run", 0, self.now)
        self.owed.append((call, wants, items))

    def _answer(self, call, wants, items):
        rng, tables, each = self.rng, self.tables, np.frombuffer(items, ITEM)
        if rng.random() < 0.2:  # It is passed on, and may still be answered.
            self.kernels.move(tables.bound, items, Move.PROOF_LOST if wants == PROOFS else Move.SUM_LOST)
        self.kernels.note_answer(tables.bound, call, rng.choice([0.0, 0.01]), self.now)
        if wants & PROOFS:
            terms = [rng.getrandbits(60) for _ in range(np.bitwise_count(each["picks"]).sum())]
            self.kernels.note_proofs(tables.bound, items, terms)
        if wants & SUMS:
            first, parts = (
                tables.sums.claim(len(each)),
                [(rng.randbytes(4), rng.getrandbits(60)) for _ in each],
            )
            self.kernels.note_sums(tables.bound, call, first, items, parts, rng.random() < 0.9)
        tables.calls.taken[call] = False
