"""No drafter can change a reply, and one that is wrong, slow or dead costs only speed."""

import gc
import random
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.engine.drafter import Guess
from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.rules import FULL_QUEUE_ROWS, Rules
from shoal.model.experts.work import read_rows
from shoal.wire.row_messages import Priority
from tests.engine.drafters import Oracle, true_tokens
from tests.engine.fleet import TURN_S, Fleet, Pair
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import HIDDEN, LAYERS, TEMPERATURE, TOP_P, Reply, toy

KINDS = {
    "perfect": {},
    "fair": {"acceptance": 0.7},
    "random": {"acceptance": 0.0},
    "slow": {"acceptance": 0.8, "late": True},
    "dying": {"acceptance": 0.8, "dies": 0.1, "late": True},
}


def drafted_fleet(seed=0, late=False, acceptance=1.0, chance=0.95, dies=0.0, **options):
    oracle = Oracle(acceptance, chance, dies=dies, seed=seed)
    fleet = Fleet(seed, drafter=oracle, **options)
    oracle.defer, fleet.oracle = late and fleet.deferred.append, oracle
    return fleet


def passes(fleet):
    return sum(rows.priority == Priority.REPLY for rows in fleet.asked) / LAYERS


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(4))
def test_any_drafter_with_lies_failovers_and_short_memory_gives_the_references_bits(kind, seed):
    options = KINDS[kind] | {"lies": 0.1 * (seed % 2), "kv_bytes": pages_bytes(8), "promised_tokens": 16}
    options["split_trunk_share"] = [0.0, 1.0][seed // 2]
    pair = Pair(drafted_fleet(seed, **options), drafted_fleet(seed + 1, **options))
    fleet, rng, replies = pair.fleet, pair.fleet.rng, [Reply()]
    for number in range(8):
        earlier = rng.choice(replies)
        prompt = (earlier.prompt + earlier.tokens)[:150] + rng.choices(range(200), k=rng.randint(1, 30))
        replies.append(pair.start(Reply(prompt, rng.randint(1, 70), number)))
        for _ in range(rng.randrange(100)):
            fleet.turn()
            pair.deliver()
    moved = [reply for reply in replies[1::2] if not reply.done]
    for reply in moved:
        reply.stop_on(fleet.engine, fleet.now)
        pair.successor.start(reply)
    pair.successor.run_until(lambda: all(reply.done for reply in moved))
    fleet.finish(*replies[1:])
    assert fleet.metric("drafts_total") and bool(fleet.metric("drafts_kept_total")) == (kind != "random")
    assert fleet.oracle.open_chats == fleet.metric("kv_promised_bytes") == 0


def test_a_perfect_chain_is_one_bundle_of_seven_tokens():
    fleet = drafted_fleet(chance=1.0, split_trunk_share=0.0)
    fleet.finish(fleet.start(Reply(max_tokens=71)))
    assert passes(fleet) == 10


@pytest.mark.parametrize(
    ("chats", "health", "is_split"),
    [
        (1, {}, True),
        (12, {}, True),
        (12, {"busy": 1.0, "queue_s": 0.001}, False),
        (1, {"reply_s": 0.001}, False),
    ],
)
def test_a_chain_is_split_only_where_bundles_are_cheap(chats, health, is_split):
    fleet = drafted_fleet()
    fleet.health |= health
    replies = [fleet.start(Reply([5], 200, seed)) for seed in range(chats)]
    fleet.run(0.5)
    fleet.asked.clear()
    fleet.run(0.5)
    assert ({len(read_rows(rows.rows, HIDDEN)) for rows in fleet.asked} == {1}) == is_split
    fleet.finish(*replies)


def test_drafts_that_come_late_still_save_time():
    def time_of(fleet):
        fleet.finish(fleet.start(Reply(max_tokens=200)))
        return fleet.now

    assert time_of(drafted_fleet(late=True)) < time_of(Fleet()) / 2


@pytest.mark.parametrize("end", range(8, 16))
def test_a_stop_token_inside_a_chain_ends_the_reply_there(end):
    fleet, reply = drafted_fleet(end, late=end % 2), Reply(max_tokens=40)
    truth = true_tokens(toy().version, (5, 6, 7), 1, TEMPERATURE, TOP_P, 40)[3:]
    fleet.engine._chats.versions[toy().version].vocabulary.end_tokens = lambda options: [truth[end]]
    fleet.start(reply)
    fleet.run_until(lambda: not fleet.metric("chats"))
    assert reply.tokens == truth[: truth.index(truth[end]) + 1]
    reply.assert_exact_so_far()


@pytest.mark.parametrize("tokens", range(2, 9))
def test_a_reply_that_its_front_stops_inside_a_chain_has_the_digest_of_that_token(tokens):
    fleet = drafted_fleet(tokens, lies=0.1)
    reply = fleet.start(Reply(max_tokens=40))
    hear = reply.send
    reply.send = lambda message: len(reply.tokens) < tokens and hear(message)
    fleet.run_until(lambda: len(reply.tokens) == tokens)
    reply.stop_on(fleet.engine, fleet.now)
    reply.assert_exact_so_far()
    fleet.finish(fleet.start(Reply([*reply.prompt, *reply.tokens, 1, 2, 3])))


@pytest.mark.parametrize("guess", [(-1, 0.9), (10**9, 0.9), (5, float("nan")), (5, 7.0)])
def test_nonsense_from_a_drafter_is_not_sent(guess):
    class Nonsense(Oracle):
        def open(self, request):
            guesser = super().open(request)
            guesser.guess = lambda tokens, most, bar, offer: offer([Guess(*guess)] * 50)
            return guesser

    fleet = Fleet(drafter=Nonsense())
    fleet.finish(fleet.start(Reply()))
    assert fleet.metric("drafts_total") == 0


def test_chains_shorten_as_the_fleet_fills_down_to_none():
    drafts = []
    for fullness in 0.0, 0.7, 0.85, 0.99:
        fleet = drafted_fleet(acceptance=0.7, chance=0.7, split_trunk_share=0.0)
        fleet.health["fullness"] = fullness
        fleet.run(10)
        fleet.finish(fleet.start(Reply(max_tokens=200)))
        drafts.append(fleet.metric("drafts_total") / passes(fleet))
    assert drafts == sorted(drafts, reverse=True)
    assert drafts[0] > 4 and 0 < drafts[2] < 2 and drafts[3] == 0


@pytest.mark.parametrize("gauge", ["fullness", "queue_s"])
@pytest.mark.parametrize(("level", "drafts"), [(0.8, 2), (0.9, 1), (0.94, 0.5)])
def test_a_loaded_fleet_gets_two_drafts_a_pass_and_then_fewer_by_degrees(gauge, level, drafts):
    fleet = drafted_fleet(acceptance=0.7, chance=0.7, split_trunk_share=0.0)
    queue_s = level**2 * FULL_QUEUE_ROWS[1] * fleet.health["reply_s"]
    fleet.health |= {"busy": 1.0, gauge: level if gauge == "fullness" else queue_s}
    fleet.run(10)
    fleet.finish(fleet.start(Reply(max_tokens=200)))
    assert fleet.metric("drafts_total") / passes(fleet) == pytest.approx(drafts, abs=0.05)


def test_drafts_cost_nothing_where_rows_are_scarce_and_no_gauge_says_so():
    def tokens_of(fleet):
        fleet.finish(fleet.start(Reply(max_tokens=50)))
        fleet.rows_a_turn = 1
        replies = [fleet.start(Reply([5], 300, seed)) for seed in range(60)]
        fleet.run(10)
        before = sum(len(reply.tokens) for reply in replies)
        fleet.run(40)
        return sum(len(reply.tokens) for reply in replies) - before

    assert tokens_of(drafted_fleet(acceptance=0.7, chance=0.7)) > 0.97 * tokens_of(Fleet())


def test_a_network_that_is_slow_only_under_load_does_not_shut_drafts_out():
    def tokens_of(fleet):
        fleet.finish(fleet.start(Reply(max_tokens=50)))
        replies = [fleet.start(Reply([5], 400, seed)) for seed in range(12)]
        of_idle = []
        for _ in range(600):
            fleet.now += 1.5 * TURN_S
            fleet.turn()
            of_idle.append(fleet.engine._chats.admission.headroom.of_idle)
        assert sum(each > 2 for each in of_idle) > 0.75 * len(of_idle)
        return sum(len(reply.tokens) for reply in replies)

    assert tokens_of(drafted_fleet(acceptance=0.8, chance=0.8)) > 1.5 * tokens_of(Fleet())


@pytest.mark.parametrize(("chats", "next_door", "is_drafted"), [(1, 1, True), (4, 1, False), (4, 0, True)])
def test_where_a_pass_is_mostly_computing_next_door_only_a_chat_or_two_get_drafts(
    chats, next_door, is_drafted
):
    fleet = drafted_fleet()
    fleet.health |= {"reply_s": 1e-4, "next_door_share": next_door}
    fleet.finish(fleet.start(Reply(max_tokens=200)))
    before = fleet.metric("drafts_total")
    replies = [fleet.start(Reply([seed] * 9, 100)) for seed in range(chats)]
    fleet.run_until(lambda: any(len(reply.tokens) > 50 for reply in replies))
    assert (fleet.metric("drafts_total") > before) == is_drafted


@pytest.mark.parametrize("scarce", ["fullness", "queue_s", "backlog_s", "the engine"])
def test_a_drafter_hears_of_no_chat_while_something_is_scarce(scarce):
    fleet = drafted_fleet()
    if scarce == "the engine":
        fleet.busy = 1.0
    else:
        fleet.health[scarce] = 1.0
    fleet.run(10)
    reply = fleet.start(Reply(max_tokens=200))
    fleet.run_until(lambda: len(reply.tokens) > 20)
    assert fleet.oracle.open_chats == 0
    fleet.busy = fleet.health["fullness"] = fleet.health["queue_s"] = fleet.health["backlog_s"] = 0.0
    fleet.finish(reply)
    assert fleet.metric("drafts_kept_total")


def test_a_drafter_that_boasts_is_soon_not_believed():
    fleet = drafted_fleet(acceptance=0.0, split_trunk_share=0.0)
    fleet.finish(fleet.start(Reply(max_tokens=300)))
    assert fleet.metric("drafts_total") < passes(fleet)


def test_bursts_reach_the_reader_as_a_steady_stream():
    def gaps_of(**rules):
        fleet = drafted_fleet(acceptance=0.8, chance=0.8, split_trunk_share=0.0, **rules)
        fleet.finish(fleet.start(Reply(max_tokens=300)))
        return np.diff(fleet.finish(fleet.start(Reply(max_tokens=300, seed=2))).heard_at)

    paced, eager = gaps_of(), gaps_of(paced=False)
    assert np.quantile(paced, 0.99) < 0.5 * np.quantile(eager, 0.99)
    assert np.median(eager) == 0 < np.quantile(paced, 0.05)


@pytest.mark.parametrize(("slowing", "least", "most"), [(0.0, 0.0, 0.1), (0.6, 0.4, 0.7)])
def test_the_bar_rises_to_what_a_draft_costs_its_own_pass(slowing, least, most):
    drafting, rng = Drafting(Rules(), None, ()), random.Random(0)
    for _ in range(200):
        drafts = rng.choice([0, 0, 0, 1, 3])
        drafting.add_decode(
            SimpleNamespace(drafts=SimpleNamespace(count=drafts)), 1 + slowing * drafts + rng.gauss(0, 0.2)
        )
    drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, 0.0))
    assert least < drafting.bar < most


def test_chats_leave_nothing_for_the_garbage_collector():
    """An engine collects rarely, since a collection holds up every chat."""
    pair = Pair(drafted_fleet(late=True, acceptance=0.7, lies=0.1))
    replies = [pair.start(Reply(range(100 + seed), 30, seed)) for seed in range(10)]
    gc.collect()
    gc.disable()
    try:
        pair.fleet.run(0.3)
        replies.pop().stop_on(pair.fleet.engine, pair.fleet.now)
        pair.fleet.run_until(lambda: all(reply.done for reply in replies))
        pair.copy()
        assert gc.collect() == 0
    finally:
        gc.enable()


def test_chains_are_not_split_and_joined_in_turn_by_the_load_of_their_own_bundles():
    def shares(load, load_when_split):
        for _ in range(16):
            bundles_load = load + drafting.split_share * (load_when_split - load)
            drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, bundles_load))
            yield drafting.split_share

    drafting = Drafting(Rules(), None, [])
    assert list(shares(0.425, 0.675))[-4:] == pytest.approx([0.25] * 4, abs=0.01)
    assert list(shares(0.1, 0.3))[-4:] == pytest.approx([1] * 4, abs=0.01)
    assert list(shares(0.55, 0.75))[-4:] == pytest.approx([0] * 4, abs=0.02)


@pytest.mark.parametrize(("chats", "load", "drafts"), [(100, 0.1, 6), (100, 0.5, 2), (2, 0.5, 6)])
def test_many_chats_on_a_half_full_fleet_get_short_chains_though_no_queue_shows(chats, load, drafts):
    drafting = Drafting(Rules(), None, range(chats))
    drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, 0.0, load))
    assert sum(0.7**length >= drafting.bar for length in range(1, 7)) == drafts


def test_the_share_of_split_chains_settles_where_splitting_adds_much_load():
    drafting, shares = Drafting(Rules(), None, []), []
    for _ in range(32):
        drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, 0.38 * (1 + 0.7 * drafting.split_share)))
        shares.append(drafting.split_share)
    assert max(shares[-4:]) - min(shares[-4:]) < 0.05
