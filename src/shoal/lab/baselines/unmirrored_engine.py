"""An engine that copies nothing, so that another takes its chats over by recomputing their prefixes.

It saves the mirrors' memory and traffic, but a killed coordinator paused chats for 3.5 s in place of 0.7
(journal/failover.md), and longer chats cost more. Use it only where a lost coordinator may cost that.
"""

from functools import partial

from shoal.engine import service
from shoal.engine.rules import Rules
from shoal.process.role import run_role

if __name__ == "__main__":
    run_role("engine", partial(service.main, rules=Rules(mirrored=False)))
