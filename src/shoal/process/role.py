"""What each process of a coordinator starts from: its settings, its secrets and the cluster's map."""

import asyncio
import contextlib
import dataclasses
import gc
import logging
import math
import os
import signal
import socket
import ssl
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from functools import cached_property, partial
from pathlib import Path

import msgspec
import psutil
import uvloop

from shoal.cluster.admin_keys import note_replaced_forever
from shoal.cluster.bans import Bans, read_bans
from shoal.cluster.fleets import Fleet
from shoal.cluster.library import Library
from shoal.cluster.state import (
    STATE_KEY,
    Banned,
    Confirmed,
    Damage,
    Follow,
    Metrics,
    Neighbour,
    Neighbours,
    State,
    Uncovered,
    View,
)
from shoal.cluster.stores import open_guarded
from shoal.config import secrets, tls
from shoal.config.ports import bind
from shoal.config.settings import Kind, Settings
from shoal.process import handover, siblings
from shoal.process.event_log import events
from shoal.process.fitness import cluster_obstacle
from shoal.process.liveness import pulse_forever
from shoal.process.logs import start_logging
from shoal.process.shared_counts import SharedCounts
from shoal.process.steward_link import News, StewardLink
from shoal.process.versions import Versions
from shoal.runtime.threads import LOOK_S, look_at_threads
from shoal.store import sound
from shoal.store.base import Store, StoreAway
from shoal.store.checksums import ADVICE
from shoal.store.fleets import FleetStore
from shoal.system.cores import pin_to
from shoal.system.renewal import renew_forever
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

METRICS_PERIOD_S = 1.0
STORE_MISSED_S = 15.0  # Longer than the store takes to choose a new primary.
THREAD_HUNG_S = 90.0
MAP_TRUSTED_S = 4.0  # Half of the least time from a version's last request to its retirement.
# A collection holds up every chat of the process. It begins when the heap has grown by so many objects.
# A herd's objects all survive, so the middle generation is kept small too.
GC_THRESHOLDS = 5000, 1, 2000
# Rows in flight leave no cycles, but come and go by the hundred thousand, and scanning them took a quarter
# of a busy dispatcher's time.
ROW_GC_THRESHOLDS = 1_000_000, 10, 100


class Role:
    def __init__(
        self, config: Path, settings: Settings, secret: secrets.Secrets, kind: Kind, index: int
    ) -> None:
        self.config, self.kind, self.index = config, kind, index
        self.settings, self.secrets = settings, secret
        self.name = self.settings.process_name(kind, index)
        self.security = tls.peer_security(self.settings)
        self.stewards_security = dataclasses.replace(self.security, token=tls.stewards_token(settings))
        self.library = Library(self.settings.library_dir, self.secret("check"))
        self.uncovered: list[str] = []
        self.fleets: tuple[Fleet, ...] = ()
        self.neighbours: dict[str, Neighbour] = {}
        self.bans = Bans()
        self.on_bans: Callable[[], None] = lambda: None
        self.lost: dict[str, str] = {}  # The origin's: versions that it cannot make whole, and why.
        self.hindered: dict[str, str] = {}  # The same, where the cause may pass.
        self.busy_versions: Callable[[], list[str]] = list  # A front's: those that open requests need.
        self._report_due = asyncio.Event()
        self._versions = Versions(self.library, self._report_due.set)
        self._unfit: list[str] = []
        self.confirmed_at = -math.inf  # When its steward last asked the store, and was answered.
        self._stuck_threads = ""
        self._is_damaged = False
        self._metric_readers: list[Callable[[], dict[str, float]]] = []
        self._own_metrics: dict[str, float] = {}
        self._steward = self.dial_steward(Follow("view"), self._hear)
        self.have_copied = partial(self._steward.have_copied, among_members=len(settings.store_members) > 1)
        self.hand_over = self._steward.hand_over

    @property
    def map(self) -> ClusterMap | None:
        return self._versions.map

    @property
    def peer_port(self) -> int:
        return self.settings.peer_port(self.kind, self.index)

    @property
    def public_port(self) -> int:
        return self.settings.public_port(self.kind, self.index)

    @cached_property
    def public_tls(self) -> ssl.SSLContext | None:
        return tls.public_tls(self.settings)

    @cached_property
    def x25519_tls(self) -> ssl.SSLContext | None:
        return tls.x25519_tls(self.settings)

    def public_socket(self) -> socket.socket:
        """Bound to `public_port`. A front shares it with its siblings."""
        if self.kind == "front":
            return socket.socket(fileno=siblings.borrowed().port)
        return bind(self.settings.listen, self.public_port)

    @cached_property
    def counts(self) -> SharedCounts:
        """A front's."""
        fronts = self.settings.count("front")
        return SharedCounts(siblings.borrowed().counts, self.index, fronts, self.secret("counts"))

    @property
    def cluster_key(self) -> str | None:
        return self.secrets.cluster_key if self.settings.private else None

    @property
    def devices_key(self) -> str | None:
        """What a device must have to join here."""
        return self.secrets.invitation(self.settings.fleet) if self.settings.closed else self.cluster_key

    def secret(self, purpose: str) -> bytes:
        """The same on every coordinator. A rotation changes it, but for `secrets.LASTING_PURPOSES`."""
        return self.secrets.derive(purpose)

    def open_store(self) -> Store:
        return open_guarded(self.settings, may_name=True, process=self.name)

    @cached_property
    def store(self) -> Store:
        return self.open_store()

    def dial_steward(self, follow: Follow, on_news: Callable[[News], None]) -> StewardLink:
        port = self.settings.peer_port("steward")
        return StewardLink(self.settings.local_host, port, self.stewards_security, follow, on_news)

    def follow_map(self, callback: Callable[[ClusterMap], None]) -> None:
        """Calls back now if there is a map, and on each change. The same map may come again.

        It does come again, every second, while the callback finds a manifest or check keys damaged.
        """
        self._versions.add_follower(callback)

    def load_versions(self, load: Callable[[str], Awaitable[object]]) -> None:
        """Awaits `load` for each version that enters the map, and again after Damaged or TrunkEnded.

        Until then this process counts as unable to run that version. Afterwards the map comes again.
        """
        self._versions.add_load(load)

    async def serving(self) -> str | None:
        """The version for a new request. A map that the steward has not confirmed may name a retired one."""
        if time.monotonic() - self.confirmed_at < MAP_TRUSTED_S:
            return self.map.serving if self.map else None
        record = await FleetStore(self.store, self.settings.fleet).get(STATE_KEY)
        serving = msgspec.msgpack.decode(record.value, type=State).map.serving if record else None
        return serving if self.map and serving in self.map.versions else None

    def obstacle(self) -> str | None:
        """Why no request could be answered here, however many devices there were."""
        if self._is_damaged:
            return f"the store is damaged: {ADVICE}"
        if not (self.map and self.map.serving):
            return "it has no model to serve yet"
        if self.map.serving not in self._versions.runnable:
            return "it has not loaded the model"
        if (expiry := tls.first_expiry(self.settings)) and expiry[0] < 0:
            return f"its certificate {expiry[1].name} has expired"
        if self._stuck_threads:
            return f"its thread for {self._stuck_threads} does not answer"
        if not self._steward.open:
            return "its steward does not answer"
        if time.monotonic() - self.confirmed_at > STORE_MISSED_S:
            return "it cannot reach the store"
        return cluster_obstacle(self.map, self._unfit)

    async def status(self) -> bytes:
        """The leader's account of the cluster, as JSON. Raises StoreAway if none can be reached."""
        answer = await self._steward.ask("status")
        if answer is None:
            raise StoreAway("no leader can be reached")
        return answer

    def report_metrics(self, read: Callable[[], dict[str, float]]) -> None:
        self._metric_readers.append(read)

    async def metrics(self) -> dict[str, dict[str, float]]:
        """The latest values of each process on this coordinator, or without its steward of this one."""
        answer = await self._steward.ask("metrics")
        reported = msgspec.json.decode(answer or b"{}", type=dict[str, dict[str, float]])
        return {self.name: self._own_metrics} | reported

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._versions.run())
            tasks.create_task(renew_forever())
            if self.kind == "origin":  # One process is enough, and no chat waits for this one.
                tasks.create_task(note_replaced_forever(self.store, self.settings))
            tasks.create_task(self._watch_threads())
            await self._report_forever()

    async def _watch_threads(self) -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            looks, name = look_at_threads()
            self._stuck_threads = name if looks * LOOK_S > STORE_MISSED_S else ""
            if looks * LOOK_S > THREAD_HUNG_S:
                log.error("its thread for %s has not answered for %g s", name, THREAD_HUNG_S)
                _die()  # An orderly end would wait for that thread.

    async def _report_forever(self) -> None:
        process = psutil.Process()
        while True:
            values = {"cpu_seconds_total": time.process_time(), "resident_bytes": process.memory_info().rss}
            values["dropped_log_lines_total"] = events.dropped
            for read in self._metric_readers:
                values |= read()
            self._own_metrics = values
            serving = self.map.serving if self.map else None
            runnable, busy = self._versions.runnable, self.busy_versions()
            self._steward.send(
                Metrics(
                    self.name, values, runnable, serving, self.lost, busy, self.hindered, sound.is_stopped()
                )
            )
            self._report_due.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(METRICS_PERIOD_S):
                    await self._report_due.wait()

    def _hear(self, news: News) -> None:
        if isinstance(news, Uncovered):
            self.uncovered = news.names
        elif isinstance(news, Banned):
            self.bans = read_bans(news.stored)
            self.on_bans()
        elif isinstance(news, Confirmed):
            self.confirmed_at = news.at_s
        elif isinstance(news, Damage):
            self._is_damaged = news.stops
        elif isinstance(news, Neighbours):
            self.neighbours = news.by_name
        elif isinstance(news, View):
            self._unfit, self.fleets = news.unfit, news.fleets
            self._report_due.set()
            if news.map != self.map:
                self._versions.follow(news.map)


def run_role(kind: Kind, main: Callable[[Role], Awaitable[None]]) -> None:
    """Run `main` as the process `python -m MODULE CONFIG INDEX`, until SIGTERM cancels it."""
    config, index = Path(sys.argv[1]), int(sys.argv[2])
    supervisor = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    settings, secret = handover.receive(supervisor)
    secrets.keep(settings.secret_file, secret)
    threading.Thread(target=_die_with_supervisor, args=[supervisor], daemon=True).start()

    async def run() -> None:
        role = Role(config, settings, secret, kind, index)
        start_logging(role.name, role.settings.log_level)
        if (core := role.settings.pinned_core(kind, index)) is not None:
            pin_to(core)
        work = asyncio.ensure_future(main(role))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, work.cancel)
        async with asyncio.TaskGroup() as tasks:
            chores = [tasks.create_task(role.run()), tasks.create_task(pulse_forever(supervisor))]
            with contextlib.suppress(asyncio.CancelledError):
                await work
            for chore in chores:
                chore.cancel()

    gc.freeze()
    gc.set_threshold(*(ROW_GC_THRESHOLDS if kind in ("dispatcher", "engine") else GC_THRESHOLDS))
    # Ctrl-C reaches the whole process group, but the supervisor chooses the order of stopping.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        uvloop.run(run())
    except Exception:
        log.exception("crashed")
        events.close()
        _die()  # An orderly end would wait for hung threads, and print errors about open sockets.


def _die_with_supervisor(supervisor: socket.socket) -> None:
    with contextlib.suppress(ConnectionError):
        supervisor.recv(1)
    _die()


def _die() -> None:
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
    os._exit(1)
