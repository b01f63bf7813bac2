"""Naive placement: a volunteer at once gets the slices with the fewest live holders, ties at random.

It does not count downloads on the way, caches, networks, demand or the origin, and it moves nobody.
A new version replaces the old one everywhere at once.

It gains nothing: in a herd it started 2,998 downloads at once, and no reply was completed
(journal/pricing.md). Run it as the floor for a change to the market.
"""

import dataclasses
from functools import partial

import numpy as np

from shoal.market.catalogue import Offering
from shoal.market.devices import Device
from shoal.market.market import Market
from shoal.market.rules import Rules
from shoal.process.role import run_role
from shoal.steward import service as steward


class NaiveMarket(Market):
    def __init__(self, rules: Rules | None = None) -> None:
        super().__init__(dataclasses.replace(rules or Rules(), grace_s=0.0))
        self._rng = np.random.default_rng(0)
        self._idle: dict[Device, None] = {}

    @property
    def settled(self) -> bool:
        return not (self.busy or self._idle or self.holdings.book.coming)

    def follow(self, offering: Offering, now: float) -> None:
        newest = dict(list(offering.versions.items())[-1:])
        super().follow(offering._replace(versions=newest), now)

    def carries(self, version: str) -> bool:
        return True

    def _read(self, device: Device, now: float) -> None:
        self.roster.read(device, now)
        if device.present and not device.leaving and not device.barred_until:
            self._idle[device] = None

    def _decide(self, now: float) -> None:
        holdings, catalogue = self.holdings, self.holdings.catalogue
        idle = [d for d in self._idle if d.present and d.free_bytes >= catalogue.smallest_bytes]
        self._idle.clear()
        live = np.array([len(slot.live) for slot in catalogue.slots]) if idle else np.zeros(0)
        for device in idle:
            for index in np.argsort(live + self._rng.random(len(live))):
                slot = catalogue.slots[index]
                if slot.info.size_bytes > device.free_bytes:
                    break
                if slot.info.hash not in device.holdings:
                    holdings.add(device, slot, now)
            holdings.recount(device, now)


if __name__ == "__main__":
    run_role("steward", partial(steward.main, market_factory=NaiveMarket))
