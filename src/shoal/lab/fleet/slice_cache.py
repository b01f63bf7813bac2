"""An emulated device's cache of slices."""

import math
from collections.abc import Callable
from time import monotonic

from shoal.lab.fleet.records import DownloadRecord
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.fleet.world import World
from shoal.model.experts.expert import Slice
from shoal.wire.messages import Offer

Place = tuple[int, int]  # A slice's layer and first expert, the same in every version.


def place_of(held: Slice) -> Place:
    return held.layer, held.first_expert


class EmulatedCache:
    def __init__(
        self, world: World, timeline: Timeline, is_away: Callable[[], bool], on_change: Callable[[], None]
    ) -> None:
        self.slices: dict[str, Slice] = {}
        self.faked: dict[str, Slice] = {}  # For a slice that the device only says it has: what it uses.
        self._world, self._timeline, self._is_away, self._on_change = world, timeline, is_away, on_change
        self._sizes: dict[str, int] = {}
        self._old_weights: dict[Place, Slice] = {}
        self._dropped: set[str] = set()  # Removed, with nothing downloaded in their place yet.
        self._deleted: str | None = None  # Since the last download began.
        self._partial: str | None = None
        self._partial_bytes = 0.0

    def size_bytes(self, slice_hash: str) -> int:
        return self._sizes[slice_hash]

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash], self._sizes[slice_hash]
        self.faked.pop(slice_hash, None)
        self._dropped.add(slice_hash)
        self._deleted = slice_hash
        self._on_change()

    async def recheck(self) -> None:
        """Its files are never damaged."""

    def wipe(self) -> None:
        for kept in (self.slices, self.faked, self._sizes, self._old_weights, self._dropped):
            kept.clear()
        self._partial, self._partial_bytes = None, 0.0

    def keep_old_weights(self) -> None:
        self._old_weights = {place_of(held): held for held in self.slices.values()} | self._old_weights

    async def ask_for(self, offer: Offer, origin: str) -> None:
        self._world.origin.check()

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        self._world.origin.check()
        genuine = await self._world.library.get(offer.hash, origin)
        old = self._old_weights.get(place_of(genuine), genuine)
        if old is genuine:
            await self._download(offer, on_progress)
        else:
            self.faked[offer.hash] = old
        self.slices[offer.hash], self._sizes[offer.hash] = genuine, offer.size_bytes
        self._dropped.clear()
        self._on_change()

    async def _download(self, offer: Offer, on_progress: Callable[[int], None]) -> None:
        def on_bytes(full_bytes: float) -> bool:
            self._partial_bytes += full_bytes / self._world.scale.full_per_toy_byte
            on_progress(min(int(self._partial_bytes), offer.size_bytes))
            return self._partial_bytes >= offer.size_bytes

        resumed = offer.hash == self._partial
        if not resumed:
            self._partial, self._partial_bytes = offer.hash, 0.0
        cached = offer.hash in self.slices or offer.hash in self._dropped
        download = DownloadRecord(monotonic(), math.inf, resumed, cached and not resumed, offer.hash)
        download.replaced, self._deleted = self._deleted, None
        self._world.tally.downloads.append(download)
        try:
            await self._world.origin.transfer(self._timeline, self._is_away, on_bytes)
        finally:
            download.end_s = monotonic()
        self._partial, download.whole = None, True
