"""`shoal store repair`: keep every sound record of a damaged store."""

from pathlib import Path

import click

from shoal.cli.paths import GivenPath
from shoal.cli.store.common import VOIDS, config_option, run, yes_option
from shoal.cluster.stores import has_embedded, is_embedded
from shoal.config.settings import Settings
from shoal.process.supervisor import own_folder
from shoal.store import backup
from shoal.system.terminal import printable


@click.command()
@config_option
@click.option(
    "--backup",
    "file",
    type=GivenPath(exists=True, dir_okay=False),
    help="The latest backup. It gives what the store has lost.",
)
@yes_option
def repair(config: Settings, file: Path | None, yes: bool) -> None:
    """Keep every sound record, mend the damaged ones, and say what is lost.

    Stop all coordinators first. Members run under `shoal store serve`. If it is interrupted, run it again.
    """
    from shoal.repair import embedded  # Slow to load: it knows every kind of record.
    from shoal.repair.damage import Damage

    def agree(damage: Damage) -> None:
        if damage.lost_writes:
            click.echo(f"The store lacks the last {damage.lost_writes} writes that it confirmed.")
        elif damage.is_behind_folder:
            click.echo("The store lacks writes that this coordinator has seen in it.")
        if damage.is_behind_backup:
            click.echo("The backup has writes that the store has lost. The repair takes those from it.")
        if damage.has_unnamed:
            click.echo("Some records are gone together with their keys, so no repair can name them.")
        if damage.voids_promises:
            click.echo(VOIDS.format(since="there"))
            if not yes:
                click.confirm("Repair without them?", abort=True)

    if file:
        backup.verify(file)
    if is_embedded(config) or has_embedded(config):
        with own_folder(config.dir):
            report = run(embedded.repair(config, file, agree))
    else:
        from shoal.repair import shared  # So is PyMongo.

        report = run(shared.repair(config, file, agree))
    for line in report:
        click.echo(printable(line))
    click.echo("The store is repaired. Make a new backup." if report else "The store has no damage.")
    if (kept := config.dir / embedded.REPORT_NAME).exists():
        click.echo(f"The last repair's report is in {kept}.")
