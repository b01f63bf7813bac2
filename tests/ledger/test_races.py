"""Credited once: each race between writers, folders and readers, scripted."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from shoal.errors import BadInput
from shoal.ledger import folding, records
from shoal.ledger.balances import Balances, DayCredit, Owner, Volunteer
from shoal.ledger.folding import Folder
from shoal.ledger.writer import MAX_BATCH_BYTES, CreditWriter
from shoal.store.base import StoreAway
from tests.store.fakes import Delay, Hold, MemoryStore, away, direct

DAY_S = 86_400
PAST_WINDOW_S = DAY_S + 3600


def day(ago=0):
    return records.day_of(time.time() - ago * DAY_S)


@pytest.fixture(autouse=True)
def _noon(monkeypatch):
    """No day ends during a test."""
    real, ahead_s = time.time, DAY_S / 2 - time.time() % DAY_S
    monkeypatch.setattr(time, "time", lambda: real() + ahead_s)


@pytest.fixture
def store():
    return MemoryStore()


@pytest.fixture
async def folder(store):
    folder = Folder(store.client())
    await folder.fold(0, day())
    return folder


async def new_writer(store):
    writer = CreditWriter(store)
    await writer.commit()
    return writer


def work(writer, pieces, device="d"):
    call = (device, *writer.issue(device, pieces), pieces)
    writer.credit(*call)
    return call


def let_days_pass(monkeypatch, days):
    before = time.time
    monkeypatch.setattr(time, "time", lambda: before() + days * DAY_S)


async def total(store):
    return (await Balances(store.client()).of("d")).total


async def test_a_claim_counts_once_before_and_after_folding(store, folder):
    writer, standby = await new_writer(store), await new_writer(store)
    done, hole = work(writer, 3), ("d", *writer.issue("d", 4), 4)
    work(writer, 5)
    await writer.commit()
    for expected, claim in (8, done), (12, hole), (12, hole), (12, done):
        standby.credit(*claim)
        assert (await standby.commit())(claim[1])
        assert await total(store) == expected
        await folder.fold(0, day())
        assert await total(store) == expected


async def test_a_failed_commit_loses_nothing(store):
    writer = await new_writer(store)
    work(writer, 1)
    await writer.commit()
    work(writer, 2)
    store.network = away
    with pytest.raises(StoreAway):
        await writer.commit()
    store.network = direct
    await writer.commit()
    assert await total(store) == 3


@pytest.mark.parametrize("open_batch", [False, True])
@pytest.mark.parametrize("after_s", [0, PAST_WINDOW_S])
async def test_a_commit_that_lands_late_does_no_harm(store, folder, open_batch, after_s):
    writer = await new_writer(store)
    work(writer, 1)
    if open_batch:
        await writer.commit()
    work(writer, 2)
    writer.refuse("d", 7)
    delay = store.network = Delay()
    with pytest.raises(StoreAway):
        await writer.commit()
    store.network = direct
    await writer.commit()
    await folder.fold(after_s, day())
    delay.land()
    for _ in range(2):
        assert (await Balances(store).of("d")).days == [DayCredit(day(), 3, 7)]
        await folder.fold(after_s, day())


@pytest.mark.parametrize("call", ["put", "cas"])
async def test_a_claim_that_the_horizon_overtakes_is_not_acknowledged(store, folder, call):
    issuer, claimer = await new_writer(store), await new_writer(store)
    claim = ("d", *issuer.issue("d", 4), 4)
    if call == "cas":
        work(claimer, 1, "another")
        await claimer.commit()
    claimer.credit(*claim)
    hold = store.network = Hold(call, records.BATCHES)
    commit = asyncio.create_task(claimer.commit())
    await hold.reached.wait()
    await folder.fold(PAST_WINDOW_S, day())
    hold.released.set()
    assert not (await commit)(claim[1])
    assert await total(store) == 0


async def test_a_commit_between_the_folders_scan_and_its_seal_is_counted(store, folder):
    writer = await new_writer(store)
    work(writer, 1)
    await writer.commit()
    hold = Hold("cas", records.BATCHES)
    folding = asyncio.create_task(Folder(store.client(hold)).fold(0, day()))
    await hold.reached.wait()
    work(writer, 2)
    await writer.commit()
    hold.released.set()
    await folding
    assert await store.scan(records.BATCHES) == []
    assert await total(store) == 3


@pytest.mark.parametrize(
    "step",
    [("cas", records.HEAD), ("put", records.RUNS), ("put", records.SHARDS), ("delete", records.BATCHES)],
)
async def test_a_folder_that_freezes_at_any_step_and_wakes_later_changes_nothing(store, folder, step):
    writer = await new_writer(store)
    work(writer, 1)
    await writer.commit()
    hold = Hold(*step)
    frozen = asyncio.create_task(Folder(store.client(hold)).fold(0, day()))
    await hold.reached.wait()
    assert await total(store) == 1
    work(writer, 2)
    await writer.commit()
    await folder.fold(0, day())
    hold.released.set()
    await frozen
    assert await total(store) == 3


@pytest.mark.parametrize("step", [("scan", records.SHARDS), ("scan", records.BATCHES), ("get", records.RUNS)])
async def test_a_fold_in_the_middle_of_a_read_changes_nothing(store, folder, step):
    writer = await new_writer(store)
    work(writer, 5)
    await writer.commit()
    hold = Hold(*step)
    reading = asyncio.create_task(Balances(store.client(hold)).page())
    await hold.reached.wait()
    await folder.fold(0, day())
    hold.released.set()
    assert await reading == {"d": 5}


async def test_a_reader_does_not_share_a_read_that_began_before_its_call(store, folder):
    writer, hold = await new_writer(store), Hold("get", records.RUNS)
    work(writer, 1)
    await writer.commit()
    balances = Balances(store.client(hold))
    early = asyncio.create_task(balances.page())
    await hold.reached.wait()
    work(writer, 2)
    await writer.commit()
    late = asyncio.create_task(balances.page())
    await asyncio.sleep(0)
    hold.released.set()
    assert (await early, await late) == ({"d": 1}, {"d": 3})


async def test_after_a_day_only_totals_remain_and_claims_are_refused(store, folder, monkeypatch):
    writer = await new_writer(store)
    call = work(writer, 2)
    await writer.commit()
    await folder.fold(DAY_S, day())
    let_days_pass(monkeypatch, 1)
    writer.credit(*call)
    assert (await writer.commit())(call[1])
    await folder.fold(PAST_WINDOW_S, day())
    assert {key.split("/")[1] for key in store.records} == {"clock", "head", "shards", "twins"}
    writer.credit(*call)
    assert not (await writer.commit())(call[1])
    fresh = work(writer, 3)
    assert (await writer.commit())(fresh[1])
    for _ in range(2):
        assert (await Balances(store).of("d")).days == [DayCredit(day(1), 2, 0), DayCredit(day(), 3, 0)]
        await folder.fold(PAST_WINDOW_S, day())


@pytest.mark.parametrize("skew_days", [-400, 400])
async def test_a_leader_with_a_wrong_clock_costs_nobody_credit(store, folder, skew_days):
    writer = await new_writer(store)
    first = work(writer, 2)
    await writer.commit()
    await Folder(store).fold(skew_days * DAY_S, day(skew_days))
    writer.credit(*first)
    second = work(writer, 3)
    above_horizon = await writer.commit()
    assert above_horizon(first[1]) and above_horizon(second[1])
    await folder.fold(60, day())
    assert await total(store) == 5


async def test_work_from_before_the_first_word_from_the_store_is_credited(store, folder):
    await folder.fold(10 * DAY_S, day())
    writer = CreditWriter(store)
    call = work(writer, 2)
    assert (await writer.commit())(call[1])
    assert writer.issue("d", 1)[0] != call[1]
    assert await total(store) == 2


@pytest.mark.parametrize("issuer_commits", [True, False])
async def test_such_work_may_be_claimed_for_a_day_from_its_first_commit_and_counts_once(
    store, folder, issuer_commits
):
    issuer = CreditWriter(store)
    done, hole, late = work(issuer, 1), *(("d", *issuer.issue("d", size), size) for size in (2, 4))
    await folder.fold(10 * DAY_S, day())
    if issuer_commits:
        await issuer.commit()
    for now_s, claims, accepted, expected in (
        (10 * DAY_S, [done], True, 1),
        (11 * DAY_S, [done, hole], True, 3),
        (10 * DAY_S + PAST_WINDOW_S, [done, hole, late], False, 3),
    ):
        await folder.fold(now_s, day())
        claimer = await new_writer(store)
        for claim in claims:
            claimer.credit(*claim)
        assert (await claimer.commit())(done[1]) == accepted
        assert await total(store) == expected
        await folder.fold(now_s, day())
        assert await total(store) == expected
    assert await store.scan(records.RUNS) == []


async def test_a_stored_run_without_a_date_gets_one_from_the_folder(store, folder):
    run = records.new_run(records.UNDATED)
    await store.put_if_absent(records.run_key(run), records.encode({"d": [0, 1]}))
    for now_s, kept in (DAY_S, 1), (2 * DAY_S, 1), (DAY_S + PAST_WINDOW_S, 0):
        await folder.fold(now_s, day())
        assert len(await store.scan(records.RUNS)) == kept


async def test_a_backlog_of_holes_is_committed_in_parts(store, folder):
    writer = await new_writer(store)
    writer.describe("d", "name", "")
    for _ in range(200_000):
        work(writer, 1)
        writer.issue("d", 1)
    await writer.commit()
    sizes = [len(record.value) for _, record in await store.scan(records.BATCHES)]
    assert len(sizes) > 2 and max(sizes) <= MAX_BATCH_BYTES
    await folder.fold(0, day())
    assert await Balances(store).top(1) == [Volunteer("d", 200_000, "name", "")]


async def test_one_round_folds_a_backlog_of_any_length(store, folder, monkeypatch):
    monkeypatch.setattr(folding, "MAX_FOLD_BYTES", 1)
    for _ in range(2 * folding.MAX_CONFLICTS):
        writer = await new_writer(store)
        work(writer, 1)
        await writer.commit()
    await folder.fold(0, day())
    assert await store.scan(records.BATCHES) == []


async def test_pages_and_rankings_join_folded_and_recent_credit(store, folder):
    writer = await new_writer(store)
    for device, owner in ("a", "Ann"), ("b", ""), ("c", "Ann"), ("idle", "Ann"):
        writer.describe(device, f"<{device}>", owner)
    work(writer, 1, "a")
    work(writer, 5, "b")
    await writer.commit()
    await folder.fold(0, day())
    work(writer, 2, "a")
    work(writer, 4, "c")
    await writer.commit()
    balances = Balances(store)
    assert await balances.page("", 2) == {"a": 3, "b": 5}
    assert await balances.page("b", 2) == {"c": 4}
    assert await balances.top(2) == [Volunteer("b", 5, "<b>", ""), Volunteer("c", 4, "<c>", "Ann")]
    assert await balances.owners(5) == [Owner("Ann", 7, 2)]
    assert (await balances.of("idle")).name == ""


async def test_readers_that_wait_out_a_rest_share_one_read_and_see_what_came_before(store, monkeypatch):
    balances, writer = Balances(store.client(), cpu_share=0.1), CreditWriter(store.client())
    assert await balances.page() == {}
    writer.credit("a", *writer.issue("a", 3), 3)
    await writer.commit()
    reads, read = [], balances._read
    monkeypatch.setattr(balances, "_read", lambda: reads.append(None) or read())
    assert await asyncio.gather(*(balances.page() for _ in range(20))) == [{"a": 3}] * 20
    assert len(reads) == 1


async def test_a_crowd_of_readers_shares_a_few_turns_and_does_not_hold_up_another_kind(store, folder):
    writer, balances = await new_writer(store), Balances(store.client())
    devices = {f"{index:03}": index + 1 for index in range(200)}
    for _ in range(2):
        await folder.fold(0, day())
        for device, pieces in devices.items():
            work(writer, pieces, device)
        await writer.commit()
    turns, turn = [], balances._turn
    balances._turn = lambda: turns.append(None) or turn()
    crowd = [asyncio.create_task(balances.of(device)) for device in devices]
    await asyncio.sleep(0)
    assert await balances.page("197", 5) == {"198": 398, "199": 400}
    assert sum(reader.done() for reader in crowd) < len(crowd) / 2
    for credit, (device, pieces) in zip(await asyncio.gather(*crowd), devices.items(), strict=True):
        assert (credit.device, credit.days) == (device, [DayCredit(day(), 2 * pieces, 0)])
    assert len(turns) <= 5


async def test_a_reader_that_leaves_does_not_take_the_read_of_the_others_with_it(store, folder):
    hold = Hold("scan", records.BATCHES)
    balances = Balances(store.client(hold))
    leaving, staying = (asyncio.create_task(balances.page()) for _ in range(2))
    await hold.reached.wait()
    leaving.cancel()
    await asyncio.wait([leaving])
    hold.released.set()
    assert await staying == {}
    assert balances._reads_begun == 1


@pytest.mark.parametrize("days", [1, 4])
async def test_credit_stays_on_the_day_of_its_commit_however_late_it_is_read_or_folded(
    store, folder, monkeypatch, days
):
    writer, standby = await new_writer(store), await new_writer(store)
    early = work(writer, 2)
    writer.refuse("d", 7)
    await writer.commit()
    let_days_pass(monkeypatch, days)
    work(writer, 3)
    standby.credit(*early)
    await writer.commit()
    await standby.commit()
    for _ in range(2):
        assert (await Balances(store).of("d")).days == [DayCredit(day(days), 2, 7), DayCredit(day(), 3, 0)]
        assert await total(store) == 5
        await folder.fold(0, day())


async def test_a_batch_without_a_day_counts_today(store, folder):
    batch = records.encode([{records.new_run(0): {"d": [0, 4]}}, {}])
    await store.put_if_absent(records.batch_prefix(0) + "old", batch)
    for _ in range(2):
        assert (await Balances(store).of("d")).days == [DayCredit(day(), 4, 0)]
        await folder.fold(0, day())


async def named_crowd(store, first, count):
    writer = await new_writer(store)
    for number in range(first, first + count):
        writer.describe(f"d{number}", None, f"owner {number:050}")
        work(writer, number, f"d{number}")
    await writer.commit()


async def test_a_full_shard_keeps_all_credit_and_the_names_of_those_that_earned_most(
    store, folder, monkeypatch
):
    monkeypatch.setattr(records, "SHARD_COUNT", 1)
    monkeypatch.setattr("shoal.store.base.MAX_VALUE_BYTES", 12_000)
    monkeypatch.setattr(folding, "MAX_VALUE_BYTES", 12_000)
    for first in 1, 101, 201:
        await named_crowd(store, first, 100)
        await folder.fold(0, day())
    assert await Balances(store).page() == {f"d{number}": number for number in range(1, 301)}
    assert (await Balances(store).top(1))[0].owner == f"owner {300:050}"


async def test_a_fold_that_the_store_refuses_does_not_end_the_leader(store, monkeypatch):
    fold = AsyncMock(side_effect=[BadInput("too large"), asyncio.CancelledError])
    monkeypatch.setattr(Folder, "fold", fold)
    monkeypatch.setattr(folding, "ROUND_S", 0)
    with pytest.raises(asyncio.CancelledError):
        await folding.fold_forever(store)


async def test_a_ranking_of_many_devices_lets_other_tasks_run(store, folder):
    await named_crowd(store, 1, 5000)
    await folder.fold(0, day())
    looked_at = [0]

    def shown(device, label):
        looked_at[-1] += 1
        return label

    ranking = asyncio.create_task(Balances(store, shown=shown).owners(2))
    while not ranking.done():
        looked_at.append(0)
        await asyncio.sleep(0)
    assert [owner.total for owner in ranking.result()] == [5000, 4999]
    assert max(looked_at) < 2500
