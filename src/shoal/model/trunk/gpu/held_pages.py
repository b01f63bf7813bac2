"""Which pages a GPU has copies of. The host's are the true ones, so any may be dropped between batches."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.trunk.arena import NO_PAGE, Arena, Order
from shoal.model.trunk.kv_cache import PAGE_TOKENS

SPARE_PLACE = 0  # For the rows that fill up a batch.


class Upload(NamedTuple):
    arena: int
    page: int
    place: int


class HeldPages:
    """A copy is good while its page has the same stamp. The one that was used longest ago makes room."""

    def __init__(self, capacity: int) -> None:
        self.capacity, self._looks = capacity, 0
        self._stamps, self._owners, self._used_at = np.zeros((3, capacity + 1), np.int64)  # By place.
        self._used_at[SPARE_PLACE] = np.iinfo(np.int64).max
        self._arenas: dict[int, tuple[Arena, NDArray[np.intp]]] = {}  # With where each page was last put.

    def attach(self, number: int, arena: Arena) -> None:
        self._arenas[number] = arena, np.zeros(len(arena.stamps), np.intp)

    def detach(self, number: int) -> None:
        del self._arenas[number]

    def find(self, orders: Sequence[Order]) -> tuple[NDArray[np.intp], list[Upload]]:
        """The places of the pages that each order sees, joined, and the copies that must first be made."""
        pages, stamps, guesses = [], [], []
        for order in orders:
            arena, last_places = self._arenas[order.arena]
            pages.append(own := arena.tables[order.first, : pages_seen(order)])
            stamps.append(arena.stamps.take(own))
            guesses.append(last_places.take(own))
        owners = np.repeat([order.arena for order in orders], list(map(len, pages)))
        numbers = np.concatenate(pages)
        if numbers.min() == NO_PAGE:
            raise BadInput("an order's rows must fit its chat's pages")
        wanted, places = np.concatenate(stamps), np.concatenate(guesses)
        is_held = (self._stamps[places] == wanted) & (self._owners[places] == owners)
        self._looks += 1
        self._used_at[places[is_held]] = self._looks
        uploads: dict[tuple[int, int], int] = {}
        if not is_held.all():
            for at in np.flatnonzero(~is_held):
                if (page := (int(owners[at]), int(numbers[at]))) not in uploads:
                    uploads[page] = self._put(*page, wanted[at])
                places[at] = uploads[page]
        return places, [Upload(*page, place) for page, place in uploads.items()]

    def _put(self, number: int, page: int, stamp: int) -> int:
        place = int(self._used_at.argmin())
        self._stamps[place], self._owners[place], self._used_at[place] = stamp, number, self._looks
        self._arenas[number][1][page] = place
        return place


def pages_seen(order: Order) -> int:
    return (order.position + order.rows - 1) // PAGE_TOKENS + 1
