"""What the commands of `shoal store` share."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import TypeVar

import click

from shoal.cli.paths import GivenPath
from shoal.cluster.stores import (
    open_guarded,
    open_store,
)
from shoal.config.settings import Settings, load_settings
from shoal.store.base import Store, StoreAway

T = TypeVar("T")

VOIDS = """This can void two promises, for whatever was written {since}:
  Ends, once:     a request id may be forgotten, and its retry get a different answer.
  Credited once:  acknowledged credit may be lost.
Volunteers' terms go back too, unless they were ended. You may need `shoal model publish` again.
Every API key is suspended: it may have been revoked.
Later revocations, bans, lifts, cancels and deletes hold if a coordinator's folder still has them."""

config_option = click.option(
    "--config",
    required=True,
    type=GivenPath(dir_okay=False),
    callback=lambda context, option, path: load_settings(path),
    help="This coordinator's settings.",
)
backup_argument = click.argument("file", type=GivenPath(exists=True, dir_okay=False))
yes_option = click.option("--yes", is_flag=True, help="Go on without asking.")


def with_store(config: Settings, work: Callable[[Store], Awaitable[T]], *, guarded: bool = True) -> T:
    async def opened() -> T:
        store = open_guarded(config, may_name=False) if guarded else open_store(config)
        try:
            return await work(store)
        finally:
            await store.close()

    return run(opened())


def run(work: Coroutine[None, None, T]) -> T:
    try:
        return asyncio.run(work)
    except StoreAway as error:
        raise click.ClickException(str(error)) from None
