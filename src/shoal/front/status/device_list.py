"""Joins the dispatchers' accounts of devices into one list, and filters and sorts that. No I/O."""

import heapq
import math
from collections.abc import Callable, Iterator
from functools import cached_property
from ipaddress import ip_network
from itertools import islice
from operator import attrgetter
from socket import AF_INET, AF_INET6, inet_pton
from string import hexdigits
from typing import Annotated, Any

import msgspec
from msgspec.structs import asdict

from shoal.cluster.bans import Bans
from shoal.ledger.labels import likeness, tidy
from shoal.system.addresses import read_address
from shoal.wire.listing_messages import DETAILS, SORTS, STATES, ListedDevice

_RANKS = {state: rank for rank, state in enumerate(STATES)}
_ORDERS: dict[str, Callable[[ListedDevice], Any]] = {
    "state": lambda each: _RANKS[each.state],
    "offences": lambda each: -each.offences,
    "slow": lambda each: each.pieces_per_s or math.inf,
    "fast": lambda each: -(each.pieces_per_s or 0),
    "far": lambda each: -(each.round_trip_ms or 0),
    "idle": lambda each: -(each.idle_s or 0),
    "slices": lambda each: -len(each.slices),
    "budget": lambda each: -each.budget_bytes,
    "owner": lambda each: each.owner.casefold(),
    "address": attrgetter("address"),
    "version": attrgetter("version"),
}
_SORTED_BY = {
    "slow": "pieces_per_s",
    "fast": "pieces_per_s",
    "far": "round_trip_ms",
    "budget": "budget_bytes",
}


class DeviceList:
    def __init__(self, bans: Bans) -> None:
        self.unanswered: list[str] = []  # Dispatchers.
        self._bans = bans
        self._devices: dict[str, ListedDevice] = {}

    def add(self, dispatcher: str, devices: list[ListedDevice]) -> None:
        """The worst news counts, and then the dispatcher that last called it, which knows its speed."""
        for new in devices:
            new.dispatcher = dispatcher
            if (known := self._devices.setdefault(new.device, new)) is new:
                continue
            if new.state != known.state:
                is_replaced = _RANKS[new.state] < _RANKS[known.state]
            else:
                is_replaced = new.idle_s is not None and (known.idle_s is None or new.idle_s < known.idle_s)
            if is_replaced:
                self._devices[new.device] = new
            if new.offences or known.offences:
                kept = self._devices[new.device]
                kept.offences, kept.offence = new.offences + known.offences, new.offence or known.offence

    def in_parts(self, size: int) -> Iterator[list[ListedDevice]]:
        """With every banned id, even if no dispatcher remembers it. An attestation's name has a slash."""
        for id in self._bans.devices:
            if "/" not in id:
                self._devices.setdefault(id, ListedDevice(id, "")).state = "banned"
        devices = iter(self._devices.values())
        while some := list(islice(devices, size)):
            for each in some:
                if each.idle_s is None and self._bans.has_address(read_address(each.address)):
                    each.state = "banned"
            yield [each for each in some if each.state != "gone" or each.offences]

    def fill_in(self, devices: list[ListedDevice], details: frozenset[str]) -> None:
        """One that has just left keeps what it has."""
        for each in devices:
            if whole := self._devices.get(each.device):
                for field in (*details, "reason"):
                    setattr(each, field, getattr(whole, field))


class Query(msgspec.Struct, forbid_unknown_fields=True, dict=True):
    device: str = ""
    state: str = ""
    owner: str = ""
    name: str = ""
    address: str = ""
    network: str = ""
    version: str = ""
    slice: str = ""
    sort: str = "state"
    limit: Annotated[int, msgspec.Meta(ge=0, le=10**9)] | None = None

    def __post_init__(self) -> None:
        if not set(self.device.strip()) <= set(hexdigits):
            raise ValueError(
                "`device` takes an id or its start. Search by `name`, `owner` or `address` instead"
            )
        if self.state and not set(self.state.split(",")) <= set(STATES):
            raise ValueError(f"`state` takes some of {','.join(STATES)}")
        if self.sort not in SORTS:
            raise ValueError(f"`sort` takes one of {', '.join(SORTS)}")
        if self.address and len({len(end) for end in self._range}) > 1:
            raise ValueError("`address` can't begin in IPv6 and end in IPv4")

    @cached_property
    def _range(self) -> tuple[bytes, bytes]:
        """Its first and its last address, packed. Those compare much faster than `ipaddress` parses."""
        try:
            network = ip_network(self.address.strip(), strict=False)
        except ValueError:
            raise ValueError("`address` takes an address, or a range like 192.0.2.0/24") from None
        return read_address(str(network[0])).packed, read_address(str(network[-1])).packed

    def _is_in_range(self, each: ListedDevice) -> bool:
        if not each.address:
            return False
        (first, last), family = self._range, AF_INET6 if ":" in each.address else AF_INET
        packed = inet_pton(family, each.address)
        return len(packed) == len(first) and first <= packed <= last

    @property
    def details(self) -> frozenset[str]:
        """Those that it reads."""
        given = {field for field, value in asdict(self).items() if value}
        return DETAILS & {*given, _SORTED_BY.get(self.sort, self.sort), self.slice and "slices"}

    def select(self, devices: list[ListedDevice]) -> list[ListedDevice]:
        """Those that match, in order. One sort of the whole fleet would hold the loop."""
        id, states = self.device.strip().lower(), self.state.split(",")
        owner, name = likeness(tidy(self.owner)), likeness(tidy(self.name))
        slice = f"{likeness(tidy(self.slice))},"  # A layer's name ends at the first comma.
        tests: list[tuple[str, Callable[[ListedDevice], object]]] = [
            (id, lambda each: each.device.startswith(id)),
            (self.state, lambda each: each.state in states),
            (self.network, lambda each: each.network == self.network),
            (self.version, lambda each: each.version == self.version),
            (self.slice, lambda each: any(f"{held},".startswith(slice) for held in each.slices)),
            (owner, lambda each: owner in likeness(tidy(each.owner))),
            (name, lambda each: name in likeness(tidy(each.name))),
            (self.address, self._is_in_range),
        ]
        for wanted, passes in tests:
            if wanted:
                devices = list(filter(passes, devices))
        # Two sorts by plain keys take a third as long as one by pairs.
        return sorted(sorted(devices, key=attrgetter("device")), key=_ORDERS[self.sort])

    def merge(self, parts: list[list[ListedDevice]]) -> Iterator[ListedDevice]:
        return islice(heapq.merge(*parts, key=self._place), self.limit)

    def _place(self, each: ListedDevice) -> tuple[Any, str]:
        """Ties go by id, so that a list is the same each time."""
        return _ORDERS[self.sort](each), each.device
