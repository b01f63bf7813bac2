from shoal.cluster.origin.service import main
from shoal.cluster.role import run_role

run_role("origin", main)
