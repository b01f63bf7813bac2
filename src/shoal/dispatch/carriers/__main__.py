"""A carrier's process: `python -m shoal.dispatch.carriers NAME SUPERVISOR_PID PIPE DOOR ROWS RING`."""

import asyncio
import socket
from collections.abc import Callable

from shoal.config import tls
from shoal.config.settings import Settings
from shoal.dispatch import clock
from shoal.dispatch.carriers.carrier import Carrier
from shoal.dispatch.carriers.child import run_child
from shoal.dispatch.carriers.messages import ToCarrier
from shoal.dispatch.carriers.pipe import link_over
from shoal.ingress.sites import Sites
from shoal.wire import sockets


async def main(settings: Settings, pipe: int, door: int, rows: int, ring: int) -> None:
    loop = asyncio.get_running_loop()

    def after_flush(work: Callable[[], None]) -> None:
        if link.outbox:
            link.flush()
        work()

    # It blocks, so that strangers can't fill its memory while the dispatcher is frozen.
    link = link_over(socket.socket(fileno=pipe), ToCarrier, blocks=True)
    carrier = Carrier(link.send, lambda work: loop.call_soon(after_flush, work), rows, ring, clock.now)
    link.on_frame = carrier.obey
    sites = Sites(settings, lambda: carrier.map)
    await sockets.serve_handed(door, tls.public_tls(settings), carrier.on_socket, sites.page_refusal)
    await link.closed.wait()


if __name__ == "__main__":
    run_child(main)
