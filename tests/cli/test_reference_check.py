import codecs
import copy
import json
import tracemalloc

import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.model.toy import make_toy
from shoal.reference.sweep import Sweeper
from tests.clusters import chat_body

SCHEMA = {"type": "object", "properties": {"ok": {"type": "boolean"}}, "required": ["ok"]}
TOOL = {
    "type": "function",
    "function": {"name": "ask", "parameters": SCHEMA | {"additionalProperties": False}},
}


def reference(folder, lines, *options, before=b""):
    given = before + b"".join(json.dumps(line).encode() + b"\r\n" for line in lines)
    return CliRunner().invoke(main, ["reference", str(folder), *options], input=given)


def record(folder, bodies, *options):
    replies = reference(folder, bodies, *options).stdout.splitlines()
    return [
        {"request": body, "response": json.loads(reply)} for body, reply in zip(bodies, replies, strict=True)
    ]


def verdicts(result):
    return result.exit_code, [line.partition(": ")[2] for line in result.output.splitlines()]


@pytest.fixture
def sweeps(monkeypatch):
    """How many sequences each sweep had."""
    counts, real = [], Sweeper.sweep
    monkeypatch.setattr(Sweeper, "sweep", lambda self, given: counts.append(len(given)) or real(self, given))
    return counts


@pytest.mark.parametrize("options", [[], ["--c-kernels"]])
@pytest.mark.parametrize("architecture", ["plain", "deepseek_v3"])
def test_many_replies_take_one_sweep_over_generated_slices(tmp_path, sweeps, architecture, options):
    make_toy(tmp_path / "whole", architecture=architecture)
    make_toy(tmp_path / "seeded", architecture=architecture, with_slices=False)
    bodies = [
        chat_body(1, 1),
        chat_body(2, 20, "sea " * 500),
        chat_body(3) | {"n": 2, "top_k": 5},
        chat_body(4),
    ]
    records = record(tmp_path / "whole", bodies)
    del records[-1]["request"]["seed"]
    result = reference(tmp_path / "seeded", records, "--check", *options, before=codecs.BOM_UTF8)
    assert (verdicts(result), sweeps) == ((0, ["equal"] * 4), [5])


def test_replies_whose_text_does_not_show_their_tokens_are_checked_too(tmp_path):
    make_toy(tmp_path, layers=2)
    third_word = record(tmp_path, [chat_body(1)])[0]["response"]["choices"][0]["message"]["content"].split()[
        2
    ]
    chats = [
        chat_body(1) | {"stop": third_word[1:]},
        chat_body(2, 60)
        | {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}}},
        chat_body(3, 100) | {"tools": [TOOL], "tool_choice": "required", "parallel_tool_calls": False},
    ]
    records = record(tmp_path, chats)
    assert records[-1]["response"]["choices"][0]["message"]["tool_calls"]
    assert verdicts(reference(tmp_path, records, "--check")) == (0, ["equal"] * 3)
    prompts = [
        {"prompt": ["the sea", "a fish"], "seed": 1, "max_tokens": n, "echo": True, "logprobs": 1}
        for n in (0, 5)
    ]
    result = reference(tmp_path, record(tmp_path, prompts, "--plain"), "--check", "--plain")
    assert verdicts(result) == (0, ["equal"] * 2)


def test_each_kind_of_wrong_reply_is_named(tmp_path):
    make_toy(tmp_path, layers=2)
    [right] = record(tmp_path, [chat_body(1)])
    records = [copy.deepcopy(right) for _ in range(7)]
    changed, cut, longer, stopped, *_ = (each["response"]["choices"][0] for each in records)
    words = changed["message"]["content"].split(" ")
    changed["message"]["content"] = " ".join([*words[:3], "é", *words[4:]])
    cut["message"]["content"] = " ".join(words[:-1])
    longer["message"]["content"] += " sea"
    stopped["finish_reason"] = "stop"
    records[4]["response"]["shoal"]["logits_digest"] = "0" * 64
    records[5]["request"]["seed"] = 2
    named = [
        f"its {part} differs" for part in ("text", "text", "text", "finish reason", "seed or digest", "text")
    ]
    assert verdicts(reference(tmp_path, records, "--check")) == (1, [*named, "equal"])


def test_what_cannot_be_checked_is_refused(tmp_path):
    model = make_toy(tmp_path, layers=1)
    make_toy(tmp_path / "other", layers=1, seed=1)
    records = record(tmp_path, [chat_body(1)])
    model.path(model.manifest.slices[0][0].hash).write_bytes(b"rot")
    for folder, lines, cause in (
        (tmp_path, [], "no reply"),
        (tmp_path, [chat_body(1)], "line 1: Object missing required field `request`"),
        (tmp_path / "other", records, "is of version"),
        (tmp_path, records, "is damaged"),
    ):
        result = reference(folder, lines, "--check")
        assert (result.exit_code, cause in result.output) == (2, True), result.output


def test_one_layer_is_in_memory_at_a_time(tmp_path):
    shape = {"experts": 8, "hidden": 512, "intermediate": 256, "architecture": "deepseek_v3"}
    model = make_toy(tmp_path, layers=24, **shape)
    records = record(tmp_path, [chat_body(1, 1)])
    tracemalloc.start()
    result = reference(tmp_path, records, "--check", "--c-kernels")
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert result.exit_code == 0
    assert peak_bytes < sum(model.manifest.files().values()) / 6
