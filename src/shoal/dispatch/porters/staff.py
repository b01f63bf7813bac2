"""How many porters a dispatcher has, and which gets each new link. They come with its carriers, and stay."""

import asyncio
import itertools
import logging
import socket
import subprocess

from shoal.dispatch.carriers import crew
from shoal.dispatch.carriers.child import Child
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.porters.messages import FromPorter
from shoal.dispatch.porters.remote import OnMessage, RemotePorter
from shoal.dispatch.rules import Rules
from shoal.dispatch.shared_memory import new_ring
from shoal.wire import peers

log = logging.getLogger(__name__)

MODULE = "shoal.dispatch.porters"


class Member:
    def __init__(self, name: str, briefing: bytes, on_message: OnMessage) -> None:
        """Raises OSError."""
        hatch, its_hatch = socket.socketpair()
        with hatch, its_hatch, new_ring() as rows, new_ring() as totals:
            self.child = Child(MODULE, name, briefing, (rows, totals, its_hatch.fileno()), FromPorter)
            self.remote = RemotePorter(self.child.link.send, rows, totals, hatch.dup(), on_message)
        self.child.link.on_frame = self.remote.hear
        self.counted_cpu_s, self.coming = 0.0, 0  # Links that it has been handed since the last ping.

    @property
    def is_ready(self) -> bool:
        remote = self.remote
        return bool(remote.pongs) and remote.pings - remote.pongs <= crew.LATE_PINGS and self.child.link.open


class Staff:
    def __init__(
        self,
        dispatcher: Dispatcher,
        carriers: crew.Crew,
        name: str,
        briefing: bytes,
        on_message: OnMessage,
        rules: Rules,
        count: int | None = None,
    ) -> None:
        """`count` fixes their number."""
        self.members: list[Member] = []
        self.cpu_s = 0.0  # Of all that there have been.
        self._dispatcher, self._carriers, self._name, self._briefing = dispatcher, carriers, name, briefing
        self._on_message, self._rules, self._count = on_message, rules, count
        self._numbers, self._resting_pings = itertools.count(), 0
        self._dying: list[subprocess.Popen[bytes]] = []

    def divert(self, connection: socket.socket) -> bool:
        """False leaves a new link to this process."""
        if not (ready := [each for each in self.members if each.is_ready]):
            return False
        member = min(ready, key=lambda each: len(each.remote.links) + each.coming)
        member.coming += 1
        member.child.hand(connection)
        return True

    async def run(self) -> None:
        while True:
            await asyncio.sleep(crew.PING_S)
            self._dying = [each for each in self._dying if each.poll() is None]
            self._resting_pings = max(self._resting_pings - 1, 0)
            spent_s = [self._review(member) for member in self.members.copy()]
            self.cpu_s += sum(spent_s)
            self._dispatcher.load.porters_busy = max(spent_s, default=0.0) / crew.PING_S
            if len(self.members) < self._wanted() and not self._resting_pings:
                self._start()
            elif self.members and all(each.is_ready for each in self.members):
                self._move_own()
                self._carriers.lend_sums()

    def _wanted(self) -> int:
        rules = self._rules
        if self._count is not None:
            return self._count
        if self._dispatcher.widest_row_bytes < rules.least_wide_row_bytes:
            return 0
        return sum(len(self._carriers.members) >= count for count in rules.porters_at_carriers)

    def _start(self) -> None:
        name = f"{self._name}/porter-{next(self._numbers)}"
        try:
            self.members.append(Member(name, self._briefing, self._on_message))
        except OSError as error:
            log.error("cannot start a porter: %s", error)
            self._resting_pings = crew.RESTING_PINGS

    def _review(self, member: Member) -> float:
        """Returns its CPU time since the last review."""
        remote, member.coming = member.remote, 0
        if member.child.link.closed.is_set():
            self._end(member, "has exited")
        elif remote.silent_pings >= (crew.HUNG_PINGS if remote.pongs else crew.START_PINGS):
            self._end(member, "does not answer, so it is killed")
        elif remote.holds_up_others:
            self._end(member, "does not return the sums that it has borrowed, so it is killed")
        else:
            remote.ping()
        spent_s, member.counted_cpu_s = remote.cpu_s - member.counted_cpu_s, remote.cpu_s
        return spent_s

    def _end(self, member: Member, fault: str) -> None:
        log.error("%s %s; its %d peers dial again", member.child.name, fault, len(member.remote.links))
        if not member.remote.pongs:
            self._resting_pings = crew.RESTING_PINGS
        self.members.remove(member)
        member.child.kill()
        member.remote.end()
        self._dying.append(member.child.process)

    def _move_own(self) -> None:
        """A TLS session can't move, so engines that came before the porters dial again, one at a time."""
        if own := [link for link in self._dispatcher.engine_links if isinstance(link, peers.Link)]:
            own[0].close()
