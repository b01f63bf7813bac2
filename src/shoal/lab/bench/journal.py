"""What a part notes as it runs, a line at a time, so that a power cut loses only the last few."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

JOURNAL_NAME = "journal.jsonl"


class Entry(msgspec.Struct, tag=True):
    pass


class Usage(Entry):
    from_s: float
    until_s: float
    cpu_s: dict[str, float]  # By process, such as "c0/engine-1" or "fleet-3".
    memory_bytes: dict[str, dict[str, int]]  # Resident, for each coordinator that the part runs, by role.


class Struck(Entry):
    """A coordinator's fault began."""

    event: int | None  # Its place in the scenario, or None while its disk is copied.
    do: str
    coordinator: int
    at_s: float


class Healed(Entry):
    event: int | None
    coordinator: int
    at_s: float


class Restarted(Entry):
    """A coordinator's part was started again, so something outside the bench had killed it."""

    coordinator: int
    alive_s: float | None  # Its last sign of life before, or None if its journal was lost.
    at_s: float


class Sighting(Entry):
    """One reading of `/v1/status`."""

    at_s: float
    serving: str | None
    settled: bool


class Gauge(Entry):
    """One reading of a process's metric."""

    at_s: float
    process: str
    name: str
    value: float


class Counters(Entry):
    """One reading of the counters from which a layer's time is split."""

    at_s: float
    process: str
    totals: dict[str, float]


class Unreachable(Entry):
    """A front answered no probe between these times."""

    coordinator: int
    from_s: float
    until_s: float


AnyEntry = Usage | Struck | Healed | Restarted | Sighting | Gauge | Counters | Unreachable
_decode = msgspec.json.Decoder(AnyEntry).decode

E = TypeVar("E")


class Journal:
    def __init__(self, folder: Path) -> None:
        self._path = folder / JOURNAL_NAME

    def add(self, entry: AnyEntry, *, durable: bool = False) -> None:
        with self._path.open("ab") as file:
            # The line break comes first, to end a line that a power cut tore.
            file.write(b"\n" + msgspec.json.encode(entry))
            if durable:
                file.flush()
                os.fsync(file.fileno())


def read_journals(folders: Iterable[Path]) -> list[AnyEntry]:
    """The whole lines of every journal in or below `folders`."""
    entries = []
    for path in sorted({path for folder in folders for path in folder.rglob(JOURNAL_NAME)}):
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(msgspec.DecodeError):
                entries.append(_decode(line))
    return entries


def only(kind: type[E], entries: Iterable[AnyEntry]) -> list[E]:
    return [entry for entry in entries if isinstance(entry, kind)]
