"""`shoal store force-start`: go on with a store that may have lost writes."""

import asyncio
from collections.abc import Collection

import click

from shoal.cli.store.accounts import tell_of_suspended_keys
from shoal.cli.store.common import VOIDS, config_option, with_store, yes_option
from shoal.cli.store.members import members_of, survey_until
from shoal.cluster.endings import effects
from shoal.cluster.stores import (
    secret_tag,
)
from shoal.config.secrets import in_use
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import forcing, identity, lineage
from shoal.store.base import Store, StoreAway
from shoal.store.guard import NotTheLatest, StraySecret
from shoal.store.replicas import repairs

FORCE_TIMEOUT_S = 120
OUSTS = """The store is served under a secret that {file} lacks.
If that is the right one and any coordinator or site still has it, copy it here instead: nothing is then lost.
If you go on, every coordinator that has it is refused, and the request ids used under it get 409."""


@click.command("force-start")
@config_option
@yes_option
def force_start(config: Settings, yes: bool) -> None:
    """Start from the members that answer, or from a store that went back in time. Writes may be lost.

    Under `store_uri`, it also lets a secret take the place of one that is lost.
    """
    if config.store_members and not survey_until(members_of(config), lambda survey: True, 0).serving:
        _force_members(config, yes)
        return
    if isinstance(refusal := with_store(config, _forceable_refusal), StraySecret):
        _force_secret(config, yes)
        return
    if not refusal:
        if config.store_members:
            tell_of_suspended_keys(config)
        cause = "the store is serving" if config.store_members else "these settings have no `store_members`"
        raise BadInput(f"{cause}, and it has not gone back in time, so there is nothing to force")
    click.echo(VOIDS.format(since="after the store's last write"))
    if not yes:
        click.confirm("Force the start?", abort=True)
    _set_back(config, identity.new_id(), secret_tag(config))
    tell_of_suspended_keys(config)


async def _forceable_refusal(store: Store) -> StoreAway | None:
    try:
        await store.get(identity.KEY)
    except (NotTheLatest, StraySecret) as refusal:
        return refusal
    return None


def _force_secret(config: Settings, yes: bool) -> None:
    """The store has lost no write, so its keys stay."""
    key, own = lineage.PREFIX + secret_tag(config), in_use(config.secret_file).traces

    async def extend(store: Store) -> None:
        await lineage.extend(store, key, await store.get(key), own)

    click.echo(OUSTS.format(file=config.secret_file))
    if not yes:
        click.confirm("Go on under this secret?", abort=True)
    with_store(config, extend, guarded=False)
    with_store(config, lambda store: store.get(identity.KEY))  # It fails if another secret came in between.
    click.echo("The store takes this secret now. Give it to every coordinator.")


def _set_back(config: Settings, name: str, secret: str = "", tries: Collection[str] = ()) -> None:
    seen = identity.Witness(config.dir).read()

    async def set_back(store: Store) -> None:
        if seen and (found := await identity.read(store)) and found.id not in seen.past | {seen.id}:
            await effects.outrank_folder(config.dir, store)  # Of two restores, this one was chosen.
        await identity.set_back(store, name, seen, secret, tries)

    with_store(config, set_back, guarded=False)


def _force_members(config: Settings, yes: bool) -> None:
    settings = members_of(config)
    if settings.name not in settings.members:
        raise BadInput(f"run this on a store member: {', '.join(settings.members)}")
    click.echo(VOIDS.format(since="after the best remaining disk's last entry"))
    click.echo("Make sure that the silent members are off. Delete their `store` folders before they return.")
    if not yes:
        click.confirm("Force the start?", abort=True)
    asyncio.run(repairs.force_start(settings))
    if not (found := survey_until(settings, lambda survey: survey.serving, FORCE_TIMEOUT_S)).serving:
        raise click.ClickException("the store did not start; the coordinator's log says why")
    # The members do it too, unless they run 0.2.0.
    _set_back(config, found.start or identity.new_id(), tries=forcing.tries(settings.dir))
    forcing.end(settings.dir)
    tell_of_suspended_keys(config)
    click.echo("Now start the lost members, empty. Once all vote, restart the coordinators one at a time.")
