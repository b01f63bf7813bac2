"""Each kernel gives what its plain twin gives, and leaves every array as its twin does."""

import random
from collections import Counter
from typing import Any, NamedTuple

import numpy as np
import pytest

from shoal.dispatch import _kernels
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables
from tests.dispatch import twins
from tests.dispatch.made_up import Member, Traffic, make_pool, make_row
from tests.promises.simulation import ShapesSimulation, Simulation

BINDERS = {name for name in vars(_kernels) if name.startswith("bind_")}
KERNELS = {name for name in vars(_kernels) if not name.startswith("_")} - BINDERS


class Bound(NamedTuple):
    native: Any
    plain: Any

    def arrays(self):
        plain = self.plain
        owners = [plain.seats, plain.calls, plain.rows, plain.sums] if isinstance(plain, Tables) else [plain]
        return {
            (type(owner).__name__, name): array
            for owner in owners
            for name, array in vars(owner).items()
            if isinstance(array, np.ndarray)
        }


@pytest.fixture
def compared(monkeypatch):
    """From now on, each call of a kernel is held against its twin. Counts those that changed something."""
    counts = Counter()

    def binder(native, twin):
        return lambda *owners: Bound(native(*owners), twin(*owners))

    def kernel(native, twin):
        def both(*arguments):
            bound = [each for each in arguments if isinstance(each, Bound)]
            arrays = {name: array for each in bound for name, array in each.arrays().items()}
            before = {name: array.copy() for name, array in arrays.items()}
            expected = twin(*(each.plain if isinstance(each, Bound) else each for each in arguments))
            after = {name: array.copy() for name, array in arrays.items()}
            for name, array in arrays.items():
                array[:] = before[name]
            found = native(*(each.native if isinstance(each, Bound) else each for each in arguments))
            assert found == expected
            assert not [name for name, array in arrays.items() if array.tobytes() != after[name].tobytes()]
            counts[twin.__name__] += any(after[name].tobytes() != before[name].tobytes() for name in arrays)
            return found

        return both

    for name in BINDERS | KERNELS:
        wrap = binder if name in BINDERS else kernel
        monkeypatch.setattr(_kernels, name, wrap(getattr(_kernels, name), getattr(twins, name)))
    return counts


def test_on_random_tables(compared):
    for seed in range(60):
        traffic = Traffic(random.Random(seed))
        for _ in range(25):
            traffic.step()
    assert min(compared[name] for name in KERNELS) > 200


@pytest.mark.parametrize(("simulation", "seed"), [(Simulation, 2), (Simulation, 4), (ShapesSimulation, 3)])
def test_on_the_rigs_traffic_under_faults(compared, simulation, seed):
    simulation(seed).play()
    assert min(compared[name] for name in KERNELS) > 20


def test_on_the_rigs_traffic_where_few_proofs_are_dealt(compared):
    Simulation(1).play()
    assert min(compared[name] for name in KERNELS - {"deal"}) > 20 and compared["deal"]


def test_rows_of_an_unserved_slice_block_no_others_and_only_a_few_are_tried():
    tables, rules = Tables(), Rules()
    seats, pool = tables.seats, make_pool(tables, 1, 3, 1, 1, rules)
    for at in 1, 2:
        seat = seats.claim()
        seats.trip_s[seat] = seats.quickest_s[seat] = seats.proof_s[seat] = 0.01
        pool.add(Member(seat, (each == at for each in range(3))))
    seats.handicap_s[0] = np.inf
    pool.arrange(1.0)
    seats.handicap_s[0] = 0  # It is back, so a row of its slice is placed if it is tried.
    experts = [1, *[0] * rules.most_passed_over, 1, 2]
    head = tables.rows.claim(len(experts))
    _kernels.load(tables.bound, pool.bound, head, b"".join(make_row([each]) for each in experts), 1.0, True)
    rows = np.arange(head, head + len(experts))
    _kernels.cover(tables.bound, pool.bound, rows, len(rows), -1, 1.0)
    assert rows[tables.rows.unplaced[rows] == 0].tolist() == [rows[0], rows[-1]]
