from hypothesis import given
from hypothesis import strategies as st

from shoal.ledger import intervals

numbers = st.frozensets(st.integers(0, 40))


def edges_of(members):
    return [number for number in range(60) if (number in members) != (number - 1 in members)]


@given(numbers, st.integers(0, 40), st.integers(1, 15))
def test_adding_and_removing_match_sets(members, start, length):
    added, removed, span = edges_of(members), edges_of(members), set(range(start, start + length))
    intervals.add(added, start, start + length)
    intervals.remove(removed, start, start + length)
    assert (added, removed) == (edges_of(members | span), edges_of(members - span))


@given(numbers.filter(bool), numbers)
def test_size_beyond_matches_sets_and_changes_nothing(members, known):
    edges = edges_of(members)
    assert intervals.size_beyond(edges, edges_of(known)) == len(members - known)
    assert edges == edges_of(members)
