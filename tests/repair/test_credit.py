"""After the repair of any of the ledger's records, every claim comes again, and none counts twice."""

import contextlib
import itertools
import random
from collections import Counter

import pytest

from shoal.dispatch.devices.tickets import name_of
from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.repair.damage import Damage, Remains
from shoal.repair.plan import plan
from shoal.store import backup, identity
from shoal.store.base import Record
from tests.repair.rig import spoil_index
from tests.store.fakes import MemoryStore
from tests.store.test_identity import Killed, killed_after

DEVICES = [f"device {number}" for number in range(4)]
HOUR_S = 3600


class Ledger:
    def __init__(self):
        self.store, self.earned, self.calls = MemoryStore(), Counter(), []
        self.store.records[identity.KEY] = Record(
            identity.encode(identity.StoreIdentity("live", beats={"c": 5})), 1
        )
        self.folder, self.now_s = Folder(self.store), 0

    async def work(self, is_undated=False):
        writer = CreditWriter(self.store, lambda: self.now_s)
        if not is_undated:
            await writer.commit()
        for pieces, device in enumerate(DEVICES, 3):
            self.calls.append(call := (device, *writer.issue(device, pieces), pieces))
            writer.credit(*call)
            self.earned[device] += pieces
        await writer.commit()

    async def fold(self, after_s=0):
        self.now_s += after_s
        await self.folder.fold(self.now_s, "")


async def live(tmp_path, monkeypatch, hours):
    """The backup is from before the last two hours. The last work is not folded."""
    ledger, day_of = Ledger(), records.day_of
    monkeypatch.setattr(records, "day_of", lambda _: day_of(ledger.now_s))
    await ledger.fold()
    for hour in hours:
        await ledger.work(is_undated=hour % 2)
        await ledger.fold(hour * HOUR_S - ledger.now_s)
    await backup.back_up(ledger.store, tmp_path / "backup", records.PREFIX, records.HEAD, last=records.DAYS)
    for is_undated in False, True:
        await ledger.work(is_undated)
        await ledger.fold(HOUR_S)
    await ledger.work()
    return ledger


async def repaired(ledger, lone, keys, file, **more):
    """The totals straight after the repair, and once all work has been claimed again. And the report."""
    store = MemoryStore({key: each for key, each in ledger.store.records.items() if key not in keys})
    mending = await plan(store, Damage(dict.fromkeys(keys, Remains()), **more), lone.settings, file)
    for key, change in mending.changes.items():
        store.records.pop(key, None)
        if change is not None:
            store.records[key] = change if isinstance(change, Record) else Record(change, 1)
    at_once, writer = Counter(await Balances(store).page()), CreditWriter(store)
    for call in ledger.calls:
        writer.credit(*call)
    await writer.commit()
    await Folder(store).fold(0, "")
    return at_once, Counter(await Balances(store).page()), " ".join(mending.report)


def keys_of(ledger, prefix=records.PREFIX):
    return sorted(key for key in ledger.store.records if key.startswith(prefix))


@pytest.mark.parametrize("has_backup", [False, True])
async def test_any_one_record_costs_only_what_the_report_owns_up_to(lone, tmp_path, monkeypatch, has_backup):
    ledger = await live(tmp_path, monkeypatch, hours=[1, 20, 31, 40, 51, 60, 71, 76])
    kinds = {key.split("/")[1] for key in keys_of(ledger)}
    assert kinds == {"batches", "clock", "dates", "days", "head", "runs", "shards", "twins"}
    for key in keys_of(ledger):
        at_once, claimed, report = await repaired(ledger, lone, [key], has_backup and tmp_path / "backup")
        assert at_once == claimed == ledger.earned, key
    for key in keys_of(ledger, records.BATCHES):
        both = [key, records.twin_of(key)]
        at_once, claimed, report = await repaired(ledger, lone, both, has_backup and tmp_path / "backup")
        assert at_once < claimed == ledger.earned and "are lost" in report
    for key in records.HEAD, *keys_of(ledger, records.RUNS):
        both = [key, records.twin_of(key)]
        at_once, claimed, _ = await repaired(ledger, lone, both, has_backup and tmp_path / "backup")
        assert at_once == claimed == ledger.earned, key
    for key in keys_of(ledger, records.SHARDS):
        both = [key, records.twin_of(key)]
        at_once, claimed, report = await repaired(ledger, lone, both, has_backup and tmp_path / "backup")
        assert at_once <= claimed <= ledger.earned
        if has_backup:
            assert at_once == ledger.earned
        else:
            assert all(device in report for device in ledger.earned - claimed) and "may lack" in report


async def test_a_shard_is_whole_without_a_backup_while_no_run_is_forgotten(lone, tmp_path, monkeypatch):
    ledger = await live(tmp_path, monkeypatch, hours=[1, 2])
    at_once, claimed, report = await repaired(
        ledger, lone, keys_of(ledger, (records.SHARDS, records.TWINS)), None
    )
    assert at_once == claimed == ledger.earned and "They are whole" in report


async def test_no_two_or_more_records_make_work_count_twice(lone, tmp_path, monkeypatch):
    ledger, rng = await live(tmp_path, monkeypatch, hours=[1, 20, 31, 40, 51, 60]), random.Random(0)
    keys, both = keys_of(ledger), [records.HEAD, records.CLOCK]
    for count in range(120):
        lost = {*rng.sample(keys, rng.randint(1, len(keys))), *both[: count % 3]}
        file = count % 2 and tmp_path / "backup"
        assert (await repaired(ledger, lone, lost, file))[1] <= ledger.earned, lost


async def test_damage_in_the_midst_of_a_fold_makes_no_work_count_twice(lone, tmp_path, monkeypatch):
    ledger = await live(tmp_path, monkeypatch, hours=[1])
    before = dict(ledger.store.records)
    for count in itertools.count():
        ledger.store = MemoryStore(dict(before))
        with contextlib.suppress(Killed):
            await Folder(ledger.store.client(killed_after(count))).fold(ledger.now_s, "")
            break
        for key in keys_of(ledger):
            assert (await repaired(ledger, lone, [key], tmp_path / "backup"))[1] <= ledger.earned, (
                count,
                key,
            )
    assert count > 10


async def test_a_ledger_that_has_folded_nothing_keeps_its_batches_without_head_and_clock(lone):
    ledger = Ledger()
    await ledger.fold()
    await ledger.work()
    at_once, claimed, _ = await repaired(ledger, lone, [records.HEAD, records.CLOCK], None)
    assert at_once == claimed == ledger.earned


async def test_calls_that_were_only_asked_for_never_become_credit(lone, tmp_path, monkeypatch):
    ledger = await live(tmp_path, monkeypatch, hours=[1])
    device, run, _, _ = ledger.calls[0]
    unpaid, writer = run + records.UNPAID + name_of(b"a secret"), CreditWriter(ledger.store)
    writer.credit(device, unpaid, 100, 50)
    await writer.commit()
    await ledger.fold()
    assert (await repaired(ledger, lone, keys_of(ledger, (records.SHARDS, records.TWINS)), None))[
        1
    ] == ledger.earned
    both = (key := records.run_key(unpaid)), records.twin_of(key)
    del ledger.store.records[key], ledger.store.records[both[1]]
    mending = await plan(ledger.store, Damage(dict.fromkeys(both, Remains())), lone.settings, None)
    assert not mending.changes.get(key), "a thief of that secret could claim whatever it lists"


async def test_totals_that_are_lost_with_their_runs_are_owned_up_to(lone, tmp_path, monkeypatch):
    ledger = await live(tmp_path, monkeypatch, hours=[1])
    keys = keys_of(ledger, (records.SHARDS, records.TWINS, records.RUNS))
    at_once, _, report = await repaired(ledger, lone, keys, None)
    assert at_once.total() < ledger.earned.total() / 2 and "may lack any credit" in report


@pytest.mark.parametrize("has_unnamed", [False, True])
async def test_a_store_that_went_back_to_any_write_and_a_backup_of_any_other_count_nothing_twice(
    tmp_path, lone, has_unnamed
):
    async def note(call, key, effect):
        answer = effect()
        if ledger.store.records != states[-1]:
            states.append(dict(ledger.store.records))
        return answer

    ledger, rng = Ledger(), random.Random(0)
    states, ledger.folder = [dict(ledger.store.records)], Folder(ledger.store.client(note))
    for _ in range(3):
        await ledger.work()
        await ledger.fold(HOUR_S)
    for number in range(150):
        own, theirs = (MemoryStore(dict(rng.choice(states))) for _ in range(2))
        await backup.back_up(theirs, file := tmp_path / f"backup-{number}", records.PREFIX, records.HEAD)
        least = Counter(await Balances(MemoryStore(dict(own.records))).page())
        least |= Counter(await Balances(theirs).page())
        mending = await plan(own, Damage(lost_writes=1, has_unnamed=has_unnamed), lone.settings, file)
        for key, record in list(mending.writes()):
            own.records.pop(key, None)
            own.records |= {key: record} if record else {}
        assert Counter(await Balances(own).page()) == least
        writer = CreditWriter(own)
        for call in ledger.calls:
            writer.credit(*call)
        await writer.commit()
        await Folder(own).fold(0, "")
        assert Counter(await Balances(own).page()) == ledger.earned


def earn(site, ledger):
    async def work(store):
        ledger.store = store
        await ledger.work()
        await Folder(store).fold(0, "")

    site.use(work)
    assert totals(site) == ledger.earned


def totals(site):
    return Counter(site.use(lambda store: Balances(store).page()))


def twins_of(values):
    """Those of the shards."""
    return {key: value for key, value in values.items() if key.removeprefix(records.TWINS).isdecimal()}


def test_a_damaged_twin_stops_no_fold_and_never_comes_back_stale(site):
    earn(site, ledger := Ledger())
    site.back_up()
    shards = [key for key in site.values() if key.startswith(records.SHARDS)]
    site.damage(*map(records.twin_of, shards))
    earn(site, ledger)
    site.repair()
    values = site.values()
    assert shards and all(values[records.twin_of(key)] == values[key] for key in shards)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_repair_trusts_no_twin_that_a_fold_has_passed_over(site, has_backup):
    earn(site, ledger := Ledger())
    if has_backup:
        site.back_up()
    earlier = site.values()
    earn(site, ledger)
    site.put(twins_of(earlier))
    site.damage(*(key for key in earlier if key.startswith(records.SHARDS)))
    assert "They are whole" in site.repair() and totals(site) == ledger.earned


@pytest.mark.parametrize("is_shard_damaged", [False, True])
def test_nor_one_that_only_its_index_hid_from_that_fold(lone, is_shard_damaged):
    earn(lone, ledger := Ledger())
    twin, stale = max(twins_of(lone.values()).items())  # So the index stays in order.
    shard = records.SHARDS + twin.removeprefix(records.TWINS)
    spoil_index(lone.file, twin)
    earn(lone, ledger)
    assert stale in lone.file.read_bytes()
    lone.damage(*[shard] * is_shard_damaged)
    assert "second copy" not in lone.repair() and totals(lone) == ledger.earned
    assert lone.values()[twin] == lone.values()[shard] != stale


def test_a_repair_renews_a_stale_twin_although_nothing_else_is_damaged(site):
    earn(site, ledger := Ledger())
    earlier = site.values()
    earn(site, ledger)
    later = site.values()
    site.put(twins_of(earlier))
    assert "was behind its shard" in site.repair() and site.values() == later


async def test_a_twin_of_any_age_gives_a_lower_bound_and_no_loss_goes_unsaid(lone, tmp_path, monkeypatch):
    async def fold(self, after_s=0):
        await real_fold(self, after_s)
        ages.append({key: each for key, each in self.store.records.items() if key.startswith(records.TWINS)})

    ages, real_fold = [], Ledger.fold
    monkeypatch.setattr(Ledger, "fold", fold)
    ledger = await live(tmp_path, monkeypatch, hours=[1, 20, 31, 40, 51, 60, 71, 76])
    shards = keys_of(ledger, records.SHARDS)
    for twins, file in itertools.product(ages[1:], [None, tmp_path / "backup"]):
        ledger.store.records |= twins
        at_once, claimed, report = await repaired(ledger, lone, shards, file, has_bad_index=True)
        without = (await repaired(ledger, lone, [*shards, *twins], file))[0]
        assert without <= at_once <= claimed <= ledger.earned
        assert at_once == ledger.earned or (not file and "may lack" in report)


async def test_a_twin_is_exact_at_any_step_of_a_fold_and_is_then_no_damage(lone, tmp_path, monkeypatch):
    ledger = await live(tmp_path, monkeypatch, hours=[1, 30])
    before = dict(ledger.store.records)
    for count in itertools.count():
        ledger.store = MemoryStore(dict(before))
        with contextlib.suppress(Killed):
            await Folder(ledger.store.client(killed_after(count))).fold(ledger.now_s, "")
            break
        assert not (await plan(ledger.store, Damage(), lone.settings, None)).changes
        for file in None, tmp_path / "backup":
            at_once, claimed, report = await repaired(ledger, lone, keys_of(ledger, records.SHARDS), file)
            assert at_once == claimed == ledger.earned and "added up again" not in report
    assert count > 10


async def interrupted_folds():
    """A run has been folded in part. Gives its ledger with the next fold killed at each step."""
    ledger = Ledger()
    writer = CreditWriter(ledger.store, lambda: 0)
    await writer.commit()
    for number, device in enumerate(DEVICES[:2] * 3):
        ledger.calls.append(call := (device, *writer.issue(device, 5), 5))
        ledger.earned[device] += 5
        for each in call, ledger.calls[0]:
            writer.credit(*each)
        await writer.commit()
        if number == 2:
            await ledger.fold()
    before = dict(ledger.store.records)
    for count in itertools.count():
        ledger.store = MemoryStore(dict(before))
        with contextlib.suppress(Killed):
            await Folder(ledger.store.client(killed_after(count))).fold(0, "")
            assert count > 10 and not keys_of(ledger, records.twin_of(records.BATCHES))
            return
        yield ledger


@pytest.mark.parametrize("kind", [records.BATCHES, records.RUNS, records.HEAD, records.TWINS])
async def test_no_one_damaged_record_loses_confirmed_credit_at_any_step_of_a_fold(lone, kind):
    async for ledger in interrupted_folds():
        assert not (await plan(ledger.store, Damage(), lone.settings, None)).changes
        for key in keys_of(ledger, kind):
            at_once, claimed, _ = await repaired(ledger, lone, [key], None)
            assert at_once == claimed == ledger.earned, key


async def test_a_batch_that_is_gone_unnamed_comes_back_from_its_twin(lone):
    await (ledger := Ledger()).fold()
    await ledger.work()
    del ledger.store.records[keys_of(ledger, records.BATCHES)[0]]
    assert (await repaired(ledger, lone, [], None, lost_writes=1))[:2] == (ledger.earned, ledger.earned)


def test_a_fold_replaces_the_damaged_twins_that_a_repair_would_trust(site):
    async def work(store):
        writer = CreditWriter(store)
        writer.credit("ada", run, next(firsts), 1)
        await writer.commit()

    def fold():
        site.use(lambda store: Folder(store).fold(0, ""))

    run, firsts = records.new_run(0), itertools.count()
    site.use(work)
    fold()
    site.use(work)
    site.damage(
        *(key for key in site.values().keys() - twins_of(site.values()) if key.startswith(records.TWINS))
    )
    fold()
    site.damage(records.run_key(run))
    site.use(work)
    assert "second copy" in site.repair() and totals(site) == {"ada": 3}


async def test_no_twin_outlasts_its_batch_or_its_run():
    await (ledger := Ledger()).fold()
    await ledger.work()
    late = {key: ledger.store.records[key] for key in keys_of(ledger, records.twin_of(records.BATCHES))}
    await ledger.fold()
    assert late
    ledger.store.records |= late
    await ledger.fold(30 * HOUR_S)
    lasting = [*keys_of(ledger, records.SHARDS), records.HEAD]
    assert keys_of(ledger, records.TWINS) == [*map(records.twin_of, lasting)]


async def test_no_work_counts_twice_by_a_twin_that_an_index_may_have_hidden(lone):
    async for ledger in interrupted_folds():
        for key in records.HEAD, *keys_of(ledger, (records.BATCHES, records.RUNS)):
            _, claimed, report = await repaired(ledger, lone, [key], None, has_bad_index=True)
            assert claimed <= ledger.earned and "second copy" not in report
