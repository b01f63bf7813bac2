"""A retired version's slices stay as long as their keys, so that a device can compute a late claim again.

They go sooner only at an operator's word, for a version that chats need, or to leave the store its room.
"""

import contextlib
import logging
import shutil
from collections.abc import Collection
from pathlib import Path

from shoal.cluster.library import Library

log = logging.getLogger(__name__)

DROP_RETIRED = "drop-retired"  # In the query of an offer that may take their room.


class RetiredSlices:
    def __init__(self, library: Library) -> None:
        self._library = library

    def note(self, slice_hash: str) -> None:
        """Its version retires. If a slice store has the slice, the note is all that stays."""
        with contextlib.suppress(OSError):
            self._library.retired.mkdir(exist_ok=True)
            (self._library.retired / slice_hash).touch(exist_ok=False)

    def take(self, path: Path) -> bool:
        """Moves a file that no version needs here, if it was noted."""
        with contextlib.suppress(OSError):
            if (note := self._library.retired / path.name).exists():
                path.replace(note)
                path.unlink(missing_ok=True)  # A rename does nothing if both are links to one file.
                return True
        return False

    def sweep(self, in_use: Collection[str], spare_bytes: int) -> None:
        library = self._library
        for path in self._sizes():
            is_back = path.name in in_use and (library.files / path.name).exists()
            if is_back or not library.keys_file(path.name).exists():
                path.unlink(missing_ok=True)
        self.give_way(spare_bytes)

    @property
    def size_bytes(self) -> int:
        return sum(self._sizes().values())

    def give_way(self, free_bytes: float) -> None:
        """Until so much of the disk is free."""
        for path, size_bytes in self._sizes().items():
            if shutil.disk_usage(self._library.root).free >= free_bytes:
                return
            if size_bytes:
                log.warning("removed %s for its room, though a late claim may need it", path)
                path.unlink(missing_ok=True)

    def _sizes(self) -> dict[Path, int]:
        """The oldest first. An operator may delete any of them, or their folder."""
        found = []
        with contextlib.suppress(FileNotFoundError):
            found = [(path.stat(), path) for path in self._library.retired.iterdir()]
        return {path: stat.st_size for stat, path in sorted(found, key=lambda each: each[0].st_ctime_ns)}
