"""Gives each call for a chat a link of a hash chain whose anchor is already on this dispatcher's disk.

So its ticket proves itself under a new secret, even if the power fails before any record of the call is
written. Chains are saved well ahead of their use, and only a burst that outruns them waits for the disk.
The pages are like those of the log of credit. See journal/unpaid-calls.md.
"""

import asyncio
import logging
import secrets
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

from shoal.dispatch import clock
from shoal.dispatch.credit_log import TIMEOUT_S, Page
from shoal.dispatch.devices.chains import LINKS, Chain, anchor_name, new_chains
from shoal.dispatch.devices.tickets import name_of
from shoal.dispatch.judging.credit import Checked
from shoal.ledger.records import UNPAID
from shoal.ledger.writer import CreditWriter

log = logging.getLogger(__name__)

CHAINS_PREFIX = "ticket-chains"
PAUSE_S = 0.25  # Between writes that nothing waits for.
# The pieces that a device has in hand. They double whenever it has used half of them within `SOON_S`.
LEAST_AHEAD, MOST_AHEAD, SOON_S = 2 * LINKS, 512 * LINKS, 2.0
WAITING_SHARE = 0.02  # Of the time. A disk that takes more, or hangs, stops no chat.
LEAST_PAGE_CHAINS = 4096  # A page is begun anew when it has so many, and twice what it began with.


@dataclass(slots=True)
class _Write:
    anchors: Checked = field(default_factory=lambda: Checked([], [], [], []))
    begins_page: bool = False
    has_ended: threading.Event = field(default_factory=threading.Event)


@dataclass(slots=True)
class _Supply:
    """One device's chains in one run, by their first pieces."""

    ahead: int
    chains: dict[int, tuple[Chain, _Write]] = field(default_factory=dict)
    used: int = 0
    until: int = 0
    extended_at: float = -inf


class ChainLog:
    def __init__(
        self,
        folder: Path,
        index: int,
        writer: CreditWriter,
        ticket_secret: bytes,
        now: Callable[[], float] = clock.now,
    ) -> None:
        """`Unstored` reads the pages that an earlier process left."""
        self._pages = deque(Page(folder / f"{CHAINS_PREFIX}-{index}-{secrets.token_hex(8)}") for _ in "ab")
        self.paths = tuple(page.path for page in self._pages)
        self._writer, self._kind, self._now = writer, UNPAID + name_of(ticket_secret), now
        self._supplies: dict[tuple[str, bytes], _Supply] = {}
        self._stock: list[Chain] = []
        self._next, self._writes, self._due = _Write(), deque[_Write](), threading.Semaphore(0)
        self._chains_left = LEAST_PAGE_CHAINS  # Until a new page.
        self._has_failed = False
        self._waited_until = -inf  # When the waits so far will have been earned.
        threading.Thread(target=self._write_forever, name="chain log", daemon=True).start()

    def link(self, device: str, run: bytes, first: int, pieces: int) -> int:
        """That of the call's last piece. A probe has no pieces and no link, but calls may follow it."""
        if (supply := self._supplies.get((device, run))) is None:
            supply = self._supplies[device, run] = _Supply(LEAST_AHEAD)
        end = supply.used = first + pieces
        if end + supply.ahead // 2 > supply.until:
            self._extend(device, run, supply)
        if not pieces:
            self._save()
            return 0
        place = (end - 1) % LINKS
        chain, write = supply.chains[end - 1 - place]
        if not write.has_ended.is_set():
            self._wait_for(write)
        link: int = chain.item(1 + place)
        return link

    async def run(self) -> None:
        runs: tuple[bytes, ...] = ()
        while True:
            await asyncio.sleep(PAUSE_S)
            if runs != self._writer.runs:
                runs = self._writer.runs
                for (device, _), supply in list(self._supplies.items()):
                    if device in self._writer.connected and (device, runs[-1]) not in self._supplies:
                        self._supplies[device, runs[-1]] = coming = _Supply(supply.ahead)
                        self._extend(device, runs[-1], coming)
                        await asyncio.sleep(0)
            self._save()

    def _extend(self, device: str, run: bytes, supply: _Supply) -> None:
        now = self._now()
        if now < supply.extended_at + SOON_S:
            supply.ahead = min(2 * supply.ahead, MOST_AHEAD)
        supply.extended_at, current = now, max(supply.used - 1, 0) // LINKS * LINKS
        supply.chains = {first: its for first, its in supply.chains.items() if first >= current}
        for first in range(max(supply.until, current), supply.used + supply.ahead, LINKS):
            self._stock = self._stock or new_chains()
            supply.chains[first], supply.until = (chain := self._stock.pop(), self._next), first + LINKS
            self._list(device, run, first, chain)

    def _list(self, device: str, run: bytes, first: int, chain: Chain) -> None:
        entry = anchor_name(device, chain.item(0)), run + self._kind, first, LINKS
        for column, value in zip(self._next.anchors, entry, strict=True):
            column.append(value)  # type: ignore[attr-defined]
        self._chains_left -= 1

    def _save(self) -> None:
        write = self._next
        if not write.anchors.runs:
            return
        is_behind = len(self._writes) > 1
        if self._chains_left < 0 or (self._has_failed and not is_behind):
            self._begin_page()
        if is_behind:
            return
        self._next = _Write()
        self._writes.append(write)
        self._due.release()

    def _begin_page(self) -> None:
        """With all the chains that may yet be used. The other page still has those that just were."""
        runs, connected = self._writer.runs, self._writer.connected
        self._next.anchors, self._next.begins_page = Checked([], [], [], []), True
        for (device, run), supply in list(self._supplies.items()):
            if run in runs and device in connected:
                for first, (chain, _) in supply.chains.items():
                    self._list(device, run, first, chain)
            else:
                del self._supplies[device, run]
        self._chains_left = max(len(self._next.anchors.runs), LEAST_PAGE_CHAINS)

    def _wait_for(self, write: _Write) -> None:
        began_at = self._now()
        self._waited_until = max(self._waited_until, began_at - TIMEOUT_S / WAITING_SHARE)
        until = began_at + (began_at - self._waited_until) * WAITING_SHARE
        while not write.has_ended.is_set():
            self._save()
            oldest = next(iter(self._writes.copy()), write)
            if not oldest.has_ended.wait(max(until - self._now(), 0.0)):
                break
        self._waited_until += (self._now() - began_at) / WAITING_SHARE

    def _write_forever(self) -> None:
        while self._due.acquire():
            write = self._writes[0]
            if write.begins_page:
                self._pages.rotate(self._pages[0].size_bytes > 0)  # The last that was written stays.
                self._pages[0].rewind()
            try:
                self._pages[0].append([write.anchors])
                self._has_failed = False
            except OSError as error:
                if not self._has_failed:
                    log.error("cannot keep tickets' chains in %s: %s", self._pages[0].path, error)
                self._has_failed = True
            self._writes.popleft()
            write.has_ended.set()
