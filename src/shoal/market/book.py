"""Supply, demand and prices: what one more holder is worth to each slot.

    price = risk_weight x (risk now - risk with this device) + load_weight x (demand / capacity)^2
    risk  = 10^-independent holders

A slot with no holder, and none on the way, outranks every price. Next comes one that lacks its
reserve: the holders that each slot keeps, in a fleet with room to spare, however busy the others are.
"""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import RETIRED, Catalogue, Slot
from shoal.market.devices import AWAY, COMING, LIVE, NONE, Device, Holding, Network, Standing
from shoal.market.rules import Rules

FIRST_COPY = 1e9
RESERVE_WEIGHT = 1e8  # Takes the place of `risk_weight`, to outbid any load.
ENOUGH_HOLDERS = 3  # With fewer, a hedge and its hedge have nowhere to go.
MAX_UTILISATION = 1000.0
IDLE_DEMAND = 0.01  # Keeps capacity even before the first chat.
RISKLESS_HOLDERS = 32
MAX_DEPTH = 16  # Further holders on one network add no safety.

Prices = NDArray[np.float64]


class Book:
    def __init__(self, catalogue: Catalogue, rules: Rules) -> None:
        self._rules = rules
        self.coming = 0
        self.load_margin = 1.0  # Above 1 while loads are in doubt, so that holders stay where they are.
        self._reserve = 0
        self._weight = [rules.same_network**depth for depth in range(MAX_DEPTH)] + [0.0]
        self._independence = np.cumsum([0.0, *self._weight]).tolist()
        self._relief = 1 - 10.0 ** -np.array(self._weight)
        self._layer_capacity = self._slice_capacity = 0.0
        self.restock(catalogue)

    def restock(self, catalogue: Catalogue) -> None:
        """Slots carry their own supply, so only the prices are posted anew."""
        self.catalogue, size = catalogue, len(catalogue.slots)
        self.risk: Prices = np.zeros(size)
        self.load: Prices = np.zeros(size)
        self.few = np.ones(size, dtype=bool)
        self._one_network = np.zeros(size, dtype=bool)
        self.unsupplied = sum(not slot.present for slot in catalogue.slots)
        for slot in catalogue.slots:
            self._post(slot)

    def enter(self, device: Device, holding: Holding, standing: Standing, capacity: float) -> None:
        """Count a holding anew."""
        slot, before, booked = holding.slot, holding.standing, holding.capacity
        holding.standing, holding.capacity = standing, capacity
        if before is not NONE:
            self._count(device, slot, before, -booked, -1)
        if standing is not NONE:
            self._count(device, slot, standing, capacity, 1)
        if slot.index == RETIRED:
            return
        arrivals = (standing is LIVE or standing is COMING) - (before is LIVE or before is COMING)
        if arrivals:
            self._count_on_network(device.network, slot, arrivals)
        # Most entries only turn a holder on the way into a live one, which changes no price.
        if arrivals or capacity != booked or slot.away or before is AWAY:
            self._post(slot)

    def reprice(self, elapsed_s: float, window_s: float) -> None:
        """Fold the pieces asked in the last `elapsed_s` into each slot's demand."""
        slots = self.catalogue.slots
        weight = min(1.0, elapsed_s / window_s)
        for slot in slots:
            slot.measured_demand += weight * (slot.asked / elapsed_s - slot.measured_demand)
            slot.asked = 0.0
        mean = sum(slot.measured_demand for slot in slots) / self.catalogue.version_slots
        floor = max(IDLE_DEMAND, self._rules.demand_floor * mean)
        # Prices see only part of the whole-layer holders' capacity, so they see only that part of demand.
        seen = self._slice_capacity + self._layer_capacity
        total = self._slice_capacity + self._layer_capacity / self._rules.layer_holder_share
        visible = seen / total if seen > IDLE_DEMAND else 1.0
        mean_holders = sum(slot.present for slot in slots) / max(1, len(slots))
        self._reserve = min(ENOUGH_HOLDERS, int(self._rules.reserve_share * mean_holders))
        for slot in slots:
            slot.demand = visible * max(slot.measured_demand, 0.0 if slot.draining else floor)
            self._post(slot)

    @property
    def ceiling(self) -> float:
        """No price has a better claim on the origin than this."""
        return FIRST_COPY if self.unsupplied else self._rules.urgent_price

    def prices(self, network: Network) -> Prices:
        """By slot, for a device on this network."""
        prices: Prices = self._relief.take(network.holders, mode="clip")
        prices *= self.risk
        prices += self.load
        return prices

    def posted(self) -> Prices:
        """By slot, for a device on a network of its own: the highest that anyone is offered."""
        prices: Prices = self.risk * self._relief[0] + self.load
        return prices

    def scarce(self, network: Network) -> NDArray[np.bool_]:
        """By slot: whether it is worth a device's holding slices of two layers."""
        scarce: NDArray[np.bool_] = self.few | (self._one_network & (network.holders == 0))
        return scarce

    def scarce_without(self, device: Device, slot: Slot) -> bool:
        """Like `scarce`, on the other live holders alone."""
        if len(slot.live) - (device in slot.live) < ENOUGH_HOLDERS:
            return True
        if len(slot.live) == slot.present and slot.networks > 2:
            return False
        networks = {holder.network for holder in slot.live if holder is not device}
        return len(networks) == 1 and device.network not in networks

    def staying(self, device: Device, holding: Holding) -> float:
        """The price that the slot would offer this device if it left. Only live holders count."""
        slot = holding.slot
        if len(slot.live) < 2:
            return float("inf")
        value = self.load_margin * self._load_price(slot.demand, slot.live_capacity - holding.capacity)
        if len(slot.live) < RISKLESS_HOLDERS or slot.networks < ENOUGH_HOLDERS * 2:
            if len(slot.live) == slot.present:
                depth = device.network.holders.item(slot.index) - 1
                independence = slot.independence - self._weight[min(depth, MAX_DEPTH)]
            else:
                others = Counter([holder.network for holder in slot.live if holder is not device])
                depth = others[device.network]
                independence = sum([self._independence[min(n, MAX_DEPTH)] for n in others.values()])
            relief = self._relief.item(min(depth, MAX_DEPTH))
            value += self._risk_price(len(slot.live) - 1, independence) * relief
        return value

    def _count(self, device: Device, slot: Slot, standing: Standing, capacity: float, sign: int) -> None:
        if standing is AWAY:
            slot.away += sign
            slot.away_capacity += capacity
            return
        if standing is COMING:
            self.coming += sign
        else:
            slot.live_capacity += capacity
            if sign > 0:
                slot.live[device] = None
            else:
                del slot.live[device]
        slot.capacity += capacity
        if device.shelf:
            self._layer_capacity += capacity
        else:
            self._slice_capacity += capacity

    def _count_on_network(self, network: Network, slot: Slot, sign: int) -> None:
        neighbours = network.holders.item(slot.index)
        network.holders[slot.index] = neighbours + sign
        depth = neighbours if sign > 0 else neighbours - 1
        if depth < MAX_DEPTH:
            slot.independence += sign * self._weight[depth]
            slot.networks += sign * (depth == 0)
        self.unsupplied -= sign * (slot.present == (sign < 0))
        slot.present += sign

    def _post(self, slot: Slot) -> None:
        holders, independence, networks, capacity = (
            slot.present,
            slot.independence,
            slot.networks,
            slot.capacity,
        )
        if slot.away and len(slot.live) >= 2 and slot.demand <= capacity:
            # Holders that vanished are waited for, unless the slot is at risk. They may share one fate.
            holders += slot.away
            independence += 1
            networks += 1
            capacity += slot.away_capacity
        index = slot.index
        self.risk[index] = self._risk_price(holders, independence) if holders else FIRST_COPY
        self.load[index] = self._load_price(slot.demand, capacity)
        self.few[index] = holders < ENOUGH_HOLDERS
        self._one_network[index] = networks == 1

    def _risk_price(self, holders: int, independence: float) -> float:
        weight = RESERVE_WEIGHT if holders < self._reserve else self._rules.risk_weight
        return weight * math.pow(10, -independence)

    def _load_price(self, demand: float, capacity: float) -> float:
        utilisation = demand / capacity if demand < capacity * MAX_UTILISATION else MAX_UTILISATION
        return self._rules.load_weight * utilisation**2 if demand else 0.0


def is_first_copy(price: float) -> bool:
    return price > FIRST_COPY / 2
