"""The product's dispatcher, but a short turn that had frames rests before sockets are read again.

A row costs it 5 to 14% less CPU, and a layer takes up to 5% longer (journal/replies-first.md). The gap
counts more, and a dispatcher that falls behind batches by itself. Use it where other roles need its core.
"""

import time
from functools import partial

from shoal.dispatch import clock, service
from shoal.dispatch.ticker import Ticker
from shoal.process.role import run_role

TURN_S = 0.0006


class RestingTicker(Ticker):
    def _turn(self) -> None:
        had_frames, began_at = bool(self._inbox), clock.now()
        super()._turn()
        if had_frames and not self._is_called and (took_s := clock.now() - began_at) < TURN_S / 2:
            time.sleep(TURN_S - took_s)


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_ticker=RestingTicker))
