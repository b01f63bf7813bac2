"""Each family against `transformers`, on tiny checkpoints made here."""

import datetime
import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.importing import import_model
from shoal.model.reference import Reference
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
FAMILIES = {
    "granite": GRANITE,
    "granite with biases": GRANITE | {"attention_bias": True, "tie_word_embeddings": False},
    "qwen": QWEN | {"norm_topk_prob": True},
    "qwen with raw gates": QWEN | {"norm_topk_prob": False, "head_dim": 128},
}


def make_checkpoint(folder, settings, dtype="bfloat16"):
    """Returns the model and the tokenizer as `transformers` has them."""
    import torch  # Here, so that collecting the other tests stays quick.
    import transformers

    torch.manual_seed(0)
    torch.set_num_threads(1)
    peer = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(**COMMON | settings)
    )
    with torch.no_grad():
        for name, weight in peer.named_parameters():
            if "norm" in name:
                weight.uniform_(0.5, 1.5)
            else:
                weight.normal_(std=0.5 if "embed" in name else weight.shape[-1] ** -0.5)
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


@pytest.fixture(scope="module")
def qwen_folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("qwen")
    make_checkpoint(folder, QWEN, "float32")
    return folder


@pytest.fixture
def checkpoint(qwen_folder, tmp_path):
    return shutil.copytree(qwen_folder, tmp_path / "checkpoint")


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


@pytest.mark.parametrize("family", FAMILIES)
def test_logits_and_prompts_match_transformers(tmp_path, family):
    import torch

    peer, tokenizer = make_checkpoint(tmp_path / "checkpoint", FAMILIES[family])
    model = import_model(tmp_path / "checkpoint", tmp_path / "model", slice_mb=0.12)
    reference = Reference(Model.open(tmp_path / "model"))
    messages = [
        {"role": "system", "content": " Café 🐟 "},
        {"role": "user", "content": " ".join(toy_words()[:90])},
    ]
    tokens = reference.text.encode_chat(messages)
    assert tokens == tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_dict=False)
    assert model.manifest.stop_tokens == [tokenizer.eos_token_id]
    assert all(len(layer) > 1 and layer[0].size_bytes <= 120_000 for layer in model.manifest.slices)

    with torch.no_grad():
        theirs = peer(torch.tensor([tokens])).logits[0].numpy()
    ours = np.array(list(reference.logits(tokens, 0)))
    errors = np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)
    # Rounding to int8 costs a few percent. Where the router is near a tie, it may also pick another expert.
    limit = 0.012 if "granite" in family else 0.04  # Granite's multipliers damp what each layer adds.
    assert np.median(errors) < limit and errors.mean() < 1.5 * limit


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
        ({"model_type": "deepseek_v3"}, "deepseek_v3"),
        ({"hidden_act": "gelu"}, "hidden_act"),
        ({"rope_parameters": {"rope_type": "yarn", "factor": 4}}, "rope_type = 'yarn'"),
        ({"rope_scaling": {"type": "linear"}}, "rope_scaling"),
        ({"use_sliding_window": True}, "use_sliding_window"),
        ({"mlp_only_layers": [0]}, "mlp_only_layers"),
        ({"quantization_config": {"quant_method": "fp8"}}, "quantization_config"),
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
