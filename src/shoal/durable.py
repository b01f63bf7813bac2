"""Writes files whole or not at all, and makes them outlast a loss of power."""

import os
from functools import partial
from pathlib import Path


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_whole(path: Path, data: bytes) -> None:
    """Never in place: a running process may be reading the old file, or have it mapped."""
    draft = _draft(path)
    draft.write_bytes(data)
    draft.replace(path)


def write_private(path: Path, data: bytes | str) -> None:
    """Whole, on the disk, and for its owner's eyes alone."""
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = _draft(path)
    draft.unlink(missing_ok=True)  # It would keep its permissions.
    with open(draft, "xb", opener=partial(os.open, mode=0o600)) as file:
        file.write(data.encode() if isinstance(data, str) else data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def _draft(path: Path) -> Path:
    return path.with_name(f"{path.name}.partial")
