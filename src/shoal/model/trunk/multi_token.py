"""DeepSeek-V3's multi-token module, less its experts. It guesses the token after the next.

For the model's last state s at a position, which is what its head takes, and the token t that follows there:

    h = linear(norm(embedding(t))) + linear(norm(s))
    s = norm(layer(h))

The model's own head turns the new s into logits, and with the guessed token it goes in again for a further
guess. The layer is the model's next in all else, so its keys and values lie in the same pages.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shoal.model.arithmetic import Floats
from shoal.model.trunk import primitives
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.layerwise import single_layer
from shoal.model.trunk.spec import Hidden, Kernels, add_experts, as_states
from shoal.model.trunk.weights import DraftLayer, Linear, Weights

Opener = Callable[[Weights], Kernels]


class DraftStep(NamedTuple):
    cache: KVCache
    position: int  # Of its first row.
    hidden: Hidden  # With `expert_output`, as the last layer has left them.
    expert_output: bytes
    tokens: Sequence[int]  # The one that follows each row.


class Joiner:
    """Makes the layer's input. A norm and a projection are what a head is, so each term runs as one."""

    def __init__(self, weights: Weights, module: DraftLayer, kernels: Opener) -> None:
        shape = replace(weights.architecture, vocab=weights.architecture.hidden)

        def as_head(norm: Floats, linear: Linear) -> Kernels:
            return kernels(single_layer(shape, module.layer, weights.ends._replace(norm=norm, head=linear)))

        self._embedding, self._shape = weights.ends.embedding, shape
        self._of_token = as_head(module.token_norm, module.from_token).logits
        self._of_state = as_head(module.state_norm, module.from_state).logits

    def __call__(self, hidden: Hidden, weight: Floats, tokens: Sequence[int]) -> Hidden:
        """`hidden` is a last layer's output, and a norm with `weight` makes states of it."""
        shape = self._shape
        states = primitives.norm(hidden[:, : shape.hidden], weight, shape.norm_epsilon)
        embedded, nothing = self._embedding.take(tokens, axis=0), bytes(states.nbytes)
        of_token = self._of_token([(as_states(shape, embedded), nothing)])
        return as_states(shape, of_token + self._of_state([(as_states(shape, states), nothing)]))


class MultiToken:
    def __init__(self, weights: Weights, module: DraftLayer, kernels: Opener) -> None:
        shape = weights.architecture
        deeper = Weights(
            replace(shape, layers=shape.served_layers, draft_layers=0),
            [*weights.layers, module.layer],
            weights.ends._replace(norm=module.head_norm),
        )
        self._weights, self._deeper, self._kernels = weights, deeper, kernels(deeper)
        self._join = Joiner(weights, module, kernels)
        self.logits = self._kernels.logits

    def follow_model(self, steps: Sequence[DraftStep]) -> list[tuple[Hidden, bytes]]:
        """Takes the model's rows up to the module's experts. Returns each step's state, and rows for them."""
        return self._advance(steps, self._weights)

    def follow_itself(self, steps: Sequence[DraftStep]) -> list[tuple[Hidden, bytes]]:
        """The same for its own rows, each with the token that was guessed from it."""
        return self._advance(steps, self._deeper)

    def _advance(self, steps: Sequence[DraftStep], before: Weights) -> list[tuple[Hidden, bytes]]:
        if not steps:
            return []
        routing = before.layers[-1].routing
        assert routing is not None
        hidden = np.concatenate([step.hidden for step in steps])
        hidden = add_experts(hidden, b"".join([step.expert_output for step in steps]), routing)
        hidden = self._join(hidden, before.ends.norm, [token for step in steps for token in step.tokens])
        parts = np.split(hidden, np.cumsum([len(step.tokens) for step in steps[:-1]]))
        layer = self._weights.architecture.layers
        pairs = zip(steps, parts, strict=True)
        rows = self._kernels.advance(
            [(step.cache, part, step.position, layer, bytes(len(step.expert_output))) for step, part in pairs]
        )
        return list(zip(parts, rows, strict=True))
