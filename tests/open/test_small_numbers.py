import pytest

from shoal.model.toy import make_toy
from tests.model.test_tools import TURNS, answer_if_allowed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/schemas-changed-numbers.md")
def test_a_small_number_that_meets_its_bounds_may_have_an_exponent_whatever_the_prompt(tmp_path):
    wanted = {"type": "json_schema", "json_schema": {"schema": {"minimum": 0, "maximum": 1}}}
    messages = [{"role": "user", "content": "What is the elementary charge in coulombs?"}]
    body = {"messages": messages, "response_format": wanted}
    assert answer_if_allowed(make_toy(tmp_path, layers=1), TURNS, body, "1.602176634e-19")
