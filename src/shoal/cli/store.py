"""`shoal store`: look at the store, repair it, back it up and restore it."""

import asyncio
import contextlib
import logging
import re
import signal
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TypeVar

import click
import msgspec

from shoal.cli.paths import GivenPath
from shoal.cluster import admin_keys, ledgers, rebinding, trials
from shoal.cluster.library import Library
from shoal.cluster.state import STATE_KEY, published_since, read_saved, shares_a_host, without_hosts
from shoal.cluster.stores import (
    EMBEDDED_NAME,
    begin_restore,
    is_embedded,
    lacks_embedded,
    member_settings,
    open_guarded,
    open_store,
    secret_mark,
    spare_bytes,
)
from shoal.config.secrets import in_use
from shoal.config.settings import Settings, load_settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.front.jobs.backups import reconcile
from shoal.ledger import records
from shoal.process.supervisor import own_folder
from shoal.store import backup, endings, forcing, keys, lineage, mark, sqlite_file
from shoal.store.base import Store, StoreAway
from shoal.store.guard import NotTheLatest, StraySecret
from shoal.store.replicas import repairs
from shoal.store.replicas.member import MemberSettings, run_member

T = TypeVar("T")

FORCE_PATIENCE_S = 120
VOIDS = """This can void two promises, for whatever was written {since}:
  Ends, once:     a request id may be forgotten, and its retry get a different answer.
  Credited once:  acknowledged credit may be lost.
Volunteers' terms go back too, unless they were ended. You may need `shoal model publish` again.
Every API key is suspended: it may have been revoked.
Later bans, deletes and moves of identities hold if a coordinator's folder still has them."""
REAL = "This restore is real: it replaces the cluster's store, wherever that is. To rehearse, give `--trial`."
TRIAL = (
    "This is a trial. No coordinator's or worker's folder that has served the live cluster takes part in it."
)
LACKS = "{file} is damaged: it lacks the last {lost} writes that its store confirmed"
OUSTS = """The store is served under a secret that {file} lacks.
If that is the right one and any coordinator or site still has it, copy it here instead: nothing is then lost.
If you go on, every coordinator that has it is refused, and the request ids used under it get 409."""

config_option = click.option(
    "--config",
    required=True,
    type=GivenPath(dir_okay=False),
    callback=lambda context, option, path: load_settings(path),
    help="This coordinator's settings.",
)
backup_argument = click.argument("file", type=GivenPath(exists=True, dir_okay=False))
yes_option = click.option("--yes", is_flag=True, help="Go on without asking.")


@click.group("store")
def command() -> None:
    """Repair, back up or restore the store."""


@command.command()
@config_option
@click.option("--wait", "wait_s", type=click.IntRange(0), default=0, help="Seconds to wait until all vote.")
def status(config: Settings, wait_s: int) -> None:
    """Show each member. The exit status is 0 if three vote, so that one may stop."""
    found = _survey_until(_members(config), lambda survey: survey.whole, wait_s)
    if found.whole and found.frailty:
        click.echo(found.frailty)
    raise SystemExit(0 if found.whole and not found.frailty else 1)


@command.command("replace")
@config_option
def replace_member(config: Settings) -> None:
    """Change the members to those in `store_members`, one at a time. No promise is at risk.

    A new machine at the old address needs no command: start it, and it copies the data.
    """
    dropped, added = asyncio.run(repairs.replace_members(_members(config)))
    for host in dropped:
        click.echo(f"Dropped {host}.")
    for host in added:
        click.echo(f"Added {host}. Start it: it votes once it has caught up.")
    if dropped or added:
        click.echo("Then give every coordinator the same `store_members`, and restart them one at a time.")
    else:
        click.echo("The members are those in `store_members` already.")


@command.command("force-start")
@config_option
@yes_option
def force_start(config: Settings, yes: bool) -> None:
    """Start from the members that answer, or from a store that went back in time. Writes may be lost.

    Under `store_uri`, it also lets a secret take the place of one that is lost.
    """
    if config.store_members and not _survey_until(_members(config), lambda survey: True, 0).serving:
        _force_members(config, yes)
        return
    if isinstance(refusal := _with_store(config, _forceable_refusal), StraySecret):
        _force_secret(config, yes)
        return
    if not refusal:
        if config.store_members:
            _tell_of_suspended_keys(config)
        cause = "the store is serving" if config.store_members else "these settings have no `store_members`"
        raise BadInput(f"{cause}, and it has not gone back in time, so there is nothing to force")
    click.echo(VOIDS.format(since="after the store's last write"))
    if not yes:
        click.confirm("Force the start?", abort=True)
    _set_back(config, mark.new_id(), secret_mark(config))
    _tell_of_suspended_keys(config)


async def _forceable_refusal(store: Store) -> StoreAway | None:
    try:
        await store.get(mark.KEY)
    except (NotTheLatest, StraySecret) as refusal:
        return refusal
    return None


def _force_secret(config: Settings, yes: bool) -> None:
    """The store has lost no write, so its keys stay."""
    key, own = lineage.PREFIX + secret_mark(config), in_use(config.secret_file).traces

    async def extend(store: Store) -> None:
        await lineage.extend(store, key, await store.get(key), own)

    click.echo(OUSTS.format(file=config.secret_file))
    if not yes:
        click.confirm("Go on under this secret?", abort=True)
    _with_store(config, extend, guarded=False)
    _with_store(config, lambda store: store.get(mark.KEY))  # It fails if another secret came in between.
    click.echo("The store takes this secret now. Give it to every coordinator.")


def _set_back(config: Settings, name: str, secret: str = "", tries: Collection[str] = ()) -> None:
    seen = mark.Witness(config.dir).read()
    _with_store(config, lambda store: mark.set_back(store, name, seen, secret, tries), guarded=False)


def _force_members(config: Settings, yes: bool) -> None:
    settings = _members(config)
    if settings.name not in settings.members:
        raise BadInput(f"run this on a store member: {', '.join(settings.members)}")
    click.echo(VOIDS.format(since="after the best remaining disk's last entry"))
    click.echo("Make sure that the silent members are off. Delete their `store` folders before they return.")
    if not yes:
        click.confirm("Force the start?", abort=True)
    asyncio.run(repairs.force_start(settings))
    if not (found := _survey_until(settings, lambda survey: survey.serving, FORCE_PATIENCE_S)).serving:
        raise click.ClickException("the store did not start; the coordinator's log says why")
    # The members do it too, unless they run 0.2.0.
    _set_back(config, found.start or mark.new_id(), tries=forcing.tries(settings.dir))
    forcing.end(settings.dir)
    _tell_of_suspended_keys(config)
    click.echo("Now start the lost members, empty. Once all vote, restart the coordinators one at a time.")


@command.command("backup")
@click.argument("file", type=GivenPath(dir_okay=False))
@config_option
def back_up(file: Path, config: Settings) -> None:
    """Copy the store to FILE, while the cluster runs."""
    spare = spare_bytes(config, file.absolute().parent)
    count = _with_store(
        config,
        lambda store: backup.back_up(
            store, file, records.PREFIX, records.HEAD, spare, records.DAYS, reconcile
        ),
    )
    click.echo(f"Wrote {count} records to {file}.")


@command.command()
@backup_argument
def verify(file: Path) -> None:
    """Check that the backup FILE is whole. It needs no cluster, and changes nothing."""
    backup.verify(file)
    if lost := backup.lost_writes(file):
        raise BadInput(LACKS.format(file=file, lost=lost))
    click.echo(f"Read {backup.count_in(file)} records in {file}, and found no damage.")


@command.command("set-aside")
@backup_argument
@config_option
def set_aside(file: Path, config: Settings) -> None:
    """Verify the backup FILE, then move this stopped coordinator's store aside. Each member needs it."""
    _begin_early(config)
    backup.verify(file)
    _check_own(file, config)
    _check_secret(file, config)
    _tell_of_lost_writes(file)
    _set_aside(config)


def _begin_early(config: Settings) -> None:
    """A folder with an SQLite store can found no other, so it stays untouched until the backup has passed."""
    if not sqlite_file.exists(config.dir / EMBEDDED_NAME):
        begin_restore(config)


def _tell_of_lost_writes(file: Path) -> None:
    if lost := backup.lost_writes(file):
        click.echo(f"{LACKS.format(file=file, lost=lost)}. A restore goes on without them.")


def _check_own(file: Path, config: Settings) -> None:
    if own := backup.read(file, mark.KEY):
        if mark.decode(own).secret not in ("", secret_mark(config)):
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
    """For a backup without a mark. If no ledger tells, it must at least name one of these coordinators."""
    own, known = backup.read(file, records.HEAD), ledgers.known(config.dir)
    with contextlib.suppress(msgspec.DecodeError):
        known.add(ledgers.name(_run(replacing.read_present(config, records.HEAD)) or b""))
    if own and known:
        return ledgers.name(own) not in known
    if (seen := mark.Witness(config.dir).read()) and seen.founded:
        return True  # That store has always had a mark.
    stored, saved = backup.read(file, STATE_KEY), read_saved(config.dir)
    return bool(stored and saved and not shares_a_host(stored, saved))


def _set_aside(config: Settings, fill: Callable[[Store], Awaitable[int]] | None = None) -> None:
    """An embedded store's successor is made by `fill` first."""
    with own_folder(config.dir):
        begin_restore(config)
        if kept := _run(replacing.replace_embedded(config, fill) if fill else replacing.set_aside(config)):
            click.echo(f"The old store is kept in {kept}.")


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


@command.command()
@backup_argument
@config_option
@click.option("--trial", is_flag=True, help="Rehearse in an empty store. The live one stays in force.")
@yes_option
def restore(file: Path, config: Settings, trial: bool, yes: bool) -> None:
    """Verify the backup FILE, fill a new store with it, and keep the old one aside.

    Members first need `shoal store set-aside`, and then run under `shoal store serve --bootstrap`.
    """
    _begin_early(config)
    if is_in_the_way := _run(replacing.is_in_the_way(config, backup.verify(file))):
        _check_replaceable(file, config, trial)
    seen = mark.Witness(config.dir).read()
    if trial and seen and not seen.is_trial:
        raise BadInput(f"{config.dir} has served the live store: give the trial an empty `dir`")
    if seen and seen.is_trial and not trial:
        raise BadInput(
            f"{config.dir} has served a trial, whose credit, bans and deletes must not reach the live store: "
            "give the restore an empty `dir`, or the live one"
        )
    _check_secret(file, config)
    _tell_of_lost_writes(file)
    click.echo(VOIDS.format(since="after the backup began"))
    click.echo(TRIAL if trial else REAL)
    if not yes:
        click.confirm("Restore?", abort=True)
    trials.note_restore(config.dir, trial)
    ousted = _run(replacing.present_mark(config))

    def later() -> dict[str, bytes]:
        read = partial(backup.read, file)
        since = partial(published_since, read(STATE_KEY), saved := read_saved(config.dir), backed_up=read)
        if seen and backup.is_of(file, seen):
            return since()
        if saved and backup.may_precede(file, seen):
            library = Library(config.library_dir)
            return since(lambda version: library.manifest(version) is not None)
        return {}

    async def fill(store: Store) -> int:
        count = await backup.restore(store, file, seen, without_hosts, later, trial, ousted)
        await endings.repeat(config.dir, store)
        return count

    if is_embedded(config):
        _set_aside(config, fill)
    else:
        if is_in_the_way:
            _set_aside(config)
        _with_store(config, fill, guarded=False)
    click.echo(f"Restored {backup.count_in(file)} records.")
    _tell_of_suspended_keys(config)


@command.command()
@click.argument("accounts", nargs=-1)
@click.option("--all", "everyone", is_flag=True, help="All that the last restore or forced start suspended.")
@config_option
def reinstate(accounts: tuple[str, ...], everyone: bool, config: Settings) -> None:
    """Let the suspended keys of ACCOUNTS work again. With none, list the suspended ones.

    Name only those whose keys were neither revoked nor rotated after the backup.
    """
    names = _with_store(config, _lately_suspended) if everyone else accounts
    if names:
        _with_store(config, lambda store: keys.reinstate(store, names))
        click.echo(f"Reinstated {' '.join(names)}. Their keys work within 5 s.")
    _tell_of_suspended_keys(config)


@command.command()
@click.argument("device")
@click.argument("key")
@config_option
def rebind(device: str, key: str, config: Settings) -> None:
    """Give the id DEVICE, from release 0.1, to the public KEY. The device that is refused prints both."""
    if not re.fullmatch("[0-9a-f]{64}", key):
        raise BadInput("a key is 64 hexadecimal digits")
    _with_store(config, lambda store: rebinding.rebind(config.dir, store, device, key))
    click.echo(f"That key holds {device} now. Start its device again.")


async def _lately_suspended(store: Store) -> list[str]:
    """A key that was suspended before may be one that the operator has withheld."""
    return await keys.suspended_accounts(store, await mark.latest_setback(store))


def _tell_of_suspended_keys(config: Settings) -> None:
    if names := _with_store(config, keys.suspended_accounts):
        click.echo(f"These accounts' keys are suspended: {' '.join(names)}")
        click.echo(
            "Use `shoal store reinstate` for those that you know are still good, or `shoal keys rotate`."
        )
    else:
        click.echo("No key is suspended.")


@command.command()
@config_option
@click.option("--bootstrap", is_flag=True, help="Make a new store, if every member is empty.")
def serve(config: Settings, bootstrap: bool) -> None:
    """Run this coordinator's store member and nothing else, until Ctrl-C or SIGTERM."""
    if not config.count("store"):
        raise BadInput(f"{config.name} is not in `store_members`")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with own_folder(config.dir):
        asyncio.run(_serve_until_stopped(replace(member_settings(config), bootstrap=bootstrap)))


async def _serve_until_stopped(settings: MemberSettings) -> None:
    member = asyncio.create_task(run_member(settings))
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, member.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await member


def _members(config: Settings) -> MemberSettings:
    if not config.store_members:
        raise BadInput("these settings have no `store_members`: the store is SQLite, or your own replica set")
    return member_settings(config)


def _survey_until(
    settings: MemberSettings, done: Callable[[repairs.Survey], bool], patience_s: float
) -> repairs.Survey:
    deadline = time.monotonic() + patience_s
    while not done(found := asyncio.run(repairs.survey(settings))) and time.monotonic() < deadline:
        time.sleep(0.5)
    for name, state in sorted(found.members.items()):
        click.echo(f"{name}: {state}")
    obstacle = "it opens once all vote, and any `store.sqlite` is copied" if found.is_shut else found.obstacle
    is_serving = found.serving and not found.is_shut
    click.echo("The store is serving." if is_serving else f"The store is not serving: {obstacle}")
    return found


def _with_store(config: Settings, work: Callable[[Store], Awaitable[T]], *, guarded: bool = True) -> T:
    async def run() -> T:
        store = open_guarded(config, may_name=False) if guarded else open_store(config)
        try:
            return await work(store)
        finally:
            await store.close()

    return _run(run())


def _run(work: Coroutine[None, None, T]) -> T:
    try:
        return asyncio.run(work)
    except StoreAway as error:
        raise click.ClickException(str(error)) from None
