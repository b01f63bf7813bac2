"""`python -m checks.stories`"""

import asyncio
import logging
import os
import subprocess
import sys
import traceback
from collections.abc import Awaitable, Callable
from pathlib import Path

import click

from checks import records
from checks.local import PRIVATE
from checks.records import Journal
from checks.stories import fleets as fleet_story
from checks.stories import stores as store_story
from checks.stories import verdict
from checks.stories.stage import Stage, Stuck
from checks.verdict import describe

INSIDE = "CHECK_INSIDE"

_folder = click.Path(file_okay=False, resolve_path=True, path_type=Path)
_out = click.option("--out", type=_folder, required=True)
_seed = click.option("--seed", default=1)
_no_judge = click.option("--no-judge", is_flag=True, help="Only record.")


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Follow the manual on a small cluster under load, record, and judge."""


@main.command()
@click.argument("store", type=click.Choice(list(store_story.HOSTS)))
@click.argument("acts", nargs=-1, required=True, type=click.Choice(store_story.ACTS))
@click.option("--old", type=_folder, help="The built `src` of the release that `upgrade` comes from.")
@_out
@_seed
@_no_judge
def stores(store: str, acts: tuple[str, ...], old: Path | None, out: Path, seed: int, no_judge: bool) -> None:
    """Do these acts to that store, in their order."""
    if "upgrade" in acts[1:] or (acts[0] == "upgrade") != bool(old):
        raise click.UsageError("`upgrade` goes first, and with --old")
    if "lost-wal" in acts and store != "sqlite":
        raise click.UsageError("only SQLite has a WAL to lose")
    hosts = store_story.HOSTS[store]
    _play(out, seed, hosts, no_judge, lambda stage: store_story.StoreStory(stage, store, old).play(acts))


@main.command()
@_out
@_seed
@_no_judge
def fleets(out: Path, seed: int, no_judge: bool) -> None:
    """Publish to several fleets, move a coordinator among them, and try a restore beside them."""
    _play(out, seed, fleet_story.HOSTS, no_judge, lambda stage: fleet_story.FleetStory(stage).play())


@main.command()
@click.argument("out", type=_folder)
def judge(out: Path) -> None:
    """Judge the story in the folder OUT."""
    record = records.load(out / "record")
    findings = verdict.judge(record, verdict.ask(record, out))
    click.echo(describe(record, findings))
    sys.exit(0 if findings.passed else 1)


def _play(
    out: Path, seed: int, hosts: int, no_judge: bool, story: Callable[[Stage], Awaitable[None]]
) -> None:
    """It runs itself again, as the first process of new namespaces."""

    async def record(journal: Journal) -> None:
        stage = Stage(out, journal, seed, hosts)
        try:
            await story(stage)
        except Stuck:
            traceback.print_exc()  # The judge reports it, with all that came before.
        await stage.close()

    if os.environ.pop(INSIDE, None):
        with Journal(out / "record" / "story.log.gz") as journal:
            logging.basicConfig(filename=out / "refusals.log", level="INFO", format="%(asctime)s %(message)s")
            asyncio.run(record(journal))
        return
    if out.exists():
        raise click.ClickException(f"{out} exists, and a record is never overwritten")
    command = [*PRIVATE, sys.executable, "-m", "checks.stories", *sys.argv[1:]]
    if subprocess.run(command, env=os.environ | {INSIDE: "1"}).returncode:
        raise click.ClickException(f"the run broke off: see {out}")
    if not no_judge:
        click.get_current_context().invoke(judge, out=out)


main()
