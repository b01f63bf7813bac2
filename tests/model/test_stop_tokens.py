"""A leftover in config.json ends no reply, and a token that generation_config.json names does."""

import json

import pytest
from tokenizers import Tokenizer, models

from shoal.importing.generation import read_generation
from shoal.model.toy_text import CHAT

END, OTHER_END = 4, 5


@pytest.mark.parametrize(
    ("config", "generation", "stops"),
    [
        (2, END, [END]),
        (3, END, [END]),
        (OTHER_END, END, [END, OTHER_END]),
        (2, None, [2]),
        (END, [2, END], [2, 2, END]),
        (END, [3, END], [3, END]),
    ],
)
def test_a_piece_of_text_ends_a_reply_only_if_that_is_meant(tmp_path, config, generation, stops):
    tokenizer = Tokenizer(models.BPE({each: at for at, each in enumerate('!"#$')}, []))
    tokenizer.add_special_tokens(["<end>", "<other>"])
    for name, tokens in ("config.json", config), ("generation_config.json", generation):
        (tmp_path / name).write_text(json.dumps({"eos_token_id": tokens}))
    assert read_generation(tmp_path, tokenizer, CHAT).stop_tokens == stops
