"""A connection's first messages, in which a device proves its identity: hello, challenge, signature."""

import hmac
import secrets
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec

from shoal.errors import BadInput
from shoal.system.proxies import is_on_loopback
from shoal.version import __version__
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.credentials import (
    attestation_name,
    device_id,
    has_cluster_key,
    id_of_secret,
    is_signed,
    seal_attestation,
    site_of,
)

BANNED_RETRY_S = 10.0


class TurnedAway(BadInput):
    """The operator sees how many were, and why. `who` is an id or an address."""

    def __init__(
        self, who: str, cause: str, refusal: messages.Refusal, hello: messages.Hello | None = None
    ) -> None:
        super().__init__(refusal.reason)
        self.who, self.cause, self.refusal = who, cause, refusal
        self.hello = hello  # If it was proven, and the device was not admitted.


def banned(who: str, hello: messages.Hello | None = None) -> TurnedAway:
    reason = f"the operator has banned {who}. Its credit stays"
    return TurnedAway(who, "banned", messages.Refusal(reason, BANNED_RETRY_S), hello)


def rebound(device: str) -> TurnedAway:
    reason = f"the operator has given the id {device} to another key"
    return TurnedAway(device, "banned", messages.Refusal(reason, BANNED_RETRY_S))


def keyless(device: str) -> TurnedAway:
    return TurnedAway(device, "without the key", messages.Refusal(messages.KEYLESS, BANNED_RETRY_S))


class Venue(NamedTuple):
    """What a device's proof of identity is good for."""

    url: str  # Where devices dial this dispatcher.
    cluster_secret: bytes  # It seals the attestations.
    fronts: Callable[[], Collection[str]] = tuple  # The URLs of those that may relay to it.
    cluster: str = ""  # Its name, which stays for as long as its tickets are honoured.
    banned_devices: Callable[[], Collection[str]] = tuple
    cluster_key: str | None = (
        None  # Of a private cluster or a closed fleet. Only devices that have it are admitted.
    )
    allowed_origins: Collection[str] = ()  # They name its tunnels too.

    def is_reached_through(self, relay: str) -> bool:
        """A cluster on loopback can't know which port of a device's loopback leads to it."""
        if relay in self.fronts():
            return True
        try:
            named = (site_of(each) for each in self.allowed_origins if each != "*")
            return relay in named or (is_on_loopback(relay) and is_on_loopback(self.url))
        except ValueError:
            return False


class Greeting(msgspec.Struct):
    """What tells a hello's version of the protocol, and who sent one of the first."""

    protocol: int
    secret: str = ""


class Handshake:
    def __init__(self, venue: Venue, connection: Connection) -> None:
        self._venue, self._connection = venue, connection
        self._hello: messages.Hello | None = None
        self._challenge = messages.Challenge(secrets.token_hex(32))

    def on_frame(self, frame: bytes) -> messages.Hello | None:
        """The hello, once it is proven. Raises TurnedAway, BadInput or msgspec's DecodeError."""
        if self._hello is None:
            self._hello = self._read_hello(frame)
            self._connection.send(messages.encode(self._challenge))
            return None
        signature = msgspec.json.decode(frame, type=messages.Signature)
        if signature.relay and not self._venue.is_reached_through(signature.relay):
            raise BadInput("the connection is relayed by a front that is not this cluster's")
        if not is_signed(self._hello.key, self._venue.url, self._challenge, signature):
            raise BadInput(f"the signature is not this key's, for this challenge, at {self._venue.url}")
        device = device_id(self._hello.key, self._hello.attestation)
        if self._venue.cluster_key and not has_cluster_key(self._venue.cluster_key, signature):
            raise keyless(device)
        if device in self._venue.banned_devices():
            raise banned(device, self._hello)
        if attestation_name(device, self._hello.key) in self._venue.banned_devices():
            raise rebound(device)
        hello, self._hello = self._hello, None  # It may be large, and the session outlives it.
        return hello

    def _read_hello(self, frame: bytes) -> messages.Hello:
        greeting = msgspec.json.decode(frame, type=Greeting)
        if greeting.protocol < messages.PROTOCOL:
            reason = (
                f"too old for this cluster, which runs {__version__}. Its id, credit and slices are kept. "
                "Reload the page, or run `git pull && pip install --upgrade .` in the worker's clone"
            )
            # With no time for a retry, a worker of 0.1 would also leave the coordinators that still take it.
            refusal = messages.Refusal(reason, messages.TOO_OLD_RETRY_S, upgrade_to=__version__)
            raise TurnedAway(id_of_secret(greeting.secret.encode()), "too old", refusal)
        hello = msgspec.json.decode(frame, type=messages.Hello)
        if hello.attestation:
            genuine = seal_attestation(self._venue.cluster_secret, hello.attestation.device, hello.key)
            if not hmac.compare_digest(hello.attestation.seal, genuine.seal):
                raise BadInput("the attestation of this id was not sealed by this cluster")
        return hello
