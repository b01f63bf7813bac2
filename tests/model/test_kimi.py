"""Kimi K2: its tokenizer and its calls. The template is a stand-in, with the published one's marks."""

import base64
import json

import pytest

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.chat import read_tokenizer
from shoal.reference import Reference
from tests.model.checkpoints import DEEPSEEK, YARN, edit_json, make_checkpoint
from tests.model.test_importing import LIMITS, assert_logits_match
from tests.model.test_tools import ARGUMENTS, AUTO, DEEP, HELLO, NONE, answer_if_allowed, prepare, toy  # noqa: F401

BEGIN, END = "<|tool_calls_section_begin|>", "<|tool_calls_section_end|>"
CALL, GIVEN, CALLED = "<|tool_call_begin|>", "<|tool_call_argument_begin|>", "<|tool_call_end|>"
TEMPLATE = (
    "{% if tools %}{{ tools | tojson }}{% endif %}{% for turn in messages %}"
    "{% if turn.role == 'tool' %}[{{ turn.tool_call_id }}]{% endif %}{{ turn.content }}"
    f"{{% if turn.tool_calls %}}{BEGIN}{{% for call in turn.tool_calls %}}"
    f"{CALL}{{{{ call.id }}}}{GIVEN}{{{{ call.function.arguments }}}}{CALLED}{{% endfor %}}{END}{{% endif %}}"
    "<|im_end|>{% endfor %}"
)
WORDS = ["bc", "ab", "abc", "xyz", "12", "123", "1234", "aB", "'s", "  ", "海", "a海"]
FIRST_ADDED = 256 + len(WORDS)


def write_tokenizer(folder):
    tokens = [bytes([byte]) for byte in range(256)] + [word.encode() for word in WORDS]
    lines = (f"{base64.b64encode(token).decode()} {rank}\n" for rank, token in enumerate(tokens))
    (folder / "tiktoken.model").write_text("".join(lines))
    added = {1: "[EOS]", 2: "<|im_end|>"} | dict(enumerate([BEGIN, END, CALL, GIVEN, CALLED], 11))
    settings = {
        "added_tokens_decoder": {
            FIRST_ADDED + at: {"content": added[at], "special": at < 11} for at in added
        },
        "auto_map": {"AutoTokenizer": ["tokenization_kimi.TikTokenTokenizer", None]},
        "eos_token": "[EOS]",
    }
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))


def make_kimi(folder):
    """Returns the model as `transformers` has it, which knows it as DeepSeek-V3."""
    rope = YARN | {"beta_fast": 1.0, "beta_slow": 1.0, "mscale": 1.0, "mscale_all_dim": 1.0}
    own = {"n_group": 1, "topk_group": 1, "n_routed_experts": 12, "routed_scaling_factor": 2.827}
    own |= {"rope_parameters": rope, "vocab_size": FIRST_ADDED + 256, "eos_token_id": FIRST_ADDED + 2}
    peer, _ = make_checkpoint(folder, DEEPSEEK | own | {"max_position_embeddings": 2048})
    (folder / "tokenizer.json").unlink()
    (folder / "chat_template.jinja").write_text(TEMPLATE)
    write_tokenizer(folder)
    edit_json(folder / "config.json", model_type="kimi_k2", num_nextn_predict_layers=0)
    return peer


def call(name, arguments=ARGUMENTS):
    return f"{CALL}functions.{name}{GIVEN}{arguments}{CALLED}"


def test_its_logits_match_transformers(tmp_path):
    peer = make_kimi(tmp_path / "checkpoint")
    model = import_model(tmp_path / "checkpoint", tmp_path / "model")
    assert model.manifest.stop_tokens == [FIRST_ADDED + 1, FIRST_ADDED + 2]
    assert Reference(model).text.special[GIVEN] == FIRST_ADDED + 14
    assert_logits_match(Reference(model), peer, LIMITS["deepseek"])


@pytest.mark.parametrize(
    "pieces", ["abc|d", "xyz", "x|y|z|w", "123|4", "a|B", "a|'s", "a|海|.", "a|  | |b", "<|b|>"]
)
def test_text_is_split_as_tiktoken_splits_it(tmp_path, pieces):
    write_tokenizer(tmp_path)
    ranks = [256 + WORDS.index(each) if each in WORDS else ord(each) for each in pieces.split("|")]
    assert read_tokenizer(tmp_path, 999)[0].encode(pieces.replace("|", "")).ids == ranks


@pytest.mark.parametrize(
    ("ranks", "settings", "cause"),
    [
        ("version https://git-lfs.github.com/spec/v1\n", {}, "no usable token of rank 0"),
        ("YQ== 0\nYg== 2\n", {}, "no usable token of rank 1"),
        ("YQ== 0\n", {}, "lacks one for a byte"),
        (None, {"auto_map": {"AutoTokenizer": ["other.Tokenizer", None]}}, "is not Kimi's"),
        (None, {"added_tokens_decoder": {"7": {"content": "[EOS]"}}}, "7 is no added one"),
        (None, {"added_tokens_decoder": {FIRST_ADDED: {"content": "abc"}}}, "has already"),
    ],
)
def test_another_or_a_damaged_tokenizer_is_refused(tmp_path, ranks, settings, cause):
    write_tokenizer(tmp_path)
    edit_json(tmp_path / "tokenizer_config.json", **settings)
    if ranks:
        (tmp_path / "tiktoken.model").write_text(ranks)
    with pytest.raises(BadInput, match=cause):
        read_tokenizer(tmp_path, 999)


ODD_NAME = {"tools": [{"type": "function", "function": {"name": "a.b:1"}}]}


@pytest.mark.parametrize(
    ("body", "text", "expected"),
    [
        (
            AUTO,
            f"So.{BEGIN}{call('depth:0')}{call('tide:17', '{}')}{END}",
            (None, "So.", [DEEP, ("tide", "{}")]),
        ),
        (
            AUTO,
            f"{BEGIN} {CALL} functions.tide:0 {GIVEN} {{}} {CALLED} {END}",
            (None, None, [("tide", "{}")]),
        ),
        (ODD_NAME, f"{BEGIN}{call('a.b:1:0', '{}')}{END}", (None, None, [("a.b:1", "{}")])),
        (AUTO, f"{BEGIN}{call('depth')}{END}", None),
        (AUTO, f"{BEGIN}{call('other:0')}{END}", None),
        (AUTO, f"{BEGIN}{call('depth:0', '{}')}{END}", None),
        (NONE, f"{BEGIN}{call('depth:0')}{END}", None),
    ],
)
def test_its_calls_are_understood(toy, body, text, expected):  # noqa: F811
    assert answer_if_allowed(toy, TEMPLATE, body, text) == expected


@pytest.mark.parametrize(
    ("ids", "answered"), [("abc", "bac"), ("aba", "baa"), ("aaa", "aaa"), ([""] * 3,) * 2]
)
def test_any_ids_are_shown_as_its_own(toy, ids, answered):  # noqa: F811
    calls = [{"id": each, "function": {"name": name}} for each, name in zip(ids, "fgf", strict=True)]
    said = "102" if answered[0] == "b" else "012"
    results = [
        {"role": "tool", "tool_call_id": each, "content": text}
        for each, text in zip(answered, said, strict=True)
    ]
    first, second = ({"role": "assistant", "tool_calls": each} for each in (calls[:2], calls[2:]))
    messages = [*HELLO["messages"], first, *results[:2], second, results[2]]
    vocabulary, _, resolved = prepare(toy, TEMPLATE, AUTO | {"messages": messages})
    shown = vocabulary.text.show(resolved.prompt)
    assert '[{"function": {"description"' in shown
    for number, name in enumerate("fgf"):
        assert call(f"{name}:{number}", "{}") in shown and f"[functions.{name}:{number}]{number}" in shown
