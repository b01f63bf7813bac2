"""Samples the CPU time and memory of this process and all that it started, once a second."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import psutil

from shoal.cluster.settings import Settings
from shoal.cluster.supervisor import MODULES
from shoal.lab.bench.journal import Journal, Usage
from shoal.lab.clock import Clock


class Meter:
    def __init__(self, coordinators: Sequence[Settings]) -> None:
        self._names = [settings.name for settings in coordinators]
        modules = (MODULES | settings.modules for settings in coordinators)
        self._roles = {module: kind for by_kind in modules for kind, module in by_kind.items()}
        self._cpu_s: dict[psutil.Process, float] = {}

    async def run(self, clock: Clock, journal: Journal) -> None:
        await asyncio.to_thread(self._sample)
        from_s = clock.now_s()
        while True:
            await clock.sleep_until(math.floor(from_s + 1.5))
            cpu_s, memory_bytes = await asyncio.to_thread(self._sample)
            until_s = round(clock.now_s(), 3)
            journal.add(Usage(from_s, until_s, cpu_s, memory_bytes))
            from_s = until_s

    def _sample(self) -> tuple[dict[str, float], dict[str, int]]:
        spent_ms: Counter[str] = Counter()
        memory_bytes = dict.fromkeys(self._names, 0)
        totals_s = {}
        own = psutil.Process()
        for process in (own, *own.children(recursive=True)):
            with contextlib.suppress(psutil.Error), process.oneshot():
                label = "bench" if process == own else self._label(process)
                totals_s[process] = sum(process.cpu_times()[:2])
                spent_ms[label] += round(1000 * (totals_s[process] - self._cpu_s.get(process, 0.0)))
                if (coordinator := label.partition("/")[0]) in memory_bytes:
                    memory_bytes[coordinator] += process.memory_info().rss
        self._cpu_s = totals_s
        return {label: ms / 1000 for label, ms in spent_ms.items() if ms}, memory_bytes

    def _label(self, process: psutil.Process) -> str:
        """A coordinator's processes are `<name>/<role>-<index>`. Its folder has its name."""
        match process.cmdline():
            case [_, "-m", "shoal", "coordinator", "--config", config, *_]:
                return f"{Path(config).parent.name}/supervisor-0"
            case [_, "-m", module, config, index] if module in self._roles:
                return f"{Path(config).parent.name}/{self._roles[module]}-{index}"
            case [_, "-m", "shoal.lab.fleet", _, shard]:
                return f"fleet-{shard}"
            case [*_, "--multiprocessing-fork"]:
                return f"clients-{process.pid}"
        parent = process.parent()
        if parent and "/" in (label := self._label(parent) if parent != psutil.Process() else ""):
            return f"{label.partition('/')[0]}/{process.name()}-0"  # Such as mongod.
        return "bench"


def role_of(label: str) -> str:
    return label.rpartition("/")[2].partition("-")[0]
