"""`python -m shoal.cli.desktop`, which the Windows installer's shortcuts run."""

import threading
from pathlib import Path

import click

from shoal.cli.desktop import keeper
from shoal.cli.paths import folder_option
from shoal.system.durable import make_folder
from shoal.worker.disk_cache import stored_files


@click.command()
@folder_option
@click.argument("part", type=click.Choice(["window", "keep", "delete-slices"]), default="window")
def main(folder: Path, part: str) -> None:
    """Show the window, keep the worker running in the background, or delete its slices."""
    make_folder(folder)
    if part == "keep":
        keeper.keep(folder, threading.Event())
        return
    if part == "delete-slices":
        for file in stored_files(folder / "slices"):
            file.unlink()
        return
    from shoal.cli.desktop import window  # Tk would cost the keeper memory.

    keeper.start(folder)
    window.show(folder)


if __name__ == "__main__":
    main()
