"""Keeps what follows a gap in the WAL, where frames are lost and nobody knows of which pages.

No later state of the file is then whole, but each frame was true when it was written. So the state before
the gap gets each write that the frames prove, in their order. What they deleted stays, as in a backup,
unless it held only for a while: a stale page can make a record look deleted, and the others are too dear.
"""

from collections.abc import Callable
from typing import BinaryIO

from shoal.cluster.state import KEYS_ENDED_KEY
from shoal.front.ids import records as ids
from shoal.repair.damage import Damage, Remains, is_later
from shoal.repair.filling import is_of_ledger
from shoal.repair.kinds import kind_of
from shoal.repair.pages import Cell, Pages
from shoal.repair.salvage import lost_writes, salvage
from shoal.repair.wal import Frame, Wal, commits
from shoal.store import checksums
from shoal.store.base import Record

MOST_IN_PAGE = 4000  # Bytes of a key and its value, which then surely have no page but their row's.


def go_past(
    wal: Wal,
    frames: list[Frame],
    target: BinaryIO,
    confirmed: int,
    damage: Damage,
    passing: set[str],
    get: Callable[[str], Record | None],
    put: Callable[[str, Record | None], None],
) -> None:
    """`target`, `damage`, the keys that are `passing` and `get` have the state before those frames."""
    writes, proven = _replay(wal, frames, target, confirmed)
    written, lasted = {key for key, _ in writes}, set()

    def note(key: str, record: Record) -> None:
        if key in written or key in passing:
            lasted.add((key, checksums.of(key, *record)))

    end = salvage(Pages(target.fileno()), confirmed, note, needs_checksums=True)
    for write, record in writes.items():
        key = write[0]
        if _stands_alone(key) and (write in lasted or (write in proven and not kind_of(key).is_passing)):
            put(key, record)
            damage.records.pop(key, None)
    for key, checksum in proven:  # The gap may have taken all else of a new record.
        if kind_of(key).lasts and _stands_alone(key) and not get(key):
            damage.records.setdefault(key, Remains(checksum))
    for key in passing - {key for key, _ in lasted} - end.records.keys():
        put(key, None)
        damage.records.pop(key, None)
    for key, remains in end.records.items():
        if not _stands_alone(key):
            continue
        if key in damage.records or not (own := get(key)):
            damage.records[key] = remains
        elif _is_outdated(key, own, remains):
            if key.startswith(ids.PREFIX) and not ids.is_final(own.value):  # It may have had an answer since.
                damage.records[key] = Remains(record=remains.record)
            else:
                damage.outdated.append(key)


def _replay(
    wal: Wal, frames: list[Frame], target: BinaryIO, confirmed: int
) -> tuple[dict[tuple[str, int], Record], set[tuple[str, int]]]:
    """The frames' rows in the order of their writes, by key and checksum. And which of those are proven."""
    writes: dict[tuple[str, int], Record] = {}
    proven: set[tuple[str, int]] = set()
    for commit in commits(frames):
        wal.apply(commit, target)
        pages = Pages(target.fileno())
        for number, frame in {frame.page: frame for frame in commit if frame.is_own}.items():
            for cell in pages.cells_of(number):
                match cell:
                    case Cell(_, [str(key), int(checksum)]):
                        proven.add((key, checksum))
                    case Cell(_, [str(key), bytes(value), int(edition)]):
                        writes[write := (key, checksums.of(key, value, edition))] = Record(value, edition)
                        if frame.is_sound and len(key.encode()) + len(value) <= MOST_IN_PAGE:
                            proven.add(write)
        if commit[-1:] == wal.committed[-1:] and lost_writes(pages, confirmed) == 0:
            break  # The rest is torn.
    return writes, proven


def _stands_alone(key: str) -> bool:
    """The ledger stays as it was before the gap, and gets all credit again from the later batches."""
    return not (is_of_ledger(key) or key == KEYS_ENDED_KEY)


def _is_outdated(key: str, own: Record, remains: Remains) -> bool:
    """The gap may have left its row stale, or its checksum."""
    is_row_later = bool(remains.record and is_later(remains.record.edition, own.edition))
    return is_row_later or not (remains.checksum is None or remains.prove(key, own))
