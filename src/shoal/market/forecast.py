"""What a rollout will take, from figures that any operator can read in the cluster's status.

It follows `rollouts`: the largest devices take one new slice each, until those could carry the load.
"""

import math
from typing import NamedTuple

import msgspec

from shoal.market.book import rollout_holders
from shoal.market.rollouts import needed_capacity
from shoal.market.rules import Rules


class Cohort(msgspec.Struct):
    """Devices with about the same budget. Each field is a total."""

    devices: int = 0
    budget_bytes: int = 0
    pieces_per_s: float = 0.0
    links: int = 0  # Those whose downlink has been measured,
    link_bytes_per_s: float = 0.0  # and those downlinks.


class Forecast(NamedTuple):
    serving_bytes: int  # What the origins send before the version serves,
    serving_s: float  # and how long that takes.
    final_bytes: int  # What they will have sent once every budget is full again.


def forecast(
    changed: list[int], slots: int, cohorts: list[Cohort], load_pieces_per_s: float, origin_bytes_per_s: float
) -> Forecast | None:
    """`changed` has the sizes of the version's new slots, of `slots` in all. None if they don't fit."""
    if not changed:
        return Forecast(0, 0.0, 0)
    size_bytes, share = sum(changed) / len(changed), len(changed) / slots
    rooms = [(min(each.budget_bytes // each.devices // max(changed), slots), each) for each in cohorts]
    rooms = sorted((entry for entry in rooms if entry[0]), key=lambda entry: -entry[0])
    copies = sum(room * each.devices for room, each in rooms)
    if copies < len(changed):
        return None
    available = share * sum(min(room, 2) * each.pieces_per_s for room, each in rooms)
    urgent = load_pieces_per_s / Rules().urgent_utilisation  # Beyond that, no device gives up a slice.
    lacking = min(needed_capacity(share * load_pieces_per_s, available), urgent)
    downloads, last_s = 0.0, 0.0
    for _, each in rooms:
        last_s = size_bytes * each.links / each.link_bytes_per_s if each.links else last_s
        taken = min(1.0, lacking / each.pieces_per_s) if each.pieces_per_s > 0 else 0.0
        downloads += taken * each.devices
        lacking -= each.pieces_per_s
        if lacking <= 0:
            break
    downloads = max(math.ceil(downloads), len(changed) * rollout_holders(copies / (slots + len(changed))))
    by_origin_s = downloads * size_bytes / (Rules.urgent_share * origin_bytes_per_s)
    by_links_s = last_s * math.ceil(downloads / sum(each.devices for _, each in rooms))
    return Forecast(
        round(downloads * size_bytes),
        max(by_origin_s, by_links_s),
        round(max(downloads, share * copies) * size_bytes),
    )
