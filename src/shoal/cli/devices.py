"""`shoal devices`: who lends what, from where, and how well."""

import json
from typing import Any
from urllib.parse import urlencode

import click

from shoal.cli.keys import Send, as_admin
from shoal.cli.remote import echo_table, json_option
from shoal.system.terminal import printable
from shoal.wire.listing_messages import SORTS, STATES

TABLE_ROWS = 50
FIELDS = "device", "state", "owner", "name", "address", "network", "version"


@click.command("devices")
@click.argument("device", required=False)
@click.option("--state", "states", multiple=True, type=click.Choice(STATES), help="Repeat it for several.")
@click.option("--owner", help="Part of the owner, in any case.")
@click.option("--name", help="Part of the device's name, in any case.")
@click.option("--address", help="An address, or a range such as 192.0.2.0/24.")
@click.option("--network", help="As the list names it.")
@click.option("--version", help="The worker's release.")
@click.option("--slice", help="A slice's name, or 'layer 3', to list its holders.")
@click.option("--sort", type=click.Choice(SORTS), help="What comes first. By default, the worst state.")
@click.option("--limit", type=click.IntRange(min=0), help=f"By default {TABLE_ROWS}, or all with --json.")
@json_option
@as_admin
def command(
    send: Send, states: tuple[str, ...], limit: int | None, as_json: bool, **wishes: str | None
) -> None:
    """List devices with their owners, addresses, speeds and offences. This needs the admin key.

    With DEVICE, an id or its start, show all that is known of it. Ban one with `shoal ban add`.
    """
    query = {
        **wishes,
        "state": ",".join(states),
        "limit": TABLE_ROWS if limit is None and not as_json else limit,
    }
    given = {name: value for name, value in query.items() if value is not None}
    found = send("GET", f"devices?{urlencode(given, errors='replace')}", "unanswered")
    devices = found["devices"]
    if as_json:
        click.echo(json.dumps(found))
    elif wishes["device"] and len(devices) == 1:
        _show_one(devices[0])
    else:
        if devices:
            echo_table([*FIELDS, "slices", "trip ms", "pieces/s", "offences"], list(map(_row, devices)))
        counts = "".join(
            f", {found['states'][state]:,} {state}" for state in STATES if state in found["states"]
        )
        rest = " For more, see --limit." if len(devices) < found["total"] else ""
        click.echo(f"Devices: {found['total']:,}{counts}.{rest}")
    if names := printable(", ".join(found["unanswered"])):
        click.secho(f"Some may be missing, since these did not answer: {names}.", fg="yellow", err=True)


def _row(device: dict[str, Any]) -> list[object]:
    speed = [None if device[key] is None else round(device[key]) for key in ("round_trip_ms", "pieces_per_s")]
    return [*(device[field] for field in FIELDS), len(device["slices"]), *speed, device["offences"]]


def _show_one(device: dict[str, Any]) -> None:
    for field, value in (device | {"slices": "; ".join(device["slices"])}).items():
        if value not in (None, ""):
            click.echo(printable(f"{field}: {value}"))
