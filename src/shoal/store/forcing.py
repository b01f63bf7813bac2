"""A member notes a forced start before its mongod runs, and keeps the note until the store has it.

A start is named after a stop of its leader. If a member crashes, the others start anew under another name,
and it may return with the first. So a note also lists the names that earlier tries can have had. No later
start with such a name can find it in its store, since its leader's log ends before that stop.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from shoal.store.base import Store
from shoal.system.durable import sync, write_private

NOTE, TRIES, STOPS = "forced", "forced-tries", "stops"
STOPS_KEPT = 8


def note_stops(folder: Path, stop_ids: Iterable[str]) -> None:
    """Of members that may lead a start, and die before this one has heard of it."""
    with contextlib.suppress(OSError):  # Without them, the keys may be suspended twice.
        known = _names(folder / STOPS)
        if new := [each for each in stop_ids if each not in known]:
            write_private(folder / STOPS, " ".join([*known, *new][-STOPS_KEPT:]))


def note(folder: Path, start: str) -> None:
    earlier = {*tries(folder), *_names(folder / NOTE), *_names(folder / STOPS)}
    # In this order: beside an earlier note that the store has had, they would hide this start.
    write_private(folder / NOTE, start)
    write_private(folder / TRIES, " ".join(earlier - {start}))
    sync(folder)


def owed(folder: Path) -> str | None:
    """The name of that start, which is the same on all its members."""
    try:
        return (folder / NOTE).read_text()
    except (FileNotFoundError, PermissionError):
        return None


def tries(folder: Path) -> list[str]:
    """The names for which that start stands too."""
    return _names(folder / TRIES)


def end(folder: Path) -> None:
    for name in NOTE, TRIES:
        (folder / name).unlink(missing_ok=True)


def named_by(store: Store) -> str | None:
    """The forced start that a replica set's primary shows to its clients."""
    return store.forced_start() if hasattr(store, "forced_start") else None


def _names(path: Path) -> list[str]:
    try:
        return path.read_text("ascii", "replace").split()
    except (FileNotFoundError, PermissionError):
        return []
