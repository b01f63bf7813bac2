"""How hot a version's slices will be, before it takes requests. Heat is demand over the layer's mean.

A calibration counts picks on a short text, and real chats differ from it. The serving version shows how, and
its correction holds for a new version as far as their calibrations agree. Without a calibration, a version
is expected to be like the serving one. If the serving one's proved worse than none, these chats are unlike
that text. The next is then believed only as far as it agrees with that one, and moves no holder beforehand.
"""

from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import Catalogue, Offering, Slot
from shoal.model.format import SliceInfo
from shoal.wire.cluster_map import layer_of

LEAST_HEAT = 0.1  # A short text misses rare experts.
FAR_HOTTER = 1.5  # Than it is now, and than the mean.
READY_UTILISATION = 0.7  # Leaves room for the expectation's error.
SPARING_UTILISATION = 0.4  # A busier fleet can't afford the moves of an expectation that proves wrong.
HARMLESS_ERROR = 0.2  # In a slice's heat, on average. Calibrations that serve well have about as much.

Heats = NDArray[np.float64]


def revise(catalogue: Catalogue, before: Offering, usual_demand: float) -> None:
    """Sets the heats of a version that begins to serve, and those to come with the wanted one."""
    offering = catalogue.offering
    wanted = offering.wanted
    serving = offering.serving or wanted
    capacity = sum(slot.live_capacity for slot in catalogue.slots if slot.takes_requests)
    has_spares = usual_demand * catalogue.version_slots < SPARING_UTILISATION * capacity
    has_misled = _has_misled(catalogue, before)
    for slot in catalogue.slots:
        slot.coming_heat = 0.0
    for cell in offering.cells:
        if serving != before.serving or cell not in before.cells:
            predecessor = before.serving if cell in before.cells else None
            for digest, heat in _expect(catalogue, serving, predecessor, cell, has_misled).items():
                catalogue.by_key[cell, digest].heat = heat
        if wanted != serving:
            for digest, heat in _expect(catalogue, wanted, serving, cell, has_misled).items():
                if (slot := catalogue.by_key[cell, digest]).filling:
                    slot.heat = heat
                elif (
                    has_spares
                    and not has_misled
                    and heat > FAR_HOTTER * max(slot.heat, 1.0)
                    and not could_carry(slot, heat * usual_demand)
                ):
                    slot.coming_heat = heat


def could_carry(slot: Slot, demand: float) -> bool:
    """If its holders gave it all of their time."""
    capacities = accumulate(device.share * len(device.holdings) for device in slot.live)
    return any(demand <= READY_UTILISATION * capacity for capacity in capacities)


def _has_misled(catalogue: Catalogue, before: Offering) -> bool:
    """Whether the calibration of the version that has served was further from its demand than even heats."""
    version, errors, even_errors = before.serving or "", [], []
    for cell in set(before.cells).intersection(catalogue.offering.cells):
        slices = _slices(catalogue, version, layer_of(cell))
        if slices and (calibrated := _calibrated(catalogue, version, layer_of(cell))) is not None:
            measured = _measured(catalogue, slices, cell)
            errors.append(np.abs(measured - calibrated).mean())
            even_errors.append(np.abs(measured - 1).mean())
    return bool(sum(errors) > max(sum(even_errors), HARMLESS_ERROR * len(errors)))


def _expect(
    catalogue: Catalogue, version: str, predecessor: str | None, cell: int, has_misled: bool
) -> dict[str, float]:
    """By hash."""
    layer = layer_of(cell)
    if not (slices := _slices(catalogue, version, layer)):
        return {}
    heats = _calibrated(catalogue, version, layer)
    before = _slices(catalogue, predecessor or "", layer)
    if predecessor and _experts(before) == _experts(slices):
        measured = _recut(_measured(catalogue, before, cell), before, slices)
        if heats is None:
            heats = measured
        elif (calibrated := _calibrated(catalogue, predecessor, layer)) is not None:
            calibrated = _recut(calibrated, before, slices)
            agreement = _agreement(heats, calibrated)
            heats = heats ** (agreement if has_misled else 1.0) * (measured / calibrated) ** agreement
    heats = np.ones(len(slices)) if heats is None else heats / heats.mean()
    return dict(zip((info.hash for info in slices), heats.tolist(), strict=True))


def _slices(catalogue: Catalogue, version: str, layer: int) -> list[SliceInfo]:
    layers = catalogue.offering.versions.get(version, [])
    return layers[layer] if layer < len(layers) else []


def _experts(slices: list[SliceInfo]) -> int:
    return sum(info.experts for info in slices)


def _measured(catalogue: Catalogue, slices: list[SliceInfo], cell: int) -> Heats:
    return np.array([catalogue.by_key[cell, info.hash].heat for info in slices])


def _calibrated(catalogue: Catalogue, version: str, layer: int) -> Heats | None:
    picks = catalogue.offering.picks.get(version)
    if not picks or not any(picks[layer]):
        return None
    heats: Heats = np.maximum(np.array(picks[layer]) / np.mean(picks[layer]), LEAST_HEAT)
    return heats


def _recut(heats: Heats, before: list[SliceInfo], after: list[SliceInfo]) -> Heats:
    """For slices with other ranges of the same experts."""
    widths = [info.experts for info in before]
    by_expert = np.repeat(np.maximum(heats, LEAST_HEAT) / widths, widths)
    return np.add.reduceat(by_expert, [info.first_expert for info in after])


def _agreement(one: Heats, other: Heats) -> float:
    """The share of the one's variance that the other explains."""
    if not one.std() or not other.std():
        return 0.0
    return max(0.0, float(np.corrcoef(one, other)[0, 1])) ** 2
