"""`shoal offenders`: who has sent wrong results, by the ledger."""

import json

import click

from shoal.cli.keys import Send, as_admin
from shoal.cli.remote import echo_table, json_option

HEADINGS = {
    "device": "device",
    "owner": "owner",
    "name": "name",
    "refused": "refused",
    "last_day": "last (UTC)",
}


@click.command("offenders")
@click.option("--days", default=7, show_default=True, help="How many before today count too.")
@json_option
@as_admin
def command(send: Send, days: int, as_json: bool) -> None:
    """List devices that had pieces refused, also before a restart. This needs the admin key."""
    found = send("GET", f"offenders?days={days}", "offenders")
    if as_json:
        click.echo(json.dumps(found))
    else:
        rows = [[each[field] for field in HEADINGS] for each in found["offenders"]]
        echo_table(list(HEADINGS.values()), rows)
