"""YaRN, which stretches RoPE's slow turns over a longer context than the model was first trained for."""

import math
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.model.format import Size
from shoal.model.trunk.rope import log


class Yarn(msgspec.Struct, frozen=True):
    """Names and defaults are those of `transformers`."""

    factor: Annotated[float, msgspec.Meta(ge=1)]
    original_max_position_embeddings: Size
    beta_fast: Annotated[float, msgspec.Meta(ge=0)] | None = None
    beta_slow: Annotated[float, msgspec.Meta(ge=0)] | None = None
    truncate: bool = True
    attention_factor: float | None = None
    mscale: float | None = None
    mscale_all_dim: float | None = None

    @property
    def table_factor(self) -> float:
        """Multiplies the cosines and sines."""
        if self.attention_factor is not None:
            return self.attention_factor
        if self.mscale and self.mscale_all_dim:
            return self._gain(self.mscale) / self._gain(self.mscale_all_dim)
        return self._gain(1)

    @property
    def scores_factor(self) -> float:
        return self._gain(self.mscale_all_dim or 0) ** 2

    def stretch(self, frequencies: NDArray[np.float64], theta: float) -> NDArray[np.float64]:
        """Pairs that turn often in the original context stay, slow ones are slowed, and the rest blend."""
        pairs = len(frequencies)

        def pair_that_turns(times: float) -> float:
            return pairs * (log(self.original_max_position_embeddings / (times * math.tau)) / log(theta))

        fast, slow = pair_that_turns(self.beta_fast or 32), pair_that_turns(self.beta_slow or 1)
        if self.truncate:
            fast, slow = math.floor(fast), math.ceil(slow)
        fast, slow = max(fast, 0), min(slow, 2 * pairs - 1)
        slowed = np.clip((np.arange(pairs) - fast) / (slow - fast or 0.001), 0, 1)
        blended: NDArray[np.float64] = frequencies * (1 - slowed + slowed / self.factor)
        return blended

    def _gain(self, weight: float) -> float:
        return 1 + 0.1 * weight * log(self.factor)
