"""The commands for the members of a store that Shoal runs."""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import Callable
from dataclasses import replace

import click

from shoal.cli.store.common import config_option
from shoal.cluster.stores import (
    member_settings,
)
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.process.supervisor import own_folder
from shoal.store.replicas import repairs
from shoal.store.replicas.member import MemberSettings, run_member


@click.command()
@config_option
@click.option("--wait", "wait_s", type=click.IntRange(0), default=0, help="Seconds to wait until all vote.")
def status(config: Settings, wait_s: int) -> None:
    """Show each member. The exit status is 0 if three vote, so that one may stop."""
    found = survey_until(members_of(config), lambda survey: survey.whole, wait_s)
    if found.whole and found.frailty:
        click.echo(found.frailty)
    raise SystemExit(0 if found.whole and not found.frailty else 1)


@click.command("replace")
@config_option
def replace_member(config: Settings) -> None:
    """Change the members to those in `store_members`, one at a time. No promise is at risk.

    A new machine at the old address needs no command: start it, and it copies the data.
    """
    dropped, added = asyncio.run(repairs.replace_members(members_of(config)))
    for host in dropped:
        click.echo(f"Dropped {host}.")
    for host in added:
        click.echo(f"Added {host}. Start it: it votes once it has caught up.")
    if dropped or added:
        click.echo("Then give every coordinator the same `store_members`, and restart them one at a time.")
    else:
        click.echo("The members are those in `store_members` already.")


@click.command()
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


def members_of(config: Settings) -> MemberSettings:
    if not config.store_members:
        raise BadInput("these settings have no `store_members`: the store is SQLite, or your own replica set")
    return member_settings(config)


def survey_until(
    settings: MemberSettings, done: Callable[[repairs.Survey], bool], timeout_s: float
) -> repairs.Survey:
    deadline = time.monotonic() + timeout_s
    while not done(found := asyncio.run(repairs.survey(settings))) and time.monotonic() < deadline:
        time.sleep(0.5)
    for name, state in sorted(found.members.items()):
        click.echo(f"{name}: {state}")
    obstacle = "it opens once all vote, and any `store.sqlite` is copied" if found.is_shut else found.obstacle
    is_serving = found.serving and not found.is_shut
    click.echo("The store is serving." if is_serving else f"The store is not serving: {obstacle}")
    return found
