"""Known bugs of calls with arguments between tags. Each test asks for the right behaviour."""

import pytest

from tests.model.test_every_tag import INTEGER, TEXT, Model, choice, tool
from tests.model.test_tools import toy  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bounds-did-not-show-a-choice.md")
def test_a_string_stays_one_if_no_choice_takes_it_as_a_number(toy):  # noqa: F811
    choices = [choice("a", v=TEXT), choice("a", v=INTEGER | {"multipleOf": 1000})]
    model, calls = Model(toy, "keyed", [tool("f", {"anyOf": choices})]), [("f", {"op": "a", "v": "90210"})]
    assert model.reply(model.calls(calls))[2] == calls
