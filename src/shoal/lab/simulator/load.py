"""What the chats' demand does to the holders. Arrays are by slice, in the version's order."""

from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray

from shoal.lab.simulator.fleet import SimulatedFleet
from shoal.lab.simulator.versions import SimulatedVersion

BALANCING_STEPS = 12
FULLEST = 0.97  # Chats slow down until the busiest slice is this full.


def utilisation(fleet: SimulatedFleet, version: SimulatedVersion, tokens_per_s: float) -> NDArray[np.float64]:
    """As under a dispatcher, each device gives most of its time to the busiest of its slices."""
    places = {digest: place for place, digest in enumerate(version.picks)}
    serving = [device for device in fleet.devices if device.proven and not device.too_slow]
    pairs = [(n, places[d]) for n, device in enumerate(serving) for d in device.proven if d in places]
    owners, slices = np.array(pairs, dtype=np.intp).reshape(-1, 2).T
    speeds = np.array([device.pieces_per_s for device in serving])[owners]
    demand = tokens_per_s * np.array(list(version.picks.values()))
    shares, used = np.ones(len(pairs)), demand
    for _ in range(BALANCING_STEPS):
        shares /= np.bincount(owners, shares)[owners]
        used = demand / np.maximum(1e-9, np.bincount(slices, shares * speeds, len(demand)))
        shares *= used[slices]
    return np.asarray(used)


def throttled(used: NDArray[np.float64]) -> tuple[float, NDArray[np.float64]]:
    """The share of their demand that the chats get, and each slice's wait in round trips."""
    share = min(1.0, FULLEST / float(used.max()))
    return share, share * used / (1 - share * used)


def unserved(fleet: SimulatedFleet, version: SimulatedVersion, tokens_per_s: float) -> float:
    """Pieces a second that their holders cannot carry.

    A device splits its capacity evenly between its slices of this version, unless it holds a whole layer:
    then it helps wherever that layer needs it.
    """
    capacity: dict[str, float] = defaultdict(float)
    pools: Counter[int] = Counter()
    layer_of = {info.hash: info.layer for info in version.slices}
    for device in fleet.devices:
        held = [digest for digest in device.proven if digest in layer_of]
        layer = layer_of[held[0]] if held else 0
        if len(held) >= len(version.layers[layer]) and all(
            info.hash in device.proven for info in version.layers[layer]
        ):
            pools[layer] += round(device.pieces_per_s)
        else:
            for digest in held:
                capacity[digest] += device.pieces_per_s / len(held)
    overflows = (
        sum(max(0.0, tokens_per_s * version.picks[info.hash] - capacity[info.hash]) for info in slices)
        for slices in version.layers
    )
    return sum(max(0.0, overflow - pools[layer]) for layer, overflow in enumerate(overflows))
