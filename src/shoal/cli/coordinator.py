"""`shoal coordinator`."""

from pathlib import Path

import click

from shoal.cli.paths import GivenPath
from shoal.config.settings import load_settings
from shoal.dispatch.devices.domains import Domains
from shoal.process.supervisor import supervise


@click.command()
@click.option("--config", required=True, type=GivenPath(), help="Its settings, from `shoal init`.")
@click.option("--bootstrap", is_flag=True, help="Found the store. Only for a new cluster's very first start.")
def command(config: Path, bootstrap: bool) -> None:
    """Run one coordinator of a deployment.

    SIGTERM or Ctrl-C lets open replies finish and then stops it. A second one cuts them off.
    """
    settings = load_settings(config)
    if settings.count("dispatcher"):  # A bad table would otherwise crash each of them, over and over.
        Domains(settings.trusted_proxies, settings.prefix_table, data_dir=settings.dir)
    supervise(config, bootstrap)
