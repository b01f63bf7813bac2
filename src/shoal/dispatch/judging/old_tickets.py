"""Tickets under a replaced secret. A thief can make those too, so only the ledger shows which are true.

It has their calls, or else the anchors of the chains whose links they show.
One that it lacks is not refused, since its dispatcher's log may be on a coordinator that has yet to start.
Time is counted in commits.
"""

import logging
from collections.abc import Awaitable, Callable, Iterable

from shoal.dispatch import limits
from shoal.dispatch.devices import chains
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.tickets import Ticket
from shoal.errors import BadInput
from shoal.ledger import intervals, records
from shoal.ledger.records import Pieces
from shoal.store.base import StoreAway

log = logging.getLogger(__name__)

# All were issued before this process began, so after so many commits their day is over.
LAST_COMMIT = records.CLAIM_WINDOW_S + records.RUN_S
LONGEST_PAUSE_COMMITS = 32  # Between reads. It doubles while they find nothing new.


class OldTickets:
    def __init__(self, read_asked: Callable[[Iterable[bytes]], Awaitable[dict[bytes, Pieces]]]) -> None:
        self._read_asked = read_asked
        self._asked: dict[tuple[str, bytes], Pieces] = {}  # By device and run: its own, and its anchors'.
        self._wanted: dict[ConnectedDevice, set[bytes]] = {}  # The runs to read, in turn.
        self._commits = self._read_at = 0
        self._pause = 1

    @property
    def have_ended(self) -> bool:
        return self._commits > LAST_COMMIT

    def is_true(self, device: ConnectedDevice, ticket: Ticket) -> bool:
        """If not, it may be after a later commit."""
        run = ticket.run + records.UNPAID + ticket.signer  # Or it could claim calls of a later secret.
        known, end = self._asked.get((device.id, run), {}), ticket.first + ticket.pieces
        if not intervals.size_beyond([ticket.first, end], known.get(device.id, [])):
            return True
        if known.keys() - {device.id}:
            anchor = chains.anchor_name(device.id, chains.anchor_of(ticket.link, end - 1))
            if not intervals.size_beyond([end - 1, end], known.get(anchor, [])):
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
        found: dict[tuple[str, bytes], Pieces] = {key: {} for key in wanted}
        for run, pieces in (await self._read_asked(runs)).items():
            for name, edges in pieces.items():
                if (key := (chains.device_of(name), run)) in found:
                    found[key][name] = edges
        for key, pieces in found.items():
            if pieces and pieces != self._asked.get(key):
                self._asked[key], self._pause = pieces, 1
