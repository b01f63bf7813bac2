"""What the commands that talk to a running cluster share: their options, and the calls."""

import asyncio
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import click

from shoal.client import DEFAULT_URL, bearer, refusal
from shoal.wire.tls import client_context

CALL_TIMEOUT_S = 30.0


def _check_url(ctx: click.Context, param: click.Parameter, url: str) -> str:
    if urlsplit(url).scheme not in ("http", "https"):
        raise click.BadParameter(f"{url!r} must begin with https:// or http://")
    return url.rstrip("/").removesuffix("/v1")


url_option = click.option(
    "--url",
    default=DEFAULT_URL,
    envvar="SHOAL_URL",
    show_default=True,
    show_envvar=True,
    callback=_check_url,
    help="Any coordinator of the cluster.",
)
ca_option = click.option(
    "--ca",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    envvar="SHOAL_CA",
    show_envvar=True,
    help="The cluster's own certificate authority, if it has one.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def open_session(ca: Path | None) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=client_context(ca))
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_S))


def call(method: str, url: str, ca: Path | None, key: str | None = None, body: object = None) -> Any:
    """One request, whose answer is JSON. Any failure ends the command with a message."""

    async def fetch() -> Any:
        async with (
            open_session(ca) as session,
            session.request(method, url, json=body, headers=bearer(key)) as response,
        ):
            if response.status != 200:
                raise click.ClickException(str(await refusal(response)))
            return await response.json()

    try:
        return asyncio.run(fetch())
    except aiohttp.ClientSSLError as error:
        raise click.ClickException(f"cannot trust {url}; it may need --ca: {error}") from None
    except (aiohttp.ClientError, TimeoutError) as error:
        cause = str(error) or "it did not answer in time"
        raise click.ClickException(f"no coordinator answers at {url}: {cause}") from None


def printable(text: str, keep: str = "") -> str:
    """Strangers choose some of what we print, and must not get to control the terminal."""
    return "".join(c if c.isprintable() or c in keep else "\ufffd" for c in text)


def echo_table(headings: list[str], rows: list[list[object]]) -> None:
    """Numbers are aligned to the right."""
    numeric = [bool(rows) and isinstance(rows[0][i], int | float) for i in range(len(headings))]
    lines = [headings, *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        cells = zip(line, widths, numeric, strict=True)
        text = "  ".join(cell.rjust(width) if right else cell.ljust(width) for cell, width, right in cells)
        click.secho(text.rstrip(), bold=line is headings)


def _cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.3g}"
    return f"{value:,}" if isinstance(value, int) else printable(str(value))
