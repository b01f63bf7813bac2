"""Supply, demand and prices: what one more holder is worth to each slot.

    price = risk_weight x (risk now - risk with this device) + load_weight x (demand / capacity)^2
    risk  = 10^-independent holders

A slot with no holder, and none on the way, outranks every price. Next comes one that lacks its
reserve: the holders that each slot keeps, in a fleet with room to spare, however busy the others are.

On one network the first holder counts 1, the next 1/3, then 1/9. A device's capacity is split evenly between
its slices, and downloads on the way count as supply. The reserve is three holders, or half the mean if that
is fewer.

A move for load goes by counts: devices of each size are spread over the slots as demand is. So large devices
hold the hot slices together, and send one sum for several experts. Speeds would be too noisy to come to rest.
"""

import itertools
import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import RETIRED, Catalogue, Slot
from shoal.market.demand import IDLE_DEMAND, Demand, utilisation
from shoal.market.devices import AWAY, COMING, LIVE, NONE, Device, Holding, Network, SupplyKind
from shoal.market.rules import Rules

FIRST_COPY = 1e9
RESERVE_WEIGHT = 1e8  # Takes the place of `risk_weight`, to outbid any load.
ENOUGH_HOLDERS = 3  # With fewer, a hedge and its hedge have nowhere to go.
INHERITED_LOAD = 0.7  # A new leader measures afresh, which tips moves that its predecessor just declined.
SIZE_CLASSES = 18
RISKLESS_HOLDERS = 32
MAX_DEPTH = 16  # Further holders on one network add no safety.

Prices = NDArray[np.float64]
Mask = NDArray[np.bool_]


class Book:
    def __init__(self, catalogue: Catalogue, rules: Rules) -> None:
        self._rules = rules
        self.coming = 0
        self.inherited = False  # From another leader, who alone knew which holders are away.
        self.falling = False  # Whether any network is.
        self.rollout_holders = 1  # What each new slice needs before its version serves.
        self._reserve = 0
        self.demand = Demand(rules)
        self._weight = [rules.same_network**depth for depth in range(MAX_DEPTH)] + [0.0]
        self._independence = np.cumsum([0.0, *self._weight]).tolist()
        self._relief = 1 - 10.0 ** -np.array(self._weight)
        self.holders_by_size = np.zeros((SIZE_CLASSES, 0), dtype=np.int32)  # Live or on the way.
        self.restock(catalogue)

    def restock(self, catalogue: Catalogue) -> None:
        """Slots carry their own supply, so only the prices are posted anew."""
        self.catalogue, size = catalogue, len(catalogue.slots)
        self.holders_by_size = catalogue.carried(self.holders_by_size)
        self.demand.forget_waits()
        self.risk: Prices = np.zeros(size)
        self.load: Prices = np.zeros(size)
        self.usual_load: Prices = np.zeros(size)  # Kept only while a version fills.
        self._coming_load: Prices = np.zeros(size)  # Of slots that will turn hot.
        self.few: Mask = np.ones(size, dtype=bool)
        self._awaited_capacity = np.zeros(size)  # Of holders that are away.
        self._unrelieved: Mask = np.zeros(size, dtype=bool)  # Bottlenecks with no holder on the way.
        self._paired: Mask = np.zeros(size, dtype=bool)
        self._one_network: Mask = np.zeros(size, dtype=bool)
        self.repost()

    def enter(self, device: Device, holding: Holding, standing: SupplyKind, capacity: float) -> None:
        """Count a holding anew."""
        slot, before, booked = holding.slot, holding.standing, holding.capacity
        holding.standing, holding.capacity = standing, capacity
        devoted = device.devoted_share if standing is LIVE else 0.0
        slot.devoted_capacity += devoted - holding.devoted_capacity
        holding.devoted_capacity = devoted
        if before is not NONE:
            self._count(device, slot, before, -booked, -1)
        if standing is not NONE:
            self._count(device, slot, standing, capacity, 1)
        if slot.index == RETIRED:
            return
        arrivals = (standing is LIVE or standing is COMING) - (before is LIVE or before is COMING)
        if arrivals:
            self._count_present(device, slot, arrivals)
        # Most entries only turn a holder on the way into a live one, which changes no price.
        if arrivals or capacity != booked or slot.away or before is AWAY:
            self._post(slot)

    def repost(self) -> None:
        slots = self.catalogue.slots
        mean_holders = sum(slot.present for slot in slots) / max(1, len(slots))
        self._reserve = min(ENOUGH_HOLDERS, int(self._rules.reserve_share * mean_holders))
        self.rollout_holders = rollout_holders(mean_holders)
        self._short = self.demand.assume(slots)
        self.asked = np.array([slot.demand for slot in slots])
        self.filling = any(slot.filling for slot in slots)
        self.incoming: Mask = np.array([slot.incoming for slot in slots], dtype=bool)
        self.takes_requests: Mask = np.array([slot.takes_requests for slot in slots], dtype=bool)
        self._bottlenecks = set(self.demand.bottlenecks)
        # No move pays for a version that is about to be replaced.
        is_rolling_out = any(slot.filling and slot.present > len(slot.live) for slot in slots)
        self._is_in_wave = self.demand.is_in_wave and (
            self.catalogue.offering.is_staged or not is_rolling_out
        )
        # By size: what a slot would have for each such holder, if all other sizes were spread alike.
        holders = self.holders_by_size[:, self.takes_requests].sum(axis=1)
        capacity = max(sum(slot.capacity for slot in slots if slot.takes_requests), IDLE_DEMAND)
        self._holder_capacity = np.where(holders, capacity / np.maximum(holders, 1), math.inf)
        for slot in slots:
            self._post(slot)

    @property
    def unsupplied(self) -> int:
        """Slots that requests need, with no holder and none on the way."""
        return int(np.count_nonzero(self.risk == FIRST_COPY))

    def prices(self, network: Network | None) -> Prices:
        """By slot, for free room on this network. On a network of its own, a device is offered the most."""
        return self.risk_prices(network) + np.maximum(self.load, self._coming_load)

    def moving_prices(self, device: Device | None, for_rollout: bool, is_spare: bool = True) -> Prices:
        """For a holder of another slot, or the most for any. A rollout would replace its slot anyway.

        An expectation may be wrong, so it moves only a spare holder.
        """
        network = device.network if device else None
        load = self._relief_prices(device) * (INHERITED_LOAD if self.inherited else 1.0)
        if for_rollout:
            load[self.incoming] = self.load[self.incoming]
        if is_spare:
            load = np.maximum(load, self._coming_load)
        risk = self.risk_prices(network)
        if self.inherited:
            risk[self._paired & ~self.incoming] = 0.0
        return risk + load

    def scarce(self, network: Network) -> Mask:
        """By slot: whether it is worth a device's holding slices of two layers."""
        scarce: Mask = self.few | (self._one_network & (network.holders == 0))
        return scarce

    def scarce_without(self, device: Device, slot: Slot) -> bool:
        """Like `scarce`, on the other live holders alone."""
        if len(slot.live) - (device in slot.live) < ENOUGH_HOLDERS:
            return True
        if len(slot.live) == slot.present and slot.networks > 2:
            return False
        networks = {holder.network for holder in slot.live if holder is not device}
        return len(networks) == 1 and device.network not in networks

    def is_spare(self, holding: Holding) -> bool:
        """Whether its slot could easily carry its load without it."""
        slot = holding.slot
        return slot.demand < self._rules.urgent_utilisation * (slot.live_capacity - holding.capacity)

    def staying(self, device: Device, holding: Holding) -> float:
        """The price that the slot would offer this device if it left. Only live holders count."""
        slot = holding.slot
        if holding.standing is not LIVE:
            price = self.risk.item(slot.index) + self.load.item(slot.index)
            return price if slot.live or slot.only_drafts else math.inf
        others = self._other_holders(device, slot)
        if not others and not slot.only_drafts:
            return math.inf
        value = self._load_price(slot.demand, slot.live_capacity - holding.capacity)
        if slot.outgoing and not self.catalogue.offering.is_staged:
            value /= self._rules.move_gain  # It will be replaced anyway, so leaving it needs no margin.
        elif self._is_in_wave and slot.takes_requests:
            holders = self.holders_by_size.item(device.size_class, slot.index)
            value = max(
                value,
                self._load_price(
                    slot.demand, (holders - 0.5) * self._holder_capacity.item(device.size_class)
                ),
            )
        if slot.coming_heat:
            value = max(value, self._coming_price(slot, slot.live_capacity - holding.capacity))
        return value + self._risk_among(device, slot, others)

    def risk_without(self, device: Device, holding: Holding) -> float:
        """The part of `staying` that no load changes."""
        if holding.standing is not LIVE:
            return math.inf
        return self._risk_among(device, holding.slot, self._other_holders(device, holding.slot))

    def usual_price(self, slot: Slot, without: float = 0.0) -> float:
        """For the highest load of the last minutes, with no hope in holders that are away."""
        return self._load_price(self.demand.assumed_heat(slot) * self.demand.usual, slot.capacity - without)

    def _other_holders(self, device: Device, slot: Slot) -> int:
        if not self.falling:
            return len(slot.live) - 1
        steady = (1 for holder in slot.live if holder is not device and not holder.network.falling)
        return sum(itertools.islice(steady, RISKLESS_HOLDERS))

    def _risk_among(self, device: Device, slot: Slot, others: int) -> float:
        if others >= RISKLESS_HOLDERS and slot.networks >= ENOUGH_HOLDERS * 2:
            return 0.0
        if others >= RISKLESS_HOLDERS or (len(slot.live) == slot.present and not self.falling):
            depth = device.network.holders.item(slot.index) - 1
            independence = slot.independence - self._weight[min(depth, MAX_DEPTH)]
        else:
            networks = Counter([holder.network for holder in slot.live if holder is not device])
            depth = networks[device.network]
            counts = [count for network, count in networks.items() if not network.falling]
            independence = sum([self._independence[min(count, MAX_DEPTH)] for count in counts])
        relief: float = self._relief.item(min(depth, MAX_DEPTH))
        return self._risk_price(slot, others, independence) * relief

    def _relief_prices(self, device: Device | None) -> Prices:
        """What load pays for a move. It goes by counts, and by speeds only for a bottleneck's next holder."""
        if not self._is_in_wave:
            return np.zeros(len(self.load))
        sizes = [device.size_class] if device else np.flatnonzero(self._holder_capacity < math.inf)
        capacity = (self.holders_by_size[sizes] + 0.5) * self._holder_capacity[sizes, None]
        fullness = self.asked / (capacity.min(axis=0, initial=math.inf) + self._awaited_capacity)
        by_counts = self._rules.load_weight * fullness**2
        by_speeds = self._rules.move_gain * self.load  # Its waits are the proof that a margin would ask for.
        prices: Prices = np.maximum(by_counts * self.takes_requests, by_speeds * self._unrelieved)
        return prices * self._short

    def risk_prices(self, network: Network | None) -> Prices:
        relief = self._relief.take(network.holders, mode="clip") if network else self._relief[0]
        prices: Prices = relief * self.risk
        return prices

    def _count(self, device: Device, slot: Slot, standing: SupplyKind, capacity: float, sign: int) -> None:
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

    def _count_present(self, device: Device, slot: Slot, sign: int) -> None:
        network = device.network
        neighbours = network.holders.item(slot.index)
        network.holders[slot.index] = neighbours + sign
        depth = neighbours if sign > 0 else neighbours - 1
        if depth < MAX_DEPTH:
            slot.independence += sign * self._weight[depth]
            slot.networks += sign * (depth == 0)
        self.holders_by_size[device.size_class, slot.index] += sign
        slot.present += sign

    def _post(self, slot: Slot) -> None:
        index, holders, independence = slot.index, slot.present, slot.independence
        networks, capacity = slot.networks, slot.capacity
        if slot.away and slot.live and holders >= 2:
            # Holders that vanished are waited for, unless the slot is at risk. They may share one fate.
            holders += slot.away
            independence += 1
            networks += 1
        if slot.live and self.demand.longest_wait_s < self._rules.timeout_s:
            capacity += slot.away_capacity
        if slot.filling:  # The switch awaits the hottest, so they go before the spare holders of cold ones.
            independence /= max(slot.heat, 1.0)
        missing = not (holders or slot.filling or slot.only_drafts)
        self.risk[index] = FIRST_COPY if missing else self._risk_price(slot, holders, independence)
        self.load[index] = self._load_price(slot.demand, capacity)
        if slot.unwanted:
            self.risk[index] = self.load[index] = 0.0
        if self.filling:
            self.usual_load[index] = self.usual_price(slot)
        self._coming_load[index] = self._coming_price(slot, capacity) if slot.coming_heat else 0.0
        self._awaited_capacity[index] = capacity - slot.capacity
        self._unrelieved[index] = slot in self._bottlenecks and slot.present == len(slot.live)
        self.few[index] = holders < ENOUGH_HOLDERS and not slot.unwanted
        self._paired[index] = slot.present >= 2
        self._one_network[index] = networks == 1

    def _risk_price(self, slot: Slot, holders: int, independence: float) -> float:
        reserve = self.rollout_holders if slot.filling else self._reserve
        weight = RESERVE_WEIGHT if holders < reserve and not slot.only_drafts else self._rules.risk_weight
        return weight * math.pow(10, -independence)

    def _coming_price(self, slot: Slot, capacity: float) -> float:
        return self._load_price(slot.coming_heat * self.demand.usual, capacity)

    def _load_price(self, demand: float, capacity: float) -> float:
        return self._rules.load_weight * utilisation(demand, capacity) ** 2


def rollout_holders(mean_holders: float) -> int:
    return max(1, min(ENOUGH_HOLDERS, int(mean_holders - 0.5)))


def is_first_copy(price: float) -> bool:
    return price >= FIRST_COPY / 2
