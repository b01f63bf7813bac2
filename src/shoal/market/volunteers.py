"""The queues for the origin: devices with free room, and holders that could give a slice up.

A newcomer gets no second download until it has proven a slice, and while the origin is scarce a network's
newcomers get little more than an equal share. One that fails a check, stalls, leaves or proves nothing is a
strike against its network, which fades. Each proven device earns its network more of both. A barred device
gets an empty grant, which carries the bar to its other dispatchers.
"""

import heapq
import itertools
import random
from collections import Counter, deque
from typing import NamedTuple

from shoal.market.devices import NONE, Device, Network
from shoal.market.holdings import FleetHoldings

RETRY_S = 2.0
UNLIMITED = 1000
PROBATION_DOWNLOADS = 1
FREE_DOWNLOADS = 8
FAIR_TURNS = 1.5  # How far one network's newcomers may exceed an equal share of the downloads.


class OriginTurn(NamedTuple):
    """The lowest goes first. Before its first download, a device's size is the best hint at its link."""

    slow_link: bool
    has_new_slice: bool  # One gives a new version all of the device's uplink, and a second adds none.
    smallness: int
    gives_up: bool
    keeps_its_version: bool
    slowness: int  # Its uplink's, in octaves.
    staying: float  # The worth of the slice that it would give up.
    lot: float  # At random, so that the links that were tried say something of the others.
    device: Device
    may_span: bool


class Volunteers:
    def __init__(self, holdings: FleetHoldings) -> None:
        self._holdings = holdings
        self._homeless: list[OriginTurn] = []
        self._growing: list[OriginTurn] = []
        self._movers: list[OriginTurn] = []
        self._spanners: list[OriginTurn] = []
        self._refused: deque[tuple[float, Device]] = deque()
        self._held_back: dict[Network, deque[Device]] = {}
        self._waiting: Counter[Network] = Counter()
        self._distrusted = 0  # Networks that wait, but get no share.
        self._lots = random.Random(0)

    def __len__(self) -> int:
        """Those with free room, unless their network has used its turn."""
        return len(self._homeless) + len(self._growing) + len(self._refused)

    def count_present(self) -> int:
        """The queues also hold devices that have left, until their turn comes."""
        queued = (turn.device for turn in itertools.chain(self._homeless, self._growing))
        return sum(device.present for device in itertools.chain(queued, (each for _, each in self._refused)))

    @property
    def reviewing(self) -> bool:
        return bool(self._movers or self._spanners)

    def offer(self, device: Device) -> None:
        """Queue the device's free room, if it has any."""
        if not device.queued and self._can_load(device):
            device.queued = device.network
            self._waiting[device.network] += 1
            self._push(device)

    def offer_move(self, device: Device, staying: float) -> None:
        heapq.heappush(self._movers, self._turn(device, staying))

    def offer_span(self, turn: OriginTurn) -> None:
        heapq.heappush(self._spanners, turn._replace(may_span=True))

    def forget_moves(self) -> None:
        self._movers.clear()
        self._spanners.clear()

    def refuse(self, device: Device, now: float) -> None:
        """Others get their turn first."""
        if not device.queued and self._can_load(device):
            device.queued = device.network
            self._waiting[device.network] += 1
            self._refused.append((now + RETRY_S, device))

    def peek(self, hurry: bool) -> OriginTurn | None:
        queue = self._next_queue(hurry)
        return queue[0] if queue else None

    def pop(self, hurry: bool) -> OriginTurn | None:
        """Takes the turn that `peek` showed. None if its device cannot use it now."""
        turn = heapq.heappop(self._next_queue(hurry))
        device = turn.device
        if turn.gives_up:
            return turn
        able = self._can_load(device)
        if turn.may_span:
            return turn if able else None
        if able and not device.trusted and self._allowance(device.network) <= 0:
            self._held_back.setdefault(device.network, deque()).append(device)
            return None
        self._leave(device)
        return turn if able else None

    def requeue(self, now: float, fleet_size: int) -> None:
        """Brings back those whose time has come, or whose network has another turn."""
        if self._waiting.total() > 2 * fleet_size:
            self._prune()
        free_strikes = self._holdings.rules.free_strikes
        self._distrusted = sum(network.distrusted(free_strikes) for network in self._held_back)
        while self._refused and self._refused[0][0] <= now:
            self._push(self._refused.popleft()[1])
        for network, devices in list(self._held_back.items()):
            room = min(self._allowance(network), UNLIMITED)
            while devices and (room > 0 or not devices[0].present):
                room -= devices[0].present
                self._push(devices.popleft())
            if not devices:
                del self._held_back[network]

    def _next_queue(self, hurry: bool) -> list[OriginTurn]:
        """An idle device adds the most for its download. But in a hurry, the best link goes first."""
        queues = [queue for queue in (self._homeless, self._growing, self._movers) if queue]
        if not queues:
            return self._spanners
        return min(queues, key=lambda queue: queue[0][:4]) if hurry else queues[0]

    def _can_load(self, device: Device) -> bool:
        """It has room, and has all that it was given. A newcomer must first prove a slice."""
        return (
            device.free_bytes >= self._holdings.catalogue.smallest_bytes
            and device.fit
            and (device.trusted or not device.holdings)
            and all(holding.cached and holding.standing is not NONE for holding in device.holdings.values())
        )

    def _allowance(self, network: Network) -> int:
        """How many more downloads the network's newcomers may start."""
        holdings = self._holdings
        if network.distrusted(holdings.rules.free_strikes):
            limit = PROBATION_DOWNLOADS
        elif holdings.roomy:
            return UNLIMITED
        else:
            rival_networks = max(1, len(self._waiting) - self._distrusted)
            turn = (len(holdings.downloads.running) + holdings.book.unsupplied) / rival_networks
            copies = 2 if holdings.downloads.late else 1
            limit = min(copies * holdings.catalogue.version_slots, FREE_DOWNLOADS + round(FAIR_TURNS * turn))
        return limit + network.trusted - network.newcomers_loading

    def _prune(self) -> None:
        """While the origin is full nobody's turn comes, so devices that have left would pile up."""
        devices = [turn.device for turn in self._homeless + self._growing]
        devices += [device for _, device in self._refused]
        devices += itertools.chain.from_iterable(self._held_back.values())
        for queue in (self._homeless, self._growing, self._refused, self._held_back, self._waiting):
            queue.clear()
        for device in devices:
            device.queued = None
            self.offer(device)

    def _push(self, device: Device) -> None:
        heapq.heappush(self._homeless if device.cell is None else self._growing, self._turn(device, None))

    def _leave(self, device: Device) -> None:
        assert device.queued is not None
        self._waiting[device.queued] -= 1
        if not self._waiting[device.queued]:
            del self._waiting[device.queued]
        device.queued = None

    def _turn(self, device: Device, staying: float | None) -> OriginTurn:
        return OriginTurn(
            slow_link=device.slow_link or device.stalled,
            has_new_slice=device.devoted_share > 0 and not self._holdings.book.unsupplied,
            smallness=-device.size_class,
            gives_up=staying is not None,
            keeps_its_version=not any(holding.slot.outgoing for holding in device.holdings.values()),
            slowness=-int(device.pieces_per_s).bit_length(),
            staying=staying or 0.0,
            lot=self._lots.random(),
            device=device,
            may_span=False,
        )
