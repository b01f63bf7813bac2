"""What it takes to use the backups, check keys and admin keys of releases before 0.3.0."""

import contextlib
import hashlib
import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from shoal.cluster import admin_keys
from shoal.cluster.library import SEAL_BYTES, Library
from shoal.config.secrets import Secrets, in_use, key_digest
from shoal.ledger import records
from shoal.store.base import Store
from shoal.system.disk import Disk
from shoal.system.durable import write_whole

LEDGERS_NOTE = "known-ledgers"
ROTATE = (
    "The admin key no longer works, since a release before 0.3.0 may have replaced it unseen. "
    "Run `shoal rotate admin-key` in the site's folder, and copy each coordinator's `secret` to it."
)


class _Beats(msgspec.Struct):
    """Of a store's identity. The last three are from 0.3.x, and a beat of 0.2.1 drops them."""

    beats: dict[str, int] = {}
    new_beats: dict[str, int] = {}
    is_upgraded: bool = False
    stragglers: list[str] = []


def ledger_name(head: bytes) -> str:
    """A backup from before 0.2.1 names no cluster, but each ledger begins with a random salt."""
    return hashlib.sha256(msgspec.msgpack.decode(head, type=records.Head).salt).hexdigest()[:32]


def known_ledgers(folder: Path) -> set[str]:
    """A folder notes those that it has served, since a damaged store and a stopped member can't be asked."""
    with contextlib.suppress(OSError):
        return set((folder / LEDGERS_NOTE).read_text(errors="replace").split())
    return set()


async def note_ledger(folder: Path, store: Store, disk: Disk) -> bool:
    """False if the store has no ledger yet, or the folder cannot save it."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        if head := await store.peek(records.HEAD):
            names = "\n".join(sorted(known_ledgers(folder) | {ledger_name(head.value)}))
            await disk.write(write_whole, folder / LEDGERS_NOTE, names.encode())
            return True
    return False


def upgrade_seals(library: Library) -> None:
    """Once: 0.1.0 put a plain checksum before the keys."""
    done = library.root / "sealed"
    if done.exists():
        return
    for path in list(library.keys_dir.iterdir()):
        with contextlib.suppress(OSError):
            stored, stat = path.read_bytes(), path.stat()
            if hashlib.sha256(stored[SEAL_BYTES:]).digest() == stored[:SEAL_BYTES]:
                library.save_keys(path.name, stored[SEAL_BYTES:])
                os.utime(path, (stat.st_atime, stat.st_mtime))  # When its slice retired.
    done.touch()


async def note_replaced_keys(store: Store, secrets: Secrets) -> None:
    """Their rotations stored nothing, and a coordinator that missed one may be the first to start."""
    for name in admin_keys.notes_of(secrets):
        await store.put_if_absent(admin_keys.PREFIX + name, b"")


def knows_every_rotation(old_identity: bytes | None) -> bool:
    """Whether each coordinator of that store has served under 0.3.x, and so noted the keys that it ended."""
    found = msgspec.json.decode(old_identity or b"{}", type=_Beats)
    if found.is_upgraded:
        return not found.stragglers
    return bool(found.beats) and found.beats.keys() <= found.new_beats.keys()


def _has_every_copy(secret_file: Path) -> bool:
    """A folder of `shoal up` holds all its coordinators, so a rotation would show in a copy that differs."""
    folder = secret_file.absolute().parent.parent
    if (folder / "choices.json").exists():
        with contextlib.suppress(OSError):
            return {copy.read_bytes() for copy in folder.glob("c*/secret")} == {secret_file.read_bytes()}
    return False


async def end_first_key(
    store: Store, secret_file: Path, old_identity: bytes | None, say: Callable[[str], None]
) -> None:
    """A secret that missed every rotation by 0.2.x looks just like one that never had any."""
    if not (knows_every_rotation(old_identity) or _has_every_copy(secret_file)):
        secrets = in_use(secret_file)
        await store.put_if_absent(admin_keys.UNPROVEN + key_digest(secrets.unrotated().admin_key), b"")
        if not secrets.retired_admins:
            say(ROTATE)
