"""Slices in memory alone. Each is downloaded to where it will be used, so none is ever there twice."""

import asyncio
import hashlib
import logging
import mmap
from collections.abc import Callable, Set

import aiohttp

from shoal.errors import BadInput
from shoal.model.experts.slices import Slice, view_tensors
from shoal.wire.messages import Offer
from shoal.worker.downlink import Downlink
from shoal.worker.transfer import Pace, first_byte, transfer

log = logging.getLogger(__name__)


class MemoryCache:
    def __init__(self, session: aiohttp.ClientSession, downlink: Downlink | None) -> None:
        self.slices: dict[str, Slice] = {}
        self._session, self._downlink, self._pace = session, downlink, Pace()
        self._contents: dict[str, mmap.mmap] = {}  # What each slice is a view of.
        self._unfinished: dict[Offer, mmap.mmap] = {}  # At most one, filled up to its position.

    def size_bytes(self, slice_hash: str) -> int:
        return len(self._contents[slice_hash])

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash], self._contents[slice_hash]

    def release(self, sparing: Set[str]) -> None:
        """Gives the memory back, whoever still refers to this slice cache."""
        for slice_hash in self.slices.keys() - sparing:
            self.remove(slice_hash)
        self._unfinished.clear()

    async def recheck(self) -> None:
        for slice_hash in list(self.slices):
            if await _hash(self._contents[slice_hash]) != slice_hash:
                log.warning("Dropped slice %s, which does not match its hash", slice_hash[:12])
                self.remove(slice_hash)

    async def ask_for(self, offer: Offer, origin: str) -> None:
        await first_byte(self._session, f"{origin}/{offer.hash}", offer.size_bytes)

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        if offer not in self._unfinished:
            self._unfinished = {offer: mmap.mmap(-1, offer.size_bytes)}
        data = self._unfinished[offer]

        def write(offset: int, chunk: bytes) -> None:
            data.seek(offset)
            data.write(chunk)
            on_progress(data.tell())

        on_progress(data.tell())
        if wanted := range(data.tell(), offer.size_bytes):
            await transfer(self._session, self._downlink, f"{origin}/{offer.hash}", wanted, write, self._pace)
        digest = await _hash(data)
        self._unfinished = {}
        if digest != offer.hash:
            raise BadInput(f"slice {offer.hash[:12]} does not match its hash")
        self.slices[offer.hash], self._contents[offer.hash] = Slice(view_tensors(data)), data


async def _hash(data: mmap.mmap) -> str:
    return (await asyncio.to_thread(hashlib.sha256, data)).hexdigest()
