"""Only the prompt tells what the model meant by these, and a constraint does not read it."""

import contextlib

import numpy as np
import pytest

from shoal.model.text.doubts import TakeBack
from shoal.model.text.options import Options
from shoal.model.text.sampler import Sampler
from tests.model.grammars import grammar_of, script, spelled
from tests.model.test_doubts import CALL, NO_CALLS, NUMBER, SHARE, generate
from tests.promises.toys import reference, toy

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/what-a-constraint-cannot-tell.md"
)


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (SHARE, {"1.5": 60, "1": 30, "0.015": 40}, "0.015"),
        ({"type": "integer", "maximum": 100}, {"150": 60, "15": 30, "100": 40}, "100"),
    ],
)
def test_a_number_beyond_its_bound_is_not_cut_short(monkeypatch, schema, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


def test_content_that_was_asked_to_quote_a_call_may_begin_with_it(monkeypatch):
    script(monkeypatch, {CALL: 60, "Low.": 40})
    assert generate(NO_CALLS).text == CALL


@pytest.mark.parametrize("text", [f"So. {CALL}", f"<a>So. {CALL}</a>"])
def test_a_call_that_may_not_be_made_does_not_come_after_other_text(monkeypatch, text):
    script(monkeypatch, {text: 60, text.replace(CALL, "Low."): 40})
    assert "get_tide" not in generate(NO_CALLS).text


def test_xml_that_was_asked_for_may_have_an_element_named_as_a_call(monkeypatch):
    text = "<stats><tool_calls>3</tool_calls></stats>"
    script(monkeypatch, {text: 60, "<stats><calls>3</calls></stats>": 40})
    assert generate(NO_CALLS).text == text


def test_a_number_below_its_minimum_and_in_the_right_unit_gains_no_digits(monkeypatch):
    script(monkeypatch, {"80": 60, "8000": 50, "100": 20})
    assert generate(Options(grammar=grammar_of({"type": "integer", "minimum": 100}))).text.strip() == "100"


def test_a_fraction_with_spaces_does_not_end_as_its_numerator(monkeypatch):
    vocabulary, logits = reference(toy()).vocabulary, np.zeros(toy().manifest.architecture.vocab, "f4")
    spell, logits[0] = vocabulary.spell, 50
    monkeypatch.setattr(vocabulary, "spell", lambda token: spell(token) if token else b" /")
    sampler = Sampler(vocabulary, 0, 0, 0.0, 1.0, Options(grammar=grammar_of(NUMBER)).pack())
    with contextlib.suppress(TakeBack):
        assert not sampler.pick(logits, spelled("2"), 1, b""), "the 2 stays"


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [({"00457": 60, "4570": 40, "457": 20}, "457"), ({"7/2": 60, "7": 50, "3": 40, "3.5": 20}, "3.5")],
)
def test_a_number_that_is_begun_anew_ends_as_the_one_that_was_written(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(NUMBER))).text.strip() == expected


def test_a_listed_number_keeps_no_exponent_that_the_model_made_up(monkeypatch):
    script(monkeypatch, {"50": 60, "50.0e-3": 50, "50.0e-2": 20})
    assert float(generate(Options(grammar=grammar_of({"enum": [0.05, 0.5]}))).text) == 0.5


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [({"0.7": 60, "0.0": 40, "0.5": 20}, "0.5"), ({"3/25": 60, "3": 50, "0.12": 40, "0.02": 20}, "3")],
    ids=["a decimal", "marks"],
)
def test_a_number_between_two_multiples_keeps_its_meaning(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(NUMBER | {"multipleOf": 0.5}))).text.strip() == expected


def test_another_values_bound_does_not_cut_a_listed_number(monkeypatch):
    script(monkeypatch, {"[150]": 60, "[1]": 50, "[150.0e-2]": 20})
    schema = {"prefixItems": [{"enum": [1.0, 1.5]}, SHARE]}
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == "[150.0e-2]"
