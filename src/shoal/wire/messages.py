"""Control messages between a device and a dispatcher: JSON objects, named by their `type`."""

from typing import Annotated

import msgspec
from msgspec import Meta

PROTOCOL = 2
MAX_SLICES = 4096
MAX_NAME_CHARS = 64
ID_CHARS = 24
KEYLESS = "this cluster is private, or its fleet closed. Use the link from `shoal up` or from its operator"
TOO_OLD_RETRY_S = 300.0  # Until a worker that is too old tries that dispatcher again.

Hash = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
DeviceId = Annotated[str, Meta(pattern=rf"^[0-9a-f]{{{ID_CHARS}}}\Z")]
Signed = Annotated[str, Meta(pattern=r"^[0-9a-f]{128}\Z")]
Release = Annotated[str, Meta(pattern=r"^[0-9A-Za-z.+-]{0,24}\Z")]
Size = Annotated[int, Meta(ge=0, le=1 << 50)]
Name = Annotated[str, Meta(max_length=MAX_NAME_CHARS)]


class Control(msgspec.Struct, tag=str.lower, omit_defaults=True):
    """Unknown fields are ignored, so the protocol grows by fields that have defaults."""


class Holdings(Control):
    """What the device has. Sent with the hello, on each change, and during a download."""

    cached: Annotated[list[Hash], Meta(max_length=MAX_SLICES)]
    loading: Hash | None = None
    loaded_bytes: Size = 0


class Attestation(msgspec.Struct, frozen=True):
    """One cluster's word that a key holds an id from protocol 1, which was the hash of a secret."""

    device: DeviceId
    seal: Hash


class Hello(Control):
    protocol: int
    key: Hash  # Ed25519, public.
    budget_bytes: Size
    holdings: Holdings
    name: Name | None = None  # None keeps the one that the ledger has.
    owner: Name | None = None
    attestation: Attestation | None = msgspec.field(default=None, name="deed")
    release: Release = ""  # Of the worker's program, for the operator. 0.1 said none.
    arithmetic: Annotated[int, Meta(ge=1, le=1 << 16)] = 1  # The newest level that it computes.
    row_by_row: bool = False  # It sends early sums for a call that asks for them.


class Signature(Control):
    """The answer to a `Challenge`."""

    ed25519: Signed
    relay: str = ""  # The front that the device dialled, if it did not dial the dispatcher.
    admission: Hash | None = None  # For a private cluster: it shows that the device has its key.


class Heartbeat(Control):
    """Renews all leases on this connection. The answer is a `Renewal`."""


class Pong(Control):
    nonce: int


class Decline(Control):
    """The device will not answer this call."""

    call: int


class Goodbye(Control):
    """Send no more calls, and settle those that were answered."""

    rests: bool = False  # It will be back by itself. This is only for the operator.


class Challenge(Control):
    nonce: Hash


class Welcome(Control):
    heartbeat_s: float
    lease_s: float
    cluster: str = ""  # Tickets are good only in the cluster that issued them.
    takes_parts: bool = False  # Always set: workers of 0.2.1 would otherwise send no claim in parts.


class More(Control):
    """The answer to a part of a claim."""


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
    probes: list[int] = []  # Right, and not credited: the dispatcher had made the work up.
    wrong: list[int] = []  # Refused: it failed the check.
    unchecked: list[int] = []  # The dispatcher cannot judge it any more. Claim it.
    claims_credited: list[int] = []
    claims_probes: list[int] = []
    claims_refused: list[int] = []  # Wrong, declined, forged, someone else's or over a day old.
    claims_deferred: list[int] = []  # Claim it again, later or elsewhere.


class Renewal(Control):
    """The leases last listed now run for another term."""

    fates: Fates | None = None
    replaceable: bool = False  # Enough others serve each slice that the device serves here.
    unneeded: bool = False  # It has been replaceable for a while, and has done little here.


class Refusal(Control):
    """The last message on a connection. Without `retry_after_s`, dialling again soon is useless."""

    reason: str
    retry_after_s: float | None = None
    upgrade_to: Release = ""  # The dispatcher's release, if the worker's is too old for it.


class Directory(msgspec.Struct, omit_defaults=True):
    """The answer to `GET /v1/directory`: where a volunteer may dial first, and ask again."""

    dispatchers: list[str]
    coordinators: list[str]
    trial_dispatchers: list[str] | None = None  # In place of both, in the trial of a restore.
    cluster: str = ""  # Its first name, which no rotation changes.
    renamed: str = ""  # Its name in welcomes, if a rotation has changed that.
    fleet: str = ""  # That these belong to, if the cluster has several.
    # If a `device` or a `fleet` was named: the fronts of each that it may join, and their names.
    offered: list[list[str]] = []
    offered_names: list[str] = []
    elsewhere: list[str] = []  # At an open fleet, the other open ones' fronts. It may be lost.


class KeyRequest(msgspec.Struct):
    """The body of `POST /v1/volunteer-keys/DEVICE`."""

    key: Hash
    nonce: Hash
    ed25519: Signed


FromDevice = Hello | Signature | Holdings | Heartbeat | Pong | Decline | Goodbye
ToDevice = Challenge | Welcome | More | Ping | Assignment | Leases | Fates | Renewal | Refusal

encode = msgspec.json.Encoder().encode
decode_from_device = msgspec.json.Decoder(FromDevice).decode
decode_to_device = msgspec.json.Decoder(ToDevice).decode
