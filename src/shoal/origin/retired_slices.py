"""A retired version's slices stay as long as their keys, so that a device can compute a late claim again.

They give way whenever the disk is needed for anything else.
"""

import contextlib
import shutil
from collections.abc import Collection
from pathlib import Path

from shoal.cluster.library import Library

AMPLE_BYTES = 32 << 30  # They leave as much free as they take, up to this.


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
        library, kept_bytes = self._library, 0
        for path, size_bytes in self._sizes().items():
            is_back = path.name in in_use and (library.files / path.name).exists()
            if is_back or not library.keys_file(path.name).exists():
                path.unlink(missing_ok=True)
            else:
                kept_bytes += size_bytes
        if kept_bytes:
            self._remove_until(spare_bytes + min(kept_bytes, AMPLE_BYTES))

    def give_way(self, wanted_bytes: float) -> int:
        """Frees so much of the disk, if that can be done. Returns how much is free."""
        if self._free_bytes() < wanted_bytes <= self._free_bytes() + sum(self._sizes().values()):
            self._remove_until(wanted_bytes)
        return self._free_bytes()

    def _remove_until(self, free_bytes: float) -> None:
        for path, size_bytes in self._sizes().items():
            if self._free_bytes() >= free_bytes:
                return
            if size_bytes:
                path.unlink(missing_ok=True)

    def _free_bytes(self) -> int:
        return shutil.disk_usage(self._library.root).free

    def _sizes(self) -> dict[Path, int]:
        """The oldest first. An operator may delete any of them, or their folder."""
        found = []
        with contextlib.suppress(FileNotFoundError):
            found = [(path.stat(), path) for path in self._library.retired.iterdir()]
        return {path: stat.st_size for stat, path in sorted(found, key=lambda each: each[0].st_ctime_ns)}
