import pytest

from tests.model.test_follow_ups import (
    ASKED,
    JSON,
    REQUIRED,
    SCHEMA,
    TOOLS,
    WORDS,
    call,
    keeps_document,
    prompt_of,
)
from tests.model.test_tools import LISTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hint is in the system message")
@pytest.mark.parametrize(
    ("before", "reply", "after"),
    [
        (TOOLS, WORDS, REQUIRED),
        (TOOLS, call("a"), REQUIRED),
        (REQUIRED, call("a"), TOOLS),
        (SCHEMA, JSON, {}),
    ],
)
def test_any_change_of_form_keeps_the_cache(before, reply, after):
    assert keeps_document(prompt_of(LISTS, ASKED, before)[0], prompt_of(LISTS, ASKED + reply, after)[0])
