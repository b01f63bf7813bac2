"""The commands that give a key or an identity back to its owner."""

import re
from collections.abc import Collection
from functools import partial

import click

from shoal.cli.store.common import config_option, with_store
from shoal.cluster import rebinding
from shoal.cluster.endings import awaited, effects
from shoal.cluster.endings.writer import Endings, wait_for_stewards
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import identity, keys
from shoal.store.base import Store


@click.command()
@click.argument("accounts", nargs=-1)
@click.option("--all", "everyone", is_flag=True, help="All that the last restore or forced start suspended.")
@config_option
def reinstate(accounts: tuple[str, ...], everyone: bool, config: Settings) -> None:
    """Let the suspended keys of ACCOUNTS work again. With none, list the suspended ones.

    A key that this coordinator knows to be revoked or rotated is not suspended, but ended.
    With --all, it takes effect once all coordinators' folders have met the store.
    """
    with_store(config, lambda store: effects.repeat_keys(config.dir, store))
    names = with_store(config, _lately_suspended) if everyone else accounts
    if names and everyone and with_store(config, partial(_wait_of, config)).withholds:
        with_store(config, awaited.reinstate_when_over)
        click.echo(f"Reinstated {' '.join(names)}. Their keys work once all coordinators have started.")
    elif names:
        with_store(config, partial(_check_fleets, config, names))
        with_store(config, lambda store: keys.reinstate(store, names))
        click.echo(f"Reinstated {' '.join(names)}. Their keys work within 5 s.")
    tell_of_suspended_keys(config)


async def _check_fleets(config: Settings, names: Collection[str], store: Store) -> None:
    wait = await _wait_of(config, store)
    is_in_doubt = wait.withholds and await awaited.has_closed_fleet(store, config.dir)
    if is_in_doubt and (doubted := await keys.open_accounts(store, names)):
        raise BadInput(
            f"the folders of {', '.join(sorted(wait.away))} may know that {doubted[0]!r} is for closed "
            "fleets only: start those coordinators, or run `shoal keys rotate` with --closed-only or "
            "--any-fleet"
        )


@click.command("stop-waiting")
@config_option
def stop_waiting(config: Settings) -> None:
    """After a restore or a forced start, serve without the coordinators that have not come back.

    What only their folders know to be deleted or revoked is served again, until one of them starts.
    """
    with_store(config, partial(effects.repeat, config.dir))
    with_store(config, awaited.give_up)
    click.echo("The store waits for no folder.")
    tell_of_suspended_keys(config)


async def _wait_of(config: Settings, store: Store) -> awaited.Awaited:
    """What is left of it once this coordinator runs."""
    return (await awaited.read(store, await identity.read(store))).with_folder(config)


@click.command()
@click.argument("device")
@click.argument("key")
@config_option
def rebind(device: str, key: str, config: Settings) -> None:
    """Give the id DEVICE, from release 0.1, to the public KEY. The device that is refused prints both."""
    if not re.fullmatch("[0-9a-f]{64}", key):
        raise BadInput("a key is 64 hexadecimal digits")

    async def give(store: Store) -> None:
        await rebinding.rebind(Endings(store, config.dir, wait_for_stewards), store, device, key)

    with_store(config, give)
    click.echo(f"That key holds {device} now. Start its device again.")


async def _lately_suspended(store: Store) -> list[str]:
    """A key that was suspended before may be one that the operator has withheld."""
    return await keys.suspended_accounts(store, await identity.latest_rollback(store))


def tell_of_suspended_keys(config: Settings) -> None:
    if (wait := with_store(config, partial(_wait_of, config))).withholds:
        click.echo(wait.advice)
    coming = set(with_store(config, _lately_suspended) if wait.reinstates else ())
    if names := [name for name in with_store(config, keys.suspended_accounts) if name not in coming]:
        click.echo(f"These accounts' keys are suspended: {' '.join(names)}")
        click.echo(
            "Use `shoal store reinstate` for those that you know are still good, or `shoal keys rotate`."
        )
    elif not coming:
        click.echo("No key is suspended.")
