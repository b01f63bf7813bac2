"""The names and sizes of the tensors that a config calls for."""

from typing import NamedTuple

from shoal.importing.families import SWIGLU_PARTS, Config

EMBEDDING = "model.embed_tokens.weight"
HEAD = "lm_head.weight"
LAST_NORM = "model.norm.weight"
INDEXER = "self_attn.indexer."
NEWER_ROUTER = "router.weight"  # Granite's, as `transformers` 5 holds it.
# A multi-token module has these beside a layer's own.
TOKEN_NORM, STATE_NORM, JOINT = "enorm.weight", "hnorm.weight", "eh_proj.weight"
HEAD_NORM = "shared_head.norm.weight"
COPIED_ENDS = "embed_tokens.", "shared_head.head."  # The same as the model's.

Sizes = dict[str, list[int]]


class Stacks(NamedTuple):
    """The two tensors that hold all of a layer's experts, where each has not its own."""

    gate_up: str
    down: str


def possible_stacks(config: Config) -> list[Stacks]:
    names = ("input_linear.weight", "output_linear.weight"), ("experts.gate_up_proj", "experts.down_proj")
    return [Stacks(*(f"{config.moe_name}.{name}" for name in pair)) for pair in names]


def in_layer(index: int, name: str = "") -> str:
    return f"model.layers.{index}.{name}"


def router_name(config: Config) -> str:
    return f"{config.moe_name}.{config.router_name}"


def choice_bias_name(config: Config) -> str:
    return f"{config.moe_name}.{config.choice_bias_name}"


def expert_names(config: Config, expert: int) -> list[str]:
    """Its gate's, the other half's, and that of the projection down."""
    return [f"{config.moe_name}.experts.{expert}.{part}.weight" for part in config.expert_parts]


def swiglu_name(config: Config, index: int) -> str:
    return "mlp" if index < config.architecture.dense_layers else "mlp.shared_experts"


def end_sizes(config: Config) -> Sizes:
    shape = config.architecture
    return {
        EMBEDDING: [shape.vocab, shape.hidden],
        HEAD: [shape.vocab, shape.hidden],
        LAST_NORM: [shape.hidden],
    }


def layer_sizes(config: Config, index: int, stacks: Stacks | None) -> Sizes:
    shape = config.architecture
    sizes = {"input_layernorm.weight": [shape.hidden], "post_attention_layernorm.weight": [shape.hidden]}
    attention = _latent_attention(config) if shape.latent else _grouped_attention(config)
    sizes |= {f"self_attn.{name}": size for name, size in attention.items()}
    sizes |= {INDEXER + name: size for name, size in _indexer(config, index).items()}
    if width := shape.swiglu_width(index):
        names = [f"{swiglu_name(config, index)}.{part}.weight" for part in SWIGLU_PARTS]
        sizes |= _swiglu(names, shape.hidden, width)
    if index >= shape.dense_layers:
        sizes |= _experts(config, stacks)
    if index >= shape.depth:
        sizes |= {name: [shape.hidden] for name in (TOKEN_NORM, STATE_NORM, HEAD_NORM)}
        sizes[JOINT] = [shape.hidden, 2 * shape.hidden]
    return {in_layer(index, name): size for name, size in sizes.items()}


def _linear(name: str, outputs: int, inputs: int, has_bias: bool = False) -> Sizes:
    return {f"{name}.weight": [outputs, inputs]} | ({f"{name}.bias": [outputs]} if has_bias else {})


def _grouped_attention(config: Config) -> Sizes:
    shape, has_bias = config.architecture, config.attention_bias
    queries, keys = shape.heads * shape.head_dim, shape.kv_heads * shape.head_dim
    return {
        **_linear("q_proj", queries, shape.hidden, has_bias),
        **_linear("k_proj", keys, shape.hidden, has_bias),
        **_linear("v_proj", keys, shape.hidden, has_bias),
        **_linear("o_proj", shape.hidden, queries, config.output_bias),
        **{
            f"{part}_norm.weight": [width]
            for part, width in zip("qk", shape.norm_widths, strict=True)
            if shape.qk_norm
        },
    }


def _latent_attention(config: Config) -> Sizes:
    shape, latent, has_bias = config.architecture, config.architecture.latent, config.attention_bias
    assert latent is not None
    queries = shape.heads * (latent.key_dim + shape.head_dim)
    sizes = {
        **_linear("kv_a_proj_with_mqa", latent.rank + shape.head_dim, shape.hidden, has_bias),
        "kv_a_layernorm.weight": [latent.rank],
        **_linear("kv_b_proj", shape.heads * (latent.key_dim + latent.value_dim), latent.rank),
        **_linear("o_proj", shape.hidden, shape.heads * latent.value_dim, config.output_bias),
    }
    if not latent.query_rank:
        return sizes | _linear("q_proj", queries, shape.hidden)
    return sizes | {
        **_linear("q_a_proj", latent.query_rank, shape.hidden, has_bias),
        "q_a_layernorm.weight": [latent.query_rank],
        **_linear("q_b_proj", queries, latent.query_rank),
    }


def _indexer(config: Config, index: int) -> Sizes:
    shape, indexer = config.architecture, config.architecture.indexer_at(index)
    if not (indexer and shape.latent):
        return {}
    return {
        **_linear("wq_b", indexer.heads * indexer.key_dim, shape.latent.query_rank),
        **_linear("wk", indexer.key_dim, shape.hidden),
        **_linear("weights_proj", indexer.heads, shape.hidden),
        **{f"k_norm.{part}": [indexer.key_dim] for part in ("weight", "bias")},
    }


def _swiglu(names: list[str], hidden: int, width: int) -> Sizes:
    return dict(zip(names, [[width, hidden], [width, hidden], [hidden, width]], strict=True))


def _experts(config: Config, stacks: Stacks | None) -> Sizes:
    shape = config.architecture
    experts, hidden, width = shape.experts, shape.hidden, shape.intermediate
    sizes = {router_name(config): [experts, hidden]}
    if shape.sigmoid_router:
        sizes[choice_bias_name(config)] = [experts]
    if stacks:
        return sizes | {stacks.gate_up: [experts, 2 * width, hidden], stacks.down: [experts, hidden, width]}
    for expert in range(experts):
        sizes |= _swiglu(expert_names(config, expert), hidden, width)
    return sizes
