"""`shoal worker`: lend this device."""

import asyncio
import contextlib
import logging
import math
import signal
import sys
from pathlib import Path

import aiohttp
import click
from filelock import Timeout

from shoal.cli.asking import is_typed
from shoal.cli.numbers import Number
from shoal.cli.paths import folder_option
from shoal.cli.remote import ca_option, coordinator_url, linked_key, open_session
from shoal.cli.sizes import ByteSize
from shoal.cli.traffic_cap import CAP, ask_for_cap, kept_cap_bytes
from shoal.cli.worker_controls import CONTROLS
from shoal.errors import BadInput
from shoal.system.cores import usable_cores
from shoal.wire.messages import MAX_NAME_CHARS, Directory
from shoal.wire.tls import client_context
from shoal.worker import login_service
from shoal.worker.attestation import fetch_attestation
from shoal.worker.backend import Compute, choose_backend
from shoal.worker.budget import fit_budget
from shoal.worker.console import CurrentStderr, harmless_output
from shoal.worker.control import folder_lock
from shoal.worker.cpu import lower_priority
from shoal.worker.giving_way import GivingWay, meter_for
from shoal.worker.gpu_choice import choose_gpu
from shoal.worker.hours import Hours
from shoal.worker.identity import FILE_NAME, Identity, await_identity, kept_cluster_keys, load_identity
from shoal.worker.lending import Lending, Terms, advice_to_move
from shoal.worker.machine import get_json
from shoal.worker.memory import has_run
from shoal.worker.traffic import Caps

BYTES_PER_MBIT = 125_000

_megabits = Number(1e-6, 1e9)


def _url(text: str) -> str:
    if text in CONTROLS:
        raise click.UsageError(f"put the options last: shoal worker {text} --dir FOLDER")
    if text.isalpha():
        raise click.UsageError(
            f"{text!r} is no URL with https:// or http://, and none of {', '.join(CONTROLS)}"
        )
    coordinator_url(text)
    return text


def _hours(text: str) -> Hours:
    try:
        return Hours.parse(text)
    except BadInput as error:
        raise click.BadParameter(str(error)) from None


def _percent(text: str) -> float:
    with contextlib.suppress(ValueError):
        if 1 <= (percent := float(text.strip().removesuffix("%"))) <= 100:
            return percent
    raise click.BadParameter(f"{text!r} is not a share from 1% to 100%")


def _check_name(ctx: click.Context, param: click.Parameter, name: str | None) -> str | None:
    if name and (len(name) > MAX_NAME_CHARS or name.encode(errors="ignore").decode() != name):
        raise click.BadParameter(f"at most {MAX_NAME_CHARS} characters of valid text")
    return name


def _remove_service(ctx: click.Context, param: click.Parameter, wanted: bool) -> None:
    if wanted:
        login_service.remove()
        ctx.exit()


def _own_command(ctx: click.Context, identity: Identity) -> list[str]:
    """As it was parsed, since a service has another working folder and environment."""
    words = [sys.executable, "-P", "-m", "shoal", "worker", *map(coordinator_url, ctx.params["urls"])]
    for option in ctx.command.params:
        value = ctx.params.get(option.name or "")
        if (
            option.name not in ("urls", "install_service", "device_id")
            and value is not None
            and value is not False
        ):
            value = value.absolute() if isinstance(value, Path) else value
            words.append(option.opts[0] if value is True else f"{option.opts[0]}={value}")
    return [*words, f"--identity={identity.id}"]


def _find_identity(folder: Path, device_id: str | None, installs: bool) -> Identity:
    """Where a service has had one, a new one would earn for nobody whom its volunteer knows."""
    advice = "If it is gone for good, run `shoal worker --remove-service`, and begin again"
    if not (device_id or login_service.uses(folder)):
        return load_identity(folder)
    if installs and not (folder / FILE_NAME).exists():
        raise BadInput(f"the service's identity is not in {folder}: mount its drive. {advice}")
    return await_identity(
        folder, device_id, lambda cause: click.echo(f"Waiting for its identity: {cause}. {advice}.", err=True)
    )


@click.command("worker")
@click.argument("urls", metavar="URL...", nargs=-1, required=True, type=_url)
@click.option("--budget", type=ByteSize(), required=True, help="Most memory and disk for slices: 1GB.")
@folder_option
@click.option("--identity", "device_id", metavar="ID", help="Wait until the folder has it, and make none.")
@click.option("--name", callback=_check_name, help="Shown beside this device's credit. It is kept.")
@click.option("--owner", callback=_check_name, help="Devices of one owner add up. It is kept.")
@click.option("--fleet", help="Join this one.  [default: the nearest of those that the cluster offers]")
@click.option("--cores", type=click.IntRange(min=1), help="Cores to compute on.  [default: half]")
@click.option("--cpu-share", type=_percent, metavar="PERCENT", help="Most of all cores' time: 25%.")
@click.option(
    "--priority",
    type=click.Choice(["low", "normal"]),
    default="low",
    show_default=True,
    envvar="SHOAL_PRIORITY",
    help="Low lets this machine's other programs go first, on its GPU too.",
)
@click.option(
    "--hours", type=_hours, metavar="SPANS", help="Lend only then, by the local clock: 22-7,9:30-17."
)
# An H200 takes 141 µs for a full-size row, and a core 15 ms (journal/arithmetic.md). It needs an extra,
# and takes the GPU's memory from its owner. Use it with any NVIDIA GPU that can be spared.
# `auto` and `gpu` lend any maker's GPU, but have run only on a software one. Use `auto` to try a GPU that
# `cuda` can't use: each result is checked before it is sent (journal/any-gpu.md).
@click.option(
    "--device",
    type=click.Choice(["cpu", "auto", "gpu", "cuda"]),
    default="cpu",
    show_default=True,
    help="auto: any GPU, unless the CPU is quicker. gpu: even then. cuda: NVIDIA's, through CuPy.",
)
# It needs no disk for slices, but every start downloads them all again, at the origin's cost. Use it on a
# machine with more memory than disk (journal/slice-store.md).
@click.option("--memory-only", is_flag=True, help="Keep no slice on disk. Each start downloads them again.")
@click.option("--up-mbit", type=_megabits, help="Limit on results sent, in Mbit/s.")
@click.option("--down-mbit", type=_megabits, help="Limit on downloads, in Mbit/s.")
@click.option("--daily-traffic", type=CAP, help="Rest until midnight after this much, both ways: 20GB.")
@click.option("--monthly-traffic", type=CAP, help="The same until next month: 500GB.")
@click.option(
    "--month-starts",
    type=click.IntRange(1, 31),
    default=1,
    metavar="DAY",
    help="Its first day, as on your bill.",
)
# It lends a laptop for more hours, but drains its owner's battery. Use it only where they don't mind
# (journal/resting.md).
@click.option("--on-battery", is_flag=True, help="Serve on battery too.")
@ca_option
@click.option("--install-service", is_flag=True, help="Run with these options now, and at each login.")
@click.option(
    "--remove-service",
    is_flag=True,
    is_eager=True,
    expose_value=False,
    callback=_remove_service,
    help="Stop that, and keep the identity and the slices.",
)
def command(
    urls: tuple[str, ...],
    budget: int,
    folder: Path,
    device_id: str | None,
    name: str | None,
    owner: str | None,
    fleet: str | None,
    cores: int | None,
    cpu_share: float | None,
    priority: str,
    hours: Hours | None,
    device: str,
    memory_only: bool,
    up_mbit: float | None,
    down_mbit: float | None,
    daily_traffic: int | None,
    monthly_traffic: int | None,
    month_starts: int,
    on_battery: bool,
    ca: Path | None,
    install_service: bool,
) -> None:
    """Lend this device to the cluster at URL. Ctrl-C settles its credit, then stops it.

    For a `shoal up` on another machine, URL is the link that it printed. Its key is kept.

    \b
    For a worker that is running:
      shoal worker status
      shoal worker pause [DURATION]
      shoal worker resume
    """
    logging.basicConfig(level=logging.WARNING, format="%(message)s", stream=CurrentStderr())
    identity, for_gpu = _find_identity(folder, device_id, install_service), device == "cuda"
    usual_cores = math.ceil(usable_cores() * cpu_share / 100) if cpu_share else max(1, usable_cores() // 2)
    compute = choose_backend(device, cores or usual_cores, budget)
    if device in ("auto", "gpu") and (gpu := choose_gpu(compute, budget, insists=device == "gpu")):
        compute, budget, for_gpu = gpu, gpu.room_bytes, True
    is_service = not install_service and (
        device_id or login_service.uses(folder)
    )  # Windows gives it a window.
    if is_typed() and not (daily_traffic or monthly_traffic or is_service or has_run(folder)):
        ask_for_cap(folder)
    meter = meter_for(compute) if priority == "low" else None
    giving_way = GivingWay(meter) if meter else None
    terms = Terms(
        urls=list(map(coordinator_url, urls)),
        folder=folder,
        budget_bytes=fit_budget(budget, None if memory_only else folder / "slices", for_gpu=for_gpu),
        for_gpu=for_gpu,
        memory_only=memory_only,
        name=name,
        owner=owner,
        up_bytes_per_s=up_mbit and up_mbit * BYTES_PER_MBIT,
        down_bytes_per_s=down_mbit and down_mbit * BYTES_PER_MBIT,
        caps=Caps(daily_traffic, monthly_traffic or kept_cap_bytes(folder), month_starts),
        hours=hours,
        cpu_percent=cpu_share,
        on_battery=on_battery,
        giving_way=giving_way,
        ca=ca,
        fleet=fleet,
        cluster_keys=kept_cluster_keys(folder, next(filter(None, map(linked_key, urls)), None)),
    )
    if install_service:
        client_context(ca)  # A bad file is refused before an earlier service is replaced.
        watch = login_service.install(_own_command(click.get_current_context(), identity))
        click.echo(f"The service of device {identity.id} starts now, and at each login. To watch it: {watch}")
        if obstacle := _obstacle(terms, identity):
            raise click.ClickException(f"It lends nothing yet, and keeps trying: {obstacle}")
        return
    try:
        with (
            harmless_output(),
            folder_lock(folder),
            giving_way.watching() if giving_way else contextlib.nullcontext(),
        ):
            print(f"Device {identity.id}", file=sys.stderr)
            lending = asyncio.run(_lend(terms, identity, compute, priority))
    except Timeout:
        raise BadInput(f"another worker is using {folder}: give this one its own --dir") from None
    receipts = lending.receipts
    with contextlib.suppress(OSError):
        click.echo(f"\nStopped, with {receipts.credited_pieces:,} pieces credited in this run.", err=True)
        if receipts.count:
            fate = "A run within a day claims them" if lending.receipts_are_kept else "Not all could be saved"
            click.echo(f"{receipts.count:,} calls are not settled. {fate}.", err=True)


def _obstacle(terms: Terms, identity: Identity) -> str:
    async def ask(url: str) -> str:
        async with open_session(terms.ca) as session:
            try:
                await get_json(session, f"{url}/v1/directory", Directory)
                if identity.secret and not await fetch_attestation(session, url, identity):
                    return advice_to_move(terms)
            except BadInput as error:
                return str(error)
            except OSError as error:
                return f"no coordinator answers: {str(error) or url}"
        return ""

    obstacles = [asyncio.run(ask(url)) for url in terms.urls]
    return obstacles[0] if all(obstacles) else ""


async def _lend(terms: Terms, identity: Identity, compute: Compute, priority: str) -> Lending:
    connector = aiohttp.TCPConnector(ssl=client_context(terms.ca), limit=0)
    if priority == "low":
        lower_priority()
    async with aiohttp.ClientSession(connector=connector, requote_redirect_url=False) as session:
        lending, loop = Lending(terms, identity, compute, session), asyncio.get_running_loop()
        for number in _stop_signals():
            signal.signal(number, lambda *_: loop.is_closed() or loop.call_soon_threadsafe(lending.stop))
        await lending.run()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)  # All is saved, and its last lines may never be read.
    return lending


def _stop_signals() -> list[signal.Signals]:
    """A terminal that closes stops it in order too, unless it runs under `nohup`."""
    hangs_up = sys.platform != "win32" and signal.getsignal(signal.SIGHUP) != signal.SIG_IGN
    return [signal.SIGINT, signal.SIGTERM, *([signal.SIGHUP] if hangs_up else [])]
