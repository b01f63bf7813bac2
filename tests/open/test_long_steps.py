"""llguidance enforces steps of three or more significant digits, and is too strict with some."""

import pytest

from shoal.errors import BadInput
from shoal.model.text.grammar import Vocabulary
from shoal.model.toy import make_toy
from tests.model.grammars import allows, grammar_of


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, BadInput), reason="journal/bugs/keywords-and-steps.md"
)
@pytest.mark.parametrize(
    ("step", "maximum", "text"), [(20.46, 169899.84, "20.46"), (0.000291, 0.075951, "-0.002910")]
)
def test_a_multiple_of_a_long_step_is_allowed(tmp_path, step, maximum, text):
    vocabulary = Vocabulary(make_toy(tmp_path / "toy", layers=1))
    vocabulary.check(grammar := grammar_of({"type": "number", "multipleOf": step, "maximum": maximum}))
    assert allows(vocabulary, grammar, text)
