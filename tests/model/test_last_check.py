"""The last check of a value runs in an engine's thread, so its work is counted, and none is repeated."""

import json
from unittest.mock import Mock

import pytest

from shoal.text import facts, validity
from shoal.text.dialect import TAGGED
from shoal.text.shapes import Shape
from tests.model.grammars import script, spelled
from tests.model.test_words_and_calls import CALL, offering
from tests.promises.toys import reference, toy


def check(schema, text):
    validity.Validity(Shape(schema, True), "", True).check(text, True)


def test_a_wrong_draft_does_not_have_earlier_calls_checked_again(monkeypatch):
    script(monkeypatch, {})
    monkeypatch.setattr(facts, "Validity", checks := Mock(wraps=validity.Validity))
    judge = facts.Facts(reference(toy()).vocabulary, offering(TAGGED).grammar)
    for draft in "abc":
        judge.check(spelled(CALL + draft), *spelled("."), is_end=False)
    assert checks.call_count == 1


def test_a_step_is_worked_out_once_for_a_whole_list(monkeypatch):
    monkeypatch.setattr(validity, "is_enforced", looks := Mock(wraps=validity.is_enforced))
    check({"items": {"multipleOf": 0.5}}, json.dumps([1] * 100))
    assert looks.call_count == 1


def test_dividing_a_long_number_counts_as_work():
    with pytest.raises(facts.ValueRefused, match="simple enough"):
        check({"allOf": [{"multipleOf": 0.5} for _ in range(100)]}, "7" * 20_000)
