"""The requests that origins make of each other while a version spreads. They are real, and share one process.

python -m benchmarks.cluster.spreading [COORDINATORS [LAYERS]]
"""

import asyncio
import contextlib
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import aiohttp
from aiohttp import web

from shoal.cluster.library import Library
from shoal.model.toy import make_toy
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.replicator import Replicator
from shoal.origin.slice_routes import FILE, send_file

SECRET = bytes(32)
MOST_REQUESTS_A_SLICE = 5
SHAPE = {"experts": 256, "top_k": 8, "experts_per_slice": 16, "hidden": 64, "intermediate": 32}


class Origin(Replicator):
    def __init__(self, name, folder, session, urls):
        settings = SimpleNamespace(name=name, slice_store=None)
        role = SimpleNamespace(
            library=Library(folder / name, SECRET), settings=settings, lost={}, hindered={}
        )
        role.report_metrics, role.secret = lambda read: None, lambda purpose: SECRET
        self.name, self.files, self._urls = name, role.library.files, urls
        super().__init__(role, LibraryWriter(role.library), session)

    def _peers(self):
        return {name: url for name, url in self._urls.items() if name != self.name}

    async def send(self, request):
        return send_file(self.files / request.match_info["file"], allowed=True)


async def spread(count, model, folder, stack):
    """By coordinator: the requests that it has made, and those that it has answered."""
    urls, origins, made, answered = {}, [], Counter(), Counter()
    for name in (f"c{index:02}" for index in range(count)):

        async def note(request, response, name=name):
            made[request.headers["From"]] += 1
            answered[name] += 1

        session = await stack.enter_async_context(aiohttp.ClientSession(headers={"From": name}))
        origins.append(origin := Origin(name, folder, session, urls))
        app = web.Application()
        app.on_response_prepare.append(note)
        app.add_routes([web.get(f"/{FILE}", origin.send), *origin.retired_keys.routes()])
        await (runner := web.AppRunner(app, access_log=None)).setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        urls[name] = f"http://127.0.0.1:{runner.addresses[0][1]}"
        (origin.files / model.version).write_bytes(model.manifest_bytes)
    for name in model.manifest.files():
        shutil.copy(model.path(name), origins[0].files / name)
    await origins[0].install(model.version)
    await asyncio.gather(*(each.install(model.version) for each in origins[1:]))
    await asyncio.gather(*(each.key_maker.review(model.version) for each in origins))
    return made, answered


async def main(count=40, layers=8):
    async with contextlib.AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        model = make_toy(folder / "model", layers=layers, **SHAPE)
        made, answered = await spread(count, model, folder, stack)
    slices = len(model.manifest.slices_by_hash())
    mean, most, busiest = made.total() / count, max(made.values()), max(answered.values())
    print(
        f"{count} coordinators and {slices} slices, with a review of their keys. For each slice, they "
        f"make {mean / slices:.1f} requests on average and {most / slices:.1f} at most. "
        f"The busiest answers {busiest / slices:.1f}."
    )
    assert most <= MOST_REQUESTS_A_SLICE * slices


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
