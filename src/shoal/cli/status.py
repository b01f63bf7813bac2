"""`shoal status`: how chats are doing, and then coverage, prices, devices and versions."""

import heapq
import json
from collections import Counter
from pathlib import Path
from typing import Any

import click

from shoal.cli.remote import (
    admin_key_option,
    ca_option,
    call,
    echo_table,
    fleet_option,
    json_option,
    url_of_fleet,
    url_option,
)
from shoal.system.terminal import printable

SHORT_VERSION = 12


@click.command("status")
@url_option
@ca_option
@fleet_option
@json_option
@click.option("--top", type=click.IntRange(min=0), default=10, help="How many slices and networks to list.")
@click.option("--name-networks", is_flag=True, help="In place of numbers. This needs the admin key.")
@admin_key_option
def command(
    url: str,
    ca: Path | None,
    fleet: str | None,
    as_json: bool,
    top: int,
    name_networks: bool,
    admin_key: str | None,
) -> None:
    """Show how chats are doing and why, and then coverage, slices, devices, coordinators and versions."""
    query, key = ("?name_networks", admin_key) if name_networks else ("", None)
    status = call("GET", f"{url}/v1/status{query}", ca, "uncovered_slices", key)
    if fleet and fleet != status.get("fleet"):
        url = url_of_fleet(status.get("fleets", []), fleet)
        status = call("GET", f"{url}/v1/status{query}", ca, "uncovered_slices", key)
    if as_json:
        click.echo(json.dumps(status))
        return
    _show_fleets(status)
    for sentence in status["chats"]["summary"]:
        click.secho(sentence, fg="yellow" if sentence == status["chats"]["bottleneck"] else None)
    _show_coverage(status)
    if len(groups := status.get("slice_store_groups", [])) > 1:
        names = printable(" against ".join(map(", ".join, groups)))
        click.secho(f"The coordinators differ in `slice_store`: {names}. No new version is taken.", fg="red")
    for each in status["coordinators"] + status["joining"]:
        if each["live"] and (missing_gb := each["missing_disk_bytes"] / 1e9):
            click.secho(f"{each['name']} needs {missing_gb:.2f} GB more disk to copy the model.", fg="red")
        elif each["live"]:
            for cause in each.get("lost", {}).values():
                click.secho(f"{each['name']} lacks part of a model: {printable(cause)}.", fg="red")
            if each.get("unfit"):
                click.secho(f"Not able to work: {printable(', '.join(each['unfit']))}.", fg="yellow")
    dearest = heapq.nlargest(top, status["slices"], key=lambda each: (not each["holders"], each["price"]))
    tables: dict[tuple[str, ...], list[list[object]]] = {
        ("dearest slices", "cell", "holders", "coming", "price", "why"): [
            [each[key] for key in ("name", "cell", "holders", "coming", "price", "why")] for each in dearest
        ],
        ("network", "devices"): [list(each) for each in Counter(status["networks"]).most_common(top)],
        ("coordinator", "state", "url"): [
            [each["name"], _coordinator_state(status, each), each["url"]]
            for each in status["coordinators"] + status["joining"]
        ],
        ("version", "state"): [
            [each[:SHORT_VERSION], _version_state(status, each)] for each in status["versions"]
        ],
    }
    for headings, rows in tables.items():
        if rows:
            click.echo()
            echo_table(list(headings), rows)


def _show_fleets(status: dict[str, Any]) -> None:
    if len(fleets := status.get("fleets", [])) > 1:
        rows = [[each["name"], each["model"] or None, each["devices"], _fleet_state(each)] for each in fleets]
        echo_table(["fleet", "model", "devices", "state"], rows)
        click.echo(
            printable(f"\nThe rest is of the fleet {status['fleet']}. For another, give --fleet.", keep="\n")
        )
    for each in fleets:
        if each["live"] and each["is_spread"]:
            apart = printable(f"The coordinators of {each['name']} are {each['spread_ms']:.0f} ms apart")
            click.secho(
                f"{apart}, which slows every token. Give each site a `fleet` of its own.", fg="yellow"
            )
    if names := ", ".join(status.get("differing_in_closed", [])):
        click.secho(printable(f"Left out, since they differ from the leader in `closed`: {names}."), fg="red")


def _fleet_state(fleet: dict[str, Any]) -> str:
    state = "serving" if fleet["serving"] else "no model"
    if fleet["serving"] and fleet["uncovered_slices"]:
        state = f"slices without a holder: {fleet['uncovered_slices']:,}"
    return (state if fleet["live"] else "away") + (", closed" if fleet["closed"] else "")


def _show_coverage(status: dict[str, Any]) -> None:
    if not status["versions"]:
        click.secho("No model is published yet: see `shoal model publish`.", fg="yellow")
    elif status["uncovered_slices"]:
        click.secho(f"Slices without a holder: {status['uncovered_slices']:,}.", fg="red")
    else:
        click.secho("Every slice has a holder.", fg="green")
    click.echo(f"Devices: {status['devices']:,}. Downloads: {status['downloads']:,}.")
    for field, title in ("releases", "By release"), ("turned_away", "Turned away in the last ten minutes"):
        if counts := ", ".join(f"{what} ({count:,})" for what, count in status.get(field, {}).items()):
            click.secho(printable(f"{title}: {counts}."), fg="yellow" if field == "turned_away" else None)


def _coordinator_state(status: dict[str, Any], coordinator: dict[str, Any]) -> str:
    if coordinator in status["joining"]:
        return "joining"
    if coordinator["name"] == status["leader"]:
        return f"leader, epoch {status['epoch']}"
    return "up" if coordinator["live"] else "away"


def _version_state(status: dict[str, Any], version: str) -> str:
    if version == status["serving"]:
        return "serving"
    if version != status["wanted"]:
        return "draining"
    state = "staged" if status.get("staged") else "filling"
    return f"{state}: {status['rollout_wait']}" if status.get("rollout_wait") else state
