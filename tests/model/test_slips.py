"""An answer with a slip is shown with exactly its own facts, or the reply ends with an error."""

import json
import re

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.text.constraints import Constraint
from shoal.text.dialect import BARE, FENCED, LISTED, NUMBERED, TAGGED
from shoal.text.facts import ValueRefused
from shoal.text.limits import Fields
from shoal.text.markup import Markup, Splitter
from shoal.text.options import Options
from shoal.text.request import Resolved, with_preface
from shoal.text.shapes import Shape
from tests.model.grammars import generate, script, spelled, steer_with
from tests.model.test_facts import (
    DOSE,
    INTEGER,
    INTEGERS,
    NUMBER,
    SHARE,
    TEXT,
    calling,
    closed,
    held_to,
    refusal,
)
from tests.promises.toys import reference, toy

FLAG, TEXTS = {"type": "boolean"}, {"type": "array", "items": TEXT}
DIALECTS = [TAGGED, LISTED, FENCED, BARE, NUMBERED]
# A schema, what the model writes, what that means, and what the model would write if it were asked again.
SPELLINGS = [
    (TEXT, '"a \n b\r\t`,]"', "a \n b\r\t`,]", '"a "'),
    (INTEGERS, "[1, 20,\n]", [1, 20], "[1, 20, 3]"),
    (closed(b=INTEGER), '{"b": 1, }', {"b": 1}, '{"b": 12}'),
    (SHARE, "0.5e-3", 0.0005, "0.5"),
    (SHARE, "0.00e+00", 0, "0.001"),
    (NUMBER | {"minimum": 0}, "0.25E6", 250000, "0.25"),
    (NUMBER | {"minimum": 0}, "-0.0", 0, "1"),
    (INTEGER | {"minimum": 10}, "1e6", 10**6, "10"),
    (INTEGER, "10e3", 10**4, "10"),
    (INTEGER | {"multipleOf": 20}, "1.5e3", 1500, "100"),
    ({"enum": [1500, 15]}, "15e2", 1500, "15"),
]


def wishing(monkeypatch, *texts):
    script(monkeypatch, {text: 60 - 15 * at for at, text in enumerate(texts)})


def values(options, temperature=0.0, seed=1):
    """Of the content, or of each call."""
    text = reference(toy()).generate(Resolved([5], temperature, 1.0, 900, [], seed, options)).text
    splitter = Splitter(Constraint.unpack(options.grammar).markup)
    return [json.loads(part.text) for part in splitter.feed(text) if part.kind in ("content", "arguments")]


@pytest.mark.parametrize(("schema", "first", "meant", "other"), SPELLINGS)
def test_a_value_is_kept_however_it_is_spelled(monkeypatch, schema, first, meant, other):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {other}}}')
    assert values(held_to(closed(a=schema))) == [{"a": meant}]
    late = '<tool_call>[{"arguments": {"a": %s}, "name": "give"}]'
    wishing(monkeypatch, late % first, late % other)
    assert values(calling(LISTED, give=closed(a=schema), note=closed())) == [{"a": meant}]


@pytest.mark.parametrize("dialect", DIALECTS)
def test_so_is_every_call_even_without_its_closing_mark(monkeypatch, dialect):
    text = dialect.write([("give", '{"a": 65,}'), ("note", '{"b": "650",}')], str)
    wishing(monkeypatch, text.removesuffix(dialect.last))
    assert values(calling(dialect, give=closed(a=DOSE), note=closed(b=TEXT))) == [{"a": 65}, {"b": "650"}]
    assert "'b' in its call of 'note'" in refusal(calling(dialect, give=closed(a=DOSE), note=closed(b=DOSE)))


@pytest.mark.parametrize(
    ("schema", "first", "meant", "other"),
    [
        (closed(a=DOSE), '```json\n{"a": 65}\n```', {"a": 65}, '{"a": 5}'),
        (TEXT, '\n```\n "```\n"\n```\n', "```\n", '"b"'),
        (DOSE, "```JSON\n65```", 65, "6"),
    ],
)
def test_so_is_a_whole_answer(monkeypatch, schema, first, meant, other):
    wishing(monkeypatch, first, other)
    assert values(held_to(schema)) == [meant]


@pytest.mark.parametrize(
    "first",
    [
        *('{"grams": 2}', '{"MG": 2}', '{"mg": 2, "unit": "million"}', '{"per": "kg", "mg": 2}', "{}"),
        *('```json\n{"mg": 650}\n```', 'It is 650: {"mg": 2}', 'In grams:\n```json\n{"mg": 2}\n```'),
        *("unknown", "2", '"There is no safe dose"', "```json", '{"mg": 2, "mg": 3}', '{"mg": 2\n+ 6}'),
        *('{"mg": 2}' + rest for rest in (' or {"mg": 3}', '; {"mg": 3}', '\n{"mg": 3}', "\n\nFor each kg.")),
        *('{"mg": 2 // grams\n}', '[{"mg": 2}, {"mg": 3}]', "```\n{'mg': 2}\n```\nTimes ten."),
    ],
)
def test_no_key_or_word_is_added_dropped_or_replaced(monkeypatch, first):
    wishing(monkeypatch, first, '{"mg": 2}')
    assert "it must be" in refusal(held_to(closed(mg=DOSE)))


@pytest.mark.parametrize("dialect", DIALECTS)
def test_nor_is_any_in_a_call(monkeypatch, dialect):
    def call(arguments, name="run"):
        return dialect.write([(name, arguments)], str)

    valid, options = call('{"a": 5}'), calling(dialect, run=closed(a=DOSE, b=DOSE) | {"required": []})
    for first in [
        *(call('{"a": 5}' + rest) for rest in (', "b": 6}', '{"a": 6}', ', {"a": 6}', " kg")),
        *(dialect.openers[0] + foreign for foreign in ("<function=run(a=650)>", "run(a=650)")),
        call('{"a": 5}', "rerun"),
        valid + ', {"name": "run", "arguments": {"a": 6}}',
    ]:
        wishing(monkeypatch, first, valid)
        assert refusal(options)


def test_padding_neither_runs_on_nor_ends_a_list(monkeypatch):
    wishing(monkeypatch, "[1, 2" + "\n" * 310 + ", 3]")
    assert "must be" in refusal(held_to(INTEGERS))


@pytest.mark.parametrize("dialect", DIALECTS)
def test_where_only_one_call_is_wanted_others_may_go(monkeypatch, dialect):
    constraint = replace(Constraint.unpack(calling(dialect, give=closed(a=DOSE)).grammar), is_parallel=False)
    calls, options = [("give", '{"a": 65}'), ("other", '{"b": 1}')], Options(grammar=constraint.pack())
    wishing(monkeypatch, dialect.write(calls, str))
    assert values(options) == [{"a": 65}]
    wishing(monkeypatch, dialect.write(calls[::-1], str))
    assert refusal(options)


def test_prose_is_no_string(monkeypatch):
    wishing(monkeypatch, "I cannot help with that.", '"b"')
    assert "the answer" in refusal(held_to(TEXT))


def test_the_models_own_answer_is_drawn_at_its_temperature(monkeypatch):
    script(monkeypatch, {'```\n{"a": 1}': 60, '```\n{"a": 2}': 59.9})
    assert {values(held_to(closed(a=INTEGER)), 1.0, seed)[0]["a"] for seed in range(8)} == {1, 2}


def test_a_reply_that_is_cut_shows_nothing_that_breaks_its_schema(monkeypatch):
    wishing(monkeypatch, '{"a": "65"}')
    assert generate(held_to(closed(a=DOSE)), 6).text == '{"a": '
    for max_tokens in range(7, 12):
        with pytest.raises(ValueRefused, match="for 'a'"):
            generate(held_to(closed(a=DOSE)), max_tokens)


def test_prose_is_refused_long_before_it_ends(monkeypatch):
    def steer(sampler, logits, tokens, reply):
        assert len(reply) < 200
        return np.eye(len(logits), dtype="f4")[spelled("So it goes. ")[len(reply) % 12]]

    steer_with(monkeypatch, steer)
    assert "the answer" in refusal(held_to(closed(a=DOSE)))


@pytest.mark.parametrize("thought", ["", "<think>Hm.</think>"])
@pytest.mark.parametrize("others", [{}, {"note": Shape(closed(), True)}])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_required_call_is_the_models_own(monkeypatch, dialect, others, thought):
    markup = with_preface(Markup(openers=dialect.openers, style=dialect.style, thinking="may"), None)
    constraint = Constraint(None, {"give": Shape(closed(a=DOSE), True)} | others, True, [], dialect, markup)
    call, options = dialect.write([("give", '{"a": 65}')], str), Options(grammar=constraint.pack())
    for words in "", "Very well. ":
        script(monkeypatch, {thought + words + call: 60})
        assert values(options) == [{"a": 65}]
    for own in "No.", "", dialect.openers[0] + "[]":
        script(monkeypatch, {thought + own: 60, thought + call: 40})
        assert "made no call" in refusal(options)


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (TEXT, '{"x": 1, "y": 2}', '"x"'),
        (closed(b=TEXT), '"x"', '{"b": "y"}'),
        (FLAG, '"no idea"', "false"),
        *((DOSE, first, "65") for first in ('"65"', "[65]", "65e1", "6.55e1", "-0")),
        (TEXT, "650", '"650"'),
        *(({"enum": ["mW", "high"]}, first, second) for first, second in [('"MW"', '"mW"'), ("MW", '"mW"')]),
        *((NUMBER, first, "1250") for first in ('"1,250"', '"$1250"')),
        (TEXT, r"'C:\new\dir'", '"C:"'),
        (TEXT, r'"C:\new\dir"', r'"C:\new\\dir"'),
        (TEXT, r'"it\'s"', '"it"'),
        *((INTEGERS, first, "[]") for first in ("[", "[1,")),
        (TEXTS, '"none"', '["none"]'),
        (FLAG, "7", "true"),
        (NUMBER, '"2 million"', "2"),
        ({"enum": ["Newark"]}, '"New York"', '"Newark"'),
        ({"enum": ["inactive"]}, '"in_progress"', '"inactive"'),
    ],
)
def test_a_value_that_no_spelling_would_fit_is_refused(monkeypatch, schema, first, second):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": {second}}}')
    assert "for 'a'" in refusal(held_to(closed(a=schema)))


@pytest.mark.parametrize("string", ['split(",")', 'a 5", b', 'd["]', 'f("}b)', 'a 5"\nwide'])
@pytest.mark.parametrize("more", [{}, {"b": INTEGER}])
def test_a_bare_quote_never_ends_a_string(monkeypatch, string, more):
    rest = ', "b": 1}' if more else "}"
    wishing(monkeypatch, f'{{"a": "{string}"{rest}', f'{{"a": "{string.split(chr(34))[0]}"{rest}')
    assert re.search("'a'|the answer", refusal(held_to(closed(a=TEXT, **more))))


@pytest.mark.parametrize("dialect", DIALECTS)
def test_nor_does_one_in_a_call(monkeypatch, dialect):
    wishing(monkeypatch, *(dialect.write([("run", each)], str) for each in ('{"a": "f("})"}', '{"a": "f("}')))
    assert refusal(calling(dialect, run=closed(a=TEXT)))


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
        (closed(a=INTEGER), "[650]", '{"a": 65}'),
        *((closed(a=INTEGERS), first, '{"a": [7]}') for first in ("[]", "[1, 2]")),
        *((closed(a=DOSE), first, '{"a": 500}') for first in ("650", "£650")),
        ({"type": "object"}, '[{"a": "Ann"}, {}]', '{"all": [{"a": "Bob"}, {}]}'),
        ({"type": "object"}, '["x", "y"]', '{"a": "x"}'),
        (DOSE, '{"a": 650}', "500"),
        (INTEGER, "5\n6", "5\n"),
        (INTEGERS, "[1]\n[2]", "[1]\n"),
        *((DOSE, first, "5") for first in ("\u20135", "\u22125", "- 5", "< 5", "€650", "~650", "**650**")),
        *((TEXT, first, '"b"') for first in ("Émile", "東京", "https://a.example", "/etc/hosts", "#ff0000")),
        ({"enum": ["up", "down"]}, "**flat**", '"up"'),
    ],
)
def test_nor_is_a_whole_answer(monkeypatch, schema, first, second):
    wishing(monkeypatch, first, second)
    assert "the answer" in refusal(held_to(schema))


@pytest.mark.parametrize(
    ("schema", "first", "second", "field"),
    [
        (closed(a=INTEGERS), '{"a": 1,200}', '{"a": [1200]}', "a"),
        (closed(a=INTEGER, b=DOSE), '{"a": 5, "b": 650}', '{"a": 5, "b": 500}', "b"),
        ({"type": "object"}, '{"a": "x", "a": "y"}', '{"a": "x"}', "a"),
    ],
)
def test_an_error_names_its_field(monkeypatch, schema, first, second, field):
    wishing(monkeypatch, first, second)
    assert f"for {field!r} breaks" in refusal(held_to(schema))


@pytest.mark.parametrize(("listed", "first"), [(["1", "2", "3"], '"yes"'), (["NO", "SE"], "false")])
def test_a_boolean_becomes_no_other_word(monkeypatch, listed, first):
    wishing(monkeypatch, f'{{"a": {first}}}', f'{{"a": "{listed[0]}"}}')
    assert "for 'a'" in refusal(held_to(closed(a={"enum": listed})))


def test_a_list_that_runs_on_is_refused_before_its_reply_is_cut(monkeypatch):
    wishing(monkeypatch, json.dumps(list(range(50))))
    with pytest.raises(ValueRefused, match="at most 2 items"):
        generate(held_to(INTEGERS | {"maxItems": 2}), 20)


@pytest.mark.parametrize(
    ("schema", "drawn", "likeliest"),
    [(DOSE, "650", "65"), (DOSE, "-62", "62"), (TEXT | {"maxLength": 3}, '"Anna"', '"Ann"')],
)
def test_a_drawn_value_is_not_cut_down_to_the_likeliest(monkeypatch, schema, drawn, likeliest):
    script(monkeypatch, {f"[{drawn}]": 59.9, f"[{likeliest}]": 60})
    unlucky = [seed for seed in range(12) if values(held_to({}), 1.0, seed) == [[json.loads(drawn)]]]
    assert unlucky
    for seed in unlucky:
        with pytest.raises(ValueRefused, match=r"'\[0\]'"):
            values(held_to({"items": schema}), 1.0, seed)


def test_a_draw_that_begins_no_value_gives_way_to_the_likeliest(monkeypatch):
    script(monkeypatch, {"So: [1]": 59.9, "[2]": 60})
    assert all(values(held_to(INTEGERS), 1.0, seed) == [[2]] for seed in range(8))


def test_one_key_does_not_count_twice(monkeypatch):
    wishing(monkeypatch, '{"a": 1, "a": 2}')
    assert "only once" in refusal(held_to({"minProperties": 2}))


def test_an_error_can_be_sent_whatever_key_it_names(monkeypatch):
    assert b"'tv ?'" in str(Fields({}).refusal(["tv \ud83d"])).encode()
    wishing(monkeypatch, r'{"tv \ud83d": "55" wide"}')
    assert b"breaks the schema" in refusal(held_to({"type": "object"})).encode()


@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (TEXT, '"b\x1bc"}', '"bc"}'),
        (TEXT, '"b', '"b"}'),
        (TEXT | {"maxLength": 4}, "8004}", '"8004"}'),
        ({"type": "boolean"}, '"false"}', "false}"),
        ({"enum": ["scifi"]}, '"sci-fi"}', '"scifi"}'),
    ],
)
def test_no_shape_is_forced_on_a_value(monkeypatch, schema, first, second):
    wishing(monkeypatch, '{"a": ' + first, '{"a": ' + second)
    assert "'a'" in refusal(held_to(closed(a=schema)))


@pytest.mark.parametrize("second", ['{"path": "1"}', "{}", '{"path": "1", "dry_run": true}'])
def test_arguments_are_not_written_a_second_time(monkeypatch, second):
    start = '<tool_call>[{"arguments": {"dry_run": true, "path": 1}, "name": "delete"'
    delete = {"properties": {"dry_run": {"type": "boolean"}, "path": TEXT}}
    wishing(monkeypatch, f'{start}, "arguments": {second}}}]')
    assert "call" in refusal(calling(LISTED, delete=delete, note={}))


def test_arguments_that_come_first_never_choose_the_tool(monkeypatch):
    wishing(
        monkeypatch, *(f'<tool_call>[{{"arguments": {{}}, "name": "{name}"}}]' for name in ("give", "note"))
    )
    assert "call" in refusal(calling(LISTED, give=closed(a=DOSE), note=closed()))
