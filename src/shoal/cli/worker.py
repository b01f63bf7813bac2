"""`shoal worker`: lend this device."""

import asyncio
import contextlib
import logging
import signal
from pathlib import Path

import aiohttp
import click
from filelock import FileLock, Timeout

from shoal.cli.identity import folder_option
from shoal.cli.remote import ca_option, coordinator_url
from shoal.cli.sizes import ByteSize
from shoal.cores import usable_cores
from shoal.errors import BadInput
from shoal.wire.messages import MAX_NAME_CHARS
from shoal.wire.tls import client_context
from shoal.worker.backend import choose_backend
from shoal.worker.core import Worker
from shoal.worker.deed import fetch_deed
from shoal.worker.disk_shelf import DiskShelf
from shoal.worker.display import show
from shoal.worker.downlink import Downlink
from shoal.worker.identity import load_identity
from shoal.worker.machine import Machine, Uplink

DRAIN_S = 8.0
BYTES_PER_MBIT = 125_000

_megabits = click.FloatRange(min=0, min_open=True)


def _check_name(ctx: click.Context, param: click.Parameter, name: str | None) -> str | None:
    if name and (len(name) > MAX_NAME_CHARS or name.encode(errors="ignore").decode() != name):
        raise click.BadParameter(f"at most {MAX_NAME_CHARS} characters of valid text")
    return name


@click.command("worker")
@click.argument("urls", metavar="URL...", nargs=-1, required=True, type=coordinator_url)
@click.option("--budget", type=ByteSize(), required=True, help="Most memory and disk for slices: 1GB.")
@folder_option
@click.option("--name", callback=_check_name, help="Shown beside this device's credit.")
@click.option("--owner", callback=_check_name, help="Devices of one owner add up.")
@click.option("--cores", type=click.IntRange(min=1), help="Cores to compute on.  [default: half]")
@click.option("--device", type=click.Choice(["cpu", "cuda"]), default="cpu", show_default=True)
@click.option("--up-mbit", type=_megabits, help="Limit on results sent, in Mbit/s.")
@click.option("--down-mbit", type=_megabits, help="Limit on downloads, in Mbit/s.")
@ca_option
def command(
    urls: tuple[str, ...],
    budget: int,
    folder: Path,
    name: str | None,
    owner: str | None,
    cores: int | None,
    device: str,
    up_mbit: float | None,
    down_mbit: float | None,
    ca: Path | None,
) -> None:
    """Lend this device to the cluster at URL. Ctrl-C settles its credit, then stops it."""
    logging.basicConfig(level=logging.WARNING, format="%(message)s")
    identity = load_identity(folder)
    compute = choose_backend(device, cores or max(1, usable_cores() // 2), budget)

    async def lend() -> None:
        connector = aiohttp.TCPConnector(ssl=client_context(ca), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session:
            uplink = Uplink(up_mbit and up_mbit * BYTES_PER_MBIT)
            downlink = Downlink(down_mbit and down_mbit * BYTES_PER_MBIT)
            shelf = DiskShelf(folder / "slices", budget, session, downlink)
            credentials = identity.credentials()

            async def enrol(url: str) -> None:
                if identity.secret:
                    credentials.deed = await fetch_deed(session, url, identity.secret, credentials.public_key)

            machine = Machine(list(urls), session, shelf, compute, uplink, downlink, enrol)
            worker = Worker(machine, credentials, budget, name, owner)
            showing = asyncio.create_task(show(worker, shelf))
            await _serve_until_stopped(worker)
            showing.cancel()
            click.echo(f"\nStopped, with {worker.credited:,} pieces credited in this run.", err=True)

    try:
        with FileLock(folder / "lock", blocking=False):
            click.echo(f"Device {identity.id}", err=True)
            asyncio.run(lend())
    except Timeout:
        raise BadInput(f"another worker is using {folder}: give this one its own --dir") from None


async def _serve_until_stopped(worker: Worker) -> None:
    loop = asyncio.get_running_loop()
    serving = asyncio.create_task(worker.run())
    draining: list[asyncio.Task[None]] = []

    async def drain() -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0 if len(draining) > 1 else DRAIN_S):
                await worker.drain()
        serving.cancel()

    def stop(*_: object) -> None:
        loop.call_soon_threadsafe(lambda: draining.append(asyncio.create_task(drain())))

    signal.signal(signal.SIGINT, stop)
    signal.signal(signal.SIGTERM, stop)
    with contextlib.suppress(asyncio.CancelledError):
        await serving
