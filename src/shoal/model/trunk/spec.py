"""The specification of the forward pass, less the experts. Every other implementation must give these bits.

A layer, for a hidden state h:

    h = h + linear(attention(norm(h)))
    x = norm(h)
    h = h + swiglu(x)                             in a dense layer, or for a shared expert
    h = clip(h + experts(x) * experts_scale)      unless it is dense

Every `linear` takes a rotated input. The experts are remote, so their line begins the next step.
"""

import functools
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats, quant, rot
from shoal.model.format import Architecture
from shoal.model.trunk.attention import Surroundings, grouped_attention, latent_attention
from shoal.model.trunk.indexer import Index
from shoal.model.trunk.kv_cache import Entries, KVCache, index_caches
from shoal.model.trunk.primitives import Projector, clip, norm, sigmoid
from shoal.model.trunk.routing import sigmoid_picks, softmax_picks
from shoal.model.trunk.weights import LatentAttention, Routing, SwiGLU, Weights

Hidden = Floats  # [rows, state_width]. With sparse attention, the chosen positions follow the hidden state.
Step = tuple[KVCache, Hidden, int, int, bytes | None]  # With its first position, layer and `expert_output`.
Last = tuple[Hidden, bytes | None]  # With the last layer's `expert_output`.

# Far above any real hidden state. Whatever the experts' sums hold, every later step then stays finite.
MAX_HIDDEN = 2.0**40


class Kernels(Protocol):
    """An implementation. `Trunk` describes both calls."""

    def advance(self, steps: Sequence[Step]) -> list[bytes]: ...
    def logits(self, lasts: Sequence[Last]) -> Floats: ...


class NumpyTrunk:
    def __init__(self, weights: Weights) -> None:
        self._shape, self._layers, self._ends = weights
        self._routings = [layer.routing for layer in self._layers if layer.routing]
        self._project = Projector()
        self._row = routed_type(self._shape)

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        return [self._advance(*step) for step in steps]

    def logits(self, lasts: Sequence[Last]) -> Floats:
        if not lasts:
            return np.empty((0, self._shape.vocab), np.float32)
        rows = np.concatenate([self._finish(*last) for last in lasts])
        return self._project(self._input(rows[:, : self._shape.hidden], self._ends.norm), self._ends.head)

    def _advance(
        self, cache: KVCache, hidden: Hidden, position: int, layer: int, expert_output: bytes | None
    ) -> bytes:
        shape = self._shape
        check_step(shape, (cache, hidden, position, layer, expert_output))
        if expert_output is not None:
            hidden[:] = add_experts(hidden, expert_output, self._routings[layer - 1])
        hidden, chosen = np.hsplit(hidden, [shape.hidden])
        for index in depths_of(shape, layer):
            weights = self._layers[index]
            hidden += self._attention(cache, hidden, chosen, position, index)
            x = self._input(hidden, weights.experts_norm)
            if weights.swiglu:
                hidden += self._swiglu(x, weights.swiglu)
        return self._route(x, weights.routing) if weights.routing else b""

    def _finish(self, hidden: Hidden, expert_output: bytes | None) -> Hidden:
        if (expert_output is None) != (not self._routings):
            raise BadInput("the logits need `mixed`, unless the model has no experts")
        if expert_output is None:
            return hidden
        rows = len(expert_output) // (hidden.itemsize * self._shape.hidden)
        return add_experts(hidden[-rows:], expert_output, self._routings[-1])

    def _input(self, hidden: Hidden, weight: Floats) -> Floats:
        return rot(norm(hidden, weight, self._shape.norm_epsilon))

    def _attention(self, cache: KVCache, hidden: Floats, chosen: Floats, position: int, index: int) -> Floats:
        end, weights = position + len(hidden), self._layers[index].attention

        def remember(place: int, entries: Entries) -> Entries:
            cache.write(place, position, entries)
            return cache.read(place, end)

        shape, angles, indexing = self._shape, self._ends.rope[position:end, None], None
        if shape.indexer and isinstance(weights, LatentAttention) and weights.indexer:
            place = index_caches(shape)[index]
            indexing = Index(shape.indexer, weights.indexer, functools.partial(remember, place))
        x = self._input(hidden, self._layers[index].attention_norm)
        around = Surroundings(
            shape, self._project, angles, functools.partial(remember, index), chosen, indexing
        )
        if isinstance(weights, LatentAttention):
            attended = latent_attention(x, weights, around)
        else:
            attended = grouped_attention(x, weights, around)
        return self._project(rot(attended), weights.output)

    def _swiglu(self, x: Floats, weights: SwiGLU) -> Floats:
        gate, up = np.split(clip(self._project(x, weights.gate_up), MAX_HIDDEN), 2, axis=1)
        return self._project(rot(gate * sigmoid(gate, self._ends.sigmoid) * up), weights.down)

    def _route(self, x: Floats, weights: Routing) -> bytes:
        scores = self._project(x, weights.router)
        if self._shape.sigmoid_router:
            experts, gates = sigmoid_picks(
                sigmoid(scores, self._ends.sigmoid), weights.choice_bias, self._shape
            )
        else:
            experts, gates = softmax_picks(scores, self._shape)
        values, scales = quant(x, 8)
        rows = np.empty(len(x), self._row)
        rows["scale"], rows["values"], rows["count"] = scales[:, 0], values, self._shape.top_k
        rows["picks"]["expert"], rows["picks"]["gate"] = experts, gates
        return rows.tobytes()


def as_states(shape: Architecture, vectors: Floats) -> Hidden:
    """Of rows that have yet to pass a layer."""
    return np.pad(vectors, ((0, 0), (0, shape.state_width - shape.hidden))) if shape.indexer else vectors


def check_step(shape: Architecture, step: Step) -> None:
    cache, hidden, position, layer, expert_output = step
    if not 0 <= layer < max(shape.layers, 1) or (expert_output is None) != (layer == 0):
        raise BadInput("a step needs a layer of the model, and `mixed` unless that is layer 0")
    if not 0 <= position < position + len(hidden) <= min(cache.capacity, shape.context):
        raise BadInput("a step's rows must fit its cache and the model's context")


def depths_of(shape: Architecture, layer: int) -> range:
    """Which layers a step goes through, counting the dense ones too."""
    depth = shape.dense_layers + layer
    return range(depth if layer else 0, min(depth + 1, shape.depth))


def routed_type(shape: Architecture) -> np.dtype[Any]:
    """A row for the experts."""
    picks = "picks", [("expert", "<u2"), ("gate", "<f4")], (shape.top_k,)
    return np.dtype([("scale", "<f4"), ("values", "i1", (shape.hidden,)), ("count", "<u2"), picks])


def read_expert_output(hidden: Hidden, expert_output: bytes) -> Floats:
    if len(expert_output) != hidden.nbytes:
        raise BadInput("`mixed` must have one float32 for each value of the hidden state")
    return np.frombuffer(expert_output, "<f4").reshape(hidden.shape)


def add_experts(hidden: Hidden, expert_output: bytes, weights: Routing) -> Hidden:
    """`expert_output` may not have been checked yet. A NaN in it becomes MAX_HIDDEN."""
    total = hidden.copy()
    own = total[:, : len(weights.experts_scale)]
    with np.errstate(over="ignore", invalid="ignore"):
        own[:] = clip(own + read_expert_output(own, expert_output) * weights.experts_scale, MAX_HIDDEN)
    return total
