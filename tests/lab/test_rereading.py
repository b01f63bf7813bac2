"""What an ideal cache would have kept, and what the report makes of it."""

from array import array

import msgspec
import pytest

from shoal.api.request import parse_request
from shoal.engine.kv.prefixes import common_length
from shoal.lab.load.records import Conversation, Reading, Timing, Turn
from shoal.lab.load.timing import reread_fields
from shoal.model.toy import make_toy, toy_words
from shoal.reference import Reference


@pytest.fixture(scope="module")
def encode(tmp_path_factory):
    text = Reference(make_toy(tmp_path_factory.mktemp("toy"), seed=1, layers=2, experts=16)).text
    return lambda body: list(text.encode_chat(parse_request(msgspec.json.encode(body), "chat").messages))


def words(first, count):
    return "".join(f" {word}" for word in toy_words()[first : first + count])


def answer_tokens(number):
    return list(range(100 + number, 104 + 2 * number))


def talk(system_tokens, passing_tokens):
    turns = [
        Turn("", words(n, 3 + n)[1:], 9, None, [], words(100 + n, 4 + n), words(50 + n, passing_tokens))
        for n in range(4)
    ]
    return Conversation(words(70, system_tokens)[1:], 0.7, turns)


@pytest.mark.parametrize("passing_tokens", [0, 2])
@pytest.mark.parametrize("system_tokens", [0, 5])
@pytest.mark.parametrize("number", [1, 2, 3])
def test_the_keepable_tokens_are_those_that_the_turn_before_computed(
    encode, number, system_tokens, passing_tokens
):
    conversation = talk(system_tokens, passing_tokens)
    computed = encode(conversation.body(number - 1)) + answer_tokens(number - 1)[:-1]
    assert conversation.keepable_tokens(number) == common_length(computed, encode(conversation.body(number)))


def test_a_first_turn_can_keep_only_its_system_prompt():
    assert [talk(tokens, 2).keepable_tokens(0) for tokens in (0, 5)] == [0, 6]


def test_only_the_newest_question_has_the_passing_words():
    questions = [each["content"] for each in talk(0, 2).body(1)["messages"] if each["role"] == "user"]
    assert questions == [words(0, 3)[1:], words(1, 4)[1:] + words(51, 2)]


def request(first_s, reading):
    return Timing(10, 60, token_times=array("f", [first_s]).tobytes(), reading=reading)


def test_the_report_adds_up_the_timed_parts_misses_and_no_hit_makes_up_for_one():
    timings = [
        request(1, Reading(100, 20, 80)),
        request(2, Reading(50, 10, 0)),
        request(3, None),
        request(-1, Reading(900, 0, 800)),
        request(30, Reading(900, 0, 800)),
        Timing(10, 60),
    ]
    fields = reread_fields(timings, 30)
    assert fields == {"reread_tokens": 60, "reread_share": 0.5, "reread_unknown_requests": 1}


def test_no_usage_is_not_a_perfect_cache():
    assert reread_fields([request(1, None)], 30)["reread_tokens"] is None
