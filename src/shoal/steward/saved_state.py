"""Writes the file that `read_saved` reads."""

import logging
from pathlib import Path

import msgspec

from shoal.cluster.state import EARLIER_SAVED_NAME, SAVED_NAME, State
from shoal.system.disk import Disk
from shoal.system.durable import write_whole

log = logging.getLogger(__name__)


class SavedState:
    def __init__(self, folder: Path) -> None:
        self._path, self._disk, self._failure = folder / SAVED_NAME, Disk(), ""
        self._state: State | None = None

    async def save(self, state: State | None) -> None:
        """If that fails, the next call tries again."""
        if state is None or state is self._state:
            return
        try:
            await self._disk.write(write_whole, self._path, msgspec.msgpack.encode(state))
            if self._state is None:
                await self._disk.write(self._path.with_name(EARLIER_SAVED_NAME).unlink, missing_ok=True)
            self._state, self._failure = state, ""
        except OSError as error:
            if self._failure != str(error):
                self._failure = str(error)
                log.error("cannot save %s: %s", self._path, error)
