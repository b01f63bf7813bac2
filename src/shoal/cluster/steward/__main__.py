from shoal.cluster.role import run_role
from shoal.cluster.steward.service import main

run_role("steward", main)
