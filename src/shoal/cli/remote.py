"""What the commands that talk to a running cluster share: their options, and the calls."""

import asyncio
import contextlib
import random
import re
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import click
import msgspec

from shoal.cli.paths import GivenPath
from shoal.client import DEFAULT_URL, refusal
from shoal.system.proxies import proxy_for
from shoal.system.terminal import printable
from shoal.wire.bearer import bearer
from shoal.wire.tls import client_context

CALL_TIMEOUT_S = 30.0


def coordinator_url(text: str) -> str:
    """People also paste the base URL of OpenAI's clients, or the link to a page."""
    text = text.partition("#")[0]
    url = re.sub("/(v1|join|chat)$", "", text.strip().rstrip("/")).replace(" ", "%20")
    try:
        parts = urlsplit(url)
        usable = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
    except ValueError:
        usable = False
    if not usable:
        shown = re.sub(r"(?s).*@", "***@", text)
        raise click.BadParameter(f"{shown!r} must be https:// or http://, a host and maybe a port")
    return url


def linked_key(link: str) -> str | None:
    """The links that `shoal up` prints carry its key. A sentence's end may follow it."""
    return pasted_key(link.partition("#key=")[2]).rstrip(".,;:!?)]>\"'") or None


def check_one_login(url: str, key: str | None) -> None:
    """They would travel in the same header."""
    if key and "@" in urlsplit(url).netloc:
        raise click.ClickException(f"a request can't have both a key and a login: take that out of {url}")


def pasted_key(text: str) -> str:
    key = text.strip()
    if not (key.isascii() and key.isprintable()):
        raise click.BadParameter("a key is one line of ASCII characters")
    return key


url_option = click.option(
    "--url",
    default=DEFAULT_URL,
    envvar="SHOAL_URL",
    show_default=True,
    show_envvar=True,
    type=coordinator_url,
    metavar="URL",
    help="Any coordinator of the cluster.",
)
ca_option = click.option(
    "--ca",
    type=GivenPath(exists=True, dir_okay=False),
    envvar="SHOAL_CA",
    show_envvar=True,
    help="The cluster's own certificate authority, if it has one.",
)
admin_key_option = click.option(
    "--admin-key",
    envvar="SHOAL_ADMIN_KEY",
    show_envvar=True,
    type=pasted_key,
    metavar="KEY",
    help="As in the file admin.key, from `shoal init` or `shoal up`.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def open_session(ca: Path | None) -> aiohttp.ClientSession:
    # aiohttp has read the system's authorities already, which takes 50 ms.
    connector = aiohttp.TCPConnector(ssl=client_context(ca) if ca else True)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_S))


def call(
    method: str, url: str, ca: Path | None, field: str, key: str | None = None, body: object = None
) -> dict[str, Any]:
    """One request, whose answer is a JSON object with `field`. Any failure ends the command."""
    check_one_login(url, key)

    async def fetch() -> dict[str, Any]:
        async with (
            open_session(ca) as session,
            session.request(method, url, json=body, headers=bearer(key), proxy=proxy_for(url)) as response,
        ):
            if response.status != 200:
                raise click.ClickException(str(await refusal(response)))
            with contextlib.suppress(ValueError):
                if field in (answer := msgspec.json.decode(await response.read(), type=dict[str, Any])):
                    return answer
            raise click.ClickException(f"what answers at {url} is not a Shoal coordinator")

    try:
        return asyncio.run(fetch())
    except aiohttp.ClientConnectorCertificateError as error:
        raise click.ClickException(f"cannot trust {url}; it may need --ca: {error}") from None
    except (aiohttp.ClientSSLError, aiohttp.ServerDisconnectedError) as error:
        raise click.ClickException(f"cannot talk to {url}; check http:// or https://: {error}") from None
    except (aiohttp.ClientError, OSError) as error:
        cause = str(error) or "it did not answer in time"
        raise click.ClickException(f"no coordinator answers at {url}: {cause}") from None


fleet_option = click.option("--fleet", help="Where the cluster has several.")


def url_of_fleet(fleets: list[dict[str, Any]], name: str) -> str:
    """`fleets` is from a status. Their dead coordinators stay listed for a while, so this picks at random."""
    if not (named := [each for each in fleets if each["name"] == name]):
        raise click.ClickException(printable(f"the fleets are {', '.join(each['name'] for each in fleets)}"))
    if not (named[0]["live"] and named[0]["urls"]):
        raise click.ClickException(printable(f"the fleet {name} is away"))
    return str(random.choice(named[0]["urls"]))


def echo_table(headings: list[str], rows: list[list[object]]) -> None:
    """Numbers are aligned to the right."""
    numeric = [bool(rows) and isinstance(rows[0][i], int | float | None) for i in range(len(headings))]
    lines = [headings, *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    layout = "  ".join(
        f"%{'' if right else '-'}{width}s" for width, right in zip(widths, numeric, strict=True)
    )
    heading, *texts = [(layout % tuple(line)).rstrip() for line in lines]
    click.echo("\n".join([click.style(heading, bold=True), *texts]))


def _cell(value: object) -> str:
    if isinstance(value, str) and value.isprintable():
        return value
    if value is None:
        return "-"
    if isinstance(value, float):
        return f"{value:.3g}"
    return f"{value:,}" if isinstance(value, int) else printable(str(value))
