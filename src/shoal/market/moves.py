"""Moves holders to where they are worth clearly more. A move never takes a slice's last live holder."""

import math
from collections.abc import Iterable

from shoal.market import placement
from shoal.market.book import ENOUGH_HOLDERS, is_first_copy
from shoal.market.catalogue import Slot
from shoal.market.devices import LIVE, Device, Holding, Network
from shoal.market.holdings import Holdings
from shoal.market.spread import distance_class
from shoal.market.volunteers import Volunteers

REVIEWS_PER_ROUND = 500
MAX_MOVES_PER_ROUND = 100
MAX_LEVELLED = 8
REST_S, CALM_REST_S = 1.0, 3.0
DISTANCE_DRIFT = 3


class Moves:
    """Sweeps the fleet, a batch each round, and rests after a sweep that found nothing to do."""

    def __init__(self, holdings: Holdings, volunteers: Volunteers) -> None:
        self.count = 0
        self._holdings, self._volunteers = holdings, volunteers
        self._unreviewed: list[Device] = []
        self._idle_since = -math.inf
        self._count_at_start = 0
        self._edits_at_start = self._calm_edits = -1
        self._unsupplied = 0
        self._unfinished = False

    @property
    def calm(self) -> bool:
        """Whether a whole sweep has found nothing to do since the last grant."""
        return self._calm_edits == self._holdings.edits

    @property
    def busy(self) -> bool:
        return bool(self._unreviewed)

    def review(self, devices: Iterable[Device], now: float) -> None:
        holdings, book = self._holdings, self._holdings.book
        if not self._unreviewed:
            rest_s = CALM_REST_S if self.calm else REST_S
            if now < self._idle_since + rest_s and book.unsupplied <= self._unsupplied:
                return
            self._unreviewed = list(devices)
            self._edits_at_start, self._count_at_start = holdings.edits, self.count
            self._unsupplied, self._unfinished = book.unsupplied, bool(book.coming)
        batch = self._unreviewed[-REVIEWS_PER_ROUND:]
        del self._unreviewed[-REVIEWS_PER_ROUND:]
        self._review([device for device in batch if _steady(device)], now)
        if not self._unreviewed:
            if holdings.edits == self._edits_at_start and not self._unfinished:
                self._level(now)
            self._idle_since = now if self.count == self._count_at_start else -math.inf
            if not self._unfinished:
                self._calm_edits = self._edits_at_start

    def _review(self, batch: list[Device], now: float) -> None:
        holdings, rules = self._holdings, self._holdings.rules
        limit = self.count + MAX_MOVES_PER_ROUND
        dearest: dict[Network, float] = {}
        candidates: list[tuple[bool, float, int, Device]] = []
        for device in batch:
            if len(device.holdings) > 1:
                self._shed(device, now)
            if device.shelf and self.count < limit and self._respread(device, now):
                continue
            if device.network not in dearest:
                dearest[device.network] = holdings.book.prices(device.network).max()
            price = dearest[device.network]
            if device.free_bytes >= holdings.catalogue.smallest_bytes and (
                len(device.holdings) < _home_size(device) or holdings.book.scarce(device.network).any()
            ):
                self._volunteers.offer(device)
            full = device.holdings and device.free_bytes < holdings.catalogue.slice_bytes
            if full and price >= rules.urgent_price and self._origin_takes(price):
                staying = min(self._staying(device))
                if price > rules.move_gain * staying:
                    candidates.append((bool(device.shelf), staying, len(candidates), device))
        for *_, device in sorted(candidates):
            if self.count >= limit or not self._origin_takes(holdings.book.ceiling):
                break
            self._trade(device, now)

    def _level(self, now: float) -> None:
        """The last resort, when no other move is left: a slot that is short of holders takes one from the
        cheapest slot that can spare one, even if that breaks up a layer.

        The richer slot has more holders, so one of them always lacks the poorer.
        """
        holdings, book, slots = self._holdings, self._holdings.book, self._holdings.catalogue.slots
        posted = book.posted()
        short = sorted(book.few.nonzero()[0].tolist(), key=posted.item, reverse=True)
        for slot in [slots[index] for index in short[:MAX_LEVELLED]]:
            rich = [each for each in slots if len(each.live) > ENOUGH_HOLDERS]
            if not rich:
                return
            source = min(rich, key=lambda each: book.risk.item(each.index) + book.load.item(each.index))
            for device in sorted(filter(_steady, source.live), key=lambda d: _in_whole_layer(d, source)):
                holding = device.holdings[source.info.hash]
                prices = placement.offers(holdings, device, device.free_bytes + source.info.size_bytes)
                if self._pays(prices.item(slot.index), book.staying(device, holding)):
                    self._move(device, [holding], slot, now)
                    break
            else:
                return

    def _pays(self, price: float, staying: float) -> bool:
        rules = self._holdings.rules
        return price >= rules.urgent_price and price > rules.move_gain * staying and self._origin_takes(price)

    def _staying(self, device: Device) -> list[float]:
        return [self._holdings.book.staying(device, holding) for holding in device.holdings.values()]

    def _shed(self, device: Device, now: float) -> None:
        """Give up slices away from home that are no longer scarce."""
        holdings, abroad = self._holdings, _abroad(device)
        if not abroad or placement.stands_in(holdings, device):
            return
        for holding in abroad:
            if not holdings.book.scarce_without(device, holding.slot):
                holdings.remove(device, holding)
                self._volunteers.offer(device)
        if not device.holdings:
            holdings.release(device, now)

    def _trade(self, device: Device, now: float) -> None:
        """Swap the device's least valuable slice that makes room enough, or failing that all of them."""
        holdings, rules = self._holdings, self._holdings.rules
        values = self._staying(device)
        needed_bytes = holdings.catalogue.slice_bytes - device.free_bytes
        staying, weakest = min(
            zip(values, device.holdings.values(), strict=True),
            key=lambda pair: (pair[1].slot.info.size_bytes < needed_bytes, pair[0]),
        )
        prices = placement.offers(holdings, device, device.free_bytes + weakest.slot.info.size_bytes)
        if len(values) == 1 and not device.shelf:
            options = [holdings.catalogue.slots[prices.argmax()]]
        else:
            options = placement.scarce_slots(holdings, device, prices)[:1]
            if device.shelf and weakest.slot in device.shelf.slots:
                options = [slot for slot in options if is_first_copy(prices[slot.index])]
            options += placement.ranked(placement.home_slots(holdings, device), device, prices)
        slot = max(options, key=lambda option: prices.item(option.index), default=None)
        price = prices.item(slot.index) if slot else 0.0
        if slot and price >= rules.urgent_price and price > rules.move_gain * staying:
            if self._origin_takes(price):
                self._move(device, [weakest], slot, now)
        elif not device.shelf and len(values) > 1:
            self._relocate(device, sum(values) / len(values), now)

    def _relocate(self, device: Device, staying: float, now: float) -> None:
        holdings = self._holdings
        prices = placement.offers(holdings, device, device.budget_bytes)
        cell, _ = placement.best_home(holdings, device, prices)
        slots = placement.ranked(holdings.catalogue.by_cell[cell], device, prices)[: len(device.holdings)]
        price = sum(prices.item(slot.index) for slot in slots) / len(device.holdings)
        if cell != device.cell and self._pays(price, staying):
            self._move(device, list(device.holdings.values()), slots[0], now)

    def _respread(self, device: Device, now: float) -> bool:
        """Move a whole-layer holder to a layer, or a version, that has clearly fewer of its kind."""
        holdings, book, home = self._holdings, self._holdings.book, device.shelf
        assert home is not None
        if abs(distance_class(device.rtt_s) - device.distance) >= DISTANCE_DRIFT:
            holdings.settle(device, home.cell, home)
        shelf = holdings.spread.better(home, device.distance, device.inherited)
        if shelf is None or not self._origin_takes(
            holdings.rules.urgent_price if shelf.cell == home.cell else 0
        ):
            return False
        prices = placement.offers(holdings, device, device.budget_bytes)
        gained = placement.ranked(shelf.slots, device, prices)
        dropped = [holding for holding in device.holdings.values() if holding.slot not in shelf.slots]
        needed = [holding for holding in dropped if book.scarce_without(device, holding.slot)]
        lost = sum(book.staying(device, holding) for holding in needed)
        if lost > sum(prices.item(slot.index) for slot in gained):
            return False
        holdings.settle(device, shelf.cell, shelf)
        device.inherited = False
        if gained:
            self._move(device, dropped, gained[0], now)
        return True

    def _origin_takes(self, price: float) -> bool:
        admitted = self._holdings.downloads.admits(price, self._holdings.catalogue.slice_bytes)
        self._unfinished |= not admitted
        return admitted

    def _move(self, device: Device, dropped: list[Holding], slot: Slot, now: float) -> None:
        holdings = self._holdings
        for holding in dropped:
            holdings.remove(device, holding)
        if not device.shelf and all(held.slot.cell != device.cell for held in device.holdings.values()):
            holdings.settle(device, slot.cell)
        holdings.add(device, slot, now)
        holdings.recount(device, now)
        self._volunteers.offer(device)
        self.count += 1


def _steady(device: Device) -> bool:
    return bool(device.holdings) and all(h.standing is LIVE for h in device.holdings.values())


def _in_whole_layer(device: Device, slot: Slot) -> bool:
    return device.shelf is not None and slot in device.shelf.slots


def _abroad(device: Device) -> list[Holding]:
    if device.shelf:
        return [holding for holding in device.holdings.values() if holding.slot not in device.shelf.slots]
    return [holding for holding in device.holdings.values() if holding.slot.cell != device.cell]


def _home_size(device: Device) -> float:
    return len(device.shelf.slots) if device.shelf else float("inf")
