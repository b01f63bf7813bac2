from shoal.front.server import main
from shoal.process.role import run_role

run_role("front", main)
