"""Gets a slice's check keys. Wrong ones would bar its honest holders, so no peer's are kept on its word.

Keys are the same wherever they are made. A coordinator keeps those that two coordinators have alike, or else
its own. Every slice ranks the coordinators in an order of its own, and they are asked to make its keys in
that order. Only the few that most likely have them already are asked for a copy first.
So each is made twice in a cluster, and more often only where views or keys differ.
While the slice store is away, one peer's are borrowed. A review makes those anew, and lets two peers outvote
keys that were made alone. Where two differ and no third decides, each makes its own again.
New keys are checked against their slice before they are saved. A machine that fails at that borrows too.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
import mmap
import random
import time
from collections.abc import Callable, Collection, Mapping
from http import HTTPStatus

import aiohttp
from aiohttp import web

from shoal.cluster.library import SEAL_BYTES
from shoal.errors import BadInput
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import Slice, view_tensors
from shoal.model.format import Damaged, SliceInfo, read_verified
from shoal.model.slice_store import SliceStore, SliceStoreAway
from shoal.origin.library_writer import LibraryWriter
from shoal.process.role import Role

log = logging.getLogger(__name__)

PARALLEL_SLICES = 4  # Each is in memory whole.
POLL_S = 2.0  # A peer that waits for keys hears within this time that they are still being made.
ASKED_FOR_A_COPY = 2  # Of the peers. Two that agree are enough.
SILENT_S = 30.0  # For so long, a peer that let a request time out is not asked.


class FaultyMachine(BadInput):
    """The keys that were made here don't fit their slice."""


class KeyMaker:
    def __init__(
        self,
        role: Role,
        writer: LibraryWriter,
        session: aiohttp.ClientSession,
        peers: Callable[[], Mapping[str, str]],
    ) -> None:
        """`peers` gives the other origins' addresses, by their coordinators' names."""
        self.failed: set[str] = set()  # Slices whose keys could not be made at the last try here.
        self._role, self._library, self._writer = role, role.library, writer
        self._session, self._peers = session, peers
        self._making: dict[str, asyncio.Task[Exception | None]] = {}
        self._unconfirmed: set[str] = set()  # Made here, and not yet held against the peers'.
        self._seconded: set[str] = set()  # A review has found the same keys at a peer.
        self._made: set[str] = set()  # By this process, and so checked against their slices.
        self._disputed: set[str] = set()  # A peer's differ, so they are to be made again.
        self._has_corrected = False
        self._store_away_at = -math.inf
        self._turns = asyncio.Semaphore(PARALLEL_SLICES)
        self._silent_at: dict[str, float] = {}
        self._luck: dict[
            str, int
        ] = {}  # By peer: how often in a row it had a file, or if negative lacked one.

    def routes(self) -> list[web.RouteDef]:
        """For peers alone: whoever has the keys can lie unnoticed."""
        return [web.post("/keys/{slice:[0-9a-f]{64}}/of/{version:[0-9a-f]{64}}", self._make_for_peer)]

    def in_order(self, slices: Collection[str]) -> list[str]:
        """Its own share comes first, so that no coordinator idles while it waits for a busy one."""
        own_name = self._role.settings.name
        names = [own_name, *self._peers()]
        shuffled = random.sample(list(slices), len(slices))
        return sorted(shuffled, key=lambda each: min(_ranked(names, each).index(own_name), ASKED_FOR_A_COPY))

    def likeliest(self, file_hash: str) -> list[str]:
        """The peers, by their chance of having that file or its keys.

        The first two in its order fetch it before all others. Then come those who lately had files.
        """
        peers = self._peers()
        first = _ranked([self._role.settings.name, *peers], file_hash)[:ASKED_FOR_A_COPY]
        return sorted(
            _ranked(list(peers), file_hash), key=lambda name: (name not in first, -self._luck.get(name, 0))
        )

    def note_answer(self, name: str, had_it: bool) -> None:
        self._luck[name] = (
            max(self._luck.get(name, 0), 0) + 1 if had_it else min(self._luck.get(name, 0), 0) - 1
        )

    async def obtain(self, version: str, info: SliceInfo) -> None:
        """If it gets none, this raises what kept it from making them."""
        if await self._writer.verify_keys(info.hash) and info.hash not in self._unconfirmed:
            return
        own_name, peers, failure = self._role.settings.name, self._peers(), None
        makers = _ranked([own_name, *(peers if self._role.settings.slice_store else ())], info.hash)
        copies: dict[str, bytes] = {}
        holders = [(name, False) for name in self.likeliest(info.hash)]
        first, others = holders[:ASKED_FOR_A_COPY], holders[ASKED_FOR_A_COPY:]
        for name, is_to_make in [*first, *((name, True) for name in makers), *others]:
            is_settled = (name, is_to_make) in others and copies.keys() == {own_name}  # Until its review.
            if name in copies or is_settled:
                continue
            if name == own_name:
                failure = await self._make_own(version, info, may_borrow=len(copies) == 1)
                keys = None if failure else await asyncio.to_thread(self._library.keys, info.hash)
            else:
                keys = await self._ask(peers[name], info.hash, version if is_to_make else None)
            if keys and (
                keys in copies.values() or await asyncio.to_thread(self._library.once_had, info.hash, keys)
            ):
                await asyncio.to_thread(self._adopt, info, keys, copies)
                if keys in copies.values():
                    self._seconded.add(info.hash)
                break
            if keys:
                copies[name] = keys
        else:
            is_repair = self._role.settings.slice_store and version in self._library.ready_versions()
            excuses = BadInput if is_repair else (SliceStoreAway, FaultyMachine)
            if isinstance(failure, excuses) and len(copies) == 1:
                await asyncio.to_thread(self._save, info, *copies.values(), is_borrowed=True)
            elif failure:
                raise failure
            if len(copies) > 1:
                log.error("%s differ in the check keys of %s: a machine is faulty", sorted(copies), info.name)
        self._unconfirmed.discard(info.hash)
        self.failed.discard(info.hash)

    async def _make_own(self, version: str, info: SliceInfo, may_borrow: bool) -> Exception | None:
        is_store_away = time.monotonic() - self._store_away_at < SILENT_S
        if may_borrow and is_store_away and not await self._writer.verify_keys(info.hash):
            return SliceStoreAway("the slice store has just failed")
        if isinstance(failure := await asyncio.shield(self._start(version, info)), SliceStoreAway):
            self._store_away_at = time.monotonic()
        return failure

    async def review(self, version: str) -> None:
        """Once all keys are seconded, this asks nobody."""
        slices = self._library.model(version).manifest.slices_by_hash()
        is_store_away = False
        for name in random.sample(doubtful := list(slices.keys() - self._seconded), len(doubtful)):
            if not is_store_away and self._library.is_borrowed(name):
                is_store_away = bool(await asyncio.shield(self._start(version, slices[name])))
            await self._put_to_vote(slices[name])
            if not is_store_away and name in self._disputed:
                is_store_away = await self._make_again(version, slices[name])
        if self._has_corrected:
            self._library.note_correction()
            self._has_corrected = False

    async def _put_to_vote(self, info: SliceInfo) -> None:
        seals, peers = list[bytes](), self._peers()
        names = self.likeliest(info.hash)
        names[1:] = random.sample(names[1:], len(names[1:]))  # So that in time every peer is heard.
        for asked, url in enumerate(map(peers.__getitem__, names)):
            if asked == ASKED_FOR_A_COPY and not seals:
                break
            if not (seal := await self._request(url, info.hash, None, f"bytes=0-{SEAL_BYTES - 1}")):
                continue
            if seal in seals:
                if keys := await self._ask(url, info.hash, None):
                    await asyncio.to_thread(self._adopt, info, keys, {})
                return
            own = await asyncio.to_thread(self._library.seal_of, info.hash)
            if seal == own and not self._library.is_borrowed(info.hash):
                self._seconded.add(info.hash)
                return
            seals.append(seal)
        if seals and info.hash not in self._made and not self._library.is_borrowed(info.hash):
            self._disputed.add(info.hash)

    async def _make_again(self, version: str, info: SliceInfo) -> bool:
        """Returns whether the slice could not be read."""
        failure = await asyncio.shield(self._start(version, info))
        if not isinstance(failure, FaultyMachine):
            return bool(failure)
        for url in self._peers().values():
            if keys := await self._ask(url, info.hash, None):
                await asyncio.to_thread(self._save, info, keys, is_borrowed=True)
                break
        return False

    def _save(self, info: SliceInfo, keys: bytes, *, is_borrowed: bool = False) -> None:
        before = self._library.keys(info.hash)
        self._library.save_keys(info.hash, keys, is_borrowed)
        self._seconded.discard(info.hash)
        self._disputed.discard(info.hash)
        if before not in (None, keys):
            log.error("the check keys of %s were wrong here, and have been replaced", info.name)
            self._has_corrected = True

    def _adopt(self, info: SliceInfo, agreed: bytes, copies: Mapping[str, bytes]) -> None:
        own = None if self._library.is_borrowed(info.hash) else self._library.keys(info.hash)
        for name, keys in {**copies, self._role.settings.name: own or agreed}.items():
            if keys != agreed:
                log.error("%s made wrong check keys for %s: its machine is faulty", name, info.name)
        if own != agreed:
            self._save(info, agreed)

    async def _make_for_peer(self, request: web.Request) -> web.StreamResponse:
        name, version = request.match_info["slice"], request.match_info["version"]
        manifest = self._library.manifest(version)
        if manifest is None or (info := manifest.slices_by_hash().get(name)) is None:
            raise web.HTTPNotFound
        await asyncio.wait([making := self._start(version, info)], timeout=POLL_S)
        if not making.done():
            return web.Response(status=HTTPStatus.ACCEPTED)
        if making.result():
            raise web.HTTPServiceUnavailable
        return web.FileResponse(self._library.keys_file(name))

    def _start(self, version: str, info: SliceInfo) -> asyncio.Task[Exception | None]:
        if info.hash not in self._making:
            self._making[info.hash] = asyncio.create_task(self._try(version, info))
        return self._making[info.hash]

    async def _try(self, version: str, info: SliceInfo) -> Exception | None:
        """A failure is returned, since all who waited for it may have gone."""
        try:
            async with self._turns:
                is_doubtful = info.hash in self._disputed or self._library.is_borrowed(info.hash)
                if is_doubtful or not await self._writer.verify_keys(info.hash):
                    self._unconfirmed.add(info.hash)
                    await asyncio.to_thread(self._make, version, info, await self._read(info))
        except (BadInput, OSError) as error:
            self.failed.add(info.hash)
            return error.with_traceback(None)  # Its frames hold the slice.
        finally:
            del self._making[info.hash]
        self.failed.discard(info.hash)
        return None

    async def _ask(self, url: str, slice_hash: str, version: str | None) -> bytes | None:
        """Given a version, the peer makes them. Their seal shows that they are whole, and this slice's."""
        return self._library.unseal(slice_hash, await self._request(url, slice_hash, version))

    async def _request(self, url: str, slice_hash: str, version: str | None, byte_range: str = "") -> bytes:
        """Empty if the peer sends no keys."""
        headers = {"Range": byte_range} if byte_range else {}
        method, suffix = ("POST", f"/of/{version}") if version else ("GET", "")
        if time.monotonic() - self._silent_at.get(url, -math.inf) < SILENT_S:
            return b""
        status, body = int(HTTPStatus.ACCEPTED), b""
        with contextlib.suppress(aiohttp.ClientError):
            try:
                while status == HTTPStatus.ACCEPTED:
                    async with self._session.request(
                        method, f"{url}/keys/{slice_hash}{suffix}", headers=headers
                    ) as got:
                        status, body = got.status, await got.read()
            except TimeoutError:
                self._silent_at[url] = time.monotonic()
        return body if status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT) else b""

    async def _read(self, info: SliceInfo) -> bytes | mmap.mmap:
        path, store_url = self._library.files / info.hash, self._role.settings.slice_store
        if store_url and not await self._writer.verify(info.hash):
            return await SliceStore(store_url).read(info)
        try:
            return await asyncio.to_thread(read_verified, path)
        except Damaged:
            self._library.doubt(path)
            raise

    def _make(self, version: str, info: SliceInfo, data: bytes | mmap.mmap) -> None:
        architecture = self._library.model(version).manifest.architecture
        shape, loaded = (architecture.hidden, architecture.intermediate), Slice(view_tensors(data))
        if loaded.layout != (info.layer, info.first_expert, info.experts, *shape):
            raise BadInput(f"the file {info.hash} is not {info.name}, as the manifest says")
        keys = Checker(self._role.secret("check"), *shape).make_keys(loaded)
        # The secret is drawn anew and the slice is hashed again, since memory may have changed either.
        are_right = Checker(self._role.secret("check"), *shape).are_keys_of(loaded, keys)
        if not are_right or hashlib.sha256(data).hexdigest() != info.hash:
            log.error(
                "%s made wrong check keys for %s: its machine is faulty", self._role.settings.name, info.name
            )
            raise FaultyMachine(f"this machine computes wrong check keys for {info.name}")
        self._save(info, keys)
        self._made.add(info.hash)
        log.debug("made the keys of %s", info.hash)


def _ranked(names: list[str], slice_hash: str) -> list[str]:
    return sorted(names, key=lambda name: hashlib.sha256(f"{name} {slice_hash}".encode()).digest())
