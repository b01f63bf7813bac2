"""The memory of `shoal worker` above its slices, idle after a chat. Fails above the limit.

    python -m benchmarks.worker.memory [--model FOLDER]

It holds one real-size slice.

On an AMD EPYC VM it has 72 MB resident above that.
"""

import asyncio
import sys

import psutil

from benchmarks.worker.real_size import real_size_cluster
from tests.clusters import Cluster, chat, chat_body

LIMIT_MB = 100
IDLE_S = 10


async def idle_memory_mb(cluster: Cluster) -> tuple[float, float]:
    """Resident: its slices, and all else."""
    await chat(cluster.url, chat_body(1))
    await asyncio.sleep(IDLE_S)
    resident_bytes = psutil.Process(cluster.workers[0]["pgid"]).memory_info().rss
    slices_bytes = sum(path.stat().st_size for path in cluster.folder.glob("workers/0/slices/*.slice"))
    return slices_bytes / 1e6, (resident_bytes - slices_bytes) / 1e6


def main() -> None:
    with real_size_cluster(__doc__, workers=1) as cluster:
        slices_mb, rest_mb = asyncio.run(idle_memory_mb(cluster))
    print(f"{slices_mb:.0f} MB of slices, and {rest_mb:.0f} MB above them (limit {LIMIT_MB})")
    sys.exit(rest_mb > LIMIT_MB)


if __name__ == "__main__":
    main()
