from shoal.cluster.role import run_role
from shoal.engine.service import main

run_role("engine", main)
