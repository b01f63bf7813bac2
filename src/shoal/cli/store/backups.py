"""The commands that make a backup, and check one."""

from pathlib import Path

import click

from shoal.cli.paths import GivenPath
from shoal.cli.store.common import backup_argument, config_option, with_store
from shoal.cluster.stores import (
    spare_bytes,
)
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.front.accounts.use_records import TOTALS
from shoal.front.jobs.backups import reconcile
from shoal.ledger import records
from shoal.store import backup

LACKS = "{file} is damaged: it lacks the last {lost} writes that its store confirmed"


@click.command("backup")
@click.argument("file", type=GivenPath(dir_okay=False))
@config_option
def back_up(file: Path, config: Settings) -> None:
    """Copy the store to FILE, while the cluster runs."""
    spare = spare_bytes(config, file.absolute().parent)
    count = with_store(
        config,
        lambda store: backup.back_up(
            store, file, records.PREFIX, records.HEAD, spare, records.DAYS, reconcile, first=TOTALS
        ),
    )
    click.echo(f"Wrote {count} records to {file}.")


@click.command()
@backup_argument
def verify(file: Path) -> None:
    """Check that the backup FILE is whole. It needs no cluster, and changes nothing."""
    backup.verify(file)
    if lost := backup.lost_writes(file):
        raise BadInput(LACKS.format(file=file, lost=lost))
    click.echo(f"Read {backup.count_in(file)} records in {file}, and found no damage.")


def tell_of_lost_writes(file: Path) -> None:
    if lost := backup.lost_writes(file):
        click.echo(f"{LACKS.format(file=file, lost=lost)}. A restore goes on without them.")
