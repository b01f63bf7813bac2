"""A value that the model has to write again says the same, or the reply ends with an error."""

import json
import re

import numpy as np
import pytest

from shoal.model.text.dialect import BARE, FENCED, LISTED, NUMBERED, TAGGED
from shoal.model.text.facts import ValueRefused
from shoal.model.text.request import Resolved
from shoal.model.text.sampler import Sampler
from tests.model.grammars import script, spelled, steer_with
from tests.model.test_doubts import generate
from tests.model.test_facts import DOSE, INTEGER, INTEGERS, NUMBER, TEXT, calling, closed, held_to, refusal
from tests.promises.toys import reference, toy

FLAG, TEXTS = {"type": "boolean"}, {"type": "array", "items": TEXT}
# A schema, what the model writes, how that may be written again, and how it may not.
SPELLINGS = [
    (INTEGER, '"650"', "650", "65"),
    (INTEGER, '"65"', "65", "650"),
    (NUMBER, '"-$1,250.50"', "-1250.5", "-1"),
    (NUMBER, ".5", "0.5", "0"),
    (TEXT, "650", '"650"', '"65"'),
    (TEXT, "1.10", '"1.10"', '"1.1"'),
    (TEXT, "true", '"true"', '"no"'),
    (TEXT, "Lee, Zoë", '"Lee, Zoë"', '"Lee, Zoé"'),
    (TEXT, "'Ann'", '"Ann"', '"Bob"'),
    (TEXTS, '"x"', '["x"]', '["x", "y"]'),
    (TEXTS, '"x"', '["x"]', "[]"),
    (TEXT, '["x"]', '"x"', '"y"'),
    (INTEGERS, '"[1, 20]"', "[1, 20]", "[1]"),
    (INTEGERS, '[1, "20"]', "[1, 20]", "[1, 2]"),
    (closed(b=INTEGER), '[{"b": 1}]', '{"b": 1}', '{"b": 2}'),
    ({"enum": ["9600", "96"]}, "9600", '"9600"', '"96"'),
    ({"enum": ["high", "low"]}, "HIGH", '"high"', '"low"'),
]


def wishing(monkeypatch, *texts):
    script(monkeypatch, {text: 60 - 15 * at for at, text in enumerate(texts)})


@pytest.mark.parametrize(("schema", "first", "same", "other"), SPELLINGS)
def test_a_value_of_another_type_changes_only_its_spelling(monkeypatch, schema, first, same, other):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {same}}}')
    assert generate(held_to(closed(a=schema))).text == f'{{"a": {same}}}'
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {other}}}')
    assert "for 'a" in refusal(held_to(closed(a=schema)))


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (TEXT, '{"x": 1, "y": 2}', '"x"'),
        (closed(b=TEXT), '"x"', '{"b": "y"}'),
        (FLAG, '"no idea"', "false"),
        (FLAG, "7", "true"),
        (NUMBER, '"2 million"', "2"),
        ({"enum": ["Newark"]}, '"New York"', '"Newark"'),
        ({"enum": ["inactive"]}, '"in_progress"', '"inactive"'),
    ],
)
def test_a_value_that_no_spelling_would_fit_is_refused(monkeypatch, schema, first, second):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {second}}}')
    assert "for 'a'" in refusal(held_to(closed(a=schema)))


def test_a_boolean_keeps_its_sense(monkeypatch):
    wishing(monkeypatch, '{"a": "yes"}', '{"a": false}', '{"a": true}')
    assert generate(held_to(closed(a=FLAG))).text == '{"a": true}'


@pytest.mark.parametrize("string", ['split(",")', 'a 5", b', 'd["]', 'f("}b)', 'a 5"\nwide'])
@pytest.mark.parametrize("more", [{}, {"b": INTEGER}])
def test_a_bare_quote_never_ends_a_string(monkeypatch, string, more):
    rest = ', "b": 1}' if more else "}"
    wishing(monkeypatch, f'{{"a": "{string}"{rest}', f'{{"a": "{string.split(chr(34))[0]}"{rest}')
    assert "'a'" in refusal(held_to(closed(a=TEXT, **more)))


@pytest.mark.parametrize("dialect", [TAGGED, LISTED, FENCED, BARE])
def test_a_quote_in_a_call_is_told_by_what_follows_it(monkeypatch, dialect):
    def call(arguments):
        return dialect.write([("run", arguments)] * 2, str)

    options, mended = calling(dialect, run=closed(a=TEXT)), dialect.write([("run", '{"a": "f("}')], str)
    wishing(monkeypatch, call('{"a": "f("})"}'), mended)
    assert "'a' in its call of 'run'" in refusal(options)
    wishing(monkeypatch, call('{"a": "f(", "b": "g"}'), mended)
    assert generate(options, 300).text == mended
    mended = dialect.write([("run", '{"a": "f(", "b": 1}')], str)
    wishing(monkeypatch, call('{"a": "f("}'), mended)
    assert generate(calling(dialect, run=closed(a=TEXT, b=INTEGER)), 300).text == mended


@pytest.mark.parametrize("schema", [closed(a=INTEGER), closed(a=INTEGER, b=INTEGERS), {"type": "object"}])
@pytest.mark.parametrize("before", [[], ["```json"]])
def test_a_list_of_answers_does_not_become_its_first(monkeypatch, schema, before):
    wishing(monkeypatch, *before, '[{"a": 1}, {"a": 2}]', '{"a": 1}', '{"a": 1, "b": []}')
    assert re.search("the answer|'b'", refusal(held_to(schema)))


@pytest.mark.parametrize(
    ("first", "second"),
    [('["x", "y"]', '{"a": "x"}'), ('["x", "y"]', '{"a": ["x"]}'), ('[{"b": 1}, {}]', '{"a": 1, "c": 2}')],
)
def test_nor_does_it_under_other_keys(monkeypatch, first, second):
    wishing(monkeypatch, first, second)
    assert "the answer" in refusal(held_to({"type": "object"}))


@pytest.mark.parametrize("between", [", ", "\n"])
def test_a_second_answer_is_not_dropped(monkeypatch, between):
    wishing(monkeypatch, '{"a": 1}' + between + '{"a": 2}')
    assert "a single value" in refusal(held_to(closed(a=INTEGER)))


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ('[{"a": 1}]', '{"a": 1}'),
        ("[Note] So.", '{"a": 1}'),
        ('[{"a": 1}, {}]', '{"all": [{"a": 1}, {}]}'),
    ],
)
def test_a_bracket_that_loses_nothing_gives_way_to_an_object(monkeypatch, first, second):
    wishing(monkeypatch, first, second)
    assert generate(held_to({"type": "object"})).text == second


@pytest.mark.parametrize(
    ("schema", "first", "same", "other"),
    [
        *(row for row in SPELLINGS if row[1][0] in '"[169t'),
        (TEXT | {"maxLength": 9}, '"Zoë"', '"Zoë"', '"Zoé"'),
        (TEXT, '"Ann"', '"Ann"', '"Bob"'),
        (FLAG, '"true"', "true", "false"),
        (FLAG, "true", "true", "false"),
        (INTEGERS, "[1, 2]", "[1, 2]", "[1]"),
        ({"properties": {"b": TEXT}}, '{"b": "x"}', '{"b": "x"}', "{}"),
        ({"enum": ["up", "down"]}, '"up"', '"up"', '"down"'),
    ],
)
def test_a_calls_second_try_is_held_to_its_first(monkeypatch, schema, first, same, other):
    start = f'<tool_call>[{{"arguments": {{"n": "5", "a": {first}}}, "name": "give"'
    tries = (f'{start}, "arguments": {{"n": 5, "a": {value}}}}}]' for value in (other, same))
    wishing(monkeypatch, start + "}]", *tries)
    text = generate(calling(LISTED, give=closed(n=INTEGER, a=schema), note=closed()), 300).text
    assert json.loads(text.removeprefix("<tool_call>"))[0]["arguments"] == {"n": 5, "a": json.loads(same)}


def test_a_string_that_an_unlucky_draw_has_doomed_gives_way_to_the_likeliest(monkeypatch):
    script(monkeypatch, {'"6:45"': 59.9, '"06:45"': 60})
    options = held_to(TEXT | {"pattern": r"^\d\d:\d\d$"})
    asked = (Resolved([5], 1.0, 1.0, 20, [], seed, options) for seed in range(8))
    assert {reference(toy()).generate(each).text for each in asked} == {'"06:45"'}


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        *((INTEGER, first, "5") for first in ('"5" million', '"5", "6"', '"5"6"', "5, 000", '5"10', "5#6")),
        (TEXTS, '"a "b" c"', '["a "]'),
        (TEXTS, '"x", "y"', '["x"]'),
        (TEXTS, r'"\ud83d"', '["?"]'),
        (TEXT, "'a', b'", '"a"'),
        (TEXT, "Apt #5", '"Apt"'),
        (TEXT, "a[1] b", '"a[1"'),
        (INTEGER, '"007"', "7"),
        (FLAG, "tbd", "true"),
        (FLAG, "true or false", "true }"),
        *(({"type": ["string", "null"]}, first, "null") for first in ("nurse", "nullable", "Nan")),
        *(({"enum": ["10", "20"]}, first, '"10"') for first in ('"-10"', '"<10"', ".10")),
        ({"enum": ["5 kg"]}, "5 lb", '"5 kg"'),
        ({"enum": ["yes", "no"]}, "true", '"no"'),
        ({"enum": ["Australia"]}, '["Austria"]', '"Australia"'),
        ({"enum": ["é"]}, '"è"', '"é"'),
        ({"type": "object"}, '[{"b": 1}]', "{}"),
        (INTEGERS, "[1,,2]", "[1,5,2]"),
        ({"items": closed(b=INTEGER)}, '[{"b": 1} {"b": 2}]', '[{"b": 1} ]'),
    ],
)
def test_a_value_is_not_cut_or_completed_into_another(monkeypatch, schema, first, second):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {second}}}')
    assert "for 'a" in refusal(held_to(closed(a=schema)))


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (closed(a=INTEGER | {"maximum": 500}), '[{"a": 650}]', '{"a": 500}'),
        (closed(a=INTEGER, b=INTEGER), '[{"a": 1, "b": 2}]', '{"a": 2, "b": 1}'),
        (closed(a=INTEGER), "[650]", '{"a": 65}'),
        (closed(a=INTEGERS), "[1, 2]", '{"a": [7, 8]}'),
        ({"type": "object"}, '[{"a": "Ann"}, {}]', '{"all": [{"a": "Bob"}, {}]}'),
        (FLAG, "False", "true"),
        (INTEGER, "5\n6", "5\n"),
        (INTEGERS, "[1]\n[2]", "[1]\n"),
    ],
)
def test_nor_is_a_whole_answer(monkeypatch, schema, first, second):
    wishing(monkeypatch, first, second)
    assert "the answer" in refusal(held_to(schema))


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (closed(a=INTEGER), '[{"a": "650", "note": "x"}]', '{"a": 650}'),
        ({"type": "object"}, '["x", "y"]', '{"count": 2, "all": ["x", "y"]}'),
        (closed(mg=DOSE, day=INTEGER), '{"MG": 65, "Day": 2}', '{"day": 2, "mg": 65}'),
        (closed(a=INTEGER), '{"note": "x", "a": 5}', '{"a": 5}'),
        (DOSE, '{"mg": 65}', "65"),
        (closed(a=INTEGER, b=TEXT), '{"a": "5", "b": "x"}', '{"a": 5, "b": "x"}'),
    ],
)
def test_an_answer_may_change_its_shape_around_its_values(monkeypatch, schema, first, second):
    wishing(monkeypatch, first, second)
    assert generate(held_to(schema)).text == second


@pytest.mark.parametrize(
    ("schema", "first", "second", "field"),
    [
        (closed(a=INTEGERS), "[1, 2, 3]", '{"a": [1, 7]}', "the answer"),
        (closed(a=DOSE), '{"A": 650}', '{"a": 500}', "'a'"),
        (closed(a=DOSE), "650", '{"a": 500}', "the answer"),
        (DOSE, '{"a": 650}', "500", "the answer"),
        (closed(a=INTEGERS), "[]", '{"a": [7]}', "the answer"),
        (closed(a=INTEGER), '{"a": 1, "a": 2}', '{"a": 1}', "'a'"),
        (closed(a=INTEGER), '{"a": 5\n+ 6}', '{"a": 5\n}', "'a'"),
        (closed(a=INTEGERS), '{"a": 1,200}', '{"a": [1200]}', "'a'"),
        (closed(a=INTEGER, b=DOSE), '{"a": "5", "b": 650}', '{"a": 5, "b": 500}', "'b'"),
        ({"type": "object"}, '{"a": "x", "a": y}', '{"a": "x", "a": "y"}', "'a'"),
        ({"enum": ["up", "down"]}, "up", '"down"', "the answer"),
    ],
)
def test_every_value_that_the_model_wanted_is_compared(monkeypatch, schema, first, second, field):
    wishing(monkeypatch, first, second)
    assert f"for {field} breaks" in refusal(held_to(schema))


def test_a_second_try_keeps_the_value_of_a_key_that_it_renames(monkeypatch):
    start = '<tool_call>[{"arguments": {"MG": 650}, "name": "give"'
    wishing(monkeypatch, start + "}]", start + ', "arguments": {"mg": 500}}]')
    assert "'mg'" in refusal(calling(LISTED, give=closed(mg=DOSE), note=closed()))


def test_a_second_try_is_not_made_to_put_a_value_under_another_key(monkeypatch):
    start = '<tool_call>[{"arguments": {"days": 20}, "name": "give"'
    wishing(monkeypatch, start + "}]", *(f'{start}, "arguments": {{"mg": {mg}}}}}]' for mg in (50, 20)))
    assert "'mg'" in refusal(calling(LISTED, give=closed(mg=DOSE), note=closed()))


def test_arguments_for_another_tool_may_go_unless_one_could_be_this_tools_number(monkeypatch):
    start = '<tool_call>[{"arguments": {"city": "Oslo", "days": 650}, "name": "give"'
    note, dose = (f'{start}, "arguments": {each}}}]' for each in ('{"note": "x"}', '{"mg": 500}'))
    wishing(monkeypatch, start + "}]", note, dose)
    weather = closed(city=TEXT, days=INTEGER)
    assert generate(calling(LISTED, give=closed(note=TEXT), weather=weather), 300).text == note
    assert "'mg'" in refusal(calling(LISTED, give=closed(mg=DOSE), weather=weather))


def test_a_sentence_in_quotes_is_prose_but_a_name_is_a_value(monkeypatch):
    wishing(monkeypatch, '"Here it is for you"', '{"a": "Bob"}')
    assert generate(held_to(closed(a=TEXT))).text == '{"a": "Bob"}'
    wishing(monkeypatch, '"Ann Lee"', '{"a": "Bob"}')
    assert "the answer" in refusal(held_to(closed(a=TEXT)))


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        *((DOSE, first, "5") for first in ("\u20135", "\u22125", "- 5", "< 5", "€650", "~650", "**650**")),
        *((TEXT, first, '"b"') for first in ("Émile", "東京", "https://a.example", "/etc/hosts", "#ff0000")),
        ({"enum": ["up", "down"]}, "**flat**", '"up"'),
        (closed(a=DOSE), "£650", '{"a": 500}'),
    ],
)
def test_a_lone_value_is_no_prose_whatever_it_begins_with(monkeypatch, schema, first, second):
    wishing(monkeypatch, first, second)
    assert "the answer" in refusal(held_to(schema))


@pytest.mark.parametrize("prose", ["```json", "## The answer", "**Here is the answer:**"])
@pytest.mark.parametrize(("schema", "answer"), [(DOSE, "5"), (TEXT, '"b"'), (closed(a=DOSE), '{"a": 5}')])
def test_markdown_before_an_answer_is_prose(monkeypatch, prose, schema, answer):
    wishing(monkeypatch, prose, answer)
    assert generate(held_to(schema)).text == answer


@pytest.mark.parametrize(("listed", "first"), [(["1", "2", "3"], '"yes"'), (["NO", "SE"], "false")])
def test_a_boolean_becomes_a_listed_word_only_beside_its_opposite(monkeypatch, listed, first):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": "{listed[0]}"}}')
    assert "for 'a'" in refusal(held_to(closed(a={"enum": listed})))


@pytest.mark.parametrize("dialect", [TAGGED, LISTED, FENCED, BARE, NUMBERED])
@pytest.mark.parametrize("rest", [', "b": 6}', '{"a": 6}', ', {"a": 6}'])
def test_arguments_after_an_early_brace_are_not_dropped(monkeypatch, dialect, rest):
    wishing(monkeypatch, *(dialect.write([("run", '{"a": 5}' + each)], str) for each in (rest, "")))
    options = calling(dialect, run=closed(a=INTEGER, b=INTEGER) | {"required": []})
    assert "a single object" in refusal(options)


def test_a_list_that_runs_on_is_refused_before_its_reply_is_cut(monkeypatch):
    wishing(monkeypatch, json.dumps(list(range(50))))
    with pytest.raises(ValueRefused, match="at most 2 items"):
        generate(held_to(INTEGERS | {"maxItems": 2}), 20)


def test_a_string_that_may_get_a_pattern_has_no_unlucky_draws_before_its_tool_is_named(monkeypatch):
    call = '<tool_call>[{"arguments": {"at": "%s"}, "name": "wake"}]'
    script(monkeypatch, {call % "6:45": 59.9, call % "06:45": 60})
    options = calling(LISTED, wake=closed(at=TEXT | {"pattern": r"^\d\d:\d\d$"}), note=closed())
    asked = (Resolved([5], 1.0, 1.0, 120, [], seed, options) for seed in range(4))
    assert {reference(toy()).generate(each).text for each in asked} == {call % "06:45"}


def test_an_item_that_differs_by_a_draw_is_the_models_own(monkeypatch):
    script(monkeypatch, {"[1]": 90, '{"a":1}': 60, '{"a":2}': 59.9})
    asked = (Resolved([5], 1.0, 1.0, 20, [], seed, held_to(closed(a=INTEGER))) for seed in range(8))
    assert {reference(toy()).generate(each).text for each in asked} == {'{"a":1}', '{"a":2}'}


@pytest.mark.parametrize(
    "schema",
    [
        {"additionalProperties": INTEGER},
        {"allOf": [{"properties": {"n": INTEGER}}, {"properties": {"m": INTEGER}}]},
        {"anyOf": [closed(n=INTEGER, m=INTEGER) | {"required": []}, closed(z=INTEGER)]},
    ],
)
def test_a_second_try_keeps_each_key_that_its_schema_has_a_place_for(monkeypatch, schema):
    start = '<tool_call>[{"arguments": {"n": "1", "m": 2}, "name": "give"'
    wishing(monkeypatch, start + "}]", *(f'{start}, "arguments": {{"n": 1{m}}}}}]' for m in ("", ', "m": 2')))
    text = generate(calling(LISTED, give={"type": "object"} | schema, note=closed()), 300).text
    assert json.loads(text.removeprefix("<tool_call>"))[0]["arguments"] == {"n": 1, "m": 2}


def test_a_draw_that_only_a_lie_made_unlucky_is_not_taken_back(monkeypatch):
    """It would be written and taken back for ever."""
    steer_with(monkeypatch, lambda sampler, logits, tokens, reply: logits)
    vocabulary, tokens = reference(toy()).vocabulary, [5, *spelled('"ab')]
    sampler = Sampler(vocabulary, 1, 0, 1.0, 1.0, held_to(TEXT | {"maxLength": 1}).pack(), _drawing(tokens))
    wishes = np.eye(vocabulary.model.manifest.architecture.vocab, dtype="f4")
    for position, likeliest in (1, '"'), (2, "z"), (2, "a"):
        sampler.pick(wishes[spelled(likeliest)[0]], tokens, position, b"")
    with pytest.raises(ValueRefused):
        sampler.pick(wishes[tokens[3]], tokens, 3, b"")


def _drawing(tokens):
    return lambda logits, seed, position, temperature, top_p: tokens[position]
