"""Where a member last belonged to the replica set, and whom its settings had beside it.

These tell a member that was dropped from one that has moved, and old settings from new ones.
"""

import os
from pathlib import Path

from shoal.system.durable import write_private

NOTE, KNOWN, DROPPED = "seat", "known-hosts", "dropped-hosts"
LEFT = "left"  # The folder was set aside for a restore, and its member has not run since.


def note(folder: Path, host: str) -> None:
    write_private(folder / NOTE, host)


def read(folder: Path) -> str:
    try:
        return (folder / NOTE).read_text(errors="replace")
    except FileNotFoundError:
        return ""


def note_set_aside(folder: Path) -> None:
    write_private(folder / LEFT, "")


def is_put_back(folder: Path) -> bool:
    return os.access(folder / LEFT, os.F_OK)


def end_put_back(folder: Path) -> None:
    (folder / LEFT).unlink(missing_ok=True)


def note_hosts(path: Path, hosts: list[str]) -> None:
    write_private(path, "\n".join(hosts))


def read_hosts(path: Path) -> list[str] | None:
    try:
        return path.read_text(errors="replace").split()
    except FileNotFoundError:
        return None
