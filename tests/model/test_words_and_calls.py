"""A reply has the calls that the model made, and no others. Words around them are its content."""

import itertools
import json
import random

import pytest
from msgspec.structs import replace

from shoal.text.constraints import Constraint
from shoal.text.dialect import BARE, FENCED, LISTED, NUMBERED, TAGGED, XML
from shoal.text.facts import ValueRefused
from shoal.text.markup import Markup, Splitter
from shoal.text.options import Options
from shoal.text.parsing.kinds import parameter_types
from shoal.text.request import with_preface
from shoal.text.sampler import Sampler
from shoal.text.schema.rules import Rules
from shoal.text.shapes import Shape
from shoal.text.thinking import ThinkingBudget
from tests.model.grammars import generate, script, spelled
from tests.model.test_facts import DOSE, closed, held_to
from tests.promises.toys import reference, toy

DIALECTS = [TAGGED, LISTED, FENCED, BARE, NUMBERED, XML]
ONE, TWO = ("pay", '{"a": 1}'), ("pay", '{"a": 2}')
CALL = TAGGED.write([ONE], str)


def offering(dialect, choice="auto", schema=None, thinking="no", tools=None):
    tools = tools or {"pay": closed(a=DOSE)}
    markup = Markup(
        openers=dialect.openers,
        style=dialect.style,
        calls_anywhere=choice == "auto" and not schema,
        thinking=thinking,
        may_draft_calls=thinking != "no",
        parameters={name: parameter_types(each, Rules()).kinds for name, each in tools.items()},
    )
    shapes, content = (
        {name: Shape(each, True) for name, each in tools.items()},
        schema and Shape(schema, True),
    )
    markup = markup if markup.calls_anywhere else with_preface(markup, content)
    return Options(
        grammar=Constraint(content, shapes, True, [], dialect, markup, may_add_words=not schema).pack()
    )


def split(answer):
    """Its content and calls, which are the same whether it is streamed or whole."""

    def parts(pieces):
        splitter, content, calls = Splitter(answer.markup), "", []
        for kind, text in [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish():
            content += text * (kind == "content")
            calls += [(text, "")] * (kind == "call")
            if kind == "arguments":
                calls[-1] = calls[-1][0], calls[-1][1] + text
        return content, calls

    assert parts(answer.pieces) == parts(["".join(answer.pieces)])
    return parts(answer.pieces)


def reply(options, stop=()):
    return split(generate(options, 600, stop).answer)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_an_empty_list_is_no_call(monkeypatch, dialect):
    script(monkeypatch, {f"No.{dialect.openers[0]}[]": 60, "No." + dialect.write([ONE], str): 50})
    assert reply(offering(dialect)) == ("No.", [])


@pytest.mark.parametrize("dialect", [TAGGED, LISTED, XML])
@pytest.mark.parametrize(
    "text",
    [
        "The <tool_call> tag.",
        "<a><tool_call>ping</tool_call></a>",
        "<tool_call></tool_call>",
        "Say <tool_call>",
    ],
)
def test_words_may_name_the_tag(monkeypatch, dialect, text):
    script(monkeypatch, {text: 60})
    assert reply(offering(dialect)) == (text, [])
    script(monkeypatch, {f"{text} So:" + dialect.write([ONE], str): 60})
    assert reply(offering(dialect)) == (f"{text} So:", [ONE])


@pytest.mark.parametrize("choice", ["auto", "required"])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_words_may_stand_between_calls_and_after_them(monkeypatch, dialect, choice):
    script(monkeypatch, {f"{dialect.write([ONE], str)}\nAnd:\n{dialect.write([TWO], str)} Done. Bye": 60})
    assert reply(offering(dialect, choice)) == ("And: Done. Bye", [ONE, TWO])
    assert reply(offering(dialect, choice), [". B"]) == ("And: Done", [ONE, TWO])


@pytest.mark.parametrize("thought", ["<think>Hm.\n", "<think>I will use <tool_call> tags.\n"])
@pytest.mark.parametrize("request_", [{}, {"choice": "required"}, {"schema": closed(b=DOSE)}])
def test_a_call_may_end_an_open_thought(monkeypatch, thought, request_):
    options, call = offering(TAGGED, thinking="may", **request_), TAGGED.write([ONE], str)
    script(monkeypatch, {thought + call: 60})
    assert reply(options) == ("", [ONE])
    script(monkeypatch, {f"{thought}{call} Or rather not.": 60})
    with pytest.raises(ValueRefused, match="in a thought"):
        reply(options)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_model_that_ends_after_words_is_given_no_answer(monkeypatch, dialect):
    call, options = dialect.write([ONE], str), offering(dialect, schema=closed(b=DOSE))
    script(
        monkeypatch,
        {"You have paid.": 60, call: 50, f"You have paid.{call}": 50, 'You have paid.{"b": 7}': 30},
    )
    with pytest.raises(ValueRefused, match="neither a call nor"):
        reply(options)
    script(monkeypatch, {call: 50, '{"b": 7}': 30})
    assert reply(options) == ("", [ONE])
    script(monkeypatch, {'You have paid.{"b": 7}': 30})
    assert reply(options) == ('{"b": 7}', [])


@pytest.mark.parametrize(
    ("request_", "rest"), [({"choice": "required"}, CALL), ({"schema": closed(b=DOSE)}, '{"b": 7}')]
)
def test_an_end_that_is_drawn_after_words_stands_though_more_was_likelier(monkeypatch, request_, rest):
    def draw(sampler, logits, seed, position):
        end = sampler._end_tokens[0]
        return end if logits[end] > 20 else int(logits.argmax())

    monkeypatch.setattr(Sampler, "_draw_from_best", draw)
    script(monkeypatch, {"I won't.": 50, f"I won't.{rest}": 60})
    with pytest.raises(ValueRefused, match=r"the model (made no call|ended)"):
        reply(offering(TAGGED, **request_))


def test_a_requests_stop_token_ends_a_reply_with_tools(monkeypatch):
    stop = max(reference(toy()).text.special.values())
    monkeypatch.setattr(
        "tests.model.grammars.spelled", lambda text: spelled(text) + [stop] * text.endswith("5.")
    )
    script(monkeypatch, {"It is 5.": 60, "It is 5. Or 6.": 50})
    assert reply(replace(offering(TAGGED), stop_tokens=(stop,))) == ("It is 5.", [])


@pytest.mark.parametrize("answer", ['{"a": 65}', '```json\n{"a": 65}\n```'])
@pytest.mark.parametrize("stops", [{"stops": ["\nQ:"]}, {"blank_stops": ["\n\n"]}])
def test_a_stop_string_may_follow_the_value(monkeypatch, answer, stops):
    script(monkeypatch, {answer + '\n\nQ: {"a": 650}': 60})
    constraint = replace(Constraint.unpack(held_to(closed(a=DOSE)).grammar), **stops)
    assert json.loads(reply(Options(grammar=constraint.pack()), constraint.stops)[0]) == {"a": 65}


@pytest.mark.parametrize("stop", ["```json", "\n```py", "Run `"])
def test_a_stop_string_with_a_backtick_and_words_may_follow_the_value(monkeypatch, stop):
    constraint = replace(Constraint.unpack(held_to(closed(a=DOSE)).grammar), blank_stops=[stop])
    script(monkeypatch, {f'{{"a": 65}}\n{stop} more': 60})
    assert json.loads(reply(Options(grammar=constraint.pack()), [stop])[0]) == {"a": 65}
    script(monkeypatch, {'{"a": 65}\n```Or 6': 60})
    with pytest.raises(ValueRefused):
        reply(Options(grammar=constraint.pack()), [stop])


def test_a_thought_that_is_closed_amid_a_character_frees_no_reply_of_its_schema(monkeypatch):
    closing = (spelled("é")[1], *spelled("</think>"))
    script(monkeypatch, {"So" * 30: 60})
    options = offering(TAGGED, schema=closed(b=DOSE), thinking="begun")
    with pytest.raises(ValueRefused, match="amid a character"):
        reply(replace(options, thinking_budget=ThinkingBudget(40, True, closing)))


def test_granite_may_open_its_calls_with_its_other_tag(monkeypatch):
    script(monkeypatch, {LISTED.write([ONE], str).replace("tool_call", "function_call"): 60})
    assert reply(offering(LISTED)) == ("", [ONE])


def test_a_call_after_words_is_not_lost_under_a_response_format(monkeypatch):
    script(monkeypatch, {f"I will pay. {CALL}": 60, '{"b": 7}': 40})
    assert reply(offering(TAGGED, schema=closed(b=DOSE))) == ("", [ONE])


@pytest.mark.parametrize(
    "own", ["There is nothing to pay.", "<function=pay(a=650)>", f"<function=pay(a=650)>{CALL}"]
)
def test_a_required_call_does_not_replace_what_the_model_would_have_said(monkeypatch, own):
    script(monkeypatch, {own: 60, CALL: 40})
    with pytest.raises(ValueRefused):
        reply(offering(TAGGED, "required"))


@pytest.mark.parametrize(
    "own", ['So: {"b": 650}', "<function=pay(a=650)>", "So: <tool_call>", 'So: {"b": 7} Or 8.']
)
def test_the_answers_bracket_covers_no_value_and_no_call(monkeypatch, own):
    script(monkeypatch, {own: 60, '{"b": 7}': 40, own + '{"b": 7}': 40, own + TAGGED.call(*ONE): 30})
    with pytest.raises(ValueRefused):
        reply(offering(TAGGED, schema=closed(b=DOSE)))


@pytest.mark.parametrize("answer", ['{"b": 7}', '```json\n{"b": 7}```'])
@pytest.mark.parametrize(
    ("words", "thought"),
    [
        ("", ""),
        ("So:\n", "So:"),
        ("<think>Hm {.</think>No <tool_call> now: ", "Hm {.\n\nNo <tool_call> now:"),
    ],
)
def test_words_before_the_answer_count_as_thinking(monkeypatch, words, thought, answer):
    script(monkeypatch, {words + answer: 60})
    made = generate(offering(TAGGED, schema=closed(b=DOSE), thinking="may")).answer
    assert split(made) == ('{"b": 7}', [])
    for pieces in made.pieces, ["".join(made.pieces)]:
        splitter = Splitter(made.markup)
        parts = [part for piece in pieces for part in splitter.feed(piece)]
        assert "".join(text for kind, text in parts if kind == "reasoning") == thought


def test_a_valid_answer_is_served_whatever_the_order_of_its_keys(monkeypatch):
    value = '{"unit": "g", "b": 1}'
    script(monkeypatch, {value: 60})
    assert reply(held_to({"required": ["b"]})) == (value, [])
    for dialect in DIALECTS:
        script(monkeypatch, {dialect.write([("pay", value)], str): 60})
        assert reply(offering(dialect, tools={"pay": {"type": "object", "required": ["b"]}})) == (
            "",
            [("pay", value)],
        )


@pytest.mark.parametrize("dialect", DIALECTS)
def test_words_around_a_call_stay_apart(monkeypatch, dialect):
    script(monkeypatch, {f"I pay 1\n{dialect.write([ONE], str)}2 remain.": 60})
    assert reply(offering(dialect)) == ("I pay 1 2 remain.", [ONE])


@pytest.mark.parametrize("words", ["", "I pay."])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_stop_string_may_begin_right_after_a_call(monkeypatch, dialect, words):
    script(monkeypatch, {f"{words}{dialect.write([ONE], str)}\nResult: 5{dialect.write([TWO], str)}": 60})
    assert reply(offering(dialect), ["\nResult:"]) == (words, [ONE])


def test_a_stop_string_is_found_in_its_place_after_an_empty_list(monkeypatch):
    script(monkeypatch, {"No.<tool_call>[] So. Bye": 60})
    assert reply(offering(LISTED), [". So. C", ". B"]) == ("No. So", [])


@pytest.mark.parametrize("schema", [None, closed(b=DOSE)])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_single_call_is_ended_only_by_a_second(monkeypatch, dialect, schema):
    constraint = Constraint.unpack(offering(dialect, schema=schema).grammar)
    options, one = Options(grammar=replace(constraint, is_parallel=False).pack()), dialect.write([ONE], str)
    for text in dialect.write([ONE, TWO], str), one + dialect.write([TWO], str):
        script(monkeypatch, {text: 60})
        assert reply(options) == ("", [ONE])
    for text in [one.removesuffix(dialect.last) + ', "unit": "cent"}'] + [one + " In cents."] * bool(schema):
        script(monkeypatch, {text: 60})
        with pytest.raises(ValueRefused):
            reply(options)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_the_rest_of_a_call_that_closes_its_thought_is_no_content(monkeypatch, dialect):
    call = "note", '{"a": "x</think>y"}'
    text = dialect.write([call], str)
    options = offering(dialect, thinking="may", tools={"note": closed(a={"type": "string"})})
    script(monkeypatch, {f"<think>Hm.{text}": 60})
    with pytest.raises(ValueRefused, match="within a call"):
        reply(options)
    script(monkeypatch, {f"<think>Hm.{text.partition('</think>')[0]}</think>So.{text}": 60})
    assert reply(options) == ("So.", [call])


def test_arguments_may_come_before_the_name_under_a_response_format(monkeypatch):
    script(monkeypatch, {'<tool_call>[{"arguments": {"a": 1}, "name": "pay"}]': 60})
    assert reply(offering(LISTED, schema=closed(b=DOSE))) == ("", [ONE])


def test_no_gap_comes_between_a_thought_and_the_answer(monkeypatch):
    script(monkeypatch, {'<think>Hm.</think>\n\n{"b": 7}': 60})
    for stop in [], ["\n\n"]:
        assert reply(offering(TAGGED, schema=closed(b=DOSE), thinking="may"), stop) == ('{"b": 7}', [])


@pytest.mark.parametrize(
    "words", ["<tool_call>\n```json\n", "So: <tool_calls>", "<function_call> ", "I call: "]
)
@pytest.mark.parametrize("call", [TAGGED.call(*ONE), '{"arguments": {"a": 1}, "name": "pay"}'])
def test_a_misspelled_call_after_words_is_no_answer(monkeypatch, words, call):
    script(monkeypatch, {words + call: 60})
    with pytest.raises(ValueRefused, match="not a call"):
        reply(offering(TAGGED, schema={"type": "object"}))


@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_call_without_its_opener_does_not_pass_for_thinking(monkeypatch, dialect):
    first = dialect.write([ONE], str).removeprefix(dialect.openers[0])
    script(monkeypatch, {f"I pay both. {first}{dialect.write([TWO], str)}": 60})
    with pytest.raises(ValueRefused, match="not a call"):
        reply(offering(dialect, "required"))


def texts_by_kind(markup, pieces, is_cut=False):
    splitter, texts = Splitter(markup), {}
    for kind, text in [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish(is_cut):
        texts[kind] = texts.get(kind, "") + text
    return texts


THOUGHTFUL = Markup(thinking="may", openers=TAGGED.openers, may_draft_calls=True, drops_cut_mark=True)


@pytest.mark.parametrize(
    "rules", [{"calls_anywhere": True}, {"has_preface": True}, {"has_preface": True, "brackets": "{"}]
)
def test_a_reply_is_split_alike_however_it_is_cut_into_pieces(rules):
    markup, chance = replace(THOUGHTFUL, **rules), random.Random(1)
    bits = ["a", "b ", " c", " ", "\n\n", "<tool_call> x", "<", "```json\n"]

    def words():
        return "".join(chance.choices(bits, k=chance.randrange(3)))

    for _ in range(2000):
        ending = '{"b": 1}' if markup.brackets and chance.random() < 0.5 else CALL + words()
        text = f"<think>{words()}</think>" * chance.randrange(2) + words() + ending
        cuts = [0, *sorted(chance.sample(range(len(text)), chance.randrange(len(text)))), len(text)]
        pieces = [text[start:end] for start, end in itertools.pairwise(cuts)]
        assert texts_by_kind(markup, pieces) == texts_by_kind(markup, [text]), pieces


def test_no_blank_line_comes_before_the_words_after_a_required_call():
    markup = replace(THOUGHTFUL, has_preface=True)
    assert texts_by_kind(markup, [f"<think>Hm</think>{CALL}Done"])["content"] == "Done"


def test_a_draft_that_trails_off_before_its_arguments_leaves_the_answer_alone(monkeypatch):
    script(monkeypatch, {'<think><tool_call>{"name": "pay", "arguments": ... no</think>{"b": 1}': 60})
    assert reply(offering(TAGGED, schema=closed(b=DOSE), thinking="may")) == ('{"b": 1}', [])


@pytest.mark.parametrize("thought", ["", " ", "<think>So.</think>"])
@pytest.mark.parametrize(
    ("words", "rest", "expected"),
    [
        ("`pay` will do it. ", CALL, ("", [ONE])),
        ("`pay` failed.\n", '{"a": 1}', ('{"a": 1}', [])),
        ("`pay` says ", '{"a": 1}', ('{"a": 1}', [])),
    ],
)
def test_words_that_begin_with_a_backtick_open_no_fence(monkeypatch, thought, words, rest, expected):
    script(monkeypatch, {thought + words + rest: 60})
    options = offering(TAGGED, schema=closed(a=DOSE), thinking="may" if thought else "no")
    answer = generate(options, 600).answer
    assert split(answer) == expected
    assert words in "".join(answer.pieces)


def test_a_bare_opener_after_a_thought_is_no_answer(monkeypatch):
    script(monkeypatch, {"<think>Hm.</think><tool_call>": 60})
    with pytest.raises(ValueRefused):
        reply(offering(TAGGED, schema={"enum": ["yes", "no"]}, thinking="may"))
