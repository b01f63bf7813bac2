"""The supervisor's own pulse, to systemd, which restarts a coordinator whose supervisor hangs."""

import asyncio
import contextlib
import os
import socket

PULSE_S = 1.0


async def pulse_to_systemd() -> None:
    while True:
        _notify(b"READY=1\nWATCHDOG=1")
        await asyncio.sleep(PULSE_S)


def _notify(message: bytes) -> None:
    """Does nothing if systemd does not listen. The protocol is that of sd_notify(3)."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        if address.startswith("@"):
            address = "\0" + address[1:]
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
            line.sendto(message, socket.MSG_DONTWAIT, address)
