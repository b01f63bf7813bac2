import pytest

from shoal.engine.rules import Rules
from shoal.wire.row_messages import Rows
from tests.engine.fleet import Fleet
from tests.promises.toys import LAYERS, Reply, toy


@pytest.mark.parametrize("length", [1, 2, 4, 5, 31, 32, 33, 63, 64, 65, 129, 300, 700])
def test_any_prompt_length_gives_the_references_bits(length):
    fleet = Fleet(seed=length)
    fleet.finish(fleet.start(Reply(fleet.rng.choices(range(200), k=length))))


def test_a_reply_outgrows_its_first_memory():
    fleet = Fleet(lies=0.02, promised_tokens=64)
    fleet.finish(fleet.start(Reply(max_tokens=300)))


@pytest.mark.parametrize("seed", range(12))
def test_any_batch_order_prefix_and_lie_gives_the_references_bits(seed):
    fleet, replies = Fleet(seed, lies=0.15 * (seed % 3), lie=[1, 2**54][seed % 2]), [Reply()]
    rng = fleet.rng
    for number in range(15):
        earlier = rng.choice(replies)
        shared = (earlier.prompt + earlier.tokens)[: rng.randrange(200)]
        prompt = shared + rng.choices(range(200), k=rng.randint(not shared, 90))
        replies.append(
            fleet.start(
                Reply(prompt, rng.randint(1, 25), number, model=toy(1) if rng.random() < 0.2 else toy())
            )
        )
        for _ in range(rng.randrange(60)):
            fleet.turn()
    fleet.finish(*replies[1:])
    assert any(reply.cached_tokens for reply in replies)
    assert bool(fleet.metric("rollbacks_total")) == bool(seed % 3)
    assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0


def test_a_next_turn_computes_only_what_is_new():
    fleet = Fleet()
    first = fleet.finish(fleet.start(Reply(range(40))))
    fleet.rows_asked = 0
    second = fleet.finish(fleet.start(Reply([*first.prompt, *first.tokens, 1, 2], max_tokens=1)))
    assert second.cached_tokens == 45
    assert fleet.rows_asked <= 3 * LAYERS


def test_prefixes_never_cross_accounts_or_versions():
    fleet = Fleet()
    fleet.finish(fleet.start(Reply(range(40))))
    assert fleet.finish(fleet.start(Reply(range(40), account="bob"))).cached_tokens == 0
    assert fleet.finish(fleet.start(Reply(range(40), model=toy(1)))).cached_tokens == 0
    assert fleet.finish(fleet.start(Reply(range(40), seed=2))).cached_tokens == 39


def test_a_retry_joins_the_running_attempt_and_outlives_it():
    fleet = Fleet()
    first = fleet.start(Reply(max_tokens=20))
    fleet.run_until(lambda: len(first.tokens) >= 5)
    retry = fleet.start(Reply(max_tokens=20))
    assert (retry.tokens, fleet.metric("chats")) == (first.tokens, 1)
    first.stop_on(fleet.engine, fleet.now)
    fleet.finish(retry)
    assert not first.done


def test_a_retry_of_a_finished_reply_costs_the_fleet_nothing():
    fleet = Fleet()
    fleet.finish(fleet.start(Reply()))
    fleet.start(Reply()).assert_exact()
    assert not fleet.metric("chats")


@pytest.mark.parametrize("tokens", [1, 7, 18])
def test_a_reply_goes_on_at_an_engine_that_never_saw_it(tokens):
    fleet, successor = Fleet(), Fleet()
    reply = fleet.start(Reply(max_tokens=20))
    fleet.run_until(lambda: len(reply.tokens) >= tokens)
    successor.start(reply)
    latecomer = successor.start(Reply(max_tokens=20))
    latecomer.assert_exact_so_far()
    successor.finish(reply, latecomer)


def test_a_chat_stops_when_its_last_listener_does():
    fleet = Fleet()
    reply = fleet.start(Reply(max_tokens=500))
    fleet.run_until(lambda: reply.tokens)
    reply.stop_on(fleet.engine, fleet.now)
    fleet.run_until(lambda: not fleet.owed)
    fleet.turn()
    assert (fleet.owed, fleet.metric("chats"), fleet.metric("kv_promised_bytes")) == ({}, 0, 0)


def test_a_chat_outlasts_its_fronts_link_only_briefly():
    fleet, unheard_s = Fleet(), Rules().unheard_s
    gone, back = fleet.start(Reply()), fleet.start(Reply(seed=2))
    for reply in gone, back:
        fleet.engine.on_close(reply, fleet.now)
    fleet.pass_time(unheard_s / 2)
    assert fleet.metric("chats") == 2
    fleet.start(back)
    fleet.pass_time(2 * unheard_s)
    assert fleet.metric("chats") == 1
    fleet.finish(back)


def test_a_retired_version_fails_its_chats_and_no_others():
    fleet = Fleet()
    old, new = fleet.start(Reply(max_tokens=50)), fleet.start(Reply(model=toy(1)))
    fleet.turn()
    fleet.follow({toy(1).version})
    assert old.failure == fleet.start(Reply()).failure == "version"
    fleet.finish(new)


def test_a_pass_that_is_never_answered_holds_up_only_its_own_chat():
    fleet = Fleet()
    fleet.health["reply_s"], fleet.busy = 0.0002, 0.3
    replies = [fleet.start(Reply([number + 1], 120, number)) for number in range(12)]
    fleet.run(2)
    fleet.run_until(lambda: any(isinstance(owed, Rows) for owed in fleet.owed.values()))
    del fleet.owed[next(bundle for bundle, owed in fleet.owed.items() if isinstance(owed, Rows))]
    fleet.run_until(lambda: sum(reply.done for reply in replies) == len(replies) - 1)
    assert fleet.now < 30
