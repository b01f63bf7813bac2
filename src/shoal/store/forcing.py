"""A member notes a forced start before its mongod runs, and keeps the note until the store has it."""

from pathlib import Path

from shoal.durable import sync, write_private
from shoal.store.base import Store

NOTE = "forced"


def note(folder: Path, start: str) -> None:
    write_private(folder / NOTE, start)
    sync(folder)


def owed(folder: Path) -> str | None:
    """The name of that start, which is the same on all its members."""
    try:
        return (folder / NOTE).read_text()
    except (FileNotFoundError, PermissionError):
        return None


def end(folder: Path) -> None:
    (folder / NOTE).unlink(missing_ok=True)


def named_by(store: Store) -> str | None:
    """The forced start that a replica set's primary shows to its clients."""
    return store.forced_start() if hasattr(store, "forced_start") else None
