"""Fits one copy of each of some slots into some devices.

The largest slices go first, each where room is tightest, or else each where it is widest. With slices of
several sizes, that can miss a way to fill a fleet to the brim, which `exact_fit.py` then looks for.
"""

from bisect import bisect_left, insort
from collections import Counter, defaultdict

from shoal.market.catalogue import Slot
from shoal.market.devices import LIVE, Device
from shoal.market.exact_fit import fit_exactly

Plan = dict[Device, list[Slot]]


def around_holders(slots: list[Slot], devices: list[Device]) -> Plan | None:
    """Each slot stays with one of its holders, and only the others are placed. None if they don't fit."""
    plan: Plan = {device: [] for device in devices}
    unplaced = _leave_with_holders(plan, slots)
    rooms = {device: device.budget_bytes - _bytes(kept) for device, kept in plan.items()}
    return _deal(plan, unplaced, _share(unplaced, rooms))


def afresh(slots: list[Slot], devices: list[Device]) -> Plan | None:
    """As if nobody held anything. But a device that is to have a slice of some size keeps the one it has."""
    shares = _share(slots, {device: device.budget_bytes for device in devices})
    if shares is None:
        return None
    plan: Plan = {device: [] for device in devices}
    return _deal(plan, _leave_with_holders(plan, slots, shares), shares)


def _leave_with_holders(
    plan: Plan, slots: list[Slot], shares: dict[Device, Counter[int]] | None = None
) -> list[Slot]:
    """Returns the slots that are left over. A slice in another cell will do, since it needs no download."""
    unplaced = {slot.info.hash: slot for slot in slots}
    # Those that hold the most go first, so that the others keep their room in one piece.
    devices = sorted(plan, key=lambda device: -sum(digest in unplaced for digest in device.holdings))
    for exactly, live in (True, True), (True, False), (False, False):
        for device in devices:
            for digest, holding in device.holdings.items():
                slot, size = unplaced.get(digest), holding.slot.info.size_bytes
                if not slot or (exactly and holding.slot is not slot):
                    continue
                if (holding.standing is LIVE or not live) and (shares is None or shares[device][size]):
                    plan[device].append(unplaced.pop(digest))
                    if shares is not None:
                        shares[device][size] -= 1
    return list(unplaced.values())


def _share(slots: list[Slot], rooms: dict[Device, int]) -> dict[Device, Counter[int]] | None:
    """How many slices of each size each device takes. None if they don't fit."""
    devices, sizes = list(rooms), sorted((slot.info.size_bytes for slot in slots), reverse=True)
    for tightest in True, False:
        shares: dict[Device, Counter[int]] = defaultdict(Counter)
        left = sorted((room, at) for at, room in enumerate(rooms.values()))
        for size in sizes:
            if not left or left[-1][0] < size:
                break
            room, at = left.pop(bisect_left(left, (size, 0)) if tightest else -1)
            insort(left, (room - size, at))
            shares[devices[at]][size] += 1
        else:
            return shares
    counts = fit_exactly(tuple(Counter(sizes).most_common()), tuple(rooms.values()))
    if counts is None:
        return None
    return {device: Counter(its) for device, its in zip(devices, counts, strict=True)}


def _deal(plan: Plan, slots: list[Slot], shares: dict[Device, Counter[int]] | None) -> Plan | None:
    if shares is None:
        return None
    by_size = defaultdict(list)
    for slot in slots:
        by_size[slot.info.size_bytes].append(slot)
    for device, counts in shares.items():
        plan[device] += [by_size[size].pop() for size in counts.elements()]
    return plan


def _bytes(slots: list[Slot]) -> int:
    return sum(slot.info.size_bytes for slot in slots)
