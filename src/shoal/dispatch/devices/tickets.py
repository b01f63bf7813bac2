"""A call's ticket: its interval of pieces, and proof that this cluster asked this device for it.

Its authenticator proves that under the secret. Laid over that is an enciphered link of a hash chain, which
proves it even against somebody who has the secret.
"""

import hashlib
import hmac
from collections.abc import Callable, Iterable
from functools import cache
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from shoal.dispatch.devices.chains import LINK_BYTES
from shoal.model.experts.work import HEADER
from shoal.wire.frames import AUTHENTICATOR_BYTES, INTERVAL, Claim

NAME_BYTES = 4
_NONCE = bytes(12)
_MAX_FIRST = 1 << 62  # The ledger stores the end of an interval in 64 bits.


class Ticket(NamedTuple):
    run: bytes
    first: int
    pieces: int
    is_probe: bool  # Only the authenticator says so, and a device can't read that.
    signer: bytes  # The name of its secret.
    link: int = 0


class Tickets:
    """For one device and one list of slices. Any dispatcher can verify what another has issued."""

    __slots__ = ("_encipher", "_gmac", "_keyed")

    def __init__(self, secret: bytes, device: str, slice_hashes: bytes) -> None:
        subject = device.encode() + hashlib.sha256(slice_hashes).digest()
        self._keyed = hashlib.blake2b(subject, key=secret, digest_size=AUTHENTICATOR_BYTES)
        self._gmac, self._encipher = _gmac(secret), _link_cipher(secret)[0]

    def issue(self, run: bytes, first: int, pieces: int, work: bytes, is_probe: bool, link: int = 0) -> bytes:
        interval = INTERVAL.pack(run, first, pieces)
        # GMAC reads a wide row several times faster than a hash. One nonce does, since no tag is ever shown.
        tag = self._gmac.encrypt(_NONCE, b"", work)
        authenticator = self._keyed.copy()
        authenticator.update((b"p" if is_probe else b"c") + interval + tag)
        if not link:
            return interval + authenticator.digest()
        return interval + _xor(authenticator.digest(), self._encipher(link.to_bytes(AUTHENTICATOR_BYTES)))


def _xor(first: bytes, second: bytes) -> bytes:
    return (int.from_bytes(first) ^ int.from_bytes(second)).to_bytes(AUTHENTICATOR_BYTES)


@cache
def _link_cipher(secret: bytes) -> tuple[Callable[[bytes], bytes], Callable[[bytes], bytes]]:
    cipher = Cipher(algorithms.AES(hmac.digest(secret, b"link", "sha256")), modes.ECB())
    return cipher.encryptor().update, cipher.decryptor().update


@cache
def _gmac(secret: bytes) -> AESGCM:
    return AESGCM(hmac.digest(secret, b"work", "sha256"))


@cache
def name_of(secret: bytes) -> bytes:
    return hmac.digest(secret, b"name", "sha256")[:NAME_BYTES]


def verify_ticket(secrets: Iterable[bytes], device: str, claim: Claim) -> Ticket | None:
    """None unless it was issued to this device, for this work, under one of these secrets."""
    run, first, pieces = INTERVAL.unpack_from(claim.ticket)
    # Whoever has a secret can issue any ticket, but is then still paid only for what it computed.
    if len(claim.work) < HEADER.size or HEADER.unpack_from(claim.work)[1] != pieces or first > _MAX_FIRST:
        return None
    for secret in secrets:
        tickets = Tickets(secret, device, claim.hashes)
        for is_probe in (False, True):
            plain = tickets.issue(run, first, pieces, claim.work, is_probe)
            if hmac.compare_digest(claim.ticket, plain):
                return Ticket(run, first, pieces, is_probe, name_of(secret))
            link = int.from_bytes(
                _link_cipher(secret)[1](_xor(claim.ticket[INTERVAL.size :], plain[INTERVAL.size :]))
            )
            if not is_probe and link >> 8 * LINK_BYTES == 0:  # Anything else deciphers to noise.
                return Ticket(run, first, pieces, is_probe, name_of(secret), link)
    return None
