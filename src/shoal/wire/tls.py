"""TLS for everything that dials a cluster from outside. It needs only the standard library."""

import ssl
from pathlib import Path

from shoal.errors import BadInput


def client_context(ca: Path | None) -> ssl.SSLContext:
    """Trusts the system's authorities and, if given, a deployment's own."""
    context = ssl.create_default_context()
    if ca is not None:
        try:
            context.load_verify_locations(ca)
        except OSError as error:
            raise BadInput(f"cannot read the CA certificate {ca}: {error}") from None
    return context
