"""Reads an SQLite file page by page (sqlite.org/fileformat2.html), since SQLite stops at the first damage.

Nothing here is trusted: what can't be parsed is a hole, and the caller checks all else against checksums.
"""

import os
from collections.abc import Iterator
from typing import NamedTuple

PAGE_BYTES = 4096  # That of every store.
FILE_HEADER_BYTES = 100
APPLES_RESERVED_BYTES = 12  # Of each page. Other builds of SQLite reserve none.
INDEX_BRANCH, TABLE_BRANCH, INDEX_LEAF, TABLE_LEAF = 2, 5, 10, 13
_INTEGER_BYTES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}

Field = str | bytes | int | None


class Cell(NamedTuple):
    rowid: int  # 0 in an index.
    fields: list[Field]


class Pages:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._count = os.fstat(descriptor).st_size // PAGE_BYTES
        is_apples = os.pread(descriptor, 1, 20) == bytes([APPLES_RESERVED_BYTES])
        self._usable_bytes = PAGE_BYTES - APPLES_RESERVED_BYTES * is_apples

    def tree(self, root: int, *, is_table: bool) -> Iterator[Cell | None]:
        """In order, with None for each hole."""
        kinds = (TABLE_BRANCH, TABLE_LEAF) if is_table else (INDEX_BRANCH, INDEX_LEAF)
        waiting: list[int | Cell | None] = [root]
        visited = set()
        while waiting:
            if not isinstance(item := waiting.pop(), int):
                yield item
            elif item in visited:
                yield None
            else:
                visited.add(item)
                waiting += reversed(self._contents(item, kinds))

    def cells_of(self, number: int) -> list[Cell]:
        """Of one page, in whichever tree."""
        kinds = INDEX_BRANCH, INDEX_LEAF, TABLE_LEAF
        return [each for each in self._contents(number, kinds) if isinstance(each, Cell)]

    def every_row(self) -> Iterator[Cell]:
        """Also those that no tree leads to any more, whether by damage or by a delete."""
        for page in filter(None, map(self._page, range(2, self._count + 1))):
            # Its kind or its count of cells may be what is damaged.
            for pointer in range(8, PAGE_BYTES, 2) if (page[0] ^ TABLE_LEAF).bit_count() <= 1 else ():
                if not (at := int.from_bytes(page[pointer : pointer + 2])):
                    break
                if cell := self._cell(page, at, is_row=True):
                    yield cell

    def as_far_as_readable(self) -> Iterator[bytes]:
        """The file, with zeros for what the disk can't read."""
        return (self._page(number).ljust(PAGE_BYTES, b"\0") for number in range(1, self._count + 1))

    def _contents(self, number: int, kinds: tuple[int, ...]) -> list[int | Cell | None]:
        """Cells, holes, and the numbers of the pages below."""
        page, start = self._page(number), FILE_HEADER_BYTES if number == 1 else 0
        if not page or (kind := page[start]) not in kinds:
            return [None]
        is_branch = kind in (INDEX_BRANCH, TABLE_BRANCH)
        pointers = start + (12 if is_branch else 8)
        end = min(pointers + 2 * int.from_bytes(page[start + 3 : start + 5]), len(page))
        found: list[int | Cell | None] = []
        for pointer in range(pointers, end, 2):
            if (at := int.from_bytes(page[pointer : pointer + 2])) < pointers:
                found.append(None)
                continue
            if is_branch:
                found.append(int.from_bytes(page[at : at + 4]))
            if kind != TABLE_BRANCH:
                found.append(self._cell(page, at + 4 * is_branch, kind == TABLE_LEAF))
        return [*found, int.from_bytes(page[start + 8 : start + 12])] if is_branch else found

    def _cell(self, page: bytes, at: int, is_row: bool) -> Cell | None:
        usable = self._usable_bytes
        try:
            size, at = _varint(page, at)
            rowid, at = _varint(page, at) if is_row else (0, at)
            most = usable - 35 if is_row else (usable - 12) * 64 // 255 - 23
            least = (usable - 12) * 32 // 255 - 23
            here = size if size <= most else least + (size - least) % (usable - 4)
            here = here if here <= most else least
            payload, next_page = bytearray(page[at : at + here]), page[at + here : at + here + 4]
            while len(payload) < min(size, self._count * PAGE_BYTES) and (
                more := self._page(int.from_bytes(next_page))
            ):
                payload += more[4:usable]
                next_page = more[:4]
            return Cell(rowid, _fields(bytes(payload[:size]))) if len(payload) >= size else None
        except IndexError:
            return None

    def _page(self, number: int) -> bytes:
        """Empty if there is none, or the disk can't read it."""
        try:
            is_there = 1 <= number <= self._count
            return os.pread(self._descriptor, PAGE_BYTES, (number - 1) * PAGE_BYTES) if is_there else b""
        except OSError:
            return b""


def _varint(data: bytes, at: int) -> tuple[int, int]:
    """Returns it, and where it ends. No size or rowid of a store needs a ninth byte."""
    number = 0
    for end in range(at, at + 8):
        number = number << 7 | data[end] & 0x7F
        if data[end] < 0x80:
            return number, end + 1
    raise IndexError


def _fields(payload: bytes) -> list[Field]:
    body, at = _varint(payload, 0)
    header_end, fields = body, list[Field]()
    while at < header_end:
        kind, at = _varint(payload, at)
        size = (kind - 12) // 2 if kind >= 12 else _INTEGER_BYTES.get(kind, 0)
        data, body = payload[body : body + size], body + size
        if kind >= 12:
            fields.append(data.decode(errors="replace") if kind % 2 else data)
        elif size:
            fields.append(int.from_bytes(data, signed=True))
        else:
            fields.append({8: 0, 9: 1}.get(kind))
    return fields
