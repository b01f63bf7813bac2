"""An engine's side of one version's trunk. It owns the arena, and hands out its slots and pages."""

import itertools
from array import array
from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.model.format import Architecture, Model
from shoal.model.trunk.arena import LOGITS_ROWS, NO_PAGE, SLOTS, Arena
from shoal.model.trunk.backend import Backend, on_cpu
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache, kv_bytes_per_token

SPARE_BYTES = 16 << 20  # Of free pages, which keep their memory.
MOST_KV_BYTES = 1 << 42
REPLIES_SHARE = 1 / 4  # Of the slots, which prompts can't take.


def pages_in(shape: Architecture, kv_bytes: int) -> int:
    """An arena's. Beyond the budget, each abandoned row may hold one, and a copy is made before its room."""
    return min(kv_bytes, MOST_KV_BYTES) // (PAGE_TOKENS * kv_bytes_per_token(shape)) + SLOTS + 1


class Places:
    """Hands out runs of neighbouring places. It takes the lowest, so that little memory is ever touched."""

    def __init__(self, count: int) -> None:
        self._is_taken, self._reserved = bytearray(count), int(count * REPLIES_SHARE)

    @property
    def taken(self) -> int:
        return self._is_taken.count(1)

    def take(self, count: int, is_reply: bool) -> int:
        """The first of them, or -1."""
        first = self._is_taken.find(bytes(count), 0 if is_reply else self._reserved)
        if first >= 0:
            self._is_taken[first : first + count] = b"\1" * count
        return first

    def give_back(self, first: int, count: int) -> None:
        self._is_taken[first : first + count] = bytes(count)


class PagePool:
    """A page is not cleared, since what lies beyond a position changes no bit."""

    def __init__(self, arena: Arena) -> None:
        self.users: dict[int, int] = {}  # By page.
        self._arena, self._stamps, self._unused = arena, itertools.count(1), itertools.count()
        self._spare, self._discarded = deque[int](), list[int]()
        self._most_spare = SPARE_BYTES // arena.pages.shape[1]

    def take(self) -> int:
        free = self._spare or self._discarded
        page = free.pop() if free else next(self._unused)
        self._arena.stamps[page], self.users[page] = -next(self._stamps), 1
        return page

    def copy(self, page: int) -> int:
        copy = self.take()
        self._arena.pages[copy] = self._arena.pages[page]
        self.stamp([copy])
        return copy

    def stamp(self, pages: Iterable[int]) -> None:
        for page in pages:
            self._arena.stamps[page] = next(self._stamps)

    def hold(self, pages: Iterable[int]) -> None:
        for page in pages:
            self.users[page] += 1

    def let_go(self, pages: Iterable[int]) -> None:
        for page in pages:
            self.users[page] -= 1
            if not self.users[page]:
                del self.users[page]
                self._spare.append(page)
        while len(self._spare) > self._most_spare:
            self._discarded.append(page := self._spare.popleft())
            self._arena.discard(page)


class PooledCache(KVCache):
    """Its pages are numbers in a pool."""

    __slots__ = ("_memory", "_pool")

    def __init__(self, shape: Architecture, arena: Arena, pool: PagePool) -> None:
        super().__init__(shape)
        self.pages: array[int] = array("i")  # type: ignore[assignment]
        self._memory, self._pool = arena.pages, pool

    def load(self, start: int, data: bytes | memoryview) -> None:
        super().load(start, data)
        end = start + len(data) // kv_bytes_per_token(self._shape)
        self._pool.stamp(self.pages[start // PAGE_TOKENS : -(-end // PAGE_TOKENS)])

    def _bytes_of(self, page: Any) -> NDArray[np.uint8]:
        memory: NDArray[np.uint8] = self._memory[page]
        return memory


class TrunkClient:
    def __init__(
        self,
        shape: Architecture,
        arena: Arena,
        number: int = 0,
        backend: Backend | None = None,
        most_pages: int | None = None,
        kv_bytes: int = 0,
    ) -> None:
        """Without a backend, its orders go to the trunk's process. Running chats may have `most_pages`.

        If the arena is too small for the engine's `kv_bytes`, each page counts for as much more of those.
        """
        self.arena, self.number, self.backend, self.most_pages = arena, number, backend, most_pages
        self.multi_token = bool(shape.draft_layers)
        self.kv_bytes_per_token = kv_bytes_per_token(shape)
        slots = len(arena.tokens)
        share_bytes = kv_bytes and kv_bytes // (len(arena.pages) - slots) + 1
        self.page_bytes = max(PAGE_TOKENS * self.kv_bytes_per_token, share_bytes)
        self.pool, self.slots, self.logits_rows = PagePool(arena), Places(slots), Places(LOGITS_ROWS)
        self.open: dict[int, Any] = {}  # The passes that have an order out, by their first slots.
        # Slices of these are much quicker than NumPy's.
        self.tokens, self.tables = arena.tokens.data, arena.tables.reshape(-1).data
        self.expert_output, self.routed = arena.expert_output.reshape(-1).data, arena.routed.reshape(-1).data
        self.table_pages = arena.tables.shape[1]
        self.output_bytes, self.routed_bytes = arena.expert_output.shape[1], arena.routed.shape[1]
        self._shape = shape
        if backend:
            backend.attach(number, arena)

    def list_pages(self, slot: int, pages: "array[int]") -> None:
        """For the pass that begins at this slot. The rest of its table may name other chats' pages."""
        at = slot * self.table_pages
        self.tables[at : at + len(pages)] = pages
        if len(pages) < self.table_pages:
            self.tables[at + len(pages)] = NO_PAGE

    def new_cache(self) -> PooledCache:
        return PooledCache(self._shape, self.arena, self.pool)


def own_trunk(model: Model, threads: int = 1, kv_bytes: int = 1 << 32) -> TrunkClient:
    """One that runs in this process."""
    shape, backend = model.manifest.architecture, on_cpu(Trunk(model, threads), threads)
    return TrunkClient(shape, Arena(shape, pages_in(shape, kv_bytes)), backend=backend)
