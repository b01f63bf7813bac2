"""`shoal init`."""

from pathlib import Path

import click

from shoal.cli.asking import is_typed
from shoal.cli.numbers import Number
from shoal.cli.paths import GivenPath
from shoal.config.settings import STORE_MEMBERS, parse_assignments
from shoal.deploy.deployment import add_coordinators, homes_in


@click.command()
@click.argument("folder", metavar="DIR", type=GivenPath(file_okay=False))
@click.argument("hosts", metavar="HOST...", nargs=-1, required=True)
@click.option(
    "--set", "assignments", multiple=True, metavar="KEY=VALUE", help="A setting for these hosts, in TOML."
)
def command(folder: Path, hosts: tuple[str, ...], assignments: tuple[str, ...]) -> None:
    """Write the settings, secrets and certificates for a coordinator on each HOST.

    Write PRIVATE,PUBLIC for a host that other coordinators dial under another name than users do.
    Run it again on the same DIR to add coordinators. Typed at a terminal, it asks for `origin_gbit`.
    """
    homes = homes_in(folder)
    before = list(homes.values())
    overrides = parse_assignments(assignments)
    if "origin_gbit" not in overrides and is_typed():
        question = "How many Gbit/s can each of these hosts send to devices? Downloads are paced by that"
        overrides["origin_gbit"] = click.prompt(question, type=Number(0, 1e9, min_open=True), err=True)
    coordinators = add_coordinators(folder, hosts, overrides)
    if "origin_gbit" not in overrides:
        assumed = f"{coordinators[0].origin_gbit:g} Gbit/s"
        click.echo(f"Each host is taken to send {assumed}. If it can't, set `origin_gbit` in its shoal.toml.")
    if before and not before[0].store_members and coordinators[0].store_members:
        first = before[0]
        click.echo(f"Stop {first.name}, give it `mongod` and the new {min(homes) / 'shoal.toml'},")
        click.echo("  and start it again. It moves its store into the new one by itself.")
    has_members = bool(before and before[0].store_members)
    if has_members and before[0].store_members != coordinators[0].store_members:
        click.echo("The store gets a third member, which joins by itself. Give the other coordinators")
        click.echo(f"  their new shoal.toml from {folder}, for their next start.")
    if len(coordinators[0].store_members) == STORE_MEMBERS - 1:
        click.echo("A store of two members serves only while both run. Add a third host to survive a loss.")
    for settings in coordinators:
        first_start = " --bootstrap" if settings.count("store") and not has_members else ""
        click.echo(f"Copy {folder / settings.name} to {settings.peer_host}, which will serve {settings.url}.")
        click.echo(f"  Its first start: shoal coordinator --config shoal.toml{first_start}")
    click.echo(f"Give {folder / 'ca.pem'} to users. Keep the rest of {folder} private, and back it up.")
