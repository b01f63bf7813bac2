"""A connection's first messages, in which a device proves its identity: hello, challenge, signature."""

import hmac
import secrets
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec

from shoal.errors import BadInput
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.credentials import is_signed, seal_deed


class TooOld(BadInput):
    """Dialling again is useless."""


class Venue(NamedTuple):
    """What a device's proof of identity is good for."""

    url: str  # Where devices dial this dispatcher.
    cluster_secret: bytes  # It seals the deeds.
    fronts: Callable[[], Collection[str]] = tuple  # The URLs of those that may relay to it.
    cluster: str = ""  # Its name, which stays for as long as its tickets are honoured.


class Greeting(msgspec.Struct):
    """The one field of a hello that every version of the protocol has."""

    protocol: int


class Handshake:
    def __init__(self, venue: Venue, connection: Connection) -> None:
        self._venue, self._connection = venue, connection
        self._hello: messages.Hello | None = None
        self._challenge = messages.Challenge(secrets.token_hex(32))

    def on_frame(self, frame: bytes) -> messages.Hello | None:
        """The hello, once it is proven. Raises TooOld, BadInput or msgspec's DecodeError."""
        if self._hello is None:
            self._hello = self._read_hello(frame)
            self._connection.send(messages.encode(self._challenge))
            return None
        signature = msgspec.json.decode(frame, type=messages.Signature)
        if signature.relay and signature.relay not in self._venue.fronts():
            raise BadInput("the connection is relayed by a front that is not this cluster's")
        if not is_signed(self._hello.key, self._venue.url, self._challenge, signature):
            raise BadInput(f"the signature is not this key's, for this challenge, at {self._venue.url}")
        return self._hello

    def _read_hello(self, frame: bytes) -> messages.Hello:
        protocol = msgspec.json.decode(frame, type=Greeting).protocol
        if protocol < messages.PROTOCOL:
            raise TooOld(
                f"this worker speaks protocol {protocol}, not {messages.PROTOCOL}: upgrade the package "
                "shoal-moe, or reload the page. Its id, credit and slices are kept"
            )
        hello = msgspec.json.decode(frame, type=messages.Hello)
        if hello.deed:
            genuine = seal_deed(self._venue.cluster_secret, hello.deed.device, hello.key)
            if not hmac.compare_digest(hello.deed.seal, genuine.seal):
                raise BadInput("the deed to this id was not sealed by this cluster")
        return hello
