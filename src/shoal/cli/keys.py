"""`shoal keys`: accounts and their API keys."""

import functools
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

import click

from shoal.cli.paths import GivenPath
from shoal.cli.remote import admin_key_option, ca_option, call, echo_table, json_option, url_option


class Send(Protocol):
    def __call__(self, method: str, path: str, field: str, body: object = None) -> Any: ...


def as_admin(action: Callable[..., None]) -> Callable[..., None]:
    """Adds the options that find the cluster, and passes the action a way to call it."""

    @url_option
    @ca_option
    @admin_key_option
    @click.option(
        "--config",
        type=GivenPath(exists=True, dir_okay=False),
        help="A coordinator's settings, in place of --url, --ca and --admin-key.",
    )
    @click.option("--trial", is_flag=True, help="This is for the trial of a restore, not the live cluster.")
    @functools.wraps(action)
    def wrapper(
        url: str, ca: Path | None, admin_key: str | None, config: Path | None, trial: bool, **rest: Any
    ) -> None:
        is_trial: bool | None = trial or None
        if config:
            # These need the coordinator's libraries, which an operator's laptop may not have.
            from shoal.cluster import stores
            from shoal.config import secrets
            from shoal.config.settings import load_settings

            settings = load_settings(config)
            url, ca, admin_key = settings.url, settings.ca_file, secrets.admin_key(settings)
            is_trial = trial or stores.are_trials_settings(settings)
            # Then another folder serves at its address, unless its own first start came between the looks.
            if is_trial is None and stores.is_unserved_member(settings) and _is_live(url, ca):
                is_trial = stores.is_unserved_member(settings)
        if not admin_key:
            raise click.UsageError("set SHOAL_ADMIN_KEY, or give a coordinator's settings with --config")
        if is_trial is not None:
            _check_kind(is_trial, url, ca)

        def send(method: str, path: str, field: str, body: object = None) -> Any:
            return call(method, f"{url}/v1/{path}{'?trial' if is_trial else ''}", ca, field, admin_key, body)

        action(send, **rest)

    return wrapper


def _check_kind(is_trial: bool, url: str, ca: Path | None) -> None:
    """A trial's settings may be a copy of a live coordinator's."""
    try:
        reaches_trial = _is_trial(url, ca)
    except click.ClickException:
        if is_trial:
            raise
        return  # A coordinator that has not joined its cluster can still end a key.
    if reaches_trial != is_trial:
        raise click.ClickException(
            f"{'a trial' if reaches_trial else 'the live cluster'} answers at {url}: give the trial its own "
            "`public_host`. For the live cluster, give the URL of one of its running coordinators with --url"
        )


def _is_trial(url: str, ca: Path | None) -> bool:
    return "trial_dispatchers" in call("GET", f"{url}/v1/directory", ca, "dispatchers")


def _is_live(url: str, ca: Path | None) -> bool:
    try:
        return not _is_trial(url, ca)
    except click.ClickException:
        return False


def _given(limits: dict[str, int | None]) -> dict[str, int]:
    return {name: value for name, value in limits.items() if value is not None}


def _standing(account: dict[str, Any]) -> str:
    if account.get("suspended"):
        return "suspended"
    if account["revoked"]:
        return "revoked"
    return "closed only" if account.get("closed_only") else "valid"


def _limits(action: Callable[..., None]) -> Callable[..., None]:
    for name, meaning in (
        ("--tokens-per-minute", "Computed for prompts and replies, on"),
        ("--requests-per-minute", "On"),
        ("--chats", "Chats at once on"),
    ):
        action = click.option(name, type=int, help=f"{meaning} each coordinator; 0 for no limit.")(action)
    return action


_closed_option = click.option(
    "--closed-only/--any-fleet", default=None, help="Whether only closed fleets may see its requests."
)


@click.group("keys")
def command() -> None:
    """Manage the accounts' API keys. A key is shown once: the store has only its hash."""


@command.command()
@click.argument("account")
@_limits
@_closed_option
@as_admin
def create(send: Send, account: str, **limits: int | None) -> None:
    """Create ACCOUNT, and print its key. By default it gets 16 chats and 120 requests a minute."""
    click.echo(send("POST", "accounts", "key", {"name": account, **_given(limits)})["key"])


@command.command("list")
@json_option
@as_admin
def list_accounts(send: Send, as_json: bool) -> None:
    """List the accounts, their limits, and what they have used in all."""
    answer = send("GET", "accounts", "accounts")
    if as_json:
        click.echo(json.dumps(answer))
        return
    limits = "chats", "requests_per_minute", "tokens_per_minute"
    rows = [
        [each["name"], *map(each.get, limits), _standing(each), *map(each.get, ("requests", "tokens"))]
        for each in answer["accounts"]
    ]
    echo_table(
        ["account", "chats", "requests a minute", "tokens a minute", "key", "requests", "tokens"], rows
    )


@command.command()
@click.argument("account")
@_limits
@_closed_option
@as_admin
def rotate(send: Send, account: str, **limits: int | None) -> None:
    """Replace ACCOUNT's key, and any limits given. Its request ids stay valid."""
    click.echo(send("POST", f"accounts/{quote(account, safe='')}/key", "key", _given(limits))["key"])


@command.command()
@click.argument("account")
@as_admin
def revoke(send: Send, account: str) -> None:
    """End ACCOUNT's key, within seconds everywhere. `rotate` gives it a new one."""
    send("DELETE", f"accounts/{quote(account, safe='')}/key", "revoked")


@command.command()
@click.option("--credit", type=click.IntRange(min=1), help="The credit that earns one share.")
@_limits
@click.option("--off", is_flag=True, help="Give no more keys, and stop those that were given.")
@as_admin
def volunteers(send: Send, off: bool, **terms: int | None) -> None:
    """Let volunteers get keys by their identities. With no option, show the terms.

    The limits are those of one share, by default 1 chat, 10 requests and 2,000 tokens a minute. A device gets
    a share for each --credit that it has earned, so splitting work over identities gains nothing.
    """
    given = _given(terms)
    if given and (off or "credit" not in given):
        raise click.UsageError("give either --credit, with any limits, or --off")
    method = "DELETE" if off else "POST" if given else "GET"
    if now := send(method, "volunteer-terms", "terms", given or None)["terms"]:
        echo_table(["credit a share", "chats", "requests a minute", "tokens a minute"], [list(now.values())])
    else:
        click.echo("Volunteers get no keys.")
