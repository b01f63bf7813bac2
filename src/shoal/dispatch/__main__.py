from shoal.cluster.role import run_role
from shoal.dispatch.service import main

run_role("dispatcher", main)
