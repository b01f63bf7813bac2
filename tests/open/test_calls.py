"""Open bugs: calls that leave no doubt, and get 422 all the same."""

import pytest

from shoal.text.dialect import LISTED
from shoal.text.facts import ValueRefused
from tests.model.grammars import allows, script
from tests.model.test_calls_as_written import tools
from tests.model.test_facts import DOSE, closed
from tests.model.test_parameters import CODER, call, offering
from tests.model.test_tools import prepare, toy  # noqa: F401
from tests.model.test_words_and_calls import reply


@pytest.mark.xfail(strict=True, raises=ValueRefused, reason="the grammar around a call lacks these spellings")
@pytest.mark.parametrize(
    "calls",
    [
        '[{"name": "pay", "arguments": {"a": 5},}]',
        '[{"name": "pay", "arguments": {"a": 5}},]',
        '[{"arguments": {"a": 5}, "arguments": {"a": 5}, "name": "pay"}]',
    ],
)
def test_a_slip_around_a_call_is_passed_over(monkeypatch, calls):
    script(monkeypatch, {f"<tool_call>{calls}": 60})
    assert reply(tools(LISTED)) == ("", [("pay", '{"a": 5}')])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the grammar takes each listed key once")
def test_a_tool_that_is_not_strict_may_get_a_key_twice_between_tags(toy):  # noqa: F811
    body = offering(closed(a=DOSE))
    body["tools"][0]["function"]["strict"] = False
    vocabulary, _, resolved = prepare(toy, CODER, body, stop_tokens=[0])
    assert allows(vocabulary, resolved.options.grammar, call(a="1", b="2").replace("=b>", "=a>"))
