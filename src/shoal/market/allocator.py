"""Gives each volunteer in turn the dearest slot within its reach, for as long as the origin has room."""

import math
import random
from collections.abc import Iterator
from functools import partial

import numpy as np

from shoal.market import placement, review, sparing
from shoal.market.book import FIRST_COPY, is_first_copy
from shoal.market.catalogue import Slot
from shoal.market.cover import Cover
from shoal.market.devices import Device, Holding
from shoal.market.downloads import DEFERRED, RETEST_S, LetOff
from shoal.market.holdings import FleetHoldings
from shoal.market.roster import Roster
from shoal.market.volunteers import OriginTurn, Volunteers

TURNS_PER_ROUND = 200
REVIEW_S, CALM_REVIEW_S = 1.0, 3.0
SAME_PRICE, NEGLIGIBLE_PRICE = 0.99, 0.5
SHARE_ORIGIN_S = 0.5
MAX_GATHER_S = 4.0


class Allocator:
    def __init__(self, holdings: FleetHoldings, roster: Roster) -> None:
        self.volunteers = Volunteers(holdings)
        self.busy = False  # Whether the last round stopped at its limit.
        self.moves = 0
        self._holdings, self._roster = holdings, roster
        self._ties, self._samples = np.random.default_rng(0), random.Random(0)
        self._reviewed_at = self._shared_at = self._gathering_since = -math.inf
        self._reviewed_edits = -1
        self._unsupplied = 0
        self._cover, self._cover_is_due = Cover(holdings), False
        self._survey: Iterator[None] | None = None  # The rest of a review that takes several rounds.

    @property
    def calm(self) -> bool:
        """Whether a whole review has found nothing to do, and nobody waits."""
        waiting = self.volunteers or self.volunteers.reviewing or self._cover_is_due
        return self._reviewed_edits == self._holdings.edits and not waiting

    def allocate(self, now: float) -> None:
        holdings = self._holdings
        # While a network returns, slices look scarcer than they are about to be.
        thawed = now >= self._roster.frozen_until
        if not self.busy:
            self.volunteers.requeue(now, len(self._roster.devices))
        review_is_due = not self._survey and self._review_is_due(now)
        if not thawed:
            self.forget_review()
        elif review_is_due:
            self._review(now)
        if now >= self._shared_at + SHARE_ORIGIN_S:
            self._shared_at = now
            holdings.share_origin(now)
        for _ in self._survey or ():
            self.busy = True
            return
        self._survey = None
        self._take_turns(now, thawed)
        if self._cover_is_due and thawed and not self.busy and not self.volunteers.reviewing:
            self._make_room(now)
        self._unsupplied = holdings.book.unsupplied

    def forget_review(self) -> None:
        self._survey = None
        self.volunteers.forget_moves()
        self._cover.forget_survey()

    def _review_is_due(self, now: float) -> bool:
        if self._roster.steady_networks(now) or self._holdings.book.unsupplied > self._unsupplied:
            return True
        return not self.busy and now >= self._reviewed_at + (CALM_REVIEW_S if self.calm else REVIEW_S)

    def _review(self, now: float) -> None:
        holdings, volunteers = self._holdings, self.volunteers
        self._reviewed_at, self._cover_is_due = now, True
        self._reviewed_edits = -1 if holdings.book.coming else holdings.edits
        volunteers.forget_moves()
        self._end_hopeless_downloads(now)
        review.bring_home(holdings, volunteers, now)
        self._survey = self._look_over_fleet(now)

    def _end_hopeless_downloads(self, now: float) -> None:
        holdings, downloads = self._holdings, self._holdings.downloads
        for device, holding in sparing.unable(holdings, now):
            downloads.unable.add(device.id)
            self._take_back(device, [holding], now)
        for device, holding in sparing.tied_up(holdings, now):
            self._let_off(device, holding.slot, now)

    def _let_off(self, device: Device, slot: Slot, now: float) -> None:
        holdings = self._holdings
        holdings.downloads.let_off[device.id] = LetOff(now + RETEST_S, slot.filling)
        if not device.seems_unable:
            self._judge_versions(slot)
        device.let_offs += 1
        lacked = (each for each in device.holdings.values() if not each.cached)
        alike = [each for each in lacked if (each.slot.filling if slot.filling else each.slot.outgoing)]
        self._take_back(device, alike, now)

    def _judge_versions(self, stalled: Slot) -> None:
        """The fleet turns to the other version only while no download of this one advances."""
        if stalled.filling:
            for slot in self._holdings.catalogue.slots:
                slot.seems_lost = False
        elif not any(slot.outgoing for slot in self._holdings.downloads.advancing()):
            stalled.seems_lost = True

    def _take_back(self, device: Device, granted: list[Holding], now: float) -> None:
        """The device gets back what it gave up, if it still has that."""
        holdings = self._holdings
        for holding in granted:
            holdings.remove(device, holding)
        for slot in sparing.still_served(holdings, device):
            if slot.info.size_bytes <= device.free_bytes:
                holdings.add(device, slot, now)
        cells = [each.slot.cell for each in device.holdings.values()]
        if device.cell not in cells:
            holdings.settle(device, next(iter(cells), None))
        holdings.excuse(device)
        holdings.recount(device, now)
        self.volunteers.offer(device)

    def _look_over_fleet(self, now: float) -> Iterator[None]:
        holdings, volunteers = self._holdings, self.volunteers
        if holdings.catalogue.offering.is_staged:
            for move in review.reclaim_staged(holdings, list(self._roster.devices.values()), self._samples):
                self._move(*move, now)
        urgent = review.dearest_move(holdings) >= holdings.rules.urgent_price
        if urgent and holdings.downloads.admits(self._ceiling()):
            yield from review.find_movers(
                holdings, volunteers, list(self._roster.devices.values()), self._samples
            )
        if not volunteers and holdings.downloads.admits(holdings.rules.urgent_price):
            for device, cell in review.emigrants(holdings):
                self._emigrate(device, cell, now)
            for move in review.gather_hot_slices(holdings, self._samples):
                if holdings.downloads.admits(DEFERRED):
                    self._move(*move, now)

    def _take_turns(self, now: float, thawed: bool) -> None:
        holdings, volunteers = self._holdings, self.volunteers
        gathering = self._gathering(now)
        rolling_out = bool(holdings.book.incoming.any())
        edits, turns, most = holdings.edits, 0, self._roster.round_limit(TURNS_PER_ROUND)
        while turns + holdings.edits - edits < most:
            ceiling = self._ceiling()
            hurry = rolling_out or is_first_copy(ceiling)
            turn = volunteers.peek(hurry)
            if turn is None or not holdings.downloads.admits(ceiling, turn.device):
                break
            if gathering and turn.device.size_class < holdings.catalogue.layer_slices.bit_length():
                break
            turns += turn.device.weight
            if not volunteers.pop(hurry):
                continue
            if turn.device.may_be_gone(now, holdings.rules):
                volunteers.refuse(turn.device, now)
            elif turn.gives_up:
                self._trade(turn, now)
            else:
                self._fill(turn, now, thawed)
        self.busy = turns + holdings.edits - edits >= most

    def _make_room(self, now: float) -> None:
        """After each review, once prices have done what they can."""
        self._cover_is_due = self.busy = not self._cover.survey(self._roster.devices.values(), now)
        if self._cover_is_due:
            return
        admits = partial(self._admits, price=self._holdings.rules.urgent_price)
        for move in self._cover.moves(admits, now):
            self._move(*move, now)

    def _ceiling(self) -> float:
        """No device is offered more."""
        holdings = self._holdings
        if any(not slot.filling for slot in holdings.downloads.late):
            return FIRST_COPY
        dearest = float(holdings.book.prices(None).max())
        urgent = holdings.downloads.late or holdings.book.demand.unmet
        return max(dearest, holdings.rules.urgent_price if urgent else 0.0)

    def _gathering(self, now: float) -> bool:
        """At a cold start, the first devices to arrive are rarely those that would finish first.

        Those that fit a layer need not wait, since no later one would go before them.
        """
        holdings = self._holdings
        if holdings.book.unsupplied == len(holdings.catalogue.slots):
            if not self.volunteers:
                self._gathering_since = -math.inf
            elif self._gathering_since == -math.inf:
                self._gathering_since = now
        model_s = holdings.catalogue.model_bytes / max(1.0, holdings.downloads.origin_bytes_per_s)
        return now < self._gathering_since + min(MAX_GATHER_S, holdings.rules.gather_share * model_s)

    def _fill(self, turn: OriginTurn, now: float, thawed: bool) -> None:
        """Grant what the device has room for, and the origin admits."""
        holdings, device = self._holdings, turn.device
        prices = placement.offers(holdings, device)
        values = placement.preferences(holdings, device, prices, self._ties)
        if device.cell is None:
            holdings.settle(device, placement.best_home(holdings, device, values))
        within = placement.reach(holdings, device, prices, turn.may_span)
        wishes = placement.ranked(holdings, device, values, within)
        loading = False
        for slot in wishes:
            if slot.info.size_bytes > device.free_bytes or slot.info.hash in device.holdings:
                continue
            if slot.info.hash not in device.cached:
                if loading and not holdings.roomy:
                    break
                if slot.filling and not sparing.may_take(holdings, device, (), slot):
                    continue
                if not loading and not self._admits(slot, prices.item(slot.index), thawed, device):
                    self.volunteers.refuse(device, now)
                    break
                loading = True
            holdings.add(device, slot, now)
        if not device.holdings:
            holdings.settle(device, None)
        elif not wishes and thawed and not turn.may_span and holdings.book.scarce(device.network).any():
            self.volunteers.offer_span(turn)
        holdings.recount(device, now)

    def _admits(self, slot: Slot, price: float, thawed: bool = True, device: Device | None = None) -> bool:
        """While chats wait for capacity, any download is urgent. But a rollout goes before all except the
        slots that are short of holders."""
        holdings, book = self._holdings, self._holdings.book
        if book.demand.unmet:
            price = max(price, holdings.rules.urgent_price)
        is_rolling_out = book.filling and not holdings.catalogue.offering.is_staged
        behind_rollout = is_rolling_out and not (slot.filling or slot.coming_heat or book.few[slot.index])
        deferred = (behind_rollout or not thawed) and not is_first_copy(price)
        return holdings.downloads.admits(DEFERRED if deferred else price, device)

    def _trade(self, turn: OriginTurn, now: float) -> None:
        """Swap one of the device's slices for a slot that is worth clearly more."""
        holdings, device, rules = self._holdings, turn.device, self._holdings.rules
        if review.dearest_move(holdings) < rules.urgent_price:
            self.volunteers.forget_moves()
            return
        if not review.movable(holdings, device) or device in self._cover.engaged:
            return
        spares = placement.spares(holdings, device)
        cheapest = min(staying for staying, _ in spares)
        # Others may have left its slice since it queued.
        if not turn.may_span and cheapest > rules.move_gain * turn.staying + NEGLIGIBLE_PRICE:
            self.volunteers.offer_move(device, cheapest)
            return
        for staying, dropped in spares:
            prices = placement.offers(holdings, device, dropped)
            if len(device.holdings) > len(dropped):
                prices *= placement.reach(holdings, device, prices, turn.may_span)
            price = float(prices.max())
            pays = price >= rules.urgent_price and price > rules.move_gain * staying
            if pays and (dropped[0].cached or is_first_copy(price)):
                slot = placement.ranked(holdings, device, prices, prices >= SAME_PRICE * price)[0]
                if self._is_worth_it(device, dropped, staying, slot, price) and self._admits(slot, price):
                    self._move(device, dropped, slot, now)
                    return
        if len(device.holdings) > 1 and not turn.may_span and holdings.book.scarce(device.network).any():
            self.volunteers.offer_span(turn)

    def _is_worth_it(
        self, device: Device, dropped: list[Holding], staying: float, slot: Slot, price: float
    ) -> bool:
        holdings, rules = self._holdings, self._holdings.rules
        if slot.filling or is_first_copy(price) or dropped[0].slot.outgoing:
            return True
        serving_share = 1 - holdings.downloads.expected_s(device, slot) / rules.payback_s
        return max(price * serving_share, holdings.book.risk.item(slot.index)) > rules.move_gain * staying

    def _emigrate(self, device: Device, cell: int, now: float) -> None:
        holdings, dropped = self._holdings, list(device.holdings.values())
        prices, closed = holdings.book.prices(device.network), sparing.closed(holdings, device, dropped)
        slots = (slot for slot in holdings.catalogue.by_cell[cell] if not closed[slot.index])
        slot = max(slots, key=lambda slot: prices[slot.index], default=None)
        if slot and device.computes(slot):
            self._move(device, dropped, slot, now)

    def _move(self, device: Device, dropped: list[Holding], slot: Slot, now: float) -> None:
        holdings = self._holdings
        for holding in dropped:
            holdings.remove(device, holding)
        if all(holding.slot.cell != device.cell for holding in device.holdings.values()):
            holdings.settle(device, slot.cell)
        holdings.add(device, slot, now)
        holdings.excuse(device)
        holdings.recount(device, now)
        self.volunteers.offer(device)
        self.moves += 1
