"""`shoal rotate`."""

import contextlib
from pathlib import Path

import click

from shoal.cli.paths import GivenPath
from shoal.config.secrets import Secrets
from shoal.deploy.rotation import renew_certificates, rotate
from shoal.process.supervisor import own_folder

folder_argument = click.argument("folder", metavar="DIR", type=GivenPath(exists=True, file_okay=False))


@click.group("rotate")
def command() -> None:
    """Replace a secret in DIR, the folder that `shoal init` or `shoal up` made.

    Request ids, stored answers, API keys, devices' identities and the ledger's credit all stay.
    """


@command.command("admin-key")
@folder_argument
def admin_key(folder: Path) -> None:
    """Replace the admin key, with no restart."""
    rotate(folder, Secrets.with_new_admin_key)
    click.echo(f"The new key is in {folder / 'admin.key'}.")
    click.echo("Copy each coordinator's `secret` to it. The old key ends there at once.")


@command.command()
@folder_argument
# It also pays for calls whose record went with a machine's power or disk, but whoever has the old secret can
# forge claims. So use it only for a rotation that follows such a loss and no theft (journal/unpaid-calls.md).
@click.option(
    "--honour-tickets",
    is_flag=True,
    help="For two more days, also pay claims that only the old secret vouches for. Not after a theft.",
)
def secret(folder: Path, honour_tickets: bool) -> None:
    """Replace all that lets a coordinator in, checks or vouches for a device, or seals an answer."""
    with contextlib.ExitStack() as stopped:  # A role that restarted with the new secret would be shut out.
        for lock in folder.glob("*/data/lock"):
            stopped.enter_context(own_folder(lock.parent))
        rotate(folder, lambda secrets: secrets.rotated(honour_tickets))
    click.echo(f"The new admin key is in {folder / 'admin.key'}.")
    click.echo("Stop all coordinators, copy each one's `secret` to it, and start them.")
    click.echo("After a theft, also change the password of any `store_uri`: the old one still opens that.")


@command.command()
@folder_argument
@click.option("--new-authority", is_flag=True, help="Also end the trust in every old certificate.")
def certificates(folder: Path, new_authority: bool) -> None:
    """Renew every coordinator's certificate."""
    renew_certificates(folder, new_authority)
    if new_authority:
        click.echo("Stop all coordinators, copy each one's `coordinator.pem` and `ca.pem`, and start them.")
        click.echo(f"Give the new {folder / 'ca.pem'} to users.")
    else:
        click.echo("Copy each coordinator's `coordinator.pem` to it. It needs no restart.")
