"""Prompts after rounds of calls, and prompts that go on from a message. The templates are stand-ins."""

import pytest

from shoal.text.fields import RequestError
from shoal.text.markup import Splitter
from tests.model.test_deepseek_chat import (
    ASSISTANT,
    CALL,
    CALLS,
    END,
    LATER_R1,
    OUTPUT,
    R1,
    SEP,
    USER,
    V3,
    V3_1,
    toy,  # noqa: F401
)
from tests.model.test_tools import HELLO, prepare

# Like the later published ones, it writes calls itself, and opens each round's results anew.
WRITES_CALLS = (
    "{% set state = namespace(fresh=true) %}{% for turn in messages %}"
    f"{{% if turn.role == 'user' %}}{USER}{{{{ turn.content }}}}{ASSISTANT}"
    "{% elif turn.role == 'tool' %}{{ 'results:' if state.fresh }}{% set state.fresh = false %}"
    f"{OUTPUT[0]}{{{{ turn.content }}}}{OUTPUT[1]}"
    f"{{% elif turn.tool_calls %}}{{% set state.fresh = true %}}{{{{ turn.content }}}}{CALLS[0]}"
    f"{{% for call in turn.tool_calls %}}{{{{ '\\n' if not loop.first }}}}{CALL[0]}function{SEP}"
    f"{{{{ call.function.name }}}}\n```json\n{{{{ call.function.arguments }}}}\n```{CALL[1]}{{% endfor %}}"
    f"{CALLS[1]}{END}{{% else %}}{{{{ turn.content }}}}{END}{{% endif %}}{{% endfor %}}"
)
# Like V3.1's, it closes the thought of a past turn, unless that has `prefix`.
CLOSES_THOUGHTS = V3_1.replace(
    f"{{% else %}}{ASSISTANT}",
    f"{{% else %}}{ASSISTANT}{{{{ '<think>' if turn.prefix and thinking else '</think>' }}}}",
)
# Like Qwen3's, it gives the last turn a thought, even an empty one.
FRAMES_THOUGHTS = (
    f"{{% for turn in messages %}}{{% if turn.role == 'user' %}}{USER}{{{{ turn.content }}}}{{% else %}}"
    f"{ASSISTANT}<think>\n{{{{ (turn.reasoning_content or '').strip() }}}}\n</think>\n\n"
    f"{{{{ turn.content.lstrip() }}}}{END}{{% endif %}}{{% endfor %}}"
)


@pytest.fixture
def shown(toy):  # noqa: F811
    """The prompt without its spaces, which the toy's tokenizer does not keep, and the reply's markup."""

    def show(template, later, **body):
        vocabulary, _, resolved = prepare(toy, template, {"messages": HELLO["messages"] + later} | body)
        return vocabulary.text.show(resolved.prompt).replace(" ", ""), resolved.markup

    return show


def calling(*ids):
    return {"role": "assistant", "tool_calls": [{"id": each, "function": {"name": "f"}} for each in ids]}


def result(call_id):
    return {"role": "tool", "tool_call_id": call_id, "content": f"of-{call_id}"}


def test_each_round_of_results_is_opened(shown):
    prompt, _ = shown(WRITES_CALLS, [calling("a"), result("a"), calling("b"), result("b")])
    assert prompt.count(f"{CALLS[1]}{END}results:") == 2


def test_v3_1_is_shown_its_tools_as_it_was_trained(shown):
    function = {"name": "f", "description": "Finds", "parameters": {"type": "object"}}
    prompt, _ = shown(V3_1, [], tools=[{"type": "function", "function": function}])
    block = "## Tools\nYou have access to the following tools:\n\n### f\nDescription: Finds\n\n"
    assert prompt.startswith((block + 'Parameters: {"type": "object"}\n\nIMPORTANT').replace(" ", ""))
    assert f"{CALLS[0]}{CALL[0]}tool_call_name{SEP}tool_call_arguments{CALL[1]}" in prompt


@pytest.mark.parametrize("template", [V3, WRITES_CALLS], ids=range(2))
def test_results_may_come_in_any_order(shown, template):
    calls = calling("a", "b", "c")
    in_order, _ = shown(template, [calls, *map(result, "abc")])
    assert in_order.index("of-a") < in_order.index("of-b") < in_order.index("of-c")
    assert shown(template, [calls, *map(result, "cab")])[0] == in_order


@pytest.mark.parametrize(
    "before",
    [
        [calling("a"), calling("b")],
        [calling("a", "b"), {"role": "assistant", "content": "Wait."}],
        [calling("a", "b"), {"role": "user", "content": "Hurry."}],
        [calling("x", "a"), result("x"), calling("b")],
        [calling("x", "a", "b"), result("x"), {"role": "system", "content": "Hurry."}],
        [calling("b", "a"), result("b"), result("a"), calling("a", "b")],
        [calling("never"), *HELLO["messages"], calling("a", "b")],
    ],
    ids=range(7),
)
def test_results_find_their_calls_past_other_messages(shown, before):
    in_order, _ = shown(V3, [*before, *map(result, "ab")])
    assert in_order.rindex("of-a") < in_order.rindex("of-b")
    assert shown(V3, [*before, *map(result, "ba")])[0] == in_order


@pytest.mark.parametrize("between", [HELLO["messages"][0], {"role": "assistant", "content": "Wait."}])
@pytest.mark.parametrize("ids", ["ab", "abc"])
def test_a_result_that_comes_apart_from_a_later_calls_must_come_before_it(shown, between, ids):
    calls = list(map(calling, ids))
    in_order, _ = shown(V3, [*calls, result("a"), between, result("b")])
    assert in_order.index("of-a") < in_order.index("of-b")
    with pytest.raises(RequestError, match="tool_call_id"):
        shown(V3, [*calls, result("b"), between, result("a")])


def test_a_call_may_stay_unanswered_and_its_id_be_used_again(shown):
    rounds = [calling("a"), *HELLO["messages"], calling("b"), result("b"), calling("a"), result("a")]
    prompt, _ = shown(V3, rounds)
    assert prompt.index("of-b") < prompt.index("of-a")


@pytest.mark.parametrize("answered", ["b", "az", "aa", "abb"])
def test_a_result_that_would_be_read_as_another_calls_is_refused(shown, answered):
    with pytest.raises(RequestError, match="tool_call_id"):
        shown(V3, [calling("a", "b"), *map(result, answered)])


@pytest.mark.parametrize(
    ("template", "said", "turn", "thinking"),
    [
        (R1, {"content": "<think>\nhm\n</think>\n\nSo"}, "<think>\nhm\n</think>\n\nSo", "no"),
        (R1, {"content": "<think>\n\n</think>\n\n"}, "<think>\n\n</think>\n\n", "no"),
        (LATER_R1, {"content": "hm\n</think>\n\nSo"}, "<think>\nhm\n</think>\n\nSo", "no"),
        (LATER_R1, {"reasoning_content": "hm", "content": "So"}, "<think>\nhm\n</think>\n\nSo", "no"),
        (LATER_R1, {"reasoning_content": "hm"}, "<think>\nhm", "begun"),
        (CLOSES_THOUGHTS, {"content": ""}, "<think>", "begun"),
        (CLOSES_THOUGHTS, {"content": "<think>hm"}, "<think>hm", "begun"),
        (CLOSES_THOUGHTS, {"reasoning_content": "hm", "content": "So"}, "<think>hm</think>So", "no"),
        (CLOSES_THOUGHTS, {"content": "So", "prefix": True}, "</think>So", "no"),
        (FRAMES_THOUGHTS, {"content": "<think>\nhm"}, "<think>\nhm", "begun"),
        (FRAMES_THOUGHTS, {"content": "<think>hm</think>So"}, "<think>\nhm\n</think>\n\nSo", "no"),
        (FRAMES_THOUGHTS, {"reasoning_content": "hm", "content": "So"}, "<think>\nhm\n</think>\n\nSo", "no"),
    ],
    ids=range(12),
)
def test_a_continued_message_keeps_its_thinking(shown, template, said, turn, thinking):
    prompt, markup = shown(
        template, [{"role": "assistant"} | said], continue_final_message=True, reasoning_effort="high"
    )
    assert (prompt.rpartition(ASSISTANT)[2], markup.thinking) == (turn, thinking)


@pytest.mark.parametrize(("begun", "new"), [("<think>It is", " forty"), ("<think>\n", "forty")])
def test_a_thought_that_has_words_goes_on_with_its_space(shown, begun, new):
    _, markup = shown(R1, [{"role": "assistant", "content": begun}], continue_final_message=True)
    assert Splitter(markup).feed(" forty") == [("reasoning", new)]


def test_what_cannot_be_continued_is_refused_by_name(shown):
    with pytest.raises(RequestError, match="prefix"):
        shown(V3_1, [{"role": "assistant", "content": "So", "prefix": True}])
    with pytest.raises(RequestError, match="reasoning_content"):
        shown(V3, [{"role": "assistant", "reasoning_content": "hm"}], continue_final_message=True)
