"""Values that the model writes anew after a push, and that nothing compares with those that it had wanted."""

import contextlib

import pytest

from shoal.model.text.dialect import LISTED
from shoal.model.text.facts import ValueRefused
from tests.model.test_doubts import generate
from tests.model.test_facts import DOSE, INTEGER, INTEGERS, calling, closed, held_to
from tests.model.test_rewrites import wishing

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/values-written-twice.md")


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (closed(a=INTEGERS), "[1, 2, 3]", '{"a": [1, 7]}'),
        (closed(a=DOSE), '{"A": 650}', '{"a": 500}'),
        (closed(a=DOSE), "650", '{"a": 500}'),
        (DOSE, '{"a": 650}', "500"),
        (closed(a=INTEGERS), "[]", '{"a": [7]}'),
        (closed(a=INTEGER), '{"a": 1, "a": 2}', '{"a": 1}'),
        (closed(a=INTEGER), '{"a": 5\n+ 6}', '{"a": 5\n}'),
        (closed(a=INTEGERS), '{"a": 1,200}', '{"a": [1200]}'),
    ],
    ids=["later items", "other key", "no object", "an object", "no items", "key twice", "next line", "comma"],
)
def test_an_answer_keeps_the_values_that_the_model_wanted(monkeypatch, schema, first, second):
    wishing(monkeypatch, first, second)
    with contextlib.suppress(ValueRefused):
        assert generate(held_to(schema)).text != second


def test_a_second_try_keeps_the_value_of_a_key_that_it_renames(monkeypatch):
    start = '<tool_call>[{"arguments": {"MG": 650}, "name": "give"'
    wishing(monkeypatch, start + "}]", start + ', "arguments": {"mg": 500}}]')
    with contextlib.suppress(ValueRefused):
        assert "500" not in generate(calling(LISTED, give=closed(mg=DOSE), note=closed()), 300).text
