"""A template opens the turn that the reply is read as, for any order of roles, or the request is refused."""

import itertools
import json
import threading

import msgspec
import pytest

from shoal.api.legacy import parse_as_before
from shoal.api.request import parse_request
from shoal.model.format import Model
from shoal.model.toy_text import CHAT
from shoal.text import steps, tokenizer
from shoal.text.earlier_calls import members_of
from shoal.text.fields import RequestError
from shoal.text.grammar import Vocabulary
from shoal.text.options import PLAIN
from shoal.text.request import lowest_revision, resolve_batch
from tests.model.grammars import spelled
from tests.model.test_tagged_calls import FORMS
from tests.model.test_tools import TURNS, toy  # noqa: F401

V32 = FORMS["deepseek"].template.replace("<｜Assistant｜>", "<|assistant|>").replace("<｜User｜>", "<|user|>")
GLM = FORMS["glm-5"].template
# Like DeepSeek V3.1's, it gathers system messages, and opens a turn only after the user's or a result.
HOISTING = (
    "{{ messages | selectattr('role', 'eq', 'system') | map(attribute='content') | join }}"
    "{% set rest = messages | rejectattr('role', 'eq', 'system') | list %}"
    "{% for m in rest %}<|user|>{{ m.content }}{% endfor %}"
    "{% if rest and rest[-1].role != 'assistant' %}<|assistant|>{% endif %}"
)
# Like MiniMax's, it wants a call before a result.
STRICT = (
    "{% for m in messages %}{% if m.role == 'tool' and loop.previtem.role != 'tool' "
    "and not loop.previtem.tool_calls %}{{ raise_exception('no call') }}{% endif %}{% endfor %}"
) + FORMS["minimax"].template
USER = {"role": "user", "content": "Hi"}


class Served:
    def __init__(self, toy, template, **changes):  # noqa: F811
        chat = msgspec.structs.replace(CHAT, template=template, variables={"tools": None})
        architecture = msgspec.structs.replace(toy.manifest.architecture, context=100_000)
        changes = {"stop_tokens": [0], "chat": chat, "architecture": architecture} | changes
        manifest = msgspec.structs.replace(toy.manifest, **changes)
        self.vocabulary = Vocabulary(Model(msgspec.json.encode(manifest), toy.files))

    def resolved(self, body, kind="chat", parse=parse_request):
        return resolve_batch(parse(json.dumps(body).encode(), kind), self.vocabulary)[0]

    def prompt(self, body, kind="chat"):
        return self.vocabulary.text.show(self.resolved(body, kind).prompt)

    def revision(self, body, kind="chat"):
        return lowest_revision(parse_request(json.dumps(body).encode(), kind), self.vocabulary.text)


def called(arguments):
    call = {"id": "1", "function": {"name": "f", "arguments": arguments}}
    return [USER, {"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "done"}]


def orders():
    for count in range(1, 5):
        for roles in itertools.product(["system", "user", "assistant", "tool"], repeat=count):
            yield [{"role": role, "content": f"{role}{at}"} for at, role in enumerate(roles)]


@pytest.mark.parametrize("thinking", [True, False])
def test_deepseeks_turn_is_open_and_has_no_words_of_others(toy, thinking):  # noqa: F811
    served, answered = Served(toy, V32), 0
    for messages in orders():
        body = {"messages": messages, "chat_template_kwargs": {"thinking": thinking}}
        try:
            resolved = served.resolved(body)
        except RequestError as refusal:
            assert "opens no turn" in str(refusal) and messages[-1]["role"] in ("assistant", "system")
            assert served.revision(body) == 10
            continue
        prompt, answered = served.vocabulary.text.show(resolved.prompt), answered + 1
        assert prompt.endswith("<think>" if thinking else "</think>")
        assert resolved.markup.thinking == ("begun" if thinking else "no")
        assert "think>system" not in prompt and all(each["content"] in prompt for each in messages)
    assert answered > 200


def test_a_template_that_gathers_system_messages_opens_a_turn_too(toy):  # noqa: F811
    served = Served(toy, HOISTING)
    for messages in orders():
        roles = [each["role"] for each in messages if each["role"] != "system"]
        if roles[-1:] in (["user"], ["tool"]):
            assert served.prompt({"messages": messages}).endswith("<|assistant|>")
        else:
            with pytest.raises(RequestError, match="opens no turn"):
                served.prompt({"messages": messages})


def test_a_template_that_shows_every_order_is_given_it_as_it_is(toy):  # noqa: F811
    served = Served(toy, TURNS)
    for messages in orders():
        if all(each["role"] != "tool" for each in messages):
            assert served.revision({"messages": messages}) < 10
            assert all(
                f"{m['role']}:{m['content']}" in served.prompt({"messages": messages}) for m in messages
            )


def test_an_agents_notes_leave_the_earlier_prompt_as_it_was(toy):  # noqa: F811
    served, messages, before = Served(toy, HOISTING), [USER], ""
    for turn in range(3):
        note = {"role": "system", "content": f"{turn} steps are done."}
        messages += [{"role": "assistant", "content": "So."}, USER, note]
        prompt = served.prompt({"messages": messages, "system": "Be brief."}, "message")
        assert prompt.startswith(before) and note["content"] in prompt
        before = prompt.removesuffix("<|assistant|>")


def test_words_between_and_after_a_responses_calls_are_of_their_turn(toy):  # noqa: F811
    calls = [{"type": "function_call", "call_id": id, "name": "f", "arguments": "{}"} for id in "ab"]
    results = [{"type": "function_call_output", "call_id": id, "output": f"got {id}"} for id in "ab"]
    said = [{"role": "assistant", "content": words} for words in ("And.", "Done.")]
    served, body = Served(toy, STRICT), {"input": [USER, calls[0], said[0], calls[1], said[1], *results]}
    together = {"input": [USER, {"role": "assistant", "content": "And. Done."}, *calls, *results]}
    assert served.prompt(body, "response") == served.prompt(together, "response")
    assert Served(toy, TURNS).revision(body, "response") == 10


@pytest.mark.parametrize(
    ("arguments", "members"),
    [
        *((none, {}) for none in ("null", " [] ", "{}", " ", "{", '{"a', '{"a"', '{"a": ')),
        ('{"a": 1, "b": "x\\ny', {"a": 1, "b": "x\ny"}),
        ('{"a": 1, "b": "x\\u00', {"a": 1, "b": "x"}),
        ('{"a": [1, 2', {"a": "[1, 2"}),
        ('{"a": 1,', {"a": 1}),
        ('{"a": 1} {"b": 2}', {"arguments": '{"a": 1} {"b": 2}'}),
        ("Oslo", {"arguments": "Oslo"}),
        ('{"a": "\\ud800"}', {"arguments": '{"a": "\\ud800"}'}),
    ],
)
def test_an_earlier_call_stays_a_call_of_its_tool_whatever_its_arguments(toy, arguments, members):  # noqa: F811
    served = Served(toy, STRICT)
    assert members_of(arguments) == members
    assert served.prompt({"messages": called(arguments)}) == served.prompt(
        {"messages": called(json.dumps(members))}
    )


@pytest.mark.parametrize("template", [GLM, TURNS])
@pytest.mark.parametrize("number", ["0.12345678901234567890123", "9007199254740993.0", "1e-400"])
def test_an_earlier_calls_long_decimals_are_shown_whole(toy, template, number):  # noqa: F811
    served, arguments = Served(toy, template), f'{{"a": {number}, "b": [{number}]}}'
    assert served.prompt({"messages": called(arguments)}).count(number) == 2
    use = {"role": "assistant", "content": [{"type": "tool_use", "id": "1", "name": "f", "input": "?"}]}
    body = json.dumps({"messages": [USER, use, USER]}).replace('"?"', arguments).encode()
    (resolved,) = resolve_batch(parse_request(body, "message"), served.vocabulary)
    assert served.vocabulary.text.show(resolved.prompt).count(number) == 2


LEVELS = "{{ reasoning_effort if reasoning_effort in ['low', 'high'] else 'max' }}" + TURNS + "<think>"


@pytest.mark.parametrize("template", [LEVELS, "{{ reasoning_effort }}" + TURNS + "<think>"])
def test_the_effort_none_is_refused_if_the_model_would_think_all_the_same(toy, template):  # noqa: F811
    served, body = Served(toy, template), {"messages": [USER], "reasoning_effort": "none"}
    with pytest.raises(RequestError, match="can't turn this model's thinking off"):
        served.resolved(body)
    assert served.revision(body) == 10


@pytest.mark.parametrize(("effort", "tokens"), [("minimal", 256), ("low", None), ("medium", 8192)])
def test_an_effort_that_the_template_does_not_know_has_its_budget(toy, effort, tokens):  # noqa: F811
    served, body = Served(toy, LEVELS), {"messages": [USER], "reasoning_effort": effort}
    budget = served.resolved(body).options.thinking_budget
    assert (budget and budget.tokens) == tokens and (served.revision(body) == 10) == bool(tokens)


def test_thinking_may_be_disabled_if_the_template_only_tidies_it_away(toy):  # noqa: F811
    served = Served(toy, TURNS.replace("turn.content", "turn.content.split('</think>')[-1]"))
    budget = served.resolved({"messages": [USER], "thinking": {"type": "disabled"}}, "message").options
    spell = served.vocabulary.spell
    assert budget.thinking_budget.forced(spelled("Hello"), spell) is None
    assert budget.thinking_budget.forced(spelled("<think>"), spell) is not None


def test_an_earlier_releases_id_keeps_the_edges_that_its_text_had(toy):  # noqa: F811
    served, body = Served(toy, TURNS + "<think>"), {"messages": [USER]}
    now, then = served.resolved(body), served.resolved(body, parse=lambda *given: parse_as_before(*given, 9))
    assert then == now._replace(markup=msgspec.structs.replace(now.markup, keeps_edges=False)) != now
    assert served.revision(body) == 1


@pytest.mark.parametrize(("times", "ends"), [(1, False), (2, True)])
def test_a_character_that_an_earlier_import_took_for_a_stop_token_is_text(toy, monkeypatch, times, ends):  # noqa: F811
    (character,) = spelled("\x02")
    monkeypatch.setattr(tokenizer, "_DEFAULT_IDS", character + 1)
    served = Served(toy, TURNS, stop_tokens=[0, *[character] * times])
    assert served.vocabulary.end_tokens(PLAIN) == [0, *[character] * ends]
    assert (served.revision({"messages": [USER]}) < 10) == ends


@pytest.mark.parametrize(
    "slow",
    [
        "{% for a in messages %}{% for b in messages %}{% endfor %}{% endfor %}",
        "{% for a in messages %}{% set b = messages | tojson %}{% endfor %}",
        "{% macro f(n) %}{{ f(n - 1) ~ f(n - 1) if n }}{% endmacro %}{{ f(messages | length // 50) }}",
        "{% for a in messages %}{{ messages | selectattr('role', 'eq', '') | join }}{% endfor %}",
    ],
)
def test_a_template_has_a_budget(toy, monkeypatch, slow):  # noqa: F811
    monkeypatch.setattr(steps, "MAX_STEPS", 20_000)
    served = Served(toy, slow + TURNS)
    with pytest.raises(RequestError, match="takes too long"):
        served.resolved({"messages": [USER] * 1000})
    assert served.resolved({"messages": [USER] * 20})


def test_an_id_that_an_earlier_release_took_is_rendered_without_a_budget(toy, monkeypatch):  # noqa: F811
    served, body = Served(toy, TURNS), {"messages": [USER] * 1000}
    prompt = served.resolved(body).prompt
    monkeypatch.setattr(steps, "MAX_STEPS", 1000)
    assert served.resolved(body, parse=lambda *given: parse_as_before(*given, 9)).prompt == prompt
    with pytest.raises(RequestError, match="takes too long"):
        served.resolved(body)


def test_rendering_ends_with_its_request(toy):  # noqa: F811
    served, ending = Served(toy, TURNS), threading.Event()
    token = steps.has_ended.set(ending)
    try:
        assert served.resolved({"messages": [USER]})
        ending.set()
        with pytest.raises(steps.Abandoned):
            served.resolved({"messages": [USER]})
    finally:
        steps.has_ended.reset(token)
