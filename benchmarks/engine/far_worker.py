"""`shoal worker` behind a round trip: `python -m benchmarks.engine.far_worker MILLISECONDS URL OPTIONS...`"""

import asyncio
import sys

from shoal.cli import worker
from shoal.worker.machine import Machine


class Delayed:
    def __init__(self, connection, delay_s: float) -> None:
        self._connection, self._delay_s = connection, delay_s
        self._loop = asyncio.get_running_loop()

    def send(self, frame: bytes) -> None:
        self._loop.call_later(self._delay_s, self._connection.send, frame)

    def close(self) -> None:
        self._loop.call_later(self._delay_s, self._connection.close)


async def dial_from_afar(machine, url, listener, dial=Machine.dial):
    return Delayed(await dial(machine, url, listener), float(sys.argv[1]) / 1000)


if __name__ == "__main__":
    Machine.dial = dial_from_afar
    worker.command([*sys.argv[2:], "--priority=normal"])
