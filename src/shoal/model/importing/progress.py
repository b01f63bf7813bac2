"""What an import has finished, so that it can go on after a kill."""

import hashlib
import re
import shutil
from concurrent.futures import Executor
from pathlib import Path

import msgspec

from shoal.model.format import FileInfo, FolderWriter, SliceInfo, hash_file

PROGRESS_FOLDER = "importing"

_MODEL_FILE = re.compile(r"[0-9a-f]{64}(\.partial)?")


class ImportedPart(msgspec.Struct, frozen=True):
    """The ends, or a layer."""

    trunk: FileInfo
    slices: list[SliceInfo] = []
    floor: int | None = None
    hidden: bytes = b""  # The calibration's state after a layer.

    def hashes(self) -> list[str]:
        return [self.trunk.hash, *(info.hash for info in self.slices)]


class Progress:
    """`recipe` says all that the parts depend on. What was made under another is removed."""

    def __init__(self, out: Path, recipe: str) -> None:
        self._out = out
        self._folder = out / PROGRESS_FOLDER / hashlib.sha256(recipe.encode()).hexdigest()[:16]
        self.parts: list[ImportedPart] = []

    def resume(self, writer: FolderWriter, pool: Executor) -> None:
        """Takes the parts up to the first that is not whole."""
        while part := self._read(len(self.parts)):
            if not all(pool.map(_is_whole, map(writer.path, part.hashes()))):
                break
            self.parts.append(part)
        kept = {file_hash for part in self.parts for file_hash in part.hashes()}
        for path in (self._out / "files").iterdir():
            if _MODEL_FILE.fullmatch(path.name) and path.name not in kept:
                path.unlink()

    def add(self, part: ImportedPart) -> None:
        record = msgspec.msgpack.encode(part)
        self._folder.mkdir(parents=True, exist_ok=True)
        (self._folder / str(len(self.parts))).write_bytes(hashlib.sha256(record).digest() + record)
        self.parts.append(part)

    def finish(self) -> None:
        shutil.rmtree(self._out / PROGRESS_FOLDER, ignore_errors=True)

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
