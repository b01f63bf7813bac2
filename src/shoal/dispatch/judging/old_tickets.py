"""Tickets under a replaced secret. A thief can make those too, so only the ledger shows which are true.

One that it lacks is not refused, since its dispatcher's log may be on a coordinator that has yet to start.
Time is counted in commits.
"""

import logging
from collections.abc import Awaitable, Callable, Iterable

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.tickets import Ticket
from shoal.errors import BadInput
from shoal.ledger import intervals, records
from shoal.ledger.intervals import Edges
from shoal.ledger.records import Pieces
from shoal.store.base import StoreAway

log = logging.getLogger(__name__)

# All were issued before this process began, so after so many commits their day is over.
LAST_COMMIT = records.CLAIM_WINDOW_S + records.RUN_S
LONGEST_PAUSE_COMMITS = 32  # Between reads. It doubles while they find nothing new.


class OldTickets:
    def __init__(self, read_asked: Callable[[Iterable[bytes]], Awaitable[dict[bytes, Pieces]]]) -> None:
        self._read_asked = read_asked
        self._asked: dict[tuple[str, bytes], Edges] = {}  # By device and run.
        self._wanted: dict[ConnectedDevice, set[bytes]] = {}  # The runs to read, in turn.
        self._commits = self._read_at = 0
        self._pause = 1

    @property
    def have_ended(self) -> bool:
        return self._commits > LAST_COMMIT

    def is_true(self, device: ConnectedDevice, ticket: Ticket) -> bool:
        """If not, it may be after a later commit."""
        run = ticket.run + records.UNPAID + ticket.signer  # Or it could claim calls of a later secret.
        known = self._asked.get((device.id, run), [])
        if not intervals.size_beyond([ticket.first, ticket.first + ticket.pieces], known):
            return True
        if len(runs := self._wanted.setdefault(device, set())) < limits.OLD_RUNS_A_DEVICE:
            runs.add(run)
        return False

    async def on_commit(self) -> None:
        self._commits += 1
        self._wanted = {device: runs for device, runs in self._wanted.items() if device.connected}
        if self._wanted and self._commits >= self._read_at + self._pause:
            self._read_at, self._pause = self._commits, min(2 * self._pause, LONGEST_PAUSE_COMMITS)
            try:
                await self._read()
            except (StoreAway, BadInput) as error:  # Their devices claim again.
                log.warning("claims under a replaced secret wait: %s", error)

    async def _read(self) -> None:
        wanted, runs = list[tuple[str, bytes]](), set[bytes]()
        for device in list(self._wanted):
            if len(runs | self._wanted[device]) <= limits.OLD_RUNS_A_READ:
                runs |= self._wanted[device]
                wanted += [(device.id, run) for run in self._wanted.pop(device)]
        asked = await self._read_asked(runs)
        for name, run in wanted:
            if (edges := asked[run].get(name)) and edges != self._asked.get((name, run)):
                self._asked[name, run], self._pause = edges, 1
