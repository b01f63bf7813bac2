"""The emulated card's arithmetic, which is a hash. This is its specification, and native/card.c its twin.

A row's state is 64 bits. It takes in the token, the position, all of each `expert_output`, and at each layer
the KV of two earlier positions. It chooses the row's KV, its values and picks for the experts, and its
logits, all from tables with a real trunk's distributions.

The share `acceptance` of the logits follow from the token and the position alone. Those are the ones that
the multi-token module guesses. The last logit always has the state, so a reply's digest shows any mistake
in what the state took in. Of the KV, that is only a sample. But an entry's keys follow from its scales, so
the card checks every byte of a page that is copied to it, and a damaged one changes the state.
"""

from collections.abc import Sequence
from functools import partial
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from shoal.lab.folded import compute_sums, read_slice
from shoal.model.arithmetic import Floats, hadamard_block, sigmoid_table
from shoal.model.format import Architecture, Model
from shoal.model.toy_text import toy_words
from shoal.model.toy_trunk import HEAD_GAIN, NEVER, ROUTER_GAIN
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.kv_cache import Entries, KVCache, layer_caches
from shoal.model.trunk.noise import NOISE_RMS, noise
from shoal.model.trunk.primitives import sigmoid
from shoal.model.trunk.routing import sigmoid_picks
from shoal.model.trunk.spec import depths_of, routed_type
from shoal.model.trunk.weights import Weights
from shoal.reference import Reference, run_experts

WINDOWS, PICKS = 1 << 20, 1 << 12  # As in native/card.c.
VALUE_RMS = 33  # Of Gaussian values, where a row's largest is 127.

States = NDArray[np.uint64]


class HashedTrunk:
    def __init__(self, shape: Architecture, biases: Sequence[Floats], acceptance: float) -> None:
        """`biases` are the routers', which make some experts hot. Later layers have none."""
        self.shape, self.key_width = shape, layer_caches(shape)[0].key_width
        self.easy_below = round(acceptance * 2**16)
        values = _gaussian("values", WINDOWS + max(shape.hidden, self.key_width)) * VALUE_RMS
        self.values = np.rint(values).clip(-127, 127).astype(np.int8)
        self.scale = float(np.float32(hadamard_block(shape.hidden) ** 0.5 / VALUE_RMS))
        self.logits = _gaussian("logits", WINDOWS + shape.vocab) * np.float32(HEAD_GAIN)
        self.bias = np.where(np.arange(shape.vocab) < len(toy_words()), 0, NEVER).astype(np.float32)
        self.picks = np.empty((shape.served_layers, PICKS), routed_type(shape)["picks"])
        scores = _gaussian("scores", PICKS, shape.experts) * np.float32(ROUTER_GAIN)
        for layer, picks in enumerate(self.picks):
            biased: Floats = np.roll(scores, layer, axis=1) + (
                biases[layer] if layer < len(biases) else np.float32(0)
            )
            chosen = sigmoid_picks(sigmoid(biased, sigmoid_table()), np.zeros(1, np.float32), shape)
            picks["expert"], picks["gate"] = chosen

    @classmethod
    def of(cls, model: Model, acceptance: float) -> Self:
        shape, layers, _ = Weights.load(model)
        return cls(shape, [each.routing.router.bias for each in layers if each.routing], acceptance)

    def attend(self, cache: KVCache, states: States, first: int, layer: int) -> States:
        at = np.arange(first, first + len(states), dtype=np.uint64)
        for depth in depths_of(self.shape, layer):
            keys = _windows(self.values, _mix(states >> np.uint64(16)), self.key_width)[:, None]
            scales = np.stack([states >> 40, states >> 16 & 0xFFFFFF], axis=1).astype(np.float32)
            cache.write(depth, first, Entries(keys, keys[..., :0], scales[:, None]))
            seen = cache.read(depth, first + len(states))
            for earlier in np.maximum(at, 1) - 1, (states >> 20) % (at + 1):
                high, low = seen.scales[earlier, 0].astype(np.uint64).T
                pair = seen.keys.view("<u2")[earlier, 0, (states >> 32) % (self.key_width // 2)]
                states = _mix(states + (high << 40 | low << 16 | pair))
        return states

    def route(self, states: States, layer: int) -> bytes:
        rows = np.empty(len(states), routed_type(self.shape))
        rows["scale"], rows["count"] = self.scale, self.shape.top_k
        rows["values"] = _windows(self.values, states, self.shape.hidden)
        rows["picks"] = self.picks[layer, (states >> 32) % PICKS]
        return rows.tobytes()

    def score(self, states: States, first_states: States) -> Floats:
        keys = np.where(states >> 48 < self.easy_below, first_states, states)
        logits: Floats = _windows(self.logits, keys, self.shape.vocab) + self.bias
        logits[:, -1] = NEVER - (states >> 20 & 0x7FFFFF).astype(np.float32)
        return logits


def embed(tokens: Sequence[int], first: int) -> States:
    return _mix(np.array([token << 32 | at for at, token in enumerate(tokens, first)], np.uint64))


def add_experts(states: States, expert_output: bytes) -> States:
    """Each word has its own odd factor, so their order counts too."""
    words: States = np.frombuffer(expert_output, np.uint64).reshape(len(states), -1)
    sums: States = words.dot(np.arange(1, 2 * words.shape[1], 2, dtype=np.uint64))
    return _mix(states + sums)


class HashedReference(Reference):
    def __init__(self, model: Model, acceptance: float) -> None:
        super().__init__(model, fastest_kernels, compute_sums, read_slice)
        self._hashed = HashedTrunk.of(model, acceptance)

    def _extend(self, tokens: Sequence[int], first: int) -> Floats:
        position, run = len(self._tokens), partial(run_experts, top_k=self._shape.top_k, compute=compute_sums)
        states = first_states = embed(tokens, position)
        for layer, slices in enumerate(self._slices):
            states = self._hashed.attend(self._cache, states, position, layer)
            states = add_experts(states, run(slices, self._floors[layer], self._hashed.route(states, layer)))
        self._tokens += tokens
        return self._hashed.score(states[first:], first_states[first:])


def _gaussian(label: str, *size: int) -> Floats:
    """A sum of so many uniform draws is nearly normal."""
    sums: NDArray[np.int32] = noise(f"card {label}", 16, *size).sum(axis=0, dtype=np.int32)
    return sums.astype(np.float32) / np.float32(4 * NOISE_RMS)


def _windows(table: NDArray[Any], states: States, width: int) -> NDArray[Any]:
    windows: NDArray[Any] = np.lib.stride_tricks.sliding_window_view(table, width)[states % WINDOWS]
    return windows


def _mix(bits: States) -> States:
    """SplitMix64's output function."""
    bits = bits + np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> 27) * np.uint64(0x94D049BB133111EB)
    bits ^= bits >> 31
    return bits
