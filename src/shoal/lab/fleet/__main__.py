"""`python -m shoal.lab.fleet FOLDER SHARD`, as `launch` starts it."""

import asyncio
import gc
import logging
import os
import resource
import sys
from pathlib import Path

import msgspec
import uvloop

from shoal.lab.fleet.plan import FleetFolder, FleetPlan
from shoal.lab.fleet.shard import run_shard

# Calls leave no cycles behind, so collections can be rare and young.
GC_THRESHOLDS = (20_000, 100, 1_000)


async def main(folder: Path, shard: int) -> None:
    # Nothing is ever written to this pipe: it becomes readable when the launcher is gone.
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 1)
    await run_shard(msgspec.json.decode(FleetFolder(folder).plan.read_bytes(), type=FleetPlan), shard, folder)


logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s: %(message)s")
_, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
gc.set_threshold(*GC_THRESHOLDS)
uvloop.run(main(Path(sys.argv[1]), int(sys.argv[2])))
