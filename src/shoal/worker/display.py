"""Tells the volunteer what the device is doing: a line that updates on a terminal, else a log."""

import asyncio
import sys
from collections.abc import Iterator

from tqdm import tqdm

from shoal.system.terminal import printable, without_secrets
from shoal.worker.core import Worker
from shoal.worker.host import SliceCache
from shoal.worker.receipts import Receipts
from shoal.worker.upgrading import upgrade_command

TERMINAL_EVERY_S = 0.5
LOG_EVERY_S = 60.0
NOT_NEEDED = "not needed now, so you may stop it: chats hardly use it, and others hold its slices too"


class Display:
    def __init__(self, slice_cache: SliceCache, receipts: Receipts) -> None:
        self.worker: Worker | None = None
        self.resting = ""  # Why, if it does.
        self.slice_cache, self._receipts = slice_cache, receipts
        self._in_ledger: int | None = None  # Once the cluster has said.
        self._earlier_pieces = 0  # The ledger has at least so many besides this run's new work.

    def note_total(self, total: int) -> None:
        """The ledger has credit before the device is told of it, and that must not be counted twice."""
        receipts = self._receipts
        unsettled_pieces = sum(each.pieces for each in receipts.all)
        earlier_pieces = total - (receipts.credited_pieces + unsettled_pieces - receipts.restored_pieces)
        if self._in_ledger is not None and total >= self._in_ledger:  # Unless a backup was restored.
            earlier_pieces = max(earlier_pieces, self._earlier_pieces)
        self._in_ledger, self._earlier_pieces = total, earlier_pieces

    def total(self) -> int | None:
        if self._in_ledger is None:
            return None
        credited = self._receipts.credited_pieces
        return max(
            self._in_ledger, credited, self._earlier_pieces + credited - self._receipts.restored_pieces
        )

    async def show(self) -> None:
        last_news: tuple[str, int | None] = "", None
        logged_at = 0.0
        told = {""}
        with tqdm(bar_format="{desc}", disable=None, dynamic_ncols=True) as terminal:
            while True:
                state, now = self.state(), asyncio.get_running_loop().time()
                line = printable(without_secrets(" | ".join([state, *self._credit(), *self._download()])))
                terminal.set_description_str(line)
                if self.worker and self.worker.upgrade_to not in told:
                    told.add(self.worker.upgrade_to)
                    advice = f"The cluster wants {self.worker.upgrade_to}. Run this, and start again:"
                    terminal.write(f"{advice}\n  {upgrade_command()}", file=sys.stderr)
                news = state, self._in_ledger
                if terminal.disable and (news != last_news or now > logged_at + LOG_EVERY_S):
                    print(line, file=sys.stderr, flush=True)
                    last_news, logged_at = news, now
                await asyncio.sleep(TERMINAL_EVERY_S)

    def state(self) -> str:
        return printable(without_secrets(self._state()))

    def _state(self) -> str:
        worker, slices = self.worker, self.slice_cache.slices
        if self.resting:
            return f"{'settling its credit' if worker else 'resting'}: {self.resting}"
        if worker is None:
            return "checking stored slices"
        leased = {slice_hash for line in worker.lines.values() for slice_hash in line.leases.values()}
        layers = sorted({slices[slice_hash].layer for slice_hash in leased if slice_hash in slices})
        if not worker.lines:
            return f"connecting ({worker.trouble})" if worker.trouble else "connecting"
        if leased and all(line.unneeded for line in worker.lines.values() if line.leases):
            return NOT_NEEDED
        if layers:
            where = f"layer {layers[0]}" if len(layers) == 1 else f"{len(layers)} layers"
            return f"serving {len(leased)} slice{'s' * (len(leased) > 1)} of {where}"
        if worker.downloads.loading:
            return "waiting to download" if worker.downloads.trouble else "loading"
        return f"idle: {worker.assignment.idle_reason or 'waiting for a lease'}"

    def _credit(self) -> Iterator[str]:
        credited = self._receipts.credited_pieces
        if (total := self.total()) is not None:
            yield f"credit {total:,}"
        if credited:
            yield f"{credited:,} in this run"
        if self._receipts.refused_pieces:
            yield f"refused {self._receipts.refused_pieces:,}"

    def _download(self) -> Iterator[str]:
        if self.worker and (offer := self.worker.downloads.loading):
            share = self.worker.downloads.loaded_bytes / max(offer.size_bytes, 1)
            size = tqdm.format_sizeof(offer.size_bytes, "B")
            yield self.worker.downloads.trouble or f"downloading {share:.0%} of {size}"
