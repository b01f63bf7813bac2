"""What a worker remembers from one run to the next, besides its identity, slices and receipts."""

import datetime
import logging
from pathlib import Path

import msgspec
from msgspec.structs import replace

from shoal.durable import write_private
from shoal.wire.messages import Name

log = logging.getLogger(__name__)

MEMORY_FILE = "memory.msgpack"


class Memory(msgspec.Struct):
    name: Name | None = None
    owner: Name | None = None
    day: datetime.date | None = None
    traffic_bytes: int = 0  # On that day.
    device: str = ""  # Whose the name and the owner are.
    urls: list[str] = []  # As they were last given.
    fronts: list[str] = []  # The coordinators that those named.
    other_days: dict[datetime.date, int] = {}  # Their traffic. It is replaced, and never changed in place.


def load_memory(folder: Path, device: str) -> Memory:
    """An identity that is new to the folder must not give its credit to the last one's owner."""
    memory = _read(folder)
    if memory.device not in ("", device):
        memory.name = memory.owner = None
    memory.device = device
    return memory


def forget_labels(folder: Path) -> None:
    save_memory(replace(_read(folder), name=None, owner=None), folder)


def save_memory(memory: Memory, folder: Path) -> None:
    try:
        write_private(folder / MEMORY_FILE, msgspec.msgpack.encode(memory))
    except OSError as error:
        log.warning("Could not write %s: %s", folder / MEMORY_FILE, error.strerror)


def _read(folder: Path) -> Memory:
    """None of it is worth refusing to start for."""
    try:
        return msgspec.msgpack.decode((folder / MEMORY_FILE).read_bytes(), type=Memory)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return Memory()
