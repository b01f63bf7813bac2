"""Credit that a dispatcher could not store waits on its disk for the next start.

Devices could claim that work, but not once the secret is replaced, for which all coordinators stop.
A file's name has its dispatcher's number and its checksum, so no stop overwrites one that is still unread.
An earlier process's log of credit is read in the same way, and so are its chains and last calls.
"""

import contextlib
import hashlib
import logging
import re
import threading
from collections.abc import Iterable
from pathlib import Path

import msgspec

from shoal.dispatch.chain_log import CHAINS_PREFIX
from shoal.dispatch.credit_log import PAGE_PREFIX, read_page
from shoal.dispatch.recent_calls import left_behind
from shoal.ledger.records import CreditBatch, encode
from shoal.ledger.writer import CreditWriter
from shoal.system.disk import Disk
from shoal.system.durable import write_private

log = logging.getLogger(__name__)

# Up to 0.3.0 it had no checksum.
_NAME = re.compile(
    rf"(unstored-credit|{PAGE_PREFIX}|{CHAINS_PREFIX})-(?P<index>\d+)(-(?P<checksum>\w+))?(?P<draft>\.partial)?"
)


class Unstored:
    def __init__(self, folder: Path, writer: CreditWriter, index: int = 0, dispatchers: int = 1) -> None:
        """Those that run now share the files of all that ran before."""
        self._folder, self._writer, self._index = folder, writer, index
        self._adopted: set[Path] = set()
        self._writing, self._disk = threading.Lock(), Disk()
        for path in folder.iterdir():
            if (name := _NAME.fullmatch(path.name)) and int(name["index"]) % dispatchers == index:
                if name["draft"]:
                    self._adopted.add(path)  # A crash cut its writing short. Other files have its credit.
                else:
                    self._adopt(path, name["checksum"])
        for path, calls in left_behind(folder, index, dispatchers):
            for call in calls:
                writer.credit(*call)
            self._adopted.add(path)

    def on_committed(self) -> None:
        while self._adopted:
            with contextlib.suppress(OSError):  # Storing it twice is harmless.
                self._adopted.pop().unlink()

    def keep(self, pages: Iterable[Path] = ()) -> None:
        """At a stop. The writer has all that these pages of the log hold."""
        self._adopted.update(pages)
        if not (batch := self._writer.unstored()).runs:
            self.on_committed()
        elif path := self._write(encode(batch)):
            self._keep_only(path)

    async def keep_meanwhile(self) -> bool:
        """While the store is away, in case of a crash. Returns whether the disk has all of it."""
        if not (batch := self._writer.unstored()).runs:
            return True
        try:
            path = await self._disk.write(self._write, encode(batch))
        except OSError as error:  # If it lands later, the next start stores it again, which is harmless.
            log.error("cannot keep credit in %s: %s", self._folder, error)
            return False
        if path:
            self._keep_only(path)
        return bool(path)

    def _keep_only(self, path: Path) -> None:
        self._adopted.discard(path)
        self.on_committed()
        self._adopted.add(path)

    def _write(self, data: bytes) -> Path | None:
        path = self._folder / f"unstored-credit-{self._index}-{_checksum(data)}"
        try:
            with self._writing:
                write_private(path, data)
        except OSError as error:
            log.error("cannot keep credit in %s: %s", path, error)
            return None
        return path

    def _adopt(self, path: Path, checksum: str | None) -> None:
        try:
            data = path.read_bytes()
            if path.name.startswith((PAGE_PREFIX, CHAINS_PREFIX)):
                for call in read_page(data):
                    self._writer.credit(*call)
            elif checksum in (None, _checksum(data)):
                self._writer.adopt(msgspec.msgpack.decode(data, type=CreditBatch))
            else:
                raise msgspec.DecodeError("it is damaged, so devices must claim that work")
            self._adopted.add(path)
        except (OSError, msgspec.DecodeError) as error:
            log.error("cannot read the credit in %s: %s", path, error)


def _checksum(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
