"""Tokens that were heading for an invalid number or for a call are taken back, and no others."""

import functools
import itertools
import json
import random
import re
from decimal import Decimal

import jsonschema
import numpy as np
import pytest

from shoal.model.reference import Reference
from shoal.model.text.constraints import Constraint
from shoal.model.text.dialect import LISTED
from shoal.model.text.doubts import MOST_TOKENS, MOST_WASTED, Doubts, TakeBack
from shoal.model.text.markup import NO_MARKUP
from shoal.model.text.options import Options
from shoal.model.text.request import Resolved
from shoal.model.text.sampler import Sampler
from shoal.model.text.transcript import Transcript
from tests.model.grammars import grammar_of, script, spelled
from tests.promises.toys import reference, toy

SHARE = {"type": "number", "minimum": 0, "maximum": 1}
NO_CALLS = Options(grammar=Constraint(None, {}, False, [], LISTED, NO_MARKUP).pack(), uncalled=("get_tide",))
CALL = '[{"name": "get_tide", "arguments": {}}]'


def generate(options, max_tokens=80):
    return reference(toy()).generate(Resolved([5, 6, 7], 0.0, 1.0, max_tokens, [], 1, options))


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (SHARE, {"1.6e-19": 60, "0.9": 40}, "1.6e-19"),
        (SHARE, {"80": 60, "0.8": 40}, "0.8"),
        (SHARE, {"15": 60, "0.15": 40}, "0.15"),
        (SHARE, {"7.2": 60, "8": 50, "0.072": 40}, "0.072"),
        (SHARE, {"100": 60, "0": 40}, "1"),
        (SHARE, {"35": 60, "1": 50, "0.35": 40}, "0.35"),
        (SHARE, {"3": 60, "100": 50, "1.5": 45, "0.3": 40}, "0.3"),
        (SHARE | {"minimum": 1, "maximum": 5}, {"35": 60, "4": 40}, "4"),
        (SHARE, {"6.6 x 10^-34": 60, "6.62": 58, "6.6e-34": 55, "0.66": 58}, "6.6e-34"),
        (SHARE, {"8e+1": 60, "0.8": 40}, "0.8"),
        (SHARE | {"minimum": -1}, {"80": 60, "-0.8": 50, "0.8": 40}, "0.8"),
        (SHARE | {"minimum": -1}, {"-80": 60, "-0.8": 40}, "-0.8"),
        (SHARE | {"maximum": 5}, {"5.5": 60, "4": 40}, "5"),
        ({"items": SHARE}, {"[0.5, 80, 1]": 60, "[0.5, 0.8, 1]": 40}, "[0.5, 0.8, 1]"),
        (SHARE | {"type": "string", "pattern": r"^[\w ]+$"}, {'"a 12!"': 60, '"a 12"': 40}, '"a 12"'),
    ],
)
def test_a_number_goes_only_if_the_model_does_not_bring_it_within_its_bounds(
    monkeypatch, schema, wishes, expected
):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


INTEGER, NUMBER, CENTS = {"type": "integer"}, {"type": "number"}, SHARE | {"multipleOf": 0.01}


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (INTEGER, {"09": 60, "1": 50, "9": 20}, "9"),
        (INTEGER, {"00457": 60, "1": 50, "457": 20}, "457"),
        (INTEGER, {"-007": 60, "-7": 20}, "-7"),
        (INTEGER, {"000": 60, "0": 20, "1": 50}, "0"),
        (INTEGER, {"0" * 70: 60, "0": 20}, "0"),
        (INTEGER | {"maximum": 5}, {"007": 60, "0": 20}, "0"),
        ({"items": INTEGER}, {"[00, 05]": 60, "[0, 05]": 40, "[0, 5]": 20}, "[0, 5]"),
        (NUMBER, {"00.5": 60, "0.5": 20}, "0.5"),
        (NUMBER, {"3/4": 60, "3": 50, "0.75": 20}, "0.75"),
        (SHARE, {"3/4": 60, "1": 50, "0.75": 20}, "0.75"),
        (INTEGER, {"2/5": 60, "2": 50, "0.4": 20}, "2"),
        (INTEGER, {"2/5": 60, "2": 50, "0": 20}, "2"),
        (INTEGER, {"4/5": 60, "4": 50, "0.0": 20}, "4"),
        (NUMBER, {"1/20": 60, "1": 50, "0.05": 20}, "0.05"),
        (CENTS, {"15": 60, "1": 40, "0.15": 50}, "0.15"),
        (CENTS, {"100": 60, "1": 50, "0.1": 40}, "1"),
        (INTEGER | {"maximum": 120}, {"125": 60, "12": 50, "120": 20}, "120"),
        (INTEGER | {"minimum": 100}, {"5": 60, "60000": 55, "5000": 50}, "5000"),
        (INTEGER | {"minimum": 50, "maximum": 250}, {"1.85": 60, "72": 55, "185": 50}, "185"),
        (NUMBER, {"1.5e-0000": 60, "1.5e-000": 40}, "1.5e-000"),
        (NUMBER, {"1.5e-0005": 60, "1.5e-5": 40}, "1.5e-5"),
        ({"minimum": 0, "pattern": r"^a-\d{3}$"}, {'"a-17"': 60, '"a-170"': 20, '"a-180"': 40}, '"a-170"'),
        ({"maxLength": 3}, {'"a 07"': 60, '"a 0"': 20, '"a 7"': 40}, '"a 0"'),
    ],
)
def test_a_number_that_cannot_stand_as_it_is_keeps_its_meaning(monkeypatch, schema, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (NUMBER, {"7/2": 60, "7": 50, "0.75": 40, "3.5": 20}, "3.5"),
        (NUMBER, {"-25/2": 60, "-25": 50, "-0.5": 40, "-12.5": 20}, "-12.5"),
        (SHARE | {"maximum": 5}, {"7/2": 60, "0.75": 40, "3.5": 20}, "3.5"),
        (NUMBER, {"95/60": 60, "95": 50, "0.95": 40, "195": 20}, "95"),
        (NUMBER, {"120/60": 60, "120": 50, "0.2": 40, "2.5": 20}, "120"),
        (INTEGER, {"7/2": 60, "7": 50, "3.5": 40, "3": 20}, "7"),
        (NUMBER, {"5/": 60, "5": 50, "0.5": 40}, "5"),
        (NUMBER, {"5/0": 60, "5": 50, "0.5": 40}, "5"),
        (NUMBER, {"00/5": 60, "0": 50}, "0"),
        (NUMBER, {"1/" + "3" * 70: 60, "1": 50, "0.03": 40}, "0.03"),
    ],
)
def test_a_fraction_is_begun_anew_with_its_own_whole_part(monkeypatch, schema, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


GROUPS = ["".join(each) for count in (2, 3) for each in itertools.product("017", repeat=count)]


def in_threes(text):
    pieces = re.findall(r"\d{1,3}|.", text)
    return [GROUPS.index(each) if len(each) > 1 else spelled(each)[0] for each in pieces]


@functools.cache
def grouping():
    """The toy, with groups of digits in place of its first words, as DeepSeek's vocabulary has."""
    changed = Reference(toy())
    changed.text._spellings |= {token: group.encode() for token, group in enumerate(GROUPS)}
    return changed


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (INTEGER, {"007": 60, "111": 50, "700": 40, "7": 20}, "7"),
        (INTEGER, {"0071": 60, "111": 50, "7": 40, "71": 20}, "71"),
        (INTEGER, {"-07710": 60, "-111": 50, "-77": 40, "-7710": 20}, "-7710"),
        (INTEGER, {"000171": 60, "111": 50, "171": 20}, "171"),
        (INTEGER, {"000": 60, "111": 50, "0": 20}, "0"),
        (INTEGER, {"0" * 90: 60, "111": 50, "0": 20}, "0"),
        (NUMBER, {"00.7": 60, "111": 50, "0.7": 20}, "0.7"),
        (INTEGER | {"maximum": 5}, {"007": 60, "1": 20}, "1"),
        (NUMBER, {"1.007": 60, "1.7": 20}, "1.007"),
    ],
)
def test_leading_zeros_go_also_if_they_share_a_token_with_other_digits(monkeypatch, schema, wishes, expected):
    monkeypatch.setattr("tests.model.grammars.spelled", in_threes)
    script(monkeypatch, wishes)
    resolved = Resolved([50, 60, 70], 0.0, 1.0, 80, [], 1, Options(grammar=grammar_of(schema)))
    assert grouping().generate(resolved).text.strip() == expected


STEPS, RATES = NUMBER | {"multipleOf": 0.01}, {"enum": [0.05, 0.1, 0.2]}
COUNT_AND_STEPS = {"prefixItems": [INTEGER, STEPS]}


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (STEPS, {"1/1000": 60, "1": 50, "0.001": 40, "0.00": 20}, "0.00"),
        (NUMBER | {"multipleOf": 0.5}, {"2/5": 60, "2": 50, "0.4": 40, "0.5": 20}, "0.5"),
        (STEPS, {"4/5": 60, "4": 50, "0.0": 20}, "4"),
        (COUNT_AND_STEPS, {"[1/20]": 60, "[1]": 50, "[0.05]": 40, "[0.0]": 20}, "[1]"),
        (COUNT_AND_STEPS, {"[2/5]": 60, "[2]": 50, "[04]": 40, "[0]": 20}, "[2]"),
    ],
)
def test_a_fraction_that_is_finer_than_its_step_stays_a_fraction(monkeypatch, schema, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


@pytest.mark.parametrize(
    ("step", "wishes", "expected"),
    [
        (0.5, {"3/20": 60, "3": 50, "0.15": 40, "0.5": 20}, "3"),
        (0.5, {"4/20": 60, "4": 50, "0.2": 40, "0.5": 20}, "4"),
        (0.5, {"7/10": 60, "7": 50, "0.07": 40, "0.0": 20}, "7"),
        (0.5, {"2/7": 60, "2": 50, "0.28": 40, "0.5": 20}, "0.5"),
        (0.5, {"1/3": 60, "1": 50, "0.33": 40, "0.5": 20}, "0.5"),
        (0.25, {"1/3": 60, "1": 50, "0.33": 40, "0.25": 20}, "0.25"),
    ],
)
def test_a_fraction_is_not_pushed_to_a_multiple_that_is_far_from_it(monkeypatch, step, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(NUMBER | {"multipleOf": step}))).text.strip() == expected


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        (RATES, {"0.2000": 60}, "0.2000"),
        ({"enum": [0.1, 1.05]}, {"1": 60, "1.0": 50, "1.05": 40, "1.0e-1": 20}, "1.05"),
    ],
)
def test_a_listed_number_keeps_the_digits_that_it_may_need(monkeypatch, schema, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == expected


@pytest.mark.parametrize("schema", [RATES, {"const": 0.2}, {"enum": ["auto", 1, True, 0.2]}])
def test_a_listed_number_that_needs_an_exponent_is_not_padded_with_zeros(monkeypatch, schema):
    ended = {f"20.{'0' * zeros}": 90 - zeros for zeros in range(1, 30)}
    script(monkeypatch, {"20": 100, **ended, "20.0e-2": 20})
    assert generate(Options(grammar=grammar_of(schema))).text.strip() == "20.0e-2"


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [
        ({"20": 60, "20.0e-01": 50, "20.0e-03": 40, "20.0e-02": 20}, "20.0e-02"),
        ({"2": 60, "2.0e-5": 50, "2.0e-1": 40, "2.0e-2": 20}, "2.0e-2"),
        ({"2.0e-01": 60, "2.0e-02": 50}, "2.0e-01"),
    ],
)
def test_a_listed_number_whose_exponent_is_refused_is_read_as_a_percentage(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of({"enum": [0.02, 0.05, 0.2]}))).text.strip() == expected


@pytest.mark.parametrize(
    ("items", "wishes", "expected"),
    [
        ([{"enum": [1.0, 1.5]}, SHARE], {"[100]": 60, "[1]": 50, "[100.0e-2]": 20}, "[1]"),
        ([SHARE, {"const": 2.5}], {"[250]": 60, "[0.25]": 50, "[250.0]": 20}, "[0.25]"),
        ([SHARE, {"const": 1.2}], {"[120]": 60, "[1]": 50, "[120.0]": 45, "[120.0e-5]": 44}, "[1]"),
    ],
)
def test_a_listed_number_and_a_bounded_one_keep_their_meanings(monkeypatch, items, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(Options(grammar=grammar_of({"prefixItems": items}))).text.strip() == expected


@pytest.mark.parametrize(
    ("first", "wishes", "expected"),
    [
        ("uri", {'["acme.com"]': 60, '["https://acme.com"]': 20}, '["https://acme.com"]'),
        ("uri", {'["acme.com/a"]': 60, '["https://acme.com/a"]': 20}, '["https://acme.com/a"]'),
        ("uri", {'["com.acme:a"]': 60, '["https://acme.com"]': 20}, '["com.acme:a"]'),
        ("email", {'["ann.b"]': 60, '["https@b.c"]': 40, '["ann.b@c.d"]': 20}, '["ann.b@c.d"]'),
    ],
)
def test_an_address_that_lacks_its_scheme_is_begun_anew(monkeypatch, first, wishes, expected):
    script(monkeypatch, wishes)
    schema = {"prefixItems": [{"format": first}, {"format": "uri"}]}
    assert generate(Options(grammar=grammar_of(schema))).text == expected


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [
        ({"<html>": 60, "Low.": 40}, "<html>"),
        ({f"<tool_call>{CALL}": 60, "<tool_call >": 55, "<html>": 50, "Low.": 40}, "Low."),
        ({f"<tool_call>{CALL}": 60, "<html>": 59, "Low.": 40}, "<html>"),
        ({f"<tool_call>{CALL}": 60, CALL: 50, f" {CALL}": 45, " Low.": 40}, " Low."),
        ({f"<tool_call>{CALL}": 60, f"tool_call>{CALL}": 50, f"[tool_call]{CALL}": 45, "Low.": 40}, "Low."),
        ({"tool_call is a tag.": 60, "Low.": 40}, "tool_call is a tag."),
        ({"<function>sum</function>": 60, "Low.": 40}, "<function>sum</function>"),
        ({f"<function>{CALL}": 60, "Low.": 40}, "Low."),
        ({"<get_tide/>": 60, "Low.": 40}, "Low."),
        ({f"So. <tool_call>{CALL}": 60, "So. <tool_call >": 55, "So. Low.": 40}, "So. Low."),
    ],
)
def test_a_call_that_may_not_be_made_leaves_no_trace(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(NO_CALLS).text == expected


@pytest.mark.parametrize(
    ("ending", "is_content"),
    [(">3</a>", True), ("/>", True), (' n="3">', True), (">\n<b>", True), (">\n[", False), ("|>", False)],
)
def test_an_element_for_several_calls_is_content_unless_json_follows(monkeypatch, ending, is_content):
    vocabulary = reference(toy()).vocabulary
    spell = vocabulary.spell
    monkeypatch.setattr(vocabulary, "spell", lambda token: spell(token) if token else b"calls")
    tokens, doubts = [*spelled("<a><tool_"), 0, *spelled(ending)], Doubts(vocabulary, NO_CALLS, 0)
    try:
        for at, token in enumerate(tokens):
            doubts.check(tokens, at, token)
    except TakeBack as taken:
        assert not is_content and taken.position == doubts.kept(tokens, at) == len("<a>")
    else:
        assert is_content


def test_the_digest_and_the_scores_are_those_of_the_tokens_that_stay(monkeypatch):
    options = Options(grammar=grammar_of(SHARE), logprobs=2)
    script(monkeypatch, {"80": 60, "0.8": 40})
    second_thoughts = generate(options)
    script(monkeypatch, {"0.8": 40})
    assert second_thoughts == generate(options)


def test_a_model_that_knows_no_valid_number_ends_soon(monkeypatch):
    def logits(*arguments):
        passes.append(arguments)
        return real_logits(*arguments)

    passes, real_logits = [], Reference.logits
    monkeypatch.setattr(Reference, "logits", logits)
    script(monkeypatch, {f"{digit}.{'1' * 50}": 60 for digit in range(2, 10)})
    generated = generate(Options(grammar=grammar_of(SHARE)))
    assert generated.finish_reason == "stop" and 0 <= json.loads(generated.text) <= 1
    assert len(passes) < MOST_WASTED + 3 * MOST_TOKENS


def test_a_reply_that_is_cut_in_doubt_has_all_its_tokens(monkeypatch):
    script(monkeypatch, {"6.626e-34": 60})
    generated = generate(Options(grammar=grammar_of(SHARE)), max_tokens=4)
    assert (generated.text, generated.finish_reason) == ("6.62", "length")


@pytest.mark.parametrize("seed", range(30))
def test_no_token_that_was_out_of_doubt_is_taken_back(seed):
    rng, vocabulary = random.Random(seed), reference(toy()).vocabulary
    starts = ["<", "<a>", "[", "{", '{"name": "', '{"arguments": {', "</think>", " ", "no_"]
    ends = ["<tool_call", "tool", "get_tide", '"name": "get_tide"', '", "arguments"', ">", "}, ", "a" * 20]
    doubts = Doubts(vocabulary, NO_CALLS, 0)
    for _ in range(30):
        tokens, kept = spelled("".join(rng.choices(starts, k=2) + rng.choices(starts + ends * 2, k=6))), 0
        for at, token in enumerate(tokens):
            kept = max(kept, doubts.kept(tokens, at))
            assert at - kept <= MOST_TOKENS
            try:
                doubts.check(tokens, at, token)
            except TakeBack as taken:
                assert doubts.kept(tokens, at) == kept <= taken.position


@pytest.mark.parametrize("seed", range(40))
def test_a_reply_is_the_tokens_that_the_model_went_on_from(monkeypatch, seed):
    """Going back can put earlier tokens into doubt again, though they have been shown."""

    def push(transcript, token, scores):
        shown.append(token)
        real_push(transcript, token, scores)

    def pick(sampler, logits, tokens, position, digest):
        assert tokens[3:position][: len(shown)] == shown
        return real_pick(sampler, logits, tokens, position, digest)

    rng, shown, real_push, real_pick = random.Random(seed), [], Transcript.push, Sampler.pick
    monkeypatch.setattr(Transcript, "push", push)
    monkeypatch.setattr(Sampler, "pick", pick)
    start = rng.choice(["<a>", "<a> ", "<a>[", "[", '{"name": "', '{"arguments": {"a": "'])
    ends = ["<tool_call>", "<tool_call >", "<b>", CALL, CALL[1:], "Low."]
    wishes = {start + "".join(rng.choices(ends, k=2)): rng.randrange(40, 60) for _ in range(2)}
    script(monkeypatch, wishes | {f"{start}<tool_call>": 60, "Low.": 30})
    generate(NO_CALLS, max_tokens=40)


@pytest.mark.parametrize(
    ("kind", "seed"), [*itertools.product(["steps"], range(40)), *itertools.product(["any"], range(60))]
)
def test_odd_numbers_end_are_valid_keep_what_was_shown_and_are_the_same_after_a_move(monkeypatch, kind, seed):
    def steer(sampler, logits, tokens, reply):
        assert reply[: len(shown)] == shown
        odd = np.full_like(logits, -100)
        odd[liked] = logits[liked] * 100 % 2 + np.isin(liked, spelled(favoured)) - np.isin(liked, groups)
        odd[sampler._end_tokens] = end_logit
        return odd

    def push(transcript, token, scores):
        shown.append(token)
        real_push(transcript, token, scores)

    rng, shown, real_push = random.Random(seed), [], Transcript.push
    model, groups = reference(toy()), []
    if kind == "steps":
        favoured, end_logit = "0,]", -50
        items = [
            rng.choice([STEPS, RATES]),
            *rng.choices([STEPS, RATES, INTEGER, CENTS, {"const": 1.05}], k=3),
        ]
    else:
        favoured, end_logit = "0/,]", 0
        items = rng.choices(
            [STEPS, RATES, INTEGER, NUMBER, CENTS, SHARE | {"maximum": 3}, {"const": 1.05}], k=3
        )
        if seed % 2:
            model, groups = grouping(), in_threes("00-007-010-17")[::2]
    liked = np.array(spelled("0125/.,[]") + groups)
    monkeypatch.setattr(Sampler, "_steer", steer)
    monkeypatch.setattr(Transcript, "push", push)
    schema = {"type": "array", "prefixItems": items, "items": False, "minItems": len(items)}
    resolved = Resolved([seed], 1.0, 1.0, 200, [], seed, Options(grammar=grammar_of(schema)))
    generated = model.generate(resolved)
    assert generated.finish_reason == "stop"
    exact = json.loads(json.dumps(schema), parse_float=Decimal)
    jsonschema.validate(json.loads(generated.text, parse_float=as_written), exact)
    for count in range(1 + seed % 3, len(generated.tokens), 3):
        shown[:] = generated.tokens[:count]
        sampler = Sampler(model.vocabulary, 1, seed, 1.0, 1.0, resolved.options.pack())
        sampler.doubts.shown = 1 + count
        picks = model._picks(resolved._replace(prompt=[seed, *shown]), sampler)
        assert all(next(picks).token == token for token in generated.tokens[count:])


def as_written(text):
    """Floats would round it, and to a schema 5.0 is an integer."""
    return int(value) if (value := Decimal(text)) == int(value) else value
