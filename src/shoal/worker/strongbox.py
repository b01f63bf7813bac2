"""Keeps unsettled receipts on disk, so that they outlast a stop, a kill or a loss of power.

While dispatchers settle calls as usual, only the logbook has them. Receipts that have lost their dispatcher,
or have waited long, are synced as a new file, which is deleted once all are settled. A stop leaves one file.
"""

import contextlib
import copy
import secrets
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec

from shoal.worker.logbook import PAGES, Logbook, read_page
from shoal.worker.memory import read_kept, write_kept
from shoal.worker.receipts import Receipt, Receipts

FILE_NAME = "receipts.msgpack"
ADDED_FILES = f"receipts-{'[0-9a-f]' * 16}.msgpack"
OVERDUE_S = 10.0
CLAIMABLE_S = 25 * 3600.0


class Unsettled(msgspec.Struct):
    device: str = ""
    cluster: str = ""  # Of the receipts that name none, as those of 0.2.0 don't.
    receipts: list[Receipt] = []
    checksums: list[
        int
    ] = []  # One for each, since a damaged claim would bar the device. Older files have none.

    def sound_receipts(self) -> list[Receipt]:
        if not self.checksums:
            return self.receipts
        pairs = zip(self.receipts, self.checksums, strict=False)
        return [receipt for receipt, checksum in pairs if _checksum(receipt) == checksum]


class Strongbox:
    def __init__(self, folder: Path, device: str, receipts: Receipts) -> None:
        self._folder, self._device, self._receipts = folder, device, receipts
        self._files: dict[Path, list[Receipt]] = {}
        self._oldest: tuple[Receipt | None, float] = None, 0.0  # Of the unsaved, and since when it is.
        self._unwritten: list[Receipt] = []
        self._last_file = folder / FILE_NAME
        by_ticket: dict[bytes, Receipt] = {}
        for path, kept in self._read():
            if kept.device != device:
                if path == self._last_file:  # That identity may come back, or the file become readable.
                    self._last_file = self._new_file()
                continue
            self._files[path] = []
            for receipt in kept.sound_receipts():
                receipt.cluster = receipt.cluster or kept.cluster
                first = by_ticket.setdefault(receipt.ticket, receipt)
                first.result = first.result or receipt.result
                self._files[path].append(first)
        receipts.restore(by_ticket.values())
        for draft in folder.glob(f"{ADDED_FILES}.partial"):
            _delete(draft)
        self._logbook = Logbook(folder, device)
        receipts.on_answer = self._logbook.note

    def review(self, now: float) -> Callable[[], None]:
        """Returns what is to be done on the disk, which any thread may do before the next review."""
        receipts = self._receipts
        receipts.expire(now - CLAIMABLE_S)
        for held in self._files.values():
            while held and held[-1] not in receipts.all:
                held.pop()
        spent = [path for path, held in self._files.items() if not held]
        for path in spent:
            del self._files[path]
        self._unwritten = [each for each in self._unwritten if each in receipts.all]
        spent += self._logbook.take_spent(receipts.all if self._unwritten else receipts.unsaved, now)
        if (oldest := next(iter(receipts.unsaved), None)) is not self._oldest[0]:
            self._oldest = oldest, now
        added: list[Receipt] = []
        if receipts.in_peril or abs(now - self._oldest[1]) > OVERDUE_S:
            added = [*self._unwritten, *receipts.unsaved]
            receipts.unsaved.clear()
            receipts.in_peril, self._oldest = False, (None, now)
        return partial(self._add, added, spent, now)

    def close(self, now: float) -> bool:
        """Returns whether all that is unsettled is kept."""
        path, unsettled = self._last_file, list(self._receipts.all)
        self._logbook.turn_page()
        if unsettled and not self._write(path, unsettled, now):
            return not (self._receipts.unsaved or self._unwritten)
        for spent in {*self._files, *self._logbook.pages} - ({path} if unsettled else set()):
            _delete(spent)
        return True

    def _read(self) -> Iterator[tuple[Path, Unsettled]]:
        for path in [*self._folder.glob(FILE_NAME), *self._folder.glob(ADDED_FILES)]:
            yield path, read_kept(path, Unsettled)
        for path in list(self._folder.glob(PAGES)):
            with contextlib.suppress(OSError, msgspec.DecodeError):
                noted = list(read_page(path))
                yield path, Unsettled(noted[0][0] if noted else self._device, "", [each for _, each in noted])

    def _add(self, added: list[Receipt], spent: list[Path], now: float) -> None:
        for path in spent:
            _delete(path)
        if added:
            if self._write(path := self._new_file(), added, now):
                self._files[path], self._unwritten = added, []
            else:
                self._unwritten = added

    def _new_file(self) -> Path:
        return self._folder / f"receipts-{secrets.token_hex(8)}.msgpack"

    def _write(self, path: Path, receipts: list[Receipt], now: float) -> bool:
        for receipt in receipts:
            receipt.saved_at = receipt.saved_at or now
        still = [copy.copy(each) for each in receipts]  # Another thread may give one its result meanwhile.
        return write_kept(path, Unsettled(self._device, "", still, [_checksum(each) for each in still]))


def _checksum(receipt: Receipt) -> int:
    return zlib.crc32(b"".join([receipt.ticket, receipt.hashes, receipt.work, *(receipt.result or ())]))


def _delete(path: Path) -> None:
    """Claiming twice is harmless."""
    with contextlib.suppress(OSError):
        path.unlink()
