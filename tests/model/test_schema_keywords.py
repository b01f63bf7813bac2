"""Each keyword is honoured, is only an annotation, or is refused by name. Steps are exact."""

import os
import random
from decimal import Decimal
from fractions import Fraction

import jsonschema
import pytest

from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.text.chat_types import Function
from shoal.text.grammar import Vocabulary
from shoal.text.schema.schemas import Keywords
from shoal.text.shapes import Shape
from tests.model.grammars import allows, grammar_of

STEPS = [1 / 512, 1 / 1024, 1 / 2048, 9.99, 1e-40, 3e-40, 3600, 0.00000989, 7e60, 101]
STEPS += [20.46, 0.000291, 86400, 2**20, 99999989, 1.23e-7, 1.2345678e-33, 1.01e30]
DRAFTS = [getattr(jsonschema, f"Draft{name}Validator") for name in (3, 4, 6, 7, 201909, 202012)]


@pytest.fixture(scope="module")
def vocabulary(tmp_path_factory):
    return Vocabulary(make_toy(tmp_path_factory.mktemp("toy"), layers=1))


@pytest.mark.parametrize(
    ("schema", "good", "bad"),
    [
        ({"type": "integer", "nullable": True, "minimum": 3}, ["null", "3"], ["2", '"a"']),
        ({"type": "integer", "x-nullable": True}, ["null", "3"], ['"a"']),
        ({"type": "integer", "nullable": False}, ["3"], ["null"]),
        ({"enum": ["a"], "nullable": True}, ["null", '"a"'], ['"b"']),
        ({"allOf": [{"$ref": "#/$defs/flag"}], "nullable": True}, ["null", "true"], ["1"]),
        ({"type": "integer", "divisibleBy": 3}, ["9"], ["10"]),
        ({"type": "integer", "format": "int32"}, ["-2147483648"], ["2147483648"]),
        ({"type": "integer", "format": "uint8"}, ["255"], ["256", "-1"]),
        ({"type": "integer", "example": 1, "x-unit": "kg", "readOnly": True}, ["2"], ["null"]),
    ],
    ids=str,
)
def test_other_dialects_are_honoured(vocabulary, schema, good, bad):
    grammar = grammar_of({"items": schema, "$defs": {"flag": {"type": "boolean"}}})
    assert [text for text in good + bad if allows(vocabulary, grammar, f"[{text}]")] == good


def test_the_root_is_never_null(vocabulary):
    schema = {"type": "object", "nullable": True}
    assert not allows(vocabulary, grammar_of(Shape.of(Function("f", None, schema, True)).schema), "null")
    with pytest.raises(BadInput, match="nullable"):
        vocabulary.check(grammar_of(schema))


def test_any_other_constraint_of_any_draft_is_refused_by_name(vocabulary):
    names = {name for draft in DRAFTS for name in draft.VALIDATORS} | {"maxlength", "formatMinimum"}
    for name in names - {*Keywords.__struct_encode_fields__, "divisibleBy"}:
        with pytest.raises(BadInput, match=name.lstrip("$")):
            vocabulary.check(grammar_of({"items": {name: True}}))


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHOAL_FUZZ_SEEDS", 80))))
def test_a_step_allows_what_exact_fractions_allow(vocabulary, seed):
    rng = random.Random(seed)
    drawn = float(f"{rng.randrange(1, 10 ** rng.choice([2, 2, 5, 8]))}e{rng.randint(-40, 9)}")
    schema = {"type": "number", "multipleOf": STEPS[seed] if seed < len(STEPS) else drawn}
    step, times = Fraction(repr(schema["multipleOf"])), sorted(rng.sample(range(-3000, 9000, 3), 2))
    for name, count in zip(("exclusiveMinimum", "maximum"), times, strict=True):
        if seed >= len(STEPS) and rng.random() < 0.6:
            schema[name] = float(step * count)
    vocabulary.check(grammar := grammar_of(schema))

    def fits(text):
        value, low, high = Fraction(text), schema.get("exclusiveMinimum"), schema.get("maximum")
        is_above = low is None or value > Fraction(repr(low))
        return is_above and (high is None or value <= Fraction(repr(high))) and not value % step

    decimals = -Decimal(repr(schema["multipleOf"])).normalize().as_tuple().exponent
    near = [count + off for count in times for off in (-1, 0, 1)]
    for count in [0, 1, -1, 100, 1024, rng.randint(*times), rng.randrange(10**7), *near]:
        for off in (0, step / 2, Fraction(10) ** rng.randint(-10, 1)):
            text = format(Decimal(f"{int((step * count + off) * 10**41)}e-41"), "f").rstrip("0")
            whole, _, fraction = text.partition(".")
            spellings = [f"{whole}.{fraction.ljust(count, '0')}".rstrip(".") for count in (0, decimals)]
            assert any(allows(vocabulary, grammar, each) for each in spellings) == fits(text), (schema, text)


@pytest.mark.parametrize("step", [100000007, 1 / 3, 1.23e-39])
def test_a_step_beyond_the_limits_is_refused_by_name(vocabulary, step):
    with pytest.raises(BadInput, match="multipleOf"):
        vocabulary.check(grammar_of({"multipleOf": step}))
