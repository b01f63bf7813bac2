"""Who runs what. The leader writes the map; every process follows the newest that it has seen."""

from collections import Counter
from collections.abc import Iterable

import msgspec

from shoal.wire.peers import Message

CELL_STRIDE = 10_000  # More than any model has layers.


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


class Cell(msgspec.Struct, frozen=True, omit_defaults=True):
    """Devices that together cover one layer. `cells_by_id` numbers them."""

    layer: int
    dispatchers: tuple[str, ...]  # The primary, then the standby if there is one.
    only_drafts: bool = False  # Its layer is a multi-token module's in every version that has it.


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
    closing: tuple[str, ...] = ()  # Those that are about to retire, and take no retries.


def cells_by_id(cells: Iterable[Cell]) -> dict[int, Cell]:
    """An id holds its cell's layer, so it means the same layer to processes that follow different maps.

    A layer's first cell has the layer's own number, and adding or removing cells renumbers no other.
    """
    earlier = Counter[int]()
    numbered = {}
    for cell in cells:
        numbered[earlier[cell.layer] * CELL_STRIDE + cell.layer] = cell
        earlier[cell.layer] += 1
    return numbered


def layer_of(cell_id: int) -> int:
    return cell_id % CELL_STRIDE
