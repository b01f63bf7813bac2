"""An engine without a drafter, so that each pass yields one token."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.engine import service

if __name__ == "__main__":
    run_role("engine", partial(service.main, drafter=lambda role: None))
