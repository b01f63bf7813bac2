"""A coordinator's folder names its format, so that no other release writes there.

Every release opens `owner.lock` before it does anything else. Those before 0.4 stop if that is a folder.
"""

import contextlib
import fcntl
import os
import shutil
from pathlib import Path

from shoal.errors import BadInput
from shoal.store.formats import FORMAT, NEEDS
from shoal.system.durable import sync_names, write_whole

LOCK, _DRAFT = "owner.lock", "owner.lock.partial"
UPGRADE_LOCK = "upgrade.lock"  # For a member's folder, which has another owner during an upgrade.
_INNER_LOCK, _NOTE, _SIGN = "lock", "format", f"this folder {NEEDS}"


def owner_lock(folder: Path) -> Path:
    return folder / LOCK / _INNER_LOCK if is_fenced(folder) else folder / LOCK


def is_fenced(folder: Path) -> bool:
    return (folder / LOCK).is_dir()


def is_current(folder: Path) -> bool:
    return format_of(folder) == FORMAT


def has_upgrade_at_work(folder: Path) -> bool:
    try:
        with (folder / UPGRADE_LOCK).open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def refuse_later(folder: Path) -> None:
    if format_of(folder) > FORMAT:
        raise BadInput(f"a later release of Shoal has upgraded {folder}: install that release")


def fence(folder: Path) -> None:
    """The lock's file moves along, so whoever holds it still does."""
    if is_fenced(folder):
        return
    (draft := folder / _DRAFT).mkdir(exist_ok=True)
    (draft / _SIGN).touch()
    (folder / LOCK).touch()
    if os.geteuid() == 0:  # Or a command that root runs would lock the coordinator out.
        for path in draft, folder / LOCK:
            os.chown(path, folder.stat().st_uid, folder.stat().st_gid)
    (folder / LOCK).rename(draft / _INNER_LOCK)
    draft.rename(folder / LOCK)
    sync_names(folder)


def unfence(folder: Path) -> None:
    if is_fenced(folder):
        shutil.rmtree(draft := folder / _DRAFT, ignore_errors=True)
        (folder / LOCK).rename(draft)
        with contextlib.suppress(FileNotFoundError):
            (draft / _INNER_LOCK).rename(folder / LOCK)
        shutil.rmtree(draft)
        sync_names(folder)


def make_current(folder: Path) -> None:
    """Once its store has this release's format, and before any role runs."""
    if not is_current(folder):
        with contextlib.suppress(OSError):  # A coordinator starts on a full disk too.
            fence(folder)
            write_whole(folder / LOCK / _NOTE, b"%d" % FORMAT)


def format_of(folder: Path) -> int:
    """0 if no release from 0.4 on has served there."""
    try:
        return int((folder / LOCK / _NOTE).read_bytes())
    except (OSError, ValueError):
        return 0
