"""Receipts from one run to the next."""

import errno
import os
from unittest.mock import Mock

import msgspec
import pytest

from shoal.wire.messages import Fates
from shoal.worker.receipts import Awaiting, Receipt, Receipts
from shoal.worker.strongbox import CLAIMABLE_S, OVERDUE_S, Strongbox

NOW = 1e9


class Run:
    def __init__(self, folder, device="device"):
        self.receipts, self.awaiting = Receipts(), Awaiting("cluster")
        self.box = Strongbox(folder, device, self.receipts)
        self.receipts.follow("cluster")
        self.found = {(each.ticket[0], each.result) for each in self.receipts.unclaimed}

    def answer(self, call):
        receipt = Receipt(bytes([call]) * 44, bytes(32), b"work")
        self.receipts.keep(self.awaiting, call, receipt)
        self.receipts.keep_result(receipt, (b"sums", b"proofs"))
        return call, receipt.result

    def review(self, after_s=0.0):
        self.box.review(NOW + after_s)()


def test_a_stop_keeps_them_with_their_results_for_their_own_device(tmp_path):
    run = Run(tmp_path)
    kept = {run.answer(1), run.answer(2)}
    assert run.box.close(NOW)
    other = Run(tmp_path, "another")
    others = {other.answer(3)}
    other.review()
    assert other.box.close(NOW) and not other.found
    assert (Run(tmp_path).found, Run(tmp_path, "another").found) == (kept, others)


@pytest.mark.parametrize("peril", ["lost", "unchecked", "overdue"])
def test_they_outlast_a_kill_once_in_peril_and_leave_no_file_once_settled(tmp_path, peril):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    assert not any(tmp_path.iterdir())
    if peril == "lost":
        run.receipts.orphan(run.awaiting)
    elif peril == "unchecked":
        run.receipts.settle(run.awaiting, Fates(unchecked=[1]))
    run.review(OVERDUE_S + 1 if peril == "overdue" else 1)
    later = Run(tmp_path)
    assert later.found == kept
    claim = later.receipts.begin_claim(later.awaiting, later.receipts.unclaimed.pop())
    later.review()
    assert Run(tmp_path).found == kept
    later.receipts.settle(later.awaiting, Fates(claims_credited=[claim]))
    later.review()
    assert not any(tmp_path.iterdir())


def test_a_file_that_one_run_cannot_read_is_left_for_the_next(tmp_path, monkeypatch):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    assert run.box.close(NOW)
    with monkeypatch.context() as failing:
        failing.setattr("pathlib.Path.read_bytes", Mock(side_effect=OSError(errno.EIO, "unreadable")))
        run = Run(tmp_path)
    assert not run.found
    kept.add(run.answer(2))
    run.review()
    assert run.box.close(NOW)
    assert Run(tmp_path).found == kept


def test_a_full_disk_is_told_and_tried_again(tmp_path, monkeypatch):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.receipts.orphan(run.awaiting)
    with monkeypatch.context() as full:
        full.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        run.review()
        assert not run.box.close(NOW) and not any(tmp_path.iterdir())
    run.review(OVERDUE_S + 1)
    assert Run(tmp_path).found == kept


def test_the_file_of_0_2_0_opens_and_waits_a_day_for_its_slices(tmp_path):
    old = {"device": "device", "cluster": "cluster", "receipts": [(bytes(44), bytes(32), b"work")]}
    (tmp_path / "receipts.msgpack").write_bytes(msgspec.msgpack.encode(old))
    Run(tmp_path).box.close(NOW)
    run = Run(tmp_path)
    assert run.found == {(0, None)}
    run.receipts.stranded.append(run.receipts.unclaimed.pop())
    run.review(CLAIMABLE_S - 1)
    assert run.receipts.count == 1
    run.review(CLAIMABLE_S + 1)
    assert (run.receipts.count, list(tmp_path.iterdir())) == (0, [])
