"""What a checkpoint's config.json means, for the families that the forward pass can reproduce."""

from typing import Annotated, Any, NamedTuple

import msgspec

from shoal.errors import BadInput
from shoal.model.format import Architecture, Size

Positive = Annotated[float, msgspec.Meta(gt=0)]

# A setting listed here must be absent, null or have this value.
_REQUIRED_VALUES: dict[str, Any] = {
    "decoder_sparse_step": 1,
    "hidden_act": "silu",
    "mlp_only_layers": [],
    "partial_rotary_factor": 1,
    "quantization_config": None,
    "rope_scaling": None,
    "rope_type": "default",
    "use_sliding_window": False,
}


class _Common(msgspec.Struct, kw_only=True, tag_field="model_type"):
    """Defaults are those of `transformers`."""

    num_hidden_layers: Size
    num_local_experts: Size
    num_experts_per_tok: Size
    hidden_size: Size
    num_attention_heads: Size
    num_key_value_heads: Size
    vocab_size: Size
    max_position_embeddings: Size
    head_dim: Size | None = None
    rms_norm_eps: Positive = 1e-6
    rope_theta: Positive = 10_000.0
    attention_bias: bool = False
    tie_word_embeddings: bool = False


class _Granite(_Common, tag="granitemoe", kw_only=True):
    intermediate_size: Size
    attention_multiplier: Positive = 1.0
    embedding_multiplier: Positive = 1.0
    residual_multiplier: Positive = 1.0
    logits_scaling: Positive = 1.0


class _Qwen(_Common, tag="qwen3_moe", kw_only=True):
    moe_intermediate_size: Size
    norm_topk_prob: bool = False


class Config(NamedTuple):
    architecture: Architecture
    rope_theta: float
    attention_bias: bool
    tied_embedding: bool
    stacked_experts: bool  # One tensor holds a layer's experts, under Granite's names; else Qwen's names.
    embedding_factor: float = 1.0
    residual_factor: float = 1.0
    logits_factor: float = 1.0


def read_config(settings: dict[str, Any]) -> Config:
    """Refuses by name whatever the forward pass would not reproduce."""
    given = _parse(settings)
    head_dim = given.head_dim or given.hidden_size // given.num_attention_heads
    architecture = Architecture(
        layers=given.num_hidden_layers,
        experts=given.num_local_experts,
        top_k=given.num_experts_per_tok,
        hidden=given.hidden_size,
        intermediate=given.moe_intermediate_size if isinstance(given, _Qwen) else given.intermediate_size,
        heads=given.num_attention_heads,
        kv_heads=given.num_key_value_heads,
        head_dim=head_dim,
        vocab=given.vocab_size,
        context=given.max_position_embeddings,
        norm_epsilon=given.rms_norm_eps,
        attention_scale=max(head_dim, 1) ** -0.5 if isinstance(given, _Qwen) else given.attention_multiplier,
        qk_norm=isinstance(given, _Qwen),
        renormalize_gates=given.norm_topk_prob if isinstance(given, _Qwen) else True,
    )
    common = architecture, given.rope_theta, given.attention_bias, given.tie_word_embeddings
    if isinstance(given, _Qwen):
        return Config(*common, stacked_experts=False)
    return Config(
        *common,
        stacked_experts=True,
        embedding_factor=given.embedding_multiplier,
        residual_factor=given.residual_multiplier,
        logits_factor=1 / given.logits_scaling,
    )


def _parse(settings: dict[str, Any]) -> _Granite | _Qwen:
    if settings.get("model_type") not in ("granitemoe", "qwen3_moe"):
        raise BadInput(
            f"model_type {settings.get('model_type')!r} is not supported, only 'granitemoe' and 'qwen3_moe'"
        )
    # Releases of `transformers` differ in where they write RoPE's settings and the number of experts.
    rope = settings.get("rope_parameters")
    flat = {"num_local_experts": settings.get("num_experts"), **settings}
    flat |= rope if isinstance(rope, dict) else {}
    flat = {name: value for name, value in flat.items() if value is not None}
    for name, required in _REQUIRED_VALUES.items():
        if flat.get(name, required) != required:
            raise BadInput(f"the checkpoint's {name} = {flat[name]!r} is not supported")
    try:
        parsed: _Granite | _Qwen = msgspec.convert(flat, _Granite | _Qwen)
    except msgspec.ValidationError as error:
        raise BadInput(f"the checkpoint's config.json is unusable: {error}") from None
    return parsed
