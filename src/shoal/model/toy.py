"""Toy models: any shape, with random weights that follow from a seed, the same on every machine."""

import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, get_args

import msgspec
import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard_block
from shoal.model.format import (
    ARITHMETIC_LEVEL,
    Architecture,
    FileInfo,
    FolderWriter,
    Indexer,
    Latent,
    Manifest,
    Model,
    SigmoidRouter,
    SliceInfo,
)
from shoal.model.toy_slices import ToySlice
from shoal.model.toy_text import CHAT, toy_tokenizer, toy_vocabulary, toy_words
from shoal.model.toy_trunk import DEEPSEEK_V3, ROUTER_GAIN, SWIGLU_RMS, toy_draft_layer, toy_ends, toy_layer
from shoal.model.trunk.noise import NOISE_RMS, noise, shuffled
from shoal.model.trunk.weights import Layer, Weights, encode_weights
from shoal.system.cores import usable_cores

__all__ = ["make_seeded", "make_toy", "toy_words", "vary_toy"]

MAX_EXPERT_BYTES = 16 * 2**30

ToyArchitecture = Literal["plain", "deepseek_v3", "deepseek_v3_cache", "deepseek_v3_trunk", "glm_moe_dsa"]

_HEAD_DIM = 16
_SKEW_SAMPLES = 4096
_MOST_THREADS = 16  # Each holds a layer a few times over.


class _Skew(msgspec.Struct, frozen=True):
    hot_experts: float
    hot_share: float
    hot_layout: str

    def __post_init__(self) -> None:
        _check_share("hot_experts", self.hot_experts)
        _check_share("hot_share", self.hot_share)
        if self.hot_layout not in ("scattered", "adjacent"):
            raise BadInput(f"hot_layout must be 'scattered' or 'adjacent', not {self.hot_layout!r}")


def make_toy(
    out: Path | str,
    *,
    seed: int = 0,
    layers: int = 4,
    experts: int = 64,
    top_k: int = 4,
    experts_per_slice: int = 16,
    hidden: int = 64,
    intermediate: int = 32,
    hot_experts: float = 0.05,
    hot_share: float = 0.4,
    hot_layout: Literal["scattered", "adjacent"] = "scattered",
    context: int = 8192,
    architecture: ToyArchitecture = "plain",
    with_slices: bool = True,
    arithmetic: int = 1,  # So that a seed gives the version that it always gave.
    multi_token: bool = False,
    encode_slice: Callable[[int, Architecture, int, int, int, int], bytes] | None = None,
) -> Model:
    """Each router sends `hot_share` of its picks to `hot_experts` of the layer, or all they can take.

    Without slices, only their hashes are kept, and `ToySlice` generates them where they are needed.
    `encode_slice` makes other files in their place, from the seed and the rest of that class's arguments.
    """
    shape = _architecture(layers, experts, top_k, hidden, intermediate, context)
    if architecture == "deepseek_v3":
        shape = _like_deepseek(shape)
    elif architecture == "deepseek_v3_cache":
        shape = _with_deepseeks_cache(shape)
    elif architecture == "deepseek_v3_trunk":
        shape = _with_deepseeks_trunk(shape)
    elif architecture == "glm_moe_dsa":
        shape = _with_indexer(_like_deepseek(shape))
    elif architecture != "plain":
        raise BadInput(f"architecture must be one of {get_args(ToyArchitecture)}, not {architecture!r}")
    shape = msgspec.structs.replace(shape, draft_layers=int(multi_token))
    skew = _Skew(float(hot_experts), float(hot_share), hot_layout)
    if experts_per_slice < 1:
        raise BadInput(f"experts_per_slice must be at least 1, not {experts_per_slice}")
    if with_slices and not encode_slice and 3 * layers * experts * hidden * intermediate > MAX_EXPERT_BYTES:
        raise BadInput(f"a toy's experts may take at most {MAX_EXPERT_BYTES // 2**30} GiB")
    writer = FolderWriter(out)
    ranges = [
        (first, min(experts_per_slice, experts - first)) for first in range(0, experts, experts_per_slice)
    ]
    floor = _floor(shape)

    def make_layer(index: int) -> Layer:
        return toy_layer(f"{seed} layer {index}", shape, index, floor)

    def make_slice(layer: int, span: tuple[int, int]) -> SliceInfo:
        if encode_slice:
            return writer.add_slice(encode_slice(seed, shape, arithmetic, layer, *span), layer, *span)
        made = ToySlice(str(seed), shape, arithmetic, layer, *span)
        return _add_slice(writer, made) if with_slices else made.info()

    with ThreadPoolExecutor(1 if with_slices else usable_cores()) as threads:
        served = range(shape.served_layers)
        slices = [list(threads.map(make_slice, [layer] * len(ranges), ranges)) for layer in served]
    modules = [toy_draft_layer(f"{seed} module", shape, floor)] if multi_token else []
    return writer.finish(
        Manifest(
            name="shoal-toy",
            arithmetic=arithmetic,
            architecture=shape,
            slices=slices,
            floors=[floor] * len(served),
            draft_layers=[writer.add(encode_weights(module)) for module in modules],
            layers=_add_layers(writer, str(seed), shape, make_layer, skew),
            ends=writer.add(encode_weights(toy_ends(str(seed), shape))),
            tokenizer=writer.add(toy_tokenizer()),
            chat=CHAT,
            stop_tokens=[],
            default_max_tokens=48,
            made_from={"seed": seed, **msgspec.structs.asdict(skew)},
        ),
        with_slices=with_slices,
    )


def make_seeded(
    out: Path | str, *, seed: int = 0, layers: int = DEEPSEEK_V3.layers, experts: int = DEEPSEEK_V3.experts
) -> Model:
    """DeepSeek-V3's shape at its true size. The folder has all but the slices."""
    return make_toy(
        out,
        seed=seed,
        layers=layers,
        experts=experts,
        top_k=DEEPSEEK_V3.top_k,
        hidden=DEEPSEEK_V3.hidden,
        intermediate=DEEPSEEK_V3.intermediate,
        architecture="deepseek_v3_trunk",
        with_slices=False,
        arithmetic=ARITHMETIC_LEVEL,
    )


def vary_toy(base: Model, out: Path | str, *, seed: int, changed: float = 1.0) -> Model:
    """A new version, in which the share `changed` of the slices is new, and other experts are hot."""
    _check_share("changed", changed)
    if "hot_share" not in base.manifest.made_from:
        raise BadInput(f"{base.manifest.name} is not a toy model")
    old, label = base.manifest, f"{base.version} {seed}"
    shape, skew = old.architecture, msgspec.convert(old.made_from, _Skew)
    writer = FolderWriter(out)
    flat = [info for layer in old.slices for info in layer]
    count = max(round(changed * len(flat)), changed > 0)
    renewed = {flat[index] for index in shuffled(f"{label} changed", len(flat))[:count]}
    for kept in (old.ends, old.tokenizer, *old.draft_layers):
        writer.add(base.read(kept.hash))
    for info in set(flat) - renewed:
        writer.add(base.read(info.hash))
    replacements = {
        info: _add_slice(
            writer, ToySlice(label, shape, old.arithmetic, info.layer, info.first_expert, info.experts)
        )
        for info in renewed
    }
    return writer.finish(
        msgspec.structs.replace(
            old,
            slices=[[replacements.get(info, info) for info in layer] for layer in old.slices],
            layers=_add_layers(writer, label, shape, Weights.load(base).layers.__getitem__, skew),
            made_from={**old.made_from, "seed": seed, "base": base.version},
        )
    )


def _check_share(name: str, value: float) -> None:
    if not 0 <= value <= 1:
        raise BadInput(f"{name} must be from 0 to 1, not {value}")


def _architecture(
    layers: int, experts: int, top_k: int, hidden: int, intermediate: int, context: int
) -> Architecture:
    return Architecture(
        layers=layers,
        experts=experts,
        top_k=top_k,
        hidden=hidden,
        intermediate=intermediate,
        heads=4,
        kv_heads=2,
        head_dim=_HEAD_DIM,
        vocab=len(toy_vocabulary()),
        context=context,
        norm_epsilon=1e-6,
        attention_scale=1 / math.sqrt(_HEAD_DIM),
        qk_norm=False,
        renormalize_gates=True,
    )


def _like_deepseek(shape: Architecture) -> Architecture:
    """One dense layer comes before the others. As there, half of up to 8 groups of experts take part."""
    fitting = (n for n in (8, 4, 2) if shape.experts % n == 0 and shape.experts >= 2 * max(n, shape.top_k))
    groups = next(fitting, 1)
    return msgspec.structs.replace(
        shape,
        kv_heads=1,
        attention_scale=1 / math.sqrt(2 * _HEAD_DIM),
        dense_layers=1,
        dense_intermediate=4 * shape.intermediate,
        shared_intermediate=shape.intermediate,
        latent=Latent(query_rank=32, rank=32, key_dim=_HEAD_DIM, value_dim=_HEAD_DIM),
        sigmoid_router=SigmoidRouter(groups=groups, top_groups=max(groups // 2, 1)),
    )


def _with_indexer(shape: Architecture) -> Architecture:
    """It chooses so few positions that even short chats are sparse. Every other layer reuses a choice."""
    reusing = tuple(range(2, shape.depth, 2))
    indexer = Indexer(heads=4, key_dim=2 * _HEAD_DIM, positions=16, reusing_layers=reusing)
    return msgspec.structs.replace(shape, indexer=indexer)


def _with_deepseeks_trunk(shape: Architecture) -> Architecture:
    """With fewer layers than its 58, the dense layers and the vocabulary shrink in proportion."""
    share = shape.layers / DEEPSEEK_V3.layers
    return msgspec.structs.replace(
        _like_deepseek(shape),
        heads=DEEPSEEK_V3.heads,
        head_dim=DEEPSEEK_V3.head_dim,
        vocab=round(share * DEEPSEEK_V3.vocab),
        attention_scale=DEEPSEEK_V3.attention_scale,
        dense_layers=round(share * DEEPSEEK_V3.dense_layers),
        dense_intermediate=DEEPSEEK_V3.dense_intermediate,
        shared_intermediate=DEEPSEEK_V3.shared_intermediate,
        latent=DEEPSEEK_V3.latent,
    )


def _with_deepseeks_cache(shape: Architecture) -> Architecture:
    """All that leaves its trunk has the true size: the KV and the logits. The weights are few."""
    whole = _with_deepseeks_trunk(shape)
    assert whole.latent
    return msgspec.structs.replace(
        whole,
        heads=shape.heads,
        dense_intermediate=2 * _HEAD_DIM,
        shared_intermediate=0,
        latent=msgspec.structs.replace(whole.latent, query_rank=2 * _HEAD_DIM),
    )


def _floor(shape: Architecture) -> int:
    """As calibration would find it: two below the exponent that the most heavily gated expert needs."""
    usual_peak = 4 * SWIGLU_RMS * math.sqrt(hadamard_block(shape.intermediate)) / shape.top_k
    return math.frexp(usual_peak)[1] - 7 - 2


def _add_slice(writer: FolderWriter, made: ToySlice) -> SliceInfo:
    return writer.add_slice(b"".join(made.chunks()), *made.place)


def _add_layers(
    writer: FolderWriter, label: str, shape: Architecture, make_layer: Callable[[int], Layer], skew: _Skew
) -> list[FileInfo]:
    """Writes the layers, with a bias for the hot experts in each router."""
    hot_count = max(round(skew.hot_experts * shape.experts), skew.hot_experts > 0)
    lead = _lead_for_share(shape, hot_count, skew.hot_share)

    def add(index: int) -> FileInfo:
        layer = make_layer(index)
        if routing := layer.routing:
            order = shuffled(f"{label} hot {index}", shape.experts)
            first = order[0] % (shape.experts - hot_count + 1)
            hot = order[:hot_count] if skew.hot_layout == "scattered" else slice(first, first + hot_count)
            bias = np.zeros(shape.experts, np.float32)
            bias[hot] = lead
            layer = layer._replace(routing=routing._replace(router=routing.router._replace(bias=bias)))
        return writer.add(encode_weights(layer))

    with ThreadPoolExecutor(min(usable_cores(), _MOST_THREADS)) as threads:
        return list(threads.map(add, range(shape.depth)))


def _lead_for_share(shape: Architecture, hot_count: int, share: float) -> float:
    """The bias at which the hot experts get `share` of the picks, found on made-up router scores."""
    if not 0 < hot_count < shape.experts:
        return 0.0
    terms = 16  # A sum of so many uniform draws is nearly normal.
    scores = noise("skew", terms, _SKEW_SAMPLES, shape.experts).sum(axis=0, dtype=np.int32)
    hot, cold = -np.sort(-scores[:, :hot_count]), -np.sort(-scores[:, hot_count:])
    # The hot expert of rank r is picked once it passes the cold one of rank top_k - 1 - r.
    sure = max(shape.top_k - cold.shape[1], 0)
    ranks = np.arange(sure, min(hot_count, shape.top_k))
    if not len(ranks):
        return 0.0
    needed = np.sort(cold[:, shape.top_k - 1 - ranks] - hot[:, ranks], axis=None)
    index = min(max(round((share * shape.top_k - sure) * _SKEW_SAMPLES), 0), len(needed) - 1)
    return float(needed[index]) * ROUTER_GAIN / (NOISE_RMS * math.sqrt(terms))
