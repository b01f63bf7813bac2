"""Whatever the GPU does, every call gets the right answer, and the GPU is used again once it works."""

import asyncio
import contextlib
import math
import os
import signal
import subprocess
import threading

import numpy as np
import psutil
import pytest

from shoal.deploy.local import SHOAL
from shoal.errors import BadInput
from shoal.model.experts import expert
from shoal.model.experts.work import encode_work
from shoal.worker import checked_gpu, gpu_process
from shoal.worker.checked_gpu import CheckedGpu
from shoal.worker.machine import Machine, Uplink
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, status_when
from tests.model.expert_cases import random_slices, random_work
from tests.worker.gpu.children import change_child

# It strikes once, at the first submit after its file has appeared.
FAULT = """
submit, compute, banks = GPUQueue.submit, webgpu.Gpu.compute, []
def noting_banks(self, numbers, work):
    banks[:] = [bank for number in numbers for bank in self._slices[number].banks]
    return compute(self, numbers, work)
def faulty(self, commands):
    if (path := pathlib.Path({path!r})).exists():
        path.unlink()
        {fault}
    submit(self, commands)
GPUQueue.submit, webgpu.Gpu.compute = faulty, noting_banks
"""
FAULTS = {
    "a refused submit": ("return", "a wrong result"),
    "a reset wipes the weights": (
        "[self.write_buffer(b, 0, bytes(b.size)) for b in banks]",
        "a wrong result",
    ),
    "a lost device": ("self._device.destroy()", ""),
    "a full GPU": ("raise wgpu.GPUOutOfMemoryError('out of memory')", "out of memory"),
    "a crash": ("os.kill(os.getpid(), 9)", "its process ended"),
    "a hang": ("import signal; os.kill(os.getpid(), signal.SIGSTOP)", "did not answer"),
}


class Rig:
    def __init__(self):
        self.now_s, self.rng = 0.0, np.random.default_rng(0)
        self.gpu = CheckedGpu(expert.compute, "it", 10**8, lambda: self.now_s)
        self.slices = random_slices(self.rng, 64, 32, count=2, experts=2)
        self._others = set(psutil.Process().children())

    def call(self):
        """Whether the GPU has answered one yet."""
        work = encode_work(random_work(self.rng, self.slices, 3, 2))
        assert self.gpu(self.slices, work) == expert.compute(self.slices, work)
        return self.gpu.calls

    def children(self):
        return set(psutil.Process().children()) - self._others


@pytest.fixture
async def rig(software_gpu):
    yield (rig := Rig())
    rig.slices = ()
    await eventually(lambda: not rig.children())  # As when a worker rests.


@pytest.mark.parametrize("name", FAULTS)
async def test_a_fault_costs_only_time(rig, name, monkeypatch, tmp_path, caplog):
    (fault, cause), path = FAULTS[name], tmp_path / "strike"
    change_child(monkeypatch, FAULT.format(path=str(path), fault=fault))
    monkeypatch.setattr(gpu_process, "CALL_DEADLINE_S", TIMEOUT_S)
    await eventually(rig.call)
    path.touch()
    with monkeypatch.context() as patch:
        if name == "a hang":
            patch.setattr(gpu_process, "CALL_DEADLINE_S", 1.0)
        await eventually(lambda: not rig.call())
    assert "The GPU failed" in caplog.text and cause in caplog.text
    await eventually(lambda: not rig.call() and not rig.children())
    path.unlink(missing_ok=True)
    rig.now_s += checked_gpu.FIRST_REST_S
    await eventually(rig.call)


async def test_a_gpu_that_keeps_failing_rests_ever_longer(rig, monkeypatch, caplog):
    change_child(monkeypatch, "os._exit(1)")
    for rest_s, then_s in [(1, 1), (2, 2), (4, 5 + checked_gpu.LONGEST_REST_S), (1, 0)]:
        caplog.clear()
        await eventually(lambda: not rig.call() and caplog.text)
        assert f"computes for {rest_s} s" in caplog.text
        rig.now_s += then_s


async def test_no_call_waits_for_a_start(rig, monkeypatch, tmp_path):
    os.mkfifo(gate := tmp_path / "gate")
    change_child(monkeypatch, f"open({str(gate)!r}).close()")
    await eventually(lambda: not rig.call() and rig.children())
    assert not rig.call()
    gate.open("w").close()
    await eventually(rig.call)


async def test_bad_work_is_not_held_against_the_gpu(rig):
    await eventually(rig.call)
    with pytest.raises(BadInput):
        rig.gpu(rig.slices, bytes(20))
    assert rig.gpu.calls


async def test_even_a_small_call_stays_off_the_event_loop():
    threads, results = [], []
    gpu = CheckedGpu(lambda *_: threads.append(threading.current_thread()) or (b"", b""), "it", 10**8)
    gpu._rests_until = math.inf
    with contextlib.closing(Machine([], None, None, gpu, Uplink(None))) as machine:
        machine.compute(*expert.known_call(), lambda *result: results.append(result))
        await eventually(lambda: results)
    assert threads[0] is not threading.current_thread()


@pytest.mark.cluster
async def test_replies_stay_exact_while_the_gpus_process_is_killed_and_frozen(up, mesa, tmp_path):
    cluster, log, replies = up("--workers", 0), tmp_path / "log", []
    options = ["--budget", "1GB", "--dir", tmp_path / "worker", "--device", "gpu"]

    async def keep_chatting(seed):
        while not is_done:
            replies.append((seed, await chat(cluster.url, chat_body(seed))))

    async def until_the_gpu_serves(starts):
        await eventually(lambda: log.read_text().count("Computing with llvmpipe") >= starts)
        enough = len(replies) + 2 * len(chats)
        await eventually(lambda: len(replies) >= enough)

    with log.open("w") as output:
        worker = psutil.Popen(
            [*SHOAL, "worker", cluster.url, *options],
            env=os.environ | mesa,
            stderr=output,
            stdin=subprocess.DEVNULL,
        )
    try:
        await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
        is_done = False
        async with asyncio.TaskGroup() as tasks:
            chats = [tasks.create_task(keep_chatting(seed)) for seed in range(4)]
            for starts, number in enumerate([signal.SIGKILL, signal.SIGSTOP], 1):
                await until_the_gpu_serves(starts)
                (child,) = worker.children()
                child.send_signal(number)
                await eventually(lambda child=child: not child.is_running())
            await until_the_gpu_serves(3)
            is_done = True
        (child,) = worker.children()
        child.suspend()
    finally:
        worker.terminate()
        code = worker.wait(TIMEOUT_S)
    assert code == 0
    await eventually(lambda: not child.is_running() or child.status() == psutil.STATUS_ZOMBIE)
    expected = [cluster.expected(chat_body(seed)) for seed in range(4)]
    assert all(reply == expected[seed] for seed, reply in replies)
    assert "its process ended" in log.read_text() and "did not answer" in log.read_text()
    assert "wrong result" not in log.read_text()
    logs = "".join(path.read_text() for path in cluster.folder.glob("c*/log"))
    assert logs and '"barred"' not in logs
