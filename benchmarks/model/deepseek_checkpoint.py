"""A checkpoint with DeepSeek-V3's published config and layout, cut short, and with random weights."""

import json
import math
from pathlib import Path

import ml_dtypes
import numpy as np
import safetensors.numpy
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from shoal.importing.config import read_config
from shoal.importing.tensor_names import EMBEDDING, end_sizes, in_layer, layer_sizes

CONFIG = {
    "architectures": ["DeepseekV3ForCausalLM"],
    "attention_bias": False,
    "bos_token_id": 0,
    "eos_token_id": 1,
    "ep_size": 1,
    "first_k_dense_replace": 3,
    "hidden_act": "silu",
    "hidden_size": 7168,
    "intermediate_size": 18432,
    "kv_lora_rank": 512,
    "max_position_embeddings": 163840,
    "model_type": "deepseek_v3",
    "moe_intermediate_size": 2048,
    "moe_layer_freq": 1,
    "n_group": 8,
    "n_routed_experts": 256,
    "n_shared_experts": 1,
    "norm_topk_prob": True,
    "num_attention_heads": 128,
    "num_experts_per_tok": 8,
    "num_hidden_layers": 61,
    "num_key_value_heads": 128,
    "num_nextn_predict_layers": 1,
    "q_lora_rank": 1536,
    "qk_nope_head_dim": 128,
    "qk_rope_head_dim": 64,
    "quantization_config": {
        "activation_scheme": "dynamic",
        "fmt": "e4m3",
        "quant_method": "fp8",
        "weight_block_size": [128, 128],
    },
    "rms_norm_eps": 1e-06,
    "rope_scaling": {
        "beta_fast": 32,
        "beta_slow": 1,
        "factor": 40,
        "mscale": 1.0,
        "mscale_all_dim": 1.0,
        "original_max_position_embeddings": 4096,
        "type": "yarn",
    },
    "rope_theta": 10000,
    "routed_scaling_factor": 2.5,
    "scoring_func": "sigmoid",
    "tie_word_embeddings": False,
    "topk_group": 4,
    "topk_method": "noaux_tc",
    "torch_dtype": "bfloat16",
    "v_head_dim": 128,
    "vocab_size": 129280,
}
TEMPLATE = "{{ bos_token }}{% for m in messages %}{{ m.role }}: {{ m.content }}\n{% endfor %}assistant:"
SHARD_BYTES = 4_300_000_000
FP8_RMS = 100
POOL_SIZE = 2**26


class RandomTensors:
    """Each matrix is a stretch of one pool of normal values, since drawing billions would take minutes."""

    def __init__(self) -> None:
        self.rng = np.random.default_rng(0)
        self.normal = self.rng.standard_normal(POOL_SIZE, np.float32)
        self.fp8 = (self.normal * FP8_RMS).clip(-448, 448).astype(ml_dtypes.float8_e4m3fn)

    def make(self, name: str, size: list[int]) -> dict[str, np.ndarray]:
        if name.endswith("correction_bias"):
            return {name: self.rng.normal(0, 0.02, size).astype(np.float32)}
        if len(size) == 1:
            return {name: self.rng.uniform(0.7, 1.3, size).astype(ml_dtypes.bfloat16)}
        rms = 1 if name == EMBEDDING else size[1] ** -0.5
        if "_proj" not in name:
            return {name: self.stretch((self.normal * rms).astype(ml_dtypes.bfloat16), size)}
        scales = self.rng.uniform(0.7, 1.3, [-(-length // 128) for length in size]) * rms / FP8_RMS
        return {name: self.stretch(self.fp8, size), f"{name}_scale_inv": scales.astype(np.float32)}

    def stretch(self, pool: np.ndarray, size: list[int]) -> np.ndarray:
        count = math.prod(size)
        starts = self.rng.integers(POOL_SIZE // 2, size=-(-2 * count // POOL_SIZE))
        parts = [pool[start : start + min(count, POOL_SIZE // 2)] for start in starts]
        return np.concatenate(parts)[:count].reshape(size)


def write_checkpoint(folder: Path, expert_layers: int) -> None:
    settings = CONFIG | {"first_k_dense_replace": 1, "num_hidden_layers": 1 + expert_layers}
    folder.mkdir(parents=True)
    (folder / "config.json").write_text(json.dumps(settings))
    write_tokenizer(folder, settings["vocab_size"])
    config, tensors = read_config(settings), RandomTensors()
    sizes = end_sizes(config)
    for index in range(1 + expert_layers):
        sizes |= layer_sizes(config, index, None)
    sizes[in_layer(1 + expert_layers, "eh_proj.weight")] = [7168, 14336]  # Of the multi-token module.
    weight_map, shard = {}, {}
    for left, (name, size) in zip(reversed(range(len(sizes))), sizes.items(), strict=True):
        shard |= tensors.make(name, size)
        if not left or sum(tensor.nbytes for tensor in shard.values()) > SHARD_BYTES:
            file_name = f"model-{len(set(weight_map.values())) + 1:05}.safetensors"
            safetensors.numpy.save_file(shard, folder / file_name)
            weight_map |= dict.fromkeys(shard, file_name)
            shard = {}
    (folder / "model.safetensors.index.json").write_text(
        json.dumps({"metadata": {}, "weight_map": weight_map})
    )


def write_tokenizer(folder: Path, vocab: int) -> None:
    """Prompts are spelled in bytes. The other tokens are numbered words, which show in a reply's text."""
    pieces = ["<bos>", "<eos>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    pieces += [f"Ġw{number}" for number in range(len(pieces), vocab)]
    tokenizer = Tokenizer(models.BPE({piece: number for number, piece in enumerate(pieces)}, []))
    tokenizer.pre_tokenizer, tokenizer.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    tokenizer.add_special_tokens(pieces[:2])
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"bos_token": "<bos>", "eos_token": "<eos>", "chat_template": TEMPLATE}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
