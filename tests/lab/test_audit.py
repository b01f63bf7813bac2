"""The audit, on a true record and on doctored ones."""

import copy

import msgspec
import pytest
from msgspec.structs import replace

from shoal.api.request import parse_request
from shoal.lab.load.audit import audit
from shoal.lab.load.records import Conversation, Stream, Turn
from shoal.model.format import Model
from shoal.model.toy import make_toy, toy_words, vary_toy
from shoal.reference import Reference
from shoal.text.request import resolve

TOKENS = 6


@pytest.fixture(scope="module")
def versions(tmp_path_factory):
    first, second = tmp_path_factory.mktemp("first"), tmp_path_factory.mktemp("second")
    vary_toy(make_toy(first, seed=1, layers=2, experts=16), second, seed=2)
    return [first, second]


def true_stream(folder, conversation, number, seed):
    model = Model.open(folder)
    reference = Reference(model)
    request = parse_request(msgspec.json.encode({**conversation.body(number), "seed": seed}), "chat")
    answer = reference.generate(resolve(request, reference.text, model))
    return Stream(model.version, seed, answer.text, answer.finish_reason, answer.digest.hex())


@pytest.fixture(scope="module")
def true_conversation(versions):
    """One turn on each version. The first has a seed of its own, and the second leaves it to the cluster."""
    conversation = Conversation(toy_words()[0], 0.7)
    for number, seed in enumerate([11, None]):
        turn = Turn(f"id-{number}", " ".join(toy_words()[number : number + 5]), TOKENS, seed)
        conversation.turns.append(turn)
        turn.streams.append(true_stream(versions[number], conversation, number, seed or 12))
        turn.answer = turn.streams[0].text
    return conversation


@pytest.fixture
def conversation(true_conversation):
    return copy.deepcopy(true_conversation)


def unfinished(stream, words):
    return Stream(stream.version, stream.seed, "".join(f" {word}" for word in words))


def another_word(word):
    return toy_words()[toy_words().index(word) - 1]


def verdict(versions, conversation):
    findings = audit(versions, [conversation])
    return findings.wrong_answers, findings.second_answers


def test_true_streams_pass_whether_finished_or_not(versions, conversation):
    streams = conversation.turns[1].streams
    streams += [unfinished(streams[0], streams[0].text.split()[:2]), unfinished(streams[0], []), streams[0]]
    findings = audit(versions, [conversation])
    assert (findings.tokens_checked, findings.examples) == (3 * TOKENS + 2, [])


@pytest.mark.parametrize("position", range(TOKENS))
def test_one_wrong_token_of_an_unfinished_reply_is_found(versions, conversation, position):
    (stream,) = conversation.turns[0].streams
    *before, last = stream.text.split()[: position + 1]
    conversation.turns[0].streams = [unfinished(stream, [*before, another_word(last)])]
    assert verdict(versions, conversation) == (1, 0)


@pytest.mark.parametrize(
    "doctor",
    [
        lambda stream: replace(stream, digest="00" + stream.digest[2:-2] + "00"),
        lambda stream: replace(stream, digest=None),
        lambda stream: replace(stream, finish_reason="stop"),
        lambda stream: replace(stream, text=stream.text.rpartition(" ")[0]),
        lambda stream: replace(stream, text=stream.text + " "),
        lambda stream: replace(stream, text=stream.text + "?"),
        lambda stream: replace(stream, version="0" * 64),
    ],
)
def test_a_doctored_reply_is_wrong(versions, conversation, doctor):
    conversation.turns[1].streams = [doctor(conversation.turns[1].streams[0])]
    assert verdict(versions, conversation) == (1, 0)


def test_a_reply_must_use_the_seed_that_was_sent(versions, conversation):
    conversation.turns[0].streams = [true_stream(versions[0], conversation, 0, 99)]
    assert verdict(versions, conversation) == (1, 0)


def test_a_short_wrong_retry_cannot_hide_behind_a_true_one(versions, conversation):
    streams = conversation.turns[0].streams
    streams.append(unfinished(streams[0], [another_word(streams[0].text.split()[0])]))
    assert verdict(versions, conversation) == (1, 1)


@pytest.mark.parametrize(("version", "seed"), [(0, 12), (1, 13)])
def test_a_true_reply_of_another_version_or_seed_is_a_second_answer(versions, conversation, version, seed):
    conversation.turns[1].streams.append(true_stream(versions[version], conversation, 1, seed))
    assert verdict(versions, conversation) == (0, 1)
