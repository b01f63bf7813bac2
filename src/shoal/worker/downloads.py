"""Brings the slice cache in line with the assignment, one download at a time, within the budget."""

import asyncio
import logging
import random
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from shoal.errors import BadInput
from shoal.wire.messages import MAX_SLICES, Assignment, Holdings, Offer
from shoal.worker.host import NO_RESULT, Broken, Crawling, DiskFull, HasFiles, Host, Silent, compute
from shoal.worker.receipts import MAX_RESULT_BYTES, Receipt, Receipts, split_hashes

log = logging.getLogger(__name__)

RETRY_S = (1.0, 4.0)
# How often that pause doubles: after failures that cost little, and after downloads that were all in vain.
DOUBLINGS, DOUBLINGS_IF_DAMAGED = 1, 5
PROGRESS_EVERY_S = 2.0
BORROWING_POLL_S = 0.1
DETOURS = 32  # After a silent or crawling origin, so many downloads begin at a front.
NO_ASSIGNMENT = Assignment((), [], [], [], "waiting for the market's first grant")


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
        self._assignment = NO_ASSIGNMENT
        self._borrowed: list[Offer] = []
        self._wanted: dict[str, Offer] = {}  # The borrowed and then the assigned, as far as the budget goes.
        self._origins: list[str] = []
        self._stirred = asyncio.Event()
        self._suspicious = self._pausing = False
        self._failures: Counter[str] = Counter()  # By slice. The one that has failed least goes first.
        self._failures_in_a_row = self._detours = 0
        self._computing = 0  # Results for receipts whose slices are leaving.
        self._computed = asyncio.Event()
        self._fetching: asyncio.Task[None] | None = None

    def holdings(self) -> Holdings:
        loading = self.loading.hash if self.loading else None
        return Holdings(list(self._host.slice_cache.slices), loading, self.loaded_bytes)

    def follow(self, assignment: Assignment) -> None:
        self._assignment = assignment
        self._plan()

    async def borrow(self, offers: list[Offer]) -> None:
        """Until the next call, these come before the assigned slices. Returns when they are here, or failed.

        They then leave as any spare does, so the receipts that need them get their results first.
        """
        if sum(offer.size_bytes for offer in set(offers)) > self._budget_bytes:
            return
        self._borrowed = offers
        self._plan()
        failures, slice_cache = self._failures.copy(), self._host.slice_cache
        while missing := [each.hash for each in offers if each.hash not in slice_cache.slices]:
            if any(name not in self._wanted or self._failures[name] > failures[name] for name in missing):
                return
            await self._host.sleep(BORROWING_POLL_S)

    def _plan(self) -> None:
        """A resting device is assigned no origin, so it borrows through fronts."""
        before = self._wanted.keys(), self._origins
        self._wanted, self._origins = {}, self._assignment.origins or self._front_sources()
        free_bytes = self._budget_bytes
        for offer in [*self._borrowed, *self._assignment.slices]:
            if (
                offer.size_bytes <= free_bytes
                and offer.hash not in self._wanted
                and len(self._wanted) < MAX_SLICES
            ):
                self._wanted[offer.hash] = offer
                free_bytes -= offer.size_bytes
        self._failures = Counter(
            {name: count for name, count in self._failures.items() if name in self._wanted}
        )
        is_news = before != (self._wanted.keys(), self._origins)
        if self.loading and (self.loading.hash not in self._wanted or (self._pausing and is_news)):
            self._interrupt()
        self._stirred.set()

    def _front_sources(self) -> list[str]:
        return [f"{front}/slices" for front in self._fronts()]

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
                await self._host.slice_cache.recheck()
                self._on_change()
            if isinstance(self._host.slice_cache, HasFiles):
                await self._host.slice_cache.keep(self._wanted)
            shelved = self._host.slice_cache.slices
            missing = (offer for offer in self._wanted.values() if offer.hash not in shelved)
            offer = min(missing, key=lambda offer: self._failures[offer.hash], default=None)
            if offer is None or not self._origins:
                await self._stirred.wait()
                continue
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
        spares = (name for name in self._host.slice_cache.slices if name not in self._wanted)
        assigned, needed = {offer.hash for offer in self._assignment.slices}, self._receipts.needed_slices()
        return sorted(spares, key=lambda name: (name in assigned, name in needed))

    def _in_the_way(self, size_bytes: int) -> list[str]:
        slice_cache, found = self._host.slice_cache, list[str]()
        used_bytes = sum(map(slice_cache.size_bytes, slice_cache.slices))
        for spare in self._spares():
            if (
                used_bytes + size_bytes <= self._budget_bytes
                and len(slice_cache.slices) - len(found) < MAX_SLICES
            ):
                break
            used_bytes -= slice_cache.size_bytes(spare)
            found.append(spare)
        return found

    async def _make_room(self, source: str, offer: Offer) -> None:
        """No slice goes for one that the source does not send. If it can, it stays until that is whole."""
        slice_cache = self._host.slice_cache
        if not self._in_the_way(offer.size_bytes):
            return
        await slice_cache.ask_for(offer, source)
        if isinstance(slice_cache, HasFiles):
            slice_cache.worth_deleting(self._spares(), offer)  # Raises before any file goes.
            while not all(map(self._secure_receipts, leaving := self._in_the_way(offer.size_bytes))):
                await self._host.sleep(PROGRESS_EVERY_S)
            await self._persist(
                offer, partial(slice_cache.fetch_beside, leaving, offer, source, self._on_progress)
            )
        while not all(map(self._evict, self._in_the_way(offer.size_bytes))):
            await self._host.sleep(PROGRESS_EVERY_S)
        self._on_change()

    def _evict(self, slice_hash: str) -> bool:
        """It leaves the memory when its receipts' results are computed."""
        if is_free := self._secure_receipts(slice_hash):
            self._host.slice_cache.remove(slice_hash)
        return is_free

    def _secure_receipts(self, slice_hash: str) -> bool:
        """Those that need the slice get their results. False while those would be too large.

        Waiting for their fates could deadlock: a sum's fate awaits proofs, and those may await this download.
        """
        slice_cache = self._host.slice_cache
        lacking = (each for each in self._receipts.all if not each.result)
        needy = [
            each
            for each in lacking
            if slice_hash in split_hashes(each.hashes) and each.slices_in(slice_cache.slices)
        ]
        if _are_too_large(needy):
            return False
        for receipt in needy:
            self._computing += 1
            compute(
                self._host,
                receipt.slices_in(slice_cache.slices),
                receipt.work,
                partial(self._on_computed, receipt),
            )
        return True

    def _on_computed(self, receipt: Receipt, sums: bytes, proofs: bytes) -> None:
        if (sums, proofs) != NO_RESULT:
            self._receipts.keep_result(receipt, (sums, proofs), always=True)
        self._computing -= 1
        if not self._computing:
            self._receipts.retry_stranded()
            self._computed.set()

    async def _download(self, offer: Offer) -> None:
        """Returns when the slice is in the cache, has failed for now, or is interrupted."""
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
        """A front has every slice too, and may be all that this network lets through.

        Fronts get two tries, since the first goes on from what the origin left, which may be spoilt.
        Another origin comes last, so one coordinator's death never makes it pause.
        A source that crawls gets another turn after the rest, since the line may be what is slow.
        """
        sources = [origin := self._rng.choice(self._origins)]
        if fronts := self._front_sources():
            sources += self._rng.choices(fronts, k=2)
        if self._detours:
            self._detours -= 1
            sources.reverse()
        if others := [each for each in self._origins if each != origin]:
            sources.append(self._rng.choice(others))
        doublings = DOUBLINGS
        for source in sources:
            try:
                await self._fetch_from(source, offer)
            except (OSError, BadInput) as error:
                self._note_failure(error)
                if isinstance(error, Crawling):
                    sources.append(source)
                if isinstance(error, Silent):
                    self._detours = DETOURS if source == origin else 0
                if isinstance(error, BadInput) and not isinstance(error, DiskFull):
                    doublings = DOUBLINGS_IF_DAMAGED
            else:
                self.trouble, self._failures_in_a_row = "", 0
                self._failures.pop(offer.hash, None)
                return
        factor = 2 ** min(self._failures_in_a_row, doublings)
        self._failures[offer.hash] += 1
        self._failures_in_a_row += 1
        self._pausing = True
        try:
            await self._host.sleep(factor * self._rng.uniform(*RETRY_S))
        finally:
            self._pausing = False

    async def _fetch_from(self, source: str, offer: Offer) -> None:
        await self._make_room(source, offer)
        await self._persist(offer, partial(self._host.slice_cache.fetch, offer, source, self._on_progress))

    def _on_progress(self, loaded_bytes: int) -> None:
        self.loaded_bytes = loaded_bytes

    async def _persist(self, offer: Offer, fetch: Callable[[], Awaitable[None]]) -> None:
        """It keeps to a source for as long as that gets it further."""
        while True:
            while self._computing:
                self._computed.clear()
                await self._computed.wait()
            try:
                return await fetch()
            except DiskFull:
                slice_cache, spares = self._host.slice_cache, self._spares()
                if isinstance(slice_cache, HasFiles):
                    spares = slice_cache.worth_deleting(spares, offer)
                if not any(map(self._evict, spares)):
                    raise
                self._on_change()
            except Broken as error:
                self._note_failure(error)
                await self._host.sleep(self._rng.uniform(*RETRY_S))

    def _note_failure(self, error: Exception) -> None:
        self.trouble = f"a download failed and will be retried: {error}"
        log.info(self.trouble)


def _are_too_large(receipts: list[Receipt]) -> bool:
    return sum(receipt.claim_bytes for receipt in receipts) > MAX_RESULT_BYTES
