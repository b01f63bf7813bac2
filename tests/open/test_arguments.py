"""A known bug of arguments between tags. The test asks for the right behaviour."""

import pytest

from tests.model.test_every_tag import INTEGER, TEXT, Model, choice, tool
from tests.model.test_tools import toy  # noqa: F401


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/an-unlisted-key-became-a-number.md"
)
def test_the_last_of_many_strict_maps_may_hold_another_choices_key(toy):  # noqa: F811
    choices = [choice(str(at), **{f"k{at}": INTEGER}) | {"additionalProperties": TEXT} for at in range(30)]
    model = Model(toy, "keyed", [tool("f", {"anyOf": choices}, True)])
    assert model.reply(model.calls([("f", {"op": "29", "k29": 1, "k0": "a"})]))
