"""`shoal model`"""

from pathlib import Path
from typing import Any

import click

from shoal.cli import publish
from shoal.model.format import Model
from shoal.model.toy import make_toy

_FOLDER = click.Path(file_okay=False, path_type=Path)


@click.group(context_settings={"show_default": True})
def command() -> None:
    """Make, import or publish a model."""


@command.command()
@click.argument("out", type=_FOLDER)
@click.option("--seed", default=0)
@click.option("--layers", default=4)
@click.option("--experts", default=64, help="In each layer.")
@click.option("--top-k", default=4, help="Experts chosen for each token and layer.")
@click.option("--experts-per-slice", default=16)
@click.option("--hidden", default=64)
@click.option("--intermediate", default=32)
@click.option("--hot-experts", default=0.05, help="The share of a layer's experts that are hot.")
@click.option("--hot-share", default=0.4, help="The share of the router's picks that go to them.")
@click.option("--hot-layout", type=click.Choice(["scattered", "adjacent"]), default="scattered")
@click.option("--context", default=8192, help="In tokens.")
def toy(out: Path, **options: Any) -> None:
    """Make a model with random weights in the folder OUT."""
    _describe(make_toy(out, **options))


command.add_command(publish.command, "publish")


def _describe(model: Model) -> None:
    slices = [info for layer in model.manifest.slices for info in layer]
    largest_mb = max(info.size_bytes for info in slices) / 1e6
    click.echo(f"{model.manifest.name}: {len(slices)} slices of up to {largest_mb:.1f} MB", err=True)
    click.echo(model.version)
