"""How a device shows who it is: it signs each dispatcher's challenge, and no secret leaves it."""

import hashlib
import hmac
from collections.abc import Sequence

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from yarl import URL

from shoal.version import ARITHMETIC_LEVEL, __version__
from shoal.wire.messages import (
    ID_CHARS,
    PROTOCOL,
    Attestation,
    Challenge,
    Hello,
    Holdings,
    KeyRequest,
    Signature,
)


class Credentials:
    def __init__(self, private_key: str) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(private_key))
        self.public_key = self._key.public_key().public_bytes_raw().hex()
        self.attestation: Attestation | None = None
        self.cluster_key: str | None = None
        self.kept_keys: Sequence[str] = ()  # Any of them may be the right one.

    @property
    def id(self) -> str:
        return device_id(self.public_key, self.attestation)

    def hello(
        self,
        budget_bytes: int,
        holdings: Holdings,
        name: str | None = None,
        owner: str | None = None,
        row_by_row: bool = False,
    ) -> Hello:
        program = __version__, ARITHMETIC_LEVEL, row_by_row
        return Hello(
            PROTOCOL, self.public_key, budget_bytes, holdings, name, owner, self.attestation, *program
        )

    def sign(self, url: str, challenge: Challenge, relay: str = "") -> Signature:
        """It covers what was dialled, so a cluster that passes on another's challenge gains nothing."""
        signed = self._key.sign(_statement(url, relay, challenge)).hex()
        return Signature(signed, relay, admission(self.cluster_key, signed) if self.cluster_key else None)

    def pass_over(self, refused: str | None) -> bool:
        """Turns to the next of its kept keys. False if that was the last, and it begins anew."""
        if refused not in self.kept_keys:
            return False
        index = self.kept_keys.index(refused) + 1
        if refused == self.cluster_key:  # Or another connection has been refused first.
            self.cluster_key = self.kept_keys[index % len(self.kept_keys)]
        return index < len(self.kept_keys)

    def ask_for_key(self, url: str, device: str, nonce: str) -> KeyRequest:
        """`url` must be the volunteer's own choice. Send it there alone: whoever has it can get the key."""
        return KeyRequest(self.public_key, nonce, self._key.sign(_key_statement(url, device, nonce)).hex())


def device_id(public_key: str, attestation: Attestation | None = None) -> str:
    return (
        attestation.device
        if attestation
        else hashlib.sha256(bytes.fromhex(public_key)).hexdigest()[:ID_CHARS]
    )


def id_of_secret(secret: bytes) -> str:
    """An id from protocol 1. Its secret is 64 digits and a key is 32 bytes, so no key's id has one."""
    return hashlib.sha256(secret).hexdigest()[:ID_CHARS]


def is_signed(public_key: str, url: str, challenge: Challenge, signature: Signature) -> bool:
    return _holds(public_key, signature.ed25519, _statement(url, signature.relay, challenge))


def has_cluster_key(cluster_key: str, signature: Signature) -> bool:
    return hmac.compare_digest(signature.admission or "", admission(cluster_key, signature.ed25519))


def site_of(url: str) -> str:
    """A URL's scheme, host and port, as a browser spells them."""
    return str(URL(url).origin())


def asks_for_key(url: str, device: str, asked: KeyRequest) -> bool:
    return _holds(asked.key, asked.ed25519, _key_statement(url, device, asked.nonce))


def attestation_name(device: str, public_key: str) -> str:
    """Under which an attestation that has been taken away stands among the banned devices."""
    return f"{device}/{public_key}"


def seal_attestation(cluster_secret: bytes, device: str, public_key: str) -> Attestation:
    return Attestation(
        device, hmac.digest(cluster_secret, f"deed\n{device}\n{public_key}".encode(), "sha256").hex()
    )


def admission(cluster_key: str, signed: str) -> str:
    """Of a signature, it is good for one device on one connection. Of a device's id, it admits nobody."""
    return hmac.digest(cluster_key.encode(), signed.encode(), "sha256").hex()


def _statement(url: str, relay: str, challenge: Challenge) -> bytes:
    return f"shoal device\n{challenge.nonce}\n{url}\n{relay}".encode()


def _key_statement(url: str, device: str, nonce: str) -> bytes:
    return f"shoal api key\n{nonce}\n{url}\n{device}".encode()


def _holds(public_key: str, signature: str, statement: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(
            bytes.fromhex(signature), statement
        )
    except InvalidSignature:
        return False
    return True
