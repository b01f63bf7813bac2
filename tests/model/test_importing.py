"""Each family against `transformers`, on tiny checkpoints made here."""

import datetime
import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy

from shoal.deploy.local import SHOAL
from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.config import read_config
from shoal.model.format import Model
from shoal.model.toy import toy_words
from shoal.model.trunk.rope import rope_frequencies
from shoal.reference import Reference
from tests.model.checkpoints import DEEPSEEK, FAMILIES, edit_json, make_checkpoint, store_in_fp8

# Granite's multipliers damp what each layer adds. DeepSeek's sharper attention and larger gates amplify it:
# `transformers` itself is off by 0.038 with weights rounded to int8, and a wrong setting by 0.1 or more.
LIMITS = {"granite": 0.012, "llama": 0.03, "qwen": 0.04, "glm": 0.04, "minimax": 0.04, "deepseek": 0.055}
MESSAGES = [
    {"role": "system", "content": " Café 🐟 "},
    {"role": "user", "content": " ".join(toy_words()[:90])},
]


def assert_logits_match(reference, peer, limit):
    """Rounding to int8 costs a few percent. Near a tie, the router may also pick another expert."""
    import torch

    tokens = reference.text.encode_chat(MESSAGES)
    with torch.no_grad():
        theirs = peer(torch.tensor([tokens])).logits[0].numpy()
    ours = np.array(list(reference.logits(tokens, 0)))
    errors = np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)
    assert np.median(errors) < limit and errors.mean() < 1.5 * limit


@pytest.mark.parametrize("family", FAMILIES)
def test_logits_and_prompts_match_transformers(tmp_path, family):
    peer, tokenizer = make_checkpoint(tmp_path / "checkpoint", FAMILIES[family])
    model = import_model(tmp_path / "checkpoint", tmp_path / "model", slice_mb=0.12)
    reference = Reference(Model.open(tmp_path / "model"))
    prompt = tokenizer.apply_chat_template(MESSAGES, add_generation_prompt=True, return_dict=False)
    assert reference.text.encode_chat(MESSAGES) == prompt
    assert model.manifest.stop_tokens == [tokenizer.eos_token_id]
    assert all(len(layer) > 1 and layer[0].size_bytes <= 120_000 for layer in model.manifest.slices)
    assert_logits_match(reference, peer, LIMITS[family.split()[0]])


def test_a_checkpoint_in_fp8_matches_transformers(tmp_path):
    import safetensors.torch
    import transformers

    make_checkpoint(tmp_path / "fp8", DEEPSEEK)
    plain = shutil.copytree(tmp_path / "fp8", tmp_path / "plain")
    safetensors.torch.save_file(store_in_fp8(tmp_path / "fp8"), plain / "model.safetensors")
    peer = transformers.AutoModelForCausalLM.from_pretrained(plain, dtype="float32")
    model = import_model(tmp_path / "fp8", tmp_path / "model")
    assert_logits_match(Reference(model), peer, LIMITS["deepseek"])
    assert model.manifest.files() == import_model(plain, tmp_path / "from-plain").manifest.files()


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"quantization_config": {"quant_method": "awq"}}, "awq"),
        ({"quantization_config": {"quant_method": "fp8"}}, "_scale_inv must be floats of shape"),
        ({"quantization_config": None}, "_scale_inv is not supported"),
        ({"num_nextn_predict_layers": 0}, "eh_proj"),
        ({"scoring_func": "softmax"}, "scoring_func"),
        ({"n_group": 3}, "3 equal groups"),
        ({"kv_lora_rank": 1024}, "rank must be from 16 to 512"),
    ],
)
def test_what_is_not_deepseek_v3s_own_is_refused_by_name(tmp_path, change, cause):
    make_checkpoint(tmp_path / "fp8", DEEPSEEK)
    store_in_fp8(tmp_path / "fp8")
    edit_json(tmp_path / "fp8" / "config.json", **change)
    with pytest.raises(BadInput, match=cause):
        import_model(tmp_path / "fp8", tmp_path / "model")
    assert not (tmp_path / "model").exists()


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"mscale": 0.7, "mscale_all_dim": 1.2},
        {"beta_fast": 8, "truncate": False, "attention_factor": 1.3},
    ],
)
def test_yarn_at_full_size_matches_transformers(settings):
    import transformers
    from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS, yarn_apply_mscale

    scaling = {"type": "yarn", "factor": 40, "original_max_position_embeddings": 4096} | settings
    theirs = transformers.DeepseekV3Config(rope_scaling=dict(scaling), max_position_embeddings=163840)
    ours = read_config(theirs.to_dict() | {"rope_scaling": scaling, "rope_parameters": None})
    frequencies, table_factor = ROPE_INIT_FUNCTIONS["yarn"](theirs, "cpu")
    assert ours.yarn.stretch(rope_frequencies(64, 1e4), 1e4) == pytest.approx(frequencies.numpy(), rel=1e-5)
    assert ours.yarn.table_factor == pytest.approx(table_factor)
    assert ours.architecture.attention_scale == pytest.approx(
        yarn_apply_mscale(theirs.rope_parameters, 192**-0.5)
    )


@pytest.mark.parametrize(("given", "context"), [(40_960, 131_072), (200_000, 200_000)])
def test_qwens_yarn_at_full_size_matches_transformers_and_lengthens_the_context(given, context):
    import transformers
    from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS

    scaling = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 32_768}
    settings = {"head_dim": 128, "rope_theta": 1e6, "max_position_embeddings": given}
    theirs = transformers.Qwen3MoeConfig(rope_scaling=dict(scaling), **settings)
    ours = read_config(theirs.to_dict() | settings | {"rope_scaling": scaling, "rope_parameters": None})
    frequencies, table_factor = ROPE_INIT_FUNCTIONS["yarn"](theirs, "cpu")
    assert ours.yarn.stretch(rope_frequencies(128, 1e6), 1e6) == pytest.approx(frequencies.numpy(), rel=1e-5)
    assert ours.yarn.table_factor == pytest.approx(table_factor)
    assert (ours.architecture.context, ours.architecture.attention_scale) == (context, 128**-0.5)


def test_a_model_without_experts_cannot_be_served(tmp_path):
    make_checkpoint(tmp_path / "checkpoint", FAMILIES["llama"])
    command = [*SHOAL, "up", "--dir", tmp_path / "up", "--model", tmp_path / "checkpoint"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert ended.returncode and "has no experts" in ended.stderr


def test_generation_defaults_are_kept(checkpoint, tmp_path):
    sampling = {"temperature": 0.6, "top_p": 0.9, "top_k": 20, "repetition_penalty": 1.05}
    path = checkpoint / "generation_config.json"
    edit_json(path, **sampling, min_p=None, do_sample=True, max_new_tokens=77, eos_token_id=[1, 9])
    manifest = import_model(checkpoint, tmp_path / "sampled").manifest
    assert (manifest.sampling_defaults, manifest.default_max_tokens) == (sampling, 77)
    assert manifest.stop_tokens == [1, 9]
    edit_json(path, do_sample=False)
    assert import_model(checkpoint, tmp_path / "greedy").manifest.sampling_defaults["temperature"] == 0
    edit_json(path, top_p=7)
    with pytest.raises(BadInput, match="top_p"):
        import_model(checkpoint, tmp_path / "refused")


def test_the_command_imports_without_torch(checkpoint, tmp_path):
    script = "import sys; sys.modules['torch'] = None; from shoal.cli.main import main; main()"
    options = ["--name", "tiny", "--date", "2030-02-03"]
    command = [sys.executable, "-c", script, "model", "import", checkpoint, tmp_path / "model", *options]
    printed = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    again = import_model(checkpoint, tmp_path / "again", name="tiny", date=datetime.date(2030, 2, 3))
    assert printed.strip() == Model.open(tmp_path / "model").version == again.version
    with pytest.raises(BadInput, match="already holds a model"):
        import_model(checkpoint, tmp_path / "model")


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"model_type": "mixtral"}, "mixtral"),
        ({"model_type": "deepseek_v3"}, "deepseek_v3"),
        ({"hidden_act": "gelu"}, "hidden_act"),
        ({"rope_parameters": {"rope_type": "llama3", "factor": 4}}, "rope_type = 'llama3'"),
        ({"rope_scaling": {"type": "linear"}}, "rope_scaling"),
        ({"use_sliding_window": True}, "use_sliding_window"),
        ({"mlp_only_layers": [0]}, "mlp_only_layers"),
        ({"quantization_config": {"quant_method": "gptq"}}, "quant_method = 'gptq'"),
        ({"head_dim": 24}, "head_dim"),
        ({"hidden_size": "wide"}, "hidden_size"),
        ({"num_hidden_layers": 4}, "no tensor model.layers.3"),
        ({"moe_intermediate_size": 32}, "must be floats of shape"),
    ],
)
def test_a_setting_that_cannot_be_reproduced_is_refused_by_name(checkpoint, tmp_path, change, cause):
    edit_json(checkpoint / "config.json", **change)
    with pytest.raises(BadInput, match=cause):
        import_model(checkpoint, tmp_path / "model")
    assert not (tmp_path / "model").exists()


def test_unknown_tensors_and_damaged_files_are_refused(checkpoint, tmp_path):
    extra = checkpoint / "model-extra.safetensors"
    safetensors.numpy.save_file({"model.layers.0.mlp.shared_expert.weight": np.ones(2, np.float32)}, extra)
    index = checkpoint / "model.safetensors.index.json"
    edit_json(index, weight_map=json.loads(index.read_text())["weight_map"] | {"extra": extra.name})
    with pytest.raises(BadInput, match="shared_expert"):
        import_model(checkpoint, tmp_path / "model")
    extra.write_bytes(extra.read_bytes()[:-3])
    with pytest.raises(BadInput, match=extra.name):
        import_model(checkpoint, tmp_path / "model")


def test_a_slice_too_small_and_another_kind_of_tokenizer_are_refused(checkpoint, tmp_path):
    with pytest.raises(BadInput, match="can't hold one expert"):
        import_model(checkpoint, tmp_path / "model", slice_mb=0.01)
    edit_json(checkpoint / "tokenizer.json", decoder={"type": "Fuse"})
    with pytest.raises(BadInput, match="ByteLevel"):
        import_model(checkpoint, tmp_path / "model")


def test_a_checkpoint_without_a_template_takes_only_plain_prompts(checkpoint, tmp_path):
    (checkpoint / "chat_template.jinja").unlink()
    text = Reference(import_model(checkpoint, tmp_path / "model")).text
    assert text.encode("sea")
    with pytest.raises(BadInput, match="/v1/completions"):
        text.encode_chat([{"role": "user", "content": "sea"}])
