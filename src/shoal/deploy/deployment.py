"""The operator's folder: the cluster's secret and authority, and a folder to copy to each coordinator."""

import itertools
import tomllib
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from shoal.config import secrets
from shoal.config.settings import STORE_MEMBERS, Address, Settings, load_settings, parse_settings
from shoal.deploy import copies
from shoal.deploy.certificates import is_key_of, make_authority, make_certificate
from shoal.errors import BadInput
from shoal.store.fleets import MAIN
from shoal.system.addresses import parse_host
from shoal.system.durable import write_private, write_whole
from shoal.system.texts import read_text

DATA_DIR = "/var/lib/shoal"
# What a new host takes from the others, and what from those of its own fleet.
OF_CLUSTER = "api_keys", "private", "allowed_origins", "cells_per_layer"
OF_FLEET = (
    *("device_share", "served_model_name", "default_max_tokens", "shared_prompts", "old_version_s"),
    *("cells_per_layer", "lease_s", "away_s", "compact_proofs", "slice_store"),
)
UNFINISHED = "put both back from a backup, or run `shoal rotate certificates --new-authority` to its end"


def homes_in(folder: Path) -> dict[Path, Settings]:
    """Each coordinator by its folder, which need not have its name."""
    return {path.parent: load_settings(path) for path in sorted(folder.glob("*/shoal.toml"))}


def add_coordinators(folder: Path, hosts: Sequence[str], overrides: dict[str, Any]) -> list[Settings]:
    """Each host is `HOST` or `PEER_HOST,PUBLIC_HOST`. The first call founds the deployment."""
    homes = homes_in(folder)
    existing = list(homes.values())
    listed = existing[0].store_members if existing else {}
    numbered = (f"c{index}" for index in itertools.count())
    names = (name for name in numbered if name not in listed and not (folder / name).exists())
    shared = _inherited(homes, overrides) if existing else {}
    drafts = [_draft(name, host) | shared | overrides for host, name in zip(hosts, names, strict=False)]
    vacant = {
        name: member
        for name, member in listed.items()
        if folder / name not in homes and all(each.name != name for each in existing)
    }
    drafts = [_as_member(values, vacant, folder) for values in drafts]
    planned = [parse_settings(values, folder / str(values["name"])) for values in drafts]
    for key, values in (
        ("name", [each.name for each in existing + planned]),
        ("host", [f"{each.peer_host} (first_port {each.first_port})" for each in existing + planned]),
    ):
        if repeated := [value for value in values if values.count(value) > 1]:
            raise BadInput(f"two coordinators would have the {key} {repeated[0]}")
    store = _store_settings(existing, planned)
    for draft in drafts:
        parse_settings(draft | store, folder)  # Before any file is written.
    if not (folder / "secret").exists():
        if existing:
            raise BadInput(f"{folder / 'secret'} is gone: copy it back from {next(iter(homes))}")
        _found(folder)
    paths = copies.secret_copies(folder, homes)
    latest = copies.latest_secret(paths, copies.data_dirs(homes))
    copies.check_finished(paths, latest, admin_key_too=True)
    copies.check_admin_key(folder / "admin.key", folder / "secret", latest)
    _read_authority(folder)
    check_one_authority(folder, homes)
    members = store.get("store_members", {})
    if existing and existing[0].store_members.keys() != members.keys():
        for config in folder.glob("*/shoal.toml"):
            write_private(config, tomli_w.dumps(tomllib.loads(read_text(config)) | store))
    return [_write_coordinator(folder, values | store) for values in drafts]


def _inherited(homes: dict[Path, Settings], overrides: dict[str, Any]) -> dict[str, Any]:
    """One that differed from its fleet could take the lead, and then open or rename all of it."""

    def written(home: Path, keys: Collection[str]) -> dict[str, Any]:
        return {
            key: value for key, value in tomllib.loads(read_text(home / "shoal.toml")).items() if key in keys
        }

    first, fleets = next(iter(homes)), sorted({each.fleet for each in homes.values()})
    if "fleet" not in overrides and len(fleets) > 1 and MAIN not in fleets:
        raise BadInput(f"say with `--set fleet=NAME` which fleet these hosts join: {', '.join(fleets)}")
    fleet = overrides.get("fleet", MAIN if MAIN in fleets else fleets[0])
    values = {"tls": homes[first].uses_tls} | written(first, OF_CLUSTER)
    if own := [home for home, each in homes.items() if each.fleet == fleet]:
        values = {key: value for key, value in values.items() if key not in OF_FLEET}
        values |= written(own[0], ("fleet", *OF_FLEET))
    if closed := [home for home in own if homes[home].closed]:
        if not overrides.get("closed", True):
            raise BadInput(
                f"the fleet {fleet} is closed, as {closed[0] / 'shoal.toml'} says: change that first"
            )
        values["closed"] = True
    elif own and overrides.get("closed"):
        raise BadInput(f"the fleet {fleet} is open: give the closed one a name, with `--set fleet=NAME`")
    return values


def _draft(name: str, hosts: str) -> dict[str, Any]:
    peer_host, _, public_host = hosts.partition(",")
    public_host = public_host or peer_host
    public, address = parse_host(public_host), parse_host(peer_host)
    listen = "::" if any(each and each.version == 6 for each in (public, address)) else "0.0.0.0"
    return {
        "name": name,
        "dir": DATA_DIR,
        "secret_file": "secret",
        "listen": peer_host if address and address.is_loopback else listen,
        "peer_host": peer_host,
        "public_host": public_host,
        "tls": True,
        "api_keys": True,
        "ca_file": "ca.pem",
        "cert_file": "coordinator.pem",
    }


def _as_member(values: dict[str, Any], vacant: dict[str, Address], folder: Path) -> dict[str, Any]:
    """A store member without a folder was removed, or never finished. Its name goes with its address."""
    settings = parse_settings(values, folder)
    address = Address(settings.peer_host, settings.first_port)
    if (member := vacant.get(settings.name, address)) != address:
        raise BadInput(
            f"`store_members` has {settings.name} at {member.host}: change that first, or the name"
        )
    return values | {
        "name": next((name for name, member in vacant.items() if member == address), settings.name)
    }


def _store_settings(existing: Sequence[Settings], planned: Sequence[Settings]) -> dict[str, Any]:
    if uri := (existing or planned)[0].store_uri:
        return {"store_uri": uri}
    everyone = [*existing, *planned]
    if len(everyone) == 1:
        return {}
    members = dict(everyone[0].store_members)
    for each in planned if members else everyone:
        if len(members) < STORE_MEMBERS:
            members.setdefault(each.name, Address(each.peer_host, each.first_port))
    return {"store_members": msgspec.to_builtins(members)}


def write_authority(folder: Path) -> None:
    certificate, key = make_authority()
    write_private(folder / "ca.key", key)
    write_whole(folder / "ca.pem", certificate.encode())


def check_one_authority(folder: Path, homes: Iterable[Path]) -> None:
    for copy in (home / "ca.pem" for home in homes):
        if copy.exists() and copy.read_text() != (folder / "ca.pem").read_text():
            raise BadInput(f"the coordinators in {folder} have another ca.pem than its own: {UNFINISHED}")


def _read_authority(folder: Path) -> tuple[str, str]:
    key, certificate = secrets.read_private(folder / "ca.key"), (folder / "ca.pem").read_text()
    if not is_key_of(certificate, key):
        raise BadInput(f"{folder / 'ca.key'} is not the key of ca.pem: {UNFINISHED}")
    return certificate, key


def write_certificate(folder: Path, home: Path, settings: Settings) -> None:
    authority, key = _read_authority(folder)
    hosts = [settings.peer_host, settings.public_host, settings.local_host, "localhost"]
    certificate = make_certificate(settings.name, hosts, authority, key)
    write_private(home / "coordinator.pem", certificate)
    write_whole(home / "ca.pem", authority.encode())  # Last, since it shows that this folder is done.


def _found(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_authority(folder)
    first = secrets.Secrets.unchanged(secrets.new_secret())
    write_private(folder / "admin.key", first.admin_key)
    write_private(folder / "secret", first.text())  # Last, since it shows that the site is founded.


def _write_coordinator(folder: Path, values: dict[str, Any]) -> Settings:
    home = folder / str(values["name"])
    settings = parse_settings(values, home)
    home.mkdir(mode=0o700, exist_ok=home.name in settings.store_members)
    write_certificate(folder, home, settings)
    write_private(home / "secret", secrets.read_private(folder / "secret"))
    write_private(home / "shoal.toml", tomli_w.dumps(values))  # A store's URI may hold a password.
    write_private(folder / "admin.key", secrets.read_secrets(folder / "secret").admin_key)
    return settings
