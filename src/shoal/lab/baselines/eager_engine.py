"""An engine that releases each token as soon as it is checked."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.engine import service
from shoal.engine.rules import Rules

if __name__ == "__main__":
    run_role("engine", partial(service.main, rules=Rules(paced=False)))
