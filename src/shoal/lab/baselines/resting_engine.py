"""An engine that takes at most one step a millisecond. A row costs it less, and waits longer.

That is about 40 µs a row in place of 50, for a gap that is 6% longer (journal/engine-cost.md). The gap counts
more, and an engine that falls behind batches by itself. Use it where other roles need the engines' cores.
"""

import time

from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.rules import TIMER_S, Rules
from shoal.engine.service import EngineService
from shoal.process.role import run_role


class RestingService(EngineService):
    def _step(self) -> None:
        until = time.monotonic() + TIMER_S
        super()._step()
        time.sleep(max(until - time.monotonic(), 0))


if __name__ == "__main__":
    run_role("engine", lambda role: RestingService(role, Rules(), LookupDrafter()).serve())
