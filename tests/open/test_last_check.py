"""An open bug of the last check of a value."""

import json

import pytest

from shoal.text.validity import Validity
from tests.model.grammars import generate, script
from tests.model.test_facts import held_to


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/the-last-check-held-up-an-engine.md"
)
def test_the_text_that_is_checked_in_one_go_does_not_grow_with_the_value(monkeypatch):
    check, lengths = Validity.check, [0]

    def measured(self, text, *how):
        lengths.append(len(text))
        check(self, text, *how)

    def longest_after(items):
        script(monkeypatch, {json.dumps([1] * items): 60})
        generate(held_to({"type": "array", "items": {"type": "integer"}}), 600)
        return max(lengths)

    monkeypatch.setattr(Validity, "check", measured)
    short, long = longest_after(10), longest_after(100)
    assert long < 5 * short
