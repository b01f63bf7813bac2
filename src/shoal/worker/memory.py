"""What a worker remembers from one run to the next, besides its identity and its slices."""

import contextlib
import datetime
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.durable import write_private
from shoal.model.experts.expert import Slice
from shoal.wire.messages import Name
from shoal.worker.receipts import Receipt, Receipts, split_hashes

log = logging.getLogger(__name__)

MEMORY_FILE, RECEIPTS_FILE = "memory.msgpack", "receipts.msgpack"

T = TypeVar("T")


class Memory(msgspec.Struct):
    name: Name | None = None
    owner: Name | None = None
    day: datetime.date | None = None
    traffic_bytes: int = 0  # On that day.
    device: str = ""  # Whose the name and the owner are.


class Unsettled(msgspec.Struct):
    device: str = ""
    cluster: str = ""
    receipts: list[tuple[bytes, bytes, bytes]] = []  # The ticket, the hashes and the work.


def load_memory(folder: Path, device: str) -> Memory:
    """An identity that is new to the folder must not give its credit to the last one's owner."""
    memory = _read(folder / MEMORY_FILE, Memory)
    if memory.device not in ("", device):
        memory.name = memory.owner = None
    memory.device = device
    return memory


def forget_labels(folder: Path) -> None:
    save_memory(replace(_read(folder / MEMORY_FILE, Memory), name=None, owner=None), folder)


def save_memory(memory: Memory, folder: Path) -> None:
    _write(folder / MEMORY_FILE, memory)


def load_receipts(folder: Path, device: str, slices: Mapping[str, Slice]) -> Receipts:
    """Those that this device can still claim."""
    unsettled, receipts = _read(folder / RECEIPTS_FILE, Unsettled), Receipts()
    for ticket, hashes, work in unsettled.receipts if unsettled.device == device else ():
        with contextlib.suppress(KeyError):
            held = tuple(slices[slice_hash] for slice_hash in split_hashes(hashes))
            receipts.restore(unsettled.cluster, [Receipt(ticket, hashes, work, held)])
    return receipts


def save_receipts(receipts: Receipts, folder: Path, device: str) -> None:
    unclaimed = [(each.ticket, each.hashes, each.work) for each in receipts.unclaimed]
    _write(folder / RECEIPTS_FILE, Unsettled(device, receipts.cluster, unclaimed))


def _read(path: Path, kind: type[T]) -> T:
    """None of it is worth refusing to start for."""
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=kind)
    except (OSError, msgspec.DecodeError):
        return kind()


def _write(path: Path, value: object) -> None:
    try:
        write_private(path, msgspec.msgpack.encode(value))
    except OSError as error:
        log.warning("Could not write %s: %s", path, error.strerror)
