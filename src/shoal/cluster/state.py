"""What coordinators tell each other through the store, and what they ask of a steward."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from shoal.cluster.publication import PUBLICATIONS_PREFIX, Publication, choice_records
from shoal.config.settings import Address
from shoal.store.base import Store
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.peers import Message

STATE_KEY = "cluster/state"
TERMS_KEY = "volunteer-terms"  # Empty once the operator has ended them.
# The stamp of the last end of volunteers' keys. It sorts before their accounts, so a backup reads it first.
KEYS_ENDED_KEY = "account-keys-ended"
MEMBERS_PREFIX = "cluster/member/"
MANY_COORDINATORS = 32  # From here on, their visits are much of the store's work.
SAVED_NAME = "state"
ORIGIN_LIMIT_METRIC = "origin_limit_gbit"
MISSING_DISK_METRIC = "missing_disk_bytes"  # The origin's. A full disk could not take a file that says so.


class CoordinatorRecord(msgspec.Struct, frozen=True):
    """A coordinator's heartbeat. The leader sees it live by the record's edition changing."""

    coordinator: Coordinator  # Its `url` is empty if it runs no front.
    address: Address
    publish_url: str
    engines: list[Process]
    dispatchers: list[Process]
    origin_gbit: float
    ready: list[str]  # Versions that are whole on its disk.
    busy: list[str]  # Versions that it runs chats on, or would start one on.
    missing_disk_bytes: int = 0  # How much more it needs for a version that it should have.
    lost: dict[str, str] = {}  # Versions that it cannot make whole by itself, each with the cause.
    loading: list[str] = []  # Ready versions that one of its processes cannot run yet.
    unfit: list[str] = []  # Its processes that are silent, or cannot run the serving version.
    serving: str | None = None  # The version that it binds new requests to.
    closing: tuple[str, ...] | None = None  # Versions that it knows to take no retries. None before 0.2.1.
    revision: int = 0  # Of replies. Not said before 0.2.1.
    reaches: tuple[str, ...] = ()  # The coordinators whose stewards it hears.
    slice_store: str | None = None  # Not said before 0.3.1.
    hindered: dict[str, str] = {}  # Like `lost`, for causes that may pass, such as a store that is away.


class State(Message):
    """Written by the leader alone. `map.serial` rises with each change."""

    map: ClusterMap
    members: list[str]  # The coordinators in the map.
    addresses: dict[str, Address]  # Also of newcomers, which join once they have the model.
    wanted: str | None  # The version that was published last.
    unfit: tuple[str, ...] = ()  # Processes in the map that cannot work. The serial ignores these.
    begun: int = 0  # As the identity of its store has it. A steward adds this as it reads the state.
    is_hearsay: bool = False  # A steward has it from a peer, whose folder may be a clone's.
    is_staged: bool = False  # The wanted version waits for the operator's word to serve.

    def supersedes(self, other: "State") -> bool:
        """Only within one store. A later one may be a drill's, and an earlier one has been replaced."""
        mine, theirs = self.map, other.map
        return self.begun == other.begun and (mine.epoch, mine.serial) > (theirs.epoch, theirs.serial)


def without_hosts(key: str, value: bytes) -> bytes | None:
    """For a restored store. A backup's coordinators may be at work elsewhere, and must not be dialled."""
    if key == STATE_KEY:
        state = msgspec.msgpack.decode(value, type=State)
        bare = msgspec.structs.replace(state.map, leader="", coordinators=[], engines=[], dispatchers=[])
        return msgspec.msgpack.encode(State(bare, state.members, {}, state.wanted, is_staged=state.is_staged))
    return None if key.startswith(MEMBERS_PREFIX) else value


def read_saved(folder: Path) -> State | None:
    """The last state that this coordinator's steward knew."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.msgpack.decode((folder / SAVED_NAME).read_bytes(), type=State)
    return None


def shares_a_host(stored: bytes, saved: State) -> bool:
    addresses = msgspec.msgpack.decode(stored, type=State).addresses
    return any(saved.addresses.get(name) == address for name, address in addresses.items())


def published_since(
    stored: bytes | None,
    saved: State | None,
    is_on_disk: Callable[[str], bool] | None = None,
    backed_up: Callable[[str], bytes | None] = lambda key: None,
) -> dict[str, bytes]:
    """The records that bring the versions of a backup, whose state is `stored`, up to a later state's.

    Serials order only one store's states. For a successor's, `is_on_disk` tells which version has retired.
    """
    if saved is None or saved.wanted is None or (is_on_disk and not is_on_disk(saved.wanted)):
        return {}
    own = msgspec.msgpack.decode(stored, type=State) if stored else None
    has_retired = own and is_on_disk and not (own.wanted and is_on_disk(own.wanted))
    if own and own.map.serial >= saved.map.serial and not has_retired:
        return {}
    records = {STATE_KEY: msgspec.msgpack.encode(saved)}
    records |= choice_records(saved.wanted, saved.map.serving if saved.is_staged else None)
    earlier = backed_up(key := PUBLICATIONS_PREFIX + saved.wanted)
    picks = msgspec.msgpack.decode(earlier, type=Publication).picks if earlier else []
    return records | {key: msgspec.msgpack.encode(Publication(saved.is_staged, picks))}


class Follow(Message):
    """Asks for the `State`, or for a `View`, now and on each change."""

    what: Literal["state", "view"]


class View(Message):
    """The map, less the versions that this coordinator cannot run yet."""

    map: ClusterMap
    unfit: list[str]


class Confirmed(Message):
    """The last `View` had the store's serving version at this time, by the machine's monotonic clock."""

    at_s: float


class Uncovered(Message):
    names: list[str]


class Banned(Message):
    stored: bytes  # For `read_bans`.


class Metrics(Message):
    process: str
    values: dict[str, float]
    runnable: list[str]  # Versions.
    serving: str | None  # In its map.
    lost: dict[str, str]  # The origin's, for `CoordinatorRecord`.
    busy: list[str] = msgspec.field(default_factory=list)  # A front's, for the same.
    hindered: dict[str, str] = msgspec.field(default_factory=dict)  # The origin's, for the same.


Question = Literal["status", "metrics", "copy", "copy everywhere", "keep"]


class Ask(Message):
    id: int
    what: Question
    stamp: int = 0  # Of the entry to copy from the log of endings. The answer is whether a folder has it.
    entries: bytes = b""  # To keep, in MessagePack. A steward that passes them on names its store.
    store: str = ""


class Answer(Message):
    id: int
    json: bytes | None  # None when no leader can be reached.


ToSteward = Follow | Metrics | Ask
FromSteward = State | View | Confirmed | Uncovered | Banned | Answer


def round_s(state: State | None) -> float:
    """The pause between a steward's visits to the store: short while a cluster's first start waits."""
    if state is None:
        return 0.1
    # Several coordinators may wait days for their first model, and a shared store pays for each visit.
    awaits_publish = state.wanted is None and len(state.members) > 1 and not state.unfit
    if not (state.map.serving or awaits_publish):
        return 0.1
    return 0.5 if len(state.members) < MANY_COORDINATORS else 1.0


async def overwrite(store: Store, key: str, value: bytes) -> bool:
    """False if another writer came between."""
    record = await store.peek(key)  # If it is stale, the write fails.
    if record is None:
        return (await store.put_if_absent(key, value)).value == value
    return await store.cas(key, record.edition, value)
