"""Runs the whole suite as three shards, each a pytest of its own. journal/test-time.md has the reasons.

A large machine runs them side by side, each on its own cores. A smaller one runs them in turn, on all.
Arguments go to every pytest.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from shoal.system.cores import core_numbers

PYTEST = Path(sys.executable).with_name("pytest")
SIDE_BY_SIDE_CORES = 24
ALONE_CORES = 8
CLUSTER_SHARE = 0.65  # Of the other cores.
CORES_PER_CLUSTER_TEST = 1.5
CORES_PER_PLAIN_TEST = 0.8
LEAST_WORKERS, MOST_WORKERS = 2, 24


class Shard(NamedTuple):
    name: str
    markers: str  # Every test meets those of exactly one shard.
    cores: list[int]
    workers: int  # With 0, pytest runs the tests itself.


def plan(cores: list[int]) -> list[Shard]:
    alone = cluster = plain = cores
    if len(cores) >= SIDE_BY_SIDE_CORES:
        alone, others = cores[:ALONE_CORES], cores[ALONE_CORES:]
        split = round(len(others) * CLUSTER_SHARE)
        cluster, plain = others[:split], others[split:]
    return [
        Shard("plain", "not cluster and not alone", plain, count_workers(plain, CORES_PER_PLAIN_TEST)),
        Shard("cluster", "cluster and not alone", cluster, count_workers(cluster, CORES_PER_CLUSTER_TEST)),
        Shard("alone", "alone", alone, 0),
    ]


def count_workers(cores: list[int], cores_per_test: float) -> int:
    return min(MOST_WORKERS, max(LEAST_WORKERS, int(len(cores) / cores_per_test)))


def run(shard: Shard, arguments: list[str]) -> bool:
    """Whether it passed. It prints only at its end, so that the shards' reports don't mix."""
    print(f"{shard.name}: starts on {len(shard.cores)} cores, {max(1, shard.workers)} at a time", flush=True)
    # Pytest removes the folders of earlier runs beside its own, and with them a failed shard's logs.
    folder = Path(tempfile.gettempdir()) / f"shoal-{shard.name}"
    folder.mkdir(exist_ok=True)
    command = ["taskset", "--cpu-list", ",".join(map(str, shard.cores)), str(PYTEST), "--quiet"]
    command += ["-m", shard.markers, f"--numprocesses={shard.workers}", "--dist=loadgroup", "--durations=10"]
    environment = os.environ | {"PYTEST_DEBUG_TEMPROOT": str(folder)}
    # A pipe would stay open for as long as any process that a failed test has left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as report:
        done = subprocess.run([*command, *arguments], env=environment, stdout=report, stderr=report)
        report.seek(0)
        print(f"\n{shard.name}:\n{report.read()}", flush=True)
    return done.returncode == 0


def main(arguments: list[str]) -> None:
    cores = core_numbers()
    shards = plan(cores)
    with ThreadPoolExecutor(len(shards) if len(cores) >= SIDE_BY_SIDE_CORES else 1) as pool:
        outcomes = list(pool.map(lambda shard: run(shard, arguments), shards))
    if failed := [shard.name for shard, passed in zip(shards, outcomes, strict=True) if not passed]:
        sys.exit(f"These shards failed: {', '.join(failed)}")


if __name__ == "__main__":
    main(sys.argv[1:])
