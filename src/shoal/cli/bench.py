"""`shoal bench`: play a scenario against a real cluster."""

import asyncio
import importlib.util
import json
import logging
import signal
import sys
import tempfile
from collections.abc import Coroutine, Sequence
from pathlib import Path
from typing import Any

import click
import uvloop

from shoal.cli.paths import GivenPath
from shoal.config.settings import parse_assignments
from shoal.errors import BadInput
from shoal.lab.bench import plot, verdict
from shoal.lab.bench.hosts import load_hosts, parse_part, parse_time
from shoal.lab.bench.many_machines import run_part
from shoal.lab.bench.merge import merge
from shoal.lab.bench.one_machine import run_here
from shoal.lab.bench.parts import BenchOptions
from shoal.lab.bench.release import Release
from shoal.lab.scenario import Scenario, load_scenario

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

_FILE = GivenPath(dir_okay=False, resolve_path=True)
_FOLDER = GivenPath(file_okay=False, resolve_path=True)
_COUNT = click.IntRange(1, 1024)


@click.command()
@click.argument("scenario_file", metavar="SCENARIO", type=GivenPath())
@click.argument("folders", metavar="[DIR]...", nargs=-1, type=_FOLDER)
@click.option("--report", type=_FILE, help="Write the JSON report here, and the plot beside it.")
@click.option("--coordinators", type=int, help="In place of the scenario's.")
@click.option("--seed", type=int, help="In place of the scenario's.")
@click.option("--dispatch", metavar="NAME", help="A baseline dispatcher, such as random or hedged-random.")
@click.option("--placement", metavar="NAME", help="A baseline market, such as naive.")
@click.option("--set", "changes", metavar="KEY=VALUE", multiple=True, help="A coordinators' setting.")
@click.option("--release", type=_FOLDER, help="Another release's source, for the coordinators to run.")
@click.option("--cores", type=_COUNT, help="The cores that the coordinators share on this machine.")
@click.option("--fleet-processes", type=_COUNT, help="Processes for this machine's devices.")
@click.option("--client-processes", type=_COUNT, help="Processes for this machine's chats.")
@click.option("--out", type=_FOLDER, help="For logs and records.  [default: a new temporary folder]")
@click.option("--dir", "scratch", type=_FOLDER, help="For models and the coordinators' data, while it runs.")
@click.option("--part", help="Run only coordinator:I, fleet:I/N or clients:I/N.")
@click.option("--hosts", type=_FILE, help="With --part: where the coordinators are.")
@click.option(
    "--start-at", metavar="TIME", help="With --part: when the ramp begins, as Unix time or ISO 8601."
)
@click.option("--merge", "merging", is_flag=True, help="Make the report from the parts' folders, DIR...")
def command(scenario_file: Path, folders: tuple[Path, ...], merging: bool, **given: Any) -> None:
    """Play a scenario against a real cluster, audit every token and credit, and report.

    The exit status is 0 if all is met, 1 if only a limit is missed, 2 for bad input or a run that
    could not start or be checked, and 3 if a promise is broken.
    """
    logging.basicConfig(format="%(message)s")
    logging.getLogger("shoal.lab").setLevel(logging.INFO)
    scenario = load_scenario(scenario_file, seed=given["seed"], coordinators=given["coordinators"])
    if merging != bool(folders) or (merging and given["part"]):
        raise BadInput("--merge needs the parts' folders, and goes without --part")
    if bool(given["part"]) != bool(given["hosts"]) or bool(given["part"]) != bool(given["start_at"]):
        raise BadInput("--part, --hosts and --start-at go together")
    settings = _settings(given["changes"], given["dispatch"], given["placement"])
    counts = given["cores"], given["fleet_processes"], given["client_processes"]
    options = BenchOptions(settings, *counts, Release(given["release"]))
    if given["report"]:
        _make_folder(given["report"].parent)
    if given["part"]:
        _run_part(scenario, options, given)
        return
    out = _make_folder(given["out"] or Path(tempfile.mkdtemp(prefix="shoal-bench-")))
    if not merging:
        _run_here(scenario, options, out, given["scratch"])
    sys.exit(_report(scenario, scenario_file.name, folders or [out], given["report"] or out / "report.json"))


def _run_here(scenario: Scenario, options: BenchOptions, out: Path, scratch: Path | None) -> None:
    if (out / "fleet").exists():
        raise BadInput(f"{out} holds an earlier run: remove it, or choose another folder")
    click.echo(f"logs and records: {out}", err=True)
    parent = scratch and _make_folder(scratch)
    with tempfile.TemporaryDirectory(prefix="shoal-", dir=parent, ignore_cleanup_errors=True) as folder:
        _run(run_here(scenario, options, out, Path(folder)))


def _run_part(scenario: Scenario, options: BenchOptions, given: dict[str, Any]) -> None:
    part = parse_part(given["part"], scenario.coordinators)
    hosts, start_at = load_hosts(given["hosts"], scenario.coordinators), parse_time(given["start_at"])
    if not given["out"]:
        raise BadInput("--part needs --out")
    if options.cores:
        raise BadInput("with --part, the hosts file gives the `cores`")
    out = _make_folder(given["out"])
    # A coordinator's part has to find its data again after a restart.
    scratch = _make_folder(given["scratch"] or out.with_name(f"{out.name}-data"))
    _run(run_part(scenario, options, part, hosts, start_at, out, scratch))


def _report(scenario: Scenario, title: str, folders: Sequence[Path], path: Path) -> int:
    merged = merge(scenario, folders)
    status, complaints = verdict.judge(merged.report, scenario.expect)
    picture = path.with_name(f"{path.stem}.png")
    plot.draw(merged, title, picture)
    path.write_text(json.dumps(merged.report, indent=2) + "\n")
    click.echo(verdict.summary(merged.report))
    click.echo(f"\nreport: {path}\nplot: {picture}")
    click.echo("\n".join(complaints) or "every promise is kept, and every limit met")
    return status


def _settings(changes: Sequence[str], dispatch: str | None, placement: str | None) -> dict[str, Any]:
    baselines = (("dispatcher", dispatch, "dispatch"), ("steward", placement, "placement"))
    chosen = [
        f"modules.{role}=shoal.lab.baselines.{name.replace('-', '_')}_{suffix}"
        for role, name, suffix in baselines
        if name
    ]
    settings = parse_assignments([*chosen, *changes])
    modules = settings.get("modules")
    for module in map(str, modules.values()) if isinstance(modules, dict) else ():
        try:
            found = importlib.util.find_spec(module)
        except (ImportError, ValueError):
            found = None
        if found is None:
            raise BadInput(f"there is no module {module}")
    return settings


def _make_folder(path: Path) -> Path:
    try:
        path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise BadInput(f"cannot make the folder {path}: {error.strerror}") from None
    return path


def _run(work: Coroutine[Any, Any, None]) -> None:
    """A signal cancels the work, which then ends all that it started. Further signals change nothing."""
    received: list[int] = []

    async def until_signalled() -> None:
        task = asyncio.create_task(work)

        def stop(number: int) -> None:
            if not received:
                received.append(number)
                task.cancel()

        for number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, stop, number)
        await task

    try:
        uvloop.run(until_signalled())
    except BaseException as error:
        # Ctrl-C reaches the child processes too, and their ends are then no news.
        if received:
            sys.exit(128 + received[0])
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None
