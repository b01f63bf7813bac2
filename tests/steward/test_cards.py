"""What fleets learn of each other through the store, and what a store that went back keeps of each."""

import time
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.cluster.fleets import Figures, Fleet, does_chores, read_fleets
from shoal.cluster.publication import read_choice
from shoal.cluster.state import (
    MEMBERS_PREFIX,
    STATE_KEY,
    all_published_since,
    read_all_members,
    without_hosts,
)
from shoal.config.settings import Address, Settings
from shoal.config.tls import peer_security, stewards_token
from shoal.repair.kinds import UNKNOWN, kind_of
from shoal.steward.cards import AWAY_S, RENEW_EVERY_S, STALLED_S, Cards
from shoal.steward.planner import FIRST_STATE
from shoal.store import backup, election, identity
from shoal.store.fleets import FleetStore
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from tests.store.fakes import MemoryStore


async def run(seconds, **leaders):
    for _ in range(int(seconds)):
        for name, cards in leaders.items():
            await cards.read(1.0)
            assert await cards.write(Fleet(name), Figures)


async def test_the_chores_pass_to_the_next_fleet_while_the_first_is_away():
    store = MemoryStore()
    main, asia = (Cards(store, name, ()) for name in ("main", "asia"))

    def asia_does_them(cards):
        return does_chores("asia", [card.fleet for card in cards.all])

    await run(2 * AWAY_S, main=main, asia=asia)
    assert not asia_does_them(asia)
    await run(AWAY_S + 1, asia=asia)
    await run(1, asia=(successor := Cards(store, "asia", tuple(card.fleet for card in asia.all))))
    assert asia_does_them(asia) and asia_does_them(successor)
    await run(RENEW_EVERY_S + 1, main=main, asia=successor)
    assert not asia_does_them(successor)


async def test_a_fleet_is_stalled_from_when_it_has_long_lacked_a_slice_until_it_has_all():
    main, asia = (Cards(store, name, ()) for store in [MemoryStore()] for name in ("main", "asia"))

    def is_stalled(cards, uncovered, elapsed_s):
        return cards.is_stalled(lambda: uncovered, elapsed_s)

    await run(1, main=main)
    assert not is_stalled(main, ["slice"], STALLED_S)  # Alone, it has nobody to tell.
    await run(2, main=main, asia=asia)
    rounds = [(["slice"], STALLED_S - 1), ([], 1), (["slice"], STALLED_S - 1), (None, 60), (["slice"], 1)]
    assert [is_stalled(main, *each) for each in rounds] == [False, False, False, False, True]
    successor = Cards(main._store, "main", (Fleet("main", is_stalled=True),))
    await run(1, main=successor)
    assert [is_stalled(successor, each, 1) for each in (None, ["slice"], [])] == [True, True, False]


async def test_a_lone_fleet_writes_its_card_once():
    cards = Cards(store := MemoryStore(), "main", ())
    await run(1, main=cards)
    first = dict(store.records)
    await run(60, main=cards)
    assert first and store.records == first


async def test_a_deposed_leader_cannot_take_a_version_off_the_card():
    store = MemoryStore()
    old, new = Cards(store, "main", ()), Cards(store, "main", ())
    await run(1, main=old)
    await new.read(0)
    assert await new.write(latest := Fleet("main", epoch=2, versions=("new",)), Figures)
    for _ in range(2):
        assert not await old.write(Fleet("main", serial=1), Figures)
        await old.read(0)
    assert await read_fleets(store) == [latest]


async def with_two_fleets(store):
    for name in "main", "asia":
        state = replace(FIRST_STATE, members=[f"{name}-0"], addresses={"x": Address("x")}, fleet=name)
        records = {STATE_KEY: msgspec.msgpack.encode(state), election.KEY: election.VACANT}
        for key, value in (records | {MEMBERS_PREFIX + "x": b""}).items():
            await FleetStore(store, name).put_if_absent(key, value)
    return store


async def epochs(store, *names):
    records = [await FleetStore(store, name).get(election.KEY) for name in names]
    return [msgspec.json.decode(record.value)["epoch"] for record in records]


async def test_a_restore_fences_every_fleet_and_keeps_what_each_was_given_since(tmp_path):
    await (await with_two_fleets(SqliteStore(tmp_path / "backup"))).close()
    later = Fleet(
        "asia", serial=3, versions=("v2",), serving="v2", wanted="v2", addresses={"x": Address("x")}
    )
    saved = replace(FIRST_STATE, fleets=(later, replace(later, name="newest", members=("newest-0",))))
    since = partial(all_published_since, partial(backup.read, tmp_path / "backup"), saved)
    await backup.restore(store := MemoryStore(), tmp_path / "backup", None, without_hosts, since)
    assert min(await epochs(store, "main", "asia", "newest")) > time.time() - 3600
    assert [await read_choice(FleetStore(store, name)) for name in ("asia", "newest")] == [("v2", False)] * 2
    assert await read_fleets(store) == [each.without_hosts() for each in saved.fleets]
    assert await read_all_members(store) == {"main-0", "newest-0"}
    assert not [key for key in store.records if MEMBERS_PREFIX in key or kind_of(key) is UNKNOWN]


async def test_a_forced_start_fences_every_fleet():
    store = await with_two_fleets(MemoryStore())
    await store.put_if_absent(identity.KEY, identity.encode(identity.StoreIdentity("forced", owed=True)))
    await identity.settle(store)
    assert min(await epochs(store, "main", "asia")) > time.time() - 3600


def test_only_stewards_have_links_across_fleets_or_out_of_a_closed_one(tmp_path):
    write_private(tmp_path / "secret", "s" * 64)
    main = Settings(name="a", dir=tmp_path, secret_file=tmp_path / "secret")
    every = main, replace(main, fleet="asia"), replace(main, closed=True)
    assert len({peer_security(each).token for each in every}) == 3
    assert len(set(map(stewards_token, every))) == 1
