"""Where a member last belonged to the replica set. It tells one that was dropped from one that has moved."""

from pathlib import Path

from shoal.durable import write_private

NOTE = "seat"


def note(folder: Path, host: str) -> None:
    write_private(folder / NOTE, host)


def read(folder: Path) -> str:
    try:
        return (folder / NOTE).read_text(errors="replace")
    except FileNotFoundError:
        return ""
