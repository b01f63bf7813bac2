"""A dispatcher's parts, put together. It does no I/O and takes the time as an argument."""

import math
from collections import Counter
from collections.abc import Callable

from shoal.dispatch import probes
from shoal.dispatch.catalog import Catalog
from shoal.dispatch.credit import Credit
from shoal.dispatch.device import Device
from shoal.dispatch.gather import Gatherer
from shoal.dispatch.handshake import Venue
from shoal.dispatch.jobs import Client
from shoal.dispatch.keyring import Keyring
from shoal.dispatch.planner import Planner
from shoal.dispatch.pool import Holding, Pool
from shoal.dispatch.reports import Reports
from shoal.dispatch.roster import Roster
from shoal.dispatch.router import Router
from shoal.dispatch.session import RETRY_AFTER_S, Session
from shoal.ledger.writer import CreditWriter
from shoal.wire.connection import Connection
from shoal.wire.row_messages import CellHealth, Health, Priority, Stuck

HEARTBEATS_A_TERM = 6
HELLO_TIMEOUT_S = 15.0
BENCHED_FOR_LONG_S = 2.0
# A connection outlives its leases, so that a device that wakes learns what became of its calls.
SILENT_TERMS, LEAST_SILENCE_S = 3, 60.0


class Dispatcher:
    def __init__(
        self,
        writer: CreditWriter,
        keyring: Keyring,
        ticket_secrets: list[bytes],
        venue: Venue,
        lease_s: float,
        planner: Callable[..., Planner] = Planner,
    ) -> None:
        self.lease_s, self.heartbeat_s = lease_s, lease_s / HEARTBEATS_A_TERM
        self.venue = venue
        self.credit = Credit(writer, keyring, ticket_secrets)
        self.gatherer = Gatherer(self.credit, self._on_proven, self._on_wrong)
        self.router = Router(self.credit, self.gatherer)
        self.roster = Roster(self.router, ticket_secrets[0])
        self.reports = Reports(self.roster, self.router)
        self.sessions: dict[Session, None] = {}
        self.clients: set[Client] = set()
        self._keyring, self._planner = keyring, planner
        self._unvisited: list[Session] = []

    def connect(self, connection: Connection, domain: str, now: float) -> Session:
        session = Session(self, connection, domain, now)
        self.sessions[session] = None
        return session

    def follow(self, catalog: Catalog) -> None:
        planners, keys = self.router.planners, catalog.pool_keys()
        if retired := planners.keys() - keys:
            self._keyring.forget()
        for key in retired:
            self.router.backlogged.discard(planners.pop(key))
        for client in self.clients:
            for job in [job for job in client.jobs.values() if job.pool_key in retired]:
                job.close()
                client.send(Stuck(job.id, "", dropped=True))
        for key in keys - planners.keys():
            if layer := catalog.load_layer(*key, self._keyring):
                planners[key] = self._planner(Pool(layer), self.router.send, self.router.send_batch)
        self.roster.catalog = catalog
        for device in list(self.roster.devices.values()):
            device.outdated = True

    def drop_client(self, client: Client) -> None:
        self.clients.discard(client)
        for job in list(client.jobs.values()):
            job.close()

    def visit_some(self, share: float, now: float) -> None:
        """Looks after this share of the connections, in turn, so that no one visit holds up calls."""
        if not self._unvisited:
            self._unvisited = list(self.sessions)
        for _ in range(min(math.ceil(share * len(self.sessions)), len(self._unvisited))):
            if (session := self._unvisited.pop()) in self.sessions:
                self._look_after(session, now)

    def health(self, now: float) -> Health:
        strengths: Counter[int] = Counter()
        strongest: dict[int, CellHealth] = {}
        for (cell, _), planner in self.router.planners.items():
            strength = planner.pool.strength()
            if strength > strengths[cell] and math.isfinite(planner.reply_s):
                strengths[cell] = strength
                waited_s = planner.backlogs[Priority.PROMPT].waited_s(now)
                strongest[cell] = CellHealth(
                    cell, strength, planner.reply_s, waited_s, planner.sharing, planner.crowded
                )
        return Health(list(strongest.values()))

    def _look_after(self, session: Session, now: float) -> None:
        device = session.device
        if device is None:
            if now - session.opened_at > HELLO_TIMEOUT_S:
                session.refuse("the greeting took too long", RETRY_AFTER_S, now)
        elif now - device.heard_at > max(SILENT_TERMS * self.lease_s, LEAST_SILENCE_S):
            session.refuse("the device was silent for too long", 0.0, now)
        elif device.timed:
            self._watch(device, now)

    def _watch(self, device: Device, now: float) -> None:
        self.router.give_up_old_calls(device, now)
        lapsed = device.leases.expired(now)
        unproven = len(device.proven) < len(device.leases.by_hash) and not device.calls
        if device.outdated or unproven or (lapsed and device.leases.by_hash):
            device.outdated = False
            self.roster.reconcile(device, now)
        silent = now - device.heard_at > 1.5 * self.heartbeat_s + 1
        if silent and device.benched_at is None:
            device.strike(now)
        benched = device.benched_at is not None and now - device.benched_at > BENCHED_FOR_LONG_S
        self.reports.notice(device, not (lapsed or silent or benched))
        if device.holdings and not silent and probes.is_due(device, now):
            self.roster.time(device, now)

    def _on_proven(self, holding: Holding, now: float) -> None:
        self.roster.on_proven(holding, now)

    def _on_wrong(self, device: Device, now: float) -> None:
        self.roster.on_wrong(device, now)
