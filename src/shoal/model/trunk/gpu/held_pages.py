"""Which pages a GPU has copies of. The host's are the true ones, so any may be dropped between batches."""

from collections import OrderedDict
from collections.abc import Mapping

from shoal.model.trunk.arena import Arena, Order
from shoal.model.trunk.kv_cache import PAGE_TOKENS

SPARE_PLACE = 0  # For the rows that fill up a batch.
_ARENA_BITS = 20


def page_keys(arenas: Mapping[int, Arena], order: Order) -> list[int]:
    """Names for the pages that the order sees. One changes whenever an engine writes its page."""
    arena = arenas[order.arena]
    pages = arena.tables[order.first, : -(-(order.position + order.rows) // PAGE_TOKENS)]
    keys: list[int] = (arena.stamps.take(pages) << _ARENA_BITS | order.arena % (1 << _ARENA_BITS)).tolist()
    return keys


class HeldPages:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self._places = OrderedDict[int, int]()  # By key. The least recently used is first.

    def find(self, key: int) -> tuple[int, bool]:
        """The page's place, and whether it must be copied there."""
        places = self._places
        if place := places.get(key):
            places.move_to_end(key)
            return place, False
        place = places[key] = len(places) + 1 if len(places) < self.capacity else places.popitem(False)[1]
        return place, True
