"""What coordinators tell each other through the store, and what they ask of a steward."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from shoal.cluster.fleets import CARDS_PREFIX, Card, Entrance, Fleet, decode_card
from shoal.cluster.publication import PUBLICATIONS_PREFIX, Publication, choice_records
from shoal.config.settings import Address
from shoal.store import election, fleets
from shoal.store.base import Store, scan_all
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.peers import Message

STATE_KEY = "cluster/state"
TERMS_KEY = "volunteer-terms"  # Empty once the operator has ended them.
# The stamp of the last end of volunteers' keys. It sorts before their accounts, so a backup reads it first.
KEYS_ENDED_KEY = "account-keys-ended"
MEMBERS_PREFIX = "cluster/member/"
MANY_COORDINATORS = 32  # From here on, their visits are much of the store's work.
SAVED_NAME = "last-state"
# Releases before 0.4.1 restore the versions in this file, so it must never name one that they can't run.
EARLIER_SAVED_NAME = "state"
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
    entrance: Entrance | None = None
    is_closed: bool = False
    context: int = 0  # The longest chat that its engines hold, of the serving version.
    spread_ms: float = 0.0  # Its round trip to the farthest coordinator of its fleet.


class State(Message):
    """Of one fleet, and written by its leader alone. `map.serial` rises with each change."""

    map: ClusterMap
    members: list[str]  # The coordinators in the map.
    addresses: dict[str, Address]  # Also of newcomers, which join once they have the model.
    wanted: str | None  # The version that was published last.
    unfit: tuple[str, ...] = ()  # Processes in the map that cannot work. The serial ignores these.
    begun: int = 0  # As the identity of its store has it. A steward adds this as it reads the state.
    is_hearsay: bool = False  # A steward has it from a peer, whose folder may be a clone's.
    is_staged: bool = False  # The wanted version waits for the operator's word to serve.
    fleet: str = fleets.MAIN
    fleets: tuple[Fleet, ...] = ()  # All of the cluster's, in order. The serial ignores these.

    @property
    def all_addresses(self) -> dict[str, Address]:
        """Of every fleet."""
        others = (each for each in self.fleets if each.name != self.fleet)
        return {name: at for each in others for name, at in each.addresses.items()} | self.addresses

    @property
    def all_members(self) -> set[str]:
        return set(self.members).union(*(each.members for each in self.fleets if each.name != self.fleet))

    def supersedes(self, other: "State") -> bool:
        """Only within one store. A later one may be a drill's, and an earlier one has been replaced."""
        mine, theirs = self.map, other.map
        return self.begun == other.begun and (mine.epoch, mine.serial) > (theirs.epoch, theirs.serial)


def without_hosts(key: str, value: bytes) -> bytes | None:
    """For a restored store. A backup's coordinators may be at work elsewhere, and must not be dialled."""
    if key.startswith(CARDS_PREFIX):
        return msgspec.msgpack.encode(Card(decode_card(value).fleet.without_hosts()))
    _, key = fleets.split(key)
    if key == STATE_KEY:
        state = msgspec.msgpack.decode(value, type=State)
        bare = msgspec.structs.replace(state.map, leader="", coordinators=[], engines=[], dispatchers=[])
        kept = State(bare, state.members, {}, state.wanted, is_staged=state.is_staged, fleet=state.fleet)
        listed = tuple(each.without_hosts() for each in state.fleets)
        return msgspec.msgpack.encode(msgspec.structs.replace(kept, fleets=listed))
    return None if key.startswith(MEMBERS_PREFIX) else value


def read_saved(folder: Path) -> State | None:
    """The last state that this coordinator's steward knew. An earlier release's goes with the first save."""
    for name in EARLIER_SAVED_NAME, SAVED_NAME:
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            return msgspec.msgpack.decode((folder / name).read_bytes(), type=State)
    return None


def saved_of(fleet: str, saved: State | None) -> State | None:
    """What one coordinator's saved state knows of any fleet's. That fleet's leader places the cells again."""
    if saved is None or saved.fleet == fleet:
        return saved
    if (told := next((each for each in saved.fleets if each.name == fleet), None)) is None:
        return None
    bare = ClusterMap(told.epoch, told.serial, "", [], [], [], [], list(told.versions), told.serving)
    members = list(told.members)
    return State(bare, members, {}, told.wanted, is_staged=told.is_staged, fleet=fleet, fleets=saved.fleets)


async def read_all_members(store: Store) -> set[str]:
    """Of every fleet's state."""
    others = [
        record async for key, record in scan_all(store, fleets.PREFIX) if fleets.split(key)[1] == STATE_KEY
    ]
    records = filter(None, [await store.get(STATE_KEY), *others])
    return {name for record in records for name in msgspec.msgpack.decode(record.value, type=State).members}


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


def all_published_since(
    backed_up: Callable[[str], bytes | None],
    saved: State | None,
    is_on_disk: Callable[[str], bool] | None = None,
) -> dict[str, bytes]:
    """For every fleet that `saved` knows of. Its disk tells only of its own fleet's versions."""
    if saved is None:
        return {}

    def since(fleet: str) -> dict[str, bytes]:
        prefix = fleets.prefix_of(fleet)
        records = published_since(
            backed_up(prefix + STATE_KEY),
            saved_of(fleet, saved),
            is_on_disk if fleet == saved.fleet else None,
            lambda key: backed_up(prefix + key),
        )
        if records and backed_up(prefix + election.KEY) is None:  # The restore leaps it past that state's.
            records[election.KEY] = election.VACANT
        return {prefix + key: value for key, value in records.items()}

    records = since(saved.fleet)
    for each in saved.fleets:
        if later := since(each.name):
            records |= later | {CARDS_PREFIX + each.name: msgspec.msgpack.encode(Card(each))}
    return records


class Follow(Message):
    """Asks for the `State`, or for a `View`, now and on each change."""

    what: Literal["state", "view"]


class View(Message):
    """The map, less the versions that this coordinator cannot run yet."""

    map: ClusterMap
    unfit: list[str]
    fleets: tuple[Fleet, ...] = ()


class Neighbour(msgspec.Struct, frozen=True, array_like=True):
    round_trip_ms: int
    is_ready: bool  # Its fleet has every slice, and a short queue.
    clock_offset_s: float  # Its clock, less this machine's monotonic one. It is up to a trip too little.


class Neighbours(Message):
    """The other fleets' coordinators that answer."""

    by_name: dict[str, Neighbour]


class Confirmed(Message):
    """The last `View` had the store's serving version at this time, by the machine's monotonic clock."""

    at_s: float


class Uncovered(Message):
    names: list[str]


class Banned(Message):
    stored: bytes  # For `read_bans`.


class Damage(Message):
    stops: bool  # Whether damage in the store stops one of this coordinator's processes.


class Metrics(Message):
    process: str
    values: dict[str, float]
    runnable: list[str]  # Versions.
    serving: str | None  # In its map.
    lost: dict[str, str]  # The origin's, for `CoordinatorRecord`.
    busy: list[str] = msgspec.field(default_factory=list)  # A front's, for the same.
    hindered: dict[str, str] = msgspec.field(default_factory=dict)  # The origin's, for the same.
    is_stopped: bool = False  # By damage in the store.


Question = Literal["status", "metrics", "ready", "copy", "copy everywhere", "keep"]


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
FromSteward = State | View | Confirmed | Uncovered | Banned | Damage | Neighbours | Answer


def round_s(state: State | None) -> float:
    """The pause between a steward's visits to the store: short while a cluster's first start waits."""
    if state is None:
        return 0.1
    # Several coordinators may wait days for their first model, and a shared store pays for each visit.
    awaits_publish = state.wanted is None and len(state.all_members) > 1 and not state.unfit
    if not (state.map.serving or awaits_publish):
        return 0.1
    return 0.5 if len(state.all_members) < MANY_COORDINATORS else 1.0


async def overwrite(store: Store, key: str, value: bytes, edition: int | None = None) -> int | None:
    """Returns the new edition, which saves the next call a read. None if another writer came between."""
    if edition is None:
        if (record := await store.peek(key)) is None:  # If it is stale, the write fails.
            record = await store.put_if_absent(key, value)
            return record.edition if record.value == value else None
        edition = record.edition
    return edition + 1 if await store.cas(key, edition, value) else None
