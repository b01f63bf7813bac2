"""TLS for a run. Its authority follows from its secret, so parts trust each other without a shared file."""

import os
import ssl
from functools import cache
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric import ec

from shoal.config.secrets import Secrets
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.system.durable import write_private
from shoal.wire.tls import client_context

KEY_BYTES = 31  # Any such number is below the curve's order.


def certify(folder: Path, secret: str, host: str = "127.0.0.1") -> dict[str, Any]:
    """Returns settings for coordinators on `host`. This process and its children then trust only the run."""
    drawn = Secrets.unchanged(secret.strip()).derive("lab authority")[:KEY_BYTES]
    authority, key = make_authority(ec.derive_private_key(int.from_bytes(drawn), ec.SECP256R1()))
    ca_file, cert_file = folder / "ca.pem", folder / "coordinator.pem"
    write_private(ca_file, authority)
    write_private(cert_file, make_certificate("lab", [host, "127.0.0.1", "localhost"], authority, key))
    os.environ["SSL_CERT_FILE"] = str(ca_file)
    trusted.cache_clear()
    return {"tls": True, "ca_file": str(ca_file), "cert_file": str(cert_file)}


@cache
def trusted() -> ssl.SSLContext:
    """aiohttp's own context was made when it was imported, which is too early."""
    return client_context(None)
