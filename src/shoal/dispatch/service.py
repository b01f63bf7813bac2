"""The dispatcher's process: sockets and a timer around the `Dispatcher`."""

import asyncio
import contextlib
import logging
import random
import resource
import time
from collections import Counter
from math import inf

from shoal.cluster.role import Role
from shoal.dispatch import clock
from shoal.dispatch.devices.domains import Address, Domains
from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.dispatcher import Dispatcher, MakePolicy
from shoal.dispatch.duties import Duties
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.ledger.writer import CreditWriter
from shoal.model.experts import expert
from shoal.store.base import StoreAway
from shoal.wire import peers, sockets
from shoal.wire.cluster_map import ClusterMap
from shoal.wire.connection import Connection
from shoal.wire.market_messages import FromMarket
from shoal.wire.row_messages import ToDispatcher

log = logging.getLogger(__name__)

SHORTEST_SLEEP_S = 0.001
COMMIT_EVERY_S = 1.0
LAST_COMMIT_S = 2.0
MAX_CONNECTIONS_AN_ADDRESS = 256
SPARE_DESCRIPTORS = 500
FULL_RETRY_S = 30.0


class DeviceListener:
    def __init__(self, session: Session, address: Address, addresses: Counter[Address]) -> None:
        self._session, self._address, self._addresses = session, address, addresses
        addresses[address] += 1

    def on_frame(self, frame: bytes) -> None:
        self._session.on_frame(frame, clock.now())

    def on_close(self) -> None:
        self._addresses[self._address] -= 1
        if not self._addresses[self._address]:
            del self._addresses[self._address]
        self._session.on_close(clock.now())


class DispatcherService:
    def __init__(self, role: Role, dispatcher: Dispatcher) -> None:
        self._role, self._dispatcher = role, dispatcher
        self._addresses: Counter[Address] = Counter()
        self._domains = Domains(
            role.settings.trusted_proxies, role.settings.prefix_table, role.secret("relay"), role.settings.dir
        )
        self._max_connections = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_DESCRIPTORS
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(0, self._on_timer)
        self._timer_at = -inf
        self._tick_is_queued = False

    def on_map(self, cluster: ClusterMap) -> None:
        duties = Duties(self._role.name, cluster, lambda version: self._role.library.model(version).manifest)
        self._dispatcher.follow(duties, clock.now())

    def on_device(self, connection: Connection, peer: str, forwarded: str) -> DeviceListener:
        now, address = clock.now(), self._domains.observe(peer, forwarded)
        session = self._dispatcher.connect(connection, self._domains.domain(address), now)
        listener = DeviceListener(session, address, self._addresses)
        if self._dispatcher.connections > self._max_connections:
            session.refuse("this dispatcher is full", FULL_RETRY_S, now)
        elif self._addresses[address] > MAX_CONNECTIONS_AN_ADDRESS and not address.is_loopback:
            session.refuse("too many connections from this address", FULL_RETRY_S, now)
        return listener

    def on_peer_message(self, link: peers.Link, message: ToDispatcher | FromMarket) -> None:
        now = clock.now()
        self._dispatcher.on_message(link, message, now)
        if self._tick_is_queued:
            return
        if self._dispatcher.due_at <= now:
            # After this turn of the loop, so that all the rows that came in it are planned together.
            self._tick_is_queued = True
            self._loop.call_soon(self._tick)
        else:
            self._set_timer(now)

    async def commit_forever(self) -> None:
        while True:
            try:
                await self._dispatcher.commit()
            except StoreAway as error:
                log.warning("credit waits for the store: %s", error)
            await asyncio.sleep(COMMIT_EVERY_S * random.uniform(0.8, 1.2))

    async def settle(self) -> None:
        with contextlib.suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(LAST_COMMIT_S):
                await self._dispatcher.commit()
        self._dispatcher.tell_fates()

    def _on_timer(self) -> None:
        self._timer_at = inf
        self._tick()

    def _tick(self) -> None:
        now, self._tick_is_queued = clock.now(), False
        try:
            self._dispatcher.tick(now)
        finally:
            self._set_timer(now)

    def _set_timer(self, now: float) -> None:
        due_at = max(self._dispatcher.due_at, now + SHORTEST_SLEEP_S)
        if due_at < self._timer_at - SHORTEST_SLEEP_S:
            self._timer.cancel()
            self._timer, self._timer_at = self._loop.call_later(due_at - now, self._on_timer), due_at


async def main(role: Role, rules: Rules | None = None, make_policy: MakePolicy = Policy) -> None:
    expert.self_test()
    settings = role.settings
    keyring = Keyring(role.secret("check"), role.library.keys)
    writer = CreditWriter(role.open_store())
    venue = Venue(
        url=settings.public_url("ws", role.public_port),
        cluster_secret=role.secret("cluster id"),
        fronts=lambda: [each.url for each in role.map.coordinators] if role.map else [],
        cluster=role.secrets.cluster_name,
    )
    dispatcher = Dispatcher(
        writer,
        keyring,
        role.secrets.for_tickets(),
        venue,
        settings.lease_s,
        rules or Rules(),
        make_policy,
        time.process_time,
    )
    service = DispatcherService(role, dispatcher)
    role.follow_map(service.on_map)
    role.report_metrics(dispatcher.metrics)
    accepts = ToDispatcher | FromMarket
    await peers.serve(
        settings.listen,
        role.peer_port,
        role.security,
        accepts,
        service.on_peer_message,
        dispatcher.on_link_closed,
    )
    await sockets.serve(settings.listen, role.public_port, role.public_tls, service.on_device)
    try:
        await service.commit_forever()
    except asyncio.CancelledError:
        await service.settle()
        raise
