"""A market with scripted devices, for tests of single rules."""

import copy
from collections import Counter

from shoal.market.catalogue import Layers, Offering
from shoal.market.market import Market
from shoal.market.rules import Rules
from shoal.model.format import SliceInfo
from shoal.steward.placement import resize
from shoal.wire.cluster_map import cells_by_id
from shoal.wire.market_messages import DeviceReport, Grant, Report, Speed

SIZE = 1000
STEP_S = 0.25


def layers(
    count: int, slices: int, version: str = "a", changed: int | None = None, size: int = SIZE, last: int = 0
) -> Layers:
    """Only the first `changed` slices of each layer differ from version "a". The last may be shorter."""

    def info(layer: int, place: int) -> SliceInfo:
        name = version if changed is None or place < changed else "a"
        size_bytes = last if last and place == slices - 1 else size
        return SliceInfo(f"{name}/{layer}/{place}", layer, 16 * place, 16, size_bytes)

    return [[info(layer, place) for place in range(slices)] for layer in range(count)]


def _sizes(*models: Layers) -> dict[str, int]:
    return {info.hash: info.size_bytes for model in models for layer in model for info in layer}


def volunteer(name: str, slices: int, network: str = "home", rtt_s: float = 0.02) -> DeviceReport:
    return DeviceReport(
        name, network, slices * SIZE, [], None, 0, None, [], True, False, 0.0, Speed(rtt_s, 0.0, 0.0)
    )


class Bazaar:
    """Each step, a device downloads one slice and proves those that it had, unless it is told not to."""

    def __init__(
        self,
        model: Layers,
        cells_per_layer: int = 1,
        rules: Rules | None = None,
        drafting: frozenset[str] = frozenset(),
    ) -> None:
        self.now = 100.0
        self.devices: dict[str, DeviceReport] = {}
        self.grants: dict[str, Grant] = {}
        self.stalled: set[str] = set()
        self.lost: set[str] = set()  # Slices that nobody can fetch.
        self.mute: set[str] = set()
        self.links: dict[str, float] = {}  # Bytes a second, for devices whose downloads take time.
        self.partial: dict[str, tuple[str, float]] = {}
        self.arithmetic: dict[str, int] = {}
        self.picks: dict[str, list[list[int]]] = {}
        self.is_staged = False
        self.downloads = 0
        self.dispatchers = ["one", "two"]
        self.demand: list[tuple[int, str, float]] = []
        self.draining_demand: list[tuple[int, str, float]] = []
        self.waits: list[tuple[int, str, float]] = []
        self._cells = list(cells_by_id(resize([], len(model), cells_per_layer)))
        self._rules, self._sizes = rules, _sizes(model)
        self._offering = Offering(self._cells, {"a": model}, "a", drafting=drafting)
        self.elect()

    def elect(self) -> None:
        self.market = Market(self._rules)
        self.market.origin_bytes_per_s = 1e12
        self.market.follow(self._offering, self.now)

    def offer(self, serving: str, **versions: Layers) -> None:
        self._offering = Offering(
            self._cells,
            versions,
            serving,
            self.arithmetic,
            self.picks,
            self.is_staged,
            self._offering.drafting,
            successor=list(versions)[-1],
        )
        self._sizes |= _sizes(*versions.values())
        self.market.follow(self._offering, self.now)

    def resize(self, cells_per_layer: int) -> None:
        versions = self._offering.versions
        self._cells = list(cells_by_id(resize([], len(versions["a"]), cells_per_layer)))
        self.offer("a", **versions)

    def join(self, prefix: str, count: int, slices: int, network: str = "home") -> list[DeviceReport]:
        devices = [volunteer(f"{prefix}{number}", slices, network) for number in range(count)]
        self.devices |= {device.device: device for device in devices}
        return devices

    def leave(self, device: DeviceReport) -> None:
        del self.devices[device.device]
        device.granted, device.proven = None, []
        for dispatcher in self.dispatchers:
            self.market.report(dispatcher, Report([], [device.device], []), self.now)

    def run(self, seconds: float, may_decide: bool = True) -> None:
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for dispatcher in self.dispatchers:
                reports = [copy.copy(device) for device in self.devices.values()]
                report = Report(reports, [], self.demand, self.waits, draining_demand=self.draining_demand)
                self.market.report(dispatcher, report, self.now)
            for grants in self.market.clear(self.now, may_decide).values():
                for grant in grants:
                    self.grants[grant.device] = grant
                    self.devices[grant.device].granted = grant.slots
            moving = sum(bool(device.loading) for device in self.devices.values())
            for device in self.devices.values():
                self._act(device, self.market.origin_bytes_per_s / max(1, moving))

    def holders(self, version: str = "a") -> list[int]:
        """By slot of the version: the devices that have proven it."""
        counts = Counter(
            slot
            for device in self.devices.values()
            for slot in device.granted or ()
            if slot[1] in device.proven
        )
        return [counts[slot.key] for slot in self.market.holdings.catalogue.by_version[version]]

    def _act(self, device: DeviceReport, origin_share: float) -> None:
        wanted = [digest for _, digest in device.granted or ()]
        if device.device not in self.mute:
            device.proven = [digest for digest in wanted if digest in device.cached]
        missing = next((digest for digest in wanted if digest not in device.cached), None)
        self.downloads += missing is not None and missing != device.loading
        device.loading = missing
        is_sent = missing and missing not in self.lost and device.device not in self.stalled
        if is_sent and self._load(device, origin_share):
            kept = sorted(device.cached, key=lambda digest: digest not in wanted)
            while kept and kept[-1] not in wanted and self._bytes([*kept, missing]) > device.budget_bytes:
                kept.pop()
            device.cached, device.loading = [*kept, missing], None

    def _bytes(self, digests: list[str]) -> int:
        return sum(self._sizes.get(digest, SIZE) for digest in digests)

    def _load(self, device: DeviceReport, origin_share: float) -> bool:
        if device.device not in self.links:
            return True
        digest, loaded = self.partial.get(device.device, ("", 0.0))
        loaded = loaded * (digest == device.loading) + STEP_S * min(self.links[device.device], origin_share)
        self.partial[device.device], device.loaded_bytes = (device.loading, loaded), loaded
        return loaded >= SIZE


def cells(device: DeviceReport) -> set[int]:
    return {cell for cell, _ in device.granted or ()}
