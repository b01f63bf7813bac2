"""Ways in which a constraint can still change a value in silence."""

import contextlib
import json

import pytest

from shoal.model.text.dialect import LISTED
from shoal.model.text.facts import ValueRefused
from tests.model.grammars import script
from tests.model.test_doubts import generate
from tests.model.test_facts import INTEGER, TEXT, calling, closed, held_to


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/values-are-the-models.md")
@pytest.mark.parametrize(
    ("schema", "wish", "fallback", "right"),
    [
        (INTEGER, '{"a": "650"}', '{"a": 65}', 650),
        (TEXT, '{"a": 650}', '{"a": "65"}', "650"),
        (TEXT, '{"a": "split(",")"}', '{"a": "split("}', 'split(",")'),
        (INTEGER, '[{"a": 1}, {"a": 2}]', '{"a": 1}', None),
    ],
    ids=["quoted number", "bare number", "bare quote", "list of answers"],
)
def test_a_value_is_kept_or_refused(monkeypatch, schema, wish, fallback, right):
    """Where `right` is None, only an error is."""
    script(monkeypatch, {wish: 60, fallback: 30})
    with contextlib.suppress(ValueRefused):
        assert json.loads(generate(held_to(closed(a=schema))).text) == {"a": right}


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, ValueRefused), reason="journal/values-are-the-models.md"
)
@pytest.mark.parametrize("schema", [TEXT, TEXT | {"maxLength": 9}])
def test_a_second_try_keeps_a_string_that_fitted(monkeypatch, schema):
    start = '<tool_call>[{"arguments": {"n": "5", "a": "Ann"}, "name": "give"'
    again = start + ', "arguments": {"n": 5, "a": "%s"}}]'
    script(monkeypatch, {start + "}]": 60, again % "Bob": 40, again % "Ann": 30})
    options = calling(LISTED, give=closed(n=INTEGER, a=schema), note=closed())
    assert generate(options, 300).text == again % "Ann"
