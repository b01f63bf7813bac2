"""Makes a version's arena. It is sparse, but a limit on addresses or on a file's size counts all of it."""

import contextlib
import logging
import os
from collections.abc import Iterator
from typing import NamedTuple

from shoal.model.format import Architecture
from shoal.model.trunk.arena import SLOTS, Arena
from shoal.model.trunk.client import pages_in
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.system.memory_files import memory_file

log = logging.getLogger(__name__)

ADDRESS_SHARE = 1 / 3  # Of those that are left. The rest is for later versions, and for threads.
LEAST_SLOTS = 128  # More than any pass needs.


class Size(NamedTuple):
    pages: int
    slots: int


def fitting_size(shape: Architecture, kv_bytes: int, room_bytes: float) -> Size:
    """Each slot brings a spare page, so slots go first. Raises MemoryError if no chat would fit."""
    kv_pages = wanted = pages_in(shape, kv_bytes) - SLOTS - 1
    slots = SLOTS
    while (size_bytes := Arena.size_bytes(shape, kv_pages + slots + 1, slots)) > room_bytes:
        if slots > max(LEAST_SLOTS, kv_pages // 2):
            slots //= 2
        elif kv_pages > 1:
            kv_pages = kv_pages * 7 // 8
        else:
            raise MemoryError(
                f"`ulimit -v`, `-d` or `-f` leaves an engine {max(room_bytes, 0) / 1e6:,.0f} MB"
                f" for its rows and KV cache, and it needs {size_bytes / 1e6:,.0f}"
            )
    if kv_pages < wanted:
        log.warning("`ulimit -v`, `-d` or `-f` leaves its KV cache only %d tokens", kv_pages * PAGE_TOKENS)
    return Size(kv_pages + slots + 1, slots)


@contextlib.contextmanager
def arena_in_file(shape: Architecture, size: Size) -> Iterator[tuple[Arena, int]]:
    """With the file's descriptor. The arena outlasts that."""
    file = memory_file("shoal-arena")
    try:
        os.ftruncate(file, Arena.size_bytes(shape, *size))
        yield Arena(shape, size.pages, file, size.slots), file
    finally:
        os.close(file)
