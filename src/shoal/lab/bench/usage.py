"""The CPU time and memory of this process and all that it started: samples, and the report's figures."""

import asyncio
import contextlib
import math
import secrets
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from shoal.config.settings import Settings
from shoal.lab.bench.journal import Journal, Usage
from shoal.lab.clock import Clock
from shoal.lab.scenario import Scenario
from shoal.process.supervisor import MODULES

MEMORY_STEP_S = 10


class Meter:
    def __init__(self, coordinators: Sequence[Settings]) -> None:
        self._names = [settings.name for settings in coordinators]
        modules = (MODULES | settings.modules for settings in coordinators)
        self._roles = {module: kind for by_kind in modules for kind, module in by_kind.items()}
        self._cpu_s: dict[psutil.Process, float] = {}
        self._part = secrets.token_hex(3)  # Other machines have processes of the same names.

    async def run(self, clock: Clock, journal: Journal) -> None:
        await asyncio.to_thread(self._sample)
        from_s = clock.now_s()
        while True:
            await clock.sleep_until(math.floor(from_s + 1.5))
            cpu_s, memory_bytes = await asyncio.to_thread(self._sample)
            until_s = round(clock.now_s(), 3)
            journal.add(Usage(from_s, until_s, cpu_s, memory_bytes))
            from_s = until_s

    def _sample(self) -> tuple[dict[str, float], dict[str, dict[str, int]]]:
        spent_ms: Counter[str] = Counter()
        memory_bytes: dict[str, dict[str, int]] = {name: Counter() for name in self._names}
        totals_s = {}
        own = psutil.Process()
        for process in (own, *own.children(recursive=True)):
            with contextlib.suppress(psutil.Error), process.oneshot():
                label = "bench" if process == own else self._label(process)
                label += "" if "/" in label else f"-{self._part}"
                totals_s[process] = sum(process.cpu_times()[:2])
                spent_ms[label] += round(1000 * (totals_s[process] - self._cpu_s.get(process, 0.0)))
                if (coordinator := label.partition("/")[0]) in memory_bytes:
                    memory_bytes[coordinator][_role(label)] += process.memory_info().rss
        self._cpu_s = totals_s
        return {label: ms / 1000 for label, ms in spent_ms.items() if ms}, memory_bytes

    def _label(self, process: psutil.Process) -> str:
        """A coordinator's processes are `<name>/<role>-<index>`. Its folder has its name."""
        match process.cmdline():
            case [_, "-m", "shoal", "coordinator", "--config", config, *_]:
                return f"{Path(config).parent.name}/supervisor-0"
            case [_, "-m", module, config, index] if module in self._roles:
                return f"{Path(config).parent.name}/{self._roles[module]}-{index}"
            case [_, "-m", "shoal.dispatch.carriers" | "shoal.dispatch.porters", name, *_]:
                return "-".join(name.rsplit("/", 1))  # It counts as a dispatcher.
            case [_, "-m", "shoal.lab.fleet", _, shard]:
                return f"fleet-{shard}"
            case [_, "-m", "shoal.lab.oracle", _]:
                return f"oracle-{process.pid}"
            case [*_, "--multiprocessing-fork"]:
                return f"clients-{process.pid}"
        parent = process.parent()
        if parent and parent != psutil.Process() and "/" in (label := self._label(parent)):
            return f"{label.partition('/')[0]}/{process.name()}-0"  # Such as mongod.
        return "bench"


def _role(label: str) -> str:
    return label.rpartition("/")[2].partition("-")[0]


def _peaks(by_second: list[int]) -> list[int]:
    return [max(by_second[at : at + MEMORY_STEP_S]) for at in range(0, len(by_second), MEMORY_STEP_S)]


def usage_fields(scenario: Scenario, samples: Sequence[Usage], pieces_used: int) -> dict[str, Any]:
    """Where a coordinator's samples are missing, it is taken to have worked as hard as the others."""
    duration_s, seconds = scenario.duration_s, math.ceil(scenario.duration_s)
    by_process: defaultdict[str, float] = defaultdict(float)
    memory_bytes: list[dict[str, dict[str, int]]] = [{} for _ in range(seconds)]
    cores, sampled_s = [0.0] * seconds, 0.0
    for sample in samples:
        from_s, until_s = max(sample.from_s, 0), min(sample.until_s, duration_s)
        if from_s >= until_s:
            continue
        second = int((from_s + until_s) / 2)
        sampled_s += (until_s - from_s) * len(sample.memory_bytes)
        memory_bytes[second] |= sample.memory_bytes
        for label, spent_s in sample.cpu_s.items():
            timed_s = spent_s * (until_s - from_s) / (sample.until_s - sample.from_s)
            by_process[label] += timed_s
            cores[second] += timed_s if "/" in label else 0
    by_role: defaultdict[str, list[float]] = defaultdict(list)
    for label, spent_s in sorted(by_process.items()):
        by_role[_role(label)].append(spent_s)
    sampled_share = min(1.0, sampled_s / duration_s / scenario.coordinators)
    rows = pieces_used / scenario.model.top_k
    shares = {_role(label): sampled_share for label in by_process if "/" in label}
    role_bytes = [sum(map(Counter, each.values()), Counter[str]()) for each in memory_bytes]
    total_mb = [round(each.total() / 1e6) for each in role_bytes]
    return {
        "pieces_per_core_s": pieces_used * sampled_share / sum(cores) if any(cores) else None,
        "cpu_s": {role: round(sum(spent_s), 2) for role, spent_s in by_role.items()},
        "cpu_us_per_row": {
            role: round(1e6 * sum(spent_s) / rows / shares.get(role, 1.0), 1)
            for role, spent_s in by_role.items()
            if rows
        },
        "busiest_process_cores": {role: round(max(each) / duration_s, 2) for role, each in by_role.items()},
        "coordinator_sampled_share": sampled_share,
        "coordinator_peak_mb": max(total_mb),
        "coordinator_mb_over_time": _peaks(total_mb),
        "role_mb_over_time": {
            role: _peaks([round(each[role] / 1e6) for each in role_bytes]) for role in shares
        },
        "series": {"coordinator_cores": cores, "coordinator_mb": total_mb},
    }
