"""The trunk's known-answer test: a compiler, CPU or BLAS that gives other bits must not serve."""

import hashlib
from collections.abc import Callable

import msgspec
import numpy as np

from shoal.model.arithmetic import Floats
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import Architecture, Indexer, Latent, SigmoidRouter
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.native import Draw, NativeTrunk
from shoal.model.trunk.noise import float_noise, random_linear
from shoal.model.trunk.spec import NumpyTrunk, as_states
from shoal.model.trunk.weights import Linear, Weights, build_ends, build_layer

_GROUPED = Architecture(
    layers=2,
    experts=20,
    top_k=3,
    hidden=96,
    intermediate=16,
    heads=6,
    kv_heads=2,
    head_dim=32,
    vocab=70,
    context=23,
    norm_epsilon=1e-6,
    attention_scale=0.3,
    qk_norm=True,
    renormalize_gates=False,
)
_LATENT = msgspec.structs.replace(
    _GROUPED,
    kv_heads=1,
    context=70,
    qk_norm=False,
    renormalize_gates=True,
    dense_layers=1,
    dense_intermediate=80,
    shared_intermediate=32,
    latent=Latent(query_rank=48, rank=64, key_dim=16, value_dim=32),
    sigmoid_router=SigmoidRouter(groups=5, top_groups=2),
)
_PARTLY_TURNED = msgspec.structs.replace(_GROUPED, unturned=20, norm_spans_heads=True)
_SPARSE = msgspec.structs.replace(
    _LATENT, indexer=Indexer(heads=3, key_dim=48, positions=48, reusing_layers=(2,))
)
KNOWN_ANSWERS = {
    _GROUPED: "eed8d27020176832bc3fbccda4a29f61a54be45d9ee3121ddc4498726c8df100",
    _LATENT: "6de89abce97d6ebe8446006c94e4ec735ed4608a5098d6d9c30e154234fdce78",
    _PARTLY_TURNED: "84033fce8dfbbed544e985126911751e27ffdbd406e358b822cb9da973535f03",
    _SPARSE: "3565c54232e2e12e38fe89c35cb051f8dcf1b369185c1eb3130f51c05b94e19d",
}


def check_known_answer(make_trunk: Callable[[Weights], NumpyTrunk | NativeTrunk], sample: Draw) -> None:
    for shape, expected in KNOWN_ANSWERS.items():
        if _answer(make_trunk, sample, shape) != expected:
            raise WrongArithmetic("the trunk's arithmetic failed its known-answer test")


def _answer(
    make_trunk: Callable[[Weights], NumpyTrunk | NativeTrunk], sample: Draw, shape: Architecture
) -> str:
    weights = random_weights("known", shape)
    trunk, cache = make_trunk(weights), KVCache(shape, shape.context)
    hidden = as_states(shape, weights.ends.embedding[: shape.context])
    expert_output = float_noise("mixed", shape.context, shape.hidden)
    rows = trunk.advance([(cache, hidden, 0, 0, None)])
    rows += trunk.advance([(cache, hidden, 0, 1, expert_output.tobytes())])
    (logits,) = trunk.logits([(hidden, expert_output[0].tobytes())])
    tokens = bytes(sample(logits, -7, position, 0.1 * position, 0.9) for position in range(20))
    return hashlib.sha256(b"".join([*rows, logits.tobytes(), tokens])).hexdigest()


def random_weights(label: str, shape: Architecture) -> Weights:
    """Unlike a toy's, its norms, biases and tables are random too, so a mistake in any of them shows."""
    layers = [build_layer(Noise(f"{label} {index}"), shape, index) for index in range(shape.depth)]
    return Weights(shape, layers, build_ends(Noise(label), shape))


class Noise:
    def __init__(self, label: str) -> None:
        self._label = label

    def floats(self, name: str, *size: int) -> Floats:
        short = name.removesuffix("_norm").removeprefix("experts_")
        values = float_noise(f"{self._label} {short}", *size)
        return abs(values / np.float32(2)) if name == "sigmoid" else values

    def linear(self, name: str, outputs: int, inputs: int) -> Linear:
        label = f"{self._label} {name}"
        return random_linear(label, outputs, inputs, 1.0)._replace(bias=float_noise(f"{label} bias", outputs))
