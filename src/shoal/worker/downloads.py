"""Brings the shelf in line with the assignment, one download at a time, within the budget."""

import asyncio
import logging
import random
from collections.abc import Callable, Sequence
from functools import partial

from shoal.errors import BadInput
from shoal.wire.messages import MAX_SLICES, Assignment, Holdings, Offer
from shoal.worker.host import NO_RESULT, CannotConnect, DiskFull, Host, compute
from shoal.worker.receipts import Receipt, Receipts, split_hashes

log = logging.getLogger(__name__)

RETRY_S = (1.0, 4.0)
PROGRESS_EVERY_S = 2.0


class Downloader:
    def __init__(
        self,
        host: Host,
        budget_bytes: int,
        rng: random.Random,
        receipts: Receipts,
        on_change: Callable[[], None],
        fronts: Callable[[], Sequence[str]] = tuple,
    ) -> None:
        self.loading: Offer | None = None
        self.loaded_bytes = 0
        self.trouble = ""
        self._host, self._budget_bytes, self._rng, self._on_change = host, budget_bytes, rng, on_change
        self._receipts, self._fronts = receipts, fronts
        self._wanted: dict[str, Offer] = {}
        self._origins: list[str] = []
        self._stirred = asyncio.Event()
        self._suspicious = False
        self._computing = 0  # Results for receipts whose slices are leaving.
        self._computed = asyncio.Event()
        self._fetching: asyncio.Task[None] | None = None

    def holdings(self) -> Holdings:
        loading = self.loading.hash if self.loading else None
        return Holdings(list(self._host.shelf.slices), loading, self.loaded_bytes)

    def follow(self, assignment: Assignment) -> None:
        self._wanted, self._origins = {}, assignment.origins
        free_bytes = self._budget_bytes
        for offer in assignment.slices:
            if (
                offer.size_bytes <= free_bytes
                and offer.hash not in self._wanted
                and len(self._wanted) < MAX_SLICES
            ):
                self._wanted[offer.hash] = offer
                free_bytes -= offer.size_bytes
        if self.loading and self.loading.hash not in self._wanted:
            self._interrupt()
        self._stirred.set()

    def suspect_damage(self) -> None:
        """A result was refused. If a slice is the cause, it is fetched again."""
        self._suspicious = True
        self._interrupt()
        self._stirred.set()

    async def run(self) -> None:
        while True:
            self._stirred.clear()
            if self._suspicious:
                self._suspicious = False
                await self._host.shelf.recheck()
                self._on_change()
            shelved = self._host.shelf.slices
            offer = next((offer for offer in self._wanted.values() if offer.hash not in shelved), None)
            if offer is None or not self._origins:
                await self._stirred.wait()
                continue
            self._make_room(offer.size_bytes)
            self.loading, self.loaded_bytes = offer, 0
            self._on_change()
            try:
                await self._download(offer)
            finally:
                self.loading, self.loaded_bytes = None, 0
            self._receipts.retry_stranded()
            self._on_change()

    def _interrupt(self) -> None:
        if self._fetching:
            self._fetching.cancel()

    def _spares(self) -> list[str]:
        """In the order in which they go."""
        spares = (slice_hash for slice_hash in self._host.shelf.slices if slice_hash not in self._wanted)
        return sorted(spares, key=self._receipts.needed_slices().__contains__)

    def _make_room(self, size_bytes: int) -> None:
        shelf = self._host.shelf
        used_bytes = sum(map(shelf.size_bytes, shelf.slices))
        for spare in self._spares():
            if used_bytes + size_bytes <= self._budget_bytes and len(shelf.slices) < MAX_SLICES:
                break
            used_bytes -= shelf.size_bytes(spare)
            self._evict(spare)

    def _evict(self, slice_hash: str) -> None:
        """Receipts that need the slice get their results. It leaves the memory when those are computed.

        Waiting for their fates could deadlock: a sum's fate awaits proofs, and those may await this download.
        """
        shelf = self._host.shelf
        for receipt in [each for each in self._receipts.all if not each.result]:
            if slice_hash in split_hashes(receipt.hashes) and (slices := receipt.slices_in(shelf.slices)):
                self._computing += 1
                compute(self._host, slices, receipt.work, partial(self._on_computed, receipt))
        shelf.remove(slice_hash)

    def _on_computed(self, receipt: Receipt, sums: bytes, proofs: bytes) -> None:
        if (sums, proofs) != NO_RESULT:
            self._receipts.keep_result(receipt, (sums, proofs), always=True)
        self._computing -= 1
        if not self._computing:
            self._receipts.retry_stranded()
            self._computed.set()

    async def _download(self, offer: Offer) -> None:
        """Returns when the slice is on the shelf, or the download is interrupted."""
        fetching = self._fetching = asyncio.create_task(self._fetch(offer))
        try:
            while True:
                tick = asyncio.create_task(self._host.sleep(PROGRESS_EVERY_S))
                await asyncio.wait((fetching, tick), return_when=asyncio.FIRST_COMPLETED)
                tick.cancel()
                if fetching.done():
                    return None if fetching.cancelled() else fetching.result()
                self._on_change()
        finally:
            fetching.cancel()
            await asyncio.wait((fetching,))

    async def _fetch(self, offer: Offer) -> None:
        def on_progress(loaded_bytes: int) -> None:
            self.loaded_bytes = loaded_bytes

        while True:
            while self._computing:
                self._computed.clear()
                await self._computed.wait()
            try:
                await self._fetch_by_any_way(offer, on_progress)
            except (OSError, BadInput) as error:
                if isinstance(error, DiskFull) and (spares := self._spares()):
                    self._evict(spares[0])
                    self._on_change()
                    continue
                self.trouble = f"a download failed and will be retried: {error}"
                log.info(self.trouble)
                await self._host.sleep(self._rng.uniform(*RETRY_S))
            else:
                self.trouble = ""
                return

    async def _fetch_by_any_way(self, offer: Offer, on_progress: Callable[[int], None]) -> None:
        try:
            await self._host.shelf.fetch(offer, self._rng.choice(self._origins), on_progress)
        except CannotConnect:
            if not self._fronts():
                raise
            # This network may let only a front's port out.
            await self._host.shelf.fetch(offer, f"{self._rng.choice(self._fronts())}/slices", on_progress)
