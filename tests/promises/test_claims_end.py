"""Every claim ends, and one that must wait costs its device little. These devices never back off."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.rules import Rules
from shoal.dispatch.service import DispatcherService
from shoal.dispatch.unstored import Unstored
from shoal.ledger import records
from shoal.ledger.folding import update
from shoal.store.base import StoreAway
from shoal.wire import frames
from tests.promises.rig import Rig
from tests.store.fakes import away, direct


def stranded(rig):
    """A device whose dispatcher has died with its credit unstored."""
    device = rig.device()
    rig.warm_up()
    device.claims, rig.station.store.network = False, away
    rig.finish(rig.chat())
    rig.station.crash()
    rig.run(1)
    assert device.receipts.unclaimed
    device.claims, device.slots = True, []
    return device


@pytest.mark.parametrize("honoured", [True, False])
def test_work_that_only_a_lost_disk_had_outlasts_a_new_secret_only_if_tickets_are_honoured(honoured):
    rig = Rig()
    device, old = stranded(rig), rig.ticket_secrets
    rig.ticket_secrets, rig.past_secrets = ([bytes(32), *old], []) if honoured else ([bytes(32)], old)
    rig.restart("d0")
    rig.run(6)
    assert device.earned_pieces > 0
    if not honoured:
        assert rig.station.barred_s(device) == 0
        let_a_day_pass(rig)
    assert rig.balances()[device.name] == (device.earned_pieces if honoured else 0)
    assert (device.receipts.count, rig.station.barred_s(device)) == (0, 0)


def claims_sent(device):
    return sum(frame[0] == frames.CLAIM for frame in device.sent)


def set_clock(rig, now_s):
    clock = records.encode(records.LedgerClock(1, now_s))
    asyncio.run(update(rig.store, records.CLOCK, AsyncMock(return_value=clock)))


def let_a_day_pass(rig):
    set_clock(rig, 2 * records.CLAIM_WINDOW_S)
    rig.restart("d0")
    rig.run(6)


@pytest.mark.parametrize("dated", [True, False])
def test_an_old_claim_is_refused_though_its_keys_are_gone(monkeypatch, dated):
    if not dated:
        monkeypatch.setattr(records, "new_run", lambda stamp_s: records.UNDATED.to_bytes(4) + bytes(12))
    rig = Rig()
    device = stranded(rig)
    monkeypatch.setattr(Keyring, "get", lambda *_: None)
    rig.restart("d0")
    rig.run(10)
    assert device.receipts.count
    let_a_day_pass(rig)
    assert (device.receipts.count, rig.station.barred_s(device)) == (0, 0)


@pytest.mark.parametrize("missing", ["keys", "store"])
def test_a_claim_that_must_wait_is_sent_ever_more_seldom_and_is_paid_in_the_end(monkeypatch, missing):
    rig = Rig()
    device = stranded(rig)
    count = device.receipts.count
    with monkeypatch.context() as patch:
        if missing == "keys":
            patch.setattr(Keyring, "get", lambda *_: None)
        rig.restart("d0")
        if missing == "store":  # Other work waits for it too.
            rig.station.store.network = away
            rig.device()
            rig.chat(seed=2)
        rig.run(200)
    assert count < claims_sent(device) <= 10 * count
    rig.station.store.network = direct
    rig.run(200 if missing == "keys" else 8)
    assert (device.receipts.count, rig.balances()[device.name]) == (0, device.earned_pieces)


def test_a_ticket_under_a_secret_that_has_ended_earns_nothing_and_bars_nobody():
    rig = Rig()
    device = stranded(rig)
    rig.ticket_secrets, rig.past_secrets = [bytes(32)], rig.ticket_secrets
    rig.restart("d0")
    rig.run(6)
    assert rig.station.barred_s(device) == 0
    let_a_day_pass(rig)
    assert (device.receipts.count, rig.station.barred_s(device), rig.balances()[device.name]) == (0, 0, 0)


def test_an_honoured_ticket_is_paid_though_its_version_had_retired_before_the_rotation():
    rig = Rig()
    device, earlier = stranded(rig), rig.make_keyring()
    rig.ticket_secrets = [bytes(32), *rig.ticket_secrets]
    rig.make_keyring = lambda: Keyring(bytes(32), lambda slice_hash: None, [earlier])
    rig.restart("d0")
    rig.run(8)
    assert (device.receipts.count, rig.balances()[device.name]) == (0, device.earned_pieces)


def test_credit_that_a_stop_could_not_store_outlasts_a_rotation(tmp_path):
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    rig.finish(rig.chat())
    rig.run(2)
    rig.station.store.network = away
    rig.finish(rig.chat(seed=2))
    rig.run(2)
    assert 0 < rig.balances()[device.name] < device.right_pieces - rig.station.pieces("probes")
    Unstored(tmp_path, rig.station.writer).keep()
    earned = device.earned_pieces
    rig.ticket_secrets, rig.past_secrets, device.slots = [bytes(32)], rig.ticket_secrets, []
    for _ in range(2):  # As if the first start had been killed before it deleted the file.
        rig.restart("d0")
        unstored = Unstored(tmp_path, rig.station.writer)
        rig.run(6)
        assert rig.balances()[device.name] == earned
    unstored.on_committed()
    unstored.keep()
    assert not list(tmp_path.iterdir())


async def test_a_dispatcher_that_stops_while_the_store_is_away_keeps_that_credit():
    dispatcher, unstored = Mock(commit=AsyncMock(side_effect=StoreAway)), Mock()
    await DispatcherService.settle(Mock(_dispatcher=dispatcher, _rules=Rules()), unstored)
    unstored.keep.assert_called_once()
