"""Moves the receipts that 0.2.0 and 0.2.1 left in a worker's folder into pages."""

import contextlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from shoal.worker import pages
from shoal.worker.receipts import Receipt

_NAME = "[0-9a-f]" * 16
_LOG_HEAD = struct.Struct("<II")  # An entry's size and checksum.


class _File(msgspec.Struct):
    device: str
    receipts: list[Receipt]
    cluster: str = ""  # Of the receipts that name none, as those of 0.2.0 don't.
    checksums: list[int] = []  # One for each receipt, or none at all.


def migrate(folder: Path, device: str) -> list[Receipt]:
    """Returns those of the device's receipts that could not be written. Their old file stays."""
    unwritten: list[Receipt] = []
    for path, old in _read_all(folder):
        new = pages.Folders(folder, old.device).new_pages(old.receipts)
        if all(pages.write_page(page, held) for page, held in new.items()):
            pages.delete([path])
        elif old.device == device:
            unwritten += old.receipts
    pages.delete([folder / "receipts.msgpack.partial", *folder.glob(f"receipts-{_NAME}.msgpack.partial")])
    return unwritten


def _read_all(folder: Path) -> Iterator[tuple[Path, _File]]:
    readers = {
        "receipts.msgpack": _read_synced,
        f"receipts-{_NAME}.msgpack": _read_synced,
        f"answered-{_NAME}.log": _read_log,
    }
    for pattern, read in readers.items():
        for path in list(folder.glob(pattern)):
            with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                yield path, read(path.read_bytes())


def _read_synced(data: bytes) -> _File:
    old = msgspec.msgpack.decode(data, type=_File)
    if old.checksums:
        old.receipts = [
            each
            for each, checksum in zip(old.receipts, old.checksums, strict=False)
            if zlib.crc32(b"".join([each.ticket, each.hashes, each.work, *(each.result or ())])) == checksum
        ]
    for receipt in old.receipts:
        receipt.cluster = receipt.cluster or old.cluster
    return old


def _read_log(data: bytes) -> _File:
    old, at = _File("", []), 0
    while at + _LOG_HEAD.size <= len(data):
        size_bytes, checksum = _LOG_HEAD.unpack_from(data, at)
        at += _LOG_HEAD.size + size_bytes
        if size_bytes and zlib.crc32(entry := data[at - size_bytes : at]) == checksum:
            old.device, receipt = msgspec.msgpack.decode(entry, type=tuple[str, Receipt])
            old.receipts.append(receipt)
    return old
