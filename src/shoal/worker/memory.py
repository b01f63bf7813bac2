"""What a worker remembers from one run to the next, besides its identity, slices and receipts."""

import datetime
import logging
import os
import zlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from shoal.system.durable import write_private
from shoal.wire.messages import Name

log = logging.getLogger(__name__)

MEMORY_FILE = "memory.msgpack"
# Each day's count once more. It is written in place, which a full disk allows, and 0.2.1 leaves it alone.
TRAFFIC_FILE, TRAFFIC_FILE_BYTES = "traffic", 4096


class Memory(msgspec.Struct):
    name: Name | None = None
    owner: Name | None = None
    day: datetime.date | None = None
    traffic_bytes: int = 0  # On that day.
    device: str = ""  # Whose the name and the owner are.
    urls: list[str] = []  # As they were last given.
    fronts: list[str] = []  # The coordinators that those named.
    elsewhere: list[str] = []  # Those of the other open fleets.
    cluster: str = ""  # And their cluster's name.
    other_days: dict[datetime.date, int] = {}  # Their traffic. It is replaced, and never changed in place.


def load_memory(folder: Path, device: str) -> Memory:
    """An identity that is new to the folder must not give its credit to the last one's owner."""
    memory = _read(folder)
    if memory.device not in ("", device):
        memory.name = memory.owner = None
    memory.device = device
    return memory


def has_run(folder: Path) -> bool:
    return _read(folder).day is not None


def forget_labels(folder: Path) -> None:
    save_memory(replace(_read(folder), name=None, owner=None), folder)


def save_memory(memory: Memory, folder: Path) -> bool:
    """Returns whether its counts of traffic are on the disk."""
    days = memory.other_days | ({memory.day: memory.traffic_bytes} if memory.day else {})
    counts = zlib.compress(msgspec.msgpack.encode(days)).ljust(TRAFFIC_FILE_BYTES)  # For zlib's checksum.
    is_saved = False
    for write, name, data in (
        (write_private, MEMORY_FILE, msgspec.msgpack.encode(memory)),
        (_write_in_place, TRAFFIC_FILE, counts),
    ):
        try:
            write(folder / name, data)
            is_saved = True
        except OSError as error:
            log.warning("Could not write %s: %s", folder / name, error.strerror)
    return is_saved


def _write_in_place(path: Path, data: bytes) -> None:
    path.touch(0o600)
    with path.open("r+b") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def _read(folder: Path) -> Memory:
    """None of it is worth refusing to start for."""
    try:
        memory = msgspec.msgpack.decode((folder / MEMORY_FILE).read_bytes(), type=Memory)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        memory = Memory()
    for day, size_bytes in _read_days(folder).items():
        if day == memory.day:
            memory.traffic_bytes = max(memory.traffic_bytes, size_bytes)
        elif size_bytes > memory.other_days.get(day, 0):
            memory.other_days = memory.other_days | {day: size_bytes}
    return memory


def _read_days(folder: Path) -> dict[datetime.date, int]:
    try:
        data = zlib.decompress((folder / TRAFFIC_FILE).read_bytes())
        return msgspec.msgpack.decode(data, type=dict[datetime.date, int])
    except (OSError, zlib.error, msgspec.DecodeError):
        return {}
