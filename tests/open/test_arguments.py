"""Known bugs of arguments between tags. Each test asks for the right behaviour."""

import pytest

from tests.model.test_every_tag import INTEGER, TEXT, Model, choice, tool
from tests.model.test_tools import toy  # noqa: F401


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/an-unlisted-key-became-a-number.md"
)
def test_a_key_that_only_another_choice_lists_keeps_the_type_of_its_own_choice(toy):  # noqa: F811
    choices = [choice("a") | {"additionalProperties": TEXT}, choice("b", port=INTEGER)]
    model, calls = Model(toy, "keyed", [tool("f", {"anyOf": choices})]), [("f", {"op": "a", "port": "8080"})]
    assert model.reply(model.calls(calls))[2] == calls
