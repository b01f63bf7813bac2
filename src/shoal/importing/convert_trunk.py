"""A checkpoint's ends, and the trunk's part of each layer. Constant multipliers go into the scales."""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from shoal.importing.checkpoint import Checkpoint
from shoal.importing.quantize import Rows, join_rows, quantize_rows, round_rows, unrotate
from shoal.importing.tensor_names import (
    EMBEDDING,
    HEAD,
    HEAD_NORM,
    INDEXER,
    JOINT,
    LAST_NORM,
    STATE_NORM,
    TOKEN_NORM,
    choice_bias_name,
    in_layer,
    router_name,
    swiglu_name,
)
from shoal.model.arithmetic import Floats, sigmoid_table
from shoal.model.trunk.weights import (
    ABSENT,
    DraftLayer,
    Ends,
    GroupedAttention,
    IndexerWeights,
    LatentAttention,
    Layer,
    Linear,
    Routing,
    SwiGLU,
)

_WEIGHTS_A_TASK = 2**22


def convert_ends(checkpoint: Checkpoint, pool: Executor) -> Ends:
    config, shape = checkpoint.config, checkpoint.config.architecture
    rows, scales = _quantize(checkpoint, [HEAD], 1.0, pool)
    embedding = checkpoint.tensor(EMBEDDING)
    embedding *= config.embedding_factor
    return Ends(
        embedding=embedding,
        rope=config.rope(),
        norm=checkpoint.tensor(LAST_NORM),
        head=Linear.from_rows(rows, scales * config.logits_factor),
        sigmoid=sigmoid_table() if shape.uses_sigmoid else ABSENT,
    )


class LayerConverter:
    def __init__(self, checkpoint: Checkpoint, index: int, pool: Executor) -> None:
        self._checkpoint = checkpoint
        self._index = index
        self._pool = pool
        self._config = checkpoint.config
        self._shape = checkpoint.config.architecture

    def convert(self, column_scales: Floats | None) -> Layer:
        """`column_scales` are its experts', if it has any. Its `experts_scale` is for a floor of 0."""
        return Layer(
            attention_norm=self._tensor("input_layernorm.weight"),
            attention=self._latent_attention() if self._shape.latent else self._grouped_attention(),
            experts_norm=self._tensor("post_attention_layernorm.weight"),
            routing=None if column_scales is None else self._routing(column_scales),
            swiglu=self._swiglu() if self._shape.swiglu_width(self._index) else None,
        )

    def convert_module(self, layer: Layer) -> DraftLayer:
        """The paper puts the state before the token's embedding. The published weights have it after."""
        from_token, from_state = np.hsplit(self._tensor(JOINT), 2)
        return DraftLayer(
            token_norm=self._tensor(TOKEN_NORM),
            from_token=Linear.from_rows(*quantize_rows(from_token)),
            state_norm=self._tensor(STATE_NORM),
            from_state=Linear.from_rows(*quantize_rows(from_state)),
            layer=layer,
            head_norm=self._tensor(HEAD_NORM),
        )

    def _grouped_attention(self) -> GroupedAttention:
        query_norm = key_norm = np.ones(self._shape.head_dim, np.float32)
        if self._shape.qk_norm:
            query_norm, key_norm = (self._tensor(f"self_attn.{part}_norm.weight") for part in "qk")
        qkv = self._attention_linear("q_proj", "k_proj", "v_proj")
        return GroupedAttention(qkv, query_norm, key_norm, self._output())

    def _latent_attention(self) -> LatentAttention:
        heads, latent = self._shape.heads, self._shape.latent
        assert latent is not None
        compressed_query = ["q_a_proj"] if latent.query_rank else []
        compress = self._attention_linear(*compressed_query, "kv_a_proj_with_mqa")
        queries = self._linear(["self_attn.q_b_proj" if latent.query_rank else "self_attn.q_proj"])
        # The cache holds rotated latents, so each head's keys and values are unrotated on that side.
        expansion = unrotate(self._tensor("self_attn.kv_b_proj.weight")).reshape(heads, -1, latent.rank)
        keys, values = np.split(expansion, [latent.key_dim], axis=1)
        return LatentAttention(
            compress=self._with_rope_in_halves(compress, 1),
            query_norm=self._tensor("self_attn.q_a_layernorm.weight") if latent.query_rank else ABSENT,
            latent_norm=self._tensor("self_attn.kv_a_layernorm.weight"),
            queries=self._with_rope_in_halves(queries, heads),
            keys=Linear.from_rows(*quantize_rows(keys.swapaxes(1, 2).reshape(-1, latent.key_dim))),
            values=Linear.from_rows(*round_rows(values.reshape(-1, latent.rank))),
            output=self._output(),
            indexer=self._indexer() if self._shape.indexer_at(self._index) else None,
        )

    def _indexer(self) -> IndexerWeights:
        """The key's LayerNorm is an RMSNorm and a bias, once the weights have lost their mean."""
        key, turning = self._tensor(f"{INDEXER}wk.weight").astype(np.float64), self._shape.rope_dim
        order = np.arange(len(key))
        if self._config.index_rope_in_pairs:
            order[:turning] = _in_halves(order[:turning])
        centered = (key - key.mean(axis=0))[order].astype(np.float32)
        queries = self._linear([f"{INDEXER}wq_b"])
        return IndexerWeights(
            index_key=Linear.from_rows(
                *quantize_rows(centered, self._tensor(f"{INDEXER}weights_proj.weight"))
            ),
            index_norm=self._tensor(f"{INDEXER}k_norm.weight")[order],
            index_bias=self._tensor(f"{INDEXER}k_norm.bias")[order],
            index_queries=_reordered(queries, np.arange(len(queries.scales)).reshape(-1, len(key))[:, order]),
        )

    def _with_rope_in_halves(self, linear: Linear, heads: int) -> Linear:
        """Each head's last outputs are for RoPE."""
        if not self._config.rope_in_pairs:
            return linear
        by_head: NDArray[np.intp] = np.arange(len(linear.scales)).reshape(heads, -1)
        turning = by_head[:, -self._shape.head_dim :]
        turning[:] = _in_halves(turning)
        return _reordered(linear, by_head)

    def _routing(self, column_scales: Floats) -> Routing:
        return Routing(
            router=Linear.from_rows(*quantize_rows(self._tensor(router_name(self._config)))),
            experts_scale=column_scales * (self._config.residual_factor * self._config.gates_factor),
            choice_bias=self._tensor(choice_bias_name(self._config))
            if self._shape.sigmoid_router
            else ABSENT,
        )

    def _swiglu(self) -> SwiGLU:
        name = swiglu_name(self._config, self._index)
        return SwiGLU(
            self._linear([f"{name}.gate_proj", f"{name}.up_proj"]), self._linear([f"{name}.down_proj"])
        )

    def _attention_linear(self, *parts: str) -> Linear:
        return self._linear([f"self_attn.{part}" for part in parts], has_bias=self._config.attention_bias)

    def _output(self) -> Linear:
        return self._linear(["self_attn.o_proj"], self._config.residual_factor, self._config.output_bias)

    def _linear(self, names: list[str], factor: float = 1.0, has_bias: bool = False) -> Linear:
        whole_names = [in_layer(self._index, f"{name}.weight") for name in names]
        bias = np.concatenate([self._tensor(f"{name}.bias") for name in names]) * factor if has_bias else None
        return Linear.from_rows(*_quantize(self._checkpoint, whole_names, factor, self._pool), bias)

    def _tensor(self, name: str) -> Floats:
        return self._checkpoint.tensor(in_layer(self._index, name))


def _in_halves(pairs: NDArray[np.intp]) -> NDArray[np.intp]:
    return np.concatenate([pairs[..., 0::2], pairs[..., 1::2]], axis=-1)


def _reordered(linear: Linear, outputs: NDArray[np.intp]) -> Linear:
    order = outputs.ravel()
    return Linear.from_rows(linear.rows()[order], linear.scales[order], linear.bias[order])


def _quantize(checkpoint: Checkpoint, names: list[str], factor: float, pool: Executor) -> Rows:
    """The matrices, one below the other."""
    step = max(_WEIGHTS_A_TASK // checkpoint.size(names[0])[1], 1)
    tasks = [
        (name, first, first + step) for name in names for first in range(0, checkpoint.size(name)[0], step)
    ]
    return join_rows(list(pool.map(lambda task: quantize_rows(checkpoint.tensor(*task) * factor), tasks)))
