"""Credit that a stopping dispatcher could not store waits on its disk for its next start.

Devices could claim that work, but not once the secret is replaced, for which all coordinators stop.
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from shoal.durable import write_private
from shoal.ledger.records import CreditBatch, encode
from shoal.ledger.writer import CreditWriter

log = logging.getLogger(__name__)


class Unstored:
    def __init__(self, path: Path, writer: CreditWriter) -> None:
        self._path, self._writer, self._is_pending = path, writer, False
        try:
            writer.adopt(msgspec.msgpack.decode(path.read_bytes(), type=CreditBatch))
            self._is_pending = True
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            log.error("cannot read the credit in %s: %s", path, error)

    def on_committed(self) -> None:
        if self._is_pending:
            self._is_pending = False
            with contextlib.suppress(OSError):  # Storing it twice is harmless.
                self._path.unlink()

    def keep(self) -> None:
        if (batch := self._writer.unstored()).runs:
            try:
                write_private(self._path, encode(batch))
            except OSError as error:
                log.error("cannot keep credit in %s: %s", self._path, error)
