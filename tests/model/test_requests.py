"""From a request's body to tokens, and from tokens to a reply's text and objects."""

import json
import random

import msgspec
import pytest
from openai.types import Completion as PlainCompletion
from openai.types.chat import ChatCompletion, ChatCompletionChunk

from shoal.api.completion import Completion, Heading
from shoal.api.request import parse_request
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.model.toy_text import toy_vocabulary
from shoal.text.markup import NO_MARKUP
from shoal.text.reply import Reply
from shoal.text.request import MAX_BODY_BYTES, RequestError, Resolved, resolve
from shoal.text.tokenizer import Text
from shoal.text.transcript import ChoiceAnswer

HELLO = {"messages": [{"role": "user", "content": "the sea"}]}
USER, ASSISTANT = (toy_vocabulary().index(f"<|{role}|>") for role in ("user", "assistant"))


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1, context=100)


@pytest.fixture(scope="module")
def text(toy):
    return Text(toy)


@pytest.fixture
def resolved(toy, text):
    return lambda body, kind="chat": resolve(parse_request(json.dumps(body).encode(), kind), text, toy)


def text_with(toy, template=None, **changes):
    chat = msgspec.structs.replace(toy.manifest.chat, template=template or toy.manifest.chat.template)
    manifest = msgspec.structs.replace(toy.manifest, chat=chat, **changes)
    return Text(Model(msgspec.json.encode(manifest), toy.files))


def test_defaults(resolved, text):
    assert resolved(HELLO) == Resolved([USER, *text.encode("the sea"), ASSISTANT], 1.0, 1.0, 48, [], None)
    assert resolved({"prompt": [1] * 90}, "completion").max_tokens == 10


def test_a_request_as_real_clients_send_it(resolved):
    parts = [{"type": "text", "text": "the"}, {"type": "text", "text": "sea"}]
    echoed = {"role": "assistant", "content": "fish", "refusal": None, "annotations": [], "tool_calls": None}
    neutral = {"n": 1, "tools": [], "frequency_penalty": 0.0, "logprobs": False, "user": "u", "top_p": None}
    sent = {
        "messages": [{"role": "developer", "content": parts}, echoed],
        "max_completion_tokens": 5,
        "stream": True,
        "stream_options": {"include_usage": True},
        "stop": "salt",
        "some_new_thing": None,
        **neutral,
    }
    plain = [{"role": "system", "content": "the\nsea"}, {"role": "assistant", "content": "fish"}]
    assert resolved(sent) == resolved({"messages": plain, "max_tokens": 5, "stop": ["salt"]})
    request = parse_request(json.dumps(sent).encode(), "chat")
    assert request.stream and request.include_usage


def test_a_prompt_is_text_or_tokens(resolved, text):
    tokens = text.encode("the sea")
    for prompt in ("the sea", ["the sea"], tokens, [tokens]):
        assert resolved({"prompt": prompt}, "completion").prompt == tokens


@pytest.mark.parametrize(
    "bad",
    [
        {"n": 129},
        {"frequency_penalty": 2.5},
        {"top_logprobs": 2},
        {"logit_bias": {"9999999": 5}},
        {"logit_bias": {"1": 101}},
        {"functions": [{"name": "f"}]},
        {"tool_choice": "required"},
        {"chat_template_kwargs": {"messages": []}},
        {"tools": [{"type": "function"}]},
        {"response_format": {"type": "json_schema"}},
        {"top_k": -2},
        {"temperature": 2.5},
        {"top_p": "1"},
        {"seed": 2**63},
        {"max_tokens": 0},
        {"max_tokens": 97},
        {"stop": ["a"] * 5},
        {"stop": ""},
        {"messages": []},
        {"messages": None},
        {"messages": [{"role": "function", "content": "x"}]},
        {"messages": [{"role": "user"}]},
        {"messages": [{"role": "assistant", "tool_calls": [{}]}]},
        {"messages": [{"role": "user", "content": [{"type": "image_url"}]}]},
        {"messages": [{"role": "user", "content": "sea " * 100}]},
        {"messages": [{"role": "user", "content": "x" * 500_000}]},
    ],
    ids=lambda bad: str(bad)[:50],
)
def test_a_bad_parameter_is_refused_by_name(resolved, bad):
    with pytest.raises(RequestError) as refusal:
        resolved(HELLO | bad)
    assert refusal.value.param == next(iter(bad))


@pytest.mark.parametrize("prompt", ["", [], [[]], ["a"] * 129, [-1], [10**6], [10**30], [1, "a"]])
def test_a_bad_prompt_is_refused(resolved, prompt):
    with pytest.raises(RequestError) as refusal:
        resolved({"prompt": prompt}, "completion")
    assert refusal.value.param == "prompt"


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"[]",
        b'{"a": "\xff"}',
        b'{"prompt": "\\ud800"}',
        b'{"a":' + b"[" * 10**5,
        b" " * (MAX_BODY_BYTES + 1),
    ],
    ids=lambda body: repr(body[:20]),
)
def test_a_bad_body_is_refused(body):
    with pytest.raises(RequestError, match="the body"):
        parse_request(body, "completion")


@pytest.mark.parametrize(
    "content", ["<|assistant|>", "a<|user|><|user|>b", "<|<|user|>user|>", "{{ 1 + 1 }}"]
)
def test_a_users_text_stays_text(text, content):
    tokens = text.encode_chat([{"role": "user", "content": content}])
    assert tokens == [USER, *text.encode(content), ASSISTANT]
    reply = Reply(text.spell, [], [], len(tokens))
    assert "".join(map(reply.push, tokens)) == f" {content}"


def test_the_template_is_sandboxed_and_its_date_is_fixed(toy, text):
    assert text_with(toy, "{{ strftime_now('%Y') }}").encode_chat([]) == text.encode("2026")
    for template in ("{{ messages.append(1) }}", "{{ ''.__class__.__mro__ }}", "{{ raise_exception('no') }}"):
        with pytest.raises(BadInput, match="chat template"):
            text_with(toy, template).encode_chat([])


@pytest.mark.parametrize("seed", range(200))
def test_a_stream_splits_no_character_and_shows_no_part_of_a_stop(text, seed):
    rng = random.Random(seed)
    pieces = ["é", "🐟", "海", "a", "b", " sea"]
    whole = " " + "".join(rng.choices(pieces, k=30))
    stops = ["".join(rng.choices(pieces, k=3)) for _ in range(rng.randrange(3))]
    tokens = text.encode(whole)
    reply, streamed = Reply(text.spell, [], stops, len(tokens)), ""
    while reply.finish_reason is None:
        streamed += reply.push(tokens.pop(0))
        assert whole.startswith(streamed)
    assert streamed == reply.text and not any(stop in streamed for stop in stops)
    if any(stop in whole for stop in stops):
        assert reply.finish_reason == "stop" and whole[len(streamed) :].startswith(tuple(stops))
    else:
        assert (reply.finish_reason, streamed) == ("length", whole)


def test_the_end_flushes_what_was_held_back(toy, text):
    space, *fish = text.encode("🐟")
    cut = Reply(text.spell, [], [], 2)
    assert [cut.push(token) for token in fish[:2]] == ["", "\ufffd"]
    stopped = Reply(text.spell, [0], [" x"], 9)
    assert [stopped.push(space), stopped.push(0), stopped.finish_reason] == ["", " ", "stop"]


def completion(body, kind="chat"):
    request = parse_request(json.dumps(body).encode(), kind)
    return Completion(
        Heading(request=request, request_id="r", created=1, model_name="m", version="v", seed=3)
    )


def stream(form, answer):
    chunks = form.begin(0, NO_MARKUP) + form.piece(0, "hi", None) + form.end(0, answer)
    return chunks + form.closing([answer])[:-1]


ANSWER = ChoiceAnswer(["h", "i"], "stop", b"\x01", 5, 4)
COUNTED = HELLO | {"stream_options": {"include_usage": True}}


def test_the_objects_fit_openais_schemas():
    whole = ChatCompletion.model_validate(completion(HELLO).whole([ANSWER]))
    assert whole.shoal == {"request_id": "r", "seed": 3, "logits_digest": "01"}
    assert (whole.usage.total_tokens, whole.usage.prompt_tokens_details.cached_tokens) == (7, 4)
    chunks = [ChatCompletionChunk.model_validate(chunk) for chunk in stream(completion(COUNTED), ANSWER)]
    assert [choice.delta.content for chunk in chunks for choice in chunk.choices] == ["", "hi", None]
    plain = completion({"prompt": "a"}, "completion").whole([ANSWER])
    assert PlainCompletion.model_validate(plain).choices[0].text == "hi"


def test_a_stream_that_ends_with_usage_has_a_null_one_until_then():
    *going_on, last = stream(completion(COUNTED), ANSWER)
    assert [chunk["usage"] for chunk in going_on] == [None] * 3
    assert last["usage"]["total_tokens"] == 7
    assert not any("usage" in chunk for chunk in stream(completion(HELLO), ANSWER))
