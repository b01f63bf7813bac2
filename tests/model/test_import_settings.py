"""Each setting of a checkpoint is read, known to be harmless, or refused by name."""

import json

import pytest
from tokenizers import Tokenizer

from benchmarks.model.deepseek_checkpoint import CONFIG as DEEPSEEK
from shoal.errors import BadInput
from shoal.importing.config import read_config
from shoal.importing.generation import read_generation
from shoal.model.toy_text import CHAT, toy_tokenizer
from tests.model import checkpoints

QWEN, GRANITE = checkpoints.COMMON | checkpoints.QWEN, checkpoints.COMMON | checkpoints.GRANITE


@pytest.mark.parametrize(
    ("config", "name"),
    [
        (QWEN | {"dual_chunk_attention_config": {"chunk_size": 128}}, "dual_chunk_attention_config"),
        (QWEN | {"layer_types": ["full_attention", "sliding_attention"]}, "layer_types"),
        (QWEN | {"scoring_func": "sigmoid"}, "scoring_func"),
        (QWEN | {"use_rope": False}, "use_rope = False"),
        (QWEN | {"quantization_config": {"modules_to_not_convert": ["a"] * 999}}, "quantization_config"),
        (QWEN | {"rope_scaling": {"type": "default", "mrope_section": [8, 8]}}, "mrope_section"),
        (QWEN | {"rope_scaling": {"factor": 4}}, "factor = 4"),
        (QWEN | {"rope_theta": 5.0, "rope_parameters": {"rope_theta": 6.0}}, "rope_theta two values"),
        (QWEN | {"num_experts": 8, "num_local_experts": 16}, "num_local_experts two values"),
        (QWEN | {"rope_scaling": checkpoints.YARN, "rope_parameters": {"rope_type": "llama3"}}, "llama3"),
        (GRANITE | {"sliding_window": 64}, "sliding_window"),
        (GRANITE | {"final_logit_softcapping": "3" * 999}, "final_logit_softcapping"),
        (DEEPSEEK | {"index_topk": 2048}, "index_topk"),
        (DEEPSEEK | {"rope_scaling": checkpoints.YARN | {"llama_4_scaling_beta": 1}}, "llama_4_scaling_beta"),
        (DEEPSEEK | {"quantization_config": {"quant_method": "fp8", "zero_point": True}}, "zero_point"),
    ],
)
def test_a_setting_that_is_not_computed_is_refused_in_a_sentence(config, name):
    with pytest.raises(BadInput, match=name) as refusal:
        read_config(config)
    assert len(str(refusal.value)) < 150


def test_yarn_may_be_added_beside_the_newer_place_of_rope_theta():
    yarn = {"rope_type": "yarn", "factor": 4.0}
    stretched = QWEN | {"rope_theta": None, "rope_parameters": None, "rope_scaling": yarn}
    newer = stretched | {"rope_parameters": {"rope_type": "default", "rope_theta": 1e6}}
    del newer["rope_theta"]
    assert read_config(newer) == read_config(stretched | {"rope_theta": 1e6})


def test_what_published_checkpoints_add_changes_nothing():
    added = {"sliding_window": 4096, "use_sliding_window": False, "max_window_layers": 48, "future": None}
    added |= {"layer_types": ["full_attention"] * 3, "_name_or_path": "a", "num_beams": 1, "use_cache": False}
    assert read_config(QWEN | added) == read_config(QWEN)


@pytest.mark.parametrize("setting", [{"num_beams": 4}, {"suppress_tokens": [7]}, {"stop_strings": "User:"}])
def test_a_way_of_sampling_that_is_not_followed_is_refused(tmp_path, setting):
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "generation_config.json").write_text(json.dumps({"top_k": 20, "typical_p": 1.0} | setting))
    with pytest.raises(BadInput, match=f"generation_config.json has {min(setting)}"):
        read_generation(tmp_path, Tokenizer.from_buffer(toy_tokenizer()), CHAT)
