"""How long a reply and its thinking may be, and what a response repeats of its request."""

import json

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from shoal.api.request import parse_request
from shoal.cli.reference import command
from shoal.reference import Reference
from shoal.text.body import Defaults
from shoal.text.fields import RequestError
from shoal.text.markup import Splitter
from shoal.text.request import lowest_revision, resolve_batch
from tests.model.grammars import script
from tests.model.test_heeded_values import ask  # noqa: F401
from tests.model.test_tools import ALWAYS_THINKS, HELLO, JSON, THINKS, TURNS, toy  # noqa: F401


@pytest.mark.parametrize(
    ("template", "body", "expected"),
    [
        (ALWAYS_THINKS, {"thinking_token_budget": 2}, "ab"),
        (ALWAYS_THINKS, {"thinking_token_budget": 0} | JSON, ""),
        (ALWAYS_THINKS, {"thinking_budget": 3} | JSON, "abé"),
        (THINKS, {"reasoning": {"max_tokens": 1}}, "<think>"),
        (THINKS, {"thinking": {"type": "enabled", "budget_tokens": 8}} | JSON, "<think>a"),
        (ALWAYS_THINKS, {"thinking_budget": 8}, "abéc"),
        (ALWAYS_THINKS, {"thinking_budget": 15}, "abéc"),
    ],
)
def test_a_thought_is_closed_at_its_budget(monkeypatch, ask, template, body, expected):  # noqa: F811
    vocabulary, request, resolved = ask(template, **body, seed=1, temperature=0)
    whole = f"{'<think>' * (template == THINKS)}abéc\n</think>{{}}"
    script(monkeypatch, {whole: 60, f"{expected}\n</think>{{}}": 30})
    assert Reference(vocabulary.model).generate(resolved).text == f"{expected}\n</think>{{}}"
    assert lowest_revision(request, vocabulary.text) == (8 if resolved.options.grammar else 5)


@pytest.mark.parametrize("max_tokens", range(4, 12))
def test_a_cut_closing_mark_is_no_part_of_the_thought(monkeypatch, ask, max_tokens):  # noqa: F811
    vocabulary, _, resolved = ask(ALWAYS_THINKS, thinking_budget=2, max_tokens=max_tokens, seed=1)
    script(monkeypatch, {"abc": 60})
    generated = Reference(vocabulary.model).generate(resolved)
    splitter = Splitter(generated.answer.markup)
    assert splitter.feed(generated.text) + splitter.finish(is_cut=True) == [("reasoning", "ab")]


def test_a_reply_that_does_not_think_is_left_alone(monkeypatch, ask):  # noqa: F811
    vocabulary, _, resolved = ask(THINKS, thinking_budget=1, seed=1, temperature=0)
    script(monkeypatch, {"So <think>": 60})
    assert Reference(vocabulary.model).generate(resolved).text == "So <think>"


def test_an_effort_is_a_budget_unless_the_template_reads_it(ask):  # noqa: F811
    def budget(template, **body):
        return ask(template, **body)[2].options.thinking_budget

    assert budget(ALWAYS_THINKS, reasoning_effort="low").tokens == 1024
    assert budget(ALWAYS_THINKS, reasoning={"effort": "low", "max_tokens": 5}).tokens == 5
    assert budget(ALWAYS_THINKS, reasoning_effort="high") is None
    assert budget("{{ reasoning_effort }}" + ALWAYS_THINKS, reasoning_effort="low") is None


@pytest.mark.parametrize(
    ("body", "name"),
    [
        ({"thinking_budget": -1}, "thinking_budget"),
        ({"thinking_budget": 1, "reasoning": {"max_tokens": 2}}, "reasoning.max_tokens"),
        ({"thinking": {"budget_tokens": 9}}, "thinking.type"),
        ({"reasoning": {"exclude": True}}, "exclude"),
    ],
)
def test_a_budget_that_makes_no_sense_is_refused_by_name(ask, body, name):  # noqa: F811
    with pytest.raises(RequestError, match=f"'{name}'"):
        ask(THINKS, **body)


def test_the_model_is_told_the_verbosity(ask):  # noqa: F811
    assert ask(TURNS, verbosity="medium")[2] == ask(TURNS)[2]
    for verbosity, word in ("low", "short"), ("high", "long"):
        vocabulary, request, resolved = ask(TURNS, verbosity=verbosity)
        assert word in vocabulary.text.show(resolved.prompt)
        assert lowest_revision(request, vocabulary.text) == 5


@pytest.mark.parametrize("template", [TURNS, ALWAYS_THINKS])
def test_the_clusters_default_length_is_bound_with_an_id(ask, template):  # noqa: F811
    vocabulary, request, _ = ask(template, max_tokens=None)
    short, long = (request.with_defaults(Defaults(max_tokens=count)) for count in (7, 70))
    assert [resolve_batch(each, vocabulary)[0].max_tokens for each in (short, long)] == [7, 70]
    assert resolve_batch(replace(short, max_tokens=9), vocabulary)[0].max_tokens == 9
    assert short.content() != long.content() and lowest_revision(short, vocabulary.text) == 5


def test_the_reference_takes_the_default_length_and_a_response_repeats_its_request(toy):  # noqa: F811
    def answer(body, *options):
        done = CliRunner().invoke(command, [str(toy.files.parent), *options], json.dumps(body | {"seed": 1}))
        return json.loads(done.stdout)

    assert answer(HELLO, "--default-max-tokens", "3")["usage"]["completion_tokens"] == 3
    tool = {"type": "function", "name": "tide"}
    repeated = {"instructions": "Be kind.", "metadata": {"a": "b"}, "tool_choice": tool}
    body = {"input": "hi", "tools": [tool], "max_output_tokens": 2, "text": {"verbosity": "low"}}
    assert repeated.items() <= answer(body | repeated, "--responses").items()
    thinking = json.dumps(body | {"reasoning": {"max_tokens": 5}}).encode()
    assert parse_request(thinking, "response").extras.thinking_tokens == 5
