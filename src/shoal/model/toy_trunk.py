"""A toy's trunk: random weights, with gains that keep its hidden states and its routing lively."""

import math

import numpy as np

from shoal.model.arithmetic import Floats, hadamard, hadamard_block, sigmoid_table
from shoal.model.format import Architecture, Latent, SigmoidRouter
from shoal.model.toy_text import toy_words
from shoal.model.trunk.noise import NOISE_RMS, float_noise, random_linear
from shoal.model.trunk.rope import rope_frequencies, rope_table
from shoal.model.trunk.weights import ABSENT, DraftLayer, Ends, Layer, Linear, build_draft_layer, build_layer

DEEPSEEK_V3 = Architecture(
    layers=58,
    experts=256,
    top_k=8,
    hidden=7168,
    intermediate=2048,
    heads=128,
    kv_heads=1,
    head_dim=64,
    vocab=129_280,
    context=163_840,
    norm_epsilon=1e-6,
    attention_scale=1 / math.sqrt(128 + 64),  # Without YaRN's factor.
    qk_norm=False,
    renormalize_gates=True,
    dense_layers=3,
    dense_intermediate=18_432,
    shared_intermediate=2048,
    latent=Latent(query_rank=1536, rank=512, key_dim=128, value_dim=128),
    sigmoid_router=SigmoidRouter(groups=8, top_groups=4),
)
SWIGLU_RMS = 0.6  # Of silu(g) * u, for standard normal g and u.
ROUTER_GAIN = 0.5  # Low, so that every chosen expert has a gate that matters.

_ATTENTION_GAIN = 1.25
_CHOICE_BIAS_RMS = 0.01
HEAD_GAIN = 1.5
NEVER = -1000  # The bias of tokens that are not words. No temperature up to 2 overcomes it.


def toy_layer(label: str, shape: Architecture, index: int, floor: int) -> Layer:
    return build_layer(_ToyLayer(label, shape, floor), shape, index)


def toy_draft_layer(label: str, shape: Architecture, floor: int) -> DraftLayer:
    """It passes the token's embedding on. Much of a toy's state is that, so some guesses are right."""
    scales = np.full(shape.hidden, 1 / hadamard_block(shape.hidden), np.float32)
    identity = Linear.from_rows(hadamard(np.eye(shape.hidden, dtype=np.float32)).astype(np.int8), scales)
    return build_draft_layer(_ToyLayer(label, shape, floor), shape)._replace(from_token=identity)


def toy_ends(label: str, shape: Architecture) -> Ends:
    head = random_linear(f"{label} head", shape.vocab, shape.hidden, HEAD_GAIN)
    head.bias[len(toy_words()) :] = NEVER
    return Ends(
        embedding=float_noise(f"{label} embedding", shape.vocab, shape.hidden),
        rope=rope_table(shape.context, rope_frequencies(shape.rope_dim, 10_000.0)),
        norm=np.ones(shape.hidden, np.float32),
        head=head,
        sigmoid=sigmoid_table() if shape.uses_sigmoid else ABSENT,
    )


class _ToyLayer:
    def __init__(self, label: str, shape: Architecture, floor: int) -> None:
        self._label = label
        # All layers together add about as much as the embedding holds. Much more, and every token's hidden
        # state would drift to the same direction, and so to the same experts.
        residual = 1 / math.sqrt(shape.depth)
        blocks = hadamard_block(shape.intermediate) * hadamard_block(shape.hidden)
        experts_rms = SWIGLU_RMS * NOISE_RMS * math.sqrt(shape.intermediate * blocks / shape.top_k)
        self._experts_scale = math.ldexp(residual / experts_rms, floor)
        self._gains = {
            "qkv": _ATTENTION_GAIN,
            "queries": _ATTENTION_GAIN,
            "router": ROUTER_GAIN,
            "output": residual,
            "down": residual,
            "from_state": residual / 2,
        }
        if latent := shape.latent:
            self._gains["keys"] = math.sqrt(latent.key_dim / (latent.rank * hadamard_block(latent.rank)))

    def floats(self, name: str, *size: int) -> Floats:
        if name == "choice_bias":
            return float_noise(f"{self._label} {name}", *size) * np.float32(_CHOICE_BIAS_RMS)
        return np.full(size, self._experts_scale if name == "experts_scale" else 1, np.float32)

    def linear(self, name: str, outputs: int, inputs: int) -> Linear:
        return random_linear(f"{self._label} {name}", outputs, inputs, self._gains.get(name, 1.0))
