"""An engine that releases each token as soon as it is checked."""

from shoal.cluster.role import run_role
from shoal.engine import cadence, service

if __name__ == "__main__":
    cadence.LONGEST_DELAY_S = 0.0
    run_role("engine", service.main)
