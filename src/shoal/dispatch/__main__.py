from shoal.dispatch.service import main
from shoal.process.role import run_role

run_role("dispatcher", main)
