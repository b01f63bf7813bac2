"""A coordinator's copy of the log. Its calls block.

Each line is an entry with its own checksum, so a torn or damaged one costs no other. Entries are filed by
the day on which they expire, so most are dropped by deleting a file. Only the steward appends or deletes.
"""

import contextlib
import itertools
import os
import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

import msgspec

from shoal.cluster import folders
from shoal.cluster.endings import legacy
from shoal.cluster.endings.entries import SPARE_S, Entry, Latest
from shoal.cluster.state import EARLIER_SAVED_NAME, SAVED_NAME
from shoal.store import summed
from shoal.system.durable import free_name, make_folder, sync_names, write_private

NAME = "ended"
LASTING = "lasting"
DAY_S = 86_400
MOVED_AT_ONCE = 1000

_encode = msgspec.json.Encoder().encode
_decode = msgspec.json.Decoder(Entry).decode


class Folder:
    def __init__(self, home: Path) -> None:
        self._home, self.path = home, home / NAME
        self._named: set[Path] = set()  # Files whose names are known to be on the disk.

    def append(self, entries: Iterable[Entry]) -> None:
        make_folder(self.path)
        for day, lines in _by_day(entries).items():
            with open(path := self.path / day, "ab", opener=partial(os.open, mode=0o600)) as file:
                is_new = path not in self._named or not file.tell()
                file.write(lines)
                file.flush()
                os.fsync(file.fileno())
            if is_new:
                sync_names(self.path)
                self._named.add(path)

    def note(self, entries: Iterable[Entry]) -> None:
        """For any process. It makes new files."""
        for day, lines in _by_day(entries).items():
            write_private(self.path / f"{day}-{secrets.token_hex(8)}", lines)

    def read(self) -> Iterator[Entry]:
        """In no order, and some more than once. Old files come first, since they may move into the log."""
        for _, entries in legacy.endings(self._home):
            yield from entries
        yield from self.read_orders()
        yield from self._read_all("[0-9]*")

    def read_orders(self) -> Iterator[Entry]:
        """All of the operator's, among others that never expire. These are few."""
        for _, entries in legacy.orders(self._home):
            yield from entries
        yield from self._read_all(f"{LASTING}*")

    def adopt_old_files(self) -> Iterator[int]:
        """Each step moves some into the log, and says how many."""
        old = itertools.chain(legacy.orders(self._home), legacy.endings(self._home))
        while some := dict(itertools.islice(old, MOVED_AT_ONCE)):
            self.append(itertools.chain(*some.values()))
            for path in some:
                path.unlink()
            yield len(some)

    def compact(self, now_s: float) -> None:
        for path in self.path.glob("[0-9]*"):
            if (day := path.name.partition("-")[0]).isdecimal() and (int(day) + 1) * DAY_S < now_s - SPARE_S:
                path.unlink()
        latest, count, read = Latest(), 0, []
        for path in self._files(f"{LASTING}*"):
            with contextlib.suppress(OSError):  # It stays, since it may be readable again one day.
                for entry in _read(path):
                    latest.add(entry)
                    count += 1
                read.append(path)
        if len(read) > 2 or count > len(list(latest)):
            self.note(latest)
            for path in read:
                path.unlink()

    def set_aside_if_stale(self) -> None:
        """After going back to a release without a log. Its lifts would undo that one's later bans."""
        own, earlier = self._home / SAVED_NAME, self._home / EARLIER_SAVED_NAME
        if own.exists() and earlier.exists() and not folders.is_fenced(self._home):
            if self.path.exists():
                self.path.rename(free_name(self._home / f"replaced-{NAME}"))
            own.unlink()
            sync_names(self._home)

    def _read_all(self, pattern: str) -> Iterator[Entry]:
        """It looks again, since a compaction may have moved entries meanwhile."""
        tried: set[Path] = set()
        while paths := set(self._files(pattern)) - tried:
            for path in paths:
                tried.add(path)
                with contextlib.suppress(OSError):
                    yield from _read(path)

    def _files(self, pattern: str) -> list[Path]:
        return [path for path in self.path.glob(pattern) if not path.suffix]  # A draft has one.


def _by_day(entries: Iterable[Entry]) -> dict[str, bytes]:
    """Each lot begins a new line, in case the last one was torn."""
    lines: dict[str, list[bytes]] = defaultdict(lambda: [b""])
    for entry in entries:
        day = str(entry.until_s // DAY_S) if entry.until_s else LASTING
        lines[day].append(summed.with_sum(_encode(entry)))
    return {day: b"\n".join([*its, b""]) for day, its in lines.items()}


def _read(path: Path) -> Iterator[Entry]:
    with path.open("rb") as file:
        for line in file:
            if value := summed.checked(line.removesuffix(b"\n")):
                yield _decode(value)
