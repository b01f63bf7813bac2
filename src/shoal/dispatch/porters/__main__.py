"""A porter: `python -m shoal.dispatch.porters NAME SUPERVISOR_PID PIPE DOOR ROWS TOTALS HATCH`."""

import socket

from shoal.config import tls
from shoal.config.settings import Settings
from shoal.dispatch.carriers.child import run_child
from shoal.dispatch.carriers.pipe import link_over
from shoal.dispatch.porters.messages import ToPorter
from shoal.dispatch.porters.porter import Porter
from shoal.wire import peers
from shoal.wire.doors import Door


async def main(
    settings: Settings, pipe: int, door: int, rows_ring: int, totals_ring: int, hatch: int
) -> None:
    link, security = link_over(socket.socket(fileno=pipe), ToPorter, blocks=True), tls.peer_security(settings)
    porter = Porter(link.send, rows_ring, totals_ring, socket.socket(fileno=hatch))
    link.on_frame = porter.obey
    await peers.serve_on(Door(fileno=door), security, lambda: porter.new_link(security.token))
    await link.closed.wait()


if __name__ == "__main__":
    run_child(main)
