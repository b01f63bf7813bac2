"""Gives a store that has lost writes, or records that nobody can name, all that a restore would give it.

Such a store gets a new identity, so the log of endings ends again whatever comes back that was deleted.
"""

from pathlib import Path

import msgspec

from shoal.front.accounts import use_records
from shoal.front.jobs import storage as jobs
from shoal.ledger import attestations
from shoal.ledger import records as ledger
from shoal.repair.damage import is_later
from shoal.repair.kinds import kind_of
from shoal.repair.mending import Mending
from shoal.store import backup, identity
from shoal.store.base import prefix_end

_BATCHES = ledger.BATCHES, ledger.twin_of(ledger.BATCHES)


def is_of_ledger(key: str) -> bool:
    """These agree only as they were at one time. A batch is never counted twice, so any may join them."""
    return key.startswith(ledger.PREFIX) and not key.startswith((*_BATCHES, attestations.PREFIX))


def _may_be_redone(key: str) -> bool:
    """A restore may have forgotten such work, and its retry has paid or run in its place."""
    is_job = key.startswith((jobs.HEADS, jobs.QUEUE_ENTRIES)) and not key.startswith(f"{jobs.HEADS}file/")
    return is_job or key.startswith((use_records.PAGES, use_records.TOTALS))


async def fill(mending: Mending, file: Path, is_ahead: bool) -> None:
    """`is_ahead` if the backup's identity has counted further than the store's."""
    damage, editions = mending.damage, await mending.editions()
    order = await _order_of_ledgers(mending, editions) if mending.history else -1
    for key, copy in backup.records_in(file, "", prefix_end("")):
        kind = kind_of(key)
        if key == identity.KEY or kind.is_passing or (order < 0 and key.startswith(_BATCHES)):
            continue
        if not mending.history and _may_be_redone(key):
            continue
        if is_of_ledger(key) and order:
            is_taken = order > 0
        elif key in editions:
            is_news = is_later(copy.edition, editions[key])
            is_remade = copy.edition != editions[key] and not is_later(editions[key], copy.edition)
            is_taken = bool(mending.history) and (is_news or (is_ahead and is_remade))
        else:  # One that the store may have changed since is mended by its kind.
            may_have_vanished = (
                damage.has_unnamed and mending.history and kind.lasts and not is_of_ledger(key)
            )
            is_taken = key not in damage.records and not may_have_vanished
        if is_taken:
            mending.taken.add(key)
            mending.changes.pop(key, None)
    if order > 0:
        for key in filter(is_of_ledger, (editions.keys() | damage.records.keys()) - mending.taken):
            mending.changes[key] = None
        damage.records = {key: each for key, each in damage.records.items() if not is_of_ledger(key)}
    if mending.taken:
        mending.report.append(f"{file} gave {len(mending.taken)} records that the store lacked.")


async def _order_of_ledgers(mending: Mending, editions: dict[str, int]) -> int:
    """1 if the backup's is the later one, -1 if the store's is, and 0 if no fold began or ended between."""
    assert mending.history
    theirs = dict(backup.records_in(mending.history, ledger.HEAD, ledger.HEAD)).get(ledger.HEAD)
    if theirs and (own := editions.get(ledger.HEAD)):
        return 0 if theirs.edition == own else 1 if is_later(theirs.edition, own) else -1
    shards = [value async for _, value in mending.items(ledger.SHARDS)]
    serial = max(
        (msgspec.msgpack.decode(each, type=ledger.TotalsShard).serial for each in shards), default=-1
    )
    if theirs is None:
        return -1 if shards or ledger.HEAD in editions else 0
    return 1 if msgspec.msgpack.decode(theirs.value, type=ledger.Head).serial > serial else -1
