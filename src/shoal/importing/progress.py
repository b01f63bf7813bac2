"""What an import has finished, so that it can go on after a kill."""

import contextlib
import hashlib
import re
import shutil
from concurrent.futures import Executor
from pathlib import Path

import msgspec

from shoal.model.format import FileInfo, FolderWriter, SliceInfo, hash_file, is_writers_file
from shoal.model.uploading import Uploader

PROGRESS_FOLDER = "importing"

_OWN_FOLDER = re.compile(r"[0-9a-f]{16}|[0-9a-f]{40}")  # A recipe's records, or a commit's downloads.


class ImportedPart(msgspec.Struct, frozen=True):
    """The ends, or a layer."""

    trunk: FileInfo
    slices: list[SliceInfo] = []
    floor: int | None = None
    hidden: bytes = b""  # The calibration's state after a layer.
    picks: list[int] = []  # By expert.

    def hashes(self) -> list[str]:
        return [self.trunk.hash, *(info.hash for info in self.slices)]


class Progress:
    """`recipe` says all that the parts depend on. What was made under another is removed.

    With an uploader, a part's slices leave the disk once its record is written and the store has them.
    """

    def __init__(self, out: Path, recipe: str, uploader: Uploader | None) -> None:
        self._out, self._uploader = out, uploader
        self._folder = out / PROGRESS_FOLDER / hashlib.sha256(recipe.encode()).hexdigest()[:16]
        self.parts: list[ImportedPart] = []

    def resume(self, writer: FolderWriter, pool: Executor) -> None:
        """Takes the parts up to the first that is not whole.

        The later ones keep their files, since a store that refuses a key only seems to lack its slices.
        """
        files, begun = self._out / "files", self._folder.parent.glob("*")
        is_resumed = any(_OWN_FOLDER.fullmatch(path.name) for path in begun)
        self._folder.mkdir(parents=True, exist_ok=True)
        while part := self._read(len(self.parts)):
            uploaded = {info.hash for info in part.slices if self._uploader and self._uploader.has(info)}
            if not all(pool.map(_is_whole, map(writer.path, set(part.hashes()) - uploaded))):
                break
            self._keep(part)
        if not self.parts:  # Each layer was calibrated with the ends.
            for record in self._folder.iterdir():
                record.unlink()
        kept = {file_hash for part in self.parts for file_hash in part.hashes()}
        later = filter(None, map(self._read, range(len(self.parts), len(list(self._folder.iterdir())))))
        kept.update(each for part in later for each in part.hashes() if _is_whole(writer.path(each)))
        for path in files.iterdir() if is_resumed else ():
            if is_writers_file(path) and path.name not in kept:
                path.unlink()

    def add(self, part: ImportedPart) -> None:
        record = msgspec.msgpack.encode(part)
        (self._folder / str(len(self.parts))).write_bytes(hashlib.sha256(record).digest() + record)
        self._keep(part)

    def _keep(self, part: ImportedPart) -> None:
        self.parts.append(part)
        if self._uploader:
            self._uploader.move(self._out / "files", part.slices)

    def finish(self) -> None:
        for path in self._folder.parent.glob("*"):
            if _OWN_FOLDER.fullmatch(path.name):
                shutil.rmtree(path, ignore_errors=True)
        with contextlib.suppress(OSError):  # It may hold the user's own files.
            self._folder.parent.rmdir()

    def _read(self, index: int) -> ImportedPart | None:
        path = self._folder / str(index)
        data = path.read_bytes() if path.exists() else b""
        digest, record = data[:32], data[32:]
        return (
            msgspec.msgpack.decode(record, type=ImportedPart)
            if hashlib.sha256(record).digest() == digest
            else None
        )


def _is_whole(path: Path) -> bool:
    return path.exists() and hash_file(path) == path.name
