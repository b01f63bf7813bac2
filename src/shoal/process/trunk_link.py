"""How engines reach their coordinator's trunk. Nothing here has a name, so no other process can.

The supervisor lends engines a door, which is a pair of sockets that outlasts them. For each version, an
engine passes its arena's file and one end of a new line through it. The supervisor passes both on, through
the door of that version's own process, which starts with the first. So no version's load can end another.
The line carries orders to the trunk, which returns them when they are done. It also tells each of the
other's death.
"""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Callable

import msgspec

VARIABLE = "SHOAL_TRUNK_DOOR"
BEAT_S = 0.1  # The trunk sends an empty answer so often.
# Before each answer's content: its size, its whole batch's rows and seconds, and how busy the trunk is.
ANSWER = struct.Struct("=IIdd")
_MOST_HELLO_BYTES = 1024


class TrunkEnded(ConnectionError):
    def __init__(self) -> None:
        super().__init__("the trunk's process has ended")


class Hello(msgspec.Struct):
    version: str
    pages: int  # Of its arena.
    slots: int


class Welcome(msgspec.Struct):
    """The first answer's content."""

    number: int = 0  # The arena's, for its orders.
    most_pages: int | None = None  # This engine's share of the backend's.
    damage: tuple[str, str] | None = None  # If the version can't be loaded: a file, and its fault.


class Door:
    def __init__(self) -> None:
        self.of_engines, self.of_trunk = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.of_trunk.setblocking(False)
        self.version: str | None = None  # Of the process behind it, from a knock until that has ended.

    async def until_needed(self) -> None:
        try:
            self.of_trunk.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            self.version = None
            await until_knocked(self.of_trunk)


async def pass_on_forever(door: Door, add_trunk: Callable[[int, Door], None]) -> None:
    """Gives each hello to its version's door, or to one that is free."""
    doors: list[Door] = []
    while True:
        hello, file, line = await next_hello(door.of_trunk)
        fitting = (each for version in (hello.version, None) for each in doors if each.version == version)
        if not (own := next(fitting, None)):
            doors.append(own := Door())
            own.of_engines.setblocking(False)
            add_trunk(len(doors) - 1, own)
        own.version = hello.version
        with line, contextlib.suppress(BlockingIOError):  # The engine finds its line closed, and asks again.
            socket.send_fds(own.of_engines, [msgspec.json.encode(hello)], [file, line.fileno()])
        os.close(file)


def borrowed_door() -> socket.socket:
    return socket.socket(fileno=os.dup(int(os.environ[VARIABLE])))


def say_hello(hello: Hello, file: int) -> socket.socket:
    """Returns the engine's end of the line. It blocks while the door is full."""
    ours, theirs = socket.socketpair()
    with theirs, borrowed_door() as door:
        socket.send_fds(door, [msgspec.json.encode(hello)], [file, theirs.fileno()])
    return ours


async def until_knocked(door: socket.socket) -> None:
    loop, knocked = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(door.fileno(), knocked.set)
    try:
        await knocked.wait()
    finally:
        loop.remove_reader(door.fileno())


async def next_hello(door: socket.socket) -> tuple[Hello, int, socket.socket]:
    """With its arena's file, and the trunk's end of its line."""
    await until_knocked(door)
    data, (file, line), _, _ = socket.recv_fds(door, _MOST_HELLO_BYTES, 2)
    return msgspec.json.decode(data, type=Hello), file, socket.socket(fileno=line)


def send_last(line: socket.socket, data: bytes) -> None:
    with line, contextlib.suppress(ConnectionError):
        line.sendall(data)
