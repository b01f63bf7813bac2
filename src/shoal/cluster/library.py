"""A coordinator's models on disk. The origin writes them, and every role reads them.

files/<hash>      slices, trunk weights and manifests, shared by all versions
keys/<hash>       a slice's check keys, after a checksum
ready/<version>   empty; says that the version was whole when it was checked
"""

import hashlib
import os
from functools import lru_cache
from pathlib import Path

from shoal.errors import BadInput
from shoal.model.format import Manifest, Model

CHECKSUM_BYTES = 32
CACHED_MODELS = 8


class Library:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.files, self.keys_dir, self.ready = root / "files", root / "keys", root / "ready"
        for folder in (self.files, self.keys_dir, self.ready):
            folder.mkdir(parents=True, exist_ok=True)

    def model(self, version: str) -> Model:
        return _open_model(self.files, version)

    def manifest(self, version: str) -> Manifest | None:
        """It may be here before the version's other files are."""
        try:
            return self.model(version).manifest
        except (FileNotFoundError, BadInput):
            return None

    def keys(self, slice_hash: str) -> bytes | None:
        """None if they are gone or damaged. With damaged keys, honest devices would look like liars."""
        try:
            return unseal((self.keys_dir / slice_hash).read_bytes())
        except FileNotFoundError:
            return None

    def save_keys(self, slice_hash: str, keys: bytes) -> None:
        """Durably: they outlive their slice, for late claims, and cannot be made again then."""
        draft = self.keys_dir / f"{slice_hash}.draft"
        draft.write_bytes(hashlib.sha256(keys).digest() + keys)
        _sync(draft)
        draft.replace(self.keys_dir / slice_hash)
        _sync(self.keys_dir)

    def ready_versions(self) -> list[str]:
        return sorted(path.name for path in self.ready.iterdir())

    def mark_ready(self, version: str) -> None:
        (self.ready / version).touch()

    def unmark(self, version: str) -> None:
        (self.ready / version).unlink(missing_ok=True)


def unseal(stored: bytes) -> bytes | None:
    """The keys in a file of them, unless it is damaged."""
    keys = stored[CHECKSUM_BYTES:]
    return keys if hashlib.sha256(keys).digest() == stored[:CHECKSUM_BYTES] else None


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@lru_cache(CACHED_MODELS)
def _open_model(files: Path, version: str) -> Model:
    model = Model((files / version).read_bytes(), files)
    if model.version != version:
        raise BadInput(f"the manifest of version {version} is damaged")
    return model
