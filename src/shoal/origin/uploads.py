"""The origin's routes for publishing."""

import asyncio
import hmac
import os
from collections.abc import AsyncIterator, Callable

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from shoal.cluster import trials
from shoal.cluster.admin_keys import REPLACED, is_replaced
from shoal.cluster.publication import FLEET_HEADER, Commit, Publication
from shoal.cluster.state import STATE_KEY, State
from shoal.config.secrets import admin_key
from shoal.errors import BadInput
from shoal.model.format import MAX_MANIFEST_BYTES, Damaged, Manifest, Model
from shoal.model.slice_store import SliceStore, SliceStoreAway
from shoal.model.trunk.weights import load_draft_layer, load_ends, load_layer
from shoal.origin.library_writer import CHUNK_BYTES, Interrupted, LibraryWriter
from shoal.origin.replicator import Replicator
from shoal.origin.retired_slices import DROP_RETIRED
from shoal.origin.slice_routes import FILE
from shoal.process.role import Role
from shoal.runtime.silence import silence_timeout
from shoal.store.base import StoreAway
from shoal.store.fleets import FleetStore
from shoal.text.tokenizer import Text

VERSION = "{version:[0-9a-f]{64}}"
COMMIT_BODY_S = 30.0


class Uploads:
    """Three PUTs: `<version>` offers a manifest, `<version>/<file>` a file, `<version>/wanted` commits."""

    def __init__(self, role: Role, writer: LibraryWriter, replicator: Replicator) -> None:
        self._writer, self._replicator, self._store = writer, replicator, role.store
        self._settings, self._fleet_store = role.settings, FleetStore(role.store, role.settings.fleet)
        self.local_key = os.urandom(32).hex()
        guard = require_key(self._keys, "the admin key: give it with --admin-key")
        self.app = web.Application(middlewares=[_refuse_pages, guard, _explain])
        for path in f"/{VERSION}", f"{trials.PATH}/{VERSION}":
            self.app.router.add_put(path, self._offer)
            self.app.router.add_put(f"{path}/{FILE}", self._receive)
            self.app.router.add_put(f"{path}/wanted", self._commit)

    def is_operators(self, request: web.Request) -> bool:
        return request.method == "PUT" and _has_key(request, self._keys())

    def _keys(self) -> list[str]:
        return [admin_key(self._settings), self.local_key]

    async def _authorize(self, request: web.Request) -> None:
        """Again before each change that follows a body or a long check, since the key may end meanwhile."""
        if not _has_key(request, self._keys()):
            raise web.HTTPUnauthorized(text=REPLACED)
        if await is_replaced(self._store, request.headers["Authorization"].removeprefix("Bearer ")):
            raise web.HTTPUnauthorized(text=REPLACED)
        if (trials.PATH in request.path) != await trials.is_trial(self._settings.dir, self._store):
            raise BadInput(trials.MISDIRECTED)
        if (meant := request.headers.get(FLEET_HEADER, own := self._settings.fleet)) != own:
            raise Interrupted(f"this coordinator is of the fleet {own}, and the publish is for {meant}")

    async def _chunks(self, request: web.Request) -> AsyncIterator[bytes]:
        """A file has one transfer at a time, which an ended key must not keep."""
        async for chunk in request.content.iter_chunked(CHUNK_BYTES):
            if not _has_key(request, self._keys()):
                raise web.HTTPUnauthorized(text=REPLACED)
            yield chunk

    async def _offer(self, request: web.Request) -> web.Response:
        """Answers with the files that are missing, and how many bytes of each have arrived."""
        await self._authorize(request)
        version, writer = request.match_info["version"], self._writer
        self._replicator.offer(version)
        if not await writer.verify(version):
            await writer.receive(version, 0, MAX_MANIFEST_BYTES, self._chunks(request))
        manifest = self._manifest(request)
        manifest.check_servable()
        missing = [name for name in self._sent_files(manifest) if not await writer.verify(name)]
        await self._authorize(request)
        await self._replicator.make_room(version, manifest, DROP_RETIRED in request.query)
        return web.json_response({name: writer.received_bytes(name) for name in missing})

    async def _receive(self, request: web.Request) -> web.Response:
        name, offset = request.match_info["file"], request.query.get("offset", "0")
        size_bytes = self._sent_files(self._manifest(request)).get(name)
        if size_bytes is None or not offset.isdecimal() or len(offset) > 20:
            raise BadInput("the file is not in this version, or the offset is not a number of bytes")
        await self._writer.receive(name, int(offset), size_bytes, self._chunks(request))
        await self._authorize(request)
        self._replicator.offer(request.match_info["version"])
        return web.Response()

    async def _commit(self, request: web.Request) -> web.Response:
        async with silence_timeout(COMMIT_BODY_S):
            body = await request.read()
        await self._authorize(request)
        version, manifest = request.match_info["version"], self._manifest(request)
        publication = _read_publication(body, manifest)
        commit = await Commit.begin(self._fleet_store, version)
        for name in self._sent_files(manifest):
            if not await self._writer.verify(name):
                raise Interrupted(f"the file {name} has not arrived")
        # A model that engines or fronts cannot load must never get as far as them.
        for load in (check_trunk, Text):
            try:
                await asyncio.to_thread(load, self._writer.library.model(version))
            except Damaged as damage:
                self._writer.library.doubt(damage.path)
                raise Interrupted(str(damage)) from None
        if self._settings.slice_store:  # All coordinators make the keys together, once it is wanted.
            await self._check_slice_store(SliceStore(self._settings.slice_store), version, manifest)
        else:
            await self._replicator.install(version)
        state = await self._fleet_store.get(STATE_KEY)
        serving = msgspec.msgpack.decode(state.value, type=State).map.serving if state else None
        if publication.is_staged and serving is None:
            raise BadInput("no version serves yet, so there is nothing to stage beside")
        await self._authorize(request)
        if request.transport is None or request.transport.is_closing():
            raise Interrupted("the publish was stopped")
        if not await commit.finish(publication, serving):
            raise Interrupted("another version was published at the same moment")
        return web.Response()

    async def _check_slice_store(self, store: SliceStore, version: str, manifest: Manifest) -> None:
        """A publisher commits again if keys can't be made, and so learns why."""
        slices, key_maker = manifest.slices_by_hash(), self._replicator.key_maker
        try:
            await store.check_present(slices.values())
            for name in key_maker.failed & slices.keys():
                await key_maker.obtain(version, slices[name])
        except SliceStoreAway as error:
            raise Interrupted(str(error)) from None

    def _sent_files(self, manifest: Manifest) -> dict[str, int]:
        return manifest.files(with_slices=not self._settings.slice_store)

    def _manifest(self, request: web.Request) -> Manifest:
        try:
            return self._writer.library.model(request.match_info["version"]).manifest
        except Damaged:
            raise Interrupted("send the manifest first") from None


def _read_publication(body: bytes, manifest: Manifest) -> Publication:
    try:
        publication = msgspec.json.decode(body or b"{}", type=Publication)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"the publication is unusable: {error}") from None
    if publication.picks and list(map(len, publication.picks)) != list(map(len, manifest.slices)):
        raise BadInput("the publication must have one count of picks for each slice")
    return publication


def check_trunk(model: Model) -> None:
    """Loads it as an engine would, but holds one file at a time."""
    shape = model.manifest.architecture
    for index, info in enumerate(model.manifest.layers):
        load_layer(model.path(info.hash), shape, index)
    for info in model.manifest.draft_layers:
        load_draft_layer(model.path(info.hash), shape)
    load_ends(model.path(model.manifest.ends.hash), shape)


def _has_key(request: web.Request, keys: list[str]) -> bool:
    given = request.headers.get("Authorization", "")
    return given.isascii() and any(hmac.compare_digest(given, f"Bearer {key}") for key in keys)


def require_key(keys: Callable[[], list[str]], name: str) -> Middleware:
    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not _has_key(request, keys()):
            raise web.HTTPUnauthorized(text=f"this needs {name}")
        return await handler(request)

    return check


@web.middleware
async def _refuse_pages(request: web.Request, handler: Handler) -> web.StreamResponse:
    if "Origin" in request.headers:
        raise web.HTTPForbidden(text="web pages may not publish")
    return await handler(request)


@web.middleware
async def _explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except BadInput as error:
        raise web.HTTPBadRequest(text=str(error)) from None
    except (Interrupted, StoreAway, TimeoutError, ConnectionError, aiohttp.ClientPayloadError) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from None
    except OSError as error:
        raise web.HTTPInsufficientStorage(text=f"cannot write the model: {error}") from None
