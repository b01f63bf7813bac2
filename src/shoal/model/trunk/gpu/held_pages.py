"""Which pages a GPU has copies of. The host's are the true ones, so any may be dropped between batches."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.trunk.arena import ARENA, FIRST, NO_PAGE, POSITION, Arena
from shoal.model.trunk.gpu.parts import Numbers, Parts
from shoal.model.trunk.kv_cache import PAGE_TOKENS

SPARE_PLACE = 0  # For the rows that fill up a batch.


class Upload(NamedTuple):
    arena: int
    page: int
    place: int


class Seen(NamedTuple):
    """The pages that a batch's rows see, joined. Each row's end with its own."""

    pages: Numbers
    places: Numbers
    starts: Numbers  # Of each row's,
    ends: Numbers
    uploads: list[Upload]  # The copies that must first be made.


class HeldPages:
    """A copy is good while its page has the same stamp. The one that was used longest ago makes room."""

    def __init__(self, capacity: int) -> None:
        self.capacity, self._looks, self._table_pages = capacity, 0, 0
        self._stamps, self._owners, self._used_at = np.zeros((3, capacity + 1), np.int64)  # By place.
        self._used_at[SPARE_PLACE] = np.iinfo(np.int64).max
        self._tables, self._true_stamps, self._last_places = self._parts = Parts(), Parts(), Parts()

    def attach(self, number: int, arena: Arena) -> None:
        arrays: list[NDArray[np.integer]] = [
            arena.tables,
            arena.stamps,
            np.zeros(len(arena.stamps), np.int64),
        ]
        self._table_pages = arena.tables.shape[1]
        for parts, array in zip(self._parts, arrays, strict=True):
            parts.views[number] = array.data

    def detach(self, number: int) -> None:
        for parts in self._parts:
            del parts.views[number]

    def find(self, rows: Numbers) -> Seen:
        """`rows` has an order for each."""
        counts = rows[:, POSITION] // PAGE_TOKENS + 1
        ends = counts.cumsum()
        starts, owners = ends - counts, rows[:, ARENA].repeat(counts)
        entries = (rows[:, FIRST] * self._table_pages - starts).repeat(counts) + np.arange(len(owners))
        pages = self._tables.read(np.int32, owners, entries)
        if pages.min() == NO_PAGE:
            raise BadInput("an order's rows must fit its chat's pages")
        wanted = self._true_stamps.read(np.int64, owners, pages)
        places = self._last_places.read(np.int64, owners, pages)
        is_held = (self._stamps[places] == wanted) & (self._owners[places] == owners)
        self._looks += 1
        self._used_at[places[is_held]] = self._looks
        uploads: dict[tuple[int, int], int] = {}
        for at in (~is_held).nonzero()[0].tolist():
            if (page := (owners.item(at), pages.item(at))) not in uploads:
                uploads[page] = self._put(*page, wanted[at])
            places[at] = uploads[page]
        return Seen(pages, places, starts, ends, [Upload(*page, place) for page, place in uploads.items()])

    def _put(self, number: int, page: int, stamp: int) -> int:
        place = int(self._used_at.argmin())
        self._stamps[place], self._owners[place], self._used_at[place] = stamp, number, self._looks
        self._last_places.views[number][page] = place
        return place
