"""Weights of 4 bits, and a language model inside one that also takes pictures."""

import json
import shutil

import pytest

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.config import read_config
from shoal.reference import Reference
from tests.model.checkpoints import COMMON, DEEPSEEK, QWEN, edit_json, make_checkpoint
from tests.model.test_fp8 import compressed
from tests.model.test_importing import LIMITS, assert_logits_match

GROUP = 16
INT4 = compressed(type="int", num_bits=4, strategy="group", group_size=GROUP) | {"format": "pack-quantized"}
NVFP4 = {"quant_algo": "NVFP4", "kv_cache_quant_algo": "FP8", "group_size": GROUP}


def as_int4(torch, weight):
    """Eight to an int32, the first lowest, each plus 8."""
    scales = (weight.unflatten(1, (-1, GROUP)).abs().amax(2) / 7.5).bfloat16()
    spread = scales.float().repeat_interleave(GROUP, 1)
    whole = (weight / spread).round().clamp(-8, 7)
    packed = ((whole.long() + 8).unflatten(1, (-1, 8)) << torch.arange(0, 32, 4)).sum(2).int()
    return {"_packed": packed, "_scale": scales, "_shape": torch.tensor(weight.shape)}, whole * spread


def as_nvfp4(torch, weight):
    """Two to a byte, the first lowest, each with its sign above its size."""
    sizes, outer = torch.tensor([0, 0.5, 1, 1.5, 2, 3, 4, 6]), weight.abs().max() / (6 * 448)
    scales = (weight.unflatten(1, (-1, GROUP)).abs().amax(2) / 6 / outer).to(torch.float8_e4m3fn)
    spread = (scales.float() * outer).repeat_interleave(GROUP, 1)
    nearest = ((weight / spread).abs()[..., None] - sizes).abs().argmin(2)
    codes = (nearest + 8 * (weight < 0)).byte()
    stored = {"": codes[:, 0::2] | codes[:, 1::2] << 4, "_scale": scales, "_scale_2": outer}
    return stored, sizes[nearest] * weight.sign() * spread


def store_in_four_bits(folder, settings):
    """The routed experts alone, as Kimi has them. Returns the weights that the folder now stands for."""
    import safetensors.torch
    import torch

    stored = {}
    for path in folder.glob("model*.safetensors*"):
        stored |= {} if path.suffix == ".json" else safetensors.torch.load_file(path)
        path.unlink()
    meant = {name: weight.float() for name, weight in stored.items()}
    for name in [name for name in stored if ".experts." in name]:
        tensors, meant[name] = (as_int4 if settings is INT4 else as_nvfp4)(torch, stored.pop(name).float())
        stored |= {name + suffix: tensor for suffix, tensor in tensors.items()}
    safetensors.torch.save_file(stored, folder / "model.safetensors")
    edit_json(folder / "config.json", quantization_config=settings)
    return meant


def add_pictures(folder):
    """Has `transformers` save the checkpoint as Kimi K2.5's language model. Returns the whole."""
    import transformers

    text = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype="float32")
    vision = {"num_hidden_layers": 1, "hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
    config = transformers.Kimi_K25Config(
        text_config=text.config, vision_config=vision, tie_word_embeddings=False
    )
    whole = transformers.Kimi_K25ForConditionalGeneration(config)
    whole.model.language_model, whole.lm_head = text.model, text.lm_head
    for path in folder.glob("model*.safetensors*"):
        path.unlink()
    whole.save_pretrained(folder, max_shard_size="500KB")
    return whole


@pytest.mark.parametrize("settings", [INT4, NVFP4], ids=["int4", "nvfp4"])
def test_they_give_the_files_of_the_weights_that_they_stand_for(tmp_path, settings):
    import safetensors.torch

    make_checkpoint(plain := tmp_path / "plain", DEEPSEEK)
    packed = shutil.copytree(plain, tmp_path / "packed")
    safetensors.torch.save_file(store_in_four_bits(packed, settings), plain / "model.safetensors")
    ours, meant = (import_model(each, tmp_path / "from" / each.name) for each in (packed, plain))
    assert ours.manifest.files() == meant.manifest.files()


def test_a_model_with_pictures_is_imported_as_its_text(tmp_path):
    make_checkpoint(folder := tmp_path / "checkpoint", DEEPSEEK)
    alone, whole = import_model(folder, tmp_path / "alone"), add_pictures(folder)
    assert "vision_config" in json.loads((folder / "config.json").read_text())
    model = import_model(folder, tmp_path / "model")
    assert model.version == alone.version
    assert_logits_match(Reference(model), whole, LIMITS["deepseek"])


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"text_config": COMMON | QWEN}, "text_config"),
        ({"logit_scale": 2}, "logit_scale"),
        ({}, "text_config"),
    ],
)
def test_any_other_model_around_the_text_is_refused(change, cause):
    text = {"text_config": COMMON | DEEPSEEK} if change else {}
    with pytest.raises(BadInput, match=cause):
        read_config({"model_type": "kimi_k25"} | text | change)


@pytest.mark.parametrize(
    ("settings", "suffix", "change", "cause"),
    [
        (INT4, "_scale", lambda torch, _: None, "weight_packed is not supported"),
        (INT4, "_scale", lambda torch, scales: scales[:, :1].clone(), "must be floats of shape"),
        (INT4, "_packed", lambda torch, words: words.T.contiguous(), "must be I32 of shape"),
        (INT4, "_packed", lambda torch, words: words.float(), "I32 or U8"),
        (INT4, "_zero_point", lambda torch, _: torch.ones(1), "weight_zero_point is not supported"),
        (INT4, "_g_idx", lambda torch, _: torch.ones(1), "weight_g_idx is not supported"),
        (NVFP4, "_scale_2", lambda torch, _: None, "must be floats of shape"),
        (NVFP4, "_scale_2", lambda torch, _: torch.ones(2), "weight_scale_2 must be"),
        (NVFP4, "_scale_2", lambda torch, scale: scale / 0, "not finite"),
    ],
)
def test_a_tensor_that_could_be_misread_is_refused(checkpoint, tmp_path, settings, suffix, change, cause):
    import safetensors.torch
    import torch

    store_in_four_bits(checkpoint, settings)
    path, name = checkpoint / "model.safetensors", f"model.layers.1.mlp.experts.2.up_proj.weight{suffix}"
    stored = safetensors.torch.load(path.read_bytes())
    changed = change(torch, stored.pop(name, None))
    safetensors.torch.save_file(stored | ({} if changed is None else {name: changed}), path)
    with pytest.raises(BadInput, match=cause):
        import_model(checkpoint, tmp_path / "model")
