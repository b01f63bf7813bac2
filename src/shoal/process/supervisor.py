"""Runs a coordinator's roles as children, restarts those that crash or hang, and stops them in order."""

import asyncio
import contextlib
import fcntl
import logging
import os
import resource
import signal
import socket
import sys
import time
from collections.abc import Awaitable, Iterable, Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import IO

from shoal.cluster import folders
from shoal.cluster.endings.folder import Folder
from shoal.cluster.legacy import upgrade_seals
from shoal.cluster.library import Library
from shoal.cluster.stores import EMBEDDED_NAME, open_store, take_bootstrap, tidy_embedded
from shoal.config import secrets, tls
from shoal.config.ports import check_free
from shoal.config.settings import Kind, Settings, load_settings
from shoal.errors import BadInput
from shoal.process import certificates, format_check, handover, trunk_link
from shoal.process.liveness import until_hung
from shoal.process.logs import start_logging
from shoal.process.siblings import Siblings
from shoal.process.trunk_link import Door
from shoal.store.replicas.mongod import find_mongod
from shoal.store.sqlite_file import holds_turn
from shoal.system.cores import check_pinnable
from shoal.system.watchdog import pulse_to_systemd
from shoal.wire import local_key

log = logging.getLogger(__name__)

MODULES: dict[Kind, str] = {
    "store": "shoal.process.store_role",
    "steward": "shoal.steward",
    "origin": "shoal.origin",
    "dispatcher": "shoal.dispatch",
    "engine": "shoal.engine",
    "trunk": "shoal.trunk",
    "front": "shoal.front",
}
# Dispatchers commit their last credit while the store is still up, and engines never miss the trunk.
STOP_ORDER: tuple[tuple[Kind, ...], ...] = (("engine", "dispatcher", "origin", "steward"), ("store", "trunk"))
STOP_GRACE_S = 20.0
LAST_ERRORS_S = 10.0  # After `drain_s`, for a front that is still telling its clients.
ORPHANS_TIMEOUT_S = 60.0
FIRST_BACKOFF_S, MAX_BACKOFF_S = 0.1, 10.0
HEALTHY_AFTER_S = 30.0
MAX_OPEN_FILES = 1 << 20

ENVIRONMENT = {
    # Otherwise glibc returns each frame's buffer to the kernel, and faults it in again for the next.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    # The cores are already divided among the processes.
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}
# A dispatcher often waits for memory, and each miss costs less in a huge page.
DEFAULTS_BY_KIND = {"dispatcher": {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}}


class Child:
    def __init__(
        self,
        config: Path,
        settings: Settings,
        kind: Kind,
        index: int,
        briefing: bytes,
        siblings: Siblings,
        door: Door,
    ) -> None:
        self._door, self._lent_door = door, {"engine": door.of_engines, "trunk": door.of_trunk}.get(kind)
        self.kind, self._index, self._briefing, self._siblings = kind, index, briefing, siblings
        self._settings, self._name = settings, settings.process_name(kind, index)
        self._command = [
            sys.executable,
            "-m",
            settings.modules.get(kind, MODULES[kind]),
            str(config),
            str(index),
        ]
        self._process: asyncio.subprocess.Process | None = None
        self._stopping = False
        self._keeper = asyncio.create_task(self._keep_running())

    async def stop(self, grace_s: float) -> None:
        self._stopping = True
        if self._process is None or self._process.returncode is not None:
            self._keeper.cancel()
            return
        self._process.terminate()
        try:
            async with asyncio.timeout(grace_s):
                await self._process.wait()
        except TimeoutError:
            log.warning("%s did not stop within %g s", self._name, grace_s)
        finally:
            if self._process.returncode is None:
                self._process.kill()
                await self._process.wait()

    async def _keep_running(self) -> None:
        backoff_s = FIRST_BACKOFF_S
        while True:
            if self.kind == "trunk":
                await self._door.until_needed()
            started, status = time.monotonic(), None
            try:
                outcome = f"exited with status {(status := await self._run_once())}"
            except OSError as error:
                outcome = f"could not start: {error}"
            if self._stopping:
                return
            if self.kind == "trunk" and status == 0:  # Its version has retired.
                backoff_s = FIRST_BACKOFF_S
                continue
            if time.monotonic() - started > HEALTHY_AFTER_S:
                backoff_s = FIRST_BACKOFF_S
            log.error("%s %s; starting it again in %g s", self._name, outcome, backoff_s)
            await asyncio.sleep(backoff_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    async def _run_once(self) -> int:
        """The role is briefed over its standard input, sends its pulse there, and exits when that closes."""
        ours, theirs = socket.socketpair()
        lending = self._siblings.lending(self._index) if self.kind == "front" else contextlib.nullcontext()
        with ours, theirs, lending as lent:
            ours.sendall(self._briefing)
            doors = {trunk_link.VARIABLE: self._lent_door.fileno()} if self._lent_door else {}
            self._process = await asyncio.create_subprocess_exec(
                *self._command,
                stdin=theirs.fileno(),
                pass_fds=lent or tuple(doors.values()),
                env={
                    **DEFAULTS_BY_KIND.get(self.kind, {}),
                    **os.environ,
                    **ENVIRONMENT,
                    **(lent.environment if lent else {}),
                    **{name: str(file) for name, file in doors.items()},
                },
            )
            monitor = asyncio.create_task(self._kill_when_hung(self._process, ours))
            try:
                return await self._process.wait()
            finally:
                monitor.cancel()

    async def _kill_when_hung(self, process: asyncio.subprocess.Process, line: socket.socket) -> None:
        cause = await until_hung(process.pid, line, lambda: self._holds_up_siblings(process.pid))
        log.error("%s %s, so it is killed", self._name, cause)
        with contextlib.suppress(ProcessLookupError):
            process.kill()

    def _holds_up_siblings(self, pid: int) -> bool:
        has_siblings = self.kind == "front" and self._settings.count("front") > 1
        return has_siblings and holds_turn(self._settings.dir / EMBEDDED_NAME, pid)


def supervise(config: Path, bootstrap: bool) -> None:
    """Run a coordinator until SIGTERM or Ctrl-C. What can be refused is refused before any role starts."""
    settings = load_settings(config)
    secret = secrets.read_secrets(settings.secret_file)
    tls.peer_security(settings)
    tls.public_tls(settings)
    check_pinnable(settings.pinned_cores)
    if settings.count("dispatcher") and not all(
        map(find_spec, ("shoal.dispatch._kernels", "shoal.wire._stream"))
    ):
        raise BadInput(
            "a coordinator needs all of Shoal's C kernels: install it from source, with a C compiler"
        )
    if settings.count("store"):
        find_mongod()
    if settings.store_uri:
        open_store(settings)  # It reads the URI, and dials nothing.
    with own_folder(settings.dir):
        check_free(settings.listen, [settings.port] * settings.count("front") + list(settings.ports))
        start_logging(f"{settings.name}/supervisor", settings.log_level)
        _raise_file_limit()
        os.umask(0o077)  # The data includes the check keys and the answers.
        format_check.refuse_other_format(settings)
        secrets.refuse_outdated(settings, secret)
        take_bootstrap(settings, bootstrap)
        # The disk may have changed while nothing ran, so the origin checks each version again.
        first_check_secret = secret.unrotated().derive("check")
        library = Library(settings.library_dir, first_check_secret)
        upgrade_seals(library)
        for version in library.ready_versions():
            library.unmark(version)
        tidy_embedded(settings)
        with certificates.copied(settings) as (for_roles, copies):
            running = _run(config.absolute(), settings, handover.pack(for_roles, secret), copies)
            asyncio.run(_offering_key(settings, secret, running))
        tidy_embedded(settings)


async def _offering_key(settings: Settings, secret: secrets.Secrets, running: Awaitable[None]) -> None:
    """The supervisor offers it, since it holds the fronts' port while any role restarts."""
    async with contextlib.AsyncExitStack() as offers:
        for url in (
            {settings.local_url, local_key.by_address(settings.url)} if settings.count("front") else ()
        ):
            if settings.private:
                await offers.enter_async_context(local_key.offering(secret.cluster_key, url))
            if settings.closed:  # Its owner's own workers count as invited.
                invitation = secret.invitation(settings.fleet)
                await offers.enter_async_context(local_key.offering(invitation, url + local_key.INVITATION))
        await running


async def _run(config: Path, settings: Settings, briefing: bytes, copies: list[certificates.Copy]) -> None:
    asked_to_stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, asked_to_stop.set)
    siblings, door = Siblings(settings), Door()
    children: list[Child] = []

    def start(kinds: Iterable[Kind]) -> None:
        places = ((kind, index) for kind in kinds for index in range(settings.count(kind)))
        children.extend(Child(config, settings, *place, briefing, siblings, door) for place in places)

    def add_trunk(index: int, own: Door) -> None:
        children.append(Child(config, settings, "trunk", index, briefing, siblings, own))

    async def start_all() -> None:
        start(["store"])
        await format_check.until_upgraded(settings)
        start(kind for kind in MODULES if kind not in ("store", "trunk"))
        log.info("started %d processes; the API is at %s", len(children), settings.url)

    trunks = asyncio.create_task(trunk_link.pass_on_forever(door, add_trunk))
    pulse = asyncio.create_task(pulse_to_systemd())
    renewals = asyncio.create_task(certificates.follow_forever(copies))
    async with asyncio.TaskGroup() as tasks:
        starting = tasks.create_task(start_all())
        await asked_to_stop.wait()
        starting.cancel()

    async def stop(kinds: Iterable[Kind], grace_s: float) -> None:
        await asyncio.gather(*(child.stop(grace_s) for child in children if child.kind in kinds))

    log.info("finishing open replies, for up to %g s; a second signal cuts them off", settings.drain_s)
    asked_to_stop.clear()
    draining = asyncio.create_task(stop(["front"], settings.drain_s + LAST_ERRORS_S))
    impatience = asyncio.create_task(asked_to_stop.wait())
    await asyncio.wait([draining, impatience], return_when=asyncio.FIRST_COMPLETED)
    draining.cancel()
    for kinds in STOP_ORDER:
        await stop(kinds, STOP_GRACE_S)
        trunks.cancel()
    pulse.cancel()
    renewals.cancel()
    log.info("stopped")


@contextlib.contextmanager
def own_folder(folder: Path) -> Iterator[IO[str]]:
    """Gives a lock that children can inherit. Those of an owner that was killed are waited for."""
    folders.refuse_later(folder)
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        owner, lock = folders.owner_lock(folder).open("a"), (folder / "lock").open("a")
    except OSError as error:
        raise BadInput(f"cannot use the folder {folder}: {error.strerror}") from None
    with owner, lock:
        if not (_take(owner, 0) and _take(lock, ORPHANS_TIMEOUT_S)):
            raise BadInput(f"{folder} is in use: Shoal is already running on it")
        Folder(folder).set_aside_if_stale()
        yield lock


def _take(lock: IO[str], timeout_s: float) -> bool:
    deadline_s = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        if time.monotonic() >= deadline_s:
            return False
        time.sleep(0.05)


def _raise_file_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (MAX_OPEN_FILES if hard == resource.RLIM_INFINITY else hard, hard)
    )
