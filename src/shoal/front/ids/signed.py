"""The ids that a front makes.

Each carries its own idempotency record, so the store keeps nothing of it for good.
"""

import base64
import hashlib
import re
import secrets
import struct
from typing import NamedTuple

NONCE_BYTES, VERSION_BYTES, SIGNATURE_BYTES = 8, 6, 7

_PREFIX = "shoal1_"
_SHAPE = re.compile(_PREFIX + r"([A-Za-z0-9_-]{40})((?!0{8})[0-9a-f]{8})?(?:_([0-9a-f]{6})([0-9a-f]{6})?)?")
_LAYOUT = struct.Struct(f">{NONCE_BYTES}sI{VERSION_BYTES}sBI{SIGNATURE_BYTES}s")


def new_nonce() -> str:
    return secrets.token_hex(NONCE_BYTES)


def tag_of(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()[:6]


class SignedId(NamedTuple):
    nonce: str
    created_s: int
    version: str  # As read from an id, only its beginning.
    revision: int
    max_tokens: int  # The front's setting for the default length, or 0.
    signature: bytes = b""  # Of all other fields, the account and the request's content.
    minute: int = 0  # As in an idempotency record. The text has it at its end, unless it is 0.
    name_tag: str = ""  # Of the model that took it. Not said before 0.4.1.
    fleet_tag: str = ""  # Of the fleet that made it, if that was closed.

    @staticmethod
    def read(request_id: str) -> "SignedId | None":
        if not (match := _SHAPE.fullmatch(request_id)):
            return None
        nonce, created_s, version, *rest = _LAYOUT.unpack(base64.urlsafe_b64decode(match[1]))
        signed = SignedId(nonce.hex(), created_s, version.hex(), *rest)
        return signed._replace(
            minute=int(match[2] or "0", 16), name_tag=match[3] or "", fleet_tag=match[4] or ""
        )

    @property
    def text(self) -> str:
        nonce, version = bytes.fromhex(self.nonce), bytes.fromhex(self.version)
        packed = _LAYOUT.pack(nonce, self.created_s, version, self.revision, self.max_tokens, self.signature)
        tags = self.name_tag + self.fleet_tag
        ending = f"{self.minute:08x}" * bool(self.minute) + f"_{tags}" * bool(tags)
        return _PREFIX + base64.urlsafe_b64encode(packed).decode() + ending

    @property
    def unsigned(self) -> str:
        return self._replace(signature=b"").text
