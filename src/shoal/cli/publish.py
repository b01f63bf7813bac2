"""`shoal model publish`."""

import asyncio
import math
import time
from pathlib import Path

import click
from tqdm import tqdm

from shoal.cli.paths import GivenPath
from shoal.cli.remote import admin_key_option, ca_option, check_one_login, url_of_fleet, url_option
from shoal.cluster import trials
from shoal.market.forecast import forecast
from shoal.model.format import Manifest, Model
from shoal.origin.publishing import Status, publish
from shoal.system.proxies import proxy_for
from shoal.wire import local_key

LINE_EVERY_S = 10.0  # Where there is no terminal for a bar.


@click.command("publish")
@click.argument("folder", metavar="DIR", type=GivenPath())
@url_option
@ca_option
@admin_key_option
@click.option(
    "--fleet",
    "fleets",
    multiple=True,
    help="Where there are several.  [default: all that serve a model of its name]",
)
@click.option("--trial", is_flag=True, help="This is for the trial of a restore, not the live cluster.")
@click.option("--no-wait", is_flag=True, help="Return once the coordinators have it, before it serves.")
@click.option(
    "--stage", is_flag=True, help="Only get the fleet ready. To switch, publish it again without this."
)
@click.option("--dry-run", is_flag=True, help="Only say how many bytes and how long it would take.")
@click.option(
    "--drop-retired",
    is_flag=True,
    help="If disks are short, take the room of slices that late claims may need.",
)
def command(
    folder: Path,
    url: str,
    admin_key: str | None,
    ca: Path | None,
    fleets: tuple[str, ...],
    trial: bool,
    **options: bool,
) -> None:
    """Roll the model in DIR out. If this is stopped, run it again: it resumes.

    To roll back, publish the older folder.
    """
    check_one_login(url, admin_key)
    manifest = Model.open(folder, with_slices=False).manifest
    asyncio.run(local_key.ask_for(local_key.by_address(url)))  # So no proxy stands before the owner's own.
    statuses: list[Status] = []
    asyncio.run(publish(folder, url, ca=ca, dry_run=True, on_status=statuses.append, proxy_for=proxy_for))
    status = statuses[-1]
    if status.is_trial not in (None, trial):
        raise click.ClickException(
            f"the live cluster answers at {url}, and no trial" if trial else trials.NOT_LIVE
        )
    names = fleets or _fleets_for(manifest, status)
    for name in set(names) - {status.fleet}:
        url_of_fleet(status.fleets, name)  # Before any fleet is changed.
    for name in names:
        if len(status.fleets) > 1:
            click.echo(f"The fleet {name}:")
        _publish(
            folder,
            manifest,
            url,
            admin_key,
            ca,
            name,
            trial,
            **options,
        )


def _fleets_for(manifest: Manifest, status: Status) -> list[str]:
    """It must not replace another model just because its URL is of that one's fleet."""
    if len(status.fleets) < 2:
        return [status.fleet]
    alike = [each for each in status.fleets if each["model"] == manifest.name]
    if not alike or any(each["own_name"] == manifest.name != each["model"] for each in status.fleets):
        names = ", ".join(f"{each['name']} ({each['model'] or 'no model'})" for each in status.fleets)
        raise click.UsageError(f"say with --fleet where {manifest.name} is to serve: {names}")
    return [each["name"] for each in alike]


def _publish(
    folder: Path,
    manifest: Manifest,
    url: str,
    admin_key: str | None,
    ca: Path | None,
    fleet: str,
    is_trial: bool,
    no_wait: bool,
    stage: bool,
    dry_run: bool,
    drop_retired: bool,
) -> None:
    latest: Status | None = None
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

        def note(status: Status) -> None:
            nonlocal latest
            if latest is None:
                with bar.external_write_mode():
                    click.echo(describe_cost(manifest, status), err=not dry_run)
            latest = status

        version = asyncio.run(
            publish(
                folder,
                url,
                admin_key,
                ca=ca,
                fleet=fleet,
                is_trial=is_trial,
                until_serving=not no_wait,
                stage=stage,
                dry_run=dry_run,
                drop_retired=drop_retired,
                on_status=note,
                on_progress=show,
                proxy_for=proxy_for,
            )
        )
    if latest and not dry_run:
        click.echo(f"Version {version} is {_outcome(latest, no_wait)}.")
    if is_trial:
        click.echo("That URL is the trial of a restore. The live cluster is unchanged.")


def describe_cost(manifest: Manifest, status: Status) -> str:
    held = {slot.hash for slot in status.slices if slot.holders}
    cells = len({slot.cell for slot in status.slices if slot.layer == 0}) or 1
    slices = manifest.slices_by_hash()
    changed = [info.size_bytes for digest, info in slices.items() if digest not in held]
    if not changed:
        return "The fleet has a copy of every slice already."
    news = f"{len(changed):,} of {len(slices):,} slices are new to the fleet ({_size(sum(changed))})."
    if not status.origin_bytes_per_s:
        return news
    cost = forecast(
        changed * cells,
        len(slices) * cells,
        status.cohorts,
        status.usual_pieces_per_s,
        status.origin_bytes_per_s,
    )
    if cost is None:
        return f"{news} The devices that are there now have no room for them."
    return (
        f"{news} At today's load, devices will download about {_size(cost.serving_bytes)} before it serves, "
        f"which takes {_time(cost.serving_s)} at {status.origin_bytes_per_s * 8 / 1e9:g} Gbit/s. "
        f"They will then fill their budgets, to {_size(cost.final_bytes)} in all."
    )


def _outcome(status: Status, no_wait: bool) -> str:
    if status.staged:
        lack = f" ({status.rollout_wait})" if status.rollout_wait and not no_wait else ""
        return f"staged{lack}. To switch to it, publish it again without --stage"
    if no_wait:
        return "rolling out"
    if status.uncovered_slices:
        return (
            f"published, but {status.uncovered_slices:,} of its slices have no holder. "
            "Chats wait until devices bring room for them"
        )
    return "serving"


def _size(size_bytes: int) -> str:
    units = {"TB": 1e12, "GB": 1e9, "MB": 1e6, "kB": 1e3}
    unit = next((unit for unit, scale in units.items() if size_bytes >= scale), "kB")
    return f"{size_bytes / units[unit]:,.1f} {unit}"


def _time(seconds: float) -> str:
    if seconds < 90:
        return "a minute or less"
    return f"about {seconds / 60:.0f} minutes" if seconds < 3600 else f"about {seconds / 3600:.1f} hours"
