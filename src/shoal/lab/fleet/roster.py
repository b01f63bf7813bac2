"""Who is in the fleet. Every process draws the same roster from the scenario."""

from ipaddress import IPv4Address
from typing import NamedTuple

from shoal.lab.scenario import DeviceGroup, Scenario
from shoal.wire.credentials import Credentials

PREFIX_BITS = 22
PREFIX_ADDRESSES = 1 << (32 - PREFIX_BITS)
PREFIXES_PER_NETWORK = 32
# These addresses are only ever written in a forwarding header.
PREFIX_STARTS = range(int(IPv4Address("11.0.0.0")), int(IPv4Address("100.0.0.0")), PREFIX_ADDRESSES)
FIRST_ASN = 64512


class Profile(NamedTuple):
    number: int  # Its place in the roster.
    group: DeviceGroup
    network: str
    address: str
    secret: str
    rtt_s: float

    @property
    def id(self) -> str:
        return Credentials(self.secret).id


def draw_roster(scenario: Scenario) -> list[Profile]:
    """By group, and within a group from the nearest device to the farthest."""
    prefixes = _draw_prefixes(scenario)
    roster: list[Profile] = []
    for group in scenario.devices:
        rng = scenario.stream("roster", group.name)
        names = group.network_names
        networks = [names[member % len(names)] for member in range(group.count)]
        rng.shuffle(networks)
        round_trips_s = sorted(group.rtt_ms.draw(rng) / 1000 for _ in networks)
        for network, rtt_s in zip(networks, round_trips_s, strict=True):
            address = IPv4Address(rng.choice(prefixes[network]) + rng.randrange(PREFIX_ADDRESSES))
            roster.append(Profile(len(roster), group, network, str(address), rng.randbytes(32).hex(), rtt_s))
    return roster


def deal(roster: list[Profile], hand: int, hands: int) -> list[Profile]:
    """One of `hands` parts. Dealing in the roster's order gives each its share of the busiest devices."""
    return roster[hand::hands]


def prefix_table(scenario: Scenario) -> str:
    """The text of the operator's table: a prefix and its network's number on each line."""
    return "".join(
        f"{IPv4Address(start)}/{PREFIX_BITS} {asn}\n"
        for asn, starts in enumerate(_draw_prefixes(scenario).values(), FIRST_ASN)
        for start in starts
    )


def _draw_prefixes(scenario: Scenario) -> dict[str, list[int]]:
    networks = sorted({name for group in scenario.devices for name in group.network_names})
    count = min(PREFIXES_PER_NETWORK * len(networks), len(PREFIX_STARTS))
    starts = scenario.stream("prefixes").sample(PREFIX_STARTS, count)
    return {name: starts[place :: len(networks)] for place, name in enumerate(networks)}
