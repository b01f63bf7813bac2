"""One mongod process and its data folder."""

import asyncio
import contextlib
import logging
import os
import platform
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator

import psutil

from shoal.errors import BadInput
from shoal.store import summed
from shoal.store.replicas import self_search
from shoal.store.replicas.settings import REPLICA_SET, MemberSettings
from shoal.system.addresses import EVERY_ADDRESS
from shoal.system.durable import free_name, write_private

log = logging.getLogger(__name__)

LEAST_RELEASE = 8
MIN_FREE_BYTES = 512 << 20
MAX_LOG_BYTES = 64 << 20
KNOCK_S = 3.0
STOP_TIMEOUT_S = 10.0
MAX_CLOCK_STEP_S = 3.0
LOOK_S, MAX_STOPPED_LOOKS = 0.5, 10
# Exits that say nothing about the data: asked to stop, killed, a CPU without AVX, bad options, port in use.
BLAMELESS_EXITS = {0, -signal.SIGTERM, -signal.SIGINT, -signal.SIGKILL, -signal.SIGILL, 1, 2, 48}
CORRUPTION = b"potential hardware corruption"  # WiredTiger's words for a block that fails its checksum.
CONFIGURED = b"New replica set config in use"  # Its words once it has found itself among the members.
# On these kernels the per-CPU caches of MongoDB 8's allocator crash it, and its later builds refuse to start.
FIRST_BAD_KERNEL, FIRST_MENDED_KERNEL = (6, 19), (7, 0, 14)
PARAMETERS = {
    # Without these two, a secondary keeps reading from a frozen primary for ten seconds.
    # With less, it gives up before heartbeats have shown the primary to be down, and picks it again.
    "oplogNetworkTimeoutBufferSeconds": 2,
    "oplogFetcherSteadyStateMaxFetcherRestarts": 0,
    "initialSyncSourceReadPreference": "primaryPreferred",
    "shutdownTimeoutMillisForSignaledShutdown": 1000,
    # Old versions of the batches that are rewritten every second would fill the cache.
    "minSnapshotHistoryWindowInSeconds": 5,
    "diagnosticDataCollectionEnabled": "false",
    # A clock that was wrong by over a year would otherwise leave a log that the others refuse for good.
    "maxAcceptableLogicalClockDriftSecs": 2**31 - 1,
}


def find_mongod() -> str:
    advice = "Install it with `micromamba install -c conda-forge mongodb=8.0`, or from mongodb.com"
    if (program := shutil.which("mongod")) is None:
        raise BadInput(f"several coordinators need MongoDB 8's `mongod` on PATH. {advice}")
    # One that can't say its version can't start either, and `explain_exit` then tells why.
    said = subprocess.run([program, "--version"], capture_output=True, env=environment()).stdout
    if (found := re.search(rb"db version v((\d+)[\d.]*)", said)) and int(found[2]) < LEAST_RELEASE:
        raise BadInput(f"{program} is MongoDB {found[1].decode()}, and the store needs MongoDB 8. {advice}")
    return program


def is_bad_kernel(release: str) -> bool:
    version = tuple(map(int, re.findall(r"\d+", release)[:3]))
    return FIRST_BAD_KERNEL <= version < FIRST_MENDED_KERNEL


def _on_bad_kernel() -> bool:
    return platform.system() == "Linux" and is_bad_kernel(platform.release())


def blames_data(exit_code: int | None) -> bool:
    kernels_fault = exit_code == -signal.SIGSEGV and _on_bad_kernel()
    return exit_code is not None and exit_code not in BLAMELESS_EXITS and not kernels_fault


def explain_exit(exit_code: int) -> str:
    cause = f"mongod exited with status {exit_code}"
    if _on_bad_kernel():
        return (
            f"{cause}. MongoDB 8 may fail on Linux {platform.release()}: use 7.0.14 or later, or before 6.19"
        )
    return cause


def environment() -> dict[str, str]:
    """While glibc holds the restartable sequences, the allocator does without its per-CPU caches."""
    if not _on_bad_kernel():
        return dict(os.environ)
    tunables = f"{os.environ.get('GLIBC_TUNABLES', '')}:glibc.pthread.rseq=1"
    return os.environ | {"GLIBC_TUNABLES": tunables.lstrip(":")}


async def stays_stopped(process: psutil.Process) -> bool:
    """One that is rationed by SIGSTOP, as cpulimit does it, looks stopped too. But it runs in between."""
    switches, looks = process.num_ctx_switches(), 0
    while process.status() == psutil.STATUS_STOPPED and process.num_ctx_switches() == switches:
        if looks >= MAX_STOPPED_LOOKS:
            return True
        looks += 1
        await asyncio.sleep(LOOK_S)
    return False


def _clock_offset_s() -> float:
    return time.time() - time.monotonic()


class Mongod:
    """The process stays in the caller's process group, so it is killed and paused along with it."""

    def __init__(self, settings: MemberSettings) -> None:
        self._settings, self._program = settings, find_mongod()
        self._data, self._key_file = settings.dir / "data", settings.dir / "key"
        self.log_file = settings.dir / "mongod.log"
        self._corrupt_note = self._data / "corrupt"  # It goes wherever the data goes.
        self._store_note = self._data / "replica-set"
        self._logged_before = 0  # Bytes of the log that are of earlier runs.
        self._process: asyncio.subprocess.Process | None = None
        self._hastening: asyncio.Task[None] | None = None
        self._highest_offset_s = _clock_offset_s()

    @property
    def exit_code(self) -> int | None:
        return self._process.returncode if self._process else None

    @property
    def has_data(self) -> bool:
        return self._data.is_dir() and any(self._data.iterdir())

    @property
    def has_room(self) -> bool:
        return shutil.disk_usage(self._settings.dir).free >= MIN_FREE_BYTES

    @property
    def is_corrupt(self) -> bool:
        return self._corrupt_note.exists()

    @property
    def store(self) -> str:
        """MongoDB's id of the replica set that its data belongs to, if that was noted."""
        try:
            return summed.checked(self._store_note.read_bytes()).decode()
        except OSError:
            return ""

    def note_store(self, store: str) -> None:
        if store != self.store:
            with contextlib.suppress(OSError):  # Without the note, its data is inspected before it joins.
                write_private(self._store_note, summed.with_sum(store.encode()))

    def note_corruption(self) -> None:
        """After a crash. A bad block that is seldom read would not crash it again soon."""
        with contextlib.suppress(OSError):
            if any(CORRUPTION in line and b'"c":"WT"' in line for line in self._logged()):
                self._corrupt_note.touch()

    def _logged(self) -> Iterator[bytes]:
        """The lines of this run."""
        with self.log_file.open("rb") as lines:
            lines.seek(self._logged_before)
            yield from lines

    def _is_searching(self) -> bool:
        return self.exit_code is None and not any(CONFIGURED in line for line in self._logged())

    def clock_went_back(self) -> bool:
        """Its timers go by the wall clock, so its heartbeats and elections then stop for as long."""
        offset_s = _clock_offset_s()
        self._highest_offset_s = max(self._highest_offset_s, offset_s)
        return self._highest_offset_s - offset_s > MAX_CLOCK_STEP_S

    async def kill_whenever_stopped(self) -> None:
        """A pause of the whole coordinator never shows here, since this process is paused with it."""
        while True:
            await asyncio.sleep(LOOK_S)
            if process := self._process:
                with contextlib.suppress(psutil.Error, ProcessLookupError):
                    if await stays_stopped(psutil.Process(process.pid)):
                        log.error(
                            "mongod has been stopped for %g s, so it is killed", MAX_STOPPED_LOOKS * LOOK_S
                        )
                        process.kill()

    async def is_deaf(self) -> bool:
        """It may serve its old connections, and leave new ones waiting. Only silence counts."""
        host, port, _ = self._settings.local(self._settings.address.mongod_port)
        try:
            async with asyncio.timeout(KNOCK_S):
                reader, writer = await asyncio.open_connection(host, port)
                with contextlib.closing(writer):
                    writer.write_eof()
                    await reader.read()
        except OSError as error:
            return isinstance(error, TimeoutError)
        return False

    async def end_orphan(self) -> None:
        """If the gate alone was killed, its mongod still runs, and votes."""
        with contextlib.suppress(OSError, ValueError, psutil.Error):
            orphan = psutil.Process(int((self._data / "mongod.lock").read_text()))
            if f"--dbpath={self._data.resolve()}" in orphan.cmdline():
                orphan.kill()
                while orphan.status() != psutil.STATUS_ZOMBIE or orphan.num_threads() > 1:
                    await asyncio.sleep(0.05)

    async def start(self, port: int) -> None:
        will_search = self.has_data
        self._data.mkdir(mode=0o700, exist_ok=True)
        self._key_file.touch()
        self._key_file.chmod(0o600)
        self._key_file.write_text(self._settings.password("members"))
        self._highest_offset_s = _clock_offset_s()
        with self.log_file.open("ab") as output:
            self._logged_before = output.tell()
            self._process = await asyncio.create_subprocess_exec(
                self._program, *self._options(port), stdout=output, stderr=output, env=environment()
            )
        if will_search:
            hasten = self_search.hasten(self._process.pid, self._settings, self._is_searching)
            self._hastening = asyncio.create_task(hasten)

    async def stop(self) -> None:
        if self._hastening:
            self._hastening.cancel()
        if self._process and self._process.returncode is None:
            self._process.terminate()
            try:
                async with asyncio.timeout(STOP_TIMEOUT_S):
                    await self._process.wait()
            except TimeoutError:
                self._process.kill()
                await self._process.wait()
        self._process = None

    def set_data_aside(self, has_served: bool) -> None:
        """No earlier copy gives way. Data that failed again before it served is dropped, or crashes would
        fill the disk."""
        if not self.has_data:
            return
        if (aside := self._data.with_name("set-aside")).exists() and not has_served:
            unfinished = self._data.with_name("unfinished")
            shutil.rmtree(unfinished, ignore_errors=True)
            shutil.rmtree(self._data.rename(unfinished))
        else:
            kept = self._data.rename(free_name(aside))
            log.warning("moving this member's data to %s, to copy it afresh from the others", kept)

    def trim_log(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            if self.log_file.stat().st_size > MAX_LOG_BYTES:
                os.truncate(self.log_file, 0)
                self._logged_before = 0

    @contextlib.contextmanager
    def spare_port(self) -> Iterator[int]:
        """It stays bound, so the kernel gives it to nobody else. Linux lets mongod listen on it even so."""
        family = socket.AF_INET6 if ":" in self._settings.listen else socket.AF_INET
        with socket.socket(family) as holder:
            holder.bind((self._settings.listen, 0))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            yield holder.getsockname()[1]

    def _options(self, port: int) -> list[str]:
        settings = self._settings
        # Any cache fills up, mostly with the log of writes, which is read only once.
        default_cache_gb = min(1.0, max(0.25, psutil.virtual_memory().total / 2**30 / 32))
        options = [
            f"--dbpath={self._data.resolve()}",
            "--bind_ip_all" if settings.listen == EVERY_ADDRESS else f"--bind_ip={settings.listen}",
            f"--port={port}",
            f"--replSet={REPLICA_SET}",
            f"--keyFile={self._key_file}",
            f"--oplogSize={settings.oplog_mb}",
            f"--wiredTigerCacheSizeGB={settings.cache_gb or default_cache_gb:.2f}",
            "--nounixsocket",
            "--noscripting",
            "--networkMessageCompressors=disabled",
            "--quiet",
            "--slowms=2000",
            *(f"--setParameter={name}={value}" for name, value in PARAMETERS.items()),
        ]
        if ":" in settings.listen:
            options.append("--ipv6")
        if settings.tls:
            options += [
                "--tlsMode=requireTLS",
                f"--tlsCAFile={settings.tls.authority}",
                f"--tlsCertificateKeyFile={settings.tls.certificate_and_key}",
            ]
        return options
