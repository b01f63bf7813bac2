"""Tokens that were heading for a call are taken back, and no others."""

import random
import string

import pytest

from shoal.model.reference import Reference
from shoal.model.text.constraints import Constraint
from shoal.model.text.dialect import LISTED, TAGGED
from shoal.model.text.doubts import MOST_TOKENS, MOST_WASTED, Doubts, TakeBack
from shoal.model.text.markup import NO_MARKUP, Markup
from shoal.model.text.options import Options
from shoal.model.text.request import Resolved
from shoal.model.text.sampler import Sampler
from shoal.model.text.transcript import Transcript
from tests.model.grammars import grammar_of, script, spelled
from tests.promises.toys import reference, toy

ONE_KEY = Options(
    grammar=grammar_of({"properties": {"a": {"type": "number"}}, "additionalProperties": False})
)
NO_CALLS = Options(grammar=Constraint(None, {}, False, [], LISTED, NO_MARKUP).pack(), uncalled=("get_tide",))
CALL = '[{"name": "get_tide", "arguments": {}}]'


def generate(options, max_tokens=80):
    return reference(toy()).generate(Resolved([5, 6, 7], 0.0, 1.0, max_tokens, [], 1, options))


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [
        ({"<html>": 60, "Low.": 40}, "<html>"),
        ({f"<tool_call>{CALL}": 60, "<tool_call >get_tide": 55, "<html>": 50, "Low.": 40}, "Low."),
        ({f"<tool_call>{CALL}": 60, "<html>": 59, "Low.": 40}, "<html>"),
        ({f"<tool_call>{CALL}": 60, CALL: 50, f" {CALL}": 45, " Low.": 40}, " Low."),
        ({f"<tool_call>{CALL}": 60, f"tool_call>{CALL}": 50, f"[tool_call]{CALL}": 45, "Low.": 40}, "Low."),
        ({"tool_call is a tag.": 60, "Low.": 40}, "tool_call is a tag."),
        ({"<function>sum</function>": 60, "Low.": 40}, "<function>sum</function>"),
        ({f"<function>{CALL}": 60, "Low.": 40}, "Low."),
        ({'<tool_call>[{"arguments": {"a": "' + "b" * 50: 60, "Low.": 40}, "Low."),
        ({'<tool_call>{"type": "function", "arguments": {}}': 60, "Low.": 40}, "Low."),
        ({"<function=get_tide>": 60, "Low.": 40}, "Low."),
        ({f"<a><tool_calls>\n{CALL}": 60, "<a>Low.": 40}, "<a>Low."),
        ({"<get_tide/>": 60, "Low.": 40}, "Low."),
        ({f"So. <tool_call>{CALL}": 60, "So. <tool_call >get_tide": 55, "So. Low.": 40}, "So. Low."),
    ],
)
def test_a_call_that_may_not_be_made_leaves_no_trace(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    assert generate(NO_CALLS).text == expected


@pytest.mark.parametrize(
    "text",
    [
        "<stats><tool_calls>3</tool_calls></stats>",
        "<stats><tool_call_count>3</tool_call_count></stats>",
        "<log><tool_call>ping</tool_call></log>",
        "<tool_call>ping</tool_call>",
        "<log><tool_call_name>get_tide</tool_call_name></log>",
        "<log><toolCallNote>get_tide took 3 s</toolCallNote></log>",
        '<tool name="saw"/>',
        "<function_list>sum</function_list>",
        'Write <tool_call>{"name": "f"}',
        "<tool_call>get_tides</tool_call>",
    ],
)
def test_markup_that_names_no_known_tool_stays(monkeypatch, text):
    script(monkeypatch, {text: 60, "Low.": 59})
    assert generate(NO_CALLS).text == text


@pytest.mark.parametrize("is_quoted", [False, True])
def test_a_reply_begins_with_a_call_of_an_unknown_tool_only_if_it_quotes_the_name(monkeypatch, is_quoted):
    text = '<tool_call>{"name": "get_wind"}'
    script(monkeypatch, {text: 60, "Low.": 40})
    prompt = spelled("get_wind" if is_quoted else "Wind?")
    generated = reference(toy()).generate(Resolved(prompt, 0.0, 1.0, 80, [], 1, NO_CALLS))
    assert generated.text == (text if is_quoted else "Low.")


@pytest.mark.parametrize("text", [f"So. {CALL}", f"I will look.\n```json\n{CALL}\n```"])
def test_the_json_of_a_call_is_content_only_after_other_text(monkeypatch, text):
    script(monkeypatch, {CALL: 60, text: 40})
    assert generate(NO_CALLS).text == text


def test_a_thought_may_draft_a_call_that_the_answer_may_not_make(monkeypatch):
    grammar = Constraint(None, {}, False, [], TAGGED, Markup(thinking="begun")).pack()
    start = f"<tool_call>{CALL}</think>So. "
    script(monkeypatch, {f"{start}<tool_call>{CALL}": 60, f"{start}Low.": 40})
    assert generate(Options(grammar=grammar, uncalled=("get_tide",)), 200).text == f"{start}Low."


def test_the_scores_are_those_of_the_tokens_that_stay(monkeypatch):
    options = Options(grammar=ONE_KEY.grammar, logprobs=2)
    script(monkeypatch, {'{"a": "8"}': 60})
    mended, own = generate(options), generate(Options(grammar=grammar_of({"type": "object"})))
    script(monkeypatch, {'{"a": 8}': 40})
    plain = generate(options)
    assert (mended.tokens, mended.answer.scores) == (plain.tokens, plain.answer.scores)
    assert mended.digest == own.digest != plain.digest  # It is of the logits that decided the reply.


def test_a_model_that_knows_only_calls_ends_soon(monkeypatch):
    def logits(*arguments):
        passes.append(arguments)
        return real_logits(*arguments)

    passes, real_logits = [], Reference.logits
    monkeypatch.setattr(Reference, "logits", logits)
    script(monkeypatch, {f"<{letter}_tool>{CALL}": 60 for letter in string.ascii_lowercase} | {"Low.": 30})
    assert generate(NO_CALLS).text == "Low."
    assert len(passes) < MOST_WASTED + 3 * MOST_TOKENS


def test_a_reply_that_is_cut_in_doubt_has_all_its_tokens(monkeypatch):
    script(monkeypatch, {f"<tool_call>{CALL}": 60})
    generated = generate(NO_CALLS, max_tokens=4)
    assert (generated.text, generated.finish_reason) == ("<too", "length")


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
    script(monkeypatch, wishes | {f"{start}<tool_call>get_tide": 60, "Low.": 30})
    generate(NO_CALLS, max_tokens=40)
