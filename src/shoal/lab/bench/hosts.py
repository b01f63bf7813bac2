"""The hosts file and the names of parts, for a run on several machines."""

import contextlib
import ipaddress
import re
import tomllib
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from shoal.config.secrets import MIN_SECRET_CHARS
from shoal.errors import BadInput
from shoal.system.texts import read_text

PRIVATE_NETWORKS = ["10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16"]
ARRIVALS_PORT_OFFSET, FIRST_PORT_OFFSET = 1, 10


class Hosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    coordinators: list[str]
    secret: Annotated[str, msgspec.Meta(min_length=MIN_SECRET_CHARS)]
    cores: Annotated[int, msgspec.Meta(ge=1, le=1024)]
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 8600
    fleet_networks: list[str] = msgspec.field(default_factory=PRIVATE_NETWORKS.copy)
    fleets: list[str] = []  # The host of each fleet part.

    def settings(self, index: int) -> dict[str, Any]:
        host = self.coordinators[index]
        return {
            "listen": listen_for(host),
            "peer_host": host,
            "public_host": host,
            "port": self.port,
            "first_port": self.port + FIRST_PORT_OFFSET,
            "cores": self.cores,
            "trusted_proxies": self.fleet_networks,
            "api_keys": False,
        }


def listen_for(host: str) -> str:
    with contextlib.suppress(ValueError):
        return str(ipaddress.ip_address(host))
    return "0.0.0.0"


def load_hosts(path: Path, coordinators: int) -> Hosts:
    try:
        hosts = msgspec.convert(tomllib.loads(read_text(path)), Hosts)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise BadInput(f"{path}: {error}") from None
    if len(set(hosts.coordinators[:coordinators])) < coordinators:
        raise BadInput(f"{path}: `coordinators` needs {coordinators} different hosts")
    if len(set(hosts.fleets)) < len(hosts.fleets):
        raise BadInput(f"{path}: `fleets` names a host twice")
    return hosts


class Part(NamedTuple):
    kind: str
    number: int
    of: int

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.number}"


def parse_part(text: str, coordinators: int) -> Part:
    if match := re.fullmatch(r"coordinator:([0-9]{1,4})", text):
        part = Part("coordinator", int(match[1]), coordinators)
    elif match := re.fullmatch(r"(fleet|clients):([0-9]{1,4})/([0-9]{1,4})", text):
        part = Part(match[1], int(match[2]), int(match[3]))
    else:
        raise BadInput(f"--part is coordinator:I, fleet:I/N or clients:I/N, not {text!r}")
    if part.number >= part.of:
        raise BadInput(f"--part {text}: parts count from 0, and there are {part.of}")
    return part


def parse_time(text: str) -> float:
    try:
        return (
            float(text)
            if re.fullmatch(r"[0-9]{1,11}(\.[0-9]+)?", text)
            else datetime.fromisoformat(text).timestamp()
        )
    except ValueError:
        raise BadInput(f"--start-at is Unix time or an ISO 8601 date and time, not {text!r}") from None
