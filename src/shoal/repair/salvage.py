"""Tells the sound records of a damaged SQLite file from the others.

Three trees name each key: the rows, their index and the checksums. So damage to one, or mostly to two, still
leaves the name of all that it hit.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from shoal.repair.damage import Damage, Remains
from shoal.repair.pages import Cell, Pages
from shoal.store import checksums
from shoal.store.base import Record, prefix_end
from shoal.store.formats import FIRST_TABLE, TABLE

_EDITIONS = 1 << 53
_TABLES = FIRST_TABLE, TABLE


class _Roots(NamedTuple):
    """The defaults are those of a store that began in 0.2.1 or later."""

    rows: int = 2
    keys: int = 3
    checksums: int = 4
    commits: int = 5


class _Listing:
    """An index: a number for each key."""

    def __init__(self, cells: Iterator[Cell | None]) -> None:
        self.numbers: dict[str, int] = {}
        self.holes: list[tuple[str, str]] = []  # Each between two keys.
        last, is_in_hole = "", False
        for cell in cells:
            match cell:
                case Cell(_, [str(key), int(number)]):
                    self.holes += [(last, key)] * is_in_hole
                    self.numbers[key], last, is_in_hole = number, key, False
                case _:
                    is_in_hole = True
        self.holes += [(last, prefix_end(""))] * is_in_hole

    def may_have(self, key: str) -> bool:
        return key in self.numbers or any(low < key < high for low, high in self.holes)


def salvage(
    pages: Pages, confirmed: int, keep: Callable[[str, Record], None], needs_checksums: bool = False
) -> Damage:
    """Gives `keep` each sound record once. `confirmed` is how many commits the store should have."""
    roots = _roots(pages)
    index = _Listing(pages.tree(roots.keys, is_table=False))
    sums = _Listing(pages.tree(roots.checksums, is_table=False))
    # A damaged pointer may have led from the checksums into the index, which looks the same.
    wanted = {key: number for key, number in sums.numbers.items() if number != index.numbers.get(key)}
    kept: set[str] = set()

    def take(key: str, record: Record) -> bool:
        if is_sound := key not in kept and checksums.of(key, *record) == wanted.get(key):
            kept.add(key)
            keep(key, record)
        return is_sound

    unproven, has_holes, has_bad_index = [], False, bool(index.holes)
    for cell in pages.tree(roots.rows, is_table=True):
        if not (row := _row(cell)):
            has_holes = True
        elif take(row.key, row.record):
            has_bad_index |= index.numbers.get(row.key) != row.rowid
        else:
            unproven.append(row)

    by_rowid = {rowid: key for key, rowid in index.numbers.items() if key not in kept}
    remains, rivals = {}, set()
    for rowid, own_key, record in unproven:
        if own_key in kept and rowid not in by_rowid:
            continue
        key = own_key if own_key in wanted and own_key not in kept else by_rowid.get(rowid, own_key)
        if take(key, record):  # Only the row's copy of its key was damaged.
            continue
        is_unchecked = key == own_key and key not in wanted and key not in kept and index.may_have(key)
        is_whole = 0 < record.edition < _EDITIONS  # It comes last, after any page of the value.
        if is_unchecked and is_whole and not needs_checksums:
            kept.add(key)  # Only its checksum is lost, or it is from before there were any.
            keep(key, record)
        else:
            remains[key] = record
            if not wanted and key != own_key:  # With no checksums, either copy may be the damaged one.
                rivals.add(own_key)

    # One tree alone may have a damaged key, or one that was deleted, unless the other has a hole there.
    missing = rivals | {key for key in wanted.keys() - kept if index.may_have(key) or key in remains}
    live_rowids = {index.numbers[key] for key in kept if key in index.numbers}
    missing |= {
        key
        for key, rowid in index.numbers.items()
        if key not in kept and rowid not in live_rowids and (sums.may_have(key) or key in remains)
    }
    if missing - remains.keys():
        for row in filter(None, map(_row, pages.every_row())):
            if row.key in missing and row.key not in remains:
                take(row.key, row.record)
    return Damage(
        {key: Remains(wanted.get(key), remains.get(key)) for key in sorted(missing - kept)},
        has_unnamed=has_holes and any(a < d and c < b for a, b in index.holes for c, d in sums.holes),
        has_bad_index=has_bad_index,
        is_fenced=not any(
            cell and cell.fields[:2] == ["table", FIRST_TABLE] for cell in pages.tree(1, is_table=True)
        ),
        lost_writes=lost_writes(pages, confirmed) or 0,
    )


class _Row(NamedTuple):
    rowid: int
    key: str
    record: Record


def _row(cell: Cell | None) -> _Row | None:
    match cell:
        case Cell(rowid, [str(key), bytes(value), int(edition)]):
            return _Row(rowid, key, Record(value, edition))
    return None


def _roots(pages: Pages) -> _Roots:
    roots = _Roots()
    for cell in pages.tree(1, is_table=True):
        match cell:
            case Cell(_, ["table", str(name), _, int(root), _]):
                with contextlib.suppress(ValueError):  # At a table that is none of these.
                    roots = roots._replace(**{"rows" if name in _TABLES else name: root})
            case Cell(_, ["index", _, str(table), int(root), _]) if table in _TABLES:
                roots = roots._replace(keys=root)
    return roots


def lost_writes(pages: Pages, confirmed: int) -> int | None:
    """None if its count of commits is lost."""
    match list(pages.tree(_roots(pages).commits, is_table=True)):
        case [Cell(_, [int(count)])]:
            return max(0, confirmed - count)
    return None
