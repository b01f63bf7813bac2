"""`shoal store`: look at the store, repair it, back it up and restore it."""

import click

from shoal.cli.store import accounts, backups, forcing, members, repairing, restoring, upgrading


@click.group(
    "store",
    commands=[
        accounts.rebind,
        accounts.reinstate,
        accounts.stop_waiting,
        backups.back_up,
        backups.verify,
        forcing.force_start,
        members.replace_member,
        members.serve,
        members.status,
        repairing.repair,
        restoring.restore,
        restoring.set_aside,
        upgrading.upgrade,
    ],
)
def command() -> None:
    """Repair, upgrade, back up or restore the store."""
