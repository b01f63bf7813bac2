"""Stands in for any role. It notes its start and its stop in the data folder, and has a child."""

import asyncio
import os
import subprocess

from shoal.process.role import run_role


async def main(role):
    def note(event):
        with (role.settings.dir / "events").open("a") as events:
            print(event, os.getpid(), os.environ["OPENBLAS_NUM_THREADS"], file=events)

    child = subprocess.Popen(["sleep", "600"])
    note("started")
    try:
        await asyncio.Event().wait()
    finally:
        child.kill()
        note("stopped")


run_role("front", main)
