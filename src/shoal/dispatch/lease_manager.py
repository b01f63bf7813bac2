"""The connected devices: their grants become leases, and their proven leases a place in the pools."""

from collections import OrderedDict
from typing import TypeVar

import numpy as np

from shoal.dispatch import limits
from shoal.dispatch.devices.bars import Bars
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import COUNTING, Conduct, Event, Timeouts
from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.duties import Duties
from shoal.dispatch.judging.results import Results
from shoal.dispatch.planning.calls import PROBE
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.planning.pool import Carried, Holder, Pool
from shoal.dispatch.planning.probes import load_probe
from shoal.dispatch.register import Register
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables
from shoal.model.experts.work import BOTH, PROOFS
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.market_messages import STAND_IN_SERIAL, Grant

T = TypeVar("T")


class LeaseManager:
    def __init__(
        self,
        tables: Tables,
        planner: Planner,
        results: Results,
        timeouts: Timeouts,
        ticket_secret: bytes,
        lease_s: float,
        rules: Rules,
    ) -> None:
        self.devices: dict[str, ConnectedDevice] = {}
        self.holders: dict[ConnectedDevice, dict[Pool, Holder]] = {}
        self.bars = Bars()
        self.register = Register(self.devices, tables.seats, self.bars)
        self.duties: Duties | None = None
        self.changed: set[str] = set()  # Devices that the market should hear of.
        self.turned_away: dict[str, str] = {}  # Those too, each with the cause.
        self.newly_barred: OrderedDict[str, None] = OrderedDict()  # And those, connected or not.
        self.lease_s, self.heartbeat_s = lease_s, lease_s / rules.heartbeats_a_term
        self._tables, self._planner, self._results, self._timeouts = tables, planner, results, timeouts
        self._secret, self._rules = ticket_secret, rules
        self._left_seats: list[int] = []
        self._doubted: OrderedDict[str, Conduct] = OrderedDict()  # A redial does not clear a doubt.
        self._worked: OrderedDict[str, tuple[float, int]] = OrderedDict()  # Nor what ends a probation.
        # So that a device that redials gets its leases back while the market is away.
        self._remembered: OrderedDict[str, Grant] = OrderedDict()

    def admit(
        self, hello: messages.Hello, connection: Connection, domain: str, now: float
    ) -> ConnectedDevice:
        leases, seats = LeaseSet(self.lease_s, now), self._tables.seats
        device = ConnectedDevice(hello, connection, domain, leases, seats, self._timeouts, self._rules, now)
        seats.carrier[device.seat] = connection.carrier_number if isinstance(connection, Carried) else 0
        if earlier := self.devices.get(device.id):
            earlier.say(messages.Refusal("this identity has connected again from elsewhere", 30.0))
            earlier.connection.close()
            self.remove(earlier, now)
        self.devices[device.id], self.holders[device] = device, {}
        self._planner.probation.on_joined(device)
        device.grant = self._remembered.pop(device.id, None)
        device.joined_at, device.right_pieces = self._worked.pop(device.id, (now, 0))
        if conduct := self._doubted.pop(device.id, None):
            device.conduct, conduct.pong_s = conduct, 0.0
            device.on(Event.UNFIT, now)
        return device

    def remove(self, device: ConnectedDevice, now: float) -> None:
        if device.connected:
            device.connected = False
            del self.devices[device.id]
            self.reconcile(device, now)
            del self.holders[device]
            self._left_seats.append(device.seat)
            self.register.on_gone(device, now)
            if device.right_pieces:
                _remember(self._worked, device.id, (device.joined_at, device.right_pieces))
            if device.grant and device.grant.slots:
                _remember(self._remembered, device.id, device.grant)
            if device.state not in COUNTING and not device.conduct.is_fit(False):
                _remember(self._doubted, device.id, device.conduct)

    def free_seats(self) -> None:
        """Those that devices have left, once no call names them."""
        if self._left_seats:
            seats, calls, left = self._tables.seats, self._tables.calls, np.array(self._left_seats)
            is_named = np.isin(left, calls.seat[calls.taken])
            seats.taken[left[~is_named]], seats.device[left[~is_named]] = False, None
            self._left_seats = left[is_named].tolist()

    def grant(self, grant: Grant, order: tuple[int, int], now: float) -> None:
        self.bars.bar(grant.device, grant.barred_s, now, grant.longest_bar_s)
        if device := self.devices.get(grant.device):
            device.grant, device.grant_order = grant, order
            self.reconcile(device, now)
        else:
            self._remembered.pop(grant.device, None)

    def on_proven(self, holder: Holder, now: float) -> None:
        device = holder.device
        if not holder.lease_ids <= device.proven:
            device.proven |= holder.lease_ids
            self.reconcile(device, now)

    def on_lie(self, device: ConnectedDevice, now: float, offence: str = "a wrong result") -> None:
        if not self.bars.left_s(device.id, now):
            self.bars.offend(device.id, now)
            self._planner.probation.on_lie(device, now)
            _remember(self.newly_barred, device.id, None)
            self.register.on_offence(device, offence, now)
        if current := self.devices.get(device.id):
            self.reconcile(current, now)

    def reconcile(self, device: ConnectedDevice, now: float) -> None:
        """Brings a device's leases, holders and assignment in line with all that is known."""
        self.changed.add(device.id)
        self._assign(device)
        device.was_barred = self.bars.left_s(device.id, now) > 0
        wanted = self._leasable(device, now)
        before = device.leases.by_hash
        device.leases.hold({pool.layer.slices[at].hash for pool, held in wanted.items() for at in held}, now)
        leased = device.leases.by_hash
        if leased != before:
            device.say(messages.Leases([(lease, slice_hash) for slice_hash, lease in leased.items()]))
            device.proven &= set(leased.values())
        for pool in self.holders[device].keys() - wanted.keys():
            self._seat(device, pool, [])
        for pool, held in wanted.items():
            proven = [at for at in held if leased[pool.layer.slices[at].hash] in device.proven]
            self._seat(device, pool, [] if device.leaving or device.is_moving else proven)
            self._prove(device, pool, [at for at in held if at not in proven], now)
        self._results.review_owed(device, now)
        if device.leaving or not device.connected:
            self._planner.probation.on_left(device, now)
        device.needs_a_visit()

    def probe(self, holder: Holder, slices: list[int], now: float) -> None:
        pool, tables = holder.pool, self._tables
        items = load_probe(tables, pool, slices, min(self._rules.probe_pieces, pool.layer.max_pieces))
        # A probe is read against the round trip, and the first pings may have been held up by a herd.
        holder.device.send_ping(now)
        wants = BOTH if tables.seats.next_door[holder.seat] else PROOFS
        self._planner.caller.send(holder, wants, items, PROBE, now)

    def _seat(self, device: ConnectedDevice, pool: Pool, slices: list[int]) -> None:
        """Makes the device the pool's holder of just these slices."""
        holders = self.holders[device]
        if earlier := holders.get(pool):
            if earlier.slices == set(slices) and earlier.lease_ids <= device.proven:
                return
            pool.remove(holders.pop(pool))
        if slices:
            holders[pool] = Holder(device, pool, slices, self._secret)
            pool.add(holders[pool])

    def _assign(self, device: ConnectedDevice) -> None:
        if self.duties and device.grant and device.grant_order:
            if device.assignment and device.grant_order[1] == STAND_IN_SERIAL:
                return  # A device between leases takes any word, and may have had a newer one elsewhere.
            assignment = self.duties.assignment(device.grant, device.grant_order)
            if assignment and assignment != device.assignment:
                device.assignment = assignment
                device.say(assignment)

    def _leasable(self, device: ConnectedDevice, now: float) -> dict[Pool, list[int]]:
        """The slices of each pool that the device is granted, and says that it has and can compute."""
        if not (device.connected and device.pace.timed and device.grant):
            return {}
        if device.leases.expired(now) or self.bars.left_s(device.id, now):
            return {}
        cached = set(device.slice_cache.cached_among(device.granted))
        slots = {slot for slot in device.grant.slots if slot[1] in cached}
        cells = {cell for cell, _ in slots}
        return {
            policy.pool: [
                at for at, info in enumerate(policy.pool.layer.slices) if (cell, info.hash) in slots
            ]
            for (cell, _), policy in self._planner.policies.items()
            if cell in cells and policy.pool.layer.arithmetic <= device.arithmetic
        }

    def _prove(self, device: ConnectedDevice, pool: Pool, slices: list[int], now: float) -> None:
        owed = self._planner.caller.owed[device.seat]
        if not slices or device.leaving or device.is_moving or len(owed) >= limits.CALLS_OWED_TO_PROVE:
            return
        asked = {lease for call in owed.values() for lease in call.holder.lease_ids}
        slices = [at for at in slices if device.leases.by_hash[pool.layer.slices[at].hash] not in asked]
        most = pool.layer.max_pieces
        for some in (slices[start : start + most] for start in range(0, len(slices), most)):
            self.probe(Holder(device, pool, some, self._secret), some, now)


def _remember(by_device: OrderedDict[str, T], device_id: str, value: T) -> None:
    by_device[device_id] = value
    if len(by_device) > limits.REMEMBERED_DEVICES:
        by_device.popitem(last=False)
