"""The systems' counts are stand-ins here, in the forms that their makers document. No GPU has made them."""

import contextlib
import os
import subprocess
import sys

import psutil
import pytest

from shoal.process.supervisor import MODULES
from shoal.worker import control, gpu_load
from shoal.worker.giving_way import CALM_S, GivingWay
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, status_when

CARD, OTHER_CARD = "0000:03:00.0", "0000:04:00.0"
TABLE = """\
# gpu         pid   type     sm    mem    enc    dec    jpg    ofa    command
# Idx           #    C/G      %      %      %      %      %      %    name
    0        900     G      -      -      -      -      -      -    Xorg
    0       4321   C+G     61     12      -      -      -      -    game 2
    1          -     -      -      -      -      -      -      -    -
"""
# The worker itself, but with Mesa's adapter on the PCI bus, and no long waits.
HASTY_WORKER = """
import pathlib, sys
from shoal.cli.main import run
from shoal.worker import giving_way, gpu_load, rest
gpu_load.PCI, gpu_load.NVIDIA = pathlib.Path(sys.argv.pop(1)), 0x10005
giving_way.LOOK_EVERY_S = rest.LOOK_EVERY_S = 0.1
giving_way.GivingWay.is_due = property(lambda self: self._busy_looks >= 2)
run()
"""


@contextlib.contextmanager
def program(*words):
    command = [sys.executable, "-c", "print(flush=True); input()", *words]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            yield process.pid
        finally:
            process.kill()


def plug_in(bus, address, vendor_id, device_id):
    (bus / address).mkdir(parents=True)
    (bus / address / "vendor").write_text(f"{vendor_id:#06x}\n")
    (bus / address / "device").write_text(f"{device_id:#06x}\n")


@pytest.fixture
def table(tmp_path, monkeypatch):
    """What `nvidia-smi` prints, if it is asked for the one card. It fails without the file."""
    script = tmp_path / "nvidia-smi"
    script.write_text(f'#!/bin/sh\n[ "$*" = "pmon -c 1 -s u -i {CARD}" ] && cat {tmp_path}/table\n')
    script.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    return tmp_path / "table"


def test_it_gives_way_to_a_lasting_load_and_waits_out_a_lull():
    now_s, loads = 0.0, []
    giving = GivingWay(lambda: loads, lambda: now_s)

    def is_due_after(seconds, share):
        nonlocal now_s
        now_s += seconds
        loads[:] = [(game, share)]
        giving.look()
        return giving.is_due

    with program("game") as game:
        assert [is_due_after(5, share) for share in (0.1, 0.1, 0.9, 0.0, 0.9)] == [False] * 5
        assert is_due_after(5, 0.3)
        assert all(is_due_after(CALM_S - 5, 0.0) and is_due_after(1, 0.9) for _ in range(3))
        assert not is_due_after(CALM_S, 0.0)


@pytest.mark.parametrize(
    ("words", "is_due"),
    [
        (["-m", "shoal.worker.gpu_child"], False),
        (["-m", MODULES["trunk"]], False),
        (["/opt/bin/shoal", "worker"], False),
        (["-m", "shoal", "worker"], False),
        (["/home/shoal/game", "worker"], True),
    ],
)
def test_it_gives_way_neither_to_itself_nor_to_its_clusters_other_parts(words, is_due):
    with program(*words) as pid:
        giving = GivingWay(lambda: [(pid, 1.0), (os.getpid(), 1.0), (2**22 + 1, 1.0)])
        giving.look(), giving.look()
    assert giving.is_due == is_due


def test_nvidias_card_is_found_and_asked(tmp_path, table, monkeypatch, caplog):
    monkeypatch.setattr(gpu_load, "PCI", tmp_path / "bus")
    plug_in(gpu_load.PCI, CARD, gpu_load.NVIDIA, 0x2684)
    plug_in(gpu_load.PCI, OTHER_CARD, gpu_load.NVIDIA, 0x2204)
    assert gpu_load.find_meter(0x1002, 0x2684) is None
    giving = GivingWay(meter := gpu_load.find_meter(gpu_load.NVIDIA, 0x2684))
    giving.look(), giving.look()
    assert not giving.is_due and caplog.text.count("can't tell") == 1
    table.write_text(TABLE)
    assert meter() == [(4321, 0.61)]


@pytest.mark.parametrize(
    "counts",
    [
        "drm-engine-gfx:\t{busy} ns\ndrm-engine-dec:\t{total} ns",
        "drm-engine-render:\t{busy} ns\ndrm-engine-capacity-video:\t2\ndrm-engine-video:\t{total} ns",
        "drm-cycles-rcs:\t{busy}\ndrm-total-cycles-rcs:\t{total}\ndrm-cycles-vcs:\t{total}",
    ],
    ids=["amdgpu", "i915", "xe"],
)
def test_the_kernels_counts_give_each_process_its_share_of_this_card(tmp_path, monkeypatch, counts):
    def count(busy, total):
        for pid, card in (7, CARD), (8, OTHER_CARD):
            text = f"pos:\t0\ndrm-client-id:\t{pid}\ndrm-pdev:\t{card}\n{counts}\n"
            (tmp_path / f"{pid}/fdinfo/3").write_text(text.format(busy=busy, total=total))

    for pid in 7, 8:
        for folder in "fd", "fdinfo":
            (tmp_path / str(pid) / folder).mkdir(parents=True)
        for closed_or_open in "2", "3", "4":
            (tmp_path / f"{pid}/fd/{closed_or_open}").symlink_to("/dev/dri/renderD128")
    (tmp_path / "9").mkdir()  # It has ended.
    monkeypatch.setattr(gpu_load, "PROC", tmp_path)
    now_ns = 5000
    meter = gpu_load.DrmMeter([CARD], lambda: now_ns)
    count(4000, now_ns)
    assert meter() == []
    count(4400, now_ns := 6000)
    assert meter() == [(7, 0.4)]


def test_windows_counters_of_drawing_and_computing_count():
    kinds = "3D", "VideoDecode", "Copy", "Compute_0", "Cuda", "High Priority 3D", ""
    counters = [
        (f"pid_{pid}_luid_0x0_0x3D_phys_0_eng_0_engtype_{kind}", 50) for pid, kind in enumerate(kinds)
    ]
    assert gpu_load.engine_loads(counters) == [(pid, 0.5) for pid in (0, 3, 4, 5)]


@pytest.mark.cluster
@pytest.mark.usefixtures("software_gpu")
async def test_a_worker_frees_its_gpu_for_a_game_and_comes_back(up, tmp_path, table):
    async def serves_on_the_gpu(times):
        while log.read_text().count("Computing with llvmpipe") < times:
            await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
            assert await chat(cluster.url, chat_body(times)) == cluster.expected(chat_body(times))

    cluster, folder, log = up("--workers", 0), tmp_path / "worker", tmp_path / "log"
    plug_in(tmp_path / "bus", CARD, 0x10005, 0)
    table.write_text("")
    options = ["--budget=1GB", f"--dir={folder}", "--device=gpu", "--priority=low"]
    with log.open("w") as output:
        command = [sys.executable, "-c", HASTY_WORKER, tmp_path / "bus", "worker", cluster.url, *options]
        worker = psutil.Popen(command, stderr=output, stdin=subprocess.DEVNULL)
    try:
        await serves_on_the_gpu(1)
        (child,) = (
            each
            for each in psutil.process_iter(["ppid", "cmdline"])
            if each.info["ppid"] == worker.pid and "shoal.worker.gpu_child" in (each.info["cmdline"] or ())
        )
        with program("game") as game:
            table.write_text(TABLE.replace("4321", str(game)))
            await eventually(lambda: not child.is_running() and control.ask(folder).resting)
            assert "another program needs the GPU" in control.ask(folder).state
            await status_when(cluster.url, lambda status: status["devices"] == 0)
        await serves_on_the_gpu(2)
    finally:
        worker.terminate()
        assert worker.wait(TIMEOUT_S) == 0
