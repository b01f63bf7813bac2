"""`shoal model publish`."""

import asyncio
import math
import time
from pathlib import Path

import click
from tqdm import tqdm

from shoal.cli.remote import admin_key_option, ca_option, check_one_login, url_option
from shoal.cluster.publishing import publish
from shoal.worker.network import proxy_for

LINE_EVERY_S = 10.0  # Where there is no terminal for a bar.


@click.command("publish")
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path))
@url_option
@ca_option
@admin_key_option
@click.option("--no-wait", is_flag=True, help="Return once the coordinators have it, before it serves.")
def command(folder: Path, url: str, admin_key: str | None, ca: Path | None, no_wait: bool) -> None:
    """Roll the model in DIR out. If this is stopped, run it again: it resumes.

    To roll back, publish the older folder.
    """
    check_one_login(url, admin_key)
    with tqdm(unit_scale=True, unit="", disable=None, leave=False) as bar:
        said, said_at = "", -math.inf

        def show(stage: str, done: int, total: int) -> None:
            nonlocal said, said_at
            bar.desc, bar.total = stage, total
            bar.update(done - bar.n)
            is_new_wait = not total and stage != said
            if bar.disable and is_new_wait and time.monotonic() - said_at > LINE_EVERY_S:
                click.echo(stage, err=True)
                said, said_at = stage, time.monotonic()

        version = asyncio.run(
            publish(
                folder,
                url,
                admin_key,
                ca=ca,
                until_serving=not no_wait,
                on_progress=show,
                proxy_for=proxy_for,
            )
        )
    click.echo(f"Version {version} is {'rolling out' if no_wait else 'serving'}.")
