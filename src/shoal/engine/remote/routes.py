"""Which dispatcher gets a layer's rows: the cell's primary, unless it is away, far weaker or slow."""

import heapq
import logging
import random
from collections import defaultdict
from collections.abc import Callable
from math import inf
from statistics import median_low

from shoal.engine.remote.lags import ECHO_TICKS, FULL_BUSY, IDLE_ROUNDS, LATE_ECHOES, LEAST_LAG_S, Lag
from shoal.engine.remote.lateness import Lateness
from shoal.engine.rules import ENOUGH_STRENGTH, QUIET_TICKS, TICK_S, UNREPORTED_TICKS
from shoal.wire.cluster_map import Cell, cells_by_id, layer_of
from shoal.wire.peers import Message
from shoal.wire.row_messages import CellHealth, Echo, Health

log = logging.getLogger(__name__)

THIN_LINK = 4  # Worse than any starvation that leaves echoes prompt.
FULL_CORE = 0.9
# Replies' times overrule the dispatchers' handicaps once they differ so many times: for the primary, and
# against it. Two dispatchers that share a cell's devices don't know each other's queues.
RETURN_RATIO, LEAVE_RATIO = 1.2, 2.0


class Peer:
    """A dispatcher, for as long as its link lasts."""

    def __init__(self, send: Callable[[Message], None]) -> None:
        self.send, self.lag, self.is_echo_due = send, Lag(), False
        self.alone: tuple[Peer, ...] = (self,)
        self.held: list[Message] = []  # What only saves it work goes with the next bundle, or the next tick.
        self.cells: dict[int, CellHealth] = {}
        self.quiet_ticks = self.unreported_ticks = self.starvation = 0
        self.was_heard = False  # Since the last tick.
        self.busy: float | None = None  # As last reported: the busier it is, the more often it is quiet.
        self.idle_rounds = 0  # Of echoes, since it was sent a bundle.
        self.took_s = defaultdict[int, list[float]](list)  # By cell: replies' bundles, in this round.

    @property
    def is_hindered(self) -> bool:
        return bool(self.starvation or self.lag.is_avoided or (self.busy or 0.0) >= FULL_CORE)

    @property
    def is_quiet(self) -> bool:
        return self.quiet_ticks >= QUIET_TICKS

    def tick(self) -> None:
        """Only a report ends its quiet, since its cells have been forgotten by then."""
        if self.was_heard and not self.is_quiet and self.unreported_ticks + QUIET_TICKS <= UNREPORTED_TICKS:
            self.quiet_ticks = 0
        self.was_heard = False
        self.quiet_ticks += 1
        self.unreported_ticks += 1

    def send_held(self) -> None:
        held, self.held = self.held, []
        for message in held:
            self.send(message)

    def strength(self, cell: int) -> int:
        return self.cells[cell].strength if cell in self.cells else 0

    def may_serve(self, layer: int) -> bool:
        return self.is_quiet or any(layer_of(cell) == layer and self.strength(cell) for cell in self.cells)


Route = tuple[Peer, int]  # And a cell.


class Routes:
    def __init__(self) -> None:
        self.peers: dict[str, Peer] = {}
        self.cells: dict[int, Cell] = {}
        self.sole: dict[int, Route] = {}  # By layer, where it has one covered route, which is then not quiet.
        self._best: dict[int, list[Route]] = {}
        self._by_layer: dict[int, list[int]] = {}  # The cells.
        self._primaries: set[str] = set()
        self._lags, self._ticks = dict[str, Lag](), 0
        self._lateness = Lateness()

    def follow(self, cells: list[Cell]) -> None:
        self.cells, self._by_layer = cells_by_id(cells), {}
        for cell, place in self.cells.items():
            self._by_layer.setdefault(place.layer, []).append(cell)
        self._primaries = {name for place in cells for name in place.dispatchers[:1]}
        self.changed()

    def remove(self, peer: Peer) -> None:
        peer.alone = ()  # A cycle would keep its link.
        self.peers = {name: other for name, other in self.peers.items() if other is not peer}
        self.changed()

    def changed(self) -> None:
        self._best.clear()
        self.sole.clear()

    def tick(self) -> list[Peer]:
        """Ten times a second. Returns the dispatchers that have just fallen quiet."""
        for peer in self.peers.values():
            peer.tick()
            peer.send_held()
        quiet = [peer for peer in self.peers.values() if peer.quiet_ticks == QUIET_TICKS]
        for peer in quiet:
            self._take(peer, [])
        self._ticks += 1
        if self._ticks % ECHO_TICKS == 0:
            if len(self.peers) > 1:
                self._sound_links()
            self._time_routes()
        return quiet

    def _sound_links(self) -> None:
        """A queue that most links have is this engine's own, or the network's."""
        shared_s = median_low(peer.lag.queued_s for peer in self.peers.values())
        for name, peer in self.peers.items():
            was_avoided, has_work = peer.lag.is_avoided, peer.idle_rounds <= LATE_ECHOES
            peer.is_echo_due |= has_work or peer.idle_rounds % IDLE_ROUNDS == 0
            peer.idle_rounds += 1
            lag = peer.lag = self._lags.setdefault(name, peer.lag)
            row_s = max((cell.reply_s for cell in peer.cells.values()), default=0.0)
            may_be_thin = has_work and (peer.busy or 0.0) < FULL_BUSY
            lag.review(2 * shared_s + max(row_s, LEAST_LAG_S) if may_be_thin else inf)
            if lag.is_avoided and not was_avoided:
                log.warning("rows queue for %.2f s on the way to %s, so it is avoided", lag.queued_s, name)

    def _time_routes(self) -> None:
        took_s, idle_s = {}, dict[int, float]()
        for name, peer in self.peers.items():
            for cell, health in peer.cells.items():
                if health.strength:
                    idle_s[cell] = min(health.reply_s, idle_s.get(cell, inf))
            while peer.took_s:
                cell, times_s = peer.took_s.popitem()
                took_s[name, cell] = times_s
        self._lateness.review(took_s, idle_s, ECHO_TICKS * TICK_S)
        self.changed()

    def update(self, peer: Peer, health: Health, now: float) -> None:
        if peer.is_echo_due:
            peer.is_echo_due = False
            peer.send(Echo(now))
        peer.quiet_ticks, peer.busy = 0, next((cell.busy for cell in health.cells), None)
        peer.unreported_ticks = 0
        self._take(peer, health.cells)
        if peer.starvation != health.starvation:
            peer.starvation = health.starvation
            if not peer.starvation:
                peer.lag.forgive()
            self.changed()

    def _take(self, peer: Peer, cells: list[CellHealth]) -> None:
        before, peer.cells = peer.cells, {health.cell: health for health in cells}
        for cell in before.keys() | peer.cells.keys():
            was = before[cell].strength if cell in before else 0
            if was != peer.strength(cell):
                self._best.pop(layer_of(cell), None)
                self.sole.pop(layer_of(cell), None)

    def best(self, layer: int) -> Route | None:
        routes = self._of(layer)
        return random.choice(routes) if routes else None

    def is_covered(self, layer: int) -> bool:
        return any(peer.strength(cell) for peer, cell in self._of(layer))

    def health(self) -> list[list[CellHealth]]:
        """For each layer that replies need, the reports of the cells that get its rows."""
        layers = sorted({cell.layer for cell in self.cells.values() if not cell.only_drafts})
        return [
            [peer.cells[cell] for peer, cell in self._of(layer) if cell in peer.cells] for layer in layers
        ]

    def lacking_layers(self) -> int:
        return sum(not any(cell.strength for cell in layer) for layer in self.health())

    def is_unreached(self, layer: int) -> bool:
        """It is lacking, and a dispatcher that is not heard may have it."""
        names = [name for cell in self._cells_of(layer) for name in self.cells[cell].dispatchers]
        is_unheard = any(name not in self.peers or self.peers[name].is_quiet for name in names)
        return is_unheard and not any(peer.strength(cell) for peer, cell in self._of(layer))

    def fullness(self) -> list[float]:
        return [max((cell.fullness for cell in layer), default=0.0) for layer in self.health()]

    def busiest(self) -> dict[str, float]:
        said = [(peer.busy, name) for name, peer in self.peers.items() if peer.busy is not None]
        return {name: busy for busy, name in heapq.nlargest(1, said)}

    def every(self, layer: int) -> list[Route]:
        return [route for cell in self._cells_of(layer) for route in self._routes_to(cell)]

    def _of(self, layer: int) -> list[Route]:
        if layer not in self._best:
            routes = self._best[layer] = self._choose(layer)
            if len(routes) == 1 and routes[0][0].strength(routes[0][1]):
                self.sole[layer] = routes[0]
        return self._best[layer]

    def _choose(self, layer: int) -> list[Route]:
        """One route for each of the layer's cells that is covered."""
        chosen = [(peer, cell) for cell in self._cells_of(layer) if (peer := self._fittest(cell))]
        return chosen or self.every(layer)[:1]

    def _fittest(self, cell: int) -> Peer | None:
        """A standby that must share its core with other work is as bad as slight starvation."""
        names = self.cells[cell].dispatchers
        strengths = {name: self.peers[name].strength(cell) for name in names if name in self.peers}
        if not (most := max(strengths.values(), default=0)):
            return None

        def handicap(name: str) -> int:
            peer = self.peers[name]
            slowness = THIN_LINK if peer.lag.is_avoided else peer.starvation
            return slowness + (name != names[0] and name in self._primaries)

        strong = [name for name, strength in strengths.items() if strength >= ENOUGH_STRENGTH * most]
        likeliest, *others = sorted(strong, key=handicap)
        if others and self.peers[strong[0]].is_hindered:
            ratio = RETURN_RATIO if others[0] == strong[0] else LEAVE_RATIO
            if self._lateness.ratio((likeliest, cell), (others[0], cell)) > ratio:
                return self.peers[others[0]]
        return self.peers[likeliest]

    def _cells_of(self, layer: int) -> list[int]:
        return self._by_layer.get(layer, [])

    def _routes_to(self, cell: int) -> list[Route]:
        return [(self.peers[name], cell) for name in self.cells[cell].dispatchers if name in self.peers]
