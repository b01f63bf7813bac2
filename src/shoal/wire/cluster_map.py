"""Who runs what. The leader writes the map; every process follows the newest that it has seen."""

import msgspec

from shoal.wire.peers import Message


class Coordinator(msgspec.Struct, frozen=True):
    name: str
    url: str
    origin_url: str


class Process(msgspec.Struct, frozen=True):
    name: str  # Unique in the cluster, and the same after a restart.
    coordinator: str
    host: str
    port: int
    device_url: str = ""  # Where devices dial a dispatcher.


class Cell(msgspec.Struct, frozen=True):
    """Devices that together cover one layer. A cell's id is its index in the map."""

    layer: int
    dispatchers: tuple[str, ...]  # The primary, then the standby if there is one.


class ClusterMap(Message):
    epoch: int
    serial: int
    leader: str
    coordinators: list[Coordinator]
    engines: list[Process]
    dispatchers: list[Process]
    cells: list[Cell]
    versions: list[str]  # Every version that is filling, serving or draining.
    serving: str | None  # The one that takes new requests.
