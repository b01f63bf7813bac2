"""All that passes between an engine and a trunk: an arena of rows and pages, and orders that point into it.

A slot is one row of one pass, through all layers. An order takes a pass's rows through one stage.
"""

import math
import mmap
import struct
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.kv_cache import PAGE_TOKENS, kv_bytes_per_token
from shoal.model.trunk.spec import routed_type

SLOTS, LOGITS_ROWS = 1 << 15, 1 << 10  # Memory is taken only as it is first used.
NO_PAGE = -1  # It ends a table of pages. Backends refuse an order that reaches it.

# The stages that are no layer. A layer's stage is its number.
STAGES_AT_END = 4
FOLLOW_ITSELF, DRAFT_HEAD, FOLLOW_MODEL, HEAD = range(-STAGES_AT_END, 0)

_NO_RESERVE = 0x4000 if sys.platform == "linux" else 0  # Python names it only from 3.13 on.


class Order(NamedTuple):
    """What each stage reads and writes, at its slots:

    Layer 0        `tokens`                              -> the state, `routed`, KV
    Other layers   the state, `expert_output`            -> the same
    HEAD           the state, `expert_output`            -> `logits`
    FOLLOW_MODEL   the state, `expert_output`, `tokens`  -> the last row's `hidden` and `routed`, KV
    DRAFT_HEAD     `hidden`, `expert_output`             -> `logits`
    FOLLOW_ITSELF  `hidden`, `expert_output`, `tokens`   -> `hidden`, `routed`, KV

    The last three are the multi-token module's, and their tokens are those that follow the rows.
    A backend keeps the state where it likes, under the slots' numbers.
    """

    arena: int
    stage: int
    first: int  # The pass's first slot. Its row of `tables` lists its pages.
    slot: int
    rows: int
    position: int  # Of the first of those.
    logits: int  # The first row of `logits` that a head fills.
    urgency: int  # 0 for a reply. Prompts have more, as in shares.py.


ARENA, STAGE, FIRST, SLOT, ROWS, POSITION, LOGITS, URGENCY, FIELDS = range(9)
ORDER = struct.Struct(f"={FIELDS}i")


def each_order(orders: bytes) -> Iterator[Order]:
    return map(Order._make, ORDER.iter_unpack(orders))


def as_table(orders: bytes) -> NDArray[np.int32]:
    return np.frombuffer(orders, np.int32).reshape(-1, FIELDS)


class Arena:
    """One engine's, for one version. With a file, another process can map it too."""

    def __init__(self, shape: Architecture, pages: int, file: int = -1, slots: int = SLOTS) -> None:
        parts = _parts(shape, pages, slots)
        self._starts = starts = _starts(parts)
        self._is_file = file >= 0
        flags = mmap.MAP_SHARED if self._is_file else mmap.MAP_PRIVATE | _NO_RESERVE
        self._memory = mmap.mmap(file, starts[-1], flags)
        if sys.platform == "linux":  # A core dump would take memory for every page of a file.
            self._memory.madvise(mmap.MADV_DONTDUMP)
        arrays: list[NDArray[Any]] = [
            np.ndarray(size, kind, self._memory, start)
            for (kind, *size), start in zip(parts, starts)  # noqa: B905
        ]
        self.tokens: NDArray[np.int32] = arrays[0]
        self.tables: NDArray[np.int32] = arrays[1]
        self.hidden: Floats = arrays[2]
        self.expert_output: NDArray[np.uint8] = arrays[3]
        self.routed: NDArray[np.uint8] = arrays[4]
        self.logits: Floats = arrays[5]
        # A page's is new whenever the engine has written it, and negative if the page has nothing to keep.
        self.stamps: NDArray[np.int64] = arrays[6]
        self.pages: NDArray[np.uint8] = arrays[7]

    @staticmethod
    def size_bytes(shape: Architecture, pages: int, slots: int) -> int:
        return _starts(_parts(shape, pages, slots))[-1]

    def discard(self, page: int) -> None:
        """Gives its memory back to the system."""
        size = self.pages.shape[1]
        start = self._starts[-2] + page * size
        first, end = start + -start % mmap.PAGESIZE, start + size - (start + size) % mmap.PAGESIZE
        if first < end:
            is_removable = self._is_file and sys.platform == "linux"
            self._memory.madvise(mmap.MADV_REMOVE if is_removable else mmap.MADV_DONTNEED, first, end - first)


def _parts(shape: Architecture, pages: int, slots: int) -> list[tuple[Any, ...]]:
    return [
        ("i4", slots),
        ("i4", slots, -(-shape.context // PAGE_TOKENS)),
        ("f4", slots, shape.state_width),
        ("u1", slots, 4 * shape.hidden),
        ("u1", slots, routed_type(shape).itemsize),
        ("f4", LOGITS_ROWS, shape.vocab),
        ("i8", pages),
        ("u1", pages, PAGE_TOKENS * kv_bytes_per_token(shape)),
    ]


def _starts(parts: list[tuple[Any, ...]]) -> list[int]:
    """With the end of the last."""
    sizes = [np.dtype(kind).itemsize * math.prod(size) for kind, *size in parts]
    starts: list[int] = np.cumsum([0, *(size + -size % mmap.PAGESIZE for size in sizes)]).tolist()
    return starts
