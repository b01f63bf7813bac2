"""Cuts a coordinator off from its peers, from outside the product and without root.

Each coordinator listens on one loopback address, and its peers dial another, where this proxy
listens. A connection is put down to the process group that owns its other end. Linux only.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Mapping
from functools import partial
from pathlib import Path

import psutil

from shoal.deploy.local import LocalCoordinator

CHUNK_BYTES = 1 << 18
SORT_EVERY_S = 0.1

Ports = tuple[int, int]  # The caller's own, and the one that it dialled.


def proxied_hosts(index: int) -> dict[str, str]:
    """The settings that put a coordinator behind the switchboard."""
    own = f"127.0.1.{index + 1}"
    return {"listen": own, "public_host": own, "peer_host": f"127.0.2.{index + 1}"}


class _Call:
    def __init__(self, ports: Ports, callee: int) -> None:
        self.ports, self.callee = ports, callee
        self.audible = asyncio.Event()
        self.was_silenced = False

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """One direction. Bytes and the hang-up are held, not lost, as TCP would retransmit them."""
        with contextlib.suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                await self.audible.wait()
                if writer.is_closing():
                    break
                writer.write(data)
                await writer.drain()
        await self.audible.wait()
        writer.close()


class Switchboard:
    def __init__(self, coordinators: Mapping[int, LocalCoordinator]) -> None:
        self.isolated: list[int] = []
        self._coordinators = coordinators
        self._calls: set[_Call] = set()

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        with contextlib.ExitStack() as stack:
            for index, coordinator in self._coordinators.items():
                for port in coordinator.settings.ports:
                    relay = partial(self._relay, index, port)
                    server = await asyncio.start_server(relay, coordinator.settings.peer_host, port)
                    stack.callback(server.close)
            stack.callback(asyncio.create_task(self._sort_calls()).cancel)
            yield

    async def _relay(
        self, callee: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if (caller := writer.get_extra_info("peername")) is None:
                return
            call = _Call((caller[1], port), callee)
            if not self.isolated:
                call.audible.set()
            self._calls.add(call)
            try:
                await call.audible.wait()
                if call.was_silenced:
                    return  # Across a real partition it would never have connected.
                host = self._coordinators[callee].settings.listen
                far_reader, far_writer = await asyncio.open_connection(host, port)
                with contextlib.closing(far_writer):
                    await asyncio.gather(call.carry(reader, far_writer), call.carry(far_reader, writer))
            finally:
                self._calls.remove(call)

    async def _sort_calls(self) -> None:
        """A call is silent once exactly one of its ends is on an isolated coordinator, until none is."""
        while True:
            calls = list(self._calls)
            groups = {index: self._coordinators[index].pgid for index in self.isolated}
            dialled = {index: await asyncio.to_thread(_dialled_by, pgid) for index, pgid in groups.items()}
            for call in calls:
                if any((call.callee == index) != (call.ports in ports) for index, ports in dialled.items()):
                    call.was_silenced = True
                    call.audible.clear()
                elif not dialled or not call.was_silenced:
                    call.audible.set()
            await asyncio.sleep(SORT_EVERY_S)


def _dialled_by(pgid: int) -> set[Ports]:
    """psutil would read the machine's whole socket table once for each process."""
    files = set()
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir() if os.getpgid(pid) == pgid else ():
                with contextlib.suppress(OSError):
                    files.add(str(link.readlink()))
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in sockets if f"socket:[{row[9]}]" in files}
