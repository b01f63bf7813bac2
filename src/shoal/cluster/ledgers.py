"""A backup from before 0.2.1 names no cluster, but each ledger begins with a random salt.

A folder notes those that it has served, since a damaged store and a stopped member can't be asked.
"""

import contextlib
import hashlib
from pathlib import Path

import msgspec

from shoal.disk import Disk
from shoal.durable import write_whole
from shoal.ledger import records
from shoal.store.base import Store

NOTE = "known-ledgers"


def name(head: bytes) -> str:
    return hashlib.sha256(msgspec.msgpack.decode(head, type=records.Head).salt).hexdigest()[:32]


def known(folder: Path) -> set[str]:
    with contextlib.suppress(OSError):
        return set((folder / NOTE).read_text(errors="replace").split())
    return set()


async def note(folder: Path, store: Store, disk: Disk) -> bool:
    """False if the store has no ledger yet, or the folder cannot save it."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        if head := await store.peek(records.HEAD):
            names = "\n".join(sorted(known(folder) | {name(head.value)}))
            await disk.write(write_whole, folder / NOTE, names.encode())
            return True
    return False
