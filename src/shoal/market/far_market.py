"""The books of the far side of a cut. Each side needs every slice, so neither may count the other's holders.

A device that the leader's side hears too is a guest. It counts here for what it has, and only the near
market moves it.
"""

from shoal.market import recall
from shoal.market.confirming import confirmations, has_ungranted
from shoal.market.devices import Device
from shoal.market.market import TICK_S, Market
from shoal.wire.cluster_map import Cell
from shoal.wire.market_messages import Grant, Report

GATHER_S = 5.0  # Dispatchers find the way through the store one by one.


class FarMarket(Market):
    def __init__(self, near: Market) -> None:
        super().__init__(near.holdings.rules)
        self.roster.bars = near.roster.bars
        self._near = near
        self._gathered_at: float | None = None
        self._sorted_at = 0.0
        self._guests: set[Device] = set()  # Those that the last round had news of.

    def report(self, dispatcher: str, report: Report, now: float) -> None:
        super().report(dispatcher, report, now)
        if self._gathered_at is None:
            self._gathered_at = now + GATHER_S

    def clear(self, now: float, may_decide: bool = True) -> dict[str, list[Grant]]:
        self.origin_bytes_per_s = self._near.origin_bytes_per_s
        self.doubt_loads(now)
        if now >= self._sorted_at + TICK_S:
            self._sorted_at = now
            for name, device in self.roster.devices.items():
                if device.is_guest != self._is_guest(name, now):
                    self.roster.unread[device] = None
        return super().clear(now, may_decide and self._gathered_at is not None and now >= self._gathered_at)

    def confirm_guests(self, dispatcher: str, cells: dict[int, Cell]) -> list[Grant]:
        """After each round, in place of the stand-in, which falls silent once a market answers."""
        catalogue = self.holdings.catalogue
        reports = (each.reports[dispatcher] for each in self._guests if dispatcher in each.reports)
        needy = (each for each in reports if has_ungranted(each, catalogue))
        return confirmations(needy, dispatcher, catalogue, cells)

    def _is_guest(self, name: str, now: float) -> bool:
        device = self._near.roster.devices.get(name)
        return device is not None and (device.present or now < device.excused_until)

    def _read(self, device: Device, now: float) -> None:
        holdings = self.holdings
        if device.is_guest != self._is_guest(device.id, now):
            device.is_guest = not device.is_guest
            # A device follows the latest grant, so the market that takes it over must speak.
            if device.is_guest and device.told:
                self._near.holdings.changed[self._near.roster.devices[device.id]] = None
            holdings.release(device, now)
            holdings.changed[device] = None
        if device.is_guest:
            self.roster.read(device, now)
            recall.count_guest(holdings, device, now)
        else:
            super()._read(device, now)

    def _grants(self, read: list[Device], now: float) -> dict[str, list[Grant]]:
        changed = self.holdings.changed
        self._guests = {each for each in (*read, *changed) if each.is_guest or self._is_guest(each.id, now)}
        for guest in self._guests:
            changed.pop(guest, None)
        return super()._grants([each for each in read if each not in self._guests], now)
