"""A step with too many remainders for a grammar is kept all the same, wherever it stands."""

import pytest

from shoal.text.dialect import TAGGED
from tests.model.grammars import generate, script
from tests.model.test_facts import NUMBER, calling, closed, held_to, refusal

PRICE, BLOCKS = NUMBER | {"multipleOf": 9.99}, {"type": "integer", "multipleOf": 2**20}
BY_PATTERN = {
    "properties": {"n": NUMBER, "pn": NUMBER},
    "patternProperties": {"^p": PRICE, "^q": NUMBER},
    "additionalProperties": BLOCKS,
}
CODES = {"anyOf": [closed(code={"pattern": "a"}, n=PRICE), closed(code={"pattern": "b"}, n=BLOCKS)]}
KINDS = {"oneOf": [closed(kind={"const": "a"}, n=PRICE), closed(kind={"const": "b"}, n=BLOCKS)]}


@pytest.mark.parametrize(
    ("schema", "right", "wrong", "field"),
    [
        (NUMBER | {"multipleOf": 20.46, "maximum": 169899.84}, "20.46", "20.47", "x"),
        (NUMBER | {"multipleOf": 0.000291, "maximum": 0.075951}, "-0.002910", "-0.002911", "x"),
        (BLOCKS | {"nullable": True}, "3145728", "3145729", "x"),
        ({"items": PRICE}, "[19.980, 999]", "[19.98, 20]", "x[1]"),
        ({"patternProperties": {"^p": PRICE}}, '{"p1": 9.99}', '{"p1": 9.98}', "x.p1"),
        (BY_PATTERN, '{"p": 9.99, "q": 5, "n": 7, "z": 1048576}', '{"q": 5, "z": 9}', "x.z"),
        (BY_PATTERN, '{"pn": 19.98}', '{"pn": 5}', "x.pn"),
        ({"anyOf": [PRICE, BLOCKS]}, "1048576", "1048577", "x"),
        ({"anyOf": [PRICE, {"maximum": 5}]}, "4", "6", "x"),
        ({"allOf": [PRICE, {"multipleOf": 1.01}]}, "1008.99", "9.99", "x"),
        (PRICE | {"enum": [19.98, 20]}, "19.98", "20", "x"),
        ({"anyOf": [closed(n=PRICE), closed(n=BLOCKS)]}, '{"n": 19.98}', '{"n": 20}', "x.n"),
        (CODES, '{"n": 1048576, "code": "b"}', '{"n": 1048576, "code": "a"}', "x.n"),
        (KINDS, '{"n": 1048576, "kind": "b"}', '{"n": 1048576, "kind": "a"}', "x.n"),
    ],
)
def test_a_multiple_is_kept_and_any_other_number_is_refused(monkeypatch, schema, right, wrong, field):
    options = held_to(closed(x=schema))
    script(monkeypatch, {f'{{"x": {right}}}': 60})
    assert generate(options, 300).text == f'{{"x": {right}}}'
    script(monkeypatch, {f'{{"x": {wrong}}}': 60})
    assert f"'{field}'" in refusal(options)


def test_each_call_keeps_its_steps(monkeypatch):
    script(monkeypatch, {TAGGED.write([("pay", '{"sum": 9.99}'), ("pay", '{"sum": 10}')], str): 60})
    message = refusal(calling(TAGGED, pay=closed(sum=PRICE)))
    assert "'sum' in its call of 'pay'" in message and "in steps of 9.99" in message
