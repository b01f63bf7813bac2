"""The connected devices: their grants become leases, and their proven leases a place in the pools."""

from collections import OrderedDict

from shoal.dispatch import probes
from shoal.dispatch.bars import Bars
from shoal.dispatch.catalog import Catalog
from shoal.dispatch.device import Device
from shoal.dispatch.pool import Holding, Pool
from shoal.dispatch.router import Router
from shoal.model.experts.work import BOTH
from shoal.wire import messages
from shoal.wire.market_messages import Grant

MAX_REMEMBERED_GRANTS = 20_000
# A device can ask for new leases at will, and each costs a probe that it need not answer.
MAX_CALLS_OWED_TO_PROVE = 256


class Roster:
    def __init__(self, router: Router, ticket_secret: bytes) -> None:
        self.devices: dict[str, Device] = {}
        self.bars = Bars()
        self.catalog: Catalog | None = None
        self.changed: set[str] = set()  # Devices that the market should hear of.
        self._router, self._secret = router, ticket_secret
        # So that a device that redials gets its leases back while the market is away.
        self._remembered: OrderedDict[str, Grant] = OrderedDict()

    def admit(self, device: Device, now: float) -> None:
        if earlier := self.devices.get(device.id):
            earlier.say(messages.Refusal("this identity has connected again from elsewhere", 30.0))
            earlier.connection.close()
            self.remove(earlier, now)
        self.devices[device.id] = device
        device.grant = self._remembered.pop(device.id, None)

    def remove(self, device: Device, now: float) -> None:
        if device.connected:
            device.connected = False
            del self.devices[device.id]
            self.reconcile(device, now)
            device.calls.clear()
            if device.grant and device.grant.slots:
                self._remembered[device.id] = device.grant
                if len(self._remembered) > MAX_REMEMBERED_GRANTS:
                    self._remembered.popitem(last=False)

    def grant(self, grant: Grant, order: tuple[int, int], now: float) -> None:
        self.bars.bar(grant.device, grant.barred_s, now)
        if device := self.devices.get(grant.device):
            device.grant, device.grant_order = grant, order
            self.reconcile(device, now)
        else:
            self._remembered.pop(grant.device, None)

    def on_proven(self, holding: Holding, now: float) -> None:
        device = holding.device
        if not holding.lease_ids <= device.proven:
            device.proven |= holding.lease_ids
            self.reconcile(device, now)
            self._router.unpark(now)

    def on_wrong(self, device: Device, now: float) -> None:
        self.bars.offend(device.id, now)
        if current := self.devices.get(device.id):
            self.reconcile(current, now)

    def reconcile(self, device: Device, now: float) -> None:
        """Brings a device's leases, holdings and assignment in line with all that is known."""
        self.changed.add(device.id)
        self._assign(device)
        wanted = self._leasable(device, now)
        before = device.leases.by_hash
        device.leases.hold({pool.layer.slices[at].hash for pool, held in wanted.items() for at in held}, now)
        leased = device.leases.by_hash
        if leased != before:
            device.say(messages.Leases([(lease, slice_hash) for slice_hash, lease in leased.items()]))
            device.proven &= set(leased.values())
        for pool, holding in device.holdings.items():
            pool.remove(holding)
        device.holdings = {}
        for pool, held in wanted.items():
            proven = [at for at in held if leased[pool.layer.slices[at].hash] in device.proven]
            if proven and not device.leaving:
                device.holdings[pool] = Holding(device, pool.layer, proven, self._secret)
                pool.add(device.holdings[pool])
            self._prove(device, pool, [at for at in held if at not in proven], now)
        self._router.pass_on_unleased(device, now)

    def time(self, device: Device, now: float) -> None:
        """Measures a device that has had no calls lately."""
        holding = next(iter(device.holdings.values()))
        self._router.send(holding, *probes.timing_call(holding, device.probes), 0, now)
        device.probes += 1
        device.probe_pause_s = probes.pause_s(device.probes)

    def _assign(self, device: Device) -> None:
        if self.catalog and device.grant and device.grant_order:
            assignment = self.catalog.assignment(device.grant, device.grant_order)
            if assignment and assignment != device.assignment:
                device.assignment = assignment
                device.say(assignment)

    def _leasable(self, device: Device, now: float) -> dict[Pool, list[int]]:
        """The slices of each pool that the device is granted, and says that it has."""
        if not (device.connected and device.timed and device.grant):
            return {}
        if device.leases.expired(now) or self.bars.left_s(device.id, now):
            return {}
        cached = set(device.shelf.cached)
        slots = {slot for slot in device.grant.slots if slot[1] in cached}
        cells = {cell for cell, _ in slots}
        return {
            planner.pool: [
                at for at, info in enumerate(planner.pool.layer.slices) if (cell, info.hash) in slots
            ]
            for (cell, _), planner in self._router.planners.items()
            if cell in cells
        }

    def _prove(self, device: Device, pool: Pool, slices: list[int], now: float) -> None:
        if not slices or device.leaving or len(device.calls) >= MAX_CALLS_OWED_TO_PROVE:
            return
        asked = {lease for call in device.calls.values() for lease in call.holding.lease_ids}
        slices = [at for at in slices if device.leases.by_hash[pool.layer.slices[at].hash] not in asked]
        most = pool.layer.max_pieces
        for start in range(0, len(slices), most):
            holding = Holding(device, pool.layer, slices[start : start + most], self._secret)
            self._router.send(holding, BOTH, probes.proving_items(holding), 0, now)
