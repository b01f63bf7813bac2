"""What a member of the replica set, or a client of it, needs to know."""

import hmac
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from shoal.system.addresses import local_host

REPLICA_SET = DATABASE = USER = "shoal"


class MemberAddress(NamedTuple):
    """Where the others dial a member. It binds the same ports."""

    host: str
    mongod_port: int
    gate_port: int

    @property
    def mongod(self) -> str:
        return self._with_port(self.mongod_port)

    @property
    def gate(self) -> str:
        return self._with_port(self.gate_port)

    def beside(self, mongod: str) -> "MemberAddress":
        """The member that the replica set knows as `mongod`. Its two ports lie as this one's do."""
        host, _, port = mongod.rpartition(":")
        return MemberAddress(host.strip("[]"), int(port), int(port) + self.gate_port - self.mongod_port)

    def _with_port(self, port: int) -> str:
        return f"[{self.host}]:{port}" if ":" in self.host else f"{self.host.lower()}:{port}"


class TlsFiles(NamedTuple):
    """The certificate names the member's host, and serves both as a server's and as a client's."""

    authority: Path
    certificate_and_key: Path  # One PEM file, as mongod wants it.


@dataclass(frozen=True)
class MemberSettings:
    name: str  # A client that is no member may have any name.
    dir: Path
    listen: str
    members: dict[str, MemberAddress]
    secret: bytes = field(repr=False)
    tls: TlsFiles | None = None
    # Asks for a new, empty store, which is made only if every member is empty.
    # Set it for one start, never in a file that would outlive a lost disk.
    bootstrap: bool = False
    cache_gb: float | None = None  # By default it follows the machine's memory.
    oplog_mb: int = 2048
    embedded: Path | None = None  # A lone coordinator's store, with which a new replica set begins.

    @property
    def address(self) -> MemberAddress:
        return self.members[self.name]

    def local(self, port: int) -> MemberAddress:
        """Where this machine reaches a mongod of its own."""
        return self.address._replace(host=local_host(self.listen), mongod_port=port)

    def tls_options(self) -> dict[str, Any]:
        """As PyMongo takes them."""
        if self.tls is None:
            return {}
        authority, certificate_and_key = map(str, self.tls)
        return {"tls": True, "tlsCAFile": authority, "tlsCertificateKeyFile": certificate_and_key}

    def password(self, purpose: str) -> str:
        return hmac.new(self.secret, purpose.encode(), "sha256").hexdigest()
