"""A coordinator's TLS contexts, and the expiry of its certificates."""

import contextlib
import ssl
import time
from functools import lru_cache
from pathlib import Path

from shoal.config.secrets import derive, read_private
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store.fleets import prefix_of
from shoal.store.formats import label
from shoal.system import renewal
from shoal.wire.peers import Security


def stewards_token(settings: Settings) -> bytes:
    """Stewards are linked across fleets."""
    return derive(settings.secret_file, label("peers"))


def peer_security(settings: Settings) -> Security:
    """Good within one fleet. So no stale map can lead rows to another's devices, or out of a closed one."""
    purpose = prefix_of(settings.fleet) + "closed " * settings.closed + "peers"
    token = derive(settings.secret_file, label(purpose))
    if not settings.uses_tls:
        return Security(token)
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The cluster's CA signs only coordinators, and they trust each other under any address.
    client.check_hostname = False
    try:
        client.load_verify_locations(settings.ca_file)
        assert settings.ca_file
        renewal.in_use[settings.ca_file] = settings.ca_file.read_bytes()
    except OSError as error:
        raise BadInput(f"cannot use the CA certificate {settings.ca_file}: {error}") from None
    server = _server_context(settings.cert_file, settings.cert_file, settings.ca_file, settings.peer_host)
    return Security(token, server, client)


def public_tls(settings: Settings) -> ssl.SSLContext | None:
    if not settings.uses_tls:
        return None
    return _server_context(
        settings.public_cert_file or settings.cert_file,
        settings.public_key_file or settings.cert_file,
        None if settings.public_cert_file else settings.ca_file,
        settings.public_host,
    )


def x25519_tls(settings: Settings) -> ssl.SSLContext | None:
    """A second public context, which asks clients for X25519. None if this machine's OpenSSL forbids that."""
    if (server := public_tls(settings)) is None:
        return None
    client, up, down = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO(), ssl.MemoryBIO()
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE  # It dials only `server`, in memory.
    try:
        client.set_ecdh_curve("X25519")
        for end in client.wrap_bio(down, up), server.wrap_bio(up, down, server_side=True):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        server.set_ecdh_curve("X25519")
    except (ssl.SSLError, ValueError):
        return None
    return server


def first_expiry(settings: Settings) -> tuple[float, Path] | None:
    """The seconds that the shortest-lived certificate in this process's use has left, and its file."""
    paths = (settings.ca_file, settings.cert_file, settings.public_cert_file) if settings.uses_tls else ()
    ends = [(end, path) for path in paths if path and (end := _expires_at(renewal.in_use.get(path, b"")))]
    return min(((end - time.time(), path) for end, path in ends), default=None)


@lru_cache(8)
def _expires_at(text: bytes) -> float | None:
    from cryptography import x509  # Slow to load, and most processes never ask.

    try:
        return x509.load_pem_x509_certificates(text)[0].not_valid_after_utc.timestamp()
    except ValueError:
        return None


def _server_context(
    cert_file: Path | None, key_file: Path | None, authority: Path | None, host: str
) -> ssl.SSLContext:
    assert cert_file and key_file
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    read_private(key_file)
    try:
        renewal.load_certificate(context, cert_file, key_file, authority, host)
    except OSError as error:
        raise BadInput(f"cannot use the certificate {cert_file} with the key {key_file}: {error}") from None
    return context
