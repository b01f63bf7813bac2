"""Between a front and a dispatcher, while an operator asks for the list of devices. The front dials."""

import msgspec

from shoal.wire.peers import Message

# Where a device's dispatchers differ, the earliest of these counts.
STATES = (
    "banned",
    "barred",
    "leaving",
    "silent",
    "slow",
    "serving",
    "unneeded",
    "loading",
    "idle",
    "resting",
    "gone",
)
SORTS = "state", "offences", "slow", "fast", "far", "idle", "slices", "budget", "owner", "address", "version"
DETAILS = frozenset(
    {
        "name",
        "owner",
        "address",
        "network",
        "version",
        "budget_bytes",
        "slices",
        "round_trip_ms",
        "pieces_per_s",
    }
)


class ListedDevice(msgspec.Struct, array_like=True, gc=False):
    """One dispatcher's account of a device. docs/operating.md explains each field."""

    device: str
    state: str
    reason: str = ""
    name: str = ""
    owner: str = ""
    address: str = ""
    network: str = ""
    version: str = ""
    budget_bytes: int = 0
    slices: tuple[str, ...] = ()
    round_trip_ms: float | None = None
    pieces_per_s: float | None = None
    idle_s: int | None = None  # None once it is not connected.
    offences: int = 0
    offence: str = ""
    barred_s: int = 0
    dispatcher: str = ""


class ListDevices(Message):
    """Asks for the next page of this link's list."""

    # A page's cost is mostly in these, so a front first asks for those that it filters or sorts by.
    details: frozenset[str] = DETAILS
    only: list[str] | None = None  # The ids to list. It counts in a link's first message.


class DevicePage(Message):
    devices: list[ListedDevice]  # Empty at the list's end.
