from shoal.origin.service import main
from shoal.process.role import run_role

run_role("origin", main)
