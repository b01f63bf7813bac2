"""Tiny checkpoints of each family, made by `transformers`."""

import copy
import json

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

from shoal.model.toy import toy_words

TEMPLATE = """{% for message in messages %}
<|start|>{{ message.role }}
{{ message.content | trim }}{{ eos_token }}
{% endfor %}
{% if add_generation_prompt %}<|start|>assistant{% endif %}"""

COMMON = {
    "num_hidden_layers": 3,
    "hidden_size": 128,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 3,
    "vocab_size": 410,
    "max_position_embeddings": 512,
    "eos_token_id": 1,
    "rope_parameters": {"rope_type": "default", "rope_theta": 500.0},
}
GRANITE = {
    "model_type": "granitemoe",
    "num_local_experts": 6,
    "intermediate_size": 64,
    "tie_word_embeddings": True,
    "attention_multiplier": 0.1,
    "embedding_multiplier": 3.0,
    "residual_multiplier": 0.4,
    "logits_scaling": 2.0,
}
QWEN = {"model_type": "qwen3_moe", "num_experts": 6, "moe_intermediate_size": 48, "head_dim": 64}
LLAMA = {"model_type": "llama", "intermediate_size": 176, "tie_word_embeddings": True}
YARN = {"rope_type": "yarn", "rope_theta": 500.0, "factor": 8.0, "original_max_position_embeddings": 64}
DEEPSEEK = {
    "model_type": "deepseek_v3",
    "num_key_value_heads": 4,
    "first_k_dense_replace": 1,
    "intermediate_size": 176,
    "moe_intermediate_size": 48,
    "n_routed_experts": 8,
    "n_group": 4,
    "topk_group": 2,
    "q_lora_rank": 48,
    "kv_lora_rank": 64,
    "qk_nope_head_dim": 32,
    "qk_rope_head_dim": 16,
    "v_head_dim": 48,
    "rope_parameters": YARN | {"mscale": 1.0, "mscale_all_dim": 1.0},
}
INDEXER = {"index_n_heads": 16, "index_head_dim": 32, "index_topk": 64}
GLM_5 = DEEPSEEK | INDEXER | {"model_type": "glm_moe_dsa", "rope_parameters": COMMON["rope_parameters"]}
GLM_4 = {
    "model_type": "glm4_moe",
    "intermediate_size": 176,
    "moe_intermediate_size": 48,
    "n_routed_experts": 8,
    "head_dim": 64,
}
MINIMAX = {"model_type": "minimax_m2", "num_local_experts": 8, "intermediate_size": 48, "head_dim": 64}
SPARSE_FAMILIES = {
    "deepseek": DEEPSEEK | INDEXER | {"model_type": "deepseek_v32"},
    "glm": GLM_5,
    "glm that reuses choices": GLM_5 | {"index_topk_freq": 2, "index_skip_topk_offset": 1},
}
FAMILIES = {
    "glm": GLM_4,
    "glm with biases and norms": GLM_4
    | {"attention_bias": True, "use_qk_norm": True, "routed_scaling_factor": 2.5},
    "deepseek as glm's lite": DEEPSEEK
    | {"model_type": "glm4_moe_lite", "rope_parameters": COMMON["rope_parameters"]},
    "minimax": MINIMAX | {"rotary_dim": 32},
    "llama": LLAMA,
    "deepseek": DEEPSEEK,
    "deepseek with its other settings": DEEPSEEK
    | {"q_lora_rank": None, "rope_interleave": False, "norm_topk_prob": False, "n_shared_experts": 2}
    | {"rope_parameters": YARN, "first_k_dense_replace": 2, "routed_scaling_factor": 0.7},
    "deepseek with biases": DEEPSEEK
    | {"attention_bias": True, "first_k_dense_replace": 0, "rms_norm_eps": 0.1, "n_group": 1, "topk_group": 1}
    | {"rope_parameters": COMMON["rope_parameters"]},
    "granite": GRANITE,
    "granite with biases": GRANITE | {"attention_bias": True, "tie_word_embeddings": False},
    "qwen": QWEN | {"norm_topk_prob": True},
    "qwen with yarn": QWEN | {"rope_parameters": YARN},
    "qwen with yarn's other settings": QWEN
    | {"rope_parameters": YARN | {"mscale": 1.0, "mscale_all_dim": 2.0}},
    "qwen with raw gates": QWEN | {"norm_topk_prob": False, "head_dim": 128},
}


def make_checkpoint(folder, settings, dtype="bfloat16"):
    """Returns the model and the tokenizer as `transformers` has them."""
    import torch  # Here, so that collecting the other tests stays quick.
    import transformers

    torch.manual_seed(0)
    torch.set_num_threads(1)
    peer = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(**copy.deepcopy(COMMON | settings))
    )
    with torch.no_grad():
        for name, weight in peer.named_parameters():
            if "norm" in name:
                weight.uniform_(0.5, 1.5)
            else:
                weight.normal_(std=0.5 if "embed" in name else weight.shape[-1] ** -0.5)
        for name, bias in peer.named_buffers():
            if "correction" in name:
                bias.normal_(std=0.2)
    peer.to(getattr(torch, dtype)).save_pretrained(folder, max_shard_size="500KB")

    trained = Tokenizer(models.BPE())
    trained.pre_tokenizer, trained.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    alphabet, special = pre_tokenizers.ByteLevel.alphabet(), ["<|start|>", "<|end|>"]
    trainer = trainers.BpeTrainer(vocab_size=400, initial_alphabet=alphabet, special_tokens=special)
    trained.train_from_iterator([" ".join(toy_words())], trainer)
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=trained, eos_token="<|end|>", chat_template=TEMPLATE
    )
    tokenizer.save_pretrained(folder)
    return transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32), tokenizer


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def make_checkpoint_with_module(folder, settings=DEEPSEEK):
    """Its last layer becomes a multi-token module's. Returns the model with that layer, and the rest."""
    import safetensors.torch
    import torch

    depth, hidden = COMMON["num_hidden_layers"], COMMON["hidden_size"]
    peer, _ = make_checkpoint(folder, settings | {"num_hidden_layers": depth + 1})
    rest = {name: torch.rand(hidden) + 0.5 for name in ("enorm", "hnorm", "shared_head.norm")}
    rest["eh_proj"] = torch.randn(hidden, 2 * hidden) * (2 * hidden) ** -0.5
    rest |= {
        "embed_tokens": peer.model.embed_tokens.weight.data,
        "shared_head.head": peer.lm_head.weight.data,
    }
    stored = {f"model.layers.{depth}.{name}.weight": weight for name, weight in rest.items()}
    safetensors.torch.save_file(stored, folder / "module.safetensors")
    index = folder / "model.safetensors.index.json"
    shards = json.loads(index.read_text())["weight_map"] | dict.fromkeys(stored, "module.safetensors")
    edit_json(index, weight_map=shards)
    edit_json(folder / "config.json", num_hidden_layers=depth)
    return peer, rest


def store_in_fp8(folder, block=(32, 48)):
    """As DeepSeek-V3 is published: its layers' matrices in FP8, and some of a multi-token module after them.

    No matrix is a whole number of blocks both ways. Returns the weights that the folder now stands for.
    """
    import safetensors.torch
    import torch

    stored, meant = {}, {}
    for path in folder.glob("*.safetensors"):
        stored |= safetensors.torch.load_file(path)
        path.unlink()
    for name, weight in list(stored.items()):
        meant[name] = weight.float()
        if "_proj" in name and weight.ndim == 2:
            scales = torch.rand([-(-size // side) for size, side in zip(weight.shape, block, strict=True)])
            scales = weight.abs().max().float() / 448 * (1 + 7 * scales)
            spread = torch.kron(scales, torch.ones(block))[: weight.shape[0], : weight.shape[1]]
            stored[name], stored[f"{name}_scale_inv"] = (weight / spread).to(torch.float8_e4m3fn), scales
            meant[name] = stored[name].float() * spread
    layers = json.loads((folder / "config.json").read_text())["num_hidden_layers"]
    stored.setdefault(f"model.layers.{layers}.eh_proj.weight", torch.ones(4, 4))
    safetensors.torch.save_file(stored, folder / "model.safetensors")
    (folder / "model.safetensors.index.json").unlink(missing_ok=True)
    fp8 = {"quant_method": "fp8", "fmt": "e4m3", "activation_scheme": "dynamic", "weight_block_size": block}
    edit_json(folder / "config.json", quantization_config=fp8)
    return meant
