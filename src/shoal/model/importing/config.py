"""What a checkpoint's config.json means, for the families that the forward pass can reproduce."""

import sys
from typing import Annotated, Any, ClassVar, NamedTuple

import msgspec

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.experts.expert_numpy import MAX_ROW_TERMS
from shoal.model.format import MAX_CONTEXT, Architecture, Index, Latent, SigmoidRouter, Size
from shoal.model.importing.fp8 import Fp8, read_fp8
from shoal.model.importing.settings import refuse_unread, unsupported
from shoal.model.importing.yarn import Yarn
from shoal.model.trunk.rope import rope_frequencies, rope_table

Positive = Annotated[float, msgspec.Meta(gt=0, le=sys.float_info.max)]

# What the forward pass does in every family. A config may say so.
_IMPLIED: dict[str, Any] = {
    "decoder_sparse_step": 1,
    "hidden_act": "silu",
    "mlp_bias": False,
    "mlp_only_layers": [],
    "moe_layer_freq": 1,
    "partial_rotary_factor": 1,
    "rope_interleaved": False,
    "use_sliding_window": False,
}


class Config(NamedTuple):
    architecture: Architecture
    rope_theta: float
    attention_bias: bool
    tied_embedding: bool
    weights_file: str | None
    moe_name: str = "mlp"  # Within a layer's tensors.
    router_name: str = "gate.weight"  # Within that.
    embedding_factor: float = 1.0
    residual_factor: float = 1.0
    gates_factor: float = 1.0
    logits_factor: float = 1.0
    yarn: Yarn | None = None
    rope_in_pairs: bool = False  # A RoPE key's values turn with their neighbours, not with the other half.
    fp8: Fp8 | None = None
    spare_layers: int = 0  # After the model's own. They are multi-token modules, and only the first is used.

    def rope(self) -> Floats:
        shape = self.architecture
        frequencies = rope_frequencies(shape.head_dim, self.rope_theta)
        if not self.yarn:
            return rope_table(shape.context, frequencies)
        return rope_table(
            shape.context, self.yarn.stretch(frequencies, self.rope_theta), self.yarn.table_factor
        )


class _Family(msgspec.Struct, kw_only=True):
    """Names and defaults are those of `transformers`."""

    num_hidden_layers: Size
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

    def config(self) -> Config:
        raise NotImplementedError

    def _with(self, **sizes: Any) -> Config:
        head_dim = self.head_dim or self.hidden_size // self.num_attention_heads
        usual: dict[str, Any] = {
            "layers": self.num_hidden_layers,
            "hidden": self.hidden_size,
            "heads": self.num_attention_heads,
            "kv_heads": self.num_key_value_heads or self.num_attention_heads,
            "head_dim": head_dim,
            "vocab": self.vocab_size,
            "context": self.max_position_embeddings,
            "norm_epsilon": self.rms_norm_eps,
            "attention_scale": max(head_dim, 1) ** -0.5,
            "qk_norm": False,
            "renormalize_gates": True,
        }
        shape = Architecture(**usual | sizes)
        return Config(
            shape, self.rope_theta, self.attention_bias, self.tie_word_embeddings, self.transformers_weights
        )


class _Llama(_Family, kw_only=True):
    intermediate_size: Size

    unused: ClassVar = ("num_experts_per_tok",)

    def config(self) -> Config:
        dense = {"dense_layers": self.num_hidden_layers, "dense_intermediate": self.intermediate_size}
        return self._with(**dense, layers=0, experts=0, top_k=0, intermediate=0)


class _Granite(_Family, kw_only=True):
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


class _Qwen(_Family, kw_only=True):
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


class _DeepSeek(_Family, kw_only=True):
    n_routed_experts: Size
    num_experts_per_tok: Size
    moe_intermediate_size: Size
    intermediate_size: Size = 18432
    first_k_dense_replace: Index = 3
    n_shared_experts: Size = 1
    n_group: Size = 8
    topk_group: Size = 4
    norm_topk_prob: bool | None = True
    routed_scaling_factor: Positive = 2.5
    q_lora_rank: Size | None = 1536
    kv_lora_rank: Size = 512
    qk_nope_head_dim: Size = 128
    qk_rope_head_dim: Size = 64
    v_head_dim: Size = 128
    rope_interleave: bool | None = True
    num_nextn_predict_layers: Index = 1
    yarn: Yarn | None = None

    implied: ClassVar = {"scoring_func": "sigmoid", "topk_method": "noaux_tc"}
    unused: ClassVar = ("qk_head_dim",)

    def config(self) -> Config:
        if self.num_key_value_heads not in (None, self.num_attention_heads):
            raise BadInput("latent attention needs num_key_value_heads to equal num_attention_heads")
        if self.first_k_dense_replace >= self.num_hidden_layers:
            raise BadInput("the checkpoint's first_k_dense_replace leaves no layer with experts")
        scale = (self.qk_nope_head_dim + self.qk_rope_head_dim) ** -0.5
        return self._with(
            layers=self.num_hidden_layers - self.first_k_dense_replace,
            experts=self.n_routed_experts,
            top_k=self.num_experts_per_tok,
            intermediate=self.moe_intermediate_size,
            kv_heads=1,
            head_dim=self.qk_rope_head_dim,
            attention_scale=scale * (self.yarn.scores_factor if self.yarn else 1),
            renormalize_gates=bool(self.norm_topk_prob),
            dense_layers=self.first_k_dense_replace,
            dense_intermediate=self.intermediate_size if self.first_k_dense_replace else 0,
            shared_intermediate=self.n_shared_experts * self.moe_intermediate_size,
            latent=Latent(
                query_rank=self.q_lora_rank or 0,
                rank=self.kv_lora_rank,
                key_dim=self.qk_nope_head_dim,
                value_dim=self.v_head_dim,
            ),
            sigmoid_router=SigmoidRouter(groups=self.n_group, top_groups=self.topk_group),
        )._replace(
            gates_factor=self.routed_scaling_factor,
            yarn=self.yarn,
            rope_in_pairs=bool(self.rope_interleave),
            spare_layers=self.num_nextn_predict_layers,
        )


_FAMILIES: dict[str, type[_Family]] = {
    "deepseek_v3": _DeepSeek,
    "granitemoe": _Granite,
    "kimi_k2": _DeepSeek,
    "llama": _Llama,
    "qwen3_moe": _Qwen,
}
# Releases of `transformers` differ in these names.
_OLDER_NAMES = {"num_experts": "num_local_experts", "num_mtp_layers": "num_nextn_predict_layers"}
_ROPE_PLACES = ("rope_parameters", "rope_scaling")
_READ_ELSEWHERE = ("eos_token_id", "quantization_config", *_ROPE_PLACES)


def read_config(settings: dict[str, Any]) -> Config:
    """Refuses by name whatever the forward pass would not reproduce."""
    model_type = str(settings.get("model_type"))
    if model_type not in _FAMILIES:
        raise BadInput(f"model_type {model_type[:64]!r} is not supported, only {', '.join(_FAMILIES)}")
    family = _FAMILIES[model_type]
    renamed = {new: settings[old] for old, new in _OLDER_NAMES.items() if old in settings}
    ropes = [_rope_settings(settings, place, "yarn" in family.__struct_fields__) for place in _ROPE_PLACES]
    if settings.get("yarn") is not None:
        raise unsupported("config.json", "yarn", settings["yarn"])
    flat = _agreed(settings, renamed, *ropes)
    known = {*family.__struct_fields__, *family.unused, *_OLDER_NAMES, *_READ_ELSEWHERE}
    kinds = flat.get("layer_types")
    full = ["full_attention"] * len(kinds) if isinstance(kinds, list) else None
    refuse_unread(f"{model_type} config", flat, known, layer_types=full, **_IMPLIED, **family.implied)
    try:
        fp8 = read_fp8(flat.get("quantization_config"))
        config = msgspec.convert(flat, family).config()._replace(fp8=fp8)
    except msgspec.ValidationError as error:
        raise BadInput(f"the checkpoint's config.json is unusable for {model_type}: {error}") from None
    if (terms := config.architecture.top_k * config.architecture.intermediate) > MAX_ROW_TERMS:
        raise BadInput(
            f"top_k times intermediate, an expert's width, must be at most {MAX_ROW_TERMS}, not {terms}"
        )
    return config


def _agreed(*readings: dict[str, Any]) -> dict[str, Any]:
    """A setting may stand in several places, or under several names. A null counts as absent."""
    merged: dict[str, Any] = {}
    for reading in readings:
        for name, value in reading.items():
            if merged.get(name) is None:
                merged[name] = value
            elif value not in (None, merged[name]):
                raise BadInput(f"the checkpoint's config.json gives {name} two values: remove the wrong one")
    return merged


def _rope_settings(settings: dict[str, Any], place: str, knows_yarn: bool) -> dict[str, Any]:
    rope = settings.get(place) or {}
    if not isinstance(rope, dict):
        raise unsupported("config.json", place, rope)
    kind = rope.get("rope_type", rope.get("type", "default"))
    if kind != "default" and not (kind == "yarn" and knows_yarn):
        raise unsupported(place, "rope_type", kind)
    original = {"original_max_position_embeddings": settings.get("max_position_embeddings")} | rope
    if settings.get("original_max_position_embeddings"):
        original["original_max_position_embeddings"] = settings["original_max_position_embeddings"]
    common = {name: rope[name] for name in ("rope_theta", "partial_rotary_factor") if name in rope}
    stretch = Yarn.__struct_fields__ if kind == "yarn" else ()
    refuse_unread(place, rope, {"rope_type", "type", *common, *stretch}, factor=1)
    yarn = {name: original[name] for name in stretch if name in original}
    return common | {"yarn": yarn or None}
