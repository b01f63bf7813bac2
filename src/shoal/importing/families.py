"""The families that the forward pass can reproduce, and what each one's config.json makes of its parts."""

import sys
from typing import Annotated, Any, ClassVar, Literal, NamedTuple

import msgspec

from shoal.errors import BadInput
from shoal.importing.quantization import Quantization
from shoal.importing.settings import unsupported
from shoal.importing.yarn import Yarn
from shoal.model.arithmetic import Floats
from shoal.model.format import MAX_CONTEXT, Architecture, Index, Indexer, Latent, SigmoidRouter, Size
from shoal.model.trunk.rope import rope_frequencies, rope_table

Positive = Annotated[float, msgspec.Meta(gt=0, le=sys.float_info.max)]
Share = Annotated[float, msgspec.Meta(gt=0, le=1)]

SWIGLU_PARTS = "gate_proj", "up_proj", "down_proj"


class Config(NamedTuple):
    architecture: Architecture
    rope_theta: float
    attention_bias: bool  # Of the projections from the hidden state.
    output_bias: bool
    tied_embedding: bool
    weights_file: str | None
    moe_name: str = "mlp"  # Within a layer's tensors.
    router_name: str = "gate.weight"  # Within that.
    choice_bias_name: str = "gate.e_score_correction_bias"
    expert_parts: tuple[str, ...] = SWIGLU_PARTS
    template: str = ""  # A file of this package, for a checkpoint that has no chat template.
    has_pictures: bool = False  # Its tensors are named as a part of a larger model.
    embedding_factor: float = 1.0
    residual_factor: float = 1.0
    gates_factor: float = 1.0
    logits_factor: float = 1.0
    yarn: Yarn | None = None
    rope_in_pairs: bool = False  # A RoPE key's values turn with their neighbours, not with the other half.
    index_rope_in_pairs: bool = False  # The same, in an indexer.
    quantization: Quantization | None = None
    spare_layers: int = 0  # After the model's own. They are multi-token modules, and only the first is used.

    def rope(self) -> Floats:
        shape = self.architecture
        frequencies = rope_frequencies(shape.rope_dim, self.rope_theta)
        if not self.yarn:
            return rope_table(shape.context, frequencies)
        return rope_table(
            shape.context, self.yarn.stretch(frequencies, self.rope_theta), self.yarn.table_factor
        )


class Family(msgspec.Struct, kw_only=True):
    """Names and defaults are those of `transformers`."""

    num_hidden_layers: Annotated[int, msgspec.Meta(ge=1, le=2**16)]
    hidden_size: Size
    num_attention_heads: Size
    vocab_size: Size
    max_position_embeddings: Size
    num_key_value_heads: Size | None = None
    head_dim: Size | None = None
    rms_norm_eps: Positive = 1e-6
    rope_theta: Positive = 10_000.0
    attention_bias: bool = False
    tie_word_embeddings: bool = False
    transformers_weights: str | None = None

    implied: ClassVar[dict[str, Any]] = {}
    unused: ClassVar[tuple[str, ...]] = ()  # Also by `transformers`, while all that is implied holds.
    layer_types: ClassVar[tuple[str, ...]] = ("full_attention",)  # The names of its one kind of attention.

    def config(self) -> Config:
        raise NotImplementedError

    @property
    def _head_dim(self) -> int:
        return self.head_dim or self.hidden_size // self.num_attention_heads

    def _with(self, **sizes: Any) -> Config:
        usual: dict[str, Any] = {
            "layers": self.num_hidden_layers,
            "hidden": self.hidden_size,
            "heads": self.num_attention_heads,
            "kv_heads": self.num_key_value_heads or self.num_attention_heads,
            "head_dim": self._head_dim,
            "vocab": self.vocab_size,
            "context": self.max_position_embeddings,
            "norm_epsilon": self.rms_norm_eps,
            "attention_scale": max(self._head_dim, 1) ** -0.5,
            "qk_norm": False,
            "renormalize_gates": True,
        }
        shape, has_bias = Architecture(**usual | sizes), self.attention_bias
        return Config(
            shape, self.rope_theta, has_bias, has_bias, self.tie_word_embeddings, self.transformers_weights
        )


class _Llama(Family, kw_only=True):
    intermediate_size: Size

    unused: ClassVar = ("num_experts_per_tok",)

    def config(self) -> Config:
        dense = {"dense_layers": self.num_hidden_layers, "dense_intermediate": self.intermediate_size}
        return self._with(**dense, layers=0, experts=0, top_k=0, intermediate=0)


class _Granite(Family, kw_only=True):
    num_local_experts: Size
    num_experts_per_tok: Size
    intermediate_size: Size
    attention_multiplier: Positive = 1.0
    embedding_multiplier: Positive = 1.0
    residual_multiplier: Positive = 1.0
    logits_scaling: Positive = 1.0

    def config(self) -> Config:
        return self._with(
            experts=self.num_local_experts,
            top_k=self.num_experts_per_tok,
            intermediate=self.intermediate_size,
            attention_scale=self.attention_multiplier,
        )._replace(
            moe_name="block_sparse_moe",
            router_name="router.layer.weight",
            embedding_factor=self.embedding_multiplier,
            residual_factor=self.residual_multiplier,
            logits_factor=1 / self.logits_scaling,
        )


class _Qwen(Family, kw_only=True):
    num_local_experts: Size
    num_experts_per_tok: Size
    moe_intermediate_size: Size
    num_key_value_heads: Size | None = 4
    norm_topk_prob: bool = False
    yarn: Yarn | None = None

    implied: ClassVar = {"qkv_bias": False, "shared_expert_intermediate_size": 0, "use_qk_norm": True}
    unused: ClassVar = ("intermediate_size", "max_window_layers", "sliding_window")

    def config(self) -> Config:
        """Qwen's users add YaRN for a longer context, and are not told to change the config's own."""
        stretched = self.yarn.factor * self.yarn.original_max_position_embeddings if self.yarn else 0
        return self._with(
            context=max(self.max_position_embeddings, int(min(stretched, MAX_CONTEXT))),
            experts=self.num_local_experts,
            top_k=self.num_experts_per_tok,
            intermediate=self.moe_intermediate_size,
            qk_norm=True,
            renormalize_gates=self.norm_topk_prob,
        )._replace(yarn=self.yarn)


class _SharedExperts(Family, kw_only=True):
    """DeepSeek-V3's layers less their attention: dense ones first, and a multi-token module last."""

    n_routed_experts: Size
    num_experts_per_tok: Size
    moe_intermediate_size: Size
    intermediate_size: Size = 18432
    first_k_dense_replace: Index = 3
    mlp_layer_types: list[Literal["dense", "sparse"]] | None = None
    num_local_experts: Size | None = None
    n_shared_experts: Size = 1
    n_group: Size = 8
    topk_group: Size = 4
    norm_topk_prob: bool | None = True
    routed_scaling_factor: Positive = 2.5
    num_nextn_predict_layers: Index = 1

    implied: ClassVar = {"scoring_func": "sigmoid", "topk_method": "noaux_tc"}

    def _dense_layers(self) -> int:
        return self.first_k_dense_replace

    def _with(self, **sizes: Any) -> Config:
        dense, kinds = self._dense_layers(), self.mlp_layer_types
        if dense >= self.num_hidden_layers:
            raise BadInput("the checkpoint's first_k_dense_replace leaves no layer with experts")
        if kinds and (kinds != sorted(kinds) or kinds.count("dense") != dense):
            raise unsupported("config.json", "mlp_layer_types", kinds)
        if self.num_local_experts not in (None, self.n_routed_experts):
            raise BadInput("the checkpoint's config.json gives two numbers of experts: remove the wrong one")
        config = super()._with(
            layers=self.num_hidden_layers - dense,
            experts=self.n_routed_experts,
            top_k=self.num_experts_per_tok,
            intermediate=self.moe_intermediate_size,
            renormalize_gates=bool(self.norm_topk_prob),
            dense_layers=dense,
            dense_intermediate=self.intermediate_size if dense else 0,
            shared_intermediate=self.n_shared_experts * self.moe_intermediate_size,
            sigmoid_router=SigmoidRouter(groups=self.n_group, top_groups=self.topk_group),
            **sizes,
        )
        return config._replace(
            gates_factor=self.routed_scaling_factor, spare_layers=self.num_nextn_predict_layers
        )


class _DeepSeek(_SharedExperts, kw_only=True):
    q_lora_rank: Size | None = 1536
    kv_lora_rank: Size = 512
    qk_nope_head_dim: Size = 128
    qk_rope_head_dim: Size = 64
    v_head_dim: Size = 128
    rope_interleave: bool | None = True
    yarn: Yarn | None = None

    unused: ClassVar[tuple[str, ...]] = ("qk_head_dim",)

    def _indexer(self) -> Indexer | None:
        return None

    def config(self) -> Config:
        if self.num_key_value_heads not in (None, self.num_attention_heads):
            raise BadInput("latent attention needs num_key_value_heads to equal num_attention_heads")
        scale = (self.qk_nope_head_dim + self.qk_rope_head_dim) ** -0.5
        return self._with(
            kv_heads=1,
            head_dim=self.qk_rope_head_dim,
            attention_scale=scale * (self.yarn.scores_factor if self.yarn else 1),
            latent=Latent(
                query_rank=self.q_lora_rank or 0,
                rank=self.kv_lora_rank,
                key_dim=self.qk_nope_head_dim,
                value_dim=self.v_head_dim,
            ),
            indexer=self._indexer(),
        )._replace(yarn=self.yarn, rope_in_pairs=bool(self.rope_interleave))


class _DeepSeek32(_DeepSeek, kw_only=True):
    index_n_heads: Size = 64
    index_head_dim: Size = 128
    index_topk: Size = 2048
    rope_interleave: Literal[True] = True

    layer_types: ClassVar = ("indexed_attention", "deepseek_sparse_attention")

    def _dense_layers(self) -> int:
        return self.mlp_layer_types.count("dense") if self.mlp_layer_types else self.first_k_dense_replace

    def _indexer(self) -> Indexer:
        return Indexer(heads=self.index_n_heads, key_dim=self.index_head_dim, positions=self.index_topk)

    def config(self) -> Config:
        return super().config()._replace(template="deepseek_v32.jinja")


class _Glm5(_DeepSeek32, kw_only=True):
    rms_norm_eps: Positive = 1e-5
    intermediate_size: Size = 12288
    n_group: Size = 1
    topk_group: Size = 1
    q_lora_rank: Size | None = 2048
    qk_nope_head_dim: Size = 192
    v_head_dim: Size = 256
    index_n_heads: Size = 32
    indexer_rope_interleave: Literal[True] = True
    # The first of these that is given says which layers have an indexer.
    indexer_types: list[Literal["full", "shared"]] | None = None
    index_topk_pattern: Annotated[str, msgspec.Meta(pattern=r"\A[FS]*\Z")] | None = None
    index_topk_freq: Index = 1
    index_skip_topk_offset: Index = 2

    # Here the multi-token module always chooses for itself.
    unused: ClassVar = (*_DeepSeek.unused, "index_share_for_mtp_iteration", "moe_router_dtype")

    def _indexer(self) -> Indexer:
        layers, period = range(self.num_hidden_layers), max(self.index_topk_freq, 1)
        steps = (max(at - self.index_skip_topk_offset + 1, 0) for at in layers)
        periodic = "".join("S" if step % period else "F" for step in steps)
        kinds = self.indexer_types or self.index_topk_pattern or periodic
        reusing = tuple(at for at, kind in enumerate(kinds) if kind in ("shared", "S"))
        if len(kinds) != len(layers) or 0 in reusing:
            raise BadInput("the checkpoint's indexer_types must be one for each layer, and begin with full")
        return msgspec.structs.replace(super()._indexer(), reusing_layers=reusing)

    def config(self) -> Config:
        return super().config()._replace(index_rope_in_pairs=True, template="")


class _Glm4(_SharedExperts, kw_only=True):
    num_key_value_heads: Size | None = 8
    rms_norm_eps: Positive = 1e-5
    intermediate_size: Size = 10944
    first_k_dense_replace: Index = 1
    n_group: Size = 1
    topk_group: Size = 1
    routed_scaling_factor: Positive = 1.0
    partial_rotary_factor: Share = 0.5
    use_qk_norm: bool = False

    def config(self) -> Config:
        unturned = self._head_dim - int(self._head_dim * self.partial_rotary_factor)
        return self._with(qk_norm=self.use_qk_norm, unturned=unturned)._replace(output_bias=False)


class _Glm4Lite(_DeepSeek, kw_only=True):
    rms_norm_eps: Positive = 1e-5
    intermediate_size: Size = 10240
    first_k_dense_replace: Literal[1] = 1
    n_group: Size = 1
    topk_group: Size = 1
    routed_scaling_factor: Positive = 1.8
    q_lora_rank: Size | None = 768
    qk_nope_head_dim: Size = 192
    v_head_dim: Size = 256


class _MiniMax(Family, kw_only=True):
    num_local_experts: Size
    num_experts_per_tok: Size
    intermediate_size: Size
    num_key_value_heads: Size | None = 8
    head_dim: Size | None = 128
    rope_theta: Positive = 5e6
    rotary_dim: Size | None = None
    partial_rotary_factor: Share | None = None
    attention_bias: Literal[False] = False
    attn_type_list: list[Literal[1]] | None = None
    num_mtp_modules: Index = 0

    implied: ClassVar = {
        "qk_norm_type": "per_layer",
        "scoring_func": "sigmoid",
        "shared_intermediate_size": 0,
        "use_qk_norm": True,
        "use_routing_bias": True,
    }
    unused: ClassVar = (
        *("layernorm_full_attention_beta", "layernorm_linear_attention_beta", "layernorm_mlp_beta"),
        *(
            "mlp_intermediate_size",
            "mtp_transformer_layers",
            "router_jitter_noise",
            "shared_moe_mode",
            "use_mtp",
        ),
    )

    def config(self) -> Config:
        share = self.partial_rotary_factor
        turned = int(self._head_dim * share) if share else self.rotary_dim or self._head_dim
        if self.rotary_dim not in (None, turned):
            raise BadInput(
                "the checkpoint's rotary_dim and partial_rotary_factor differ: remove the wrong one"
            )
        return self._with(
            experts=self.num_local_experts,
            top_k=self.num_experts_per_tok,
            intermediate=self.intermediate_size,
            sigmoid_router=SigmoidRouter(groups=1, top_groups=1),
            qk_norm=True,
            norm_spans_heads=True,
            unturned=self._head_dim - turned,
        )._replace(
            moe_name="block_sparse_moe",
            choice_bias_name="e_score_correction_bias",
            expert_parts=("w1", "w3", "w2"),
            spare_layers=self.num_mtp_modules,
        )


FAMILIES: dict[str, type[Family]] = {
    "deepseek_v3": _DeepSeek,
    "deepseek_v32": _DeepSeek32,
    "glm4_moe": _Glm4,
    "glm4_moe_lite": _Glm4Lite,
    "glm_moe_dsa": _Glm5,
    "granitemoe": _Granite,
    "kimi_k2": _DeepSeek,
    "llama": _Llama,
    "minimax_m2": _MiniMax,
    "qwen3_moe": _Qwen,
}
