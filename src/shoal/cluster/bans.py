"""Whom the operator has banned, and which names are blanked. Each steward tells its roles."""

import re
from collections.abc import Collection
from functools import cached_property
from ipaddress import ip_network
from typing import Annotated, Literal, Self, get_args

import msgspec
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.ledger.labels import likeness, tidy
from shoal.store.base import Store
from shoal.system.addresses import UNKNOWN, Address, Ambiguous
from shoal.wire.messages import ID_CHARS, MAX_NAME_CHARS

KEY = "cluster/bans"
MAX_ENTRIES = 10_000  # Of each kind. Every steward reads them all, twice a second.

ListName = Literal["devices", "networks", "blanked"]
Subject = Annotated[str, msgspec.Meta(max_length=4 * MAX_NAME_CHARS)]


class Bans(msgspec.Struct, frozen=True, dict=True):
    devices: frozenset[str] = frozenset()
    networks: frozenset[str] = frozenset()
    blanked: frozenset[str] = frozenset()  # Devices, whatever they call themselves, and names.
    # No bans: the attestations that replaced banned ones, each with a stamp that orders those of one id.
    rebound: dict[str, int] = {}
    stamps: dict[str, int] = {}  # Of each entry's last ban or lift: see `shoal.cluster.endings`.

    @classmethod
    def of(cls, entries: Collection[tuple[ListName, str]], rebound: dict[str, int]) -> Self:
        devices, networks, blanked = (
            frozenset(entry for on, entry in entries if on == name) for name in get_args(ListName)
        )
        return cls(devices, networks, blanked, rebound)

    def entries(self) -> list[tuple[ListName, str]]:
        return [(on, entry) for on in get_args(ListName) for entry in getattr(self, on)]

    def __or__(self, other: Self) -> Self:
        """Every ban of either, but for the attestation that was rebound last for each id."""
        rebinds = sorted(
            (at, attestation) for each in (self, other) for attestation, at in each.rebound.items()
        )
        rebound = dict(
            {attestation.partition("/")[0]: (attestation, at) for at, attestation in rebinds}.values()
        )
        devices = self.devices.union(other.devices, self.rebound, other.rebound).difference(rebound)
        return type(self)(devices, self.networks | other.networks, self.blanked | other.blanked, rebound)

    def has_address(self, address: Address) -> bool:
        if address == UNKNOWN:  # It may be any of them.
            return bool(self.networks)
        if isinstance(address, Ambiguous) and self.has_address(address.without_port):
            return True
        return any(int(address) >> shift in starts for shift, starts in self._starts[address.version].items())

    def shown(self, device: str, label: str) -> str:
        is_blank = self.blanked and (device in self.blanked or likeness(label) in self.blanked)
        return "" if is_blank else label

    def with_ban(self, subject: str, holds: bool) -> Self:
        if is_id(subject := subject.strip().lower()):
            return self._with("devices", subject, holds)
        try:
            return self._with("networks", str(ip_network(subject, strict=False)), holds)
        except ValueError:
            raise BadInput(f"{subject!r} is no device's id, address or range like 192.0.2.0/24") from None

    def with_blank(self, subject: str, holds: bool) -> Self:
        if not (subject := likeness(tidy(subject))):
            raise BadInput("give a device's id, a name or an owner")
        return self._with("blanked", subject, holds)

    def _with(self, kind: str, entry: str, holds: bool) -> Self:
        entries: frozenset[str] = getattr(self, kind)
        if not holds and entry not in entries:
            raise BadInput(f"{entry!r} is not on the list: see `shoal ban list`")
        if holds and len(entries | {entry}) > MAX_ENTRIES:
            raise BadInput(f"the list is full, at {MAX_ENTRIES}: lift some, or ban a range")
        return replace(self, **{kind: entries | {entry} if holds else entries - {entry}})

    @cached_property
    def _starts(self) -> dict[int, dict[int, set[int]]]:
        """By IP version, and by the count of bits that a range leaves free."""
        starts: dict[int, dict[int, set[int]]] = {4: {}, 6: {}}
        for network in map(ip_network, self.networks):
            shift, start = network.max_prefixlen - network.prefixlen, network.network_address
            start = getattr(start, "ipv4_mapped", None) or start  # As dual-stack tools write IPv4 peers.
            starts[start.version].setdefault(shift, set()).add(int(start) >> shift)
        return starts


def read_bans(value: bytes) -> Bans:
    return msgspec.json.decode(value or b"{}", type=Bans)


async def read(store: Store) -> Bans:
    record = await store.get(KEY)
    return read_bans(record.value if record else b"")


def is_id(text: str) -> bool:
    return bool(re.fullmatch(f"[0-9a-f]{{{ID_CHARS}}}", text))
