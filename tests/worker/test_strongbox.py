"""Receipts from one run to the next."""

import errno
import os
from unittest.mock import Mock

import msgspec
import pytest

from shoal.wire.messages import Fates
from shoal.worker.receipts import BOOKKEEPING_BYTES, Awaiting, Receipt, Receipts
from shoal.worker.strongbox import CLAIMABLE_S, OVERDUE_S, Strongbox

NOW = 1e9


class Run:
    def __init__(self, folder, device="device", cluster="cluster", **limits):
        self.receipts, self.awaiting = Receipts(**limits), Awaiting(cluster)
        self.box = Strongbox(folder, device, self.receipts)
        self.receipts.follow(cluster)
        self.found = {(each.ticket[0], each.result) for each in self.receipts.unclaimed}

    def answer(self, call):
        receipt = Receipt(bytes([call]) * 44, bytes(32), b"work")
        self.receipts.keep(self.awaiting, call, receipt)
        self.receipts.keep_result(receipt, (b"sums", b"proofs"))
        return call, receipt.result

    def review(self, after_s=0.0):
        self.box.review(NOW + after_s)()


def lose_power(folder):
    """What was not synced is gone."""
    for page in folder.glob("answered-*"):
        page.unlink()


def test_a_receipt_outlasts_a_worker_that_is_killed_together_with_its_dispatcher(tmp_path):
    run, kept = Run(tmp_path), set()
    for second in range(2 * int(OVERDUE_S)):
        kept.add(run.answer(second))
        assert Run(tmp_path).found == kept and not Run(tmp_path, "another").found
        run.review(second)
        assert Run(tmp_path).found == kept


def test_the_logbook_keeps_only_the_last_seconds_while_calls_are_settled(tmp_path):
    run = Run(tmp_path)
    for second in range(60):
        run.answer(second)
        run.receipts.settle(run.awaiting, Fates(used=[second - 2]))
        run.review(second)
        assert len(Run(tmp_path).found) <= 5 and not any(tmp_path.glob("receipts*"))
    run.receipts.settle(run.awaiting, Fates(used=[58, 59]))
    run.review(59)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("damage", [lambda data: data[:-3], lambda data: data.replace(b"\2" * 44, bytes(44))])
def test_a_torn_entry_of_the_logbook_is_never_claimed(tmp_path, damage):
    run = Run(tmp_path)
    whole, _ = run.answer(1), run.answer(2)
    (page,) = tmp_path.iterdir()
    page.write_bytes(damage(page.read_bytes()))
    assert Run(tmp_path).found == {whole}


def test_a_call_is_answered_though_the_logbook_cannot_be_written(tmp_path):
    assert Run(tmp_path / "gone").answer(1) == (1, (b"sums", b"proofs"))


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
def test_they_outlast_a_loss_of_power_once_in_peril_and_leave_no_file_once_settled(tmp_path, peril):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    assert not any(tmp_path.glob("receipts*"))
    if peril == "lost":
        run.receipts.orphan(run.awaiting)
    elif peril == "unchecked":
        run.receipts.settle(run.awaiting, Fates(unchecked=[1]))
    run.review(OVERDUE_S + 1 if peril == "overdue" else 1)
    lose_power(tmp_path)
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
        run.review()
        assert not run.box.close(NOW) and not any(tmp_path.glob("receipts*"))
        assert Run(tmp_path).found == kept
    run.review(OVERDUE_S + 1)
    lose_power(tmp_path)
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


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_they_wait_for_their_cluster_while_the_worker_lends_to_another(tmp_path, ending):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    assert run.box.close(NOW)
    other = Run(tmp_path, cluster="another")
    others = {other.answer(2)}
    other.review()
    assert (other.found, other.receipts.count) == (set(), 1)
    if ending == "stop":
        assert other.box.close(NOW)
    assert (Run(tmp_path).found, Run(tmp_path, cluster="another").found) == (kept, others)
    other.receipts.follow("cluster")
    assert [each.ticket[0] for each in other.receipts.unclaimed] == [1]


def test_another_clusters_go_after_a_day_or_when_their_room_is_needed(tmp_path):
    run = Run(tmp_path)
    _, second = run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    other = Run(tmp_path, cluster="another", max_bytes=2 * (BOOKKEEPING_BYTES + len(b"work")))
    assert other.answer(3)[1]
    other.receipts.settle(other.awaiting, Fates(used=[3]))
    assert other.box.close(NOW + 1)
    other = Run(tmp_path, cluster="another")
    other.review(CLAIMABLE_S - 1)
    assert Run(tmp_path).found == {second}
    other.review(CLAIMABLE_S + 1)
    assert not any(tmp_path.iterdir()) and not other.receipts.count


def test_another_clusters_results_make_room_for_this_ones(tmp_path):
    run = Run(tmp_path)
    run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    other = Run(tmp_path, cluster="another", max_result_bytes=2 * len(b"sumsproofs"))
    assert other.answer(3)[1] and len(other.receipts.foreign) == 1


def test_a_move_gives_another_clusters_receipts_only_the_results_that_have_room():
    receipts, result = Receipts(max_result_bytes=20), (b"sums", b"proofs")
    receipts.restore(Receipt(bytes([each]) * 44, bytes(32), b"work", cluster="first") for each in range(10))
    receipts.follow("second")
    for receipt in receipts.foreign:
        receipts.keep_result(receipt, result, always=True)
    assert [each.result for each in receipts.foreign] == [result] * 2 + [None] * 8
    receipts.keep(Awaiting("second"), 1, own := Receipt(bytes(44), bytes(32), b"work"))
    receipts.keep_result(own, result)
    assert own.result and len(receipts.foreign) == 9


def flipped_files(folder):
    """Yields two stored receipts, and what a run finds of them, for each bit of their file."""
    run = Run(folder)
    run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    (path,) = folder.iterdir()
    data = path.read_bytes()
    for bit in range(8 * len(data)):
        path.write_bytes((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        yield claims_of(run.receipts.all), claims_of(Run(folder).receipts.unclaimed)


def claims_of(receipts):
    return {(each.ticket, each.hashes, each.work, each.result) for each in receipts}


def test_no_flipped_bit_stops_a_worker_or_makes_it_claim_what_it_did_not_store(tmp_path):
    assert all(found <= stored for stored, found in flipped_files(tmp_path))


def test_a_receipt_with_a_damaged_result_costs_no_other(tmp_path):
    run = Run(tmp_path)
    _, whole = run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes().replace(b"sums", b"sumr", 1))
    assert Run(tmp_path).found == {whole}


def test_a_file_without_checksums_opens(tmp_path):
    receipt = bytes(44), bytes(32), b"work", (b"sums", b"proofs"), "cluster", NOW
    old = {"device": "device", "cluster": "cluster", "receipts": [receipt]}
    (tmp_path / "receipts.msgpack").write_bytes(msgspec.msgpack.encode(old))
    assert Run(tmp_path).found == {(0, (b"sums", b"proofs"))}
