"""Runs one machine's part of the fleet, a process for each shard."""

import asyncio
import contextlib
import math
import os
import subprocess
import sys
from pathlib import Path
from typing import Self

import msgspec

from shoal.errors import BadInput
from shoal.lab.fleet.cable import Cable
from shoal.lab.fleet.plan import FleetFolder, FleetPlan
from shoal.lab.scenario import Scenario

POLL_S = 0.05
DEVICES_PER_SHARD = 100  # Fewer do not earn a process of their own.
MAX_DEVICES_PER_SHARD = 4000  # Each has up to a few sockets, and a process 20,000 descriptors.
LOG_TAIL_CHARS = 2000
HEAP = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20)}  # Or each compact proof would fault its megabytes in afresh.


def count_shards(scenario: Scenario, cores: int, machines: int = 1) -> int:
    """How many shards a machine should run, if the fleet may use `cores` of it."""
    devices = scenario.device_count / machines
    return max(math.ceil(devices / MAX_DEVICES_PER_SHARD), min(cores, math.ceil(devices / DEVICES_PER_SHARD)))


class Fleet:
    """The shards leave their logs and records in `folder`, which must be new or empty.

    Waiting raises BadInput if a shard fails. Shards end by themselves if this process dies.
    """

    def __init__(self, plan: FleetPlan, folder: Path, cable: Cable | None = None) -> None:
        self._plan, self._folder = plan, FleetFolder(folder)
        self._place = cable.far_end if cable else contextlib.nullcontext
        self._processes: list[subprocess.Popen[bytes]] = []

    async def __aenter__(self) -> Self:
        self._folder.path.mkdir(parents=True, exist_ok=True)
        self._folder.plan.write_bytes(msgspec.json.encode(self._plan))
        for shard in range(self._plan.shards):
            command = [sys.executable, "-m", __package__, str(self._folder.path), str(shard)]
            with self._folder.log(shard).open("wb") as log, self._place():
                self._processes.append(
                    subprocess.Popen(
                        command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=os.environ | HEAP
                    )
                )
        return self

    async def __aexit__(self, *exception: object) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.communicate()

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes]

    async def joined(self) -> None:
        """Until every device has been welcomed by a dispatcher. At a cold start, until the shards are up."""
        while not all(self._folder.joined(shard).exists() for shard in range(self._plan.shards)):
            await self._watch()

    def begin(self, time_zero: float) -> None:
        """The timed part starts at this Unix time. The warm-up ends a ramp's length before it."""
        draft = self._folder.time_zero.with_suffix(".draft")
        draft.write_text(repr(time_zero))
        draft.replace(self._folder.time_zero)

    async def finished(self) -> None:
        """Until the timed part is over, the devices have settled their claims and the records are written."""
        while any(process.poll() != 0 for process in self._processes):
            await self._watch()

    async def _watch(self) -> None:
        for shard, process in enumerate(self._processes):
            if process.poll():
                tail = self._folder.log(shard).read_text(errors="replace")[-LOG_TAIL_CHARS:]
                raise BadInput(f"shard {shard} of the fleet ended with status {process.returncode}:\n{tail}")
        await asyncio.sleep(POLL_S)
