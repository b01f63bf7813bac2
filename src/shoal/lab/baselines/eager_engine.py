"""An engine that releases each token as soon as it is checked.

First tokens come up to 1 s sooner (journal/convoys.md), but the p99 gap was twice the usual
(journal/figures-of-0.1.md). It suits clients that wait for whole replies, and shows what the buffer hides.
"""

from functools import partial

from shoal.engine import service
from shoal.engine.rules import Rules
from shoal.process.role import run_role

if __name__ == "__main__":
    run_role("engine", partial(service.main, rules=Rules(paced=False)))
