from shoal.process.role import run_role
from shoal.trunk.service import main

run_role("trunk", main)
