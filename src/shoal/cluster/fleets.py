"""What each fleet tells the others: its card in the store. Its leader writes that, and reads all others."""

from collections.abc import Iterable

import msgspec

from shoal.config.settings import Address
from shoal.store.base import Store
from shoal.store.fleets import MAIN

CARDS_PREFIX = "fleet-card/"


class Entrance(msgspec.Struct, frozen=True):
    """A coordinator's fronts."""

    coordinator: str
    url: str
    inner_url: str  # At its `peer_host`: a coordinator may be unable to reach a public address.
    public_host: str  # Its certificate has this name.


class Fleet(msgspec.Struct, frozen=True, omit_defaults=True):
    """It changes rarely, and every process of the cluster knows it."""

    name: str
    epoch: int = 0
    serial: int = 0
    is_closed: bool = False
    device_share: float = 1.0
    model: str = ""  # The name under which it serves.
    own_name: str = ""  # Its manifest's, which `served_model_name` may replace.
    former_names: dict[str, str] = {}  # Each with the last version that had it, until that retires.
    context: int = 0
    versions: tuple[str, ...] = ()
    serving: str | None = None
    wanted: str | None = None
    is_staged: bool = False
    members: tuple[str, ...] = ()
    addresses: dict[str, Address] = {}
    entrances: tuple[Entrance, ...] = ()
    is_away: bool = False  # Its card has stood still. The leader that reads it adds this.
    is_stalled: bool = False  # For a while, it has had no front, no engine, or no device for some slice.

    @property
    def names(self) -> list[str]:
        return list(filter(None, [self.model, *self.former_names]))

    def has(self, version: str) -> bool:
        """By its hash, or the beginning of that."""
        return any(each.startswith(version) for each in self.versions)

    def after(self, last: "Fleet") -> "Fleet":
        """With the names that its `last` card knew."""
        names = last.former_names | {last.model: last.serving or ""}
        kept = {
            name: at for name, at in names.items() if name not in ("", self.model) and at in self.versions
        }
        return msgspec.structs.replace(self, former_names=kept)

    def without_hosts(self) -> "Fleet":
        return msgspec.structs.replace(self, addresses={}, entrances=())


class Figures(msgspec.Struct, frozen=True):
    """For the status alone."""

    devices: int = 0
    uncovered_slices: int = 0
    spread_ms: float = 0.0  # The longest round trip between two of its coordinators.


class Card(msgspec.Struct, frozen=True):
    fleet: Fleet
    figures: Figures = Figures()


decode_card = msgspec.msgpack.Decoder(Card).decode


async def read_fleets(store: Store) -> list[Fleet]:
    """A version is on its fleet's card before any request is bound to it, so this misses none."""
    return in_order(decode_card(record.value).fleet for _, record in await store.scan(CARDS_PREFIX))


def in_order(fleets: Iterable[Fleet]) -> list[Fleet]:
    return sorted(fleets, key=lambda fleet: (fleet.name != MAIN, fleet.name))


def does_chores(name: str, fleets: Iterable[Fleet]) -> bool:
    """The first live fleet folds the credit and sweeps the store, for all. Sweeps need a front."""
    live = sorted((fleet for fleet in fleets if not fleet.is_away), key=lambda fleet: not fleet.entrances)
    return not live or live[0].name == name
