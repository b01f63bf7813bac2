"""A primary whose disk hangs is replaced, and one that is slow, idle or no worse than the others is not."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from bson import Timestamp

from shoal.store.replicas.replica_set import PRIMARY, SECONDARY, _is_stranded
from shoal.store.replicas.stall import BEHIND_S, STILL_S, Lead, StallWatch
from tests.store.members import founded, until


@pytest.fixture
def hung_disks(tmp_path, monkeypatch):
    folder, library = tmp_path / "hung", tmp_path / "hung_disk.so"
    folder.mkdir()
    source = Path(__file__).with_name("hung_disk.c")
    subprocess.run([os.environ.get("CC", "cc"), "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("HUNG_DISKS", str(folder))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return folder


@pytest.mark.cluster
@pytest.mark.parametrize("small_writes", [3, 0], ids=["with writes in its buffers", "at its first write"])
async def test_writes_go_on_while_the_primarys_disk_hangs(tmp_path, hung_disks, small_writes):
    values = {f"small/{index}": b"answer" for index in range(small_writes)}
    values |= {f"large/{index}": bytes(1 << 20) for index in range(8)}  # More than mongod buffers.
    async with founded(tmp_path) as members, members.store() as store:
        gate = members.processes[await members.primary()]
        gate.send_signal(signal.SIGSTOP)  # As when it waits for the same disk. Its mongod runs on.
        hang = hung_disks / str(gate.pid)
        hang.touch()
        for key, value in values.items():
            await until(lambda key=key, value=value: store.put_if_absent(key, value))
        hang.unlink()
        gate.send_signal(signal.SIGCONT)
        await members.whole()
        for key, value in values.items():

            async def is_kept(key=key, value=value):
                return (await store.get(key)).value == value

            await until(is_kept)


def lead(durable, own_durable, own_written=None, term=1):
    return Lead(term, *(Timestamp(at, 0) for at in (durable, own_durable, own_written or own_durable)))


def first_alarm(seen_at, times=range(300)):
    watch = StallWatch()
    return next((now for now in times if watch.is_stalled(seen_at(now), now)), None)


def test_a_primary_is_stalled_once_its_disk_has_long_lacked_a_write_or_taken_none():
    assert first_alarm(lambda now: lead(0, now, now + 1)) == 1 + BEHIND_S
    assert first_alarm(lambda now: lead(0, int(now >= 15))) == 15 + BEHIND_S
    assert first_alarm(lambda now: lead(0, 0)) == STILL_S


@pytest.mark.parametrize(
    "seen_at",
    [
        pytest.param(lambda now: lead(now // 9, now), id="far behind, with 9 s to a flush"),
        pytest.param(lambda now: lead(now // 21, (now + 1) // 21), id="idle"),
        pytest.param(lambda now: lead(0, 0, 1), id="this member's disk hangs too"),
        pytest.param(lambda now: lead(0, 1, term=now // 9), id="newly elected"),
        pytest.param(lambda now: None, id="nobody could replace it"),
    ],
)
def test_no_other_primary_is_stalled(seen_at):
    assert first_alarm(seen_at) is None


def test_a_pause_of_this_member_blames_nobody():
    assert first_alarm(lambda now: lead(0, 1), times=[0, 1, 600, 601]) is None


@pytest.mark.parametrize("source", ["old", "new"])
def test_a_member_is_stranded_behind_a_primary_that_cannot_step_down(source):
    members = [
        {"name": name, "state": state, "health": 1, "optime": {"t": term}}
        for name, state, term in [("old", PRIMARY, 1), ("new", PRIMARY, 2), ("own", SECONDARY, 1)]
    ]
    status = {"myState": SECONDARY, "syncSourceHost": source, "members": members}
    assert _is_stranded(status) == (source == "old")
