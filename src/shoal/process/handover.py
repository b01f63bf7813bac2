"""What a supervisor tells each role first: the settings and the secret that the coordinator started with.

Their files may have been edited since, for a later restart. Ports follow from the settings, and peers'
passwords from the secret, so a role that read them anew would be lost to the others.
"""

import socket
from pathlib import Path
from typing import Any

import msgspec

from shoal.config.secrets import Secrets
from shoal.config.settings import Settings, parse_settings


def pack(settings: Settings, secrets: Secrets) -> bytes:
    # Each process would work the default for `cores` out for itself.
    values = msgspec.to_builtins(settings, enc_hook=str) | {"cores": settings.cores}
    return msgspec.json.encode([values, secrets]) + b"\n"


def receive(supervisor: socket.socket) -> tuple[Settings, Secrets]:
    with supervisor.makefile("rb") as lines:
        values, secrets = msgspec.json.decode(lines.readline(), type=tuple[dict[str, Any], Secrets])
    return parse_settings(values, Path("/")), secrets
