"""Each call for a chat is noted before it leaves, in memory that outlasts this process.

The log of credit lists a call only some 50 ms later, and under a new secret only a listed call can be
claimed. No disk is involved, so none can hold a call up. See journal/unpaid-calls.md.

A file is a ring of calls, then the name of their tickets' secret, and then its coordinator's folder.
"""

import contextlib
import logging
import mmap
import os
import re
import secrets
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

from shoal.dispatch.devices.tickets import NAME_BYTES, name_of
from shoal.ledger.records import UNPAID
from shoal.wire.messages import ID_CHARS

log = logging.getLogger(__name__)

MEMORY = Path("/dev/shm" if sys.platform == "linux" else "/tmp")
PREFIX = "shoal-calls"
_NAME = re.compile(rf"{PREFIX}-(\d+)-\w+")
# A device, a run, a first piece and a count. The count is written last, so a kill leaves no half call.
_CALL = struct.Struct(f"<{ID_CHARS}s16sQI")
_CALL_BYTES = _CALL.size
_RING_BYTES = 8192 * _CALL_BYTES  # Over half a second of a dispatcher that is full.

Asked = tuple[str, bytes, int, int]


class RecentCalls:
    def __init__(self, folder: Path, index: int, ticket_secret: bytes) -> None:
        self.path, self._at = MEMORY / f"{PREFIX}-{index}-{secrets.token_hex(8)}", 0
        try:
            with os.fdopen(os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                # All of it now, since a mapped page that finds no room kills the process.
                file.write(bytes(_RING_BYTES) + name_of(ticket_secret) + bytes(folder.resolve()))
                file.flush()
                self._ring = mmap.mmap(file.fileno(), _RING_BYTES)
        except OSError as error:  # That stops no chat.
            log.error("cannot note calls in %s: %s", self.path, error)
            self._ring = mmap.mmap(-1, _RING_BYTES)
            with contextlib.suppress(OSError):
                self.path.unlink()

    def note(self, device: str, run: bytes, first: int, pieces: int) -> None:
        _CALL.pack_into(self._ring, self._at, device.encode(), run, first, pieces)
        self._at = (self._at + _CALL_BYTES) % _RING_BYTES


def left_behind(folder: Path, index: int, dispatchers: int) -> Iterator[tuple[Path, list[Asked]]]:
    """By this folder's earlier dispatchers, as unpaid calls. Empty files go, as do those of no folder."""
    for path in MEMORY.glob(f"{PREFIX}-*"):
        name = _NAME.fullmatch(path.name)
        if not name or len(data := _read_own(path)) <= _RING_BYTES + NAME_BYTES:
            continue
        signer, home = data[_RING_BYTES:][:NAME_BYTES], data[_RING_BYTES + NAME_BYTES :]
        is_own = home == bytes(folder.resolve()) and int(name[1]) % dispatchers == index
        if is_own and (calls := [call for call in _CALL.iter_unpack(data[:_RING_BYTES]) if call[-1]]):
            yield path, [(device.decode(), run + UNPAID + signer, *its) for device, run, *its in calls]
        elif is_own or not os.path.lexists(home):
            with contextlib.suppress(OSError):
                path.unlink()


def _read_own(path: Path) -> bytes:
    """Any user of this machine can put a file there."""
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    with contextlib.suppress(OSError), os.fdopen(os.open(path, flags), "rb") as file:
        if os.fstat(file.fileno()).st_uid == os.geteuid():
            return file.read()
    return b""
