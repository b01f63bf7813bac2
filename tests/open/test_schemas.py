"""Open bugs of tools and schemas."""

import pytest

from shoal.model.text.facts import ValueRefused
from tests.model.test_long_constants import LONG, written


@pytest.mark.xfail(strict=True, raises=ValueRefused, reason="journal/bugs/a-long-constant-was-rounded.md")
def test_a_long_decimal_within_a_constant_object_keeps_its_digits(monkeypatch):
    value = f'{{"b":{LONG}}}'
    assert written(monkeypatch, f'{{"const": {value}}}', value) == value
