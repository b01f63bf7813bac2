import pytest

from shoal.model.toy import make_toy
from tests.model.test_tools import LISTS, NONE, answer_if_allowed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/markup-refused-after-calls.md")
def test_a_model_that_may_not_call_may_begin_with_markup_that_is_asked_for_in_other_words(tmp_path):
    body = NONE | {"messages": [{"role": "user", "content": "Give me only the source of a web page."}]}
    assert answer_if_allowed(make_toy(tmp_path, layers=1), LISTS, body, "<!DOCTYPE html>")
