"""The trial of a restore is another cluster, even at a live coordinator's address.

It has its own name and tickets, so no receipt passes between the two. Its dispatchers' URLs end in `PATH`.
A device signs the URL that it dials, so one that a live assignment sent there is not let in.
Its URLs for publishing end in `PATH` too, since it shares the admin key.
"""

import asyncio
import contextlib
import os
from pathlib import Path

from shoal.store import identity
from shoal.store.base import Store, StoreAway
from shoal.system.durable import write_private

PATH = "/trial"
RETRY_S = 0.1
_NOTE = "restored-as-trial"
MISDIRECTED = "a trial and the live cluster share this address: give the trial its own `public_host`"
NOT_LIVE = "the trial of a restore answers here: ask a live coordinator, or give --trial if you mean this one"


def note_restore(folder: Path, is_trial: bool) -> None:
    if is_trial:
        write_private(folder / _NOTE, "")
    else:
        (folder / _NOTE).unlink(missing_ok=True)


def is_trials_folder(folder: Path) -> bool | None:
    """None if it can't tell. It has an identity only once it has served."""
    seen = identity.Witness(folder).read()
    return seen.is_trial if seen else os.access(folder / _NOTE, os.F_OK) or None


async def is_trial(folder: Path, store: Store) -> bool:
    """A live folder follows no trial, so it need not ask the store."""
    if (seen := identity.Witness(folder).read()) and not seen.is_trial:
        return False
    return bool((found := await identity.read(store)) and found.is_trial)


async def path_once_known(folder: Path, store: Store) -> str:
    """`PATH` in a trial, and otherwise nothing."""
    while True:
        with contextlib.suppress(StoreAway):
            return PATH if await is_trial(folder, store) else ""
        await asyncio.sleep(RETRY_S)
