"""Keeps unsettled receipts on disk, so that they outlast a stop, a kill or a loss of power.

While dispatchers settle calls as usual, only the log has them. Receipts that have lost their dispatcher,
or have waited long, are synced as a new page, which is deleted once all are settled. A stop leaves one page.
Only the present cluster's folder is loaded, and the others are not touched until they are too old to claim.
"""

from collections.abc import Callable
from functools import partial
from itertools import chain
from pathlib import Path

from shoal.worker import pages
from shoal.worker.legacy import migrate
from shoal.worker.receipt_log import ReceiptLog
from shoal.worker.receipts import Receipt, Receipts

OVERDUE_S = 10.0
SWEEP_EVERY_S = 60.0
CLAIMABLE_S = 25 * 3600.0


class ReceiptStore:
    def __init__(self, folder: Path, device: str, receipts: Receipts) -> None:
        self._folders, self._receipts = pages.Folders(folder, device), receipts
        self._receipt_log = ReceiptLog(self._folders)
        # The present cluster's pages. Each of their receipts is in `receipts.all`, or is settled.
        self._saved: dict[Path, list[Receipt]] = {}
        self._saving: dict[Path, list[Receipt]] = {}  # The pages that the last review asked for.
        self._written: set[Path] = set()  # Those of them that are synced. A thread changes nothing else.
        self._oldest: tuple[Receipt | None, float] = None, 0.0  # Of the unsaved, and since when it is.
        self._swept_at = 0.0
        self._folders.delete_drafts()
        receipts.unsaved |= dict.fromkeys(migrate(folder, device))
        receipts.on_answer, receipts.on_follow = self._receipt_log.note, self._load
        receipts.cluster = self._folders.last_cluster()  # Most likely it is the next one too.
        self._load()

    def has_unloaded(self) -> bool:
        """Only a dispatcher's welcome tells whether they are this cluster's."""
        return self._folders.has_pages_beside(self._receipts.cluster)

    def review(self, now: float) -> Callable[[], None]:
        """Returns what is to be done on the disk, which any thread may do before the next review."""
        receipts = self._receipts
        self._take_outcome()
        receipts.expire(now - CLAIMABLE_S)
        for held in self._saved.values():
            while held and held[-1] not in receipts.all:
                held.pop()
        spent = [page for page, held in self._saved.items() if not held]
        for page in spent:
            del self._saved[page]
        spent += self._receipt_log.take_spent(receipts.unsaved, now)
        if (oldest := next(iter(receipts.unsaved), None)) is not self._oldest[0]:
            self._oldest = oldest, now
        if receipts.in_peril or abs(now - self._oldest[1]) > OVERDUE_S:
            self._saving = self._folders.new_pages(receipts.unsaved)
            receipts.unsaved.clear()
            receipts.in_peril, self._oldest = False, (None, now)
        if sweeps := abs(now - self._swept_at) > SWEEP_EVERY_S:
            self._swept_at = now
        return partial(self._carry_out, spent, sweeps, now)

    def close(self, now: float) -> bool:
        """Returns whether all that is unsettled is kept."""
        receipts = self._receipts
        self._take_outcome()
        self._receipt_log.turn_page()
        last = self._folders.new_pages(receipts.all | receipts.unsaved)
        if _write(last, now) != last.keys():
            return not receipts.unsaved
        pages.delete([*self._saved, *self._receipt_log.pages])
        return True

    def _load(self) -> None:
        """Brings in the present cluster's receipts: from its folder, and those on their way there."""
        receipts, cluster = self._receipts, self._receipts.cluster
        by_ticket = {each.ticket: each for each in receipts.all if each.cluster == cluster}

        def merge(receipt: Receipt) -> Receipt:
            first = by_ticket.setdefault(receipt.ticket, receipt)
            first.result = first.result or receipt.result
            return first

        for receipt in chain(receipts.unsaved, *self._saving.values()):
            if receipt.cluster == cluster:
                merge(receipt)
        self._saved = {
            page: [merge(each) for each in held]
            for page, held in pages.read_folder(self._folders.of(cluster))
            if page not in self._receipt_log.pages
        }
        receipts.restore(each for each in by_ticket.values() if each not in receipts.all)

    def _take_outcome(self) -> None:
        """What could not be written is unsaved again, unless it has been settled since."""
        receipts = self._receipts
        for page, held in self._saving.items():
            is_present = held[0].cluster == receipts.cluster
            if page not in self._written:
                owed = (each for each in held if each in receipts.all or not is_present)
                receipts.unsaved |= dict.fromkeys(owed)
            elif is_present:
                self._saved[page] = held
        self._saving, self._written = {}, set()

    def _carry_out(self, spent: list[Path], sweeps: bool, now: float) -> None:
        pages.delete(spent)
        self._written = _write(self._saving, now)
        if sweeps:
            self._folders.sweep(now - CLAIMABLE_S, sparing=self._receipts.cluster)


def _write(new: dict[Path, list[Receipt]], now: float) -> set[Path]:
    """Returns the pages that are synced."""
    for receipt in chain(*new.values()):
        receipt.saved_at = receipt.saved_at or now
    return {page for page, held in new.items() if pages.write_page(page, held)}
