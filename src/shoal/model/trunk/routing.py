"""The specification of both routers. Each gives the chosen experts and their gates: [rows, top_k]."""

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.primitives import top_k, total
from shoal.model.trunk.softmax import softmax_weights

GATE_ONE = np.float32(2**24)

Picks = tuple[NDArray[np.intp], Floats]


def softmax_picks(scores: Floats, shape: Architecture) -> Picks:
    experts = top_k(scores, shape.top_k)
    chosen = softmax_weights(np.take_along_axis(scores, experts, axis=1))
    counted = chosen if shape.renormalize_gates else softmax_weights(scores)
    return experts, chosen / total(counted)


def sigmoid_picks(sigmoids: Floats, choice_bias: Floats, shape: Architecture) -> Picks:
    """Only the groups whose best two add up highest take part. The bias chooses, and is no part of a gate."""
    assert shape.sigmoid_router is not None
    scores = (sigmoids + choice_bias).reshape(len(sigmoids), shape.sigmoid_router.groups, -1)
    ranked = np.sort(scores, axis=-1)
    open_groups = top_k(ranked[..., -1] + ranked[..., -2], shape.sigmoid_router.top_groups)
    is_closed = np.ones(scores.shape[:2], bool)
    np.put_along_axis(is_closed, open_groups, False, axis=1)
    scores[is_closed] = -np.inf
    experts = top_k(scores.reshape(sigmoids.shape), shape.top_k)
    chosen = np.maximum(np.rint(np.take_along_axis(sigmoids, experts, axis=1) * GATE_ONE), np.float32(1))
    return experts, chosen / (total(chosen) if shape.renormalize_gates else GATE_ONE)
