"""`python -m checks`"""

import asyncio
import itertools
import logging
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from checks import records, verdict
from checks.clients import Clients
from checks.coordinator import SHOAL
from checks.device import FLEETS, Plan
from checks.findings import JOB_CHECKS
from checks.fleet import ROOT, Fleet, debts_folder, plan_droughts
from checks.greed import Greed
from checks.jobs import JobClients
from checks.layouts import LAYOUTS
from checks.local import CHECKS, FAULTS, PRIVATE, Run, model_folders
from checks.payer import Payer
from checks.records import Journal, Unsought, now_ms
from checks.surge_clients import SurgeClients
from checks.web import open_session

PUBLISH_TRIES, PUBLISH_TRY_S = 100, 20

_folder = click.Path(file_okay=False, resolve_path=True, path_type=Path)
_existing = click.Path(exists=True, resolve_path=True, path_type=Path)
_urls = click.argument("urls", metavar="URL...", nargs=-1, required=True)
_ca = click.option("--ca", type=_existing, envvar="SHOAL_CA", show_envvar=True)
_seed = click.option("--seed", type=int, required=True, help="Each recorder of a run needs its own.")
_seconds = click.option("--seconds", type=float, required=True)
_out = click.option("--out", type=_folder, required=True)
_lease = click.option("--lease-s", default=30.0, help="The coordinators' `lease_s`.")
_fleet = click.option(
    "--fleet", type=click.Choice(FLEETS), default="mixed", help="Whether devices hold whole layers or parts."
)
_crowd = click.option("--crowd", default=0, help="Chats that come at once, now and then.")
_jobs = click.option("--jobs", is_flag=True, help="Also leave background responses and batches.")
_models = click.option(
    "--model", "models", type=_existing, multiple=True, required=True, help="Once for each version."
)


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Record what users and devices see of a cluster, and hold it against the promises."""


@main.command()
@_urls
@_ca
@_seed
@_seconds
@_out
@click.option("--users", default=16)
@click.option(
    "--name", "names", multiple=True, hidden=True, help="Once for each model, if there are several."
)
@_crowd
@_jobs
@click.option(
    "--api-key",
    "api_keys",
    multiple=True,
    envvar="CHECK_API_KEYS",
    show_envvar=True,
    help="Of two accounts. `local` adds a third, which it revokes.",
)
@click.option(
    "--payer-key", envvar="CHECK_PAYER_KEY", show_envvar=True, help="Of the unused account `payer`."
)
@click.option("--admin-key", envvar="SHOAL_ADMIN_KEY", show_envvar=True, help="To read that account's use.")
@click.option(
    "--awaited", hidden=True, type=(str, float), default=("", 0), help="A version, and seconds past the load."
)
def clients(
    urls: tuple[str, ...],
    ca: Path | None,
    seed: int,
    seconds: float,
    out: Path,
    users: int,
    names: tuple[str, ...],
    crowd: int,
    jobs: bool,
    api_keys: tuple[str, ...],
    payer_key: str | None,
    admin_key: str | None,
    awaited: tuple[str, float],
) -> None:
    """Chat with the fronts at these URLs."""

    async def record(journal: Journal) -> None:
        async with open_session(ca, reuse=False) as session, open_session(ca, reuse=True) as health:
            common = session, journal, list(urls), list(api_keys), seed, names
            async with asyncio.TaskGroup() as group:
                group.create_task(Clients(*common).run(users, crowd, seconds, health, ca, awaited))
                if jobs:
                    group.create_task(JobClients(*common).run(seconds))
                else:
                    journal.add(Unsought(JOB_CHECKS))
                if payer_key and admin_key:
                    journal.add(
                        await Payer(session, list(urls), payer_key, seed, names).run(seconds, admin_key)
                    )
                else:
                    journal.add(Unsought(["charges"]))

    with Journal(out / f"clients-{seed}.log.gz") as journal:
        asyncio.run(record(journal))


@main.command()
@_urls
@_ca
@_seed
@_seconds
@_out
@_models
@_lease
@_fleet
@click.option("--honest", default=10, help="Devices, beside those that misbehave.")
@click.option(
    "--home", "homes", multiple=True, hidden=True, help="Once for each fleet, if there are several."
)
def devices(
    urls: tuple[str, ...],
    ca: Path | None,
    seed: int,
    seconds: float,
    out: Path,
    models: tuple[Path, ...],
    lease_s: float,
    fleet: str,
    honest: int,
    homes: tuple[str, ...],
) -> None:
    """Be the cluster's whole fleet."""

    async def record(journal: Journal, scratch: str) -> None:
        until = now_ms() + int(seconds * 1000)
        folders, droughts = list(map(str, models)), plan_droughts(now_ms(), until)
        ca_file, debts = str(ca) if ca else None, str(debts_folder(out, seed))
        plan = Plan(
            "", list(urls), ca_file, scratch, debts, folders, seed, until, droughts, fleet, list(homes)
        )
        async with open_session(ca, reuse=True) as session:
            await Fleet(plan, out / f"devices-{seed}", journal, lease_s).run(honest, session)

    with Journal(out / f"fleet-{seed}.log.gz") as journal, tempfile.TemporaryDirectory() as scratch:
        asyncio.run(record(journal, scratch))


@main.command()
@_urls
@_ca
@_seed
@_seconds
@_out
@click.option(
    "--api-key", envvar="CHECK_GREEDY_KEY", show_envvar=True, required=True, help="Of its own account."
)
def greed(urls: tuple[str, ...], ca: Path | None, seed: int, seconds: float, out: Path, api_key: str) -> None:
    """Send your own cluster costly requests and connections. Use an address that no other recorder has."""

    async def record(journal: Journal) -> None:
        async with open_session(ca, reuse=False) as session:
            await Greed(session, ca, journal, api_key, seed).run(list(urls), seconds)

    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of each write to a dropped connection.
    with Journal(out / f"greed-{seed}.log.gz") as journal:
        asyncio.run(record(journal))


@main.command(hidden=True)
@_urls
@_ca
@_seed
@_out
@click.option("--herd", default=0, help="So many chats at the first URL.")
@click.option("--api-key", envvar="CHECK_SURGE_KEY", required=True)
def surge(urls: tuple[str, ...], ca: Path | None, seed: int, out: Path, herd: int, api_key: str) -> None:
    """Send a herd, or else long prompts until the input ends."""

    async def record(journal: Journal) -> None:
        async with open_session(ca, reuse=False) as session:
            users, enough = SurgeClients(session, journal, list(urls), [api_key], seed), asyncio.Event()
            reading = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
            reading.add_done_callback(lambda _: enough.set())
            await (users.run_herd(urls[0], herd) if herd else users.run_long_prompts(enough))

    with Journal(out / f"surge-{seed}.log.gz") as journal:
        asyncio.run(record(journal))


@main.command()
@click.argument("model", type=_existing)
@_urls
@click.option("--fleet", "to", hidden=True, help="Its name, if there are several.")
def publish(model: Path, urls: tuple[str, ...], to: str | None) -> None:
    """Run `shoal model publish` against one URL after another, until it succeeds."""
    for url in itertools.islice(itertools.cycle(urls), PUBLISH_TRIES):
        command = ["timeout", str(PUBLISH_TRY_S), *SHOAL, "model", "publish", str(model), "--url", url]
        if not subprocess.run(command + [f"--fleet={to}"] * bool(to)).returncode:
            return
        time.sleep(1)
    raise click.ClickException("the version was never served")


@main.command()
@click.argument("folder", type=_existing)
@_models
@click.option("--skew-ms", default=0, help="How far the recorders' clocks may differ.")
def judge(folder: Path, models: tuple[Path, ...], skew_ms: int) -> None:
    """Judge all records under FOLDER. Fails if a promise broke, or a check had nothing to check."""
    record = records.load(folder)
    findings = verdict.judge(record, verdict.ask_reference(record, list(models)), skew_ms)
    click.echo(verdict.describe(record, findings))
    sys.exit(0 if findings.passed else 1)


@main.command()
@_seed
@_seconds
@_out
@_lease
@_fleet
@_crowd
@_jobs
@click.option(
    "--calm-s", default=0.0, help="More seconds of load after those, without faults of coordinators."
)
@click.option("--faults", type=click.Choice(list(FAULTS)), default="all")
@click.option(
    "--fleets", "layout", type=click.Choice(list(LAYOUTS)), default="one", help="Of the coordinators."
)
@click.option("--herd", default=2000, help="Chats in a herd, if the faults have any.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="For every coordinator.")
@click.option("--arithmetic", default=1, help="Of the models. Compact proofs need level 2.")
@click.option("--hidden", default=64, help="The models' width.")
@click.option("--multi-token", is_flag=True, help="The models have a module that drafts.")
@click.option("--no-judge", is_flag=True, help="Only record.")
@click.option("--inside", is_flag=True, hidden=True)
@click.pass_context
def local(
    context: click.Context,
    seed: int,
    seconds: float,
    out: Path,
    lease_s: float,
    fleet: str,
    crowd: int,
    jobs: bool,
    calm_s: float,
    faults: str,
    layout: str,
    herd: int,
    settings: tuple[str, ...],
    arithmetic: int,
    hidden: int,
    multi_token: bool,
    no_judge: bool,
    inside: bool,
) -> None:
    """Run three coordinators here under random faults, record, and judge."""
    toy = [f"--arithmetic={arithmetic}", f"--hidden={hidden}", *(["--multi-token"] if multi_token else [])]
    if layout != "one" and {"harm", "herd"} & set(FAULTS[faults]):
        raise click.UsageError("several fleets need other --faults, such as nodes")
    if inside:
        Run(out, seed, lease_s, settings, toy, layout).play(seconds, calm_s, fleet, faults, crowd, herd, jobs)
        return
    if out.exists():
        raise click.ClickException(f"{out} exists, and a record is never overwritten")
    options = [f"--seed={seed}", f"--seconds={seconds}", f"--out={out}", f"--lease-s={lease_s}"]
    options += [f"--fleet={fleet}", f"--faults={faults}", f"--crowd={crowd}", f"--calm-s={calm_s}"]
    options += [f"--herd={herd}", f"--fleets={layout}", *toy, *(f"--set={each}" for each in settings)]
    if jobs:
        options.append("--jobs")
    if subprocess.run([*PRIVATE, *CHECKS, "local", "--inside", *options], cwd=ROOT).returncode:
        raise click.ClickException(f"the run broke off: see {out}")
    if not no_judge:
        context.invoke(judge, folder=out / "record", models=tuple(model_folders(out)))


main()
