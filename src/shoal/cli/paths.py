"""Paths on the command line."""

import os
from pathlib import Path
from typing import Any

import click

from shoal.config.paths import given_path


class GivenPath(click.Path):
    """A shell leaves the `~` of `--dir=~/x` as it is."""

    def __init__(self, **checks: Any) -> None:
        super().__init__(path_type=Path, **checks)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return super().convert(given_path(os.fspath(value)), param, ctx)


folder_option = click.option(
    "--dir",
    "folder",
    type=GivenPath(file_okay=False),
    default=Path(click.get_app_dir("shoal")) / "worker",
    show_default=True,
    help="Where the device keeps its identity and slices.",
)
