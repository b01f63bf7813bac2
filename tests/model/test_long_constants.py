"""A constant keeps the digits that a float would lose."""

import json

import pytest

from shoal.api.request import parse_request
from shoal.text.facts import ValueRefused
from tests.model.grammars import generate, script
from tests.model.test_facts import held_to

LONG = "0.123456789012345678"


def written(monkeypatch, schema, value):
    """The value that a client gets, if it sends this schema for it and the model writes this one."""
    form = {"name": "n", "schema": {"type": "object", "properties": {"a": "SCHEMA"}}}
    body = {
        "messages": [{"role": "user", "content": "Hi"}],
        "response_format": {"type": "json_schema", "json_schema": form},
    }
    request = parse_request(json.dumps(body).replace('"SCHEMA"', schema).encode(), "chat")
    script(monkeypatch, {f'{{"a":{value}}}': 60})
    return generate(held_to(request.extras.schema)).text.removeprefix('{"a":').removesuffix("}")


@pytest.mark.parametrize("number", [LONG, "-1.000000000000000001", "12345678901234567891.0"])
@pytest.mark.parametrize(
    "schema", ['{"const": N}', '{"enum": ["]\\"", 2.5, N, null]}', '{"enum": [N], "nullable": true}']
)
def test_a_long_constant_is_allowed_and_stated_with_all_its_digits(monkeypatch, schema, number):
    schema = schema.replace("N", number)
    assert written(monkeypatch, schema, number) == number
    with pytest.raises(ValueRefused, match=number.removesuffix(".0")):
        written(monkeypatch, schema, repr(float(number)))


def test_constants_that_round_alike_stay_apart(monkeypatch):
    values = ["0.100000000000000001", "0.100000000000000002", "0.1", '"x"']
    for value in values:
        assert written(monkeypatch, f'{{"enum": [{", ".join(values)}]}}', value) == value


@pytest.mark.parametrize("schema", ['{"const": V}', '{"enum": [1, V]}', '{"const": V, "nullable": true}'])
@pytest.mark.parametrize("value", ['{"enum":["ETH N"]}', '[{"b":{"enum":["ETH N"]}}]'])
def test_a_constant_that_looks_like_a_schema_gains_no_key(monkeypatch, schema, value):
    value = value.replace("N", LONG)
    assert written(monkeypatch, schema.replace("V", value), value) == value


@pytest.mark.parametrize("schema", ['{"const": V}', '{"enum": [1, V]}', '{"const": V, "nullable": true}'])
@pytest.mark.parametrize("value", ['{"b":N}', "[N]", '[{"minimum":N,"b":[2.5,N]}]', '{"const":{"b":N}}'])
def test_a_long_decimal_within_a_constant_keeps_its_digits(monkeypatch, schema, value):
    schema = schema.replace("V", value.replace("N", LONG))
    assert written(monkeypatch, schema, value.replace("N", LONG)) == value.replace("N", LONG)
    with pytest.raises(ValueRefused, match=LONG):
        written(monkeypatch, schema, value.replace("N", repr(float(LONG))))


def test_a_property_named_const_is_no_constant(monkeypatch):
    schema = f'{{"properties": {{"const": {{"const": [{LONG}]}}}}, "additionalProperties": false}}'
    assert written(monkeypatch, schema, value := f'{{"const":[{LONG}]}}') == value
    with pytest.raises(ValueRefused):
        written(monkeypatch, schema, '{"x-exact-const":1}')
