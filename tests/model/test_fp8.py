"""FP8 checkpoints of each family, in each maker's layout."""

import json
import shutil

import pytest

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.config import read_config
from shoal.reference import Reference
from tests.model.checkpoints import COMMON, FAMILIES, QWEN, edit_json, make_checkpoint
from tests.model.test_importing import LIMITS, assert_logits_match

WHOLE = 4096  # A block's side that covers any matrix here.


def compressed(**weights):
    group = {"targets": ["Linear"], "weights": {"num_bits": 8, "type": "float", "symmetric": True} | weights}
    return {
        "quant_method": "compressed-tensors",
        "format": "float-quantized",
        "quantization_status": "compressed",
        "config_groups": {"group_0": group},
        "ignore": ["lm_head"],
        "sparsity_config": {},
    }


# Each has its settings, a block, its scales' name, and how many of their axes are left out.
LAYOUTS = {
    "blocks": ({"quant_method": "fp8", "weight_block_size": [16, 16]}, (16, 16), "_scale_inv", 0),
    "tensors": ({"quant_method": "fp8", "activation_scheme": "static"}, (WHOLE, WHOLE), "_scale", 2),
    "compressed blocks": (compressed(strategy="block", block_structure=[32, 48]), (32, 48), "_scale", 0),
    "compressed channels": (compressed(strategy="channel"), (1, WHOLE), "_scale", 0),
    "compressed groups": (compressed(strategy="group", group_size=16), (1, 16), "_scale", 0),
    "compressed tensors": (compressed(strategy="tensor"), (WHOLE, WHOLE), "_scale", 1),
    "modelopt": ({"quant_algo": "FP8", "kv_cache_quant_algo": "FP8"}, (WHOLE, WHOLE), "_scale", 2),
    "modelopt channels": ({"quant_algo": "FP8_PER_CHANNEL_PER_TOKEN"}, (1, WHOLE), "_scale", 1),
}


def store_as(layout, folder):
    """Returns the weights that the folder now stands for."""
    import safetensors.torch
    import torch

    settings, block, suffix, dropped = LAYOUTS[layout]
    stored = {}
    for path in folder.glob("model*.safetensors*"):
        stored |= {} if path.suffix == ".json" else safetensors.torch.load_file(path)
        path.unlink()
    meant = {name: weight.float() for name, weight in stored.items()}
    for name in [
        name
        for name in stored
        if name.endswith(("_proj.weight", "_linear.weight", ".w1.weight", ".w2.weight", ".w3.weight"))
    ]:
        *stack, rows, columns = (weight := meant[name]).shape
        scales = 1 + 7 * torch.rand(*stack, -(-rows // block[0]), -(-columns // block[1]))
        scales = (scales * weight.abs().max() / 440).bfloat16().float()
        spread = scales[..., torch.arange(rows) // block[0], :][..., torch.arange(columns) // block[1]]
        stored[name] = (weight / spread).to(torch.float8_e4m3fn)
        scales = scales.reshape(scales.shape[: scales.ndim - dropped])
        stored[name + suffix] = scales.bfloat16() if "compressed" in layout else scales
        meant[name] = stored[name].float() * spread
        if dropped == 2:
            stored[name.replace(".weight", ".input_scale")] = torch.tensor(0.1)
            stored["model.layers.0.self_attn.k_proj.k_scale"] = torch.tensor(0.2)
    safetensors.torch.save_file(stored, folder / "model.safetensors")
    if layout == "modelopt":
        (folder / "hf_quant_config.json").write_text(json.dumps({"quantization": settings}))
    else:
        edit_json(folder / "config.json", quantization_config=settings)
    return meant


@pytest.mark.parametrize("family", ["llama", "deepseek", "granite", "qwen"])
def test_each_layout_gives_the_files_of_the_weights_that_it_stands_for(tmp_path, family):
    import safetensors.torch

    make_checkpoint(plain := tmp_path / "plain", FAMILIES[family] | {"num_hidden_layers": 2})
    for folder in [shutil.copytree(plain, tmp_path / layout) for layout in LAYOUTS]:
        safetensors.torch.save_file(store_as(folder.name, folder), plain / "model.safetensors")
        ours, meant = (import_model(each, folder / "from" / each.name) for each in (folder, plain))
        assert ours.manifest.files() == meant.manifest.files(), folder.name


def test_qwens_blocks_match_what_transformers_reads_from_them(checkpoint, tmp_path):
    import safetensors.torch
    import transformers
    from transformers.integrations.finegrained_fp8 import Fp8Dequantize

    plain = shutil.copytree(checkpoint, tmp_path / "plain")
    store_as("blocks", checkpoint)
    stored = safetensors.torch.load_file(checkpoint / "model.safetensors")
    for name in [name for name in stored if f"{name}_scale_inv" in stored]:
        pair = {"weight": stored[name], "weight_scale_inv": stored.pop(f"{name}_scale_inv")}
        stored |= Fp8Dequantize(None).convert(pair, name)
    safetensors.torch.save_file(stored, plain / "model.safetensors")
    peer = transformers.AutoModelForCausalLM.from_pretrained(plain, dtype="float32")
    assert_logits_match(Reference(import_model(checkpoint, tmp_path / "model")), peer, LIMITS["qwen"])


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        (compressed(type="int", num_bits=4), "weights = 'int4'"),
        (compressed(type="int"), "weights = 'int8'"),
        (compressed(symmetric=False), "symmetric = False"),
        (compressed() | {"transform_config": {"config_groups": {"R1": {}}}}, "transform_config"),
        (compressed() | {"sparsity_config": {"format": "sparse-24-bitmask"}}, "sparsity_config"),
        (compressed(group_size=32) | {"weight_block_size": [8, 8]}, "several sizes of block"),
        ({"quant_method": "modelopt", "quant_algo": "NVFP4_AWQ", "ignore": ["a"] * 999}, "NVFP4_AWQ"),
        ({"quant_method": "mxfp4"}, "mxfp4"),
        ({"quant_method": "fp8", "expert_dtype": "fp4"}, "expert_dtype = 'fp4'"),
        ("fp8", "quantization_config = 'fp8'"),
    ],
)
def test_any_other_quantization_is_refused_in_a_sentence(settings, cause):
    with pytest.raises(BadInput, match=cause) as refusal:
        read_config(COMMON | QWEN | {"quantization_config": settings})
    assert len(str(refusal.value)) < 150


@pytest.mark.parametrize(
    ("suffix", "change", "cause"),
    [
        ("_scale", lambda torch, _: None, "F8_E4M3 with its scales"),
        ("_scale", lambda torch, scales: scales.T.contiguous(), "weight_scale must be floats of shape"),
        ("_scale", lambda torch, scales: scales.byte(), "weight_scale is U8"),
        ("_scale", lambda torch, scales: scales / 0, "not finite"),
        ("", lambda torch, weight: weight.to(torch.float8_e5m2), "is F8_E5M2"),
        ("", lambda torch, weight: weight.bfloat16(), "has scales, so it must be F8_E4M3"),
        ("_zero_point", lambda torch, _: torch.ones(1), "weight_zero_point is not supported"),
        ("_scale_inv", lambda torch, _: torch.ones(1), "weight_scale is not supported"),
    ],
)
def test_a_tensor_that_could_be_misread_is_refused(checkpoint, tmp_path, suffix, change, cause):
    import safetensors.torch
    import torch

    store_as("compressed channels", checkpoint)
    path, name = checkpoint / "model.safetensors", f"model.layers.1.self_attn.q_proj.weight{suffix}"
    stored = safetensors.torch.load(path.read_bytes())
    changed = change(torch, stored.pop(name, None))
    safetensors.torch.save_file(stored | ({} if changed is None else {name: changed}), path)
    with pytest.raises(BadInput, match=cause):
        import_model(checkpoint, tmp_path / "model")
