"""What each process of a coordinator starts from: its settings, its secrets and the cluster's map."""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import ssl
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from functools import cached_property
from pathlib import Path

import msgspec
import psutil
import uvloop

from shoal.cluster import secrets
from shoal.cluster.library import Library
from shoal.cluster.logs import start_logging
from shoal.cluster.settings import Kind, load_settings
from shoal.cluster.state import Follow, Metrics, Uncovered, View
from shoal.cluster.steward_link import News, StewardLink
from shoal.cluster.stores import open_store
from shoal.cores import pin_to
from shoal.store.base import Store, StoreAway
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

METRICS_PERIOD_S = 1.0
# The token path makes few cycles, and a collection holds up every chat of the process.
GC_THRESHOLDS = 20_000, 10, 100


class Role:
    def __init__(self, config: Path, kind: Kind, index: int) -> None:
        self.config, self.kind, self.index = config, kind, index
        self.settings = load_settings(config)
        self.name = self.settings.process_name(kind, index)
        self.security = secrets.peer_security(self.settings)
        self.library = Library(self.settings.library_dir)
        self.map: ClusterMap | None = None
        self.uncovered: list[str] = []
        self._followers: list[Callable[[ClusterMap], None]] = []
        self._metric_readers: list[Callable[[], dict[str, float]]] = []
        self._steward = self.dial_steward(Follow("view"), self._hear)

    @property
    def peer_port(self) -> int:
        return self.settings.peer_port(self.kind, self.index)

    @property
    def public_port(self) -> int:
        return self.settings.public_port(self.kind, self.index)

    @cached_property
    def public_tls(self) -> ssl.SSLContext | None:
        return secrets.public_tls(self.settings)

    def secret(self, purpose: str) -> bytes:
        return secrets.derive(self.settings.secret_file, purpose)

    def open_store(self) -> Store:
        return open_store(self.settings)

    def dial_steward(self, follow: Follow, on_news: Callable[[News], None]) -> StewardLink:
        port = self.settings.peer_port("steward")
        return StewardLink(self.settings.local_host, port, self.security, follow, on_news)

    def follow_map(self, callback: Callable[[ClusterMap], None]) -> None:
        """Calls back now if there is a map, and on each change. A change may keep the serial."""
        self._followers.append(callback)
        if self.map is not None:
            callback(self.map)

    async def status(self) -> bytes:
        """The leader's account of the cluster, as JSON. Raises StoreAway if none can be reached."""
        answer = await self._steward.ask("status")
        if answer is None:
            raise StoreAway("no leader can be reached")
        return answer

    def report_metrics(self, read: Callable[[], dict[str, float]]) -> None:
        self._metric_readers.append(read)

    async def metrics(self) -> dict[str, dict[str, float]]:
        """The latest values of each process on this coordinator."""
        answer = await self._steward.ask("metrics")
        return msgspec.json.decode(answer or b"{}", type=dict[str, dict[str, float]])

    async def send_metrics(self) -> None:
        process = psutil.Process()
        while True:
            values = {"cpu_seconds_total": time.process_time(), "resident_bytes": process.memory_info().rss}
            for read in self._metric_readers:
                values |= read()
            self._steward.send(Metrics(self.name, values))
            await asyncio.sleep(METRICS_PERIOD_S)

    def _hear(self, news: News) -> None:
        if isinstance(news, Uncovered):
            self.uncovered = news.names
        elif isinstance(news, View) and news.map != self.map:
            self.map = news.map
            for callback in self._followers:
                callback(news.map)


def run_role(kind: Kind, main: Callable[[Role], Awaitable[None]]) -> None:
    """Run `main` as the process `python -m MODULE CONFIG INDEX`, until SIGTERM cancels it."""
    config, index = Path(sys.argv[1]), int(sys.argv[2])
    threading.Thread(target=_die_with_supervisor, daemon=True).start()

    async def run() -> None:
        role = Role(config, kind, index)
        start_logging(role.name, role.settings.log_level)
        if (core := role.settings.pinned_core(kind, index)) is not None:
            pin_to(core)
        work = asyncio.ensure_future(main(role))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, work.cancel)
        async with asyncio.TaskGroup() as tasks:
            reporter = tasks.create_task(role.send_metrics())
            with contextlib.suppress(asyncio.CancelledError):
                await work
            reporter.cancel()

    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    # Ctrl-C reaches the whole process group, but the supervisor chooses the order of stopping.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        uvloop.run(run())
    except Exception:
        log.exception("crashed")
        sys.exit(1)


def _die_with_supervisor() -> None:
    """Standard input is a pipe that the supervisor holds open, so it ends when the supervisor does."""
    os.read(sys.stdin.fileno(), 1)
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
    os._exit(1)
