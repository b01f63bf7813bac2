"""What the shards of one machine are told, and the folder through which they are told it."""

from pathlib import Path

import msgspec

from shoal.lab.scenario import Scenario


class Neighbours(msgspec.Struct, frozen=True):
    """What devices need to move between the fleet's machines."""

    hosts: list[str]  # By machine.
    port: int
    key: str
    dispatchers: dict[str, str]  # Their URLs, by name.
    layers: dict[str, int]  # By slice hash.


class FleetPlan(msgspec.Struct, frozen=True):
    scenario: Scenario
    urls: list[str]  # The coordinators' fronts.
    toy_slice_bytes: int  # The toy model's largest slice file.
    shards: int  # Processes on this machine.
    machine: int = 0
    machines: int = 1
    neighbours: Neighbours | None = None


class FleetFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.plan = path / "plan.json"
        self.time_zero = path / "time-zero"
        self.download_counts = path / "download-counts"

    def joined(self, shard: int) -> Path:
        return self.path / f"shard-{shard}.joined"

    def arrivals(self, shard: int) -> Path:
        return self.path / f"shard-{shard}.arrivals"

    def log(self, shard: int) -> Path:
        return self.path / f"shard-{shard}.log"
