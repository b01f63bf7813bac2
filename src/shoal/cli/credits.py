"""`shoal credits`: what the volunteers have earned."""

import json
from pathlib import Path
from urllib.parse import quote

import click

from shoal.cli.remote import ca_option, call, echo_table, json_option, url_option
from shoal.system.terminal import printable


@click.command("credits")
@click.argument("device", required=False)
@url_option
@ca_option
@json_option
def command(device: str | None, url: str, ca: Path | None, as_json: bool) -> None:
    """Show each device's credit, or one DEVICE's day by day. A piece is one expert for one row."""
    if device is None:
        _show_all(url, ca, as_json)
        return
    credit = call("GET", f"{url}/v1/credits/{quote(device, safe='')}", ca, "days")
    if as_json:
        click.echo(json.dumps(credit))
        return
    labels = "".join(f", {label} {printable(credit[label])}" for label in ("name", "owner") if credit[label])
    click.echo(f"Device {device}{labels}: {credit['total']:,} pieces\n")
    days = [[day["day"], day["credited"], day["refused"]] for day in credit["days"]]
    echo_table(["day (UTC)", "credited", "refused"], days)


def _show_all(url: str, ca: Path | None, as_json: bool) -> None:
    totals: dict[str, int] = {}
    after: str | None = ""
    while after is not None:
        page = call("GET", f"{url}/v1/credits?after={after}", ca, "credits")
        totals |= page["credits"]
        after = page["next"]
    if as_json:
        click.echo(json.dumps({"credits": totals}))
        return
    top = call("GET", f"{url}/v1/volunteers", ca, "owners")
    names = {each["device"]: each["name"] for each in top["devices"]}
    ranked = sorted(totals, key=totals.__getitem__, reverse=True)
    echo_table(["device", "pieces", "name"], [[each, totals[each], names.get(each, "")] for each in ranked])
    if top["owners"]:
        click.echo()
        owners = [[each["owner"], each["total"], each["devices"]] for each in top["owners"]]
        echo_table(["owner", "pieces", "devices"], owners)
    if len(names) < len(totals):
        click.echo(f"\nOnly the top {len(names)} devices are named, and at most as many owners are listed.")
        click.echo("`shoal credits DEVICE` shows any device's name and owner.")
