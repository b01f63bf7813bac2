"""Turns the dispatchers' reports into one view of each device, and keeps the books in step with it.

A silent holder counts as supply for a moment, unless it was the only one, and then for a grace period if its
slice has two others. One that turns too slow gets a shorter grace. After that, or once it says goodbye, it
keeps its grant and counts for nothing. While a network is falling, no move relies on its other devices.
While a herd returns, nobody moves, and only first copies are urgent. A lost dispatcher's devices count for
a while, or go on through the standby.

A new leader adopts the reported grants, and orders no download until every dispatcher has reported or is
late. It does not know who is away, so for a grace period it moves nobody for the risk of a slice with two
holders. One that is unsure that it leads only confirms grants and caches. When `cells_per_layer` changes, a
layer's holders are dealt over its cells without downloads.
"""

import itertools
import math
from collections import OrderedDict

import numpy as np

from shoal.market.devices import SHORT_LIST, Device, Network
from shoal.market.holdings import FleetHoldings
from shoal.wire.market_messages import DeviceReport, Report

LARGE_FLEET = 100_000
BAR_ECHO_S = 2.0  # A bar that we spread is reported back, a little later; that does not lengthen it.
REMEMBERED_BARS = 100_000
STRIKE_MEMORY_S = 900.0
RETURN_WINDOW_S = 5.0
RETURNING_SHARE = 0.03
LOSS_WINDOW_S = 0.75
FALLING_SHARE, FALLING_DEVICES = 0.02, 2


class Roster:
    def __init__(self, holdings: FleetHoldings) -> None:
        self.devices: dict[str, Device] = {}
        self.networks: dict[str, Network] = {}
        self.unread: dict[Device, None] = {}  # Devices with news that `read` has not seen.
        self.stale: list[Device] = []  # They will be read again, since the offering has changed.
        self.frozen_until = self._frozen_since = -math.inf
        self._holdings, self._rules = holdings, holdings.rules
        self._by_dispatcher: dict[str, dict[Device, None]] = {}
        self._struck_networks: dict[Network, None] = {}
        self._falling: dict[Network, None] = {}
        self._returns = 0.0
        # Each offender's end of bar and longest bar. They outlast its place among the devices.
        self.bars: OrderedDict[str, tuple[float, float]] = OrderedDict()

    def hear(self, dispatcher: str, report: Report, now: float) -> None:
        connected, known = self._by_dispatcher.setdefault(dispatcher, {}), self._holdings.catalogue.by_hash
        for name, (left_s, length_s) in report.bars.items():
            until, longest_s = self.bars.pop(name, (0.0, 0.0))
            self.bars[name] = max(until, now + left_s), max(longest_s, length_s)
            if len(self.bars) > REMEMBERED_BARS:
                self.bars.popitem(last=False)
            if device := self.devices.get(name):
                self._bar(device, left_s, now)
        for name in report.gone:
            if (device := self.devices.get(name)) in connected:
                del connected[device]
                del device.reports[dispatcher]
                self.unread[device] = None
        for news in report.devices:
            device = self.devices.get(news.device) or self._enrol(news)
            if device.reports.pop(dispatcher, None) is None:  # The newest report goes last.
                connected[device] = None
            if len(news.cached) > SHORT_LIST:  # Any stranger may list every slice, so the strings are shared.
                news.cached = [slots[0].info.hash if (slots := known.get(h)) else h for h in news.cached]
            device.reports[dispatcher] = news
            self.unread[device] = None
            self._bar(device, max(news.barred_s, self.bars.get(device.id, (now,))[0] - now), now)

    def longest_bar_s(self, device: Device) -> float:
        return self.bars.get(device.id, (0.0, 0.0))[1]

    def _bar(self, device: Device, for_s: float, now: float) -> None:
        if for_s > 0 and now + for_s > device.barred_until + BAR_ECHO_S:
            device.barred_until = now + for_s
            self._holdings.changed[device] = self.unread[device] = None

    def lose(self, dispatcher: str, now: float) -> None:
        """Its devices are probably well, and will soon be reported by another."""
        for device in self._by_dispatcher.pop(dispatcher, {}):
            del device.reports[dispatcher]
            if device.present:
                device.excused_until = device.orphaned_until = now + self._rules.orphan_s
            self.unread[device] = None

    def read(self, device: Device, now: float) -> None:
        """Take in what the reports and the clock say about the device."""
        was_present, was_slow = device.present, device.slow
        device.merge_reports()
        if device.slow and not was_slow:
            device.slow_since = now
        device.network.present += device.present - was_present
        if now >= device.barred_until:
            device.barred_until = 0.0
        if device.barred_until:
            if device.holdings:
                self._holdings.strike(device)
            self._trust(device, False)
            self._holdings.release(device, now)
            self._holdings.wake(device, device.barred_until)
        elif device.present:
            if not was_present:
                self._arrive(device, now)
            self._check_holdings(device, now)
        else:
            if was_present and device.reports:
                self._count_loss(device.network, now)
            self._miss(device, now)

    def tick(self, elapsed_s: float) -> None:
        self._returns *= math.exp(-elapsed_s / RETURN_WINDOW_S)
        for network in list(self._struck_networks):
            network.strikes *= math.exp(-elapsed_s / STRIKE_MEMORY_S)
            if network.strikes < 0.5:
                network.strikes = 0.0
                del self._struck_networks[network]
                self._forget_if_empty(network)

    def steady_networks(self, now: float) -> bool:
        """Returns whether a network has just stopped falling."""
        steadied = [network for network in self._falling if now >= network.fell_at + LOSS_WINDOW_S]
        for network in steadied:
            network.falling = False
            del self._falling[network]
        self._holdings.book.falling = bool(self._falling)
        return bool(steadied)

    def charge_strikes(self) -> None:
        for device in self._holdings.struck:
            if device.struck:
                device.network.strikes += 1
                self._struck_networks[device.network] = None
        self._holdings.struck.clear()

    def restock(self) -> None:
        for network in self.networks.values():
            network.holders = self._holdings.catalogue.carried(network.holders)
        self.read_all_again()

    def round_limit(self, usual: int) -> int:
        """A large fleet outgrows the processor's caches, so each device takes longer."""
        return usual if len(self.devices) < LARGE_FLEET else usual // 3

    def read_all_again(self) -> None:
        self.stale = list(self.devices.values())

    def next_unread(self, most: int) -> list[Device]:
        """The stale join the queue a few at a time."""
        self.unread.update(dict.fromkeys(self.stale[:most]))
        del self.stale[:most]
        return list(itertools.islice(self.unread, most))

    def _enrol(self, news: DeviceReport) -> Device:
        device = self.devices[news.device] = Device(news.device, self._network(news.domain))
        device.network.members += 1
        return device

    def _network(self, name: str) -> Network:
        if name not in self.networks:
            self.networks[name] = Network(name, np.zeros(len(self._holdings.catalogue.slots), dtype=np.int32))
        return self.networks[name]

    def _arrive(self, device: Device, now: float) -> None:
        rules = self._rules
        # A device that a new leader finds at work has not been away.
        was_away = (
            not device.proven if device.absent_since is None else now - device.absent_since > rules.silence_s
        )
        if device.cached and was_away:
            self._returns += 1
            if self._returns >= max(2, RETURNING_SHARE * len(self.devices)):
                self._freeze(now)
        device.arrived_at, device.absent_since = now, None
        domain = next(reversed(device.reports.values())).domain
        if domain != device.network.name:
            self._holdings.release(device, now)  # Its cached slices are granted again, on the new network.
            device.network.present -= 1
            self._leave_network(device)
            device.network = self._network(domain)
            device.network.members += 1
            device.network.present += 1

    def _freeze(self, now: float) -> None:
        """A thaw follows each freeze, so that flapping devices cannot stop moves for good."""
        rules = self._rules
        if now > self._frozen_since + 2 * rules.freeze_s:
            self._frozen_since = now
        self.frozen_until = min(now + rules.silence_s, self._frozen_since + rules.freeze_s)

    def _count_loss(self, network: Network, now: float) -> None:
        """Dispatchers miss a network's devices one by one, as their heartbeats fall due."""
        network.losses = 1 + network.losses * math.exp((network.lost_at - now) / LOSS_WINDOW_S)
        network.lost_at = now
        if network.losses >= max(FALLING_DEVICES, FALLING_SHARE * network.members):
            network.falling = self._holdings.book.falling = True
            network.fell_at, self._falling[network] = now, None

    def _check_holdings(self, device: Device, now: float) -> None:
        holdings = self._holdings
        if device.proven and not device.trusted:
            self._trust(device, True)
        size_class = holdings.catalogue.size_class(device.budget_bytes)
        if device.free_bytes < 0:
            holdings.release(device, now)  # What it has, and still has room for, is granted again.
        if device.size_class != size_class:
            holdings.resize(device, size_class)
        for digest, holding in list(device.holdings.items()):
            if digest not in device.cached:
                if holding.cached:  # Wiped: the download must be admitted like any other.
                    holdings.remove(device, holding)
            elif not holding.cached:
                holding.cached, holding.prove_by = True, now + self._rules.proof_s
        if device.cell is not None and not device.holdings:
            holdings.release(device, now)
        holdings.recount(device, now)

    def _miss(self, device: Device, now: float) -> None:
        holdings, rules = self._holdings, self._rules
        if device.absent_since is None:
            device.absent_since = now
            device.excused_until = max(device.excused_until, now + rules.silence_s)
        grace_s = rules.grace_s if device.trusted or device.reports else 0.0
        expected_until = max(device.excused_until, device.absent_since + grace_s)
        holdings.recount(device, now)
        if device.holdings and now < expected_until and not device.leaving:
            holdings.wake(device, device.excused_until if now < device.excused_until else expected_until)
            return
        if device.holdings:
            holdings.strike(device)
        holdings.release(device, now)
        if not device.reports and self.devices.get(device.id) is device:
            del self.devices[device.id]
            self._leave_network(device)

    def _trust(self, device: Device, trusted: bool) -> None:
        device.network.trusted += trusted - device.trusted
        device.trusted = trusted
        if trusted and device.struck:
            device.struck = False
            device.network.strikes = max(0.0, device.network.strikes - 1)

    def _leave_network(self, device: Device) -> None:
        self.charge_strikes()  # Or a network would be forgotten with its only member's strike.
        self._trust(device, False)
        device.network.members -= 1
        self._forget_if_empty(device.network)

    def _forget_if_empty(self, network: Network) -> None:
        if not network.members and not network.strikes and self.networks.get(network.name) is network:
            del self.networks[network.name]
