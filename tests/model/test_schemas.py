"""A grammar allows the JSON that meets its schema, however that is written, and no other."""

import itertools
import json
import os
import random
import re
from decimal import Decimal
from fractions import Fraction

import jsonschema
import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.text.grammar import Follower, Vocabulary
from shoal.text.options import Options
from shoal.text.sampler import Sampler
from tests.model import schema_fuzzing as fuzzing
from tests.model.grammars import allows, grammar_of, spelled

SEEDS = range(int(os.environ.get("SHOAL_FUZZ_SEEDS", 150)))
TEXT = {"type": "string"}
DELETE = {"properties": {"dry_run": {"type": "boolean"}, "path": TEXT}, "required": ["path"]}
INT64 = {"type": "integer", "minimum": -(2**63), "maximum": 2**63 - 1}
TREE = {"type": "object", "properties": {"young": {"items": {"$ref": "#"}}}, "additionalProperties": False}
PETS = [
    {"properties": {"is": {"const": kind}}, "required": ["is"], "type": "object"} for kind in ("eel", "cod")
]


@pytest.fixture(scope="module")
def vocabulary(tmp_path_factory):
    return Vocabulary(make_toy(tmp_path_factory.mktemp("toy"), layers=1))


def is_valid(schema, text):
    """In decimals, as a float would round some numbers across their bounds."""

    def exact(number):
        return int(Decimal(number)) if Decimal(number) == Decimal(number).to_integral() else Decimal(number)

    schema, value = (json.loads(each, parse_float=exact) for each in (json.dumps(schema), text))
    return jsonschema.Draft202012Validator(schema).is_valid(value)


@pytest.mark.parametrize(
    ("schema", "good", "bad"),
    [
        (
            DELETE,
            ['{"path": "a", "dry_run": true}', '{"dry_run":true,"path":"a","more":1}'],
            ['{"dry_run": true}'],
        ),
        (
            DELETE,
            ['{\n  "p\\u0061th": ""\n}\n'],
            ['{"path": "a", "path": "b"}', '{"path": "", "dry\\u005frun": 1}'],
        ),
        (TEXT, [r'"Z\u00fcrich \uD83D\udc1f \/"', '"\x7f"'], [r'"\ud83d"', r'"\x41"', '"\n"']),
        ({"enum": ["Zürich"]}, [r'"Z\u00FCrich"', '"Zürich"'], [r'"Z\u00fdrich"']),
        ({"type": "string", "pattern": r"^\p{Lu}\p{Ll}+$"}, [r'"Z\u00fcrich"'], [r'"Z\u00dcrich"']),
        ({"type": "string", "pattern": r"(?i)^\w+$"}, ['"aB_1"'], ['"é"', '"a b"']),
        ({"type": "string", "maxLength": 1}, [r'"\ud83d\udc1f"'], [r'"\u0061b"']),
        ({"format": "uri"}, [r'"https:\/\/a.example\/?b=1\u0026c"'], ['"a b"']),
        ({"format": "date"}, ['"2024-02-29"', '"2000-02-29"'], ['"2100-02-29"', '"2024-04-31"']),
        ({"format": "date-time"}, ['"2024-01-31T23:59:00.5+01:00"'], ['"2024-01-31T24:00:00Z"']),
        ({"format": "ipv6"}, ['"::"', '"::1"', '"1::2:3"', '"::ffff:1.2.3.4"'], ['"1::2::3"', '"1:2"']),
        (
            {"format": "uri"},
            ['"http://a:b@c.example:80/d:e?f#g"', '"ldap://[2001:db8::7]/c"', '"urn:a:b"', '"file:///a"'],
            ['"http://a.example:abc/path"', '"http://[1:2]/"', '"http://a@b@c/"', '"//a.example"'],
        ),
        ({"format": "time"}, ['"23:59:60Z"', '"23:59:60+00:00"'], ['"23:59:60+01:00"', '"22:59:60Z"']),
        ({"format": "hostname"}, [f'"{"a." * 126}a"'], [f'"{"a." * 126}ab"']),
        ({"pattern": r"^[^\U0001F600-\U0001F64F]$"}, ['"é"', '"🐟"'], ['"😀"', r'"\ud83d\ude00"']),
        ({"pattern": r"^[a\N{FISH}]\U0001F600$"}, ['"🐟😀"'], ['"é😀"', '"🐠😀"']),
        ({"pattern": r"^(?:^[a-z]+$|^\d+$)$"}, ['"ab"', '"12"'], ['"a1"', '""']),
        ({"items": {"enum": [1, 2], "const": 3}}, ["[]"], ["[3]", "[1]"]),
        ({"enum": [[1.0], 2], "const": [1]}, ["[1]"], ["2"]),
        ({"multipleOf": 0.02, "enum": [9.99, 0.14]}, ["0.14", "0.140"], ["9.99"]),
        ({"format": "email"}, ['"a.b+c@d.example"'], ['"a@"']),
        (INT64, [str(2**63 - 1), str(-(2**63)), "5.0", "1e6"], [str(2**63), str(-(2**63) - 1), "5.5", "05"]),
        ({"exclusiveMinimum": 0, "maximum": 0.25}, ["1e-5", "2.5E-01", "0.250"], ["0.0", "2.51e-1", "1e0"]),
        ({"maximum": 1}, ["1e-0", "100e-2", "35.5E-2", "-5e9"], ["7e-0", "101e-2", "11e-1", "35"]),
        ({"minimum": -2.5, "maximum": -0.02}, ["-25e-1", "-200e-4"], ["-251e-2", "-19.9e-3", "-25"]),
        ({"minimum": 1, "exclusiveMinimum": True}, ["1.01"], ["1"]),
        ({"type": "integer", "multipleOf": 5, "maximum": 2**63}, ["-15"], ["16"]),
        ({"items": [TEXT], "additionalItems": False}, ['["a"]'], ['["a", "b"]']),
        ({"propertyNames": {"pattern": "^[a-z]+$"}}, ['{"ab": 1}'], ['{"A": 1}']),
        *(
            ({"properties": {"ab": {}, "ABC": {}}, "propertyNames": names}, ['{"ab": 1}'], ['{"ABC": 1}'])
            for names in ({"pattern": "^[a-z]+$"}, {"maxLength": 2}, {"enum": ["ab", 1]})
        ),
        ({"propertyNames": {"enum": [1]}}, ["{}"], ['{"a": 1}']),
        (TREE, ['{"young": [{"young": []}, {}]}'], ['{"young": [{"old": 1}]}']),
        ({"oneOf": [*PETS, TEXT]}, ['{"is": "cod"}', '"a"'], ['{"is": "ray"}']),
        ({"$defs": {"a": {"$anchor": "word", **TEXT}}, "$ref": "#word"}, ['"a"'], ["1"]),
    ],
)
def test_what_a_schema_allows(vocabulary, schema, good, bad):
    vocabulary.check(grammar := grammar_of(schema))
    assert [text for text in good + bad if allows(vocabulary, grammar, text)] == good


@pytest.mark.parametrize("seed", SEEDS)
def test_valid_json_is_allowed_however_it_is_written_and_no_other(vocabulary, seed):
    rng = random.Random(seed)
    schema, value = fuzzing.whole_case(rng)
    vocabulary.check(grammar := grammar_of(schema))
    for text in (fuzzing.written(rng, value) for _ in range(3)):
        assert is_valid(schema, text) and allows(vocabulary, grammar, text), (schema, text)
    for text in (fuzzing.written(rng, fuzzing.whole_case(rng)[1]) for _ in range(3)):
        assert is_valid(schema, text) or not allows(vocabulary, grammar, text), (schema, text)


@pytest.mark.parametrize("seed", SEEDS)
def test_any_way_through_a_grammar_goes_on_until_it_is_valid_json(vocabulary, seed):
    rng = random.Random(-seed)
    schema, value = fuzzing.whole_case(rng)
    options = Options(grammar=grammar_of(schema))
    follower, (end,) = Follower(vocabulary, options), vocabulary.end_tokens(options)
    valid = spelled(fuzzing.written(rng, value))
    reply, closers = valid[: rng.randrange(len(valid))], [*spelled('"]}'), end]
    for _ in range(400):
        allowed = follower.allowed_after(reply)
        assert allowed.any(), (schema, vocabulary.text.show(reply))
        closing = [token for token in closers if allowed[token] and rng.random() < 0.4]
        if (token := closing[0] if closing else int(rng.choice(np.flatnonzero(allowed)))) == end:
            break
        reply.append(token)
    text = vocabulary.text.show(reply)
    assert token != end or is_valid(schema, text), (schema, text)


@pytest.mark.parametrize("seed", range(20))
def test_numbers_are_allowed_just_within_their_bounds(vocabulary, seed):
    rng = random.Random(seed)
    low, high = sorted(rng.sample(fuzzing.NUMBERS, 2))
    schema = {
        rng.choice(["minimum", "exclusiveMinimum"]): low,
        rng.choice(["maximum", "exclusiveMaximum"]): high,
    }
    factors = map(Decimal, ["1", "1.000000000000000000001", "0.999999999999999999999", "10", "0.1", "-1"])
    near = [Decimal(repr(bound)) * factor + 0 for factor in factors for bound in (low, high)]
    for text in [format(number, style) for number in near if number for style in "fe"]:
        assert allows(vocabulary, grammar_of(schema), text) == is_valid(schema, text), (schema, text)


@pytest.mark.parametrize("step", [5, 10, 60, 1000, 1024, 0.5, 0.25, 0.125, 0.15, 2.5, 0.4, 0.01, 0.07, 1e-18])
@pytest.mark.parametrize(
    "limits", [{}, {"exclusiveMinimum": 0, "maximum": 5120}, {"type": "integer"}], ids=str
)
def test_a_multiple_is_allowed_with_any_count_of_decimals_and_nothing_else_is(vocabulary, step, limits):
    vocabulary.check(grammar := grammar_of({"multipleOf": step} | limits))
    exact = Decimal(repr(step))
    values = [
        exact * Decimal(times) for times in ("0", "1", "2", "-3", "6", "20", "700", "1.5", "0.1", "7.01")
    ]
    for value in values:
        is_within = "maximum" not in limits or 0 < value <= 5120
        fits = is_within and not Fraction(value) % Fraction(exact) and not ("type" in limits and value % 1)
        short = format(value.normalize(), "f")
        for text in (
            short,
            short + ("0" if "." in short else ".0"),
            short + ("000" if "." in short else ".00"),
        ):
            assert allows(vocabulary, grammar, text) == fits, text


@pytest.mark.parametrize(
    ("schema", "start"),
    [
        ({"minimum": 0, "maximum": 1}, "2.5"),
        ({"exclusiveMinimum": 0}, "0.0"),
        ({"minimum": 18}, "6.5"),
        ({"minimum": 0}, "0."),
    ],
)
def test_a_bounded_number_cannot_run_on_for_ever(vocabulary, schema, start):
    follower = Follower(vocabulary, Options(grammar=grammar_of(schema)))
    assert follower.allowed_after(spelled(start)) is not None
    assert follower.allowed_after(spelled(start + "0" * 31)) is None


def pushed(vocabulary, schema, written, *wishes):
    """What a model writes next that wants these, each far more than the one after it."""
    logits = np.full(vocabulary.model.manifest.architecture.vocab, -100, "f4")
    logits[spelled("".join(wishes))] = -10 * np.arange(len(wishes))
    sampler, reply = (
        Sampler(vocabulary, 0, 0, 0.0, 1.0, Options(grammar=grammar_of(schema)).pack()),
        spelled(written),
    )
    return vocabulary.text.show([sampler.pick(logits, reply, len(reply), b"").token])


@pytest.mark.parametrize(
    ("value", "written", "wishes", "expected"),
    [
        ({"type": "integer"}, " 30", ",\n0}", "\n"),
        ({"type": "number"}, " 30", ",0.e\n", "\n"),
        ({"type": "integer"}, " 1.0", "50}", "}"),
        ({"type": "number"}, "", '" -', " "),
        ({"type": "number"}, "   ", '" 1', "1"),
        ({"type": "integer", "multipleOf": 50}, " 5", "}0", "0"),
        ({"pattern": r"^\d+$"}, ' "5', 'x0"', "0"),
        (TEXT, ' "one', '\n\\"', "\\"),
        (TEXT, ' "one', "\n *\\", "\\"),
        (TEXT, ' "CORP\\', "jn\\", "\\"),
        (TEXT, ' "\\\\\\', "db\\", "\\"),
        (TEXT, ' "a\\\\', "\0n\\", "n"),
        ({"pattern": r"^\d+$"}, ' "\\', "d\\u", "u"),
    ],
)
def test_a_push_changes_no_value_that_the_model_had_finished(vocabulary, value, written, wishes, expected):
    schema = {"properties": {"a": value}, "additionalProperties": False}
    assert pushed(vocabulary, schema, '{"a":' + written, *wishes) == expected


@pytest.mark.parametrize(
    ("name", "start", "padding"),
    [("uri", "acme", ".com"), ("duration", "P2", "0"), ("email", "ann", ".b"), ("time", "10:00:00.", "0")],
)
def test_a_format_has_no_part_that_can_neither_end_nor_run_out(vocabulary, name, start, padding):
    follower = Follower(vocabulary, Options(grammar=grammar_of(TEXT | {"format": name})))
    assert follower.allowed_after(spelled(f'"{start}{padding * 5}')) is not None
    assert follower.allowed_after(spelled(f'"{start}{padding * 64}')) is None


def test_a_string_ends_where_a_refused_token_would_have_ended_it(tmp_path, monkeypatch):
    vocabulary = Vocabulary(make_toy(tmp_path, layers=1))
    (joined,), spell = spelled("~"), vocabulary.text.spell
    monkeypatch.setattr(vocabulary.text, "spell", lambda token: b'",' if token == joined else spell(token))
    assert pushed(vocabulary, {"items": TEXT, "maxItems": 1}, '["Ann', *'~e"') == '"'


def test_a_refused_token_with_a_lone_backslash_gives_way_to_its_escaped_self(tmp_path, monkeypatch):
    vocabulary = Vocabulary(make_toy(tmp_path, layers=1))
    joined, spell = dict(zip(spelled("\0ab"), [rb"\.", rb"\\", rb"\\."], strict=True)), vocabulary.text.spell
    allowed = Follower(vocabulary, Options(grammar=grammar_of(TEXT))).allowed_after(spelled('"x'))
    monkeypatch.setattr(vocabulary.text, "spell", lambda token: joined.get(token) or spell(token))
    assert np.flatnonzero(vocabulary.plainest(allowed, spelled('"x'), *spelled("\0"))).tolist() == spelled(
        "b"
    )


@pytest.mark.parametrize("seed", range(40))
def test_anchors_hold_wherever_they_stand(vocabulary, seed):
    rng = random.Random(seed)

    def part(depth):
        if not depth or rng.random() < 0.5:
            return rng.choice(["^", "$", "a", "b", "a?", "b*"])
        branches = (
            "".join(part(depth - 1) for _ in range(rng.randint(1, 3))) for _ in range(rng.randint(1, 2))
        )
        return f"({'|'.join(branches)}){rng.choice(['', '', '?', '*', '+', '{2}', '{3,4}'])}"

    pattern = rng.choice(["^", ""]) + part(2) + part(2) + rng.choice(["$", ""])
    grammar = grammar_of({"pattern": pattern})
    for text in ("".join(each) for count in range(4) for each in itertools.product("ab", repeat=count)):
        assert allows(vocabulary, grammar, f'"{text}"') == bool(re.search(pattern, text)), (pattern, text)


@pytest.mark.parametrize(
    "more",
    [
        {"propertyNames": {"enum": ["a"]}, "additionalProperties": True},
        {"patternProperties": {"^a$": True}},
        {"properties": {"a": True, "b": {"type": "string", "pattern": "a^b"}}},
        {"properties": {"a": True, "b": {"type": "string", "format": "uuid", "maxLength": 9}}},
        {"properties": {"a": True, "b": {"enum": ["x"], "pattern": "y"}}},
        {"properties": {"a": True, "b": {"type": "number", "multipleOf": 5, "minimum": 1, "maximum": 4}}},
    ],
    ids=str,
)
def test_no_comma_is_allowed_where_no_member_could_follow(vocabulary, more):
    schema = {"properties": {"a": True}, "required": ["a"], "additionalProperties": False} | more
    allowed = Follower(vocabulary, Options(grammar=grammar_of(schema))).allowed_after(spelled('{"a": 1'))
    assert allowed[spelled(",}")].tolist() == [False, True]


@pytest.mark.parametrize("count", [600, 2000])
def test_hundreds_of_optional_keys_come_in_any_order(vocabulary, count):
    schema = {"properties": {f"p{at}": TEXT for at in range(count)}, "required": ["p500"]}
    follower = Follower(vocabulary, Options(grammar=grammar_of(schema | {"additionalProperties": False})))
    reply = spelled('{"p599": "", "p1": "a", "p500": "", "p70": ""}')
    assert all(follower.allowed_after(reply[:at])[token] for at, token in enumerate(reply))


def test_only_a_strict_schema_with_very_many_required_keys_fixes_their_order(vocabulary):
    keys = [f"p{at}" for at in range(70)]
    texts = [json.dumps(dict.fromkeys(each, 1)) for each in (keys, keys[::-1], keys[1:], keys[:-1])]
    for is_strict, expected in [(True, [True, False, False, False]), (False, [True] * 4)]:
        grammar = grammar_of({"required": keys}, is_strict)
        assert [allows(vocabulary, grammar, text) for text in texts] == expected


@pytest.mark.parametrize(
    "odd",
    [
        *({"pattern": pattern} for pattern in ("^(?=.*1).+$", r"\ba\b", r"(a)\1", "[", "^(?!b)", "a{3,2}")),
        *({"multipleOf": step} for step in (1 / 3, 2**32, 1e-300)),
        *({"format": "colour"}, {"not": {"const": "b"}}, {"required": True}, {"type": "str"}),
        *({"$ref": "https://example.com/a"}, {"oneOf": [TEXT, {"maxLength": 0}]}),
    ],
    ids=str,
)
def test_what_cannot_be_enforced_is_refused_only_if_strict(vocabulary, odd):
    schema = {"properties": {"a": {"maxLength": 3} | odd, "b": INT64}, "required": ["b"]}
    with pytest.raises(BadInput, match="not supported"):
        vocabulary.check(grammar_of(schema))
    texts = ['{"b": 1, "a": "a 1"}', '{"b": 1, "a": "a 12"}', '{"a": "a 1"}']
    assert all(allows(vocabulary, grammar_of(schema, False), text) for text in texts)


@pytest.mark.parametrize("seed", range(10))
def test_a_grammar_changes_no_token_that_meets_it(vocabulary, seed):
    rng = np.random.default_rng(seed)
    grammar = grammar_of({"type": "string", "pattern": "^[a-z ]*$"})
    free, held = (Sampler(vocabulary, 0, seed, 1.0, 0.9, Options(grammar=g).pack()) for g in ("", grammar))
    reply, kept = spelled('"'), 0
    for _ in range(30):
        logits = rng.normal(0, 2, vocabulary.model.manifest.architecture.vocab).astype("f4")
        own, token = (sampler.pick(logits, reply, len(reply), b"").token for sampler in (free, held))
        if vocabulary.text.spell(own).strip().isalpha() and vocabulary.text.spell(own).islower():
            assert token == own
            kept += 1
        reply += spelled("a")
    assert kept


def test_a_pushed_model_keeps_its_odds_among_the_allowed_tokens(vocabulary):
    logits = np.full(vocabulary.model.manifest.architecture.vocab, -50, "f4")
    logits[spelled("!19x\n")] = np.log([2, 1, 3, 4, 1e-9])
    options = Options(grammar=grammar_of({"type": "integer"})).pack()
    sampler = Sampler(vocabulary, 0, 0, 1.0, 1.0, options)
    ones = 0
    for sampler._seed in range(2000):
        ones += [sampler.pick(logits, [], 0, b"").token] == spelled("1")
    assert 440 < ones < 560
