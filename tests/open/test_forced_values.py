"""Only the prompt tells what the model meant by these, and a constraint does not read it."""

import pytest

from tests.model.grammars import script
from tests.model.test_doubts import CALL, NO_CALLS, generate

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/what-a-constraint-cannot-tell.md"
)


def test_content_that_was_asked_to_quote_a_call_may_begin_with_it(monkeypatch):
    script(monkeypatch, {CALL: 60, "Low.": 40})
    assert generate(NO_CALLS).text == CALL


@pytest.mark.parametrize("text", [f"So. {CALL}", f"<a>So. {CALL}</a>"])
def test_a_call_that_may_not_be_made_does_not_come_after_other_text(monkeypatch, text):
    script(monkeypatch, {text: 60, text.replace(CALL, "Low."): 40})
    assert "get_tide" not in generate(NO_CALLS).text
