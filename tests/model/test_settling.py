"""Between tags, a value has the type that its tool's schema takes, whichever keyword shows that."""

import contextlib
import json
import random
import re
from unittest.mock import Mock

import pytest

from shoal.text.fields import RequestError
from shoal.text.limits import MOST_STEPS
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.schema.searching import is_found
from shoal.text.schema.strings import FORMATS
from tests.model.test_every_tag import INTEGER, TEXT, WITH_TAGS, Model, choice, tool
from tests.model.test_tagged_calls import split
from tests.model.test_tools import toy  # noqa: F401

ZIP, SMALL = TEXT | {"pattern": "^[0-9]{5}$"}, INTEGER | {"maximum": 100}


def by_id(of_text, of_number):
    return {"anyOf": [choice("a", id=of_text, v=TEXT), choice("a", id=of_number, v=INTEGER)]}


def either(*values):
    return {"anyOf": [choice("a", v=each) for each in values]}


def own(value):
    return choice("a", v=value, w=value)


CASES = {
    "step": (either(TEXT, INTEGER | {"multipleOf": 1000}), {"v": "90210"}, {"v": 90000}),
    "items": (either(TEXT, {"type": "array", "items": TEXT}), {"v": "[1]"}, {"v": ["1"]}),
    "pattern": (
        by_id(TEXT | {"pattern": r"^u\d+$"}, TEXT | {"pattern": "^n"}),
        {"id": "u1", "v": "7"},
        {"id": "n1", "v": 7},
    ),
    "length": (
        by_id(TEXT | {"minLength": 3}, TEXT | {"maxLength": 2}),
        {"id": "abc", "v": "7"},
        {"id": "ab", "v": 7},
    ),
    "format": (
        by_id(TEXT | {"format": "date"}, TEXT | {"format": "uri"}),
        {"id": "2024-02-29", "v": "7"},
        {"id": "https://example.org/a/b?c=d", "v": 7},
    ),
    "one key's choices": (own({"anyOf": [ZIP, SMALL]}), {"v": "90210", "w": 7}, {"v": "90210", "w": "10001"}),
    "one key's types": (
        own(ZIP | SMALL | {"type": ["string", "integer"]}),
        {"v": 7, "w": "90210"},
        {"v": 100, "w": -3},
    ),
    "one key's lengths": (
        own({"anyOf": [TEXT | {"minLength": 5, "maxLength": 5}, SMALL]}),
        {"v": "90210", "w": 7},
    ),
    "other keys": (
        choice("a", id=INTEGER) | {"additionalProperties": {"anyOf": [ZIP, SMALL]}},
        {"id": 90210, "v": "90210", "w": 7},
    ),
    "other keys' choices": (
        {
            "anyOf": [
                choice(op) | {"additionalProperties": each} for op, each in [("a", TEXT), ("b", INTEGER)]
            ]
        },
        {"v": "7"},
        {"op": "b", "v": 7},
    ),
    "one key's constants": (own({"enum": ["1", 2]}), {"v": "1", "w": 2}),
    "a key that only another choice lists": (
        {"anyOf": [choice("a") | {"additionalProperties": TEXT}, choice("b", v=INTEGER)]},
        {"v": "8080"},
        {"op": "b", "v": 8080},
    ),
    "a key that both choices take": (
        {"anyOf": [choice("a") | {"additionalProperties": INTEGER}, choice("a", v=TEXT)]},
        {"v": "7"},
        {"v": 7, "w": 7},
    ),
    "keys' patterns": (
        choice("a") | {"patternProperties": {"^s_": TEXT, "^n_": INTEGER}},
        {"s_zip": "90210", "n_zip": 90210, "s_on": "true"},
    ),
    "many keys of a pattern": (
        choice("a") | {"patternProperties": {"^s": TEXT, "^n": INTEGER}},
        {f"s{at}": "8" for at in range(80)} | {"n": 8},
    ),
    "a null beside a pattern": (
        {
            "anyOf": [
                choice("a", note={"type": ["string", "null"]})
                | {"patternProperties": {"^s": TEXT, "^n_": INTEGER}},
                choice("b"),
            ]
        },
        {"note": None, "s_zip": "90210", "n_zip": 1},
    ),
    "a pattern among any keys": (
        choice("a", s_own={}) | {"patternProperties": {"^s_": TEXT}, "additionalProperties": True},
        {"s_own": "1", "s_zip": "90210", "n": 7},
    ),
}


@pytest.mark.parametrize("name", WITH_TAGS)
@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("case", CASES)
def test_a_string_stays_one_if_no_choice_takes_it_as_a_number(toy, name, strict, case):  # noqa: F811
    schema, *valid = CASES[case]
    model = Model(toy, name, [tool("f", schema, strict)])
    for arguments in valid:
        calls = [("f", {"op": "a"} | arguments)]
        assert json.dumps(model.reply(model.calls(calls))) == json.dumps(["", "", calls])


@pytest.mark.parametrize("seed", range(40))
def test_a_value_has_its_type_wherever_its_choice_gives_one(toy, seed):  # noqa: F811
    rng, values = random.Random(seed), {"string": "12", "integer": 12, "boolean": True}
    choices, calls = [], []
    for op in "abc":
        types = {key: {"type": rng.choice([*values])} for key in "xyz"}
        other, matched, listed = rng.sample([*types], 3)
        patterns = {"patternProperties": {f"^{matched}$": types[matched]}}
        others = {"additionalProperties": types[other]}
        more, keys = rng.choice(
            [({}, []), (patterns, [matched]), (others, [other]), (patterns | others, [matched, other])]
        )
        choices.append(choice(op, **{listed: types[listed]}) | more)
        calls.append(("f", {"op": op} | {key: values[types[key]["type"]] for key in (*keys, listed)}))
    model = Model(toy, rng.choice(WITH_TAGS), [tool("f", {"anyOf": choices}, seed % 2 == 1)])
    assert json.dumps(model.reply(model.calls(calls))) == json.dumps(["", "", calls])


@pytest.mark.parametrize("case", ["one key's choices", "one key's types"])
def test_a_strict_tool_still_refuses_what_suits_no_type(toy, case):  # noqa: F811
    model = Model(toy, "keyed", [tool("f", CASES[case][0], True)])
    for wrong in 101, "abc":
        assert model.reply(model.calls([("f", {"op": "a", "v": wrong, "w": 7})])) is None


@pytest.mark.parametrize(
    "value",
    [
        {"anyOf": [SMALL, TEXT | {"pattern": "^(?!root$)[a-z]+$"}]},
        {"oneOf": [INTEGER, {"type": "number"}]},
        {"type": "object", "properties": {"ids": {"type": "array", "uniqueItems": True}}},
    ],
)
def test_a_strict_tool_is_refused_for_what_no_check_enforces_in_a_value_that_waits(toy, value):  # noqa: F811
    with pytest.raises(RequestError, match=r"can't be enforced|may overlap|look"):
        Model(toy, "keyed", [tool("f", either(TEXT, value), True)])


@pytest.mark.parametrize("name", WITH_TAGS)
@pytest.mark.parametrize("strict", [False, True])
def test_a_value_that_waits_is_forgiven_the_same_slips_as_any_other(toy, name, strict):  # noqa: F811
    schema = {"anyOf": [choice("a", v=TEXT), choice("b", v={"type": "array"})]}
    model = Model(toy, name, [tool("f", schema, strict)])
    for text, value in [('["a,]", {"b": 1,\n}, ]', ["a,]", {"b": 1}]), ('["a\nb\t\\"c"]', ['a\nb\t"c'])]:
        for op, wanted in ("a", text), ("b", value):
            written = model.calls([("f", {"op": op, "v": text})])
            assert model.reply(written)[2] == [("f", {"op": op, "v": wanted})]
    calls = [("f", {"op": "b", "v": "[,]"})]
    assert model.reply(model.calls(calls)) == (None if strict else ("", "", calls))


@pytest.mark.parametrize(
    ("count", "others", "strict"), [(40, True, True), (40, TEXT, True), (80, TEXT, False)]
)
def test_a_union_of_many_maps_is_taken(toy, count, others, strict):  # noqa: F811
    keys = [{f"k{at}_{each}": INTEGER if each else TEXT for each in range(5)} for at in range(count)]
    choices = [choice(str(at), **own) | {"additionalProperties": others} for at, own in enumerate(keys)]
    model = Model(toy, "keyed", [tool("f", {"anyOf": choices}, strict)])
    calls = [("f", {"op": "1", "k1_0": "7", "k1_1": 7, "k1_2": 7, "k1_3": 7, "k1_4": 7})]
    assert model.reply(model.calls(calls))[2] == calls


ODD = [{}, {"note": 1}, {"not": {}}, {"minimum": "1"}, {"$ref": "#/none"}, {"format": "?", "pattern": "["}]
ODD += [{"pattern": r"\p{inf}"}, {"enum": 1, "x-exact-enum": "1"}]


@pytest.mark.parametrize("odd", ODD)
def test_a_tool_that_is_not_strict_may_have_pythons_types_and_any_keywords(toy, odd):  # noqa: F811
    schema = either({"type": "str"} | odd, {"type": "int", "multipleOf": 1000} | odd)
    model = Model(toy, "keyed", [tool("f", schema)])
    calls = [("f", {"op": "a", "v": "90210"})]
    assert model.reply(model.calls(calls))[2] == calls


@pytest.mark.parametrize("value", [{"type": ["string", "number"]}, {"anyOf": [{"const": "auto"}, SMALL]}])
def test_a_key_whose_text_shows_its_type_is_still_streamed(toy, value):  # noqa: F811
    assert not Model(toy, "keyed", [tool("f", own(value))]).resolved.markup.choices


@pytest.mark.parametrize("pattern", ["^(a+)+$", "^(a|aa)*b", "((a?){999}){999}c", "(?=a)", "(", "a" * 9000])
def test_a_hostile_pattern_takes_only_its_steps(toy, pattern):  # noqa: F811
    """A search that backtracks would never end on the first three."""
    text = "a" * 200 + "!"
    with contextlib.suppress(TooIntricate):
        assert not is_found(pattern, text, Rules(MOST_STEPS))
    model = Model(toy, "keyed", [tool("f", by_id(TEXT | {"pattern": pattern}, TEXT))])
    calls = [("f", {"op": "a", "id": text, "v": 7})]
    assert model.reply(model.calls(calls))[2] == calls


def test_all_calls_of_a_reply_share_one_budget(toy, monkeypatch):  # noqa: F811
    model = Model(toy, "keyed", [tool("f", by_id(TEXT | {"pattern": "^(a|aa)*b"}, TEXT))])
    monkeypatch.setattr("shoal.text.markup.REPLY_STEPS", 1000)
    monkeypatch.setattr("shoal.text.suiting.is_found", searches := Mock(wraps=is_found))
    calls = [("f", {"op": "a", "id": "a" * 50, "v": 7})] * 50
    assert split(model.resolved.markup, [model.calls(calls)])[2] == calls
    assert 0 < searches.call_count < 10


@pytest.mark.parametrize("has_choices", [False, True])
def test_formats_do_not_use_up_a_replys_budget(toy, has_choices):  # noqa: F811
    rest = {"date-time": "2024-01-01T00:00:00Z", "email": "a@b.co", "uri": "https://e.org/a"}
    fields = {key: TEXT | {"format": key} for key in rest}
    fields["v"] = {"anyOf": [ZIP, INTEGER | {"multipleOf": 1000}]}  # No bound shows which it is.
    schema = {"anyOf": [choice("a", **fields), choice("b")]} if has_choices else choice("a", **fields)
    model, calls = Model(toy, "keyed", [tool("f", schema)]), [("f", {"op": "a", **rest, "v": "90210"})] * 50
    assert split(model.resolved.markup, [model.calls(calls)])[2] == calls


def test_a_mistake_at_another_key_does_not_change_a_values_type(toy):  # noqa: F811
    schema = choice("a", to=TEXT | {"format": "email"}, v={"anyOf": [ZIP, SMALL]})
    model, calls = Model(toy, "keyed", [tool("f", schema)]), [("f", {"op": "a", "to": "bob", "v": "90210"})]
    assert model.reply(model.calls(calls))[2] == calls


def test_without_a_budget_the_bounds_of_one_keys_numbers_decide(toy, monkeypatch):  # noqa: F811
    model = Model(toy, "keyed", [tool("f", own({"anyOf": [ZIP, SMALL]}))])
    monkeypatch.setattr("shoal.text.markup.REPLY_STEPS", 0)
    calls = [("f", {"op": "a", "v": "90210", "w": 7})]
    assert split(model.resolved.markup, [model.calls(calls)])[2] == calls


def test_a_search_finds_what_pythons_does():
    chance = random.Random(1)

    def pattern(depth):
        terms = []
        for _ in range(chance.randrange(4)):
            term = chance.choice(["a", "b", "[^a]", ".", r"\d", "^", "$", *["group"] * 3 * bool(depth)])
            if term == "group":
                term = f"({pattern(depth - 1)}|{pattern(depth - 1)})"
            times = chance.choice(["", "", "*", "+", "?", "{2}", "{1,3}", "{2,}"])
            terms.append(term + times * (term not in "^$"))
        return "".join(terms)

    for each in (pattern(2) for _ in range(1500)):
        for text in ("".join(chance.choices("aab1é", k=length)) for length in range(6)):
            assert is_found(each, text, Rules()) == bool(re.search(each, text)), (each, text)
    assert is_found(f"^({FORMATS['uuid']})$", "123e4567-E89b-12d3-a456-426614174000", Rules(MOST_STEPS))
