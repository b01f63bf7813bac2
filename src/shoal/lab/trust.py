"""TLS for a run on one machine, with an authority that is made for it."""

import os
import ssl
from functools import cache
from pathlib import Path
from typing import Any

from shoal.deploy.deployment import add_coordinators
from shoal.wire.tls import client_context


def certify_loopback(folder: Path) -> dict[str, Any]:
    """Returns the coordinators' settings. This process, and those that it starts, then trust only them."""
    (certified,) = add_coordinators(folder / "tls", ["127.0.0.1"], {})
    os.environ["SSL_CERT_FILE"] = str(certified.ca_file)
    trusted.cache_clear()
    return {"tls": True, "ca_file": str(certified.ca_file), "cert_file": str(certified.cert_file)}


@cache
def trusted() -> ssl.SSLContext:
    """aiohttp's own context was made when it was imported, which is too early."""
    return client_context(None)
