"""Who is let in, when, and what those who wait are told."""

import pytest

from shoal.engine.chat import Kind
from shoal.engine.plan.headroom import DecodeTimes, Headroom
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.engine.troubles import Troubles
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import Reply

LONG = 400


def narrow_fleet(**rules):
    """It computes about a thousand tokens a second, and says so."""
    fleet = Fleet(short_prompt_tokens=100, **rules)
    fleet.rows_a_turn, fleet.health["rows_per_s"] = 16, 1000.0
    fleet.pass_time(0.2)
    return fleet


def ask(fleet, tokens, timeout_s=1000.0, max_tokens=1, tenant="", owner="", **options):
    reply = Reply(fleet.rng.choices(range(200), k=tokens), max_tokens, **options)
    reply.timeout_s, reply.tenant, reply.owner = timeout_s, tenant, owner
    return fleet.start(reply)


def run_out(fleet, replies):
    fleet.run_until(lambda: all(reply.done for reply in replies))


def test_long_prompts_wait_in_order_without_memory_and_short_ones_pass():
    fleet = narrow_fleet()
    documents = [ask(fleet, LONG) for _ in range(12)]
    assert [bool(reply.waits_s) for reply in documents] == [False] + [True] * 11
    fleet.run(0.2)
    assert fleet.metric("kv_promised_bytes") <= pages_bytes(2 * 7)
    short = ask(fleet, 20)
    fleet.finish(short, documents[-1])
    order = sorted([short, *documents], key=lambda reply: reply.heard_at)
    assert order.index(short) <= 2
    assert all(abs(order.index(reply) - place) <= 2 for place, reply in enumerate(documents))


def test_short_prompts_cannot_starve_a_long_one():
    fleet = narrow_fleet()
    shorts = [ask(fleet, 50) for _ in range(200)]
    run_out(fleet, [ask(fleet, LONG)])
    assert sum(reply.done for reply in shorts) < 60


def test_short_chats_cannot_keep_memory_from_a_long_one():
    fleet = Fleet(kv_bytes=pages_bytes(8), short_prompt_tokens=100)
    shorts = [ask(fleet, 10, max_tokens=3 + number % 7) for number in range(400)]
    run_out(fleet, [ask(fleet, LONG)])
    assert sum(reply.done for reply in shorts) < 200


def test_accounts_share_the_fleet_by_tokens():
    fleet = narrow_fleet()
    greedy = [ask(fleet, 2 * LONG) for _ in range(12)]
    modest = [ask(fleet, LONG, account="bob") for _ in range(8)]
    run_out(fleet, modest)
    assert 3 <= sum(reply.done for reply in greedy) <= 6


def test_the_accounts_of_a_tenant_get_the_turns_of_one():
    fleet = narrow_fleet()
    split = [ask(fleet, LONG, account=str(number), tenant="volunteers") for number in range(24)]
    run_out(fleet, [ask(fleet, LONG, account="bob") for _ in range(8)])
    assert 6 <= sum(reply.done for reply in split) <= 11


def test_a_volunteers_document_does_not_hold_up_anothers_shorter_prompt():
    fleet = narrow_fleet()
    document = ask(fleet, 1000, account="1", tenant="volunteers")
    fleet.run(0.2)
    run_out(fleet, [ask(fleet, 120, account="2", tenant="volunteers")])
    assert not document.done
    run_out(fleet, [document])


def test_volunteers_share_by_owner_however_many_keys_each_has():
    fleet = narrow_fleet()
    many = [ask(fleet, LONG, account=str(number), tenant="volunteers", owner="ada") for number in range(24)]
    run_out(fleet, [ask(fleet, LONG, account="one", tenant="volunteers", owner="bob") for _ in range(8)])
    assert 6 <= sum(reply.done for reply in many) <= 11


@pytest.mark.parametrize("step", [-25, 25])
@pytest.mark.parametrize("pause_s", [0.0, 0.1])
def test_many_owners_who_pass_each_other_take_no_more_from_a_member(step, pause_s):
    fleet, split = narrow_fleet(), []
    member = [ask(fleet, LONG, account="bob") for _ in range(10)]
    for tokens in range(150, 900)[::step]:
        split.append(ask(fleet, tokens, account=str(tokens), tenant="volunteers", owner=str(tokens)))
        fleet.run(pause_s)
    run_out(fleet, member)
    assert 7 * LONG <= sum(len(reply.prompt) for reply in split if reply.done) <= 11 * LONG


def test_an_owner_cannot_keep_another_back_by_asking_and_leaving():
    fleet = narrow_fleet()
    member = [ask(fleet, LONG, account="bob") for _ in range(20)]
    document = ask(fleet, 2 * LONG, account="1", tenant="volunteers")
    for _ in range(60):
        ask(fleet, 150, account="2", tenant="volunteers").stop_on(fleet.engine, fleet.now)
    run_out(fleet, [document])
    assert sum(reply.done for reply in member) <= 6


def test_the_expected_wait_is_repeated_and_is_about_right():
    fleet = narrow_fleet()
    run_out(fleet, [ask(fleet, LONG) for _ in range(5)])
    began = fleet.now
    last = [ask(fleet, LONG) for _ in range(30)][-1]
    fleet.run_until(lambda: last.cached_tokens is not None)
    waited_s = fleet.now - began
    assert 0.7 < last.waits_s[0] / waited_s < 1.4
    assert len(last.waits_s) >= waited_s // (Rules().notice_period_s + 0.3) > 1


@pytest.mark.parametrize("limit", ["its deadline", "the longest wait"])
def test_only_what_could_not_start_in_time_is_refused_and_told_when_to_come(limit):
    fleet = narrow_fleet(longest_wait_s=3.0 if limit == "the longest wait" else 600.0)
    timeout_s = 3.0 if limit == "its deadline" else 1000.0
    run_out(fleet, [ask(fleet, LONG) for _ in range(5)])
    accepted = [ask(fleet, LONG, float("inf")) for _ in range(20)]
    assert not any(reply.failure for reply in accepted)
    refused = ask(fleet, LONG, timeout_s)
    assert refused.failure == "busy"
    assert ask(fleet, 20, timeout_s).failure is None
    fleet.run(0.6 * refused.retry_after_s)
    assert ask(fleet, LONG, timeout_s).failure == "busy"
    fleet.run(0.7 * refused.retry_after_s)
    assert ask(fleet, LONG, timeout_s).failure is None


def test_a_retry_keeps_its_place():
    fleet = narrow_fleet()
    documents = [ask(fleet, LONG) for _ in range(10)]
    documents[3].stop_on(fleet.engine, fleet.now)
    fleet.run(0.2)
    run_out(fleet, [fleet.start(documents[3])])
    assert not documents[6].done


def test_chats_are_refused_when_more_would_wreck_the_gap_and_taken_again_afterwards():
    fleet = Fleet()
    fleet.rows_a_turn = 2
    fleet.finish(ask(fleet, 1, max_tokens=50))
    wrecked_s = max(Rules().most_idle_gaps * fleet.metric("stride_seconds"), Rules().readable_gap_s)
    replies = []
    for _ in range(150):
        replies.append(ask(fleet, 1, max_tokens=900))
        fleet.run(0.25)
    accepted = [reply for reply in replies if not reply.failure]
    assert Rules().few_chats < fleet.metric("chats") - fleet.metric("waiting_chats") < len(replies) / 2
    assert min(reply.retry_after_s for reply in replies if reply.failure) > 0
    assert sum(reply.failure == "busy" for reply in replies[-50:]) > 25
    assert 0.7 < fleet.metric("stride_seconds") / wrecked_s < 1.3
    for reply in accepted:
        reply.stop_on(fleet.engine, fleet.now)
    assert fleet.finish(ask(fleet, 1))


@pytest.mark.parametrize(("lucky_row_s", "is_overloaded"), [(0.01, True), (0.1, False)])
def test_slow_decodes_from_the_start_are_idle_ones_only_if_no_row_is_quick(lucky_row_s, is_overloaded):
    headroom = Headroom(Rules())
    for _ in range(200):
        headroom.review(
            FleetUnits(layers=10, row_s=0.01), DecodeTimes(1.5, 1.0, lucky_row_s, 0.0), 60, 0, 0.2
        )
    assert headroom.is_overloaded == is_overloaded


def test_slow_decodes_do_not_wreck_a_gap_that_drafts_keep_short():
    headroom = Headroom(Rules())
    for _ in range(200):
        headroom.review(FleetUnits(layers=10, row_s=0.01), DecodeTimes(0.9, 3.0, 0.01, 0.0), 60, 0, 0.2)
    assert not headroom.is_overloaded


def test_chats_that_come_during_a_slow_spell_wait_and_are_not_refused():
    fleet = Fleet()
    for _ in range(40):
        ask(fleet, 1, max_tokens=900)
    fleet.run(3)
    fleet.rows_a_turn = 1
    fleet.run(3)
    late = ask(fleet, 1)
    assert late.waits_s and not late.failure
    fleet.rows_a_turn = float("inf")
    fleet.finish(late)


def test_a_batch_of_prompts_keeps_to_its_budget_and_replies_do_not_wait_for_it():
    fleet = Fleet()
    fleet.health["rows_per_s"] = 1e6
    reply = ask(fleet, 5, max_tokens=30)
    fleet.pass_time(0.2)
    fleet.run_until(lambda: reply.tokens and not fleet._out)
    for _ in range(40):
        ask(fleet, 90)
    batch = fleet._out[False] = fleet.engine.schedule(False, fleet.now)
    assert Rules().prefill_budget_s / 2 < batch.expected_s <= Rules().prefill_budget_s
    fleet.stalled = batch
    fleet.finish(reply)


def test_a_jam_a_backlog_and_their_end_are_logged():
    fleet, troubles, news = narrow_fleet(), Troubles(), []
    documents = [ask(fleet, LONG) for _ in range(5)]
    for _ in range(40):
        fleet.pass_time(1)
        news += troubles.review(fleet.engine.metrics(), fleet.now)
    assert sorted(line.split(":")[0] for line in news) == ["backlog", "jam"]
    run_out(fleet, documents)
    assert set(troubles.review(fleet.engine.metrics(), fleet.now + 60)) == {
        "the jam is over",
        "the backlog is over",
    }


def test_long_prompts_are_held_back_while_the_fleet_is_far_behind_and_short_ones_are_not():
    def first_rows(backlog_s, tokens):
        fleet = narrow_fleet()
        fleet.health["backlog_s"] = backlog_s
        earlier = ask(fleet, 1000)  # The window heeds a backlog once prompts wait for it.
        fleet.run(0.8)
        assert not earlier.done
        earlier.stop_on(fleet.engine, fleet.now)
        fleet.rows_a_turn = 0
        fleet.asked.clear()
        ask(fleet, tokens)
        fleet.run(0.3)
        return len(fleet.asked)

    assert first_rows(5.0, LONG) == 1 < first_rows(0.0, LONG)
    assert first_rows(5.0, 90) == first_rows(0.0, 90) == 3


def test_the_first_long_prompt_to_meet_a_backlog_is_held_back_after_two_reviews():
    def passes(backlog_s):
        fleet = narrow_fleet()
        fleet.health["backlog_s"], fleet.rows_a_turn = backlog_s, 0
        fleet.pass_time(0.2)
        ask(fleet, 1000)
        fleet.run(0.4)
        early = len(fleet.asked)
        fleet.run(2)
        return early, len(fleet.asked), fleet.metric("window_tokens")

    early, late, window_tokens = passes(5.0)
    assert early == late < passes(0.0)[0]
    assert window_tokens == pytest.approx(Rules().chunk_tokens)


def test_a_prompt_does_not_wait_out_another_accounts_much_longer_one():
    fleet = narrow_fleet()
    book = ask(fleet, 1000)
    fleet.run(0.3)
    page = ask(fleet, 150, account="bob")
    run_out(fleet, [page])
    assert fleet.metric("work_tokens_total") < 700
    fleet.finish(book, page)


def test_prompts_of_many_accounts_cannot_starve_a_longer_one():
    fleet = narrow_fleet()
    book, pages = ask(fleet, 1000), []
    while not book.done:
        if sum(not page.done for page in pages) < 3:
            pages.append(ask(fleet, 150, account=str(len(pages))))
        fleet.turn()
    assert len(pages) < 40


def test_a_chat_that_has_waited_at_a_lost_engine_keeps_its_place():
    fleet, documents = narrow_fleet(), []
    for _ in range(20):
        documents.append(ask(fleet, LONG))
        fleet.run(0.02)
    moved = Reply(range(LONG), 1)
    moved.waited_s = 0.31
    run_out(fleet, [fleet.start(moved)])
    assert documents[3].done and not documents[8].done


def test_a_front_hears_how_far_a_prompt_is_read():
    fleet = narrow_fleet()
    fleet.rows_a_turn = 1
    reply = ask(fleet, LONG)
    fleet.run_until(lambda: reply.read_tokens or reply.done)
    assert 0 < reply.read_tokens < LONG


@pytest.mark.parametrize("reached", ["read_tokens", "tokens", "done"])
def test_a_retry_is_not_told_that_its_own_earlier_work_was_cached(reached):
    """That work is paid for once, though the first attempt's front may never have charged it."""
    fleet = narrow_fleet()
    fleet.rows_a_turn = 1
    first = fleet.start(Reply(range(LONG), 6))
    fleet.run_until(lambda: getattr(first, reached))
    first.stop_on(fleet.engine, fleet.now)
    retry = fleet.start(Reply(first.prompt, first.max_tokens))
    run_out(fleet, [retry])
    other = fleet.start(Reply(first.prompt, first.max_tokens, seed=2))
    run_out(fleet, [other])
    assert (first.cached_tokens, retry.cached_tokens, other.cached_tokens) == (0, 0, LONG - 1)


@pytest.mark.parametrize(("crowd", "kind"), [(2, Kind.SHORT), (40, Kind.LONG)])
def test_in_a_crowd_only_the_shortest_prompts_pass_the_long_ones(crowd, kind):
    fleet = Fleet()
    for _ in range(9):
        ask(fleet, 1, max_tokens=500)
    fleet.run(8)
    for _ in range(crowd):
        ask(fleet, 2, max_tokens=500)
    fleet.run(0.5)
    ask(fleet, 100), ask(fleet, 300)
    kinds = {len(chat.request.prompt): chat.turn.kind for chat in fleet.engine._chats.interactive}
    assert (kinds[100], kinds[300]) == (Kind.SHORT, kind)
