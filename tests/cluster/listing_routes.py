"""Runs a real role, and writes down the routes that it serves."""

import runpy
import sys
from pathlib import Path

from aiohttp import web


def run_listing(module):
    real_setup = web.AppRunner.setup

    async def setup(runner):
        with Path(sys.argv[1]).with_name("routes").open("a") as listing:
            for route in runner.app.router.routes():
                print(module, route.method, route.resource.canonical, file=listing)
        await real_setup(runner)

    web.AppRunner.setup = setup
    runpy.run_module(module, run_name="__main__")
