"""A new replica set begins as a copy of a lone coordinator's store, which is retired once it is all there."""

import asyncio
import logging
import sqlite3
from pathlib import Path

from shoal.errors import BadInput
from shoal.store import backup, sqlite_file
from shoal.store.base import Store

log = logging.getLogger(__name__)


async def move_in(store: Store, embedded: Path) -> None:
    try:
        await asyncio.to_thread(sqlite_file.tidy, embedded)
        try:
            log.info("copied %d records from %s", await backup.copy_into(store, embedded), embedded)
        except backup.NotEmpty:
            if not await backup.is_held(store, embedded):  # An earlier try may have got to its end.
                raise
        sqlite_file.retire(embedded)
    except (BadInput, sqlite3.Error, OSError) as error:
        raise BadInput(
            f"{embedded} cannot move in: {error}. Put the live store's file there, "
            "and remove every member's `store` folder"
        ) from None
