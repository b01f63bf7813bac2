"""The market: reports in, grants out."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from shoal.market import expectation, recall, rollouts, sparing, status
from shoal.market.allocator import Allocator
from shoal.market.catalogue import Catalogue, Offering
from shoal.market.census import Census
from shoal.market.devices import Device
from shoal.market.holdings import FleetHoldings
from shoal.market.roster import LARGE_FLEET, Roster
from shoal.market.rules import Rules
from shoal.model.format import SliceInfo
from shoal.store import election
from shoal.version import __version__
from shoal.wire.market_messages import Grant, Report

READS_PER_ROUND = 400
MANY_DOWNLOADS = 1000  # Each look at so many is a round's work.
TICK_S = 1.0


class Market:
    def __init__(self, rules: Rules | None = None) -> None:
        self.holdings = FleetHoldings(Catalogue(Offering([], {}, None)), rules or Rules())
        self.roster = Roster(self.holdings)
        self.allocator = Allocator(self.holdings, self.roster)
        self._census = Census()
        self._caught_up = False
        self._ticking: Iterator[None] | None = None  # The rest of a tick that takes several rounds.
        self._outdated = 0  # After so many more reads, no device holds a retired slot.
        self._stock = 1  # Counts the catalogues.
        self._ticked_at: float | None = None
        self._measuring_since = 0.0
        self._plateau = rollouts.Plateau()
        self._doubted_at = -math.inf
        self._unaided_s = 0.0  # Since a slot that will turn hot last had a holder on the way.

    @property
    def origin_bytes_per_s(self) -> float:
        return self.holdings.downloads.origin_bytes_per_s

    @origin_bytes_per_s.setter
    def origin_bytes_per_s(self, rate: float) -> None:
        self.holdings.downloads.origin_bytes_per_s = rate

    @property
    def busy(self) -> bool:
        """Whether the last round left work for the next."""
        return bool(self.roster.unread or self.roster.stale) or self.allocator.busy or bool(self._ticking)

    @property
    def settled(self) -> bool:
        """Nothing to grant, load or move."""
        return self.allocator.calm and not (self.busy or self.holdings.book.coming)

    @property
    def serves(self) -> bool:
        return not self.uncovered(self.holdings.catalogue.offering.serving or "")

    def follow(self, offering: Offering, now: float) -> None:
        """Slices that stay on offer keep their holders and their demand; the others free their room."""
        holdings, old = self.holdings, self.holdings.catalogue
        before = old.offering
        wants_another = offering.wanted != before.wanted
        has_other_versions = offering.versions.keys() != before.versions.keys()
        if wants_another or has_other_versions or offering.is_staged != before.is_staged:
            self._plateau, self._unaided_s = rollouts.Plateau(), 0.0
        if offering.serving != before.serving:  # Another router has other hot experts.
            self._measuring_since = now
            holdings.book.demand.begin_version(is_calibrated=bool(offering.picks.get(offering.serving or "")))
        if old.lists_the_same(offering):
            old.serve(offering)
            expectation.revise(old, before, holdings.book.demand.usual)
            holdings.book.repost()
            if wants_another:  # Incoming and outgoing have changed places.
                self.roster.read_all_again()
            return
        catalogue = Catalogue(offering, old)
        expectation.revise(catalogue, before, holdings.book.demand.usual)
        holdings.restock(catalogue)
        self.allocator.forget_review()
        self.roster.restock()
        self._stock += 1
        self._outdated = len(self.roster.stale)

    def report(self, dispatcher: str, report: Report, now: float) -> None:
        self.roster.hear(dispatcher, report, now)
        self._census.note(report.turned_away, (each.device for each in report.devices), now)
        slots = self.holdings.catalogue.by_key
        for cell, digest, pieces in report.demand:
            if slot := slots.get((cell, digest)):
                slot.asked += pieces
        for cell, digest, pieces in report.draining_demand:
            if slot := slots.get((cell, digest)):
                slot.draining_asked += pieces
        for cell, digest, wait in report.waits:
            if slot := slots.get((cell, digest)):
                slot.wait = max(slot.wait, wait)

    def lose(self, dispatcher: str, now: float) -> None:
        self.roster.lose(dispatcher, now)
        self.doubt_loads(now)

    def doubt_loads(self, now: float) -> None:
        """A dispatcher or a slice is missing, so work waits for reasons that no move would mend."""
        self._doubted_at = now

    def clear(self, now: float, may_decide: bool = True) -> dict[str, list[Grant]]:
        """One round, of bounded work. Returns the grants to send, by dispatcher.

        Without `may_decide`, it only confirms what devices hold or have cached.
        """
        holdings, roster = self.holdings, self.roster
        self._ticking = self._ticking or self._tick(now)
        for _ in self._ticking:
            if len(holdings.downloads.running) > MANY_DOWNLOADS or len(roster.devices) > LARGE_FLEET:
                return {}
        self._ticking = None
        roster.unread.update(dict.fromkeys(holdings.due(now)))
        read = self._read_some(now)
        self._caught_up = may_decide and (self._caught_up or not roster.unread)
        if self._caught_up and not self._outdated and holdings.catalogue.slots:
            self._decide(now)
        roster.charge_strikes()
        return self._grants(read, now)

    def uncovered(self, version: str) -> list[SliceInfo]:
        return self.holdings.catalogue.uncovered(version)

    def carries(self, version: str) -> bool:
        """Whether the version is covered, with the capacity to take over new requests."""
        slots = self.holdings.catalogue.by_version.get(version)
        if slots is None or self.uncovered(version):
            return False
        offering = self.holdings.catalogue.offering
        if version == offering.serving:
            return True
        if version != offering.wanted or offering.is_staged:  # The books say nothing of its taking over.
            return False
        if self.roster.stale or not self.holdings.book.demand.is_known or self._warming():
            return False
        return self._plateau.is_reached or not rollouts.lack(self.holdings, slots)

    def status(self) -> dict[str, Any]:
        return status.describe(self.holdings, self.roster) | {
            **self._census.describe(),
            "waiting_devices": self.allocator.volunteers.count_present(),
            "moves": self.allocator.moves,
            "rollout_wait": rollouts.explain(self.holdings, self._plateau.is_reached) or self._warming(),
            "rollout_idle": self._plateau.is_reached and not self._warming(),
            "settled": self.settled,
        }

    def _warming(self) -> str:
        """Empty unless the wanted version waits for holders of unchanged slices."""
        count = len(rollouts.unready(self.holdings)) if self._unaided_s <= rollouts.IDLE_S else 0
        return f"{count} unchanged slices will turn hot, and need more holders first" if count else ""

    def _read_some(self, now: float) -> list[Device]:
        read: list[Device] = []
        work, most = 0, self.roster.round_limit(READS_PER_ROUND)
        has_stale = bool(self.roster.stale)
        unread = self.roster.next_unread(most)
        if has_stale:
            self._outdated = len(self.roster.unread) + len(self.roster.stale)
        for device in unread:
            if work >= most:
                break
            del self.roster.unread[device]
            self._outdated = max(0, self._outdated - 1)
            if device.stock != self._stock:
                device.stock = self._stock
                recall.carry_over(self.holdings, device, now)
            self._read(device, now)
            self._census.follow(device)
            read.append(device)
            work += device.weight
        return read

    def _read(self, device: Device, now: float) -> None:
        self.roster.read(device, now)
        if device.arithmetic < self.holdings.catalogue.newest_arithmetic:
            recall.take_back_unknown(self.holdings, device, now)
        if device.cell is None and device.present and not device.leaving and not device.barred_until:
            recall.recall(self.holdings, device, now)
        self.allocator.volunteers.offer(device)

    def _decide(self, now: float) -> None:
        self.allocator.allocate(now)

    def _tick(self, now: float) -> Iterator[None]:
        """If one is due. Yields after each of its parts."""
        if self._ticked_at is None:
            self._measuring_since = self._ticked_at = now
            # Whatever ended the last leader began before the election did.
            self._doubted_at = max(self._doubted_at, now - election.TAKEOVER_BEATS * election.BEAT_S)
        elapsed_s = now - self._ticked_at
        if elapsed_s < TICK_S:
            return
        self._ticked_at = now
        holdings, rules = self.holdings, self.holdings.rules
        if any(not (slot.live or slot.filling or slot.only_drafts) for slot in holdings.catalogue.slots):
            self.doubt_loads(now)
        window_s = min(rules.demand_window_s, max(elapsed_s, now - self._measuring_since))
        holdings.book.demand.measure(holdings.catalogue, elapsed_s, window_s)
        if now < self._doubted_at + rules.doubt_s:
            holdings.book.demand.forget_waits()
        holdings.book.repost()
        deciding = self._caught_up and not self._outdated and now >= self.roster.frozen_until
        holdings.book.demand.measured_s += TICK_S * self._caught_up
        self._plateau.tick(holdings, TICK_S if deciding else 0.0)
        offering = holdings.catalogue.offering
        is_at_rest = self._plateau.is_reached and not offering.is_staged
        if holdings.downloads.unable and is_at_rest and self.uncovered(offering.wanted):
            holdings.downloads.unable.clear()  # Without them the rollout would never end.
        is_aided = any(slot.present > len(slot.live) for slot in rollouts.unready(holdings))
        self._unaided_s = self._unaided_s + TICK_S if deciding and not is_aided else 0.0
        holdings.tick(now)
        self._census.tick(now)
        self.roster.tick(elapsed_s)
        self.roster.unread.update(dict.fromkeys(holdings.downloads.find_stalled(now, self.roster.unread)))
        yield
        holdings.downloads.measure(now)
        yield
        holdings.downloads.find_late(holdings.book.rollout_holders)
        yield

    def _grants(self, read: list[Device], now: float) -> dict[str, list[Grant]]:
        """A device ranks assignments by their grant's serial first. So all its dispatchers get a grant in one
        round, and again when one comes or goes: else a lost one's last word would outrank every later map.
        """
        grants: dict[str, list[Grant]] = defaultdict(list)
        changed = self.holdings.changed
        for device in changed:
            device.grant = [holding.slot.key for holding in device.holdings.values() if not holding.paused]
        for device in dict.fromkeys(read) | changed:
            if not device.present and not device.told and not device.barred_until:
                continue  # An earlier leader's grant stands until the device is heard.
            slots = device.grant
            if spares := sparing.still_served(self.holdings, device):
                slots = [*slots, *(slot.key for slot in spares)]
            reason = "" if slots else self._idle_reason(device)
            news = device in changed or reason != device.idle_reason
            device.idle_reason = reason
            barred_s = max(0.0, device.barred_until - now) if device.barred_until else 0.0
            differs = any(
                report.granted != slots or (barred_s and not report.barred_s)
                for report in device.reports.values()
            )
            if news or differs or device.heard_by != device.told_through:
                for dispatcher in device.reports:
                    grants[dispatcher].append(
                        Grant(device.id, slots, reason, barred_s, self.roster.longest_bar_s(device))
                    )
                    device.told, device.told_through = True, device.heard_by
        changed.clear()
        return grants

    def _idle_reason(self, device: Device) -> str:
        catalogue = self.holdings.catalogue
        if device.barred_until:
            return "this device returned a wrong result, and is barred for a while"
        if not catalogue.slots:
            return "no model has been published yet"
        if device.arithmetic < catalogue.newest_arithmetic:
            return (
                f"this worker is too old for the new model, and needs Shoal {__version__}. Its id and "
                "credit are kept. Reload the page, or run `git pull && pip install --upgrade .` in its clone"
            )
        if device.budget_bytes < catalogue.smallest_bytes:
            return f"the budget is too small: a slice needs {catalogue.smallest_bytes:,} bytes"
        if device.holdings:
            return "the download is paused while slices that nobody holds are sent to others"
        return "waiting for a turn to download: the scarcest slices and the fastest links go first"
