"""Whatever a grammar does, and whatever is done to its processes, the process that asks is not harmed."""

import contextlib
import gc
import signal
import subprocess
import sys
import time

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.text import grammar as grammar_module
from shoal.text.body import REPLY_REVISION
from shoal.text.grammar import Follower, GrammarFailed, ParsersLost, Vocabulary
from shoal.text.options import Options
from shoal.text.parsing.messages import Tokens
from shoal.text.parsing.pool import Lost
from tests.model.grammars import allows, grammar_of, spelled
from tests.model.schema_fuzzing import monsters

GRAMMAR = grammar_of({"type": "string", "pattern": "^(ab)+$"})
REPLY = spelled('"ababab')


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1)


@pytest.fixture
def parsers():
    """Gives the living processes that this test has started: the root, its grammars', and their replies'."""
    earlier = set(psutil.Process().children())

    def living(processes):
        return [each for each in processes if each.is_running() and each.status() != psutil.STATUS_ZOMBIE]

    def levels():
        while True:
            with contextlib.suppress(psutil.NoSuchProcess):
                found = [living(set(psutil.Process().children()) - earlier)]
                for _ in range(2):
                    found.append(living(child for each in found[-1] for child in each.children()))
                return found

    return levels


def until(holds):
    deadline_s = time.monotonic() + 30
    while not holds():
        assert time.monotonic() < deadline_s
        time.sleep(0.005)


def test_a_grammar_is_compiled_once_and_its_processes_end_with_their_use(toy, parsers):
    vocabulary = Vocabulary(toy)
    followers = [Follower(vocabulary, Options(grammar=GRAMMAR)) for _ in range(8)]
    assert all(follower.allowed_after(REPLY).any() for follower in followers)
    assert list(map(len, parsers())) == [1, 1, 8]
    del followers
    until(lambda: list(map(len, parsers())) == [1, 1, 0])
    del vocabulary
    gc.collect()
    until(lambda: not any(parsers()))


class EarlierTokens(msgspec.Struct):
    """As 0.2.0 sends and reads them."""

    spellings: list[bytes]
    ends: list[int]


def test_an_earlier_releases_parser_cannot_read_this_ones_tokens():
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(
            msgspec.msgpack.encode(Tokens([b"a"], [0], REPLY_REVISION)), type=EarlierTokens
        )


@pytest.mark.parametrize("revision", [None, REPLY_REVISION - 1, REPLY_REVISION + 1])
def test_parsers_from_a_release_that_was_installed_meanwhile_give_no_mask(toy, monkeypatch, revision):
    tokens = grammar_module._tokens

    def of_another_release(*arguments):
        own = tokens(*arguments)
        return replace(own, revision=revision) if revision else EarlierTokens(own.spellings, own.ends)

    monkeypatch.setattr(grammar_module, "_tokens", of_another_release)
    monkeypatch.setattr(grammar_module, "MAX_LOSSES", 2)
    with pytest.raises(ParsersLost):
        Follower(Vocabulary(toy), Options(grammar=GRAMMAR)).allowed_after(REPLY)


@pytest.mark.parametrize("lost", [[2], [1, 2], [0, 1, 2]])
@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_processes_that_are_killed_or_frozen_cost_only_time(toy, parsers, monkeypatch, lost, how):
    vocabulary = Vocabulary(toy)
    follower = Follower(vocabulary, Options(grammar=GRAMMAR))
    before = follower.allowed_after(REPLY[:3])
    victims = [process for level in lost for process in parsers()[level]]

    def start_over():
        monkeypatch.undo()  # Only the wait for the frozen is cut short. New processes get their usual time.
        vocabulary.parsers.start_over()

    if how == signal.SIGSTOP:
        monkeypatch.setattr(grammar_module, "TIMEOUT_S", 3.0)
        monkeypatch.setattr(vocabulary.parsers, "start_over", start_over)
    try:
        for process in victims:
            process.send_signal(how)
        assert not follower.is_ready(REPLY, 5)
        assert (follower.allowed_after(REPLY) == before).all()
    finally:
        for process in victims:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


def test_a_reply_outlives_any_number_of_losses_with_answers_between(toy, parsers):
    follower = Follower(Vocabulary(toy), Options(grammar=GRAMMAR))
    for length in range(1, 2 * grammar_module.MAX_LOSSES):
        assert follower.allowed_after(spelled('"' + "ab" * length)).any()
        for process in parsers()[2]:
            process.kill()
        until(lambda: not parsers()[2])


def test_processes_that_cannot_start_are_not_blamed_on_the_schema(toy, monkeypatch):
    def refuse(*arguments, **options):
        raise BlockingIOError

    vocabulary = Vocabulary(toy)
    with monkeypatch.context() as crowded, pytest.raises(ParsersLost):
        crowded.setattr(grammar_module, "FIRST_PAUSE_S", 1e-5)
        crowded.setattr(subprocess, "Popen", refuse)
        vocabulary.check(GRAMMAR)
    vocabulary.check(GRAMMAR)


@pytest.mark.parametrize(("limit", "goes_on"), [(signal.SIGABRT, True), (signal.SIGPROF, False)])
def test_only_a_process_that_has_filled_up_over_time_is_replaced(toy, parsers, limit, goes_on):
    follower, reply = Follower(Vocabulary(toy), Options(grammar=GRAMMAR)), spelled('"' + "ab" * 50)
    until(lambda: follower.is_ready(reply[:-1], 0))
    (process,) = parsers()[2]
    process.send_signal(limit)
    until(lambda: process not in parsers()[2])
    with contextlib.nullcontext() if goes_on else pytest.raises(GrammarFailed):
        assert follower.allowed_after(reply).any()


def test_a_process_that_crashes_while_it_refuses_is_not_started_again(toy, parsers):
    follower = Follower(Vocabulary(toy), Options(grammar=GRAMMAR))
    follower.allowed_after(REPLY)
    (serving,) = parsers()[2]
    serving.send_signal(signal.SIGABRT)
    until(lambda: parsers()[2] not in ([], [serving]))
    (refusing,) = parsers()[2]
    follower._line.wait(30)
    assert next(follower._line.masks()).failure
    refusing.send_signal(signal.SIGABRT)
    follower._line.wait(30)
    with pytest.raises(Lost):
        next(follower._line.masks())
    until(lambda: not parsers()[2])


def test_a_long_string_is_still_held_to_its_schema_when_it_is_taken_up_in_its_middle(toy):
    grammar = grammar_of({"type": "string", "pattern": r"^[\p{L}\p{N} .,]+$", "maxLength": 15_000})
    allowed = Follower(Vocabulary(toy), Options(grammar=grammar)).allowed_after(spelled('"' + "a b, " * 3000))
    assert allowed[spelled('a"')].tolist() == [False, True]


def test_the_masks_of_drafts_come_together_and_a_wrong_one_does_no_harm(toy):
    follower, drafted = Follower(Vocabulary(toy), Options(grammar=GRAMMAR)), REPLY[:3] + spelled("xa")
    until(lambda: follower.is_ready(drafted, 2))
    assert [follower.allowed_after(drafted[:at]) is None for at in range(2, 6)] == [False, False, True, True]
    assert follower.allowed_after(drafted + spelled("b")) is None
    assert follower.allowed_after(REPLY)[REPLY[0]]


def test_a_grammar_that_runs_into_its_limits_is_refused_and_ends_no_other(toy):
    vocabulary = Vocabulary(toy)
    bystander = Follower(vocabulary, Options(grammar=GRAMMAR))
    assert bystander.allowed_after(REPLY[:1]).any()
    with pytest.raises(BadInput, match="too much time or memory"):
        vocabulary.check(grammar_of(monsters(1)["backtracking"]))
    assert bystander.allowed_after(REPLY).any() and allows(vocabulary, GRAMMAR, '"ab"')


def test_a_replys_process_has_bounded_memory_and_stack(toy, parsers):
    follower = Follower(Vocabulary(toy), Options(grammar=GRAMMAR))
    follower.allowed_after(REPLY)
    (process,) = parsers()[2]
    assert [process.rlimit(kind)[1] for kind in (psutil.RLIMIT_DATA, psutil.RLIMIT_STACK)] == [
        512 << 20,
        8 << 20,
    ]


def test_a_parser_does_not_load_numpy():
    """On 32 cores its buffers pass a parser's limit of memory, and every schema fails."""
    code = "import sys, shoal.text.parsing.process; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
