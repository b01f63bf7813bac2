"""One layer of a trunk as a model of its own, for those who can hold only one at a time."""

from msgspec.structs import replace

from shoal.model.format import Architecture
from shoal.model.trunk.weights import Ends, LatentAttention, Layer, Weights


def single_layer(shape: Architecture, layer: Layer, ends: Ends) -> Weights:
    shape = replace(shape, draft_layers=0)
    if shape.indexer and isinstance(layer.attention, LatentAttention):
        reusing = () if layer.attention.indexer else (0,)
        shape = replace(shape, indexer=replace(shape.indexer, reusing_layers=reusing))
    if layer.routing:
        alone = replace(shape, dense_layers=0, layers=1)
    else:
        alone = replace(
            shape, dense_layers=1, layers=0, experts=0, top_k=0, intermediate=0, sigmoid_router=None
        )
    return Weights(alone, [layer], ends)
