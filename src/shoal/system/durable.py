"""Writes files whole or not at all, and makes them outlast a loss of power."""

import errno
import itertools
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
    _write(path, data, 0o666)


def write_private(path: Path, data: bytes | str) -> None:
    """Whole, on the disk, and for its owner's eyes alone."""
    make_folder(path.parent)
    _write(path, data.encode() if isinstance(data, str) else data, 0o600)


def make_folder(folder: Path) -> None:
    missing = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for each in missing:
        sync_names(each.parent)


def free_name(path: Path) -> Path:
    """For a copy that is kept: `path`, or that with a number if an earlier copy has the name."""
    numbered = (Path(f"{path}-{number}") for number in itertools.count(2))
    return next(each for each in itertools.chain([path], numbered) if not each.exists())


def _write(path: Path, data: bytes, mode: int) -> None:
    draft = path.with_name(f"{path.name}.partial")
    draft.unlink(missing_ok=True)  # It would keep its permissions.
    with open(draft, "xb", opener=partial(os.open, mode=mode)) as file:
        try:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        except OSError:
            draft.unlink()  # It would keep a full disk full.
            raise
    draft.replace(path)
    sync_names(path.parent)


def sync_names(folder: Path) -> None:
    """Windows opens no folder, and some network file systems sync none."""
    try:
        sync(folder)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise
