"""The trunk's weights, and the files that hold them."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, Protocol, Self

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.model.arithmetic import SIGMOID_SIZE, Floats
from shoal.model.experts.slices import take, view_tensors
from shoal.model.format import Architecture, Model, read_verified_with

PANEL = 16
CACHE_LINE = 64
ABSENT: Floats = np.empty(0, np.float32)  # For a weight that the architecture has no use for.


class Linear(NamedTuple):
    """Rotated int8 weights, with a scale and a bias for each output.

    The weights are in panels, [outputs / 16, inputs / 2, 16, 2], so that one instruction multiplies a pair
    of inputs into 16 outputs, and no sum runs across a vector. The last panel is filled up with zeros.
    """

    panels: NDArray[np.int8]
    scales: Floats
    bias: Floats

    @classmethod
    def from_rows(cls, rows: NDArray[np.int8], scales: Floats, bias: Floats | None = None) -> Self:
        """rows: [outputs, inputs]"""
        pairs = np.pad(rows, ((0, -len(rows) % PANEL), (0, 0))).view(np.int16)
        panels = np.ascontiguousarray(pairs.reshape(-1, PANEL, pairs.shape[1]).transpose(0, 2, 1))
        return cls(panels[..., None].view(np.int8), scales, np.zeros_like(scales) if bias is None else bias)

    def rows(self, start: int = 0, end: int | None = None) -> NDArray[np.int8]:
        """`start` is a multiple of PANEL."""
        count = len(self.scales[start:end])
        panels = self.panels[start // PANEL :][: -(-count // PANEL)]
        pairs = np.ascontiguousarray(panels.view(np.int16)[..., 0].transpose(0, 2, 1))
        return pairs.view(np.int8).reshape(len(pairs) * PANEL, -1)[:count]


class GroupedAttention(NamedTuple):
    qkv: Linear  # The outputs of all queries, then keys, then values.
    query_norm: Floats  # This and the next are unused without `qk_norm`.
    key_norm: Floats
    output: Linear


class IndexerWeights(NamedTuple):
    index_key: Linear  # The outputs of the key, less their mean, and then a weight for each head.
    index_norm: Floats
    index_bias: Floats
    index_queries: Linear  # From the compressed query.


class LatentAttention(NamedTuple):
    compress: Linear  # The outputs of the compressed query, then the latent, then the RoPE key.
    query_norm: Floats
    latent_norm: Floats
    queries: Linear  # For each head: the part that meets the latent, then the part that meets the RoPE key.
    keys: Linear  # For each head: from the first of those parts to the rotated latent's space.
    values: Linear  # For each head: from the rotated latent's space to its output.
    output: Linear
    indexer: IndexerWeights | None = None


class SwiGLU(NamedTuple):
    gate_up: Linear  # The gate's outputs first.
    down: Linear


class Routing(NamedTuple):
    router: Linear
    experts_scale: Floats  # From the experts' mixed sums to the hidden state's units.
    choice_bias: Floats = ABSENT  # A sigmoid router's.


class Layer(NamedTuple):
    """Its parts name its recipes."""

    attention_norm: Floats
    attention: GroupedAttention | LatentAttention
    experts_norm: Floats
    routing: Routing | None  # None in a dense layer.
    swiglu: SwiGLU | None = None  # A dense layer's own, or the shared expert.


class Ends(NamedTuple):
    embedding: Floats
    rope: Floats  # [context, rope_dim]: a position's cosines, then its sines.
    norm: Floats
    head: Linear
    sigmoid: Floats = ABSENT  # The table, if a layer needs it.


class DraftLayer(NamedTuple):
    """A multi-token module. Its layer takes a projection of a token's embedding plus one of a last state."""

    token_norm: Floats
    from_token: Linear
    state_norm: Floats
    from_state: Linear
    layer: Layer
    head_norm: Floats  # The head itself is the model's.


class Weights(NamedTuple):
    architecture: Architecture
    layers: list[Layer]  # The dense ones too.
    ends: Ends

    @classmethod
    def load(cls, model: Model, threads: int = 1) -> Self:
        """Into this process's own memory, since a mapped file could change under it. Raises Damaged."""
        shape = model.manifest.architecture
        paths = [model.path(info.hash) for info in model.manifest.layers]
        with ThreadPoolExecutor(threads) as pool:
            ends = pool.submit(load_ends, model.path(model.manifest.ends.hash), shape)  # The largest file.
            layers = list(pool.map(load_layer, paths, [shape] * len(paths), range(len(paths))))
        return cls(shape, layers, ends.result())


class Source(Protocol):
    """Where weights come from, by name and size."""

    def floats(self, name: str, *size: int) -> Floats: ...
    def linear(self, name: str, outputs: int, inputs: int) -> Linear: ...


def build_layer(source: Source, shape: Architecture, index: int) -> Layer:
    """`index` counts the dense layers too."""
    routing, swiglu = None, None
    if index >= shape.dense_layers:
        routing = Routing(
            router=source.linear("router", shape.experts, shape.hidden),
            experts_scale=source.floats("experts_scale", shape.hidden),
            choice_bias=source.floats("choice_bias", shape.experts) if shape.sigmoid_router else ABSENT,
        )
    if width := shape.swiglu_width(index):
        swiglu = SwiGLU(
            gate_up=source.linear("gate_up", 2 * width, shape.hidden),
            down=source.linear("down", shape.hidden, width),
        )
    return Layer(
        attention_norm=source.floats("attention_norm", shape.hidden),
        attention=_build_attention(source, shape, index),
        experts_norm=source.floats("experts_norm", shape.hidden),
        routing=routing,
        swiglu=swiglu,
    )


def build_draft_layer(source: Source, shape: Architecture) -> DraftLayer:
    return DraftLayer(
        token_norm=source.floats("token_norm", shape.hidden),
        from_token=source.linear("from_token", shape.hidden, shape.hidden),
        state_norm=source.floats("state_norm", shape.hidden),
        from_state=source.linear("from_state", shape.hidden, shape.hidden),
        layer=build_layer(source, shape, shape.depth),
        head_norm=source.floats("head_norm", shape.hidden),
    )


def _build_attention(source: Source, shape: Architecture, index: int) -> GroupedAttention | LatentAttention:
    hidden, heads, head_dim, latent = shape.hidden, shape.heads, shape.head_dim, shape.latent
    if latent is None:
        return GroupedAttention(
            qkv=source.linear("qkv", (heads + 2 * shape.kv_heads) * head_dim, hidden),
            query_norm=source.floats("query_norm", shape.norm_widths[0]),
            key_norm=source.floats("key_norm", shape.norm_widths[1]),
            output=source.linear("output", hidden, heads * head_dim),
        )
    indexer = None
    if sizes := shape.indexer_at(index):
        indexer = IndexerWeights(
            index_key=source.linear("index_key", sizes.key_dim + sizes.heads, hidden),
            index_norm=source.floats("index_norm", sizes.key_dim),
            index_bias=source.floats("index_bias", sizes.key_dim),
            index_queries=source.linear("index_queries", sizes.heads * sizes.key_dim, latent.query_rank),
        )
    return LatentAttention(
        compress=source.linear("compress", latent.query_rank + latent.rank + head_dim, hidden),
        query_norm=source.floats("query_norm", latent.query_rank) if latent.query_rank else ABSENT,
        latent_norm=source.floats("latent_norm", latent.rank),
        queries=source.linear("queries", heads * (latent.key_dim + head_dim), latent.query_rank or hidden),
        keys=source.linear("keys", heads * latent.rank, latent.key_dim),
        values=source.linear("values", heads * latent.value_dim, latent.rank),
        output=source.linear("output", hidden, heads * latent.value_dim),
        indexer=indexer,
    )


def build_ends(source: Source, shape: Architecture) -> Ends:
    return Ends(
        embedding=source.floats("embedding", shape.vocab, shape.hidden),
        rope=source.floats("rope", shape.context, shape.rope_dim),
        norm=source.floats("norm", shape.hidden),
        head=source.linear("head", shape.vocab, shape.hidden),
        sigmoid=source.floats("sigmoid", SIGMOID_SIZE) if shape.uses_sigmoid else ABSENT,
    )


_Part = Layer | GroupedAttention | LatentAttention | IndexerWeights | Routing | SwiGLU


def named_tensors(part: DraftLayer | Ends | _Part) -> dict[str, NDArray[Any]]:
    tensors: dict[str, NDArray[Any]] = {}
    for name, value in part._asdict().items():
        if isinstance(value, Linear):
            tensors |= {f"{name}.{field}": tensor for field, tensor in value._asdict().items()}
        elif isinstance(value, _Part):
            tensors |= named_tensors(value)
        elif value is not None and value.size:
            tensors[name] = np.ascontiguousarray(value)
    return tensors


def encode_weights(part: DraftLayer | Layer | Ends) -> bytes:
    return safetensors.numpy.save(named_tensors(part))


def load_layer(path: Path, shape: Architecture, index: int) -> Layer:
    return build_layer(_File(path), shape, index)


def load_draft_layer(path: Path, shape: Architecture) -> DraftLayer:
    return build_draft_layer(_File(path), shape)


def load_ends(path: Path, shape: Architecture) -> Ends:
    return build_ends(_File(path), shape)


def _read_aligned(path: Path) -> memoryview:
    """NumPy asks for huge pages. The panels come last in a file, so they are aligned if its end is."""
    size = path.stat().st_size
    memory = np.empty(size + CACHE_LINE, np.uint8)
    copy = memory[-(memory.ctypes.data + size) % CACHE_LINE :][:size].data
    with path.open("rb") as file:
        return copy[: file.readinto(copy)].toreadonly()


class _File:
    def __init__(self, path: Path) -> None:
        self._tensors = view_tensors(read_verified_with(_read_aligned, path))

    def floats(self, name: str, *size: int) -> Floats:
        return take(self._tensors, name, np.float32, *size)

    def linear(self, name: str, outputs: int, inputs: int) -> Linear:
        panels = take(self._tensors, f"{name}.panels", np.int8, -(-outputs // PANEL), inputs // 2, PANEL, 2)
        return Linear(panels, self.floats(f"{name}.scales", outputs), self.floats(f"{name}.bias", outputs))
