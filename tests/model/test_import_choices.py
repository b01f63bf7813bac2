"""Where a checkpoint leaves a choice of weights or of prompts, the importer makes that of `transformers`."""

import json

import numpy as np
import pytest
import safetensors.numpy

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.text.template import compile_template
from shoal.text.tokenizer import Text
from tests.model.checkpoints import edit_json

INDEX = "model.safetensors.index.json"
HEAD, EMBEDDING = "lm_head.weight", "model.embed_tokens.weight"


def take_weights(folder):
    """Removes them from the folder."""
    weights = {}
    for path in folder.glob("*.safetensors"):
        weights |= safetensors.numpy.load_file(path)
        path.unlink()
    (folder / INDEX).unlink()
    return weights


def others(weights):
    return {name: np.ascontiguousarray(weight[::-1]) for name, weight in weights.items()}


def save(folder, indexed=(), **files):
    for stem, weights in files.items():
        safetensors.numpy.save_file(weights, folder / f"{stem}.safetensors")
    if indexed:
        weight_map = {name: f"{stem}.safetensors" for stem in indexed for name in files[stem]}
        (folder / INDEX).write_text(json.dumps({"metadata": {}, "weight_map": weight_map}))


def old_shards_beside_new_ones(folder, weights):
    save(folder, ["model_b"], model_a=others(weights), model_b=weights, model_c=others(weights))


def one_file_beside_an_index(folder, weights):
    save(folder, ["model_z"], model=weights, model_z=others(weights))


def shards_of_any_name(folder, weights):
    save(folder, ["first", "second"], first={HEAD: weights.pop(HEAD)}, second=weights)


def a_tensor_in_two_shards(folder, weights):
    save(
        folder,
        ["b", "a"],
        a=others(weights),
        b={HEAD: weights[HEAD], "model.rotary_emb.inv_freq": weights[HEAD]},
    )


def a_file_that_the_config_names(folder, weights):
    save(folder, model=others(weights), tuned=weights)
    edit_json(folder / "config.json", transformers_weights="tuned.safetensors")


def a_tied_head_with_its_own_values(folder, weights):
    save(folder, model=weights)
    edit_json(folder / "config.json", tie_word_embeddings=True)


def a_tied_head_and_no_embedding(folder, weights):
    del weights[EMBEDDING]
    a_tied_head_with_its_own_values(folder, weights)


@pytest.mark.parametrize(
    "arrange",
    [
        old_shards_beside_new_ones,
        one_file_beside_an_index,
        shards_of_any_name,
        a_tensor_in_two_shards,
        a_file_that_the_config_names,
        a_tied_head_with_its_own_values,
        a_tied_head_and_no_embedding,
    ],
)
def test_the_weights_are_those_that_transformers_loads(checkpoint, tmp_path, arrange):
    import transformers

    arrange(checkpoint, take_weights(checkpoint))
    imported = import_model(checkpoint, tmp_path / "model")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(checkpoint).state_dict()
    save(checkpoint, plain={name: weight.numpy() for name, weight in loaded.items()})
    edit_json(checkpoint / "config.json", transformers_weights="plain.safetensors", tie_word_embeddings=False)
    assert imported.manifest.files() == import_model(checkpoint, tmp_path / "plain").manifest.files()


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("adapter_config.json", {}, "adapter"),
        (INDEX, {"weight_map": {HEAD: "../elsewhere.safetensors"}}, "outside its folder"),
        (INDEX, {"weight_map": {HEAD: "lost.safetensors"}}, "lost.safetensors"),
        (INDEX, [], INDEX),
        (INDEX, None, "has no model.safetensors or"),
    ],
)
def test_weights_that_transformers_would_change_or_not_find_are_refused(
    checkpoint, tmp_path, name, content, cause
):
    (checkpoint / name).unlink() if content is None else (checkpoint / name).write_text(json.dumps(content))
    with pytest.raises(BadInput, match=cause):
        import_model(checkpoint, tmp_path / "model")


MESSAGES = [{"role": "user", "content": "sea <é>"}, {"role": "assistant", "content": "fish"}]
TOOLS = [{"type": "function", "function": {"name": "f"}}]
NAMED = [
    {"name": "tool_use", "template": "\n {{ tools | length }} tools\n  "},
    {"name": "default", "template": " a\n\n"},
]
PROMPTS = {
    "tools": {
        "chat_template.jinja": "{{ tools is not none }} {{ tools is defined }} {{ documents is none }}"
    },
    "generation": {
        "chat_template.jinja": "{% set x = 1 %}{% for m in messages %}\n  {% generation %}\n{% set x = 2 %}"
        "{{ m.content }}{{ loop.index }}\n  {%- endgeneration %}\n{{ x }}{% endfor %}"
    },
    "json": {"chat_template.jinja": "{{ messages | tojson }}{{ messages | tojson(true, 2) }}\r\n\r\n"},
    "named templates": {"chat_template.jinja": None, "tokenizer_config.json": {"chat_template": NAMED}},
    "a file beside the settings": {"tokenizer_config.json": {"chat_template": NAMED}},
    "more files": {
        "additional_chat_templates/tool_use.jinja": "{% macro m() %}tools{% endmacro %}{{ m() }}\n"
    },
    "named tokens": {
        "chat_template.jinja": "{{ sep_token }}a{{ mask_token }}b{{ boi_token }}c{{ new_token }}",
        "tokenizer_config.json": {
            "sep_token": "<|start|>",
            "boi_token": "<|end|>",
            "extra_special_tokens": {"new_token": "<|new|>"},
        },
    },
    "the map of special tokens": {
        "chat_template.jinja": "{{ bos_token }}a{{ eos_token }}",
        "special_tokens_map.json": {"bos_token": {"content": "<|end|>"}, "eos_token": "<|start|>"},
    },
    "tokens that only the settings list": {
        "chat_template.jinja": "<think>a<|turn|>{{ bos_token }}",
        "special_tokens_map.json": {"bos_token": "<|end|>"},
        "tokenizer_config.json": {
            "added_tokens_decoder": {
                "401": {"content": "<think>"},
                "400": {"content": "<|turn|>", "special": True},
            }
        },
    },
}


@pytest.mark.parametrize("case", PROMPTS)
def test_prompts_are_those_that_transformers_makes(checkpoint, tmp_path, case):
    import transformers

    for name, content in PROMPTS[case].items():
        path = checkpoint / name
        path.parent.mkdir(exist_ok=True)
        if content is None:
            path.unlink()
        elif isinstance(content, str):
            path.write_bytes(content.encode())
        else:
            path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | content))
    model, theirs = (
        import_model(checkpoint, tmp_path / "model"),
        transformers.AutoTokenizer.from_pretrained(checkpoint),
    )
    prompt = theirs.apply_chat_template(MESSAGES, add_generation_prompt=True, return_dict=False)
    assert Text(model).encode_chat(MESSAGES) == prompt
    with_tools = compile_template(model.manifest.chat).render(messages=MESSAGES, tools=TOOLS)
    assert with_tools == theirs.apply_chat_template(MESSAGES, tools=TOOLS, tokenize=False)
