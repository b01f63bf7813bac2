"""A call of which no record survives is paid under a new secret, and a thief with the disk mints nothing."""

import asyncio
import threading

import pytest

from shoal.dispatch import chain_log
from shoal.dispatch.chain_log import ChainLog
from shoal.dispatch.credit_log import Page
from shoal.dispatch.devices.chains import LINKS, anchor_name, anchor_of
from shoal.dispatch.devices.tickets import Tickets, verify_ticket
from shoal.dispatch.judging import old_tickets
from shoal.dispatch.unstored import Unstored
from shoal.ledger import records
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.worker.receipts import Receipt
from tests.clusters import eventually
from tests.dispatch.test_credit_log import logged
from tests.dispatch.test_old_tickets import asked_pieces, rotate
from tests.promises.rig import Rig
from tests.promises.station import SECRET
from tests.store.fakes import MemoryStore


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr(chain_log, "TIMEOUT_S", 60)


def lose_power_after_a_call(folder):
    """Neither the log of credit nor the ring has any call. Returns the rig and the device's receipts."""
    rig = Rig()
    rig.station.dispatcher.chain_calls(ChainLog(folder, 0, rig.station.writer, SECRET).link)
    device = rig.device()
    rig.warm_up()
    device.withholds, device.claims = lambda wants: True, False
    rig.chat()
    rig.run_until(lambda: device.withheld)
    rotate(rig)
    Unstored(folder, rig.station.writer)
    return rig, list(device.receipts.all)


@pytest.mark.parametrize("is_folded", [False, True])
def test_the_last_calls_of_a_machine_that_lost_power_are_paid_once_after_a_new_secret(tmp_path, is_folded):
    rig, receipts = lose_power_after_a_call(tmp_path)
    [device] = rig.devices
    if is_folded:
        rig.station.commit()
        asyncio.run(Folder(rig.store).fold(0.0, "2031-01-31"))
    for _ in range(2):
        rig.run(6)
        assert rig.balances() == {device.name: asked_pieces(device, receipts)} != {device.name: 0}
        rig.restart("d0")
        device.receipts.restore(receipts)


def test_a_thief_with_the_secret_the_disk_and_its_own_links_gets_only_what_was_asked(tmp_path, monkeypatch):
    monkeypatch.setattr(old_tickets, "LAST_COMMIT", 60)
    rig, receipts = lose_power_after_a_call(tmp_path)
    thief, stranger, like = rig.devices[0], rig.device([]), receipts[-1]
    stranger.slice_cache = thief.slice_cache
    tickets = [verify_ticket([SECRET], thief.id, each.claim(0, b"", b"")) for each in receipts]
    anchors = [int(name.split("#")[1], 16) for name, *_ in logged(tmp_path.iterdir())]
    last, links = tickets[-1], {0, *anchors, *(ticket.link for ticket in tickets)}
    assert anchors and last.link
    firsts = [*range(last.first + last.pieces + 2), LINKS - like.pieces, LINKS + last.first]
    for device in thief, stranger:
        issue = Tickets(SECRET, device.id, like.hashes).issue
        forged = [issue(last.run, at, like.pieces, like.work, False, link) for at in firsts for link in links]
        device.receipts.restore(
            [Receipt(each, like.hashes, like.work, cluster=like.cluster) for each in forged]
        )
    rig.run_until(lambda: not thief.receipts.count + stranger.receipts.count)
    assert rig.balances() == {thief.name: asked_pieces(thief, receipts), stranger.name: 0}


def is_saved(log, device, run, end, link):
    name = anchor_name(device, anchor_of(link, end - 1))
    return any(
        (each, its_run[:16]) == (name, run) and first < end <= first + pieces
        for each, its_run, first, pieces in logged(log.paths)
    )


def call(log, writer, device, pieces):
    run, first = writer.issue(device, pieces)
    return device, run, first + pieces, log.link(device, run, first, pieces)


def test_no_burst_outruns_the_disk_and_the_pages_stay_small(tmp_path, monkeypatch):
    monkeypatch.setattr(chain_log, "LEAST_PAGE_CHAINS", 4)
    monkeypatch.setattr(chain_log, "MOST_AHEAD", 4 * LINKS)
    writer = CreditWriter(MemoryStore())
    log, writer.connected = ChainLog(tmp_path, 0, writer, SECRET), {"busy", "idle"}
    call(log, writer, "idle", 1)
    for pieces in [1, 255, 256, 256, 17] * 60:
        assert is_saved(log, *call(log, writer, "busy", pieces))
    assert is_saved(log, *call(log, writer, "idle", 1))
    assert len(logged(log.paths)) < 50


def test_a_disk_that_hangs_or_fails_stops_no_call_and_is_caught_up_with(tmp_path, monkeypatch):
    monkeypatch.setattr(chain_log, "TIMEOUT_S", 0.01)
    append, has_hung = Page.append, threading.Event()

    def hang_and_fail(page, lots):
        has_hung.wait()
        monkeypatch.setattr(Page, "append", append)
        raise OSError("no space")

    monkeypatch.setattr(Page, "append", hang_and_fail)
    writer = CreditWriter(MemoryStore())
    log, writer.connected = ChainLog(tmp_path, 0, writer, SECRET), {"d"}
    for _ in range(100):
        call(log, writer, "d", 256)
    has_hung.set()

    async def is_saved_again():
        await eventually(lambda: is_saved(log, *call(log, writer, "d", 256)))

    asyncio.run(is_saved_again())


async def test_the_next_runs_chains_are_saved_before_it_begins(tmp_path, monkeypatch):
    monkeypatch.setattr(chain_log, "PAUSE_S", 0.01)
    now = 0.0
    await (writer := CreditWriter(MemoryStore(), lambda: now)).commit()
    log, writer.connected = ChainLog(tmp_path, 0, writer, SECRET), {"d"}
    running = asyncio.create_task(log.run())
    call(log, writer, "d", 1)
    now = records.RUN_S - 1
    await writer.commit()
    _, coming = writer.runs
    await eventually(lambda: any(run.startswith(coming) for _, run, *_ in logged(log.paths)))
    running.cancel()
    now += 2
    await writer.commit()
    monkeypatch.setattr(log, "_wait_for", lambda write: None)
    assert writer.runs == (coming,) and is_saved(log, *call(log, writer, "d", 1))
