"""Devices that have room for a slice, in the order in which they get the origin."""

import heapq
import itertools
import math
from collections import Counter, deque

from shoal.market import placement
from shoal.market.book import FIRST_COPY, Prices, is_first_copy
from shoal.market.catalogue import Slot
from shoal.market.devices import NONE, Device, Network
from shoal.market.holdings import Holdings

MAX_SLOTS_PER_ROUND = 1000
MAX_REFUSALS_PER_ROUND = 64
RETRY_S = 3.0
MAX_GATHER_S = 4.0
PROBATION_DOWNLOADS = 1
FREE_DOWNLOADS = 8
FAIR_TURNS = 1.5  # How far one network's newcomers may exceed an equal share of the downloads.

_Queue = list[tuple[bool, int, float, int, Device]]


class Volunteers:
    def __init__(self, holdings: Holdings) -> None:
        self.busy = False  # Whether the last round stopped at its limit.
        self._holdings = holdings
        self._homeless: _Queue = []
        self._growing: _Queue = []
        self._refused: deque[tuple[float, Device]] = deque()
        self._held_back: dict[Network, deque[Device]] = {}
        self._waiting: Counter[Network] = Counter()
        self._distrusted = 0  # Networks that wait, but get no share.
        self._thawed = True
        self._gathering_since = -math.inf
        self._order = itertools.count()

    def __len__(self) -> int:
        """Not counting those whose network has used its turn."""
        return len(self._homeless) + len(self._growing) + len(self._refused)

    def offer(self, device: Device) -> None:
        if not device.queued and self.can_load(device):
            device.queued = device.network
            self._waiting[device.network] += 1
            self._push(device)

    def can_load(self, device: Device) -> bool:
        """It has room, and has all that it was given. A newcomer must first prove a slice."""
        return (
            device.present
            and not device.leaving
            and not device.barred_until
            and (device.trusted or not device.holdings)
            and device.free_bytes >= self._holdings.catalogue.smallest_bytes
            and all(h.cached and h.standing is not NONE for h in device.holdings.values())
        )

    def place(self, now: float, thawed: bool) -> None:
        """Unless `thawed`, prices are not believed: only a first copy is urgent, and none spans layers."""
        holdings = self._holdings
        self._thawed = thawed
        gathering = self._gathering(now)
        self._requeue(now)
        slots = refusals = 0
        # The lane that the best offer could use. While it is shut, nobody needs to be asked.
        urgent_price = holdings.rules.urgent_price
        if not self._growing and self._homeless:
            urgent_price = min(urgent_price, holdings.book.posted().max())
        while slots < MAX_SLOTS_PER_ROUND and refusals < MAX_REFUSALS_PER_ROUND:
            # An idle device brings a first copy soonest. After that, half-filled layers are finished first.
            first, second = self._homeless, self._growing
            queue = (first or second) if holdings.book.unsupplied else (second or first)
            ceiling = FIRST_COPY if holdings.book.unsupplied else urgent_price
            if not queue or not holdings.downloads.admits(ceiling, holdings.catalogue.slice_bytes):
                break
            if gathering and not holdings.fits_layer(queue[0][-1]):
                break
            device = heapq.heappop(queue)[-1]
            slots += 1
            if not self.can_load(device):
                self._drop(device)
            elif not device.trusted and self._allowance(device.network) <= 0:
                self._held_back.setdefault(device.network, deque()).append(device)
            elif (granted := self._fill(device, now, thawed and not self._homeless)) is None:
                self._refused.append((now + RETRY_S, device))
                refusals += 1
            else:
                self._drop(device)
                slots += granted
        self.busy = slots >= MAX_SLOTS_PER_ROUND

    def prune(self, fleet_size: int) -> None:
        """While the origin is full nobody's turn comes, so devices that have left would pile up."""
        if self._waiting.total() <= 2 * fleet_size:
            return
        devices = [entry[-1] for entry in self._homeless + self._growing]
        devices += [device for _, device in self._refused]
        devices += itertools.chain.from_iterable(self._held_back.values())
        for queue in (self._homeless, self._growing, self._refused, self._held_back, self._waiting):
            queue.clear()
        for device in devices:
            device.queued = None
            self.offer(device)

    def _gathering(self, now: float) -> bool:
        """At a cold start, the first devices to arrive are rarely those that would finish first.

        Those that fit a layer need not wait, since no later one would go before them.
        """
        holdings = self._holdings
        if holdings.book.unsupplied == len(holdings.catalogue.slots):
            if not self._homeless:
                self._gathering_since = -math.inf
            elif self._gathering_since == -math.inf:
                self._gathering_since = now
        model_s = holdings.catalogue.model_bytes / max(1.0, holdings.downloads.origin_bytes_per_s)
        return now < self._gathering_since + min(MAX_GATHER_S, holdings.rules.gather_share * model_s)

    def _fill(self, device: Device, now: float, may_span: bool) -> int | None:
        """Grant what the origin admits. Returns how many slots, or None if the device must wait."""
        holdings = self._holdings
        prices = placement.offers(holdings, device, device.free_bytes)
        if device.cell is None:
            holdings.settle(device, *placement.best_home(holdings, device, prices))
        granted, loading, refused = 0, False, False
        for slot in self._wishes(device, prices, may_span):
            if slot.info.size_bytes > device.free_bytes or slot.info.hash in device.holdings:
                continue
            if slot.info.hash not in device.cached:
                if loading and not holdings.downloads.roomy(holdings.catalogue.model_bytes):
                    break
                refused = not loading and not self._admits(device, slot, prices)
                if refused:
                    break
                loading = True
            holdings.add(device, slot, now)
            granted += 1
        if not device.holdings:
            holdings.settle(device, None)
        holdings.recount(device, now)
        return None if refused else granted

    def _wishes(self, device: Device, prices: Prices, may_span: bool) -> list[Slot]:
        """The slots to take, best first."""
        holdings = self._holdings
        home = placement.ranked(placement.home_slots(holdings, device), device, prices)
        if not may_span or not device.holdings:
            return home
        scarce = placement.scarce_slots(holdings, device, prices)
        if not home or not scarce:
            return home or scarce
        dearer = prices[scarce[0].index] > holdings.rules.move_gain * prices[home[0].index]
        # A whole layer is given up for nothing but a first copy.
        worth_it = is_first_copy(prices[scarce[0].index]) if device.shelf else True
        return scarce[:1] + home if dearer and worth_it else home

    def _admits(self, device: Device, slot: Slot, prices: Prices) -> bool:
        holdings = self._holdings
        price = prices.item(slot.index)
        if not self._thawed and not is_first_copy(price):
            price = 0.0
        elif device.shelf and device.holdings:  # Half a layer is of little use to the token path.
            price = max(price, holdings.rules.urgent_price)
        return holdings.downloads.admits(price, slot.info.size_bytes)

    def _allowance(self, network: Network) -> int:
        """How many more downloads the network's newcomers may start."""
        holdings = self._holdings
        if network.distrusted(holdings.rules.free_strikes):
            limit = PROBATION_DOWNLOADS
        elif holdings.downloads.roomy(holdings.catalogue.model_bytes):
            return MAX_SLOTS_PER_ROUND
        else:
            turn = (len(holdings.downloads.running) + holdings.book.unsupplied) / self._rival_networks()
            limit = min(holdings.catalogue.version_slots, FREE_DOWNLOADS + round(FAIR_TURNS * turn))
        return limit + network.trusted - network.newcomers_loading

    def _rival_networks(self) -> int:
        return max(1, len(self._waiting) - self._distrusted)

    def _requeue(self, now: float) -> None:
        free_strikes = self._holdings.rules.free_strikes
        self._distrusted = sum(network.distrusted(free_strikes) for network in self._held_back)
        while self._refused and self._refused[0][0] <= now:
            self._push(self._refused.popleft()[1])
        for network, devices in list(self._held_back.items()):
            room = min(self._allowance(network), MAX_SLOTS_PER_ROUND)
            while devices and (room > 0 or not devices[0].present):
                room -= devices[0].present
                self._push(devices.popleft())
            if not devices:
                del self._held_back[network]

    def _push(self, device: Device) -> None:
        # Before its first download, a device's size and round trip are the only hints at its link.
        size = min(device.budget_bytes, self._holdings.catalogue.layer_bytes)
        queue = self._homeless if device.cell is None else self._growing
        heapq.heappush(queue, (device.slow_link, -size, device.rtt_s, next(self._order), device))

    def _drop(self, device: Device) -> None:
        assert device.queued is not None
        self._waiting[device.queued] -= 1
        if not self._waiting[device.queued]:
            del self._waiting[device.queued]
        device.queued = None
