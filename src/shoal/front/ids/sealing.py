"""All that a request's id and content give, with the cluster's secret. No I/O.

The store holds neither a prompt nor any key. So its records, and their backups, open only for
someone who has the request already, even if that someone has the secret too.
"""

import hashlib
import hmac
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from shoal.front.ids.signed import SIGNATURE_BYTES, SignedId
from shoal.text.body import Request

SEED_BITS = 53  # JavaScript holds no larger integer.


class Seal:
    """The same text always seals alike, so an unchanged checkpoint needs no new write."""

    def __init__(self, key: bytes) -> None:
        self.key, self._cipher = key, AESSIV(key)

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


def _pack(key: str, request: Request) -> bytes:
    # Unlike MessagePack, JSON takes any integer that a client may send.
    return msgspec.json.encode([key, *request.content()])


def _hash(packed: bytes, secret: bytes) -> bytes:
    return hashlib.blake2b(packed, key=secret, digest_size=16).digest()


def _seal(packed: bytes, secret: bytes) -> Seal:
    return Seal(hashlib.blake2b(packed, key=secret, person=b"seal").digest())


def _seal_of_body(body: bytes, secret: bytes) -> Seal:
    return Seal(hashlib.blake2b(hashlib.sha256(body).digest(), key=secret, person=b"body").digest())


def _signature(account: str, signed: SignedId, request: Request, secret: bytes) -> bytes:
    packed = _pack(f"{signed.unsigned} {account}", request)
    return hashlib.blake2b(packed, key=secret, person=b"id", digest_size=SIGNATURE_BYTES).digest()


class Sealing:
    def __init__(self, content_secrets: list[bytes], seed_secret: bytes) -> None:
        """The first of `content_secrets` is for new requests. The others are from before rotations."""
        self._content_secrets, self._seed_secret = content_secrets, seed_secret

    def content(self, key: str, request: Request) -> Content:
        """Of the request before it is tokenized, so that a publish can't change it."""
        packed, secret = _pack(key, request), self._content_secrets[0]
        return Content(_hash(packed, secret), _seal(packed, secret))

    def seal_of_retry(self, key: str, request: Request, bound_hash: bytes) -> Seal | None:
        """None unless this is the request that was bound."""
        packed = _pack(key, request)
        matching = (secret for secret in self._content_secrets if _hash(packed, secret) == bound_hash)
        return next((_seal(packed, secret) for secret in matching), None)

    def spare_key(self, key: str, body: bytes, seal: Seal) -> bytes:
        """For the id's record. It gives the seal to whoever has the canonical `body`, however parsed."""
        return _seal_of_body(body, self._content_secrets[0]).close(seal.key, key.encode())

    def seal_by_body(self, key: str, body: bytes, spare_key: bytes) -> Seal | None:
        """None unless this is the body that was bound."""
        opened = (_seal_of_body(body, each).open(spare_key, key.encode()) for each in self._content_secrets)
        return next(map(Seal, filter(None, opened)), None)

    def sign(self, account: str, unsigned: SignedId, request: Request) -> SignedId:
        return unsigned._replace(signature=_signature(account, unsigned, request, self._content_secrets[0]))

    def hash_of_signed(self, account: str, signed: SignedId, key: str, request: Request) -> bytes | None:
        """As `content` first gave it. None unless the id was made for this account and request."""
        for secret in self._content_secrets:
            if hmac.compare_digest(_signature(account, signed, request, secret), signed.signature):
                return _hash(_pack(key, request), secret)
        return None

    def seed(self, key: str) -> int:
        """Derived, not drawn, so a retry gets the same one even if the store has lost its id's record."""
        derived = hashlib.blake2b(key.encode(), key=self._seed_secret, digest_size=8)
        return int.from_bytes(derived.digest()) >> (64 - SEED_BITS)
