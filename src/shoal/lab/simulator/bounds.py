"""What no placement could beat. Times count from the event."""

from collections import Counter, defaultdict

from shoal.lab.simulator.devices import BYTES_PER_MBIT, SimulatedDevice, is_stranger
from shoal.lab.simulator.fleet import Fleet
from shoal.lab.simulator.versions import Version


def download_s(fleet: Fleet, speedup: float, slices: float) -> float:
    """Until that many slices can have reached devices: by the origin, and by the fastest link."""
    if not slices:
        return 0.0
    size_bytes = max(fleet.sizes.values())
    links_mbit = [device.group.down_mbit for device in fleet.devices if not is_stranger(device.group)]
    link_bytes_per_s = max(links_mbit, default=1.0) * BYTES_PER_MBIT * speedup
    return max(slices * size_bytes / fleet.origin.bytes_per_s, size_bytes / link_bytes_per_s)


def without_room(fleet: Fleet, version: Version, lost: list[SimulatedDevice]) -> int:
    """How many slices the other devices have no room for."""
    size_bytes, gone = max(info.size_bytes for info in version.slices), set(lost)
    room = sum(device.budget_bytes // size_bytes for device in fleet.devices if device not in gone)
    return max(0, len(version.picks) - room)


def without_copy(fleet: Fleet, version: Version, wiped: list[SimulatedDevice]) -> int:
    """How many slices only the wiped devices have. Nobody knows beforehand who will be wiped."""
    gone = set(wiped)
    kept = {digest for device in fleet.devices if device not in gone for digest in device.cached}
    return len(version.picks.keys() - kept)


def unserved(fleet: Fleet, version: Version, tokens_per_s: float) -> float:
    """Pieces a second that their holders cannot carry.

    A device splits its capacity evenly between its slices, unless it holds a whole layer: then it
    helps wherever that layer needs it.
    """
    capacity: dict[str, float] = defaultdict(float)
    pools: Counter[int] = Counter()
    layer_of = {info.hash: info.layer for info in version.slices}
    for device in fleet.devices:
        layer = layer_of.get(device.proven[0], 0) if device.proven else 0
        if len(device.proven) >= len(version.layers[layer]) and all(
            info.hash in device.proven for info in version.layers[layer]
        ):
            pools[layer] += round(device.pieces_per_s)
        else:
            for digest in device.proven:
                capacity[digest] += device.pieces_per_s / len(device.proven)
    overflows = (
        sum(max(0.0, tokens_per_s * version.picks[info.hash] - capacity[info.hash]) for info in slices)
        for slices in version.layers
    )
    return sum(max(0.0, overflow - pools[layer]) for layer, overflow in enumerate(overflows))
