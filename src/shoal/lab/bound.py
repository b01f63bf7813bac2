"""What a fleet's uplinks could carry at best: the yardstick for every figure of throughput."""

import math
from collections.abc import Sequence

from shoal.lab.scenario import DeviceGroup, ModelShape

# Fixed, so that tighter packing shows as a gain and does not move the yardstick.
VALUE_BYTES = 22 / 8


def bound_tokens_per_s(model: ModelShape, groups: Sequence[DeviceGroup]) -> float:
    """Tokens a second, prompt and reply together, at which every uplink is full and no byte is wasted.

    Each piece needs a proof from any holder. Each row needs a sum from each device that shares it, so
    sums are given to the devices that hold the most of a layer.
    """
    proofs_bytes = model.top_k * 2 * model.full_intermediate * VALUE_BYTES
    offers = sorted(
        (_sums_bytes(model, slices), group.count * group.up_bytes_per_s / model.layers)
        for group in groups
        if (slices := group.budget_gb // (model.full_slice_bytes / 1e9))
    )
    left, rows = sum(uplink for _, uplink in offers), 0.0
    for sums_bytes, uplink in offers:
        taken = min(uplink / sums_bytes, left / (sums_bytes + proofs_bytes))
        rows += taken
        left -= taken * (sums_bytes + proofs_bytes)
    return rows


def _sums_bytes(model: ModelShape, slices_held: float) -> float:
    """Of one row, if devices of this size share its layer."""
    shares = math.ceil(model.experts / model.experts_per_slice / slices_held)
    shares_picked = shares * (1 - (1 - 1 / shares) ** model.top_k)
    return shares_picked * model.full_hidden * VALUE_BYTES
