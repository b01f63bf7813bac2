"""Unchecked work is paid once under a new secret, and a thief of the old one mints nothing."""

import asyncio
import signal
import subprocess
from unittest.mock import Mock

import aiohttp
import pytest

from shoal.deploy.local import SHOAL
from shoal.dispatch.devices.tickets import Ticket, Tickets, verify_ticket
from shoal.dispatch.judging import old_tickets
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.service import DispatcherService
from shoal.dispatch.unstored import Unstored
from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.wire import frames
from shoal.worker.receipts import Receipt
from tests.clusters import TIMEOUT_S, chat_body, eventually, members_of, working_dispatcher
from tests.dispatch.test_credit_log import disk, logged, logging_to, play, rig  # noqa: F401
from tests.promises.rig import Rig
from tests.promises.station import SECRET
from tests.store.fakes import MemoryStore, away


def rotate(rig):  # noqa: F811
    rig.ticket_secrets, rig.past_secrets = [bytes(32)], rig.ticket_secrets
    for device in rig.devices:
        device.slots, device.claims = [], True
    for name in rig.names:
        rig.restart(name)


async def total(rig, device):  # noqa: F811
    return (await Balances(rig.store).of(device.id)).total


async def withhold_results(rig):  # noqa: F811
    """Returns the receipts of the calls that the rig's device has computed, and that nobody has checked."""
    [device] = rig.devices
    device.withholds, device.claims, until = lambda wants: True, False, rig.now + 2
    rig.chat()
    await play(rig, lambda: rig.now > until)
    rig.engine.follow(set(), rig.cells, 1, rig.now)
    return list(device.receipts.all)


def asked_pieces(device, receipts):
    tickets = [verify_ticket([SECRET], device.id, each.claim(0, b"", b"")) for each in receipts]
    return sum(ticket.pieces for ticket in tickets if not ticket.is_probe)


@pytest.mark.parametrize("is_folded", [False, True])
@pytest.mark.parametrize("end", ["a crash", "a crash after many pages", "a stop", "a lost disk"])
async def test_unchecked_work_is_paid_once_under_a_new_secret(rig, tmp_path, end, is_folded):  # noqa: F811
    [device], station, unstored = rig.devices, rig.station, Unstored(tmp_path, rig.station.writer)
    async with logging_to(tmp_path, rig) as log:
        receipts = await withhold_results(rig)
        if end == "a crash after many pages":
            until = rig.now + 3
            await play(rig, lambda: log.on_saved(station.dispatcher.sweeps) or rig.now > until)
        elif end == "a stop":
            station.store.network, service = away, Mock(_dispatcher=station.dispatcher, _rules=rig.rules)
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr("shoal.dispatch.service.clock.now", lambda: rig.now)
                await DispatcherService.settle(service, unstored, log.paths)
            assert not logged(log.paths)
        elif end == "a lost disk":  # The device had left before that.
            device.wire.close()
            device.slots = []
            rig.run(3)
        station.crash()
    rotate(rig)
    rig.run(3)  # The claims come before the coordinator that has the log.
    if end != "a lost disk":
        assert await total(rig, device) == 0
        Unstored(tmp_path, writer := CreditWriter(rig.store))
        await writer.commit()
    if is_folded:
        await Folder(rig.store).fold(0.0, "2031-01-31")
    for _ in range(2):
        rig.run_until(lambda: not device.receipts.count)
        assert await total(rig, device) == asked_pieces(device, receipts) > 0
        rig.restart("d0")
        device.receipts.restore(receipts)
    assert (device.receipts.refused_pieces, rig.station.barred_s(device)) == (0, 0)


def forged(device, receipt, run, first):
    ticket = Tickets(SECRET, device.id, receipt.hashes).issue(run, first, receipt.pieces, receipt.work, False)
    return Receipt(ticket, receipt.hashes, receipt.work, cluster=receipt.cluster)


def test_a_thief_of_the_old_secret_mints_nothing_and_its_claims_end(monkeypatch):
    monkeypatch.setattr(old_tickets, "LAST_COMMIT", 60)
    rig = Rig()  # noqa: F811
    thief, stranger = rig.device(), rig.device([])
    rig.warm_up()
    thief.withholds, thief.claims = lambda wants: True, False
    rig.chat()
    rig.run(10)
    receipts = list(thief.receipts.all)
    rig.station.dispatcher.hang_up()
    rig.station.commit()
    rotate(rig)
    rig.run_until(lambda: not thief.receipts.count)
    earned = rig.balances()
    assert earned == {thief.name: asked_pieces(thief, receipts), stranger.name: 0} and earned[thief.name]

    run, end = receipts[0].ticket[:16], sum(frames.INTERVAL.unpack_from(receipts[-1].ticket)[1:])
    places = [(run, first) for first in range(end + 2)]  # Its probes are among these.
    places += [(records.new_run(stamp_s), 0) for stamp_s in (0, 10**9, records.UNDATED)]
    stranger.slice_cache, keys = thief.slice_cache, set(rig.store.records)
    for device in thief, stranger:
        device.receipts.restore([forged(device, receipts[0], *place) for place in places])
    rig.run_until(lambda: not thief.receipts.count + stranger.receipts.count)
    assert rig.balances() == earned
    batches = records.BATCHES, records.twin_of(records.BATCHES)
    assert all(key.startswith(batches) for key in rig.store.records.keys() - keys)


def test_made_up_claims_cause_few_reads_and_crowd_no_true_one_out():
    reads = []

    async def read_asked(runs):
        reads.append(len(runs))
        return {run: {"honest": [0, 8]} if run.startswith(b"true") else {} for run in runs}

    tickets = old_tickets.OldTickets(read_asked)
    thieves, honest = [Mock(id=str(number)) for number in range(20)], Mock(id="honest")
    for commit in range(320):
        for thief in thieves:
            for number in range(10):
                tickets.is_true(thief, Ticket(f"{commit} {thief.id} {number}".encode(), 0, 1, False, b""))
        is_paid = tickets.is_true(honest, Ticket(b"true", 0, 8, False, b""))
        asyncio.run(tickets.on_commit())
    assert is_paid and len(reads) < 25 and max(reads) <= 32


@pytest.mark.parametrize("is_old", [True, False])
def test_a_replaced_secrets_check_keys_judge_only_its_own_tickets(is_old):
    rig = Rig()  # noqa: F811
    [(_, held), *_] = rig.device().slots
    keyring = Keyring(bytes(32), lambda slice_hash: None, [rig.make_keyring()])
    assert bool(keyring.for_claim([held], is_old)) == is_old


async def test_unpaid_pieces_are_no_credit_and_cost_no_device_its_name():
    writer = CreditWriter(store := MemoryStore())
    writer.describe("d", "ada's phone", None)
    run, first = writer.issue("d", 5)
    writer.credit("d", run + records.UNPAID, first, 5)
    await writer.commit()
    assert await Balances(store).page() == {}
    await Folder(store).fold(0.0, "2031-01-31")
    assert await Balances(store).page() == {}
    writer.credit("d", run, first, 5)
    await writer.commit()
    credit = await Balances(store).of("d")
    assert (credit.total, credit.name) == (5, "ada's phone")


@pytest.mark.cluster
@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
async def test_a_real_worker_is_paid_after_shoal_rotate_secret(up, end):
    cluster = up("--workers", 1)
    [coordinator], [worker] = cluster.coordinators, cluster.workers

    def is_listed():
        return any(records.is_unpaid(call[1]) for call in logged(cluster.folder.rglob("checked-credit-*")))

    async with aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_S):
        cluster.signal(worker, signal.SIGSTOP)  # The chat's first call waits in its socket.
        asking = asyncio.ensure_future(session.post(f"{cluster.url}/v1/chat/completions", json=chat_body(1)))
        await eventually(is_listed)
        asking.cancel()
        cluster.signal(coordinator, end)
        await eventually(lambda: not members_of(coordinator["pgid"]))
        cluster.signal(worker, signal.SIGCONT)
        await asyncio.to_thread(subprocess.check_output, [*SHOAL, "rotate", "secret", cluster.folder])
        cluster.restart(coordinator)
        await working_dispatcher(cluster.url)
        paid = 0
        while not paid:
            await asyncio.sleep(0.2)
            async with session.get(f"{cluster.url}/v1/credits") as credits:
                paid = sum((await credits.json()).get("credits", {}).values())


def test_the_old_secret_buys_no_call_that_was_asked_under_the_new_one(monkeypatch):
    """Or its thief could leave calls unanswered, and claim them with a result that it has at hand."""
    monkeypatch.setattr(old_tickets, "LAST_COMMIT", 60)
    rig = Rig()  # noqa: F811
    rotate(rig)
    thief = rig.device()
    rig.warm_up()
    thief.withholds, thief.claims = lambda wants: True, False
    rig.chat()
    rig.run(2)
    rig.station.dispatcher.hang_up()
    rig.station.commit()
    thief.slots = []
    rig.restart("d0")
    rig.run(2)
    receipts = list(thief.receipts.unclaimed)
    assert receipts
    thief.receipts.unclaimed.clear()
    for each in receipts:
        thief.receipts.forget(each)
        thief.receipts.restore([forged(thief, each, *frames.INTERVAL.unpack_from(each.ticket)[:2])])
    thief.claims = True
    rig.run_until(lambda: not thief.receipts.count)
    assert rig.balances() == {thief.name: 0}
