"""The HTTP exchange that begins a WebSocket (RFC 6455, section 4). No I/O."""

import base64
import hashlib
import http.client
import io
import secrets
from collections.abc import Mapping
from http import HTTPStatus

_GUID = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
_KEY_CHARACTERS = 24
_UPGRADE = {"Upgrade": "websocket", "Connection": "Upgrade"}


class Refused(ConnectionError):
    """The connection is not to be upgraded. `reply` tells the peer so."""

    def __init__(self, reason: str, status: HTTPStatus = HTTPStatus.BAD_REQUEST) -> None:
        super().__init__(reason)
        body = reason.encode(errors="replace")
        headers = {"Content-Type": "text/plain; charset=utf-8", "Content-Length": str(len(body))}
        self.reply = (
            _head(f"HTTP/1.1 {status.value} {status.phrase}", headers | {"Connection": "close"}) + body
        )


def make_request(host: str, path: str, headers: Mapping[str, str]) -> tuple[bytes, str]:
    """With its key."""
    key = base64.b64encode(secrets.token_bytes(16)).decode()
    own = {"Host": host, "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": key}
    return _head(f"GET {path} HTTP/1.1", own | _UPGRADE | dict(headers)), key


def answer_request(head: bytes) -> tuple[bytes, http.client.HTTPMessage]:
    """The reply that accepts it, and its headers. Raises Refused."""
    line, headers = _parse(head)
    key = headers.get("Sec-WebSocket-Key", "").strip()
    if not (line.startswith("GET ") and _is_upgrade(headers)):
        raise Refused("this port serves only devices' WebSockets")
    if len(key) != _KEY_CHARACTERS or headers.get("Sec-WebSocket-Version", "").strip() != "13":
        raise Refused("a WebSocket needs a key, and version 13")
    return _head("HTTP/1.1 101 Switching Protocols", _UPGRADE | {"Sec-WebSocket-Accept": _sign(key)}), headers


def check_reply(head: bytes, key: str) -> None:
    """Raises Refused."""
    line, headers = _parse(head)
    if line.split()[1:2] != ["101"] or headers.get("Sec-WebSocket-Accept") != _sign(key):
        raise Refused(f"the server did not open a WebSocket: {line[:100]!r}")


def _is_upgrade(headers: http.client.HTTPMessage) -> bool:
    """Each header may list more. Firefox sends `Connection: keep-alive, Upgrade`."""
    return all(
        wanted.lower() in map(str.strip, ",".join(headers.get_all(name, [])).lower().split(","))
        for name, wanted in _UPGRADE.items()
    )


def _sign(key: str) -> str:
    digest = hashlib.sha1(key.encode("latin-1") + _GUID, usedforsecurity=False).digest()
    return base64.b64encode(digest).decode()


def _head(line: str, headers: Mapping[str, str]) -> bytes:
    return "\r\n".join([line, *map(": ".join, headers.items()), "", ""]).encode()


def _parse(head: bytes) -> tuple[str, http.client.HTTPMessage]:
    lines = io.BytesIO(head)
    try:
        return lines.readline().decode("latin-1").strip(), http.client.parse_headers(lines)
    except Exception as error:  # It is the parser of e-mail, and an odd Content-Type raises others too.
        raise Refused(f"its headers cannot be read: {error}") from None
