"""The ids that a front makes.

Each carries its own idempotency record, so the store keeps nothing of it for good.
"""

import base64
import re
import secrets
import struct
from typing import NamedTuple

NONCE_BYTES, VERSION_BYTES, SIGNATURE_BYTES = 8, 6, 7

_PREFIX = "shoal1_"
_SHAPE = re.compile(_PREFIX + r"([A-Za-z0-9_-]{40})((?!0{8})[0-9a-f]{8})?")
_LAYOUT = struct.Struct(f">{NONCE_BYTES}sI{VERSION_BYTES}sBI{SIGNATURE_BYTES}s")
_CLOSED = 0x80  # Added to the revision.


def new_nonce() -> str:
    return secrets.token_hex(NONCE_BYTES)


class SignedId(NamedTuple):
    nonce: str
    created_s: int
    version: str  # As read from an id, only its beginning.
    revision: int
    max_tokens: int  # The front's setting for the default length, or 0.
    signature: bytes = b""  # Of all other fields, the account and the request's content.
    minute: int = 0  # As in an idempotency record. The text has it at its end, unless it is 0.
    is_closed: bool = False  # The fleet that made it.

    @staticmethod
    def read(request_id: str) -> "SignedId | None":
        if not (match := _SHAPE.fullmatch(request_id)):
            return None
        nonce, created_s, version, revision, *rest = _LAYOUT.unpack(base64.urlsafe_b64decode(match[1]))
        signed = SignedId(nonce.hex(), created_s, version.hex(), revision % _CLOSED, *rest)
        return signed._replace(minute=int(match[2] or "0", 16), is_closed=revision >= _CLOSED)

    @property
    def text(self) -> str:
        nonce, version = bytes.fromhex(self.nonce), bytes.fromhex(self.version)
        revision = self.revision + _CLOSED * self.is_closed
        packed = _LAYOUT.pack(nonce, self.created_s, version, revision, self.max_tokens, self.signature)
        return _PREFIX + base64.urlsafe_b64encode(packed).decode() + f"{self.minute:08x}" * bool(self.minute)

    @property
    def unsigned(self) -> str:
        return self._replace(signature=b"").text
