"""Which tokens an answer lists with their scores, and where it says that they stand."""

import json

import msgspec
import numpy as np
import pytest

from shoal.api.completion import Completion, Heading
from shoal.api.request import parse_request
from shoal.model.toy import make_toy
from shoal.text.grammar import Vocabulary
from shoal.text.request import lowest_revision, resolve_batch
from shoal.text.scores import score
from shoal.text.transcript import ChoiceAnswer, Transcript
from tests.model.grammars import spelled
from tests.model.test_tools import AUTO, CALL, THINKS, prepare

JSON = {"response_format": {"type": "json_object"}}


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1)


def answer_to(vocabulary, resolved, tokens):
    transcript, logits = Transcript(vocabulary, resolved), np.zeros(max(tokens) + 1, "f4")
    for token in tokens:
        if not transcript.finish_reason:
            transcript.push(token, score(logits, token, 0).pack())
    return transcript.answer(b"", 0)


def logprobs(request, answer, name):
    """As the whole answer and its stream both give them."""
    heading = Heading(request=request, request_id="r", created=0, model_name="m", version="v", seed=0)
    stream = Completion(heading)
    chunks = stream.begin(0, answer.markup)
    for piece, scored in zip(answer.pieces, answer.scores, strict=True):
        chunks += stream.piece(0, piece, scored)
    parts = [chunk["choices"][0]["logprobs"] for chunk in chunks + stream.end(0, answer)]
    whole = Completion(heading).whole([answer])["choices"][0]["logprobs"][name]
    assert [each for part in parts if part for each in part[name]] == whole
    return whole


@pytest.mark.parametrize(
    ("body", "text", "content"),
    [
        ({}, "sø 🐟 ", "sø 🐟 "),
        ({}, "<think>hm</think>\n\nyes", "yes"),
        ({}, " <thing", " <thing"),
        ({"stop": "bc"}, "abb abc", "abb a"),
        (AUTO, CALL, ""),
        (AUTO, f"<think>hm</think>So <b\n{CALL}", "So <b"),
        (AUTO, "a <tool", "a <tool"),
        (AUTO, f"So\n{CALL} done", "So done"),
        (AUTO, "No<tool_call>[] call", "No call"),
        (JSON, '{"n": [1, 2,3,\n "ø"]}', '{"n": [1, 2,3,\n "ø"]}'),
        (JSON, '```json\n{"a": 1, "b": 2}', '{"a": 1, "b": 2}'),
        (JSON, '{"n": [1,], "m": [2, ]}', '{"n": [1,], "m": [2, ]}'),
        (JSON | {"max_tokens": 10}, '{"n": [1, 2]}', '{"n": [1, '),
        (JSON | {"stop": " 2"}, '{"n": [1, 2]}', '{"n": [1,'),
        (JSON | {"stop": ", "}, '{"n": [1, 2]}', '{"n": [1'),
    ],
)
def test_a_chat_lists_just_the_tokens_of_its_content(toy, body, text, content):
    vocabulary, request, resolved = prepare(toy, THINKS, body | {"logprobs": True}, stop_tokens=[0])
    listed = logprobs(request, answer_to(vocabulary, resolved, [*spelled(text), 0]), "content")
    assert [each["bytes"] for each in listed] == [[byte] for byte in content.encode()]
    assert lowest_revision(request, vocabulary.text) == (
        10 if "tools" in body else 8 if JSON.keys() & body else 2
    )


def test_an_answer_keeps_the_list_of_the_revision_that_made_it(toy):
    vocabulary, request, resolved = prepare(toy, THINKS, AUTO | {"logprobs": True}, stop_tokens=[0])
    answer = answer_to(vocabulary, resolved, [*spelled(f"So{CALL} done"), 0])
    listed = logprobs(request, msgspec.structs.replace(answer, revision=6), "content")
    assert "".join(each["token"] for each in listed) == f"So{CALL} done"


def test_a_comma_that_is_held_back_has_its_own_offset(toy):
    vocabulary, body = Vocabulary(toy), JSON | {"prompt": "so:", "logprobs": 0, "max_tokens": 11}
    request = parse_request(json.dumps(body).encode(), "completion")
    answer = answer_to(vocabulary, resolve_batch(request, vocabulary)[0], spelled('{"n": [1, 2'))
    assert logprobs(request, answer, "text_offset") == list(range(3, 14))


def test_an_answer_that_release_0_2_0_stored_lists_what_it_did(toy):
    vocabulary, request, resolved = prepare(toy, THINKS, {"logprobs": True}, stop_tokens=[0])
    stored = msgspec.msgpack.decode(
        msgspec.msgpack.encode(answer_to(vocabulary, resolved, [*spelled("a"), 0]))
    )
    stored["scores"] = [fields[:3] for fields in stored["scores"]]
    answer = msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=ChoiceAnswer)
    assert len(logprobs(request, answer, "content")) == 2


@pytest.mark.parametrize("prompt", ["sø:", spelled("sø:")])
def test_offsets_count_from_the_start_of_the_prompt(toy, prompt):
    vocabulary, body = Vocabulary(toy), {"prompt": prompt, "logprobs": 0, "max_tokens": 4}
    request = parse_request(json.dumps(body).encode(), "completion")
    answer = answer_to(vocabulary, resolve_batch(request, vocabulary)[0], spelled("aøb"))
    assert logprobs(request, answer, "text_offset") == [3, 4, 4, 5]
    assert lowest_revision(request, vocabulary.text) == 2


@pytest.mark.parametrize(("prompt", "added"), [(spelled("ø€ø"), ""), ("ø€ø", " ")])
def test_with_an_echo_each_token_has_its_own_characters_offset_too(toy, prompt, added):
    vocabulary, body = Vocabulary(toy), {"prompt": prompt, "logprobs": 0, "max_tokens": 4, "echo": True}
    request = parse_request(json.dumps(body).encode(), "completion")
    answer = answer_to(vocabulary, resolve_batch(request, vocabulary)[0], spelled(added + "ø€øaøb")[1:])
    assert logprobs(request, answer, "text_offset") == [0] * len(added) + [0, 0, 1, 1, 1, 2, 2, 3, 4, 4, 5]
    assert lowest_revision(request, vocabulary.text) == 3
