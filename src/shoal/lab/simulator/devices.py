"""A simulated device, as its dispatcher would report it."""

from dataclasses import dataclass, field

from shoal.lab.scenario import BYTES_PER_MBIT, DeviceGroup, Scenario
from shoal.market.rules import Rules
from shoal.wire.market_messages import DeviceReport, Slot, Speed

SUM_BYTES, PROOF_BYTES = 4, 3  # For each value of a result, at full size.


@dataclass(eq=False, slots=True)
class SimulatedDevice:
    number: int
    group: DeviceGroup
    network: str
    speed: Speed
    online: bool = False
    faults: int = 0  # Outages, pauses and absences that it is in.
    cached: dict[str, int] = field(default_factory=dict)  # Sizes by hash, oldest first.
    granted: list[Slot] | None = None
    loading: str | None = None
    loaded_bytes: int = 0
    partial: str | None = None  # What it last began to download, and would resume.
    proven: list[str] = field(default_factory=list)
    measured: bool = False
    slowness: float = 1.0
    too_slow: bool = False
    right_weights: set[str] | None = None  # If set, it computes any other slice wrongly.
    barred_until: float = float("-inf")
    bars: int = 0

    @property
    def budget_bytes(self) -> int:
        return round(self.group.budget_gb * 1e9)

    @property
    def pieces_per_s(self) -> float:
        return 1 / (self.speed.row_s + self.speed.piece_s + (self.slowness - 1) * self.group.expert_ms / 1000)

    def report(self, now: float) -> DeviceReport:
        return DeviceReport(
            str(self.number),
            self.network,
            self.budget_bytes,
            list(self.cached),
            self.loading,
            self.loaded_bytes,
            self.granted,
            self.proven,
            answering=self.online and not self.too_slow,
            leaving=False,
            barred_s=max(0.0, self.barred_until - now),
            speed=self.speed if self.measured else Speed(self.speed.rtt_s, 0.0, 0.0),
            slow=self.online and self.too_slow,
        )


def hoards(group: DeviceGroup) -> bool:
    """Whether the group takes leases and never answers in time."""
    return group.slow_rate == 1 and group.slow_s_range is not None and group.slow_s_range.low > Rules.proof_s


def is_stranger(group: DeviceGroup) -> bool:
    return hoards(group) or group.lies == 1


def draw_devices(scenario: Scenario) -> list[SimulatedDevice]:
    shape = scenario.model
    devices: list[SimulatedDevice] = []
    for group in scenario.devices:
        rng, networks = scenario.stream("roster", group.name), group.network_names
        up_bytes_per_s = group.up_mbit * BYTES_PER_MBIT
        row_s = SUM_BYTES * shape.full_hidden / up_bytes_per_s
        piece_s = PROOF_BYTES * 2 * shape.full_intermediate / up_bytes_per_s + group.expert_ms / 1000
        for member in range(group.count):
            speed = Speed(group.rtt_ms.draw(rng) / 1000, row_s, piece_s)
            devices.append(SimulatedDevice(len(devices), group, networks[member % len(networks)], speed))
    return devices
