"""A dispatcher's side of the market: it reports devices and demand, and takes the newest epoch's grants."""

from collections import Counter

from shoal.dispatch.device import Device
from shoal.dispatch.roster import Roster
from shoal.dispatch.router import Router
from shoal.wire.market_messages import DeviceReport, Grants, Report, Speed

# A device's speed is reported again when a typical call's time has changed by this factor.
SPEED_CHANGE = 1.5


class Reports:
    def __init__(self, roster: Roster, router: Router) -> None:
        self.epoch = 0
        self.market: object = None  # Whichever link last showed the newest epoch.
        self._roster, self._router = roster, router

    @property
    def _map_epoch(self) -> int:
        """A dispatcher that has just started has met no market, but its map shows who was deposed."""
        return self._roster.catalog.epoch if self._roster.catalog else 0

    def follow(self, market: object, epoch: int) -> bool:
        """A market has dialled. Returns False if it is a deposed one."""
        if epoch < max(self.epoch, self._map_epoch):
            return False
        self.market, self.epoch = market, epoch
        self._roster.changed = set(self._roster.devices)
        return True

    def take_grants(self, market: object, grants: Grants, now: float) -> None:
        if market is self.market and self.epoch >= self._map_epoch:
            for grant in grants.grants:
                self._roster.grant(grant, (self.epoch, grants.serial), now)

    def notice(self, device: Device, answering: bool) -> None:
        pace = device.pace
        call_s = pace.rtt_s + pace.row_s + pace.piece_s
        changed_speed = not 1 / SPEED_CHANGE < device.reported_call_s / call_s < SPEED_CHANGE
        if answering != device.answering or changed_speed:
            device.answering, device.reported_call_s = answering, call_s
            self._roster.changed.add(device.id)

    def next_report(self, now: float) -> Report:
        roster = self._roster
        changed, roster.changed = roster.changed, set()
        demand: Counter[tuple[int, str]] = Counter()
        for (cell, _), planner in self._router.planners.items():
            demand.update(
                {(cell, slice_hash): count for slice_hash, count in planner.pool.take_demand().items()}
            )
        present = [roster.devices[device] for device in changed if device in roster.devices]
        return Report(
            devices=[self._describe(device, now) for device in present if device.timed],
            gone=[device for device in changed if device not in roster.devices],
            demand=[(cell, slice_hash, float(pieces)) for (cell, slice_hash), pieces in demand.items()],
        )

    def _describe(self, device: Device, now: float) -> DeviceReport:
        pace, measured = device.pace, bool(device.answered_at)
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
            answering=device.answering,
            leaving=device.leaving,
            barred_s=self._roster.bars.left_s(device.id, now),
            speed=Speed(pace.rtt_s, pace.row_s if measured else 0.0, pace.piece_s if measured else 0.0),
            name=device.name,
            owner=device.owner,
        )
