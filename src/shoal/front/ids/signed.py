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
_SHAPE = re.compile(_PREFIX + r"([A-Za-z0-9_-]{40})((?!0{8})[0-9a-f]{8})?(?:_([0-9a-f]{6}))?")
_LAYOUT = struct.Struct(f">{NONCE_BYTES}sI{VERSION_BYTES}sBI{SIGNATURE_BYTES}s")
_CLOSED = 0x80  # Added to the revision.


def new_nonce() -> str:
    return secrets.token_hex(NONCE_BYTES)


def tag_of(model_name: str) -> str:
    return hashlib.sha256(model_name.encode()).hexdigest()[:6]


class SignedId(NamedTuple):
    nonce: str
    created_s: int
    version: str  # As read from an id, only its beginning.
    revision: int
    max_tokens: int  # The front's setting for the default length, or 0.
    signature: bytes = b""  # Of all other fields, the account and the request's content.
    minute: int = 0  # As in an idempotency record. The text has it at its end, unless it is 0.
    is_closed: bool = False  # The fleet that made it.
    name_tag: str = ""  # Of the model that took it, where there are several fleets. Not said before 0.4.1.

    @staticmethod
    def read(request_id: str) -> "SignedId | None":
        if not (match := _SHAPE.fullmatch(request_id)):
            return None
        nonce, created_s, version, revision, *rest = _LAYOUT.unpack(base64.urlsafe_b64decode(match[1]))
        signed = SignedId(nonce.hex(), created_s, version.hex(), revision % _CLOSED, *rest)
        minute, name_tag = int(match[2] or "0", 16), match[3] or ""
        return signed._replace(minute=minute, is_closed=revision >= _CLOSED, name_tag=name_tag)

    @property
    def text(self) -> str:
        nonce, version = bytes.fromhex(self.nonce), bytes.fromhex(self.version)
        revision = self.revision + _CLOSED * self.is_closed
        packed = _LAYOUT.pack(nonce, self.created_s, version, revision, self.max_tokens, self.signature)
        ending = f"{self.minute:08x}" * bool(self.minute) + f"_{self.name_tag}" * bool(self.name_tag)
        return _PREFIX + base64.urlsafe_b64encode(packed).decode() + ending

    @property
    def unsigned(self) -> str:
        return self._replace(signature=b"").text
