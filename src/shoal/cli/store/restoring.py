"""The commands that put a backup in the store's place."""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import click
import msgspec

from shoal.cli.store.accounts import tell_of_suspended_keys
from shoal.cli.store.backups import tell_of_lost_writes
from shoal.cli.store.common import VOIDS, backup_argument, config_option, run, with_store, yes_option
from shoal.cluster import admin_keys, legacy, trials
from shoal.cluster.endings import effects
from shoal.cluster.library import Library
from shoal.cluster.state import STATE_KEY, all_published_since, read_saved, shares_a_host, without_hosts
from shoal.cluster.stores import (
    EMBEDDED_NAME,
    begin_restore,
    is_embedded,
    lacks_embedded,
    secret_tag,
)
from shoal.config.secrets import in_use
from shoal.config.settings import Settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.ledger import records
from shoal.process.supervisor import own_folder
from shoal.store import backup, identity, sqlite_file
from shoal.store.base import Store
from shoal.store.formats import FIRST, FORMAT
from shoal.upgrade.migrations import migrate

REAL = "This restore is real: it replaces the cluster's store, wherever that is."
TRIAL = (
    "This is a trial. No coordinator's or worker's folder that has served the live cluster takes part in it."
)


@click.command("set-aside")
@backup_argument
@config_option
def set_aside(file: Path, config: Settings) -> None:
    """Verify the backup FILE, then move this stopped coordinator's store aside. Each member needs it."""
    _begin_early(config)
    backup.verify(file)
    _check_own(file, config)
    _check_secret(file, config)
    tell_of_lost_writes(file)
    _set_aside(config)


def _begin_early(config: Settings) -> None:
    """A folder with an SQLite store can found no other, so it stays untouched until the backup has passed."""
    if not sqlite_file.exists(config.dir / EMBEDDED_NAME):
        begin_restore(config)


def _check_own(file: Path, config: Settings) -> None:
    if own := backup.read(file, identity.KEY):
        if identity.decode(own).secret not in ("", secret_tag(config)):
            raise BadInput(
                f"{file} was made under another cluster's secret, and not under {config.secret_file}. "
                "If that secret is lost, restore the backup into an empty store"
            )
    elif _has_another_ledger(file, config):
        raise BadInput(
            f"{file} is from before release 0.2.1, and of another store than this one, so it may be another "
            "cluster's. If it is the right one, move this store away, and restore it into an empty store"
        )


def _check_secret(file: Path, config: Settings) -> None:
    """On a new disk, only the backup knows of a rotation."""
    if config.secret_file.exists() and any(
        backup.read(file, key) is not None for key in admin_keys.notes_against(in_use(config.secret_file))
    ):
        raise BadInput(
            f"{file} shows that {config.secret_file} has been replaced: copy the latest `secret` here. "
            "If every copy of that is lost, run `shoal rotate secret`: its request ids then get 409"
        )


def _has_another_ledger(file: Path, config: Settings) -> bool:
    """For a backup with no identity. If no ledger tells, it must at least name one of these coordinators."""
    own, known = backup.read(file, records.HEAD), legacy.known_ledgers(config.dir)
    with contextlib.suppress(msgspec.DecodeError):
        known.add(legacy.ledger_name(run(replacing.read_present(config, records.HEAD)) or b""))
    if own and known:
        return legacy.ledger_name(own) not in known
    if (seen := identity.Witness(config.dir).read()) and seen.founded:
        return True  # That store has always had an identity.
    stored, saved = backup.read(file, STATE_KEY), read_saved(config.dir)
    return bool(stored and saved and not shares_a_host(stored, saved))


def _set_aside(config: Settings, fill: Callable[[Store], Awaitable[int]] | None = None) -> None:
    """An embedded store's successor is made by `fill` first."""
    with own_folder(config.dir):
        begin_restore(config)
        if kept := run(replacing.replace_embedded(config, fill) if fill else replacing.set_aside(config)):
            click.echo(f"The old store is kept in {kept}.")


async def _migrate(file: Path, secret_file: Path, store: Store, found: int) -> None:
    if found == FIRST:
        await legacy.end_first_key(store, secret_file, backup.read(file, identity.KEY), click.echo)
    await migrate(in_use(secret_file), store, found)


def _as_restored(key: str, value: bytes) -> bytes | None:
    """A pause of jobs has likely ended since, and would let every job run into its deadline."""
    from shoal.front.jobs import pausing  # Slow to load.

    return None if key == pausing.KEY else without_hosts(key, value)


def _check_replaceable(file: Path, config: Settings, trial: bool) -> None:
    if lacks_embedded(config):
        return
    if trial:
        raise BadInput("a trial goes only into an empty store, and these settings name one that is not")
    if config.store_members:
        raise BadInput(
            "a backup goes only into an empty store: run `shoal store set-aside` on each stopped member"
        )
    if is_embedded(config) and file.samefile(config.dir / EMBEDDED_NAME):
        raise BadInput(f"{file} is the store itself: copy {EMBEDDED_NAME}* elsewhere, and restore that copy")
    _check_own(file, config)


@click.command()
@backup_argument
@config_option
@click.option("--trial", is_flag=True, help="Rehearse in an empty store. The live one stays in force.")
@click.option("--replace", "replaces", is_flag=True, help="Retire the live store, wherever that is.")
@yes_option
def restore(file: Path, config: Settings, trial: bool, replaces: bool, yes: bool) -> None:
    """Verify the backup FILE, fill a new store with it, and keep the old one aside.

    Members first need `shoal store set-aside`, and then run under `shoal store serve --bootstrap`.
    """
    if trial == replaces:
        raise click.UsageError("give either --trial to rehearse, or --replace to retire the live store")
    _begin_early(config)
    if is_in_the_way := run(replacing.is_in_the_way(config, backup.verify(file))):
        _check_replaceable(file, config, trial)
    seen = identity.Witness(config.dir).read()
    if trial and seen and not seen.is_trial:
        raise BadInput(f"{config.dir} has served the live store: give the trial an empty `dir`")
    if seen and seen.is_trial and not trial:
        raise BadInput(
            f"{config.dir} has served a trial, whose credit, bans and deletes must not reach the live store: "
            "give the restore an empty `dir`, or the live one"
        )
    _check_secret(file, config)
    migrated = partial(_migrate, file, config.secret_file) if backup.format_of(file) < FORMAT else None
    tell_of_lost_writes(file)
    click.echo(VOIDS.format(since="after the backup began"))
    click.echo(TRIAL if trial else REAL)
    if not yes:
        click.confirm("Restore?", abort=True)
    trials.note_restore(config.dir, trial)
    ousted = run(replacing.present_identity(config))

    def later() -> dict[str, bytes]:
        since = partial(all_published_since, partial(backup.read, file), saved := read_saved(config.dir))
        if seen and backup.is_of(file, seen):
            return since()
        if saved and backup.may_precede(file, seen):
            library = Library(config.library_dir)
            return since(lambda version: library.manifest(version) is not None)
        return {}

    async def fill(store: Store) -> int:
        count = await backup.restore(store, file, seen, _as_restored, later, trial, ousted, migrated)
        await effects.repeat(config.dir, store)
        return count

    if is_embedded(config):
        _set_aside(config, fill)
    else:
        if is_in_the_way:
            _set_aside(config)
        with_store(config, fill, guarded=False)
    click.echo(f"Restored {backup.count_in(file)} records.")
    tell_of_suspended_keys(config)
