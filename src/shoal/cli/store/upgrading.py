"""The command that brings an earlier release's store to this release's format."""

from pathlib import Path

import click

from shoal.cli.paths import GivenPath
from shoal.cli.store.common import config_option, run
from shoal.config.settings import Settings
from shoal.upgrade.procedure import BACKUP_NAME, Upgrade


@click.command()
@config_option
@click.option(
    "--backup", "file", type=GivenPath(dir_okay=False), help=f"[default: {BACKUP_NAME} in its `dir`]"
)
@click.option("--fail-jobs", is_flag=True, help="Go on although jobs that need the old release then fail.")
@click.option(
    "--old-password",
    envvar="SHOAL_OLD_PASSWORD",
    show_envvar=True,
    help="The one that `store_uri` had. Needed only from before 0.4, and without API keys.",
)
@click.option(
    "--rehearse",
    "rehearsed",
    type=GivenPath(exists=True, dir_okay=False),
    help="Only try it on a copy of this backup. The cluster may serve meanwhile.",
)
def upgrade(
    config: Settings, file: Path | None, fail_jobs: bool, old_password: str | None, rehearsed: Path | None
) -> None:
    """Back up the store, migrate it, and shut earlier releases out. If it is interrupted, run it again.

    Stop all coordinators first. With `store_members`, then start them under this release: they wait for this.
    """
    procedure = Upgrade(config, click.echo, file, fail_jobs, old_password)
    run(procedure.rehearse(rehearsed) if rehearsed else procedure.run())
