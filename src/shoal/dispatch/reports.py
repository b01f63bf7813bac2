"""A dispatcher's side of the market: it reports devices and demand, and takes the newest epoch's grants."""

from collections import Counter

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.engines.outbox import Link
from shoal.dispatch.lessor import Lessor
from shoal.dispatch.router import Router
from shoal.wire.market_messages import DeviceReport, Grants, Report, Speed

# A device's speed is reported again when its unit, or the time that a row keeps it busy, changes so much.
SPEED_CHANGE = 1.5


class Reports:
    def __init__(self, lessor: Lessor, router: Router) -> None:
        self.epoch = 0
        self.market: Link | None = None  # Whichever last showed the newest epoch.
        self._lessor, self._router = lessor, router

    @property
    def _map_epoch(self) -> int:
        """A dispatcher that has just started has met no market, but its map shows who was deposed."""
        return self._lessor.duties.epoch if self._lessor.duties else 0

    def follow(self, market: Link, epoch: int, now: float) -> None:
        if epoch < max(self.epoch, self._map_epoch):
            market.close()
            return
        if self.market:
            self.market.close()
        self.market, self.epoch = market, epoch
        self._lessor.changed = set(self._lessor.devices)
        self.send(now)

    def take_grants(self, market: Link, grants: Grants, now: float) -> None:
        if market is self.market and self.epoch >= self._map_epoch:
            for grant in grants.grants:
                self._lessor.grant(grant, (self.epoch, grants.serial), now)

    def notice(self, device: ConnectedDevice, now: float) -> None:
        pace = device.pace
        answering, slow = device.counts and not device.leases.expired(now), not device.standing.counts
        call_s = pace.unit_s + pace.sum_s
        if (
            device.reported[:2] != (answering, slow)
            or not 1 / SPEED_CHANGE < device.reported[2] / call_s < SPEED_CHANGE
        ):
            device.reported = answering, slow, call_s
            self._lessor.changed.add(device.id)

    def send(self, now: float) -> None:
        devices = self._lessor.devices
        changed, self._lessor.changed = self._lessor.changed, set()
        demand: Counter[tuple[int, str]] = Counter()
        waits: list[tuple[int, str, float]] = []
        for (cell, _), policy in self._router.policies.items():
            pool, slices = policy.pool, policy.pool.layer.slices
            demand.update({(cell, slices[at].hash): pieces for at, pieces in pool.demand.items()})
            pool.demand.clear()
            waits += [(cell, slices[at].hash, s / pool.unit_s) for at, s in policy.waits_s(now).items()]
        if self.market:
            present = [devices[device] for device in changed if device in devices]
            report = Report(
                devices=[self._describe(device, now) for device in present if device.timed],
                gone=[device for device in changed if device not in devices],
                demand=[(cell, slice_hash, float(pieces)) for (cell, slice_hash), pieces in demand.items()],
                waits=waits,
            )
            self.market.send(report)

    def _describe(self, device: ConnectedDevice, now: float) -> DeviceReport:
        pace, (answering, slow, _) = device.pace, device.reported
        busy_s = (pace.sum_s, pace.proof_s + pace.expert_s) if pace.measured else (0.0, 0.0)
        return DeviceReport(
            device=device.id,
            domain=device.domain,
            budget_bytes=device.budget_bytes,
            cached=device.shelf.cached,
            loading=device.shelf.loading,
            loaded_bytes=device.shelf.loaded_bytes,
            granted=device.grant.slots if device.grant and device.grant_order else None,
            proven=[
                slice_hash for slice_hash, lease in device.leases.by_hash.items() if lease in device.proven
            ],
            answering=answering,
            leaving=device.leaving,
            barred_s=self._lessor.bars.left_s(device.id, now),
            speed=Speed(pace.trip_s, *busy_s),
            name=device.name,
            owner=device.owner,
            slow=slow and not device.absent,
        )
