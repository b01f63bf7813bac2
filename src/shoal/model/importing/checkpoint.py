"""A checkpoint on disk, read one tensor or one expert at a time."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import huggingface_hub
import ml_dtypes  # noqa: F401 (It teaches NumPy bfloat16, which safetensors then reads.)
import msgspec
import numpy as np
from huggingface_hub.errors import HFValidationError
from safetensors import SafetensorError, safe_open

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.importing.config import Config, read_config

EMBEDDING = "model.embed_tokens.weight"
HEAD = "lm_head.weight"
LAST_NORM = "model.norm.weight"

_FLOAT_TYPES = ("BF16", "F16", "F32")
_WEIGHT_FILES = "model*.safetensors"


def fetch(source: str) -> Path:
    """The checkpoint's folder. A name is downloaded, but its weights only if its config is supported."""
    if Path(source).is_dir():
        return Path(source)
    try:
        folder = Path(huggingface_hub.snapshot_download(source, allow_patterns=["*.json", "*.jinja"]))
        read_config(read_json(folder / "config.json"))
        huggingface_hub.snapshot_download(source, revision=folder.name, allow_patterns=[_WEIGHT_FILES])
    except (OSError, HFValidationError) as error:
        cause = str(error).strip().partition("\n")[0]
        raise BadInput(f"{source} is not a folder, and Hugging Face did not supply it: {cause}") from None
    return folder


def read_json(path: Path) -> dict[str, Any]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except (OSError, msgspec.DecodeError) as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None


class Checkpoint:
    """Opening it checks that it has the tensors that its config calls for, and no others."""

    def __init__(self, folder: Path) -> None:
        self.config = read_config(read_json(folder / "config.json"))
        self._paths: dict[str, Path] = {}
        expected = dict(_expected_tensors(self.config))
        for path in sorted(folder.glob(_WEIGHT_FILES)):
            for name, dtype, shape in _list_tensors(path):
                if name == HEAD and self.config.tied_embedding:
                    continue
                if name not in expected:
                    raise BadInput(f"the checkpoint's tensor {name} is not supported")
                if dtype not in _FLOAT_TYPES or shape != expected[name]:
                    raise BadInput(f"{name} must be floats of shape {expected[name]}, not {dtype} {shape}")
                self._paths[name] = path
        if missing := [name for name in expected if name not in self._paths]:
            raise BadInput(f"the checkpoint has no tensor {missing[0]} in {_WEIGHT_FILES}")

    def tensor(self, name: str, part: int | slice = slice(None)) -> Floats:
        # Opened anew each time, so that the pages which were read don't stay in this process.
        with safe_open(self._paths[name], "numpy") as file:
            tensor: Floats = file.get_slice(name)[part].astype(np.float32)
        if not np.isfinite(tensor).all():
            raise BadInput(f"the checkpoint's tensor {name} has values that are not finite")
        return tensor

    def of_layer(self, layer: int, name: str) -> Floats:
        return self.tensor(f"model.layers.{layer}.{name}")

    def router(self, layer: int) -> Floats:
        name = "block_sparse_moe.router.layer" if self.config.stacked_experts else "mlp.gate"
        return self.of_layer(layer, f"{name}.weight")

    def gate_up(self, layer: int, expert: int) -> Floats:
        if self.config.stacked_experts:
            return self.tensor(f"model.layers.{layer}.block_sparse_moe.input_linear.weight", expert)
        names = (f"mlp.experts.{expert}.{part}_proj.weight" for part in ("gate", "up"))
        return np.concatenate([self.of_layer(layer, name) for name in names])

    def down(self, layer: int, expert: int) -> Floats:
        if self.config.stacked_experts:
            return self.tensor(f"model.layers.{layer}.block_sparse_moe.output_linear.weight", expert)
        return self.of_layer(layer, f"mlp.experts.{expert}.down_proj.weight")


def _list_tensors(path: Path) -> list[tuple[str, str, list[int]]]:
    try:
        with safe_open(path, "numpy") as file:
            names = file.keys()
            views = {name: file.get_slice(name) for name in names}
            return [(name, view.get_dtype(), view.get_shape()) for name, view in views.items()]
    except (OSError, SafetensorError) as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None


def _expected_tensors(config: Config) -> Iterator[tuple[str, list[int]]]:
    shape = config.architecture
    yield EMBEDDING, [shape.vocab, shape.hidden]
    yield LAST_NORM, [shape.hidden]
    if not config.tied_embedding:
        yield HEAD, [shape.vocab, shape.hidden]
    for layer in range(shape.layers):
        for name, size in _layer_tensors(config):
            yield f"model.layers.{layer}.{name}", size


def _layer_tensors(config: Config) -> Iterator[tuple[str, list[int]]]:
    shape = config.architecture
    experts, hidden, width = shape.experts, shape.hidden, shape.intermediate
    queries, keys = shape.heads * shape.head_dim, shape.kv_heads * shape.head_dim
    yield "input_layernorm.weight", [hidden]
    yield "post_attention_layernorm.weight", [hidden]
    sizes = {"q": [queries, hidden], "k": [keys, hidden], "v": [keys, hidden], "o": [hidden, queries]}
    for part, size in sizes.items():
        yield f"self_attn.{part}_proj.weight", size
        if config.attention_bias:
            yield f"self_attn.{part}_proj.bias", size[:1]
    if shape.qk_norm:
        yield "self_attn.q_norm.weight", [shape.head_dim]
        yield "self_attn.k_norm.weight", [shape.head_dim]
    if config.stacked_experts:
        yield "block_sparse_moe.router.layer.weight", [experts, hidden]
        yield "block_sparse_moe.input_linear.weight", [experts, 2 * width, hidden]
        yield "block_sparse_moe.output_linear.weight", [experts, hidden, width]
    else:
        yield "mlp.gate.weight", [experts, hidden]
        for expert in range(experts):
            yield f"mlp.experts.{expert}.gate_proj.weight", [width, hidden]
            yield f"mlp.experts.{expert}.up_proj.weight", [width, hidden]
            yield f"mlp.experts.{expert}.down_proj.weight", [hidden, width]
