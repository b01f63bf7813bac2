"""A dispatcher's side of the market: it reports devices and demand, and takes the newest epoch's grants."""

import math
from collections import Counter

import numpy as np
from msgspec.structs import astuple

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import COUNTING, IN_DOUBT
from shoal.dispatch.duties import Duties
from shoal.dispatch.lease_manager import LeaseManager
from shoal.dispatch.outbox import Link
from shoal.dispatch.planning.gauge import waits_s
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.rules import Rules
from shoal.wire.market_messages import DeviceReport, Grants, Lead, Report


def devices_a_report(dispatchers: int) -> int:
    return min(limits.DEVICES_A_REPORT, math.ceil(limits.DEVICES_IN_ALL_REPORTS / dispatchers))


class Reports:
    def __init__(self, lease_manager: LeaseManager, planner: Planner, rules: Rules) -> None:
        self.epoch = 0
        self.market: Link | None = None  # Whichever last showed the newest epoch.
        self.led_at = -math.inf  # When it last reported to a market that can place devices.
        self._confirms_only = False
        self._asked_at = -math.inf  # For the credit of the devices on probation.
        self._lease_manager, self._planner, self._rules = lease_manager, planner, rules

    @property
    def _map_epoch(self) -> int:
        """A dispatcher that has just started has met no market, but its map shows who was deposed."""
        return self._lease_manager.duties.epoch if self._lease_manager.duties else 0

    def follow(self, market: Link, lead: Lead, now: float) -> None:
        is_needless = lead.stands_in and self.market and lead.epoch == self.epoch
        if is_needless or lead.epoch < max(self.epoch, self._map_epoch):
            market.close()
            return
        if self.market:
            self.market.close()
        self.market, self.epoch, self._confirms_only = market, lead.epoch, False
        self._lease_manager.changed = set(self._lease_manager.devices)
        self.send(now)

    def take_grants(self, market: Link, grants: Grants, now: float) -> None:
        if market is self.market and self.epoch >= self._map_epoch:
            self._confirms_only = grants.confirms_only
            for grant in grants.grants:
                self._lease_manager.grant(grant, (self.epoch, grants.serial), now)
            for name, pieces in grants.credited.items():
                if device := self._lease_manager.devices.get(name):
                    device.right_pieces = max(device.right_pieces, pieces)

    def notice(self, device: ConnectedDevice, now: float) -> None:
        answering, slow = (
            device.state in COUNTING and not device.leases.expired(now),
            device.state in IN_DOUBT,
        )
        call_s, change = sum(astuple(device.pace.speed)), self._rules.speed_change
        if device.reported[:2] != (answering, slow) or not 1 / change < device.reported[2] / call_s < change:
            device.reported = answering, slow, call_s
            self._lease_manager.changed.add(device.id)

    def send(self, now: float) -> None:
        devices = self._lease_manager.devices
        changed, self._lease_manager.changed = self._lease_manager.changed, set()
        turned_away, self._lease_manager.turned_away = self._lease_manager.turned_away, {}
        demand: Counter[tuple[int, str]] = Counter()
        draining_demand: list[tuple[int, str, float]] = []
        waits: list[tuple[int, str, float]] = []
        for (cell, version), policy in self._planner.policies.items():
            pool, slices = policy.pool, policy.pool.layer.slices
            asked = {(cell, slices[at].hash): pool.demand.item(at) for at in np.flatnonzero(pool.demand)}
            demand.update(asked)
            if self._lease_manager.duties and version != self._lease_manager.duties.serving:
                draining_demand += [(*slot, float(pieces)) for slot, pieces in asked.items()]
            pool.demand.fill(0)
            units = waits_s(pool, now) / pool.ranking.unit_s
            waits += [(cell, slices[at].hash, units.item(at)) for at in np.flatnonzero(units)]
        if self.market:
            # What the market knows of one that has redialled is of a connection that has ended.
            timed = {device for device in changed if device in devices and devices[device].pace.timed}
            bars, barred = self._lease_manager.bars, self._lease_manager.newly_barred
            report = Report(
                devices=self._describe_some([devices[device] for device in timed], now),
                gone=list(changed - timed),
                demand=[(cell, slice_hash, float(pieces)) for (cell, slice_hash), pieces in demand.items()],
                waits=waits,
                turned_away=turned_away,
                draining_demand=draining_demand,
                is_partial=bool(self._lease_manager.changed),
                bars={device: (bars.left_s(device, now), bars.longest_s(device)) for device in barred},
                on_probation=self._to_ask_about(now),
            )
            barred.clear()
            self.market.send(report)
            if not self._confirms_only:
                self.led_at = now

    def _to_ask_about(self, now: float) -> list[str]:
        """They may have worked at another dispatcher, or before this one began. A standby asks too."""
        if now < self._asked_at + self._rules.round_s:
            return []
        if devices := list(self._planner.on_probation()):
            self._asked_at = now
        return devices

    def _describe_some(self, devices: list[ConnectedDevice], now: float) -> list[DeviceReport]:
        """As many as one report may hold: those at work first, and then those that list the least."""
        duties, room = self._lease_manager.duties, limits.HASHES_A_REPORT
        described: list[DeviceReport] = []
        for device in sorted(
            devices, key=lambda device: (not device.proven, len(device.slice_cache.short_hashes))
        ):
            if duties and room > 0 and len(described) < devices_a_report(duties.dispatcher_count):
                room -= len(device.slice_cache.short_hashes) + len(device.grant.slots if device.grant else ())
                described.append(self._describe(device, duties, now))
            else:
                self._lease_manager.changed.add(device.id)
        return described

    def _describe(self, device: ConnectedDevice, duties: Duties, now: float) -> DeviceReport:
        answering, slow, _ = device.reported
        return DeviceReport(
            device=device.id,
            domain=device.domain,
            budget_bytes=device.budget_bytes,
            cached=device.slice_cache.cached_among(duties.offered, device.granted),  # Its map may be behind.
            loading=device.slice_cache.loading,
            loaded_bytes=device.slice_cache.loaded_bytes,
            granted=device.grant.slots if device.grant and device.grant_order else None,
            proven=[
                slice_hash for slice_hash, lease in device.leases.by_hash.items() if lease in device.proven
            ],
            answering=answering,
            leaving=device.leaving,
            barred_s=self._lease_manager.bars.left_s(device.id, now),
            speed=device.pace.speed,
            name=device.name,
            owner=device.owner,
            slow=slow,
            release=device.release,
            arithmetic=device.arithmetic,
        )
