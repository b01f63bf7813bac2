"""What is still wrong with tools and schemas."""

import contextlib

import pytest

from shoal.model.text.dialect import TAGGED
from shoal.model.text.facts import ValueRefused
from tests.model.grammars import script
from tests.model.test_facts import DOSE, closed, held_to
from tests.model.test_words_and_calls import ONE, offering, reply

CALL = TAGGED.write([ONE], str)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the answer's bracket is forced over the words")
def test_a_call_after_words_is_not_lost_under_a_response_format(monkeypatch):
    script(monkeypatch, {f"I will pay. {CALL}": 60, '{"b": 7}': 40})
    with contextlib.suppress(ValueRefused):
        assert reply(offering(TAGGED, schema=closed(b=DOSE)))[1] == [ONE]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a required call's opening is forced")
@pytest.mark.parametrize("own", ["There is nothing to pay.", "<function=pay(a=650)>"])
def test_a_required_call_does_not_replace_what_the_model_would_have_said(monkeypatch, own):
    script(monkeypatch, {own: 60, CALL: 40})
    with pytest.raises(ValueRefused):
        reply(offering(TAGGED, "required"))


@pytest.mark.xfail(strict=True, raises=ValueRefused, reason="unlisted keys must follow the required ones")
def test_a_valid_answer_is_served_whatever_the_order_of_its_keys(monkeypatch):
    script(monkeypatch, {'{"unit": "g", "b": 1}': 60})
    assert reply(held_to({"required": ["b"]})) == ('{"unit": "g", "b": 1}', [])
