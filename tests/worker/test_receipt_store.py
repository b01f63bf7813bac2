"""Receipts from one run to the next."""

import errno
import os
import random
import shutil
import time
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from shoal.wire.messages import Fates
from shoal.worker.pages import MARKER
from shoal.worker.receipt_store import CLAIMABLE_S, OVERDUE_S, ReceiptStore
from shoal.worker.receipts import BOOKKEEPING_BYTES, Awaiting, Receipt, Receipts

NOW = 1e9
RESULT = b"sums", b"proofs"
LEFT_BY_0_2_1 = Path(__file__).with_name("receipts-of-0.2.1")


class Run:
    def __init__(self, folder, device="device", cluster="cluster", **limits):
        self.receipts, self.awaiting = Receipts(**limits), Awaiting(cluster)
        self.box = ReceiptStore(folder, device, self.receipts)
        self.receipts.follow(cluster)
        self.found = {(each.ticket[0], each.result) for each in self.receipts.unclaimed}

    def answer(self, call):
        receipt = Receipt(bytes([call]) * 44, bytes(32), b"work")
        self.receipts.keep(self.awaiting, call, receipt)
        self.receipts.keep_result(receipt, (b"sums", b"proofs"))
        return call, receipt.result

    def review(self, after_s=0.0):
        self.box.review(NOW + after_s)()


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


@pytest.fixture
def synced(monkeypatch):
    """The contents of the files that were synced."""
    contents, fsync = set(), os.fsync

    def note(descriptor):
        fsync(descriptor)
        if (path := Path(f"/dev/fd/{descriptor}")).is_file():
            contents.add(path.read_bytes())

    monkeypatch.setattr(os, "fsync", note)
    return contents


def lose_power(folder, synced):
    for path in files(folder):
        if path.read_bytes() not in synced:
            path.unlink()


def test_a_receipt_outlasts_a_worker_that_is_killed_together_with_its_dispatcher(tmp_path):
    run, kept = Run(tmp_path), set()
    for second in range(2 * int(OVERDUE_S)):
        kept.add(run.answer(second))
        assert Run(tmp_path).found == kept and not Run(tmp_path, "another").found
        run.review(second)
        assert Run(tmp_path).found == kept


def test_the_receipt_log_keeps_only_the_last_seconds_while_calls_are_settled(tmp_path, synced):
    run = Run(tmp_path)
    for second in range(60):
        run.answer(second)
        run.receipts.settle(run.awaiting, Fates(used=[second - 2]))
        run.review(second)
        assert len(Run(tmp_path).found) <= 5 and not synced
    run.receipts.settle(run.awaiting, Fates(used=[58, 59]))
    run.review(59)
    assert not files(tmp_path)


@pytest.mark.parametrize("damage", [lambda data: data[:-3], lambda data: data.replace(b"\2" * 44, bytes(44))])
def test_a_torn_entry_of_the_receipt_log_is_never_claimed(tmp_path, damage):
    run = Run(tmp_path)
    whole, _ = run.answer(1), run.answer(2)
    (page,) = files(tmp_path)
    page.write_bytes(damage(page.read_bytes()))
    assert Run(tmp_path).found == {whole}


def test_a_call_is_answered_though_the_receipt_log_cannot_be_written(tmp_path):
    (tmp_path / "receipts").touch()
    assert Run(tmp_path).answer(1) == (1, (b"sums", b"proofs"))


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
def test_they_outlast_a_loss_of_power_once_in_peril_and_leave_no_file_once_settled(tmp_path, synced, peril):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    assert not synced
    if peril == "lost":
        run.receipts.orphan(run.awaiting)
    elif peril == "unchecked":
        run.receipts.settle(run.awaiting, Fates(unchecked=[1]))
    run.review(OVERDUE_S + 1 if peril == "overdue" else 1)
    lose_power(tmp_path, synced)
    later = Run(tmp_path)
    assert later.found == kept
    claim = later.receipts.begin_claim(later.awaiting, later.receipts.unclaimed.pop())
    later.review()
    assert Run(tmp_path).found == kept
    later.receipts.settle(later.awaiting, Fates(claims_credited=[claim]))
    later.review()
    assert not files(tmp_path)


def test_a_loss_of_power_costs_only_the_unconfirmed_work_of_the_last_20_s(tmp_path, synced):
    run, answered = Run(tmp_path / "live"), []
    for second in range(60):
        answered.append(run.answer(second))
        if second == OVERDUE_S:  # The last fate before the hang, which restarts the wait.
            run.receipts.settle(run.awaiting, Fates(used=[0]))
        run.review(second)
        run.review(second + 0.25)
        lose_power(after := shutil.copytree(tmp_path / "live", tmp_path / str(second)), synced)
        assert set(answered[1:-20]) <= Run(after).found <= set(answered)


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


def test_a_full_disk_is_told_and_tried_again(tmp_path, monkeypatch, synced):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.receipts.orphan(run.awaiting)
    with monkeypatch.context() as full:
        full.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        run.review()
        run.review()
        assert not run.box.close(NOW) and len(files(tmp_path)) == 1
        assert Run(tmp_path).found == kept
    run.review(OVERDUE_S + 1)
    lose_power(tmp_path, synced)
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
    assert (run.receipts.count, files(tmp_path)) == (0, [])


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


@pytest.mark.parametrize("name", ["another", "../..", "CLUSTER", "x" * 300, ""])
def test_each_cluster_has_the_whole_room_and_costs_no_other_a_receipt(tmp_path, name):
    room = {"max_bytes": 2 * (BOOKKEEPING_BYTES + len(b"work")), "max_result_bytes": 2 * len(b"sumsproofs")}
    run = Run(tmp_path, **room)
    kept = {run.answer(1), run.answer(2)}
    assert run.box.close(NOW)
    other = Run(tmp_path, cluster=name, **room)
    others = {other.answer(3), other.answer(4)}
    assert others == {(3, RESULT), (4, RESULT)} and other.box.close(NOW)
    assert (Run(tmp_path).found, Run(tmp_path, cluster=name).found) == (kept, others)


def test_another_clusters_go_after_a_day(tmp_path):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    assert run.box.close(NOW)
    other = Run(tmp_path, cluster="another")
    other.box.review(time.time() + CLAIMABLE_S - 100)()
    assert Run(tmp_path).found == kept
    other.box.review(time.time() + CLAIMABLE_S + 1)()
    assert not any((tmp_path / "receipts").iterdir())


def test_a_start_counts_the_last_clusters_receipts_before_any_welcome(tmp_path):
    Run(tmp_path).answer(1)
    ReceiptStore(tmp_path, "device", receipts := Receipts())
    assert receipts.count == 1


@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_moves_late_writes_full_disks_and_kills_loses_a_receipt(tmp_path, monkeypatch, seed):
    rng, run, write = random.Random(seed), Run(tmp_path), None
    lines, owed = {name: Awaiting(name) for name in "ab"}, {name: set() for name in "ab"}
    monkeypatch.setattr(os, "fsync", fsync := Mock())
    for call in range(250):
        line = run.awaiting = lines[rng.choice("ab")]
        receipts = run.receipts
        match rng.choice(["answer", "move", "hang up", "claim", "review", "review"] * 5 + ["kill", "stop"]):
            case "answer":
                owed[line.cluster].add(run.answer(call))
            case "move":
                receipts.follow(line.cluster)
                known = [*receipts.unclaimed, *line.calls.values()]
                assert owed[line.cluster] <= {(each.ticket[0], each.result) for each in known}
            case "hang up":
                receipts.orphan(line)
            case "claim" if receipts.unclaimed and line.cluster == receipts.cluster:
                receipt = receipts.unclaimed.popleft()
                assert receipt.cluster == line.cluster
                receipts.settle(line, Fates(claims_credited=[receipts.begin_claim(line, receipt)]))
                owed[line.cluster].discard((receipt.ticket[0], RESULT))
            case "review" if write:
                fsync.side_effect = rng.choice([None, None, OSError(errno.ENOSPC, "full")])
                write()
                write = fsync.side_effect = None
            case "review":
                write = run.box.review(NOW + call)
            case "kill" | "stop" as ending:
                assert ending == "kill" or run.box.close(NOW + call)
                run, write, lines = Run(tmp_path), None, {name: Awaiting(name) for name in "ab"}
    assert all(owed[name] <= Run(tmp_path, cluster=name).found for name in "ab")


def flipped_files(folder):
    """Yields two stored receipts, and what a run finds of them, for each bit of their file."""
    run = Run(folder)
    run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    (path,) = files(folder)
    data = path.read_bytes()
    for bit in range(8 * len(data)):
        path.write_bytes((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        yield claims_of(run.receipts.all), claims_of(Run(folder).receipts.unclaimed)


def claims_of(receipts):
    return {(each.ticket, each.hashes, each.work, each.result) for each in receipts}


def test_a_flipped_bit_costs_one_receipt_and_never_makes_a_false_claim(tmp_path):
    assert all(found < stored and len(found) == 1 for stored, found in flipped_files(tmp_path))


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_any_damage_costs_only_the_receipts_that_it_touches(tmp_path, ending):
    rng, run = random.Random(0), Run(tmp_path)
    stored = [run.answer(call) for call in range(10)]
    assert ending == "kill" or run.box.close(NOW)
    (path,) = files(tmp_path)
    data = path.read_bytes()
    size = len(data) // len(stored)
    for _ in range(300):
        start = rng.choice([0, rng.randrange(len(data)), rng.randrange(len(data))])
        end = start + rng.choice([0, 1, 30, 300, len(data)])
        garbage = rng.choice([b"", bytes(end - start), rng.randbytes(500), MARKER * 9, MARKER + bytes(8)])
        path.write_bytes(data[:start] + garbage + data[end:])
        whole = {each for at, each in enumerate(stored) if (at + 1) * size <= start or at * size >= end}
        assert whole <= Run(tmp_path).found <= set(stored)


def test_another_folders_bytes_are_garbage_too(tmp_path):
    Run(tmp_path, "another").answer(1)
    (theirs,) = files(tmp_path)
    kept = {Run(tmp_path).answer(2)}
    (ours,) = set(files(tmp_path)) - {theirs}
    ours.write_bytes(theirs.read_bytes() + ours.read_bytes())
    assert Run(tmp_path).found == kept


@pytest.mark.parametrize("disk_is_full_at_first", [False, True])
def test_all_that_0_2_1_left_moves_to_the_folders_of_its_owners(tmp_path, monkeypatch, disk_is_full_at_first):
    """That release wrote these in three stops, a lost connection and a kill."""
    shutil.copytree(LEFT_BY_0_2_1, tmp_path, dirs_exist_ok=True)
    ours = {(call, RESULT) for call in (2, 4, 5, 6)}
    if disk_is_full_at_first:
        with monkeypatch.context() as full:
            full.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "full")))
            assert Run(tmp_path).found == ours
    assert Run(tmp_path).found == ours
    assert [path.name for path in tmp_path.iterdir()] == ["receipts"]
    assert Run(tmp_path, cluster="another").found == {(1, RESULT)}
    assert (Run(tmp_path, "another").found, Run(tmp_path).found) == ({(3, RESULT)}, ours)


def test_a_receipt_with_a_damaged_result_costs_no_other(tmp_path):
    run = Run(tmp_path)
    _, whole = run.answer(1), run.answer(2)
    assert run.box.close(NOW)
    (path,) = files(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"sums", b"sumr", 1))
    assert Run(tmp_path).found == {whole}


def test_a_file_without_checksums_opens(tmp_path):
    receipt = bytes(44), bytes(32), b"work", (b"sums", b"proofs"), "cluster", NOW
    old = {"device": "device", "cluster": "cluster", "receipts": [receipt]}
    (tmp_path / "receipts.msgpack").write_bytes(msgspec.msgpack.encode(old))
    assert Run(tmp_path).found == {(0, (b"sums", b"proofs"))}
