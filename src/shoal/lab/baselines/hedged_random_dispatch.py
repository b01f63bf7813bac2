"""Each expert goes to a random holder of its slice, and late calls are hedged as the product's are."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.lab.baselines.random_dispatch import RandomPolicy

if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=RandomPolicy))
