from shoal.cluster.role import run_role
from shoal.front.server import main

run_role("front", main)
