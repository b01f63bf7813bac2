"""What coordinators tell each other through the store, and what they ask of a steward."""

from typing import Literal

import msgspec

from shoal.cluster.settings import Address
from shoal.store.base import Store
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.peers import Message

STATE_KEY = "cluster/state"
WANTED_KEY = "cluster/wanted"
MEMBERS_PREFIX = "cluster/member/"
MISSING_DISK_METRIC = "missing_disk_bytes"  # The origin's. A full disk could not take a file that says so.


class Member(msgspec.Struct, frozen=True):
    """A coordinator's heartbeat. The leader sees it live by the record's revision changing."""

    coordinator: Coordinator  # Its `url` is empty if it runs no front.
    address: Address
    publish_url: str
    engines: list[Process]
    dispatchers: list[Process]
    origin_gbit: float
    ready: list[str]  # Versions that are whole on its disk.
    busy: list[str]  # Versions that it runs chats on, or would start one on.
    missing_disk_bytes: int = 0  # How much more it needs for a version that it should have.


class State(Message):
    """Written by the leader alone. `map.serial` rises with each change."""

    map: ClusterMap
    members: list[str]  # The coordinators in the map.
    addresses: dict[str, Address]  # Also of newcomers, which join once they have the model.
    wanted: str | None  # The version that was published last.


class Follow(Message):
    """Asks for the `State`, or for a `View`, now and on each change."""

    what: Literal["state", "view"]


class View(Message):
    """The map, less the versions that this coordinator cannot run yet."""

    map: ClusterMap


class Uncovered(Message):
    names: list[str]


class Metrics(Message):
    process: str
    values: dict[str, float]


class Ask(Message):
    id: int
    what: Literal["status", "metrics"]


class Answer(Message):
    id: int
    json: bytes | None  # None when no leader can be reached.


ToSteward = Follow | Metrics | Ask
FromSteward = State | View | Uncovered | Answer


def round_s(state: State | None) -> float:
    """The pause between a steward's visits to the store: short while a cluster's first start waits."""
    return 0.5 if state and state.map.serving else 0.1


async def overwrite(store: Store, key: str, value: bytes) -> bool:
    """False if another writer came between."""
    record = await store.get(key)
    if record is None:
        return (await store.put_if_absent(key, value)).value == value
    return await store.cas(key, record.revision, value)
