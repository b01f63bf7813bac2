import contextlib

import pytest

from shoal.errors import BadInput
from shoal.model.experts import expert
from shoal.worker import gpu_choice
from shoal.worker.gpu_choice import choose_gpu
from shoal.worker.gpu_process import GpuProcess
from tests.worker.gpu.children import SMALL_MEMORY, change_child

pytestmark = pytest.mark.usefixtures("software_gpu")

AS_HARDWARE = "webgpu.Gpu.describe = lambda self: ('Big', 'DiscreteGPU')\n"


@pytest.mark.parametrize(
    ("code", "cause"),
    [
        ("os.environ['VK_DRIVER_FILES'] = os.devnull", "adapter"),
        ("os._exit(1)", "its process ended"),
        (AS_HARDWARE + "GPUQueue.submit = lambda *_: None", "Big failed the known-answer test"),
        (AS_HARDWARE + SMALL_MEMORY.format(2**28), "the memory of Big is full"),
    ],
    ids=["none", "crashing", "wrong", "full"],
)
def test_a_useless_gpu_is_passed_over_or_refused(monkeypatch, caplog, code, cause):
    change_child(monkeypatch, code)
    assert choose_gpu(expert.compute, 10**8, insists=False) is None
    assert cause in caplog.text
    with pytest.raises(BadInput, match=cause):
        choose_gpu(expert.compute, 10**8, insists=True)


def test_software_is_taken_only_on_demand(caplog):
    assert choose_gpu(expert.compute, 10**8, insists=False) is None
    assert "is only software" in caplog.text
    assert choose_gpu(expert.compute, 10**8, insists=True)


@pytest.mark.parametrize(("kind", "share"), [("DiscreteGPU", 1), ("IntegratedGPU", 0.5), ("CPU", 0.5)])
def test_a_gpu_that_shares_the_hosts_memory_gets_half_of_the_budget(monkeypatch, kind, share):
    change_child(monkeypatch, AS_HARDWARE.replace("DiscreteGPU", kind))
    assert choose_gpu(expert.compute, 10**8, insists=True).room_bytes == share * 10**8


@pytest.mark.parametrize(("times_s", "is_taken"), [((0.001, 0.002), True), ((0.002, 0.001), False)])
def test_the_quicker_one_is_taken(monkeypatch, times_s, is_taken):
    change_child(monkeypatch, AS_HARDWARE)
    monkeypatch.setattr(gpu_choice, "race", lambda *_: times_s)
    assert bool(choose_gpu(expert.compute, 10**8, insists=False)) == is_taken


def test_the_race_runs_both(monkeypatch):
    monkeypatch.setattr(gpu_choice, "RACE_SHAPE", (64, 32))
    calls = []
    with contextlib.closing(GpuProcess()) as process:
        assert all(gpu_choice.race(process, lambda *call: calls.append(call), 3 * 3 * 64 * 32))
    assert [slices[0].experts for slices, _ in calls] == [3] * gpu_choice.RACE_TRIES


def test_the_budget_is_lowered_to_the_free_memory(monkeypatch, caplog):
    change_child(monkeypatch, AS_HARDWARE + SMALL_MEMORY.format(2**30 + 2**25))
    assert choose_gpu(expert.compute, 10**10, insists=True).room_bytes == 2**29
    assert "Lending only 537MB, since Big has no more room" in caplog.text


def test_an_install_without_wgpu_names_the_extra(monkeypatch):
    monkeypatch.setattr(gpu_choice, "find_spec", lambda name: None)
    with pytest.raises(BadInput, match="`wgpu` extra"):
        choose_gpu(expert.compute, 10**8, insists=False)
