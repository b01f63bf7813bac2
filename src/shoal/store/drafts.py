"""A backup appears whole or not at all. A draft is locked for as long as its writer lives."""

import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from shoal.errors import BadInput
from shoal.system.durable import make_folder, sync_names

SUFFIX = ".shoal-draft"


@contextlib.contextmanager
def drafting(path: Path) -> Iterator[Path]:
    _refuse_existing(path)
    make_folder(path.parent)
    for left in path.parent.glob(f"*{SUFFIX}"):
        with contextlib.suppress(OSError), left.open("rb") as file:
            if left.stat().st_size:  # An empty one may be about to be locked.
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                left.unlink()
    descriptor, name = tempfile.mkstemp(SUFFIX, dir=path.parent)
    draft = Path(name)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield draft
        os.fsync(descriptor)
        _refuse_existing(path)
        draft.rename(path)
        try:
            sync_names(path.parent)
        except OSError:
            path.unlink()
            raise
    finally:
        draft.unlink(missing_ok=True)
        os.close(descriptor)


def _refuse_existing(path: Path) -> None:
    if path.exists():
        raise BadInput(f"{path} exists already")
