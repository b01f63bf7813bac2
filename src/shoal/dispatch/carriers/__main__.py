"""A carrier's process: `python -m shoal.dispatch.carriers NAME SUPERVISOR_PID PIPE DOOR ROWS RING`."""

import asyncio
import gc
import signal
import socket
import sys
from collections.abc import Callable

import uvloop

from shoal.config import tls
from shoal.dispatch import _kernels, clock
from shoal.dispatch.carriers.carrier import Carrier
from shoal.dispatch.carriers.messages import ToCarrier
from shoal.dispatch.carriers.pipe import link_over
from shoal.ingress.sites import Sites
from shoal.process import handover
from shoal.process.logs import start_logging
from shoal.system import libc
from shoal.system.cores import unpin
from shoal.system.renewal import renew_forever
from shoal.wire import sockets

PR_SET_PDEATHSIG = 1
GC_THRESHOLDS = 100_000, 10, 100


async def main(name: str, supervisor: int, pipe: int, door: int, rows: int, ring: int) -> None:
    with socket.socket(fileno=sys.stdin.fileno()) as briefing:
        settings, _ = handover.receive(briefing)
    start_logging(name, settings.log_level)
    if settings.pinned_cores:
        unpin(supervisor)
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
    renewing = asyncio.create_task(renew_forever())
    await link.closed.wait()
    renewing.cancel()


if __name__ == "__main__":
    if sys.platform == "linux":  # One that hangs would not see its pipe close.
        libc.call("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)
    _kernels.use_huge_pages()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    uvloop.run(main(sys.argv[1], *map(int, sys.argv[2:])))
