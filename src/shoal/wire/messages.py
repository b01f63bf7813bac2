"""Control messages between a device and a dispatcher: JSON objects, named by their `type`."""

import hashlib
from typing import Annotated

import msgspec
from msgspec import Meta

PROTOCOL = 1
MAX_SLICES = 4096
MAX_NAME_CHARS = 64

Hash = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Size = Annotated[int, Meta(ge=0, le=1 << 50)]
Name = Annotated[str, Meta(max_length=MAX_NAME_CHARS)]


def device_id(secret: str) -> str:
    """A device's public name. Only the holder of the secret can act under it."""
    return hashlib.sha256(secret.encode()).hexdigest()[:24]


class Control(msgspec.Struct, tag=str.lower, omit_defaults=True):
    """Unknown fields are ignored, so the protocol grows by fields that have defaults."""


class Holdings(Control):
    """What the device has. Sent with the hello, on each change, and during a download."""

    cached: Annotated[list[Hash], Meta(max_length=MAX_SLICES)]
    loading: Hash | None = None
    loaded_bytes: Size = 0


class Hello(Control):
    protocol: int
    secret: Hash
    budget_bytes: Size
    holdings: Holdings
    name: Name = ""
    owner: Name = ""


class Heartbeat(Control):
    """Renews all leases on this connection. The answer is a `Renewal`."""


class Pong(Control):
    nonce: int


class Decline(Control):
    """The device will not answer this call."""

    call: int


class Goodbye(Control):
    """Send no more calls, and settle those that were answered."""


class Welcome(Control):
    heartbeat_s: float
    lease_s: float


class Ping(Control):
    nonce: int


class Offer(msgspec.Struct, frozen=True):
    hash: Hash
    size_bytes: Size


class Assignment(Control):
    """What to hold and whom to dial. The one with the highest `order` counts."""

    order: tuple[int, ...]
    slices: list[Offer]
    dispatchers: list[str]
    origins: list[str]  # A slice is at `<origin>/<hash>`.
    idle_reason: str = ""


class Leases(Control):
    """Every lease on this connection, by id. One that is no longer listed has ended for good."""

    leases: list[tuple[int, Hash]]


class Fates(Control):
    """What became of calls and claims, by id. Credit is named only once it is durable."""

    used: list[int] = []
    late: list[int] = []  # Credited only: another answer came first, or nobody needed it.
    stale: list[int] = []  # Credited only: its lease had ended.
    wrong: list[int] = []  # Refused: it failed the check.
    unchecked: list[int] = []  # The dispatcher cannot judge it any more. Claim it.
    claims_credited: list[int] = []
    claims_refused: list[int] = []  # Wrong, forged, someone else's or over a day old.
    claims_deferred: list[int] = []  # Claim it again, later or elsewhere.


class Renewal(Control):
    """The leases last listed now run for another term."""

    fates: Fates | None = None


class Refusal(Control):
    """The last message on a connection. Without `retry_after_s`, dialling again is useless."""

    reason: str
    retry_after_s: float | None = None


class Directory(msgspec.Struct):
    """The answer to `GET /v1/directory`: where a volunteer may dial first, and ask again."""

    dispatchers: list[str]
    coordinators: list[str]


FromDevice = Hello | Holdings | Heartbeat | Pong | Decline | Goodbye
ToDevice = Welcome | Ping | Assignment | Leases | Fates | Renewal | Refusal

encode = msgspec.json.Encoder().encode
decode_from_device = msgspec.json.Decoder(FromDevice).decode
decode_to_device = msgspec.json.Decoder(ToDevice).decode
