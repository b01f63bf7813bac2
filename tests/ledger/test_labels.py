import time
from types import SimpleNamespace

import pytest

from shoal.ledger.balances import Balances, Owner
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.store.base import scan_all
from tests.store.fakes import MemoryStore


async def test_one_owner_however_it_was_typed():
    store = MemoryStore()
    writer = CreditWriter(store)
    await writer.commit()
    spellings = ["Zoë Ng", "Zoë Ng ", " zoë  ng", "Zoe\u0308\u00a0Ng\u200b", "\ufeffZOË NG\n", "Zoe Ng", " "]
    for index, owner in enumerate(spellings):
        device, pieces = f"device-{index}", 1 if index else 10
        writer.describe(device, None, owner)
        writer.credit(device, *writer.issue(device, pieces), pieces)
    await writer.commit()
    assert await Balances(store).owners(10) == [Owner("Zoë Ng", 14, 5), Owner("Zoe Ng", 1, 1)]


async def test_the_last_label_wins_in_whatever_order_the_batches_are_read():
    store = MemoryStore()
    for number in range(12):
        writer = CreditWriter(store)
        writer.describe("d", None, f"owner {number}")
        writer.credit("d", *writer.issue("d", 1), 1)
        await writer.commit()
        assert (await Balances(store).of("d")).owner == f"owner {number}"
    await Folder(store).fold(0.0, "2027-01-01")
    assert (await Balances(store).of("d")).owner == "owner 11"


async def test_a_label_is_cleared_without_work_and_a_stranger_leaves_nothing():
    store = MemoryStore()
    writer = CreditWriter(store)
    writer.describe("d", "attic", "ada")
    writer.credit("d", *writer.issue("d", 1), 1)
    await writer.commit()
    writer = CreditWriter(store)
    for device in ("d", "stranger"):
        writer.describe(device, "", None)
    await writer.commit()
    await Folder(store).fold(0.0, "2027-01-01")
    shown = await Balances(store).of("d")
    assert (shown.name, shown.owner) == ("", "ada")
    assert not any([b"stranger" in record.value async for _, record in scan_all(store, "credit/")])


async def test_a_hello_without_labels_does_not_revive_those_of_an_earlier_visit():
    store = MemoryStore()
    passed, used = CreditWriter(store), CreditWriter(store)
    passed.describe("d", "attic", "ada")
    for writer, labels in (used, ("", "bob")), (passed, (None, None)):
        writer.describe("d", *labels)
        writer.credit("d", *writer.issue("d", 1), 1)
        await writer.commit()
    shown = await Balances(store).of("d")
    assert (shown.name, shown.owner) == ("", "bob")


async def test_passing_strangers_do_not_cost_a_connected_device_its_owner(monkeypatch):
    monkeypatch.setattr("shoal.ledger.writer.MAX_WAITING_LABELS", 10)
    store = MemoryStore()
    writer = CreditWriter(store)
    writer.connected = {"d"}
    for device in "d", *map(str, range(100)):
        writer.describe(device, None, "ada")
        assert len(writer._waiting_labels) <= 11
    writer.credit("d", *writer.issue("d", 1), 1)
    await writer.commit()
    assert (await Balances(store).of("d")).owner == "ada"


async def test_an_idle_device_that_has_earned_can_get_an_owner():
    store = MemoryStore()
    earlier, later = CreditWriter(store), CreditWriter(store)
    earlier.credit("d", *earlier.issue("d", 1), 1)
    await earlier.commit()
    later.describe("d", "attic", "ada")
    await later.commit()
    assert (await Balances(store).of("d")).owner == "ada"


async def test_many_idle_labels_let_a_commit_end_while_credit_keeps_coming(monkeypatch):
    writer, writes = CreditWriter(MemoryStore()), []
    open_batch = writer._open_batch

    async def while_credit_comes(value):
        writes.append(len(value))
        assert len(writes) < 10
        writer.credit("busy", *writer.issue("busy", 1), 1)
        return await open_batch(value)

    monkeypatch.setattr(writer, "_open_batch", while_credit_comes)
    writer.credit("busy", *writer.issue("busy", 1), 1)
    for number in range(3000):
        writer.describe(f"idle-{number}", "機" * 60, "人" * 60)
    await writer.commit()
    assert not writer.unstored().labels


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=1000, time=time.time, time_ns=lambda: clock.now_s * 10**9)
    monkeypatch.setattr("shoal.ledger.writer.time", clock)
    return clock


async def shown_and_folded(store):
    shown = await Balances(store).of("d")
    await Folder(store).fold(0.0, "2027-01-01")
    return {(each.name, each.owner) for each in (shown, await Balances(store).of("d"))}


@pytest.mark.parametrize("waited", ["on a disk", "for the store", "for a check"])
async def test_a_label_that_waited_undoes_no_later_one(clock, waited):
    store = MemoryStore()
    late = CreditWriter(store, lambda: clock.now_s)
    await late.commit()
    late.describe("d", "attic", "ada")
    if waited == "for a check":
        await late.commit()
    clock.now_s += 200
    writer = CreditWriter(store, lambda: clock.now_s)
    writer.describe("d", "", "bob")
    writer.credit("d", *writer.issue("d", 1), 1)
    await writer.commit()
    assert await shown_and_folded(store) == {("", "bob")}
    if waited == "on a disk":
        left, late = late.unstored(), CreditWriter(store, lambda: clock.now_s)
        late.adopt(left)
    elif waited == "for a check":
        await late.commit()
        late.credit("d", *late.issue("d", 1), 1)
    await late.commit()
    assert await shown_and_folded(store) == {("", "bob")}


async def test_a_clock_that_was_ahead_holds_up_no_later_label(clock):
    store = MemoryStore()
    for owner, idle_s in ("ada", 0), ("bob", 0), ("eve", 10):
        clock.now_s -= 100
        writer = CreditWriter(store, lambda: clock.now_s)
        writer.describe("d", "", owner)
        for _ in range(idle_s):
            clock.now_s += 1
            await writer.commit()
        writer.credit("d", *writer.issue("d", 1), 1)
        await writer.commit()
        assert await shown_and_folded(store) == {("", owner)}


async def test_a_new_name_brings_back_no_former_owner(clock):
    store = MemoryStore()
    first, second = CreditWriter(store), CreditWriter(store)
    for writer, labels in (first, (None, "ada")), (second, (None, "bob")), (first, ("attic", None)):
        clock.now_s += 1
        writer.describe("d", *labels)
        writer.credit("d", *writer.issue("d", 1), 1)
        await writer.commit()
    assert await shown_and_folded(store) == {("attic", "bob")}
