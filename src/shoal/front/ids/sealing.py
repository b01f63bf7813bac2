"""All that a request's id and content give, with the cluster's secret. No I/O.

The store holds neither a prompt nor any key. So its records, and their backups, open only for
someone who has the request already, even if that someone has the secret too.
"""

import hashlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from shoal.model.text.body import Request

SEED_BITS = 53  # JavaScript holds no larger integer.


class Seal:
    """The same text always seals alike, so an unchanged checkpoint needs no new write."""

    def __init__(self, key: bytes) -> None:
        self._cipher = AESSIV(key)

    def close(self, plain: bytes, purpose: bytes) -> bytes:
        return self._cipher.encrypt(plain, [purpose])

    def open(self, sealed: bytes, purpose: bytes) -> bytes | None:
        """None if the record is damaged. What it held is then computed again."""
        try:
            return self._cipher.decrypt(sealed, [purpose])
        except InvalidTag:
            return None


class Content(NamedTuple):
    hash: bytes  # For the store. It says nothing of the seal's key.
    seal: Seal


class Sealing:
    def __init__(self, content_secrets: list[bytes], seed_secret: bytes) -> None:
        """The first of `content_secrets` is for new requests. The others are from before rotations."""
        self._content_secrets, self._seed_secret = content_secrets, seed_secret

    @property
    def lowest_revision(self) -> int:
        """Before revision 1, a front knew only the founding secret's hashes."""
        return int(len(self._content_secrets) > 1)

    def content(self, key: str, request: Request) -> Content:
        """Of the request before it is tokenized, so that a publish can't change it."""
        return next(self._contents(key, request))

    def seal_of_retry(self, key: str, request: Request, bound_hash: bytes) -> Seal | None:
        """None unless this is the request that was bound."""
        return next((each.seal for each in self._contents(key, request) if each.hash == bound_hash), None)

    def _contents(self, key: str, request: Request) -> Iterator[Content]:
        # Unlike MessagePack, JSON takes any integer that a client may send.
        packed = msgspec.json.encode([key, *request.content()])
        for secret in self._content_secrets:
            content_hash = hashlib.blake2b(packed, key=secret, digest_size=16)
            seal_key = hashlib.blake2b(packed, key=secret, person=b"seal")
            yield Content(content_hash.digest(), Seal(seal_key.digest()))

    def seed(self, key: str) -> int:
        """Derived, not drawn, so a retry gets the same one even from a store that has lost its binding."""
        derived = hashlib.blake2b(key.encode(), key=self._seed_secret, digest_size=8)
        return int.from_bytes(derived.digest()) >> (64 - SEED_BITS)
