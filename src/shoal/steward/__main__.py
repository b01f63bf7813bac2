from shoal.process.role import run_role
from shoal.steward.service import main

run_role("steward", main)
