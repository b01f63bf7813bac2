"""The supervisor's own pulse, to systemd, which restarts a coordinator whose supervisor hangs."""

import asyncio
import contextlib
import os
import socket

PULSE_S = 1.0


async def pulse_to_systemd() -> None:
    """Returns at once if systemd does not listen. The protocol is that of sd_notify(3)."""
    address = os.environ.get("NOTIFY_SOCKET")
    if not address:
        return
    if address.startswith("@"):
        address = "\0" + address[1:]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
        while True:
            with contextlib.suppress(OSError):
                line.sendto(b"READY=1\nWATCHDOG=1", socket.MSG_DONTWAIT, address)
            await asyncio.sleep(PULSE_S)
