"""`shoal worker status`, `pause` and `resume`."""

import math
import re
import time
from pathlib import Path

import click
import msgspec
from tqdm import tqdm

from shoal.cli.paths import folder_option
from shoal.errors import BadInput
from shoal.worker import control
from shoal.worker.identity import FILE_NAME
from shoal.worker.rest import describe_pause

UNITS_S = {"d": 86400, "h": 3600, "m": 60, "s": 1}
LONGEST_PAUSE_DAYS = 366
_PART = r"([0-9]+(?:\.[0-9]+)?) *(d|days?|h|hrs?|hours?|m|mins?|minutes?|s|secs?|seconds?)(?![a-z]) *"


def duration_s(text: str) -> float:
    if not re.fullmatch(f"(?:{_PART})+", text.lower()):
        raise BadInput(f"{text!r} is not a duration such as 2h, 45m, 1h30m or 3d")
    seconds = sum(float(number) * UNITS_S[unit[0]] for number, unit in re.findall(_PART, text.lower()))
    if not 1 <= seconds <= LONGEST_PAUSE_DAYS * UNITS_S["d"]:
        raise BadInput(
            f"a pause lasts from 1s to {LONGEST_PAUSE_DAYS}d, or without a duration until `resume`"
        )
    return seconds


@click.command()
@folder_option
@click.option("--json", "as_json", is_flag=True, help="For programs.")
def status(folder: Path, as_json: bool) -> None:
    """Show what this device's worker is doing. Exits with 1 if none is running."""
    _expect_worker(folder)
    if not (told := control.ask(folder)):
        raise click.ClickException(_describe_absence(folder))
    if as_json:
        click.echo(msgspec.json.encode(told))
        return
    click.echo("\n".join(f"{label:<9}{text}" for label, text in status_rows(told).items()))


def status_rows(told: control.Status) -> dict[str, str]:
    in_all = "" if told.credit is None else f"{told.credit:,} in all, "
    unsettled = f", {told.unsettled_calls:,} calls not yet settled" if told.unsettled_calls else ""
    today, month = (
        _use(told.today_bytes, told.daily_cap_bytes),
        _use(told.month_bytes, told.monthly_cap_bytes),
    )
    rows = {
        "Device": told.device,
        "State": told.state,
        "Credit": f"{in_all}{told.run_credit:,} in this run{unsettled}",
        "Memory": f"{_use(told.slices_bytes, told.budget_bytes)} for slices",
        "Traffic": f"{today} today, {month} this month",
        "Hours": told.hours,
        "CPU": told.cpu_percent and f"at most {told.cpu_percent:g}%",
    }
    return {label: text for label, text in rows.items() if text}


@click.command()
@click.argument("duration", nargs=-1, metavar="[DURATION]")
@folder_option
def pause(duration: tuple[str, ...], folder: Path) -> None:
    """Rest for DURATION, such as 2h, or until `resume`. It outlasts a restart."""
    until = time.time() + duration_s(" ".join(duration).strip()) if duration else math.inf
    _expect_worker(folder)
    control.write_pause(folder, until)
    _tell(folder, control.ask_until(folder, lambda told: told.resting, 2 * control.DRAIN_S))


@click.command()
@folder_option
def resume(folder: Path) -> None:
    """End a pause. The hours, the caps and the battery still count."""
    _expect_worker(folder)
    control.end_pause(folder)
    _tell(folder, control.ask(folder))


CONTROLS = {"status": status, "pause": pause, "resume": resume}


def _expect_worker(folder: Path) -> None:
    if not (folder / FILE_NAME).exists():
        raise BadInput(f"no worker has run in {folder}: give the --dir that yours has")


def _tell(folder: Path, told: control.Status | None) -> None:
    click.echo(f"The worker is {told.state}" if told else _describe_absence(folder))


def _describe_absence(folder: Path) -> str:
    paused = describe_pause(control.read_pause(folder) or 0.0)
    return f"No worker is running in {folder}." + (f" One that starts there is {paused}." if paused else "")


def _use(used_bytes: int, most_bytes: int | None) -> str:
    used = tqdm.format_sizeof(used_bytes, "B") if used_bytes else "0"
    return f"{used} of {tqdm.format_sizeof(most_bytes, 'B')}" if most_bytes else used
