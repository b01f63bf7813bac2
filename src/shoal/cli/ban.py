"""`shoal ban`: keep devices and addresses out, and offensive names off the pages."""

import json

import click

from shoal.cli.keys import Send, as_admin
from shoal.cli.remote import echo_table, json_option


@click.group("ban")
def command() -> None:
    """Each change holds on every coordinator within seconds. Credit that was earned stays."""


@command.command()
@click.argument("who")
@as_admin
def add(send: Send, who: str) -> None:
    """Keep WHO from lending: a device's id, an address, or a range such as 192.0.2.0/24."""
    send("POST", "bans", "devices", {"subject": who})


@command.command()
@click.argument("who")
@as_admin
def lift(send: Send, who: str) -> None:
    """End the ban on WHO."""
    send("DELETE", "bans", "devices", {"subject": who})


@command.command()
@click.argument("what")
@click.option("--undo", is_flag=True, help="Show it again.")
@as_admin
def blank(send: Send, what: str, undo: bool) -> None:
    """Hide WHAT from the public: a name or an owner wherever it stands, or both of a device's by its id."""
    send("DELETE" if undo else "POST", "bans/names", "blanked", {"subject": what})


@command.command("list")
@json_option
@as_admin
def list_bans(send: Send, as_json: bool) -> None:
    """List the bans, and what is blanked."""
    bans = send("GET", "bans", "devices")
    if as_json:
        click.echo(json.dumps(bans))
    else:
        echo_table(["list", "entry"], [[kind, each] for kind in bans for each in sorted(bans[kind])])
