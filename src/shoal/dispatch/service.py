"""The dispatcher's process: sockets and the clock around a `Dispatcher`."""

import asyncio
import contextlib
import logging
import math
import os
import resource
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path

from msgspec.structs import asdict

from shoal.cluster import trials
from shoal.cluster.library import Library
from shoal.dispatch import _kernels, clock, limits
from shoal.dispatch.ban_enforcer import BanEnforcer
from shoal.dispatch.carriers.crew import Crew
from shoal.dispatch.carriers.messages import Secrets
from shoal.dispatch.carriers.remote import CarriedSocket
from shoal.dispatch.chain_log import ChainLog
from shoal.dispatch.credit_log import CreditLog
from shoal.dispatch.devices.blocks import Block, Blocks
from shoal.dispatch.devices.domains import Domains
from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.devices.hoard import Hoard
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.duties import Duties
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.planning.planner import MakePolicy
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.porters.staff import Staff
from shoal.dispatch.recent_calls import RecentCalls
from shoal.dispatch.register import Sighting
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.side_checks import SideChecks
from shoal.dispatch.ticker import Ticker
from shoal.dispatch.unstored import Unstored
from shoal.ingress.sites import Sites
from shoal.ledger.writer import CreditWriter
from shoal.model.experts import expert
from shoal.process import handover
from shoal.process.event_log import events
from shoal.process.role import Role
from shoal.store import cadence
from shoal.store.base import StoreAway
from shoal.system.cores import unpin_thread
from shoal.system.heap import give_back_forever
from shoal.wire import peers, sockets
from shoal.wire.cluster_map import ClusterMap
from shoal.wire.connection import Connection
from shoal.wire.listing_messages import ListDevices
from shoal.wire.market_messages import FromMarket
from shoal.wire.row_messages import ToDispatcher

log = logging.getLogger(__name__)

KEYS_POLL_S = 2.0
MOST_COMMITS_A_ROUND = 80  # Of all dispatchers together, or the store's cost would grow with the cluster.


def log_verdict(offender: Sighting, cause: str, barred_s: int | None, is_stranger: bool) -> None:
    fields = {**asdict(offender), "cause": cause, "barred_s": barred_s}
    del fields["offence"]
    events.add(log, logging.WARNING, "barred" if barred_s else "banned", fields, is_stranger)


class DeviceListener:
    def __init__(self, session: Session, block: Block, ticker: Ticker) -> None:
        self.on_frame: Callable[[bytes | None], None] = partial(ticker.put, session)
        self.session, self.block = session, block

    def on_close(self) -> None:
        self.block.connections -= 1
        self.on_frame(None)


class DeviceMeter:
    """Charges a device's address for what its socket does and holds."""

    def __init__(
        self, socket: sockets.Socket | CarriedSocket, listener: DeviceListener, hoard: Hoard
    ) -> None:
        self.on_frame, self.session = listener.on_frame, listener.session
        self._socket, self._listener, self._hoard = socket, listener, hoard
        self._socket_bytes = self._parts_bytes = 0
        self._has_ended = False
        listener.session.on_parts = self._on_parts
        socket.report_to(self)

    def pay_for_frame(self) -> bool:
        return self._listener.session.pay(limits.SOCKET_FRAME_UNITS, clock.now())

    def on_held(self, size_bytes: int) -> None:
        self._socket_bytes = size_bytes
        self._count()

    def on_close(self) -> None:
        self._has_ended = True
        self._count()
        self._listener.on_close()

    def _on_parts(self, size_bytes: int) -> None:
        self._parts_bytes = size_bytes
        self._count()

    def _count(self) -> None:
        asked_bytes = limits.HELD_BYTES_A_CALL_BYTE * self._socket.largest_call_bytes
        size_bytes = self._socket_bytes + self._parts_bytes - limits.ORDINARY_HELD_BYTES - asked_bytes
        self._hoard.hold(self._end, self._listener.block, 0 if self._has_ended else max(size_bytes, 0))

    def _end(self) -> None:
        self._has_ended = True
        self._socket.drop()


class DispatcherService:
    def __init__(
        self, role: Role, dispatcher: Dispatcher, rules: Rules, make_ticker: type[Ticker] = Ticker
    ) -> None:
        self.ticker = make_ticker(dispatcher, rules)
        self._role, self._dispatcher, self._rules, self._blocks = role, dispatcher, rules, Blocks()
        self._domains = Domains(
            role.settings.trusted_proxies, role.settings.prefix_table, role.secret("relay"), role.settings.dir
        )
        self._max_connections = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - limits.SPARE_DESCRIPTORS
        self._has_map, self._hoard = False, Hoard()
        dispatcher.register.on_verdict = log_verdict
        self._ban_enforcer = BanEnforcer(lambda: role.bans)
        role.on_bans = lambda: self._ban_enforcer.on_bans(clock.now())

    def on_map(self, cluster: ClusterMap) -> None:
        duties = Duties(self._role.name, cluster, lambda version: self._role.library.model(version).manifest)
        self._dispatcher.follow(duties, clock.now())
        self._has_map = True
        self._blocks.dispatchers = max(len(cluster.dispatchers), 1)

    def on_socket(self, socket: sockets.Socket | CarriedSocket, peer: str, forwarded: str) -> DeviceMeter:
        return DeviceMeter(socket, self.on_device(socket, peer, forwarded), self._hoard)

    def on_device(self, connection: Connection, peer: str, forwarded: str) -> DeviceListener:
        now, address = clock.now(), self._domains.observe(peer, forwarded)
        block, refusal = self._blocks.enter(address, now)
        session = self._dispatcher.connect(connection, self._domains.domain(address), now, block.chatter)
        session.address = str(address)
        if self._dispatcher.connections > self._max_connections:
            refusal = "this dispatcher is full"
        if refusal:
            session.refuse(refusal, limits.FULL_RETRY_S, now)
        elif not self._has_map:  # It can't yet tell its own fronts, and the device soon dials again.
            session.close()
            session.on_close(now)
        self._ban_enforcer.watch(session, address, now)
        return DeviceListener(session, block, self.ticker)

    async def commit_forever(
        self, unstored: Unstored, on_saved: Callable[[int], None] = lambda _: None
    ) -> None:
        while True:
            sweeps, is_saved = self._dispatcher.sweeps, True
            try:
                await self._dispatcher.commit()
                unstored.on_committed()
            except StoreAway as error:
                log.warning("credit waits for the store: %s", error)
                is_saved = await unstored.keep_meanwhile()
            if is_saved:
                on_saved(sweeps)
            self._blocks.forget_idle(clock.now())
            for _ in range(math.ceil(self._blocks.dispatchers / MOST_COMMITS_A_ROUND)):
                await cadence.rest(self._rules.round_s)

    async def settle(self, unstored: Unstored, pages: Iterable[Path] = ()) -> None:
        self._dispatcher.sweep(clock.now())
        with contextlib.suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(2 * self._rules.round_s):
                await self._dispatcher.commit()
        self._dispatcher.hang_up()
        unstored.keep(pages)


async def end_once_corrected(library: Library, corrected_at: int | None) -> None:
    """Work in flight rests on the keys that were loaded, so the supervisor starts a new dispatcher."""
    while await asyncio.to_thread(library.corrected_at) in (None, corrected_at):
        await asyncio.sleep(KEYS_POLL_S)
    log.warning("its check keys have been corrected, so it restarts")
    signal.raise_signal(signal.SIGTERM)


async def main(
    role: Role,
    rules: Rules | None = None,
    make_policy: MakePolicy = Policy,
    make_ticker: type[Ticker] = Ticker,
) -> None:
    _kernels.use_huge_pages()
    expert.self_test()
    settings, rules = role.settings, rules or Rules()
    replaced = role.secrets.derive_all("check")[1:]
    earlier = [Keyring(secret, Library(settings.library_dir, secret).keys) for secret in replaced]
    corrected_at = role.library.corrected_at()
    keyring = Keyring(role.secret("check"), role.library.keys_or_ask, earlier)
    writer = CreditWriter(store := role.open_store())
    trial = await trials.path_once_known(settings.dir, store)
    unstored = Unstored(settings.dir, writer, role.index, settings.count("dispatcher"))
    venue = Venue(
        url=settings.public_url("ws", role.public_port) + trial,
        cluster_secret=role.secret("cluster id"),
        fronts=lambda: [each.url for each in role.map.coordinators] if role.map else [],
        cluster=role.secrets.cluster_name + trial,
        banned_devices=lambda: role.bans.devices,
        cluster_key=role.devices_key,
        allowed_origins=settings.allowed_origins,
    )
    dispatcher = Dispatcher(
        writer,
        keyring,
        role.secrets.for_tickets("tickets" + trial),
        venue,
        settings.lease_s,
        replace(rules, compact_proofs=settings.compact_proofs),
        make_policy,
        time.thread_time,
        role.secrets.derive_all("tickets" + trial),
    )
    service = DispatcherService(role, dispatcher, rules, make_ticker)
    leave_core = partial(unpin_thread, os.getppid()) if settings.pinned_cores else None
    service.ticker.side_checks = SideChecks(rules.longest_side_check_s, leave_core)
    credit_log = CreditLog(settings.dir, role.index, dispatcher)
    recent_calls = RecentCalls(settings.dir, role.index, role.secret("tickets" + trial))
    dispatcher.note_calls(recent_calls.note)
    chain_log = ChainLog(settings.dir, role.index, writer, role.secret("tickets" + trial))
    dispatcher.chain_calls(chain_log.link)
    secrets = Secrets(role.secret("check"), role.secrets.for_tickets("tickets" + trial)[0])
    briefing = handover.pack(settings, role.secrets)
    crew = Crew(dispatcher, role.name, settings, briefing, secrets, service.on_socket, rules)
    role.follow_map(service.on_map)
    role.follow_map(crew.follow)
    ticker, accepts = service.ticker, ToDispatcher | FromMarket | ListDevices
    role.report_metrics(ticker.metrics)
    staff = Staff(dispatcher, crew, role.name, briefing, ticker.put, rules, settings.porters)
    role.report_metrics(
        lambda: {
            "carriers": len(crew.members),
            "porters": len(staff.members),
            "cpu_seconds_total": time.process_time() + crew.cpu_s + staff.cpu_s,
        }
    )
    await peers.serve(
        settings.listen,
        role.peer_port,
        role.security,
        accepts,
        ticker.put,
        lambda link: ticker.put(link, None),
        staff.divert,
        is_probed=True,
    )
    sites = Sites(settings, lambda: role.map)

    def on_socket(socket: sockets.Socket, peer: str, forwarded: str) -> DeviceMeter:
        meter = service.on_socket(socket, peer, forwarded)
        crew.on_own(meter.session)
        return meter

    port = settings.listen, role.public_port, role.public_tls
    await sockets.serve(*port, on_socket, sites.page_refusal, crew.divert)
    try:
        await asyncio.gather(
            service.commit_forever(unstored, credit_log.on_saved),
            credit_log.run(),
            chain_log.run(),
            crew.run(),
            staff.run(),
            recent_calls.keep_fresh(),
            give_back_forever(),
            dispatcher.load.starvation.watch_forever(time.thread_time),
            ticker.failure,
            end_once_corrected(role.library, corrected_at),
        )
    except asyncio.CancelledError:
        await service.settle(unstored, (*credit_log.paths, *chain_log.paths, recent_calls.path))
        crew.flush()
        raise
