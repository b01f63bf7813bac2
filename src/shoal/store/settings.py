"""What a member of the replica set, or a client of it, needs to know."""

import hmac
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple


class Address(NamedTuple):
    """Where the others dial a member. It binds the same ports."""

    host: str
    mongod_port: int
    gate_port: int


class TlsFiles(NamedTuple):
    """The certificate names the member's host, and serves both as a server's and as a client's."""

    authority: Path
    certificate_and_key: Path  # One PEM file, as mongod wants it.


@dataclass(frozen=True)
class MemberSettings:
    name: str  # A client that is no member may have any name.
    dir: Path
    listen: str
    members: dict[str, Address]
    secret: bytes = field(repr=False)
    tls: TlsFiles | None = None
    # Asks for a new, empty store, which is made only if every member is empty.
    # Set it for one start, never in a file that would outlive a lost disk.
    bootstrap: bool = False
    cache_gb: float | None = None  # By default it follows the machine's memory.

    def password(self, purpose: str) -> str:
        return hmac.new(self.secret, purpose.encode(), "sha256").hexdigest()
