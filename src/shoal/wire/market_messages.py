"""Between the market and a dispatcher. The market dials.

A dispatcher reports the devices that are connected to it, and the market answers with their grants.
It sends a device's grant to every dispatcher that reports the device: when the grant changes, when a
report shows another one, and when a dispatcher begins or ceases to hear the device. The dispatcher passes
the grant on to the device, which then dials the dispatchers of its cells, and those lease it the slices.
"""

import msgspec

from shoal.wire.peers import Message

Slot = tuple[int, str]  # A cell's id and a slice's hash.
# Below every grant of the epoch's own market, so a device that still works under one keeps it.
STAND_IN_SERIAL = 0


class Speed(msgspec.Struct, array_like=True, frozen=True):
    """Measured. A call takes `rtt_s`, and keeps the device busy for the rest."""

    rtt_s: float
    row_s: float  # To send one row's sum. 0 until the device has answered a call.
    piece_s: float  # To compute one expert and send its proof.


class DeviceReport(msgspec.Struct, array_like=True):
    device: str
    domain: str
    budget_bytes: int
    cached: list[str]  # The device's word: slices that it has whole, of those on offer.
    loading: str | None  # The device's word: the slice that it is downloading, and how far it is.
    loaded_bytes: int
    granted: list[Slot] | None  # The last grant that this dispatcher had for it.
    proven: list[str]  # Leased here, and it has answered a checked call for each.
    answering: bool  # False while it is silent or slow, or its leases have expired.
    leaving: bool
    barred_s: float  # Above 0 when it has failed a check: for how much longer it is barred.
    speed: Speed
    name: str = ""
    owner: str = ""
    slow: bool = False  # It is there, but answers too late to be of use.
    release: str = ""  # Of its program, by its own word.
    arithmetic: int = 1  # The newest level that it computes, likewise.


class Lead(Message):
    """The market's first message. A dispatcher that knows a newer epoch closes the link."""

    epoch: int
    stands_in: bool = False  # It displaces no other of its epoch: it may be a copy, or alone in its doubt.


class Report(Message):
    """Sent a few times a second. The first on a link have every device, the others what changed."""

    devices: list[DeviceReport]
    gone: list[str]  # Devices whose connection ended, or whose new one is not yet timed.
    demand: list[tuple[int, str, float]]  # Cell, slice, pieces asked of it since the last report.
    # Cell, slice, and how long its queued proofs or replies now wait for a holder, in the cell's mean
    # round trips. A slice that is not listed has no queue. Only a cell's primary lists its slices.
    waits: list[tuple[int, str, float]] = msgspec.field(default_factory=list)
    # Why each was not let in since the last report, by its id or its address.
    turned_away: dict[str, str] = msgspec.field(default_factory=dict)
    # The part of `demand` that came from versions which only finish their chats.
    draining_demand: list[tuple[int, str, float]] = msgspec.field(default_factory=list)
    is_partial: bool = False  # It had no room for some devices' news.
    # Bars since the last report, also of devices that have left: the seconds left, and the whole length.
    bars: dict[str, tuple[float, float]] = msgspec.field(default_factory=dict)
    # About once a second: the devices that it has seen do too little right work, and gives only trials.
    on_probation: list[str] = msgspec.field(default_factory=list)


class Grant(msgspec.Struct, array_like=True):
    """All that a device may hold. It downloads what it lacks, in order, one at a time, and drops
    other slices only to make room. An empty grant ends its leases."""

    device: str
    slots: list[Slot]
    idle_reason: str = ""  # For the volunteer, when there are no slots.
    barred_s: float = 0.0  # Spreads a bar to the device's other dispatchers.
    longest_bar_s: float = 0.0  # So that its next one is longer at any of them.


class Grants(Message):
    serial: int  # Rises within an epoch, so that a device can tell which grant is the newest.
    grants: list[Grant]
    # Its sender is not sure to lead, so it gives no device new slices. A change is sent even without grants.
    confirms_only: bool = False
    # The pieces that the ledger has for devices which were reported on probation.
    credited: dict[str, int] = msgspec.field(default_factory=dict)


FromMarket = Lead | Grants
