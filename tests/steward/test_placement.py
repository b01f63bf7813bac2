from collections import Counter

from hypothesis import example, given, settings
from hypothesis import strategies as st

from shoal.steward.placement import rebalance, repair, resize
from shoal.wire.cluster_map import Cell, Process

MAX_STEPS = 30
process_counts = st.lists(st.integers(0, 5), min_size=4, max_size=4).filter(any)
seeded = settings(derandomize=True, deadline=None, max_examples=300)


def dispatchers(*counts):
    return [Process(f"c{c}/d{d}", f"c{c}", "", 0) for c, count in enumerate(counts) for d in range(count)]


def home(name):
    return name.partition("/")[0]


def fresh(layers, processes):
    return repair(resize([], layers, 1), processes)


def assert_even(cells, processes):
    primaries = Counter(cell.dispatchers[0] for cell in cells)
    loads = [primaries[process.name] for process in processes]
    assert max(loads) - min(loads) <= 1
    homes = {process.coordinator for process in processes}
    for cell in cells:
        assert len({home(name) for name in cell.dispatchers}) == len(cell.dispatchers) == min(2, len(homes))
    for dead in homes if len(homes) > 1 else ():
        successors = Counter(cell.dispatchers[1] for cell in cells if home(cell.dispatchers[0]) == dead)
        inherited = [successors[process.name] for process in processes if process.coordinator != dead]
        assert max(inherited) - min(inherited) <= 1


@seeded
@given(st.integers(1, 60), process_counts)
def test_a_first_layout_is_even_at_once_whatever_the_order(layers, counts):
    processes = dispatchers(*counts)
    cells = fresh(layers, processes)
    assert_even(cells, processes)
    assert fresh(layers, processes[::-1]) == cells
    assert repair(cells, processes) == cells
    assert [cell.dispatchers[0] for cell in rebalance(cells, processes)] == [
        cell.dispatchers[0] for cell in cells
    ]


@seeded
@given(st.integers(1, 60), process_counts, process_counts)
@example(12, [4, 4, 4, 0], [4, 4, 0, 0])
@example(12, [1, 0, 0, 0], [4, 0, 0, 0])
def test_any_change_ends_even_and_the_primary_is_never_a_stranger(layers, before, after):
    processes = dispatchers(*after)
    names = {process.name for process in processes}
    cells, step = fresh(layers, dispatchers(*before)), repair
    for _ in range(MAX_STEPS):
        moved = step(cells, processes)
        for old, new in zip(cells, moved, strict=True):
            if names & set(old.dispatchers):
                assert new.dispatchers[0] in old.dispatchers
        if moved == cells and step is rebalance:
            break
        cells, step = moved, rebalance
    assert rebalance(cells, processes) == cells
    assert_even(cells, processes)


def test_a_lost_coordinator_moves_only_its_own_duties():
    cells = fresh(12, dispatchers(2, 2, 2))
    for old, new in zip(cells, repair(cells, dispatchers(2, 2)), strict=True):
        survivors = tuple(name for name in old.dispatchers if home(name) != "c2")
        assert new.dispatchers[: len(survivors)] == survivors


def test_a_deeper_model_keeps_the_cells_that_exist():
    cells = fresh(2, dispatchers(1, 1))
    assert resize(cells, 3, 1) == [*cells, Cell(2, ())]
    drafting = repair(resize(cells, 2, 1, draft_layers=1), [])
    assert [cell.only_drafts for cell in drafting] == [False, False, True]
    assert not resize(drafting, 3, 1)[2].only_drafts
    assert resize(cells, 1, 2) == [cells[0], Cell(0, ())]


def test_with_twice_as_many_dispatchers_as_cells_every_standby_is_idle():
    for layers, counts in (6, [4] * 3), (3, [2] * 3), (60, [8] * 15):
        cells = fresh(layers, dispatchers(*counts))
        assert len({name for cell in cells for name in cell.dispatchers}) == 2 * layers
