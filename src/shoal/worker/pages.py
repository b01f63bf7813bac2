"""Receipts on disk: a folder for each device and cluster, with files that are called pages.

A page is a row of entries: a marker, a size, a checksum and a receipt. No entry depends on another, so a
reader finds the next marker after any damage. Checksums matter, since a damaged claim would bar the device.
"""

import contextlib
import hashlib
import io
import logging
import secrets
import struct
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from shoal.system.durable import write_private
from shoal.worker.receipts import Receipt

log = logging.getLogger(__name__)

_NAME = "[0-9a-f]" * 16
PAGES = f"{_NAME}.page"
DRAFTS = f"{PAGES}.partial"
MARKER = b"\xc1Shoal\x00\x01"
_HEAD = struct.Struct("<8sII")


class Folders:
    """One device's. Their names are hashes, since a cluster may call itself anything."""

    def __init__(self, worker_folder: Path, device: str) -> None:
        self._root, self._device = worker_folder / "receipts", _name_of(device)

    def of(self, cluster: str) -> Path:
        return self._root / f"{self._device}-{_name_of(cluster)}"

    def new_page(self, cluster: str) -> Path:
        return self.of(cluster) / f"{secrets.token_hex(8)}.page"

    def new_pages(self, receipts: Iterable[Receipt]) -> dict[Path, list[Receipt]]:
        """One for each cluster."""
        by_cluster: dict[str, list[Receipt]] = {}
        for receipt in receipts:
            by_cluster.setdefault(receipt.cluster, []).append(receipt)
        return {self.new_page(cluster): held for cluster, held in by_cluster.items()}

    def last_cluster(self) -> str:
        """The one whose folder changed last, if that has receipts."""
        changed_at = self._changed_at(self._device)
        found = read_folder(max(changed_at, key=changed_at.__getitem__)) if changed_at else ()
        return next((receipt.cluster for _, held in found for receipt in held), "")

    def has_pages_beside(self, cluster: str) -> bool:
        found = self._root.glob(f"{self._device}-{_NAME}/{PAGES}")
        return any(page.parent != self.of(cluster) for page in found)

    def sweep(self, changed_before: float, sparing: str) -> None:
        """Deletes the folders that are too old to be claimed, of any identity."""
        for folder, changed_at in self._changed_at(_NAME).items():
            if changed_at < changed_before and folder != self.of(sparing):
                with contextlib.suppress(OSError):
                    delete([*folder.glob(PAGES), *folder.glob(DRAFTS)])
                    folder.rmdir()

    def delete_drafts(self) -> None:
        delete(list(self._root.glob(f"{self._device}-{_NAME}/{DRAFTS}")))

    def _changed_at(self, device: str) -> dict[Path, float]:
        times = {}
        with contextlib.suppress(OSError):
            for folder in self._root.glob(f"{device}-{_NAME}"):
                times[folder] = folder.stat().st_mtime
        return times


def encode_entry(receipt: Receipt, page: Path) -> bytes:
    body = msgspec.msgpack.encode(receipt)
    return _HEAD.pack(MARKER, len(body), zlib.crc32(body, _seed(page))) + body


def write_page(page: Path, receipts: list[Receipt]) -> bool:
    """Returns whether it is whole and synced."""
    data = io.BytesIO()  # A join would hold all entries twice.
    data.writelines(encode_entry(receipt, page) for receipt in receipts)
    try:
        write_private(page, data.getvalue())
    except OSError as error:
        log.warning("Could not write %s: %s", page, error.strerror)
        return False
    return True


def read_folder(folder: Path) -> Iterator[tuple[Path, Iterator[Receipt]]]:
    """Leaves out a page that the system can't read now, so that it stays for a later run."""
    for page in list(folder.glob(PAGES)):
        with contextlib.suppress(OSError):
            yield page, _decode_entries(page.read_bytes(), _seed(page))


def delete(paths: Iterable[Path]) -> None:
    """If that fails, their receipts are claimed twice, which is harmless."""
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _decode_entries(data: bytes, seed: int) -> Iterator[Receipt]:
    at = 0
    while 0 <= (at := data.find(MARKER, at)) <= len(data) - _HEAD.size:
        _, size_bytes, checksum = _HEAD.unpack_from(data, at)
        end = at + _HEAD.size + size_bytes
        body = memoryview(data)[at + _HEAD.size : end]
        at += 1
        if end <= len(data) and zlib.crc32(body, seed) == checksum:
            with contextlib.suppress(msgspec.DecodeError):
                yield msgspec.msgpack.decode(body, type=Receipt)
                at = end


def _seed(page: Path) -> int:
    """An entry is sound only in its own folder. Elsewhere its ticket would be taken for a forgery."""
    return zlib.crc32(page.parts[-2].encode())


def _name_of(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]
