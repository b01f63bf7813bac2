"""How busy each process keeps a GPU, from 0 to 1, as the system tells it (journal/giving-way.md)."""

import contextlib
import ctypes
import re
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial
from pathlib import Path

Meter = Callable[[], Iterable[tuple[int, float]]]  # A process may come once for each engine. Raises OSError.

PCI, PROC = Path("/sys/bus/pci/devices"), Path("/proc")
NVIDIA = 0x10DE
ANSWER_S = 20.0
_PDH_MORE_DATA, _PDH_FMT_DOUBLE = 0x800007D2, 0x200


def find_meter(vendor_id: int, device_id: int) -> Meter | None:
    """For all cards of that model, since WebGPU does not tell which it has. macOS has none."""
    if sys.platform == "win32":
        return WindowsMeter()
    addresses = [
        card.name
        for card in PCI.glob("*")
        if [int((card / name).read_text(), 16) for name in ("vendor", "device")] == [vendor_id, device_id]
    ]
    if not addresses:
        return None
    return nvidia_meter(addresses) if vendor_id == NVIDIA else DrmMeter(addresses)


def nvidia_meter(addresses: Collection[str]) -> Meter:
    return WindowsMeter() if sys.platform == "win32" else partial(_ask_nvidia, addresses)


def _ask_nvidia(addresses: Collection[str]) -> list[tuple[int, float]]:
    """Its driver brings this program, and keeps no counts in /proc."""
    command = "nvidia-smi", "pmon", "-c", "1", "-s", "u", "-i", ",".join(addresses)
    try:
        table = subprocess.run(command, capture_output=True, timeout=ANSWER_S, check=True).stdout
    except subprocess.SubprocessError as error:
        raise OSError(str(error)) from None
    rows = re.findall(rb"^ *\d+ +(\d+) +\S+ +(\d+) ", table, re.MULTILINE)  # GPU, process, kind, percent.
    return [(int(pid), int(percent) / 100) for pid, percent in rows]


class DrmMeter:
    """Since the last call, by the kernel's counts for each open GPU. It sees only this user's processes."""

    def __init__(self, addresses: Collection[str], clock_ns: Callable[[], int] = time.monotonic_ns) -> None:
        self._addresses, self._clock_ns = addresses, clock_ns
        self._counts: dict[tuple[int, str, str], tuple[int, int]] = {}

    def __call__(self) -> list[tuple[int, float]]:
        earlier, self._counts = self._counts, dict(self._read())
        return [
            (key[0], (busy - earlier[key][0]) / (total - earlier[key][1]))
            for key, (busy, total) in self._counts.items()
            if key in earlier and total > earlier[key][1]
        ]

    def _read(self) -> Iterator[tuple[tuple[int, str, str], tuple[int, int]]]:
        """Intel's `xe` counts cycles, and other drivers nanoseconds. Video and copies are left out."""
        for pid, text in _open_gpus():
            told = dict(re.findall(r"^drm-([\w-]+):\s+(\S+)", text, re.MULTILINE))
            if told.get("pdev") not in self._addresses:
                continue
            client = told.get("client-id", "")
            for engine in ("gfx", "render", "compute"):
                if busy := told.get(f"engine-{engine}"):
                    yield (pid, client, engine), (int(busy), self._clock_ns())
            for engine in ("rcs", "ccs"):
                if total := told.get(f"total-cycles-{engine}"):
                    yield (pid, client, engine), (int(told[f"cycles-{engine}"]), int(total))


def _open_gpus() -> Iterator[tuple[int, str]]:
    """Any process may end, or close a file, meanwhile."""
    for process in PROC.iterdir():
        with contextlib.suppress(OSError):
            for file in (process / "fd").iterdir() if process.name.isdigit() else ():
                with contextlib.suppress(OSError):
                    if file.readlink().is_relative_to("/dev/dri"):
                        yield int(process.name), (process / "fdinfo" / file.name).read_text()


class _PdhItem(ctypes.Structure):
    _fields_ = ("name", ctypes.c_wchar_p), ("status", ctypes.c_uint32), ("percent", ctypes.c_double)


class WindowsMeter:
    """Since the last call, by the counters that the Task Manager shows. It covers all GPUs."""

    def __init__(self) -> None:
        self._query, self._counter = ctypes.c_void_p(), ctypes.c_void_p()

    def __call__(self) -> list[tuple[int, float]]:
        if not self._query:
            _pdh("PdhOpenQueryW", None, None, ctypes.byref(self._query))
        if not self._counter:
            path = r"\GPU Engine(*)\Utilization Percentage"
            _pdh("PdhAddEnglishCounterW", self._query, path, None, ctypes.byref(self._counter))
            _pdh("PdhCollectQueryData", self._query)
            return []  # A rate takes two readings.
        _pdh("PdhCollectQueryData", self._query)
        size, count = ctypes.c_uint32(), ctypes.c_uint32()
        sizes = ctypes.byref(size), ctypes.byref(count)
        read = partial(_pdh, "PdhGetFormattedCounterArrayW", self._counter, _PDH_FMT_DOUBLE, *sizes)
        read(None, allowed=_PDH_MORE_DATA)
        read(buffer := ctypes.create_string_buffer(size.value))
        items = (_PdhItem * count.value).from_buffer(buffer)
        return engine_loads((each.name, each.percent) for each in items if each.status <= 1)


def engine_loads(counters: Iterable[tuple[str, float]]) -> list[tuple[int, float]]:
    """From Windows' names for them. Engines for video and copies are left out."""
    return [
        (int(found[1]), percent / 100)
        for name, percent in counters
        if (found := re.match(r"pid_(\d+)_.*_engtype_.*(3d|compute|cuda|graphics)", name.lower()))
    ]


def _pdh(function: str, *arguments: object, allowed: int = 0) -> None:
    status = getattr(ctypes.CDLL("pdh.dll"), function)(*arguments) & 0xFFFFFFFF
    if status not in (0, allowed):
        raise OSError(f"{function} failed with {status:#x}")
