"""A call's ticket: its interval of pieces, and proof that this cluster asked this device for it."""

import hashlib
import hmac

from shoal.wire.frames import AUTHENTICATOR_BYTES, INTERVAL


class Tickets:
    """For one device and one list of slices. Any dispatcher can verify what another has issued."""

    __slots__ = ("_keyed",)

    def __init__(self, secret: bytes, device: str, slice_hashes: bytes) -> None:
        subject = device.encode() + hashlib.sha256(slice_hashes).digest()
        self._keyed = hashlib.blake2b(subject, key=secret, digest_size=AUTHENTICATOR_BYTES)

    def issue(self, run: bytes, first: int, pieces: int, work: bytes) -> bytes:
        interval = INTERVAL.pack(run, first, pieces)
        authenticator = self._keyed.copy()
        authenticator.update(interval + work)
        return interval + authenticator.digest()

    def verify(self, ticket: bytes, work: bytes) -> tuple[bytes, int, int] | None:
        """The run, the first piece and the count, if the ticket is genuine."""
        run, first, pieces = INTERVAL.unpack_from(ticket)
        return (
            (run, first, pieces)
            if hmac.compare_digest(ticket, self.issue(run, first, pieces, work))
            else None
        )
