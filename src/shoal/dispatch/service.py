"""The dispatcher's process: sockets and timers around the `Dispatcher`."""

import asyncio
import contextlib
import logging
import random
import resource
import time
from collections import Counter
from collections.abc import Callable

from shoal.cluster.role import Role
from shoal.dispatch import clock
from shoal.dispatch.catalog import Catalog
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.domains import Address, Domains
from shoal.dispatch.handshake import Venue
from shoal.dispatch.jobs import Client
from shoal.dispatch.keyring import Keyring
from shoal.dispatch.planner import Planner
from shoal.dispatch.session import Session
from shoal.ledger.writer import CreditWriter
from shoal.model.experts import expert
from shoal.store.base import StoreAway
from shoal.wire import peers, sockets
from shoal.wire.cluster_map import ClusterMap
from shoal.wire.connection import Connection
from shoal.wire.market_messages import FromMarket, Grants, Lead
from shoal.wire.row_messages import Drop, Rows, ToDispatcher

log = logging.getLogger(__name__)

TICK_S = 0.001
BACKLOG_EVERY_S = 0.004
STALL_S = 0.003
REVIEW_EVERY_S = 0.2
VISITS_A_REVIEW, ROUND_OF_VISITS_S = 5, 1.0
# The process is short of CPU if it uses this share of a core, or if its timers run this late.
BUSY_CPU_SHARE, BUSY_STRETCH = 0.8, 1.15
COMMIT_EVERY_S = 1.0
LAST_COMMIT_S = 2.0
MAX_CONNECTIONS_AN_ADDRESS = 256
SPARE_DESCRIPTORS = 500
FULL_RETRY_S = 30.0


class DeviceListener:
    def __init__(self, service: "Service", session: Session, address: Address) -> None:
        self._service, self._session, self._address = service, session, address

    def on_frame(self, frame: bytes) -> None:
        self._session.on_frame(frame, clock.now())

    def on_close(self) -> None:
        self._service.addresses.subtract([self._address])
        if not self._service.addresses[self._address]:
            del self._service.addresses[self._address]
        self._session.on_close(clock.now())
        self._service.keep_ticking()


class Service:
    def __init__(self, role: Role, dispatcher: Dispatcher) -> None:
        self.addresses: Counter[Address] = Counter()
        self._role, self._dispatcher, self._router = role, dispatcher, dispatcher.router
        self._domains = Domains(role.settings.trusted_proxies, role.settings.prefix_table)
        self._max_connections = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_DESCRIPTORS
        self._loop = asyncio.get_running_loop()
        self._clients: dict[peers.Link, Client] = {}
        self._market: peers.Link | None = None
        self._ticking = False
        self._ticked_at = self._served_at = 0.0

    def on_map(self, cluster: ClusterMap) -> None:
        catalog = Catalog(
            self._role.name, cluster, lambda version: self._role.library.model(version).manifest
        )
        self._dispatcher.follow(catalog)

    def on_device(self, connection: Connection, peer: str, forwarded: str) -> DeviceListener:
        now, address = clock.now(), self._domains.observe(peer, forwarded)
        session = self._dispatcher.connect(connection, self._domains.domain(address), now)
        self.addresses[address] += 1
        if len(self._dispatcher.sessions) > self._max_connections:
            session.refuse("this dispatcher is full", FULL_RETRY_S, now)
        elif self.addresses[address] > MAX_CONNECTIONS_AN_ADDRESS and not address.is_loopback:
            session.refuse("too many connections from this address", FULL_RETRY_S, now)
        return DeviceListener(self, session, address)

    def on_peer_message(self, link: peers.Link, message: ToDispatcher | FromMarket) -> None:
        if isinstance(message, Rows):
            self._router.submit(self._clients[link], message, clock.now())
        elif isinstance(message, Drop):
            if job := self._clients[link].jobs.get(message.job):
                job.close()
        elif isinstance(message, Lead):
            self._follow_market(link, message.epoch)
        elif isinstance(message, Grants):
            self._dispatcher.reports.take_grants(link, message, clock.now())
        else:
            self._clients[link] = Client(link.send, link.send_lazily)
            self._dispatcher.clients.add(self._clients[link])
            link.send(self._dispatcher.health(clock.now()))
        if not self._ticking:
            self.keep_ticking()

    def on_peer_close(self, link: peers.Link) -> None:
        if link is self._market:
            self._market = None
        elif client := self._clients.pop(link, None):
            self._dispatcher.drop_client(client)

    def keep_ticking(self) -> None:
        if not self._ticking:
            self._ticking, self._ticked_at = True, clock.now()
            self._loop.call_later(TICK_S, self._tick)

    async def review_forever(self) -> None:
        while True:
            began_at, began_cpu_s = clock.now(), time.process_time()
            for _ in range(VISITS_A_REVIEW):
                self._dispatcher.visit_some(REVIEW_EVERY_S / VISITS_A_REVIEW / ROUND_OF_VISITS_S, clock.now())
                await asyncio.sleep(REVIEW_EVERY_S / VISITS_A_REVIEW)
            now = clock.now()
            took_s, cpu_s = now - began_at, time.process_time() - began_cpu_s
            self._router.review(
                now, cpu_s > BUSY_CPU_SHARE * took_s or took_s > BUSY_STRETCH * REVIEW_EVERY_S
            )
            report, health = self._dispatcher.reports.next_report(now), self._dispatcher.health(now)
            if self._market:
                self._market.send(report)
            for link in self._clients:
                link.send(health)
            self.keep_ticking()

    async def commit_forever(self) -> None:
        while True:
            try:
                await self._dispatcher.credit.commit()
            except StoreAway as error:
                log.warning("credit waits for the store: %s", error)
            await asyncio.sleep(COMMIT_EVERY_S * random.uniform(0.8, 1.2))

    async def settle(self) -> None:
        """Before stopping, so that devices need not claim what was checked here."""
        with contextlib.suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(LAST_COMMIT_S):
                await self._dispatcher.credit.commit()
        for device in self._dispatcher.roster.devices.values():
            self._dispatcher.credit.flush(device)

    def metrics(self) -> dict[str, float]:
        pieces = self._dispatcher.gatherer.pieces
        by_fate = {f"pieces_{fate}_total": float(pieces[fate]) for fate in ("used", "late", "stale", "wrong")}
        return {"devices": len(self._dispatcher.roster.devices), **by_fate}

    def _follow_market(self, link: peers.Link, epoch: int) -> None:
        if not self._dispatcher.reports.follow(link, epoch):
            link.close()
            return
        if self._market:
            self._market.close()
        self._market = link
        link.send(self._dispatcher.reports.next_report(clock.now()))

    def _tick(self) -> None:
        now, router = clock.now(), self._router
        # After a stall of this process, results lie unread in the sockets, and their calls are not late.
        router.tick(now if now - self._ticked_at < STALL_S else self._ticked_at, now)
        if router.backlogged and now - self._served_at >= BACKLOG_EVERY_S:
            self._served_at = now
            router.serve_backlogs(now)
        self._ticking = False
        if router.backlogged or router.hedging.next_at is not None:
            self.keep_ticking()


async def main(role: Role, planner: Callable[..., Planner] = Planner) -> None:
    expert.self_test()
    settings = role.settings
    keyring = Keyring(role.secret("check"), role.library.keys)
    writer = CreditWriter(role.open_store())
    venue = Venue(settings.public_url("ws", role.public_port), role.secret("cluster id"))
    dispatcher = Dispatcher(writer, keyring, [role.secret("tickets")], venue, settings.lease_s, planner)
    service = Service(role, dispatcher)
    role.follow_map(service.on_map)
    role.report_metrics(service.metrics)
    accepts = ToDispatcher | FromMarket
    await peers.serve(
        settings.listen,
        role.peer_port,
        role.security,
        accepts,
        service.on_peer_message,
        service.on_peer_close,
    )
    await sockets.serve(settings.listen, role.public_port, role.public_tls, service.on_device)
    try:
        await asyncio.gather(service.review_forever(), service.commit_forever())
    except asyncio.CancelledError:
        await service.settle()
        raise
