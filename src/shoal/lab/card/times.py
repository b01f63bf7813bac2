"""What a batch is charged. A scenario ASSUMES every rate, and nothing overlaps: no copy hides behind work."""

from typing import NamedTuple

import numpy as np

from shoal.lab.scenario import Card
from shoal.model.format import Architecture
from shoal.model.trunk.arena import DRAFT_HEAD, HEAD, ORDER, STAGES_AT_END
from shoal.model.trunk.kv_cache import PAGE_TOKENS, kv_bytes_per_token
from shoal.model.trunk.spec import routed_type

# In layers with experts, by their weights in DeepSeek-V3.
DENSE_LAYERS, MODULE_LAYERS, LAYER_VOCAB = 2.5, 1.44, 32_500


class Charge(NamedTuple):
    whole_s: float
    rows_s: float  # The part that larger batches would not save.


class Times:
    def __init__(self, shape: Architecture, card: Card) -> None:
        # These are by stage. As indexes, the negative ones come last.
        layers = np.array([1.0] * shape.layers + [MODULE_LAYERS] * STAGES_AT_END)
        attentions, heads = np.ones(len(layers)), [HEAD, DRAFT_HEAD]
        layers[0], attentions[0] = 1 + DENSE_LAYERS * shape.dense_layers, 1 + shape.dense_layers
        layers[heads], attentions[heads] = shape.vocab / LAYER_VOCAB, 0
        kv_bytes = kv_bytes_per_token(shape)
        out_bytes = routed_type(shape).itemsize + attentions * kv_bytes / shape.cached_layers
        out_bytes[heads] = 4 * shape.vocab
        us, byte_s = card.slowdown * 1e-6, card.slowdown * 8e-9 / card.bus_gbit
        self._batch_s, self._page_s = card.batch_us * us, PAGE_TOKENS * kv_bytes * byte_s
        self._stage_s = (layers * card.layer_us * us).tolist()
        self._row_s: list[float] = (
            layers * card.row_us * us + (4 * shape.hidden + out_bytes) * byte_s
        ).tolist()
        self._position_s: list[float] = (attentions * card.position_ns * us / 1000).tolist()

    def charge(self, orders: bytes, uploads: int = 0) -> Charge:
        rows_s, stages = uploads * self._page_s, set()
        for _, stage, _, _, rows, position, _, _ in ORDER.iter_unpack(orders):
            rows_s += rows * (self._row_s[stage] + self._position_s[stage] * (position + rows / 2))
            stages.add(stage)
        return Charge(self._batch_s + sum(map(self._stage_s.__getitem__, stages)) + rows_s, rows_s)
