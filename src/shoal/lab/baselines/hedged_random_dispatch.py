"""Each expert goes to a random holder of its slice, and late calls are hedged as the product's are.

It gains nothing: the p99 gap was 6.9 times the product's (journal/figures-of-0.1.md).
Run it to tell what choosing holders is worth from what hedging is.
"""

from functools import partial

from shoal.dispatch import service
from shoal.lab.baselines.random_dispatch import RandomPolicy
from shoal.process.role import run_role

if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=RandomPolicy))
