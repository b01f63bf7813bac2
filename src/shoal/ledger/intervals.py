"""Sets of piece numbers, as sorted edges: [0, 5, 8, 9] holds 0 to 4, and 8."""

from bisect import bisect_left, bisect_right

Edges = list[int]


def add(edges: Edges, start: int, end: int) -> None:
    # An odd position lies inside an interval, whose own edge then serves.
    low, high = bisect_left(edges, start), bisect_right(edges, end)
    edges[low:high] = (start, end)[low & 1 : 2 - (high & 1)]


def remove(edges: Edges, start: int, end: int) -> None:
    low, high = bisect_left(edges, start), bisect_right(edges, end)
    edges[low:high] = (start, end)[1 - (low & 1) : 1 + (high & 1)]


def add_all(edges: Edges, others: Edges) -> None:
    for index in range(0, len(others), 2):
        add(edges, others[index], others[index + 1])


def remove_all(edges: Edges, others: Edges) -> None:
    if edges == others:
        edges.clear()
    elif others:
        # Working backwards on the part in reach, each removal has few edges behind it to move.
        reach = (bisect_right(edges, others[-1]) + 1) & ~1
        part = edges[:reach]
        for index in range(len(others) - 2, -1, -2):
            remove(part, others[index], others[index + 1])
        edges[:reach] = part


def size(edges: Edges) -> int:
    return sum(edges[1::2]) - sum(edges[::2])


def size_beyond(edges: Edges, known: Edges) -> int:
    """How many of the numbers in `edges` are not in `known`."""
    if known and edges[0] < known[-1]:
        edges = edges.copy()
        remove_all(edges, known[bisect_right(known, edges[0]) & ~1 :])
    return size(edges)
