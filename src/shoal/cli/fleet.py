"""`shoal fleet`."""

from urllib.parse import quote

import click

from shoal.cli.keys import Send, as_admin


@click.group("fleet")
def command() -> None:
    """Invite devices to a closed fleet, or forget one that is gone. `shoal status` lists the fleets."""


@command.command()
@click.argument("name")
@as_admin
def invite(send: Send, name: str) -> None:
    """Print the links with which devices join the closed fleet NAME, in a browser or with `shoal worker`."""
    click.echo("\n".join(send("GET", f"fleets/{quote(name, safe='')}/invitation", "links")["links"]))


@command.command()
@click.argument("name")
@as_admin
def forget(send: Send, name: str) -> None:
    """Stop listing the fleet NAME, whose coordinators are gone. Its devices then join the others."""
    send("DELETE", f"fleets/{quote(name, safe='')}", "forgotten")
