"""RoPE's tables. A model ships its table as data, since `cos` and `sin` are not exact."""

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats


def rope_frequencies(head_dim: int, theta: float) -> NDArray[np.float64]:
    return theta ** (-np.arange(0, head_dim, 2) / head_dim)


def rope_table(context: int, frequencies: NDArray[np.float64], factor: float = 1.0) -> Floats:
    angles = np.outer(np.arange(context), frequencies)
    table: Floats = (np.hstack([np.cos(angles), np.sin(angles)]) * factor).astype(np.float32)
    return table
