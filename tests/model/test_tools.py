"""Tools and thinking: what the model is shown, what it may write, and what is made of that."""

import json
import random
import re

import msgspec
import numpy as np
import pytest

from shoal.api.adapters import format_of
from shoal.api.completion import Heading
from shoal.api.request import parse_request
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.model.toy_text import CHAT
from shoal.reference import Reference
from shoal.text.fields import RequestError
from shoal.text.grammar import Follower, Vocabulary
from shoal.text.markup import Markup, Splitter
from shoal.text.request import check_grammar, resolve_batch
from shoal.text.transcript import Transcript
from tests.model.grammars import spelled, writes

TURNS = "{% for turn in messages %}<|user|>{{ turn.role }}:{{ turn.content }}{% endfor %}<|assistant|>"
THINKS = TURNS + "{% if enable_thinking is false %}<think></think>{% endif %}"
ALWAYS_THINKS = TURNS + "<think>\n"
LISTS = "{# <|tool_call|> #}{{ tools | tojson }}" + TURNS
TAGS = (
    "{{ tools | tojson }}{% for turn in messages %}{{ turn.content }}{% for call in turn.tool_calls %}"
    '<tool_call>{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}'
    "{% endfor %}{% endfor %}<|assistant|>"
)
OTHER_TAGS = (
    "{{ tools | tojson }}{% for turn in messages %}{% for call in turn.tool_calls %}"
    "<tool_call>{{ call.function | tojson }}{% endfor %}{% endfor %}" + TURNS
)

DEPTH = {"type": "object", "properties": {"sea": {"type": "string"}}, "required": ["sea"]}
TOOLS = [
    {
        "type": "function",
        "function": {"name": "depth", "description": "<|system|>", "parameters": DEPTH, "strict": True},
    },
    {"type": "function", "function": {"name": "tide", "strict": True}},
]
HELLO = {"messages": [{"role": "user", "content": "hello"}]}
JSON = {"response_format": {"type": "json_object"}}
ARGUMENTS = r'{"sea": "}\"{<tool_call>\\"}'
CALL = f'<tool_call>\n{{"name": "depth", "arguments": {ARGUMENTS}}}\n</tool_call>'
LATE = f'<tool_call>\n{{"arguments": {ARGUMENTS}, "name": "depth"}}\n</tool_call>'
TIDE = '<tool_call>\n{"name": "tide", "arguments": {}}\n</tool_call>'


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1)


def prepare(toy, template, body, **changes):
    chat = msgspec.structs.replace(CHAT, template=template, variables={"tools": None})
    manifest = msgspec.structs.replace(toy.manifest, chat=chat, **changes)
    vocabulary = Vocabulary(Model(msgspec.json.encode(manifest), toy.files))
    request = parse_request(json.dumps(HELLO | {"max_tokens": 500} | body).encode(), "chat")
    (resolved,) = resolve_batch(request, vocabulary)
    check_grammar(request, resolved, vocabulary)
    return vocabulary, request, resolved


def answer_if_allowed(toy, template, body, text, marks=()):
    """The choice that a client gets if the model writes this text, or None if its constraint forbids it."""
    vocabulary, request, resolved = prepare(toy, template, body, stop_tokens=[0])
    parts = re.split(f"({'|'.join(marks) or '(?!)'})", text)  # These marks are the tokens from 1 on.
    tokens = [
        token for part in parts for token in ([marks.index(part) + 1] if part in marks else spelled(part))
    ]
    tokens.append(0)
    if not writes(vocabulary, resolved.options, tokens):
        return None
    transcript = Transcript(vocabulary, resolved)
    for token in tokens:
        if not transcript.finish_reason:
            transcript.push(token, b"")
    heading = Heading(request=request, request_id="r", created=0, model_name="m", version="v", seed=0)
    (choice,) = format_of(heading).whole([transcript.answer(b"", 0)])["choices"]
    message = choice["message"]
    calls = [tuple(call["function"].values()) for call in message.get("tool_calls", [])]
    assert choice["finish_reason"] == ("tool_calls" if calls else "stop")
    return message.get("reasoning_content"), message["content"], calls


AUTO, REQUIRED = {"tools": TOOLS}, {"tools": TOOLS, "tool_choice": "required"}
NAMED = {"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "tide"}}}
NONE = {"tools": TOOLS, "tool_choice": "none"}
CALLED = {"role": "assistant", "tool_calls": [{"id": "1", "function": {"name": "tide", "arguments": "{}"}}]}
AFTER_A_CALL = {"messages": [*HELLO["messages"], CALLED, {"role": "tool", "content": "low"}]}
DEEP = ("depth", ARGUMENTS)


@pytest.mark.parametrize(
    ("template", "body", "text", "expected"),
    [
        (TURNS, {}, "<think>a</think>" + CALL, (None, "<think>a</think>" + CALL, [])),
        (TURNS, AUTO, " just <tool text \n", (None, " just <tool text \n", [])),
        (TURNS, AUTO, CALL, (None, None, [DEEP])),
        (TURNS, AUTO, f"One moment.\n{CALL}\n{TIDE}", (None, "One moment.", [DEEP, ("tide", "{}")])),
        (
            TURNS,
            AUTO,
            '<tool_call>{\n  "name":"tide",\n  "arguments":{}\n}</tool_call>\n',
            (None, None, [("tide", "{}")]),
        ),
        (TURNS, AUTO | {"stop": ["\n", "sea"]}, f"So{CALL}", (None, "So", [DEEP])),
        (TURNS, AUTO | {"stop": ["o<"]}, f"So{CALL}", (None, "So", [DEEP])),
        (TURNS, AUTO | {"stop": ["\n"]}, f"So\nthen{CALL}", (None, "So", [])),
        (THINKS, {"stop": ["\n\n", "yes"]}, "<think>yes\n\n</think>\n\nno\n\nyes", ("yes", "no", [])),
        (THINKS, {"stop": ["<th"]}, " <thing", (None, " ", [])),
        (THINKS, {"stop": ["ab"]}, "a", (None, "a", [])),
        (ALWAYS_THINKS, {"stop": ["."]}, "hm.</think>yes. no", ("hm.", "yes", [])),
        (TURNS, AUTO, f"{LATE}\n{TIDE}\n{LATE}", (None, None, [DEEP, ("tide", "{}"), DEEP])),
        (TURNS, AUTO, LATE.replace('"depth"', '"tide"'), None),
        (TURNS, AUTO, LATE.replace('"depth"', '"tide", "arguments": {}'), None),
        (TURNS, AUTO, LATE.replace('"sea"', '"lake"'), None),
        (TURNS, AUTO, "a <tool_call> b", (None, "a <tool_call> b", [])),
        (TURNS, AUTO, CALL.replace("depth", "other"), None),
        (TURNS, AUTO, CALL.replace('"sea"', '"lake"'), None),
        (TURNS, AUTO | {"parallel_tool_calls": False}, f"{CALL}\n{TIDE}", None),
        (TURNS, NONE, TIDE, None),
        (TURNS, NONE, "a <b> tool", (None, "a <b> tool", [])),
        (LISTS, NONE, 'So <|tool_call|>[{"name": "tide", "arguments": {}}]', None),
        (LISTS, NONE, "<tool_call >tide", None),
        (TURNS, NONE | JSON, TIDE, None),
        (TURNS, NONE | JSON, "{}", (None, "{}", [])),
        (TURNS, AFTER_A_CALL, TIDE, None),
        (TURNS, AFTER_A_CALL, "", (None, "", [])),
        (THINKS, NONE, f"<think>{TIDE}</think>no", (TIDE, "no", [])),
        (THINKS, NONE, f"<think>hm</think>{TIDE}", None),
        (ALWAYS_THINKS, NONE, "hm", ("hm", "", [])),
        (THINKS, AUTO, "<think>no <tool_call> now</think>hi", ("no <tool_call> now", "hi", [])),
        (THINKS, AUTO, f"<think>{TIDE} or not?</think>{CALL}", (f"{TIDE} or not?", None, [DEEP])),
        (ALWAYS_THINKS, AUTO, f"hm {TIDE}</think>hi", (f"hm {TIDE}", "hi", [])),
        (ALWAYS_THINKS, AUTO, f"hm {TIDE}\n{CALL}", ("hm", None, [("tide", "{}"), DEEP])),
        (ALWAYS_THINKS, AUTO, "hm", ("hm", "", [])),
        (THINKS, AUTO, "<think>hm " + CALL.replace('"sea"', '"lake"'), None),
        (THINKS, AUTO, "<think>hm</think>a <tool_call> b", ("hm", "a <tool_call> b", [])),
        (THINKS, AUTO, "a <think> <tool_call> b</think>", (None, "a <think> <tool_call> b</think>", [])),
        (THINKS, AUTO, CALL, (None, None, [DEEP])),
        (TURNS, REQUIRED, "no", None),
        (TURNS, NAMED, CALL, None),
        (TURNS, NAMED, TIDE, (None, None, [("tide", "{}")])),
        (TURNS, AUTO | JSON, ARGUMENTS, (None, ARGUMENTS, [])),
        (TURNS, AUTO | JSON, CALL, (None, None, [DEEP])),
        (TURNS, JSON, "[]", None),
        (LISTS, AUTO, '<|tool_call|>[{"name": "tide", "arguments": {}}]', (None, None, [("tide", "{}")])),
        (LISTS, AUTO, 'So <tool_call>[{"name": "tide", "arguments": {}}]', (None, "So", [("tide", "{}")])),
        (THINKS, {}, "<think>\nhm <\n</think>\n\nyes ", ("hm <", "yes ", [])),
        (THINKS, {}, "<thing> <think>", (None, "<thing> <think>", [])),
        (THINKS, {"reasoning_effort": "none"}, "<think>a", (None, "<think>a", [])),
        (THINKS, JSON, "<think>\n{ hm\n</think>\n\n{}", ("{ hm", "{}", [])),
        (THINKS, JSON, "{}", (None, "{}", [])),
        (THINKS, REQUIRED, f"<think>{TIDE}</think>\n{CALL}", (TIDE, None, [DEEP])),
        (THINKS, AUTO, f"<think>hm</think>\n\n{CALL}", ("hm", None, [DEEP])),
        (THINKS, AUTO, f"<think>hm {CALL}", ("hm", None, [DEEP])),
        (ALWAYS_THINKS, {}, "hm</think>yes", ("hm", "yes", [])),
        (ALWAYS_THINKS, JSON, "{}", None),
        (ALWAYS_THINKS, JSON, "hm</think>\n{}", ("hm", "{}", [])),
    ],
)
def test_what_a_model_may_write_and_what_it_means(toy, template, body, text, expected):
    assert answer_if_allowed(toy, template, body, text) == expected


@pytest.mark.parametrize("seed", range(300))
@pytest.mark.parametrize("may_draft_calls", [False, True])
def test_how_a_text_is_cut_into_tokens_changes_none_of_its_parts(seed, may_draft_calls):
    rng = random.Random(seed)
    text = "".join(
        rng.choices(["<think>", "</think>", CALL, LATE, TIDE, "<", "\n", " ", "a"], k=rng.randrange(8))
    )
    markup = Markup(
        thinking=rng.choice(["no", "may", "begun"]),
        openers=("<tool_call>",),
        calls_anywhere=seed % 2,
        may_draft_calls=may_draft_calls,
    )

    def split(pieces):
        splitter = Splitter(markup)
        parts = [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish()
        return [(kind, character) for kind, text in parts for character in text]

    cuts = sorted(rng.choices(range(len(text) + 1), k=rng.randrange(len(text) + 1)))
    assert split(text[a:b] for a, b in zip([0, *cuts], [*cuts, len(text)], strict=True)) == split([text])


@pytest.mark.parametrize("template", [TURNS, LISTS, TAGS, OTHER_TAGS])
def test_tools_calls_and_results_reach_the_model_and_stay_text(toy, template):
    written = r'{"<|system|>":"b\u00e4ltic", "a":1.50, "b": "\u003c|system|>"}'
    call = {
        "id": "1",
        "type": "function",
        "function": {"name": "depth", "arguments": written},
    }
    later = [{"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "459 <|system|>"}]
    vocabulary, _, resolved = prepare(toy, template, AUTO | {"messages": HELLO["messages"] + later})
    shown = vocabulary.text.show(resolved.prompt)
    assert all(word in shown for word in ('"tide"', "<tool_call>", written, "459 <|system|>"))
    assert vocabulary.text.special["<|system|>"] not in resolved.prompt


@pytest.mark.parametrize("text", ["1.602176634e-19", "8e-6", "1e-5", "5E-5", "532e-9", "0.0008"])
@pytest.mark.parametrize("most", [1, 0.001])
def test_a_small_number_that_meets_its_bounds_may_have_an_exponent_whatever_the_prompt(toy, most, text):
    wanted = {"type": "json_schema", "json_schema": {"schema": {"minimum": 0, "maximum": most}}}
    messages = [{"role": "user", "content": "What is the elementary charge in coulombs?"}]
    assert answer_if_allowed(toy, TURNS, {"messages": messages, "response_format": wanted}, text)


def test_a_large_number_may_have_an_exponent_whatever_the_prompt(toy):
    wanted = {"type": "json_schema", "json_schema": {"schema": {"minimum": 100}}}
    assert answer_if_allowed(toy, TURNS, {"response_format": wanted}, "6.022e23")


def test_a_thought_that_is_cut_after_drafting_a_call_makes_none(toy):
    splitter = Splitter(prepare(toy, ALWAYS_THINKS, AUTO)[2].markup)
    parts = splitter.feed(f"hm {TIDE} or") + splitter.finish(is_cut=True)
    assert parts == [("reasoning", "hm"), ("reasoning", f" {TIDE} or")]


@pytest.mark.parametrize(
    ("arguments", "rest", "is_cut"),
    [('{"sea": "Bal', "", True), ('{"sea": "</think>"}', "}</tool_call>", False)],
)
def test_a_call_that_release_0_2_0_stored_in_an_open_thought_stays_one(arguments, rest, is_cut):
    stored = {"thinking": "begun", "openers": ["<tool_call>"], "calls_anywhere": True}
    splitter = Splitter(msgspec.convert(stored, Markup))
    parts = splitter.feed(f'hm <tool_call>{{"name": "depth", "arguments": {arguments}{rest}')
    assert parts + splitter.finish(is_cut) == [
        ("reasoning", "hm"),
        ("call", "depth"),
        ("arguments", arguments),
    ]


MARKUP = [
    "<!DOCTYPE html>",
    "<p>low</p>",
    " <answer>low</answer>",
    "<?xml",
    "<toolbar>",
    "<tide>",
    "<3",
    "<no_tool>",
    "<low_tide>",
]
DATA = ['[{"name": "tide", "at": 6}]', '{"name": "ls", "arguments": []}', '{"arguments": {}}', "a <function>"]
CALL_TAGS = ["<tool_call >", "\n<TOOL_CALL>", "<|tool|", "<function_call>", "So <tool-call>"]
MARKUP += CALL_TAGS
MISSPELLED = [f"{tag}get_tide" for tag in CALL_TAGS]
DISGUISED = [
    '<get_tide at="6">',
    '[{"name": "get_tide", "arguments": {}}]',
    '{\n  "name": "get_tide",\n  "parameters": {}}',
    '[{"arguments": {"at": 6}, "name": "get_tide"}]',
    '<reply>{"name": "get_tide", "arguments": {}}</reply>',
]


@pytest.mark.parametrize("text", MARKUP + DATA + MISSPELLED + DISGUISED)
@pytest.mark.parametrize("is_offered", [False, True])
def test_a_model_that_may_not_call_may_write_markup_and_data_but_no_call(toy, is_offered, text):
    function = {"name": "get_tide", "arguments": "{}"}
    called = {"role": "assistant", "tool_calls": [{"id": "1", "function": function}]}
    earlier = [] if is_offered else [*HELLO["messages"], called, {"role": "tool", "content": "low"}]
    body = {"messages": [*earlier, {"role": "user", "content": "Give me only the source of a web page."}]}
    if is_offered:
        body |= NONE | {"tools": [*TOOLS, {"type": "function", "function": {"name": "get_tide"}}]}
    assert answer_if_allowed(toy, LISTS, body, text) == ((None, text, []) if text in MARKUP + DATA else None)


@pytest.mark.parametrize("body", [NONE, AFTER_A_CALL])
@pytest.mark.parametrize(
    ("template", "text"),
    [(TURNS, TIDE), (TURNS, f"So {TIDE}"), (LISTS, "So <|tool_call|>[]"), (THINKS, f"<think></think>{TIDE}")],
)
def test_it_is_kept_from_a_call_in_its_own_marks(toy, body, template, text):
    assert answer_if_allowed(toy, template, body, "So")
    assert not answer_if_allowed(toy, template, body, text)


def test_a_model_sees_tools_that_it_may_not_call(toy):
    vocabulary, _, resolved = prepare(toy, TURNS, NONE)
    assert all(
        words in vocabulary.text.show(resolved.prompt) for words in ('"tide"', "No tool can be called")
    )
    assert prepare(toy, TURNS, NONE | {"ignore_eos": True})[2].options.ignore_eos


def test_thinking_is_turned_off_by_either_name(toy):
    def thinks(body):
        return prepare(toy, THINKS, body)[2].markup.thinking == "may"

    by_variable, by_effort = (
        {"chat_template_kwargs": {"enable_thinking": False}},
        {"reasoning_effort": "none"},
    )
    assert [thinks(body) for body in ({}, by_variable, by_effort)] == [True, False, False]


def test_a_models_defaults_fill_only_what_the_request_leaves_out(toy):
    defaults = {"sampling_defaults": {"temperature": 0.6, "top_k": 20.0, "top_p": 0.9}}
    resolved = prepare(toy, TURNS, {"top_p": 1}, **defaults)[2]
    assert (resolved.temperature, resolved.top_p, resolved.options.top_k) == (0.6, 1, 20)
    assert prepare(toy, TURNS, {"top_k": 0}, **defaults)[2].options.pack() == b""


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "array", "uniqueItems": True},
        {"$ref": "https://example.com/schema"},
        {"type": "x"},
        {"properties": {f"p{number}": {"type": "string"} for number in range(5000)}},
        {"enum": []},
    ],
    ids=lambda schema: str(schema)[:30],
)
def test_a_schema_that_cannot_be_enforced_is_refused(toy, schema):
    with pytest.raises(RequestError, match="schema is not supported") as refusal:
        prepare(toy, TURNS, {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}})
    assert refusal.value.param == "response_format"


def test_only_a_strict_tool_is_refused_for_a_keyword_that_cannot_be_enforced(toy):
    function = {"name": "f", "parameters": {"properties": {"a": {"type": "array", "uniqueItems": True}}}}
    vocabulary, _, resolved = prepare(toy, TURNS, {"tools": [{"type": "function", "function": function}]})
    assert np.any(Follower(vocabulary, resolved.options).allowed_after([]))
    with pytest.raises(RequestError, match="uniqueItems"):
        prepare(toy, TURNS, {"tools": [{"type": "function", "function": function | {"strict": True}}]})


def test_the_prompt_says_when_an_order_of_keys_is_fixed(toy):
    def shown(count, **more):
        function = {"name": "f", "parameters": {"required": [f"k{at}" for at in range(count)]}} | more
        vocabulary, _, resolved = prepare(toy, TURNS, {"tools": [{"type": "function", "function": function}]})
        return vocabulary.text.show(resolved.prompt)

    assert 'keys in this order: ["k0", "k1", ' in shown(65, strict=True)
    assert "order" not in shown(64, strict=True) + shown(65)


def test_a_tool_that_is_too_large_loses_only_its_own_constraint(toy):
    huge = {"properties": {"a": {"enum": [f"{at:090}" for at in range(5000)]}}}
    body = {"tools": [*TOOLS, {"type": "function", "function": {"name": "huge", "parameters": huge}}]}
    template = TAGS.replace(
        "tools | tojson", "(tools or [])[:1]"
    )  # The context has no room for the huge one.
    assert answer_if_allowed(toy, template, body, CALL.replace("depth", "huge"))
    assert not answer_if_allowed(toy, template, body, CALL.replace("sea", "lake"))


@pytest.mark.parametrize(
    "odd",
    [
        *({"multipleOf": step} for step in (1e-18, 1 / 3, 2**32)),
        {"multipleOf": 0.01, "enum": [9.99, 0.07]},
        {"pattern": "a{3,2}"},
        {"type": "array", "minItems": 2**20, "items": {"pattern": "(a{999999}){999999}"}},
    ],
    ids=str,
)
def test_an_odd_tool_frees_no_other(toy, odd):
    shapes = {"depth": DEPTH | {"description": "deep " * 50}, "odd": {"properties": {"a": odd}}}
    functions = [
        {"name": name, "parameters": shape, "strict": name == "depth"} for name, shape in shapes.items()
    ]
    body = {"tools": [{"type": "function", "function": function} for function in functions]}
    assert answer_if_allowed(toy, TURNS, body, CALL)
    assert not answer_if_allowed(toy, TURNS, body, CALL.replace("sea", "lake"))


@pytest.mark.parametrize("seed", range(10))
def test_a_model_that_is_pushed_all_the_way_writes_a_plain_call(toy, seed):
    count = {"properties": {"n": {"type": "integer"}}, "required": ["n"], "additionalProperties": False}
    tools = [
        {"type": "function", "function": {"name": name, "parameters": count}} for name in ("add", "note")
    ]
    body = {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False, "seed": seed}
    unwanted = {"logit_bias": {"5": 100}}
    _, _, resolved = prepare(toy, CHAT.template, body | unwanted)
    text = Reference(toy).generate(resolved).text
    call = r' <tool_call> { "name" : "(add|note)" , "arguments" : { "n" : -?\d } } </tool_call> '
    gap = r"(\s{0,3}|\s\s\r\n)"  # A token for each byte. Only a line break that has begun gets a fourth.
    assert re.fullmatch(call.replace(" ", gap), text)


@pytest.mark.parametrize(
    ("begun", "thinking"), [("So <|user|> ", "no"), ("<think>hm", "begun"), ("<think>hm</think>So", "no")]
)
def test_a_message_that_is_continued_ends_the_prompt(toy, begun, thinking):
    body = {"messages": [*HELLO["messages"], {"role": "assistant", "content": begun}]}
    vocabulary, _, resolved = prepare(toy, ALWAYS_THINKS, body | {"continue_final_message": True})
    assert vocabulary.text.show(resolved.prompt).endswith(f"assistant:{begun}")
    assert (resolved.markup.thinking, resolved.prompt.count(vocabulary.text.special["<|user|>"])) == (
        thinking,
        2,
    )
