"""An operator's leave to found a store. Without it, members that are all empty make none.

It is a file in the member's own folder, so an interrupted first start goes on, and a lost folder takes the
leave with it. No store lets a client in until every member has durably removed its file.
"""

from shoal.store.replicas.mongod import Mongod
from shoal.store.replicas.settings import MemberSettings
from shoal.system.durable import sync

FLAG_FILE = "founding"
UNOPENED = "unopened"  # Its data began empty, and it has not seen the store open to clients since.


def allow(settings: MemberSettings) -> None:
    """Does nothing to a member that has data."""
    settings.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not Mongod(settings).has_data:
        (settings.dir / FLAG_FILE).touch()
        sync(settings.dir)


def is_allowed(settings: MemberSettings) -> bool:
    return (settings.dir / FLAG_FILE).exists()


def note_opened(settings: MemberSettings, opened: bool) -> None:
    if opened:
        (settings.dir / UNOPENED).unlink(missing_ok=True)
    else:
        (settings.dir / UNOPENED).touch()
    sync(settings.dir)


def was_opened(settings: MemberSettings) -> bool:
    return not (settings.dir / UNOPENED).exists()


def end(settings: MemberSettings) -> None:
    (settings.dir / FLAG_FILE).unlink(missing_ok=True)
    sync(settings.dir)
