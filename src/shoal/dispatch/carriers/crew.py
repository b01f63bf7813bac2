"""How many carriers a dispatcher has, and which gets each new connection.

Devices' uplinks bound the bytes that can come, so carriers follow the number of devices, and the cores that
are free for them. They can't wait for the load itself: a TLS session can't move to another process, and
a standby must take all of it at once. Narrow rows get none: journal/a-lone-dispatcher.md.
"""

import asyncio
import itertools
import logging
import math
import os
import socket
from collections import deque
from collections.abc import Iterable

from shoal.config.settings import Settings
from shoal.dispatch import clock
from shoal.dispatch.carriers import child
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.child import Child
from shoal.dispatch.carriers.remote import OnSocket, RemoteCarrier
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.shared_memory import SharedRows, new_ring
from shoal.wire import sockets
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

PING_S = 0.2  # The following are in pings, so that a dispatcher that was itself paused blames no carrier.
LATE_PINGS, HUNG_PINGS, START_PINGS = 2, 15, 150
IDLE_PINGS = 300  # A carrier that is not needed ends after so many without a connection.
RESTING_PINGS = 150  # After one could not start, the dispatcher does without more.
MOVES_A_PING, WORKING_MOVES_A_PING = 32, 4


def spare_cores(settings: Settings, cluster: ClusterMap) -> int:
    """For each busy dispatcher here. Half of a coordinator's cores are for dispatch."""
    primaries = {cell.dispatchers[0] for cell in cluster.cells if cell.dispatchers}
    busy = sum(each.name in primaries for each in cluster.dispatchers if each.coordinator == settings.name)
    return settings.cores // 2 // max(busy, 1) if primaries else 0


class Arrivals:
    """Connections that are still in their handshakes. Nobody tells of those that fail."""

    def __init__(self) -> None:
        self._since, self._opened = deque[float](), 0

    def add(self, now: float) -> None:
        self._since.append(now)

    def count(self, opened: int, now: float) -> int:
        since = self._since
        while since and (self._opened < opened or since[0] < now - sockets.HANDSHAKE_TIMEOUT_S):
            self._opened += self._opened < opened
            since.popleft()
        self._opened = opened
        return len(since)


class Member:
    def __init__(
        self, name: str, serial: int, briefing: bytes, rows: SharedRows, on_socket: OnSocket
    ) -> None:
        """Raises OSError."""
        with new_ring() as ring:
            self.child = Child(
                child.MODULE, f"{name}/carrier-{serial}", briefing, (rows.file, ring), m.FromCarrier
            )
            link = self.child.link
            self.remote = RemoteCarrier(link.send, rows, ring, on_socket, serial, link.send_large)
        link.on_frame, self.arrivals = self._hear_first, Arrivals()
        self.idle_pings, self.counted_cpu_s = 0, 0.0

    def hand(self, connection: socket.socket, now: float) -> None:
        """It waits here until the carrier has answered, since none can be taken back from one that hangs."""
        self.arrivals.add(now)
        if self.remote.pongs:
            self.child.hand(connection)
        else:
            self.child.unhanded.append(connection)

    def _hear_first(self, news: list[m.FromCarrier]) -> None:
        self.remote.hear(news)
        if self.remote.pongs:
            self.child.link.on_frame = self.remote.hear
            self.child.hand()

    @property
    def is_slow_to_start(self) -> bool:
        return not self.remote.pongs and self.remote.pings > HUNG_PINGS

    @property
    def is_late(self) -> bool:
        return bool(self.remote.pongs) and self.remote.pings - self.remote.pongs > LATE_PINGS

    def connections(self, now: float) -> int:
        return len(self.remote.sockets) + self.arrivals.count(self.remote.opened, now)


class Crew:
    def __init__(
        self,
        dispatcher: Dispatcher,
        name: str,
        settings: Settings,
        briefing: bytes,
        secrets: m.Secrets,
        on_socket: OnSocket,
        rules: Rules,
    ) -> None:
        self.members: list[Member] = []
        self.cpu_s = 0.0  # Of all that there have been.
        self._dispatcher, self._name, self._settings, self._rules = dispatcher, name, settings, rules
        self._briefing, self._secrets, self._on_socket = briefing, secrets, on_socket
        self._own: dict[Session, None] = {}  # Those whose sockets are in this process.
        self._moving: list[Session] = []
        self._own_arrivals, self._own_opened = Arrivals(), 0
        self._rows: SharedRows | None = None
        self._map: ClusterMap | None = None
        self._most = self._resting_pings = 0
        self._numbers, self._dying, self._watchers = (
            itertools.count(),
            list[Child](),
            set[asyncio.Task[None]](),
        )

    def follow(self, cluster: ClusterMap) -> None:
        self._map, self._most = cluster, min(spare_cores(self._settings, cluster), self._rules.most_carriers)
        for member in self.members:
            member.remote.send(m.Map(cluster))

    def on_own(self, session: Session) -> None:
        self._own[session] = None
        self._own_opened += 1

    def divert(self, connection: socket.socket) -> bool:
        """False leaves a new connection to this process."""
        now = clock.now()
        wanted = self._wanted(now, coming=1)
        self._start_up_to(wanted)
        if not (members := [each for each in self.members[:wanted] if not each.is_slow_to_start]):
            self._own_arrivals.add(now)
            return False
        member = min(members, key=lambda each: (each.is_late, each.connections(now)))
        if len(member.child.unhanded) < sockets.WAITING_CONNECTIONS // len(members):
            member.hand(connection, now)
        else:
            connection.close()
        return True

    async def run(self) -> None:
        then = clock.now()
        while True:
            await asyncio.sleep(PING_S)
            now, most_s = clock.now(), 0.0
            self._own = {session: None for session in self._own if not session.closed}
            self._reap()
            self._resting_pings, wanted = max(self._resting_pings - 1, 0), self._wanted(now)
            self._start_up_to(wanted)
            for at, member in enumerate(self.members.copy()):
                spent_s, member.counted_cpu_s = (
                    member.remote.cpu_s - member.counted_cpu_s,
                    member.remote.cpu_s,
                )
                self.cpu_s, most_s = self.cpu_s + spent_s, max(most_s, spent_s)
                self._review(member, at < wanted, now)
            self._dispatcher.on_carriers(
                most_s / (now - then), any(each.is_late for each in self.members), now
            )
            self._moving = [session for session in self._moving if not session.closed]
            for session in self._moving:
                session.end_move()
            if wanted and self.members and all(each.remote.pongs for each in self.members):
                self._move(self._own, now)
            elif not wanted and 0 < self._dispatcher.widest_row_bytes < self._rules.least_wide_row_bytes:
                carried = (each for member in self.members for each in member.remote.sockets.values())
                self._move((each.listener.session for each in carried), now)
            then = now

    def lend_sums(self) -> None:
        for member in self.members:
            member.remote.ring.lends = True

    def flush(self) -> None:
        for member in self.members:
            member.child.link.flush()

    def _wanted(self, now: float, coming: int = 0) -> int:
        count = len(self._own) + self._own_arrivals.count(self._own_opened, now) + coming
        count += sum(member.connections(now) for member in self.members)
        if self._settings.carriers is not None:
            return self._settings.carriers if count else 0
        # With half as many it keeps those that it has, or devices would be moved time and again.
        least = self._rules.least_carried_devices // (2 if self.members else 1)
        is_narrow = self._dispatcher.widest_row_bytes < self._rules.least_wide_row_bytes
        if is_narrow or self._most < 2 or count <= least:
            return 0
        return min(math.ceil(count / self._rules.devices_a_carrier), self._most)

    def _start_up_to(self, count: int) -> None:
        while len(self.members) < count and self._map and not self._resting_pings:
            try:
                if self._rows is None:
                    self._rows = self._share_rows()
                member = Member(self._name, next(self._numbers), self._briefing, self._rows, self._on_socket)
            except OSError as error:
                log.error("cannot start a carrier: %s", error)
                self._resting_pings = RESTING_PINGS
                return
            member.remote.send(self._secrets)
            member.remote.send(m.Map(self._map))
            member.remote.ping()
            self.members.append(member)
            self._watchers.add(watcher := asyncio.create_task(self._watch(member)))
            watcher.add_done_callback(self._watchers.discard)

    def _share_rows(self) -> SharedRows:
        rows = SharedRows()
        try:
            self._dispatcher.share_rows(rows, self._in_transit)
        except OSError:
            os.close(rows.file)
            raise
        return rows

    async def _watch(self, member: Member) -> None:
        await member.child.link.closed.wait()
        self._end(member, "has exited")

    def _review(self, member: Member, is_needed: bool, now: float) -> None:
        remote = member.remote
        member.idle_pings = 0 if is_needed or member.connections(now) else member.idle_pings + 1
        if member.idle_pings > IDLE_PINGS:
            self._end(member, "")
        elif remote.silent_pings >= (HUNG_PINGS if remote.pongs else START_PINGS):
            self._end(member, "does not answer, so it is killed")
        else:
            remote.keep_only(self._dispatcher.pool_numbers())
            remote.ping()
            if member.is_slow_to_start:
                member.child.close_unhanded()  # Their devices dial again.

    def _end(self, member: Member, fault: str) -> None:
        if member in self.members:
            self.members.remove(member)
            if fault:
                log.error(
                    "%s %s; its %d devices dial again", member.child.name, fault, len(member.remote.sockets)
                )
            if not member.remote.pongs:
                self._resting_pings = RESTING_PINGS
            if fault:
                self._dispatcher.on_carriers(0.0, True, clock.now())
            member.child.kill()
            member.remote.end()
            self._dying.append(member.child)

    def _reap(self) -> None:
        for dead in [each for each in self._dying if each.process.poll() is not None]:
            log.info("%s has ended with status %d", dead.name, dead.process.returncode)
            self._dying.remove(dead)

    def _in_transit(self) -> bytes:
        return b"".join([member.remote.in_transit() for member in self.members])

    def _move(self, sessions: Iterable[Session], now: float) -> None:
        """Devices that came before the carriers, or before the rows became narrow, dial again in turn."""
        moves, working = MOVES_A_PING, WORKING_MOVES_A_PING
        for session in sessions:
            is_holder = session.is_holder
            if moves and (working or not is_holder) and session.begin_move(now):
                moves, working = moves - 1, working - is_holder
                self._moving.append(session)
