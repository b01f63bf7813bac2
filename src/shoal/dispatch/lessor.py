"""The connected devices: their grants become leases, and their proven leases a place in the pools."""

from collections import OrderedDict
from typing import TypeVar

from shoal.dispatch.devices.bars import Bars
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.devices.pace import Pace
from shoal.dispatch.devices.standing import Standing
from shoal.dispatch.devices.table import PaceTable
from shoal.dispatch.duties import Duties
from shoal.dispatch.planning.calls import Purpose
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.planning.probes import probe_items
from shoal.dispatch.router import Router
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import BOTH, PROOFS
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.market_messages import Grant

MAX_REMEMBERED = 20_000
# A device can ask for new leases at will, and each costs a probe that it need not answer.
MAX_CALLS_OWED_TO_PROVE = 256
HEARTBEATS_A_TERM = 6

T = TypeVar("T")


class Lessor:
    def __init__(
        self, router: Router, table: PaceTable, ticket_secret: bytes, lease_s: float, rules: Rules
    ) -> None:
        self.devices: dict[str, ConnectedDevice] = {}
        self.holders: dict[ConnectedDevice, dict[Pool, Holder]] = {}
        self.bars = Bars()
        self.duties: Duties | None = None
        self.changed: set[str] = set()  # Devices that the market should hear of.
        self.lease_s, self.heartbeat_s = lease_s, lease_s / HEARTBEATS_A_TERM
        self._router, self._table, self._secret, self._rules = router, table, ticket_secret, rules
        self._doubted: OrderedDict[str, Standing] = OrderedDict()  # A redial does not clear a doubt.
        # So that a device that redials gets its leases back while the market is away.
        self._remembered: OrderedDict[str, Grant] = OrderedDict()

    def admit(
        self, hello: messages.Hello, connection: Connection, domain: str, now: float
    ) -> ConnectedDevice:
        leases, pace = LeaseSet(self.lease_s, now), Pace(self._table, self._rules)
        device = ConnectedDevice(hello, connection, domain, leases, pace, self._rules, now)
        if earlier := self.devices.get(device.id):
            earlier.say(messages.Refusal("this identity has connected again from elsewhere", 30.0))
            earlier.connection.close()
            self.remove(earlier, now)
        self.devices[device.id], self.holders[device], self._router.calls.owed[device] = device, {}, {}
        device.grant = self._remembered.pop(device.id, None)
        device.standing = self._doubted.pop(device.id, device.standing)
        device.publish()
        return device

    def remove(self, device: ConnectedDevice, now: float) -> None:
        if device.connected:
            device.connected = False
            del self.devices[device.id]
            self.reconcile(device, now)
            del self.holders[device], self._router.calls.owed[device]
            self._table.vacate(device.pace.seat)
            if device.grant and device.grant.slots:
                _remember(self._remembered, device.id, device.grant)
            if device.standing.doubted:
                _remember(self._doubted, device.id, device.standing)

    def grant(self, grant: Grant, order: tuple[int, int], now: float) -> None:
        self.bars.bar(grant.device, grant.barred_s, now)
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

    def on_lie(self, device: ConnectedDevice, now: float) -> None:
        self.bars.offend(device.id, now)
        if current := self.devices.get(device.id):
            self.reconcile(current, now)

    def reconcile(self, device: ConnectedDevice, now: float) -> None:
        """Brings a device's leases, holders and assignment in line with all that is known."""
        self.changed.add(device.id)
        self._assign(device)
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
            self._seat(device, pool, [] if device.leaving else proven)
            self._prove(device, pool, [at for at in held if at not in proven], now)
        self._router.pass_on_unleased(device, now)

    def probe(self, holder: Holder, slices: list[int], now: float) -> None:
        items = probe_items(holder, slices, min(self._rules.probe_pieces, holder.pool.layer.max_pieces))
        # A probe is read against the round trip, and the first pings may have been held up by a herd.
        holder.device.send_ping(now)
        wants = BOTH if holder.device.is_next_door else PROOFS
        self._router.calls.send(holder, wants, items, Purpose.PROBE, now)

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
            assignment = self.duties.assignment(device.grant, device.grant_order)
            if assignment and assignment != device.assignment:
                device.assignment = assignment
                device.say(assignment)

    def _leasable(self, device: ConnectedDevice, now: float) -> dict[Pool, list[int]]:
        """The slices of each pool that the device is granted, and says that it has."""
        if not (device.connected and device.timed and device.grant):
            return {}
        if device.leases.expired(now) or self.bars.left_s(device.id, now):
            return {}
        cached = set(device.shelf.cached)
        slots = {slot for slot in device.grant.slots if slot[1] in cached}
        cells = {cell for cell, _ in slots}
        return {
            policy.pool: [
                at for at, info in enumerate(policy.pool.layer.slices) if (cell, info.hash) in slots
            ]
            for (cell, _), policy in self._router.policies.items()
            if cell in cells
        }

    def _prove(self, device: ConnectedDevice, pool: Pool, slices: list[int], now: float) -> None:
        owed = self._router.calls.owed[device]
        if not slices or device.leaving or len(owed) >= MAX_CALLS_OWED_TO_PROVE:
            return
        asked = {lease for call in owed.values() for lease in call.holder.lease_ids}
        slices = [at for at in slices if device.leases.by_hash[pool.layer.slices[at].hash] not in asked]
        most = pool.layer.max_pieces
        for some in (slices[start : start + most] for start in range(0, len(slices), most)):
            self.probe(Holder(device, pool, some, self._secret), some, now)


def _remember(by_device: OrderedDict[str, T], device_id: str, value: T) -> None:
    by_device[device_id] = value
    if len(by_device) > MAX_REMEMBERED:
        by_device.popitem(last=False)
