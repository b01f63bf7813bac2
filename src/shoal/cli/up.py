"""`shoal up`."""

import asyncio
import contextlib
import signal
from pathlib import Path

import click

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.cli.paths import GivenPath
from shoal.config.settings import parse_assignments
from shoal.model.format import Model
from shoal.process.supervisor import own_folder


@click.command()
@click.option("--dir", "folder", type=GivenPath(), default=".shoal", show_default=True)
@click.option(
    "--port", type=click.IntRange(0, 65535), help="The first front's; 0 finds one.  [default: 8600]"
)
@click.option(
    "--coordinators", type=click.IntRange(1, 64), help="For each model. Several need `mongod`.  [default: 1]"
)
@click.option("--workers", type=click.IntRange(0, 1024), help="For each model.  [default: 8]")
@click.option(
    "--model",
    "models",
    multiple=True,
    help="A model folder, or a Hugging Face name. Several need `mongod`.  [default: a toy]",
)
# It doubles a lone chat's speed with workers 15 ms away (journal/drafters.md). Here it takes the workers'
# cores, and gained 3% (journal/drafts-under-load.md). Use it when the workers are elsewhere.
@click.option("--drafter", help="A small dense model whose guesses speed replies up, named in the same way.")
@click.option("--fail-jobs", is_flag=True, help="As for `shoal store upgrade`, on an older release's folder.")
@click.option(
    "--set", "assignments", multiple=True, metavar="KEY=VALUE", help="A coordinator setting, in TOML."
)
def command(
    folder: Path,
    port: int | None,
    coordinators: int | None,
    workers: int | None,
    models: tuple[str, ...],
    drafter: str | None,
    fail_jobs: bool,
    assignments: tuple[str, ...],
) -> None:
    """Start a whole cluster on this machine, until Ctrl-C. Run again on the same folder, it resumes."""
    settings = parse_assignments(assignments)
    with own_folder(folder) as lock:
        if drafter:
            settings["drafter"] = str(_find_drafter(drafter, folder.absolute()))
        wishes = Wishes(port, coordinators, workers, models, settings, fail_jobs)
        cluster = LoopbackCluster(folder.absolute(), wishes, click.echo, [lock.fileno()])
        with contextlib.suppress(asyncio.CancelledError):
            asyncio.run(_run(cluster))


def _find_drafter(source: str, folder: Path) -> Path:
    from shoal.engine.drafts.small_model import require_dense  # These are slow to load.
    from shoal.importing import find_or_import

    found = find_or_import(source, folder / "models", click.echo)
    require_dense(Model.open(found))
    return found


def _greeting(url: str, key: str | None) -> str:
    ending, header = (f"#key={key}", f" -H 'Authorization: Bearer {key}'") if key else ("", "")
    body = '{"messages": [{"role": "user", "content": "Hello"}]}'
    lines = [
        f"Shoal is up at {url}. Try `shoal chat --url {url}`. Ctrl-C stops it.",
        f"  Chat:       {url}/chat{ending}",
        f"  Dashboard:  {url}/{ending}",
        f"  Lend:       {url}/join{ending}",
        f"  API:        curl {url}/v1/chat/completions{header} -d '{body}'",
    ]
    return "\n".join([*lines, "Share these only with people who may see your chats."] if key else lines)


async def _run(cluster: LoopbackCluster) -> None:
    task = asyncio.current_task()
    assert task is not None
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    try:
        await cluster.start()
        click.echo(_greeting(cluster.coordinators[0].url, cluster.key))
        await cluster.watch()
    finally:
        await cluster.stop()
