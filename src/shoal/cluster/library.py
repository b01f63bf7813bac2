"""A coordinator's models on disk. The origin writes them, and every role reads them.

files/<hash>      slices, trunk weights and manifests, shared by all versions
keys/<hash>       a slice's check keys, after a seal that ties them to that slice and to the secret
keys/<hash>.2     the same for a retired slice of arithmetic 2, as 0.3.1 hid it from 0.2.1
retired/<hash>    a retired slice, for late claims; empty if it is not kept here, as with a slice store
asked/<hash>      empty; a dispatcher lacks that slice's keys, which another fleet may have
ready/<version>   empty; says that the version was whole when it was checked
"""

import contextlib
import hashlib
import hmac
import os
import threading
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path

from shoal.errors import BadInput
from shoal.model.format import Manifest, Model, read_verified
from shoal.system.durable import write_private

SEAL_BYTES = 32
CACHED_MODELS = 8
HIDDEN = ".2"


class Library:
    def __init__(self, root: Path, check_secret: bytes = b"") -> None:
        self.root, self._check_secret = root, check_secret
        self.files, self.keys_dir, self.ready = root / "files", root / "keys", root / "ready"
        self.borrowed = root / "borrowed"  # Names the keys that rest on one peer's word.
        self.retired = root / "retired"
        self.asked = root / "asked"
        self._missed_keys: set[str] | None = None
        self._saving = threading.Lock()  # The same keys may come from two sides at once.
        self.make_folders()

    def make_folders(self) -> None:
        for folder in (self.files, self.keys_dir, self.ready, self.borrowed, self.asked):
            folder.mkdir(parents=True, exist_ok=True)

    def model(self, version: str) -> Model:
        """Raises Damaged."""
        return _open_model(self.files, version)

    def manifest(self, version: str) -> Manifest | None:
        """It may be here before the version's other files are."""
        try:
            return self.model(version).manifest
        except BadInput:
            return None

    def retired_file(self, slice_hash: str) -> Path | None:
        with contextlib.suppress(OSError):
            if (path := self.retired / slice_hash).stat().st_size:
                return path
        return None

    def keys_file(self, slice_hash: str) -> Path:
        plain, hidden = self.keys_dir / slice_hash, self.keys_dir / (slice_hash + HIDDEN)
        return hidden if not os.access(plain, os.F_OK) and os.access(hidden, os.F_OK) else plain

    def keys(self, slice_hash: str) -> bytes | None:
        """None if they are gone or damaged. With damaged keys, honest devices would look like liars."""
        path, keys = self.keys_file(slice_hash), None
        with contextlib.suppress(OSError):
            keys = self.unseal(slice_hash, path.read_bytes())
        if keys is None:
            self.doubt(path)
            if self._missed_keys is not None:
                self._missed_keys.add(slice_hash)
        return keys

    def keys_or_ask(self, slice_hash: str) -> bytes | None:
        """A device that has changed its fleet claims its last work at the new one."""
        if (keys := self.keys(slice_hash)) is None:
            with contextlib.suppress(OSError):
                (self.asked / slice_hash).touch()
        return keys

    @contextlib.contextmanager
    def noting_missed_keys(self) -> Iterator[set[str]]:
        self._missed_keys = set()
        try:
            yield self._missed_keys
        finally:
            self._missed_keys = None

    def doubt(self, path: Path) -> None:
        """Have the origin check a file again. It goes by the time of change, which a rotting disk keeps."""
        with contextlib.suppress(OSError):
            path.chmod(path.stat().st_mode)

    def save_keys(self, slice_hash: str, keys: bytes, is_borrowed: bool = False) -> None:
        """Durably: they outlive their slice, for late claims, and cannot be made again then."""
        with self._saving:
            if is_borrowed:
                write_private(self.borrowed / slice_hash, b"")
            write_private(self.keys_dir / slice_hash, self._seal(slice_hash, keys) + keys)
            if not is_borrowed:
                (self.borrowed / slice_hash).unlink(missing_ok=True)

    def is_borrowed(self, slice_hash: str) -> bool:
        return (self.borrowed / slice_hash).exists()

    def seal_of(self, slice_hash: str) -> bytes | None:
        """What its file of keys begins with, if that is whole."""
        return self._seal(slice_hash, keys) if (keys := self.keys(slice_hash)) else None

    def note_correction(self) -> None:
        """Keys that a dispatcher may have loaded were wrong, and have been replaced."""
        (self.root / "corrected").touch()

    def corrected_at(self) -> int | None:
        with contextlib.suppress(OSError):
            return (self.root / "corrected").stat().st_mtime_ns
        return None

    def once_had(self, slice_hash: str, keys: bytes) -> bool:
        """Whether a damaged file here still shows that it held these keys."""
        with contextlib.suppress(OSError):
            stored = (self.keys_dir / slice_hash).read_bytes()
            return stored.startswith(self._seal(slice_hash, keys)) != (stored[SEAL_BYTES:] == keys)
        return False

    def unseal(self, slice_hash: str, stored: bytes) -> bytes | None:
        """The keys in a file of them, unless it is damaged, another slice's, or made with another secret."""
        keys = stored[SEAL_BYTES:]
        return keys if self._seal(slice_hash, keys) == stored[:SEAL_BYTES] else None

    def ready_versions(self) -> list[str]:
        try:
            return sorted(path.name for path in self.ready.iterdir())
        except FileNotFoundError:
            return []

    def mark_ready(self, version: str) -> None:
        (self.ready / version).touch()

    def unmark(self, version: str) -> None:
        (self.ready / version).unlink(missing_ok=True)

    def _seal(self, slice_hash: str, keys: bytes) -> bytes:
        return hmac.digest(self._check_secret, slice_hash.encode() + hashlib.sha256(keys).digest(), "sha256")


@lru_cache(CACHED_MODELS)
def _open_model(files: Path, version: str) -> Model:
    return Model(read_verified(files / version), files)
