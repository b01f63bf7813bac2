"""The cluster's one secret, what derives from it, and the TLS contexts of a coordinator."""

import hmac
import os
import ssl
from pathlib import Path

from shoal.cluster.settings import Settings
from shoal.errors import BadInput
from shoal.wire.peers import Security

MIN_SECRET_CHARS = 32


def new_secret() -> str:
    return os.urandom(32).hex()


def write_private(path: Path, text: str) -> None:
    path.unlink(missing_ok=True)
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w", encoding="utf-8") as file:
        file.write(text)


def read_private(path: Path) -> str:
    try:
        if path.stat().st_mode & 0o077:
            raise BadInput(f"others can read the secret {path}: run `chmod 600` on it")
        return path.read_text("utf-8-sig").strip()
    except OSError as error:
        raise BadInput(f"cannot read the secret {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise BadInput(f"the secret {path} must be text, in UTF-8") from None


def derive(secret_file: Path, purpose: str) -> bytes:
    """32 bytes that every coordinator agrees on, and that say nothing of other purposes' bytes."""
    secret = read_private(secret_file)
    if len(secret) < MIN_SECRET_CHARS:
        raise BadInput(f"the secret {secret_file} needs at least {MIN_SECRET_CHARS} characters")
    return hmac.digest(secret.encode(), purpose.encode(), "sha256")


def admin_key(settings: Settings) -> str:
    return derive(settings.secret_file, "admin").hex()


def peer_security(settings: Settings) -> Security:
    token = derive(settings.secret_file, "peers")
    if not settings.uses_tls:
        return Security(token)
    server = _server_context(settings.cert_file, settings.cert_file)
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The cluster's CA signs only coordinators, and they trust each other under any address.
    client.check_hostname = False
    try:
        client.load_verify_locations(settings.ca_file)
    except OSError as error:
        raise BadInput(f"cannot use the CA certificate {settings.ca_file}: {error}") from None
    return Security(token, server, client)


def public_tls(settings: Settings) -> ssl.SSLContext | None:
    if not settings.uses_tls:
        return None
    return _server_context(
        settings.public_cert_file or settings.cert_file, settings.public_key_file or settings.cert_file
    )


def _server_context(cert_file: Path | None, key_file: Path | None) -> ssl.SSLContext:
    assert cert_file and key_file
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    read_private(key_file)
    try:
        context.load_cert_chain(cert_file, key_file)
    except OSError as error:
        raise BadInput(f"cannot use the certificate {cert_file} with the key {key_file}: {error}") from None
    return context
