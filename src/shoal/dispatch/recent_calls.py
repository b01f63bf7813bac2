"""Each call for a chat is noted before it leaves, in memory that outlasts this process.

The log of credit lists a call only some 50 ms later, and under a new secret only a listed call can be
claimed. No disk is involved, so none can hold a call up. See journal/unpaid-calls.md.

A file is a ring of calls, then the name of their tickets' secret, and then its coordinator's folder.
"""

import asyncio
import contextlib
import logging
import mmap
import os
import re
import secrets
import struct
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from shoal.dispatch.devices.tickets import NAME_BYTES, name_of
from shoal.ledger.records import CLAIM_WINDOW_S, UNPAID
from shoal.wire.messages import ID_CHARS

log = logging.getLogger(__name__)

MEMORY = Path("/dev/shm" if sys.platform == "linux" else "/tmp")
PREFIX = "shoal-calls"
REFRESH_S, ABANDONED_S = 3600, 2 * CLAIM_WINDOW_S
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

    async def keep_fresh(self) -> None:
        """Writes through a mapping leave the file's time as it was."""
        while True:
            with contextlib.suppress(OSError):
                os.utime(self.path)
            await asyncio.sleep(REFRESH_S)


def left_behind(folder: Path, index: int, dispatchers: int) -> Iterator[tuple[Path, list[Asked]]]:
    """By this folder's earlier dispatchers, as unpaid calls. Its empty files go, and abandoned ones."""
    for path, number, signer, home in every_ring():
        with contextlib.suppress(OSError):
            if home == folder.resolve() and number % dispatchers == index:
                ring = _CALL.iter_unpack(path.read_bytes()[:_RING_BYTES])
                if calls := [call for call in ring if call[-1]]:
                    yield (
                        path,
                        [(device.decode(), run + UNPAID + signer, *its) for device, run, *its in calls],
                    )
                else:
                    path.unlink()
            # A folder that can't be seen from here may be another container's.
            elif time.time() - path.stat().st_mtime > ABANDONED_S and not os.path.lexists(home):
                path.unlink()


def every_ring() -> Iterator[tuple[Path, int, bytes, Path]]:
    """Each with its dispatcher's number, signer and folder. Only this user's: anyone can put a file there."""
    for path in MEMORY.glob(f"{PREFIX}-*"):
        if (name := _NAME.fullmatch(path.name)) and len(end := _read_own_end(path)) > NAME_BYTES:
            yield path, int(name[1]), end[:NAME_BYTES], Path(os.fsdecode(end[NAME_BYTES:]))


def _read_own_end(path: Path) -> bytes:
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    # With an opener, the descriptor is closed even if it turns out to be a folder's.
    with contextlib.suppress(OSError), open(path, "rb", opener=lambda name, _: os.open(name, flags)) as file:
        if os.fstat(file.fileno()).st_uid == os.geteuid():
            file.seek(_RING_BYTES)
            return file.read()
    return b""
