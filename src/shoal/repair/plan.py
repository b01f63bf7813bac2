"""Decides all of a repair's changes, which its caller then makes at once."""

from pathlib import Path

from msgspec.structs import asdict, replace

from shoal.cluster import folders
from shoal.cluster.state import read_saved
from shoal.cluster.stores import is_embedded, secret_tag
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.ledger import records as ledger
from shoal.repair import credit, filling
from shoal.repair.damage import Damage, Remains
from shoal.repair.kinds import KINDS, UNKNOWN, count_pages, end_hidden_keys, end_pause, kind_of
from shoal.repair.mending import Mending
from shoal.store import backup, election, fleets, formats, identity
from shoal.store.base import Store
from shoal.store.identity import StoreIdentity
from shoal.upgrade.procedure import BEGUN


async def plan(store: Store, damage: Damage, settings: Settings, file: Path | None) -> Mending:
    """`store` may still hold the damaged records. `file` is a backup that has been verified."""
    mending = Mending(store, damage, settings, file)
    for key, record in damage.mislaid.items():
        mending.changes[key] = record
        mending.tell(key, "only its key was damaged, and nothing is lost")
    seen = identity.Witness(settings.dir).read()
    stored = await mending.get(identity.KEY)
    is_current = damage.is_fenced and await mending.get(BEGUN) is None
    likely = (folders.format_of(settings.dir) or formats.FORMAT) if is_current else formats.FIRST
    own = identity.decode(stored) if stored else seen and replace(_as_stored(seen), format=likely)
    if own and seen and own.id == seen.id and is_embedded(settings):
        damage.is_behind_folder = own.is_behind(seen)
    if file:
        await _take_backup(mending, file, own, is_stored=bool(stored))
    known = saved.fleets if (saved := read_saved(settings.dir)) else ()
    leaderships = [fleets.prefix_of(each.name) + election.KEY for each in known] or [election.KEY]
    for key in (identity.KEY, *leaderships, ledger.HEAD, ledger.CLOCK) if damage.has_unnamed else ():
        if await mending.get(key) is None:
            damage.records.setdefault(key, Remains())
    for key, remains in damage.records.items():
        copy = file and dict(backup.records_in(file, key, key)).get(key)
        if copy and remains.prove(key, copy):
            mending.changes[key] = copy
            mending.tell(key, "the backup had this very record")
        elif kind_of(key) is UNKNOWN:
            mending.changes[key] = None
            mending.tell(key, "this release needs no such record, so it is left out")
        else:
            mending.changes[key] = None
            mending.lost.add(key)
    for key in sorted(mending.lost):
        if mend := kind_of(key).mend:
            mending.changes[key] = await mend(mending, key)
    await credit.mend(mending)
    await count_pages(mending)
    await end_hidden_keys(mending)
    await end_pause(mending)
    _mend_identity(mending, own, seen, likely)
    for key in sorted(set(damage.outdated) - mending.taken):
        mending.tell(key, "its last write is lost, so it is as it was before")
    for key in sorted(mending.lost - mending.told):
        mending.tell(key, "mended, and nothing is lost")
    return mending


def _as_stored(seen: StoreIdentity) -> StoreIdentity:
    return StoreIdentity(
        **{name: value for name, value in asdict(seen).items() if name in StoreIdentity.__struct_fields__}
    )


async def _take_backup(mending: Mending, file: Path, own: StoreIdentity | None, is_stored: bool) -> None:
    """Across a restore or a forced start an id may have been bound anew, so that backup only fills gaps.

    Unless `own` `is_stored`, it is the folder's copy, which may lag behind the backup's.
    """
    damage, value = mending.damage, backup.read(file, identity.KEY)
    theirs = identity.decode(value) if value else None
    if theirs and own and theirs.is_trial == own.is_trial:
        if own.id in theirs.past or (own.id == theirs.id and theirs.format > own.format and is_stored):
            raise BadInput(f"{file} is of a later store than this one: restore it, or repair without it")
        if (theirs.id, theirs.format) == (own.id, own.format):
            mending.history = file
            damage.is_behind_backup = is_stored and own.is_behind(theirs)
        is_kin = theirs.id == own.id or (theirs.id in own.past and not own.founded)
    else:
        is_kin = bool(
            theirs and not (own or theirs.is_trial) and theirs.secret == secret_tag(mending.settings)
        )
    if is_kin and damage.voids_promises:
        await filling.fill(mending, file, damage.is_behind_backup)
    if mending.history:
        await _note_vanished(mending, file)
    elif damage.records or damage.voids_promises:
        taken = "only absent records, and no credit, use or job" if mending.taken else "only exact copies"
        mending.report.append(f"{file} is of another history of the store, so it gave {taken}.")


async def _note_vanished(mending: Mending, file: Path) -> None:
    for prefix in (*(kind.prefix for kind in KINDS if kind.lasts), fleets.PREFIX):
        present = {key async for key, _ in mending.items(prefix)}
        for key, _ in mending.earlier_items(prefix):
            if key not in present and kind_of(key).lasts:
                mending.damage.records.setdefault(key, Remains())


def _mend_identity(
    mending: Mending, own: StoreIdentity | None, seen: StoreIdentity | None, likely_format: int
) -> None:
    """A store gets the log of endings again from every folder, once it has a new identity."""
    is_lost = identity.KEY in mending.lost
    # A lone coordinator's copy of the identity can only lag. Nobody knows how far the others had come.
    has_gone_back = mending.damage.voids_promises or (
        is_lost and not (seen and is_embedded(mending.settings))
    )
    if has_gone_back or mending.needs_log or any(kind_of(key).is_logged for key in mending.lost):
        new = replace(
            identity.successor(identity.new_id(), own, seen),
            secret=own.secret if own else secret_tag(mending.settings),
            format=own.format if own else likely_format,
            owed=has_gone_back or bool(own and own.owed),
            doubted=bool(own and own.doubted),
        )
        mending.changes[identity.KEY] = identity.encode(new.as_trial() if own and own.is_trial else new)
    elif is_lost and own:
        mending.changes[identity.KEY] = identity.encode(own)
    if has_gone_back:
        mending.tell(
            identity.KEY, "every API key is suspended, as after a restore: see `shoal store reinstate`"
        )
