"""The KV budget, and the pages that chats share."""

import pytest

from shoal.engine.kv.pages import HOLDER_BYTES
from shoal.engine.rules import Rules
from shoal.engine.version import Version
from shoal.model.trunk.forward import PAGE_TOKENS
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import LAYERS, Reply, toy


def pages_bytes(pages):
    return pages * (Version(toy()).trunk.page_bytes + HOLDER_BYTES)


def held_bytes(sequences):
    pages = {
        (each.version, page): each.version.trunk.page_bytes for each in sequences for page in each.cache.pages
    }
    return sum(pages.values()) + HOLDER_BYTES * sum(len(sequence.cache.pages) for sequence in sequences)


def unpaged_bytes(sequence):
    return HOLDER_BYTES * max(-(-sequence.known // PAGE_TOKENS) - len(sequence.pages), 0)


def assert_accounted(fleet):
    chats = fleet.engine._chats
    pages, running = chats.pages, [chat.sequence for chat in chats.by_key.values() if chat.sequence.running]
    left_behind = [sequence for key, sequence in pages.by_key.items() if key not in chats.by_key]
    counted_bytes = held_bytes([*pages.by_key.values(), *running]) + sum(map(unpaged_bytes, left_behind))
    assert counted_bytes == pages.used_bytes <= pages.budget_bytes
    assert held_bytes(running) <= pages.promised_bytes <= pages.budget_bytes


@pytest.mark.parametrize("seed", range(4))
def test_memory_stays_within_the_budget_and_no_chat_is_lost_to_it(seed):
    fleet = Fleet(seed, pages_bytes(9), lies=0.05, promised_tokens=32)
    pair, rng, replies = Pair(fleet, Fleet(seed, pages_bytes(5))), fleet.rng, []

    def turn():
        fleet.turn()
        pair.deliver()
        assert_accounted(fleet)
        assert_accounted(pair.successor)

    for number in range(30):
        prompt = list(range(rng.randrange(150))) + rng.choices(range(200), k=rng.randint(1, 40))
        replies.append(pair.start(Reply(prompt, rng.choice([1, 5, 20, 160]), number)))
        for _ in range(rng.randrange(80)):
            turn()
    while fleet.metric("chats") and fleet.now < 1000:
        turn()
    fleet.finish(*replies)
    assert any(reply.waits_s for reply in replies)
    fleet.pass_time(2 * Rules().idle_kept_s)
    assert fleet.metric("kv_bytes") == fleet.metric("kv_promised_bytes") == 0


def test_chats_that_outgrow_the_memory_together_take_turns():
    fleet = Fleet(kv_bytes=pages_bytes(6), promised_tokens=32)
    replies = [fleet.start(Reply([seed], 300, seed)) for seed in range(4)]
    assert not any(reply.waits_s for reply in replies)
    fleet.finish(*replies)
    assert any(reply.waits_s for reply in replies)


def test_fronts_are_told_what_fits_and_more_is_refused_at_once():
    fleet = Fleet(kv_bytes=pages_bytes(4) + 1000)
    context = fleet.engine.load().context[toy().version]
    assert context == 4 * PAGE_TOKENS
    assert fleet.start(Reply([7] * 200, context - 199)).failure == "full"
    fleet.finish(*(fleet.start(Reply([7] * 200, context - 200, seed)) for seed in range(2)))
    assert Fleet().engine.load().context[toy().version] == toy().manifest.architecture.context


def test_a_system_prompt_that_is_being_prefilled_is_read_once_and_held_once():
    fleet, system = Fleet(), [token % 200 for token in range(10 * PAGE_TOKENS)]
    replies = [fleet.start(Reply([*system, seed], 2, seed)) for seed in range(10)]
    fleet.finish(*replies)
    assert [reply.cached_tokens for reply in replies] == [0] + [len(system)] * 9
    assert fleet.rows_asked < LAYERS * (len(system) + 20)
    assert fleet.metric("kv_bytes") < pages_bytes(20) + 100 * HOLDER_BYTES


def test_those_who_wait_for_a_prefix_read_it_themselves_if_its_reader_leaves():
    fleet, system = Fleet(), [token % 200 for token in range(600)]
    first, second = (fleet.start(Reply([*system, seed], 2, seed)) for seed in range(2))
    fleet.run(0.1)
    assert second.cached_tokens is None
    first.stop_on(fleet.engine, fleet.now)
    fleet.finish(second)


def test_another_account_does_not_wait_for_a_prefix():
    fleet = Fleet()
    fleet.rows_a_turn = 0
    fleet.start(Reply(range(100)))
    other = fleet.start(Reply(range(100), account="bob"))
    fleet.run(0.1)
    assert other.cached_tokens == 0


def test_a_finished_turn_is_kept_while_there_is_room_and_the_oldest_goes_first():
    fleet = Fleet(kv_bytes=pages_bytes(6))
    turns = [fleet.finish(fleet.start(Reply([seed] * 100))) for seed in range(4)]
    again = [fleet.finish(fleet.start(Reply(turn.prompt + turn.tokens))) for turn in (turns[3], turns[0])]
    assert [reply.cached_tokens for reply in again] == [105, 0]


@pytest.mark.parametrize("at_mirror", [False, True])
def test_a_short_chat_takes_only_the_last_pages_of_a_long_conversation(at_mirror):
    fleet = Fleet(kv_bytes=pages_bytes(12))
    pair = Pair(fleet, Fleet(kv_bytes=pages_bytes(12)))
    turn = fleet.finish(pair.start(Reply(fleet.rng.choices(range(200), k=11 * PAGE_TOKENS))))
    for _ in range(5):
        fleet.run(0.2)
        pair.deliver()
    full = pair.successor if at_mirror else fleet
    full.finish(full.start(Reply([7] * 20)))
    assert_accounted(full)
    again = full.finish(full.start(Reply(turn.prompt + turn.tokens)))
    assert again.cached_tokens == 10 * PAGE_TOKENS


@pytest.mark.parametrize("read_s", [0, 0.05], ids=["in line", "partly read"])
def test_abandoned_prompts_are_kept_only_within_the_budget(read_s):
    fleet = Fleet(kv_bytes=pages_bytes(16))
    pair = Pair(fleet, Fleet(kv_bytes=pages_bytes(16)))
    fleet.finish(fleet.start(Reply([1, 2, 3, 4])))
    for seed in range(60):
        reply = pair.start(Reply([1, 2, 3, *fleet.rng.choices(range(200), k=900)], seed=seed))
        fleet.run(read_s)
        reply.stop_on(fleet.engine, fleet.now)
        fleet.run(0.2)
        pair.deliver()
    for each in (fleet, pair.successor):
        kept_tokens = sum(sequence.known for sequence in each.engine._chats.pages.by_key.values())
        assert kept_tokens * HOLDER_BYTES / PAGE_TOKENS <= pages_bytes(16)


def test_the_end_of_a_system_prompt_is_awaited_too_and_its_reader_goes_before_other_prompts():
    fleet = Fleet()
    first, *others = [fleet.start(Reply([*range(100), *[seed] * 9], 2)) for seed in range(5)]
    fleet.run_until(lambda: fleet.asked)
    assert {rows.prompt_tokens for rows in fleet.asked} == {0}
    fleet.finish(first, *others)
    assert [reply.cached_tokens for reply in others] >= [96] * 4
