"""The trunk's known-answer test: a compiler, CPU or BLAS that gives other bits must not serve."""

import hashlib
from collections.abc import Callable

from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import Architecture
from shoal.model.noise import float_noise, random_linear
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.native import NativeTrunk, Sampler
from shoal.model.trunk.spec import NumpyTrunk
from shoal.model.trunk.weights import Ends, Layer, Linear, Weights

_KNOWN_ANSWER = "eed8d27020176832bc3fbccda4a29f61a54be45d9ee3121ddc4498726c8df100"
_SHAPE = Architecture(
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


def check_known_answer(make_trunk: Callable[[Weights], NumpyTrunk | NativeTrunk], sample: Sampler) -> None:
    weights = random_weights("known", _SHAPE)
    trunk, cache = make_trunk(weights), KVCache(_SHAPE, _SHAPE.context)
    hidden, mixed = (
        weights.ends.embedding[: _SHAPE.context],
        float_noise("mixed", _SHAPE.context, _SHAPE.hidden),
    )
    rows = trunk.advance([(cache, hidden, 0, 0, None)]) + trunk.advance(
        [(cache, hidden, 0, 1, mixed.tobytes())]
    )
    (logits,) = trunk.logits([(hidden, mixed[0].tobytes())])
    tokens = bytes(sample(logits, -7, position, 0.1 * position, 0.9) for position in range(20))
    if hashlib.sha256(b"".join([*rows, logits.tobytes(), tokens])).hexdigest() != _KNOWN_ANSWER:
        raise WrongArithmetic("the trunk's arithmetic failed its known-answer test")


def random_weights(label: str, shape: Architecture) -> Weights:
    """Unlike a toy's, its norms, biases and rotations are random too, so a mistake in any of them shows."""

    def linear(name: str, outputs: int, inputs: int) -> Linear:
        return random_linear(name, outputs, inputs, 1.0)._replace(bias=float_noise(f"{name} bias", outputs))

    def layer(name: str) -> Layer:
        return Layer(
            attention_norm=float_noise(f"{name} attention", shape.hidden),
            qkv=linear(f"{name} qkv", (shape.heads + 2 * shape.kv_heads) * shape.head_dim, shape.hidden),
            query_norm=float_noise(f"{name} query", shape.head_dim),
            key_norm=float_noise(f"{name} key", shape.head_dim),
            output=linear(f"{name} output", shape.hidden, shape.heads * shape.head_dim),
            experts_norm=float_noise(f"{name} experts", shape.hidden),
            router=linear(f"{name} router", shape.experts, shape.hidden),
            experts_scale=float_noise(f"{name} scale", shape.hidden),
        )

    ends = Ends(
        embedding=float_noise(f"{label} embedding", shape.vocab, shape.hidden),
        rope=float_noise(f"{label} rope", shape.context, shape.head_dim),
        norm=float_noise(f"{label} norm", shape.hidden),
        head=linear(f"{label} head", shape.vocab, shape.hidden),
    )
    return Weights(shape, [layer(f"{label} {index}") for index in range(shape.layers)], ends)
