"""/v1/files: what batches read and write."""

import asyncio
import contextlib
import math
import re
import time
from collections import Counter
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import BodyPartReader, content_disposition_filename, parse_content_disposition, web

from shoal.client import MAX_DEADLINE_S
from shoal.front.accounts.keys import Account
from shoal.front.accounts.shares import tenant_of
from shoal.front.errors import ApiError
from shoal.front.http import BODY_TIMEOUT_S, confirm, json_response
from shoal.front.ids.records import patiently
from shoal.front.jobs import objects
from shoal.front.jobs.clock import Clock
from shoal.front.jobs.lines import MAX_FILE_BYTES, Splitter, check_format, with_versions
from shoal.front.jobs.records import BatchJob, Claim, Content, File, Name, key_of, keys_of, new_id
from shoal.front.jobs.storage import PART_BYTES, YIELD_POLL_S, YIELD_S, Storage, even_if_cancelled, not_found
from shoal.ingress.fair_queue import has_room
from shoal.store.base import StoreAway
from shoal.text.fields import RequestError, convert

KEPT_S = 7 * 86_400
MAX_STORED_BYTES = 2 << 30  # Of all files. An account may hold as much as it leaves free.
LEAST_BYTES = 128 << 10  # That a file or a batch counts for, which bounds their number.
USE_KEPT_S = 5.0
CLAIM_S, CLAIM_STEP_BYTES = 120.0, 8 << 20
MAX_UPLOADS = 64  # At once, shared in the same way.
MAX_UPLOAD_S = 6 * 3600
FIELD_BYTES, MAX_FIELDS = 8192, 8


class Expiry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    anchor: Literal["created_at"] = "created_at"
    seconds: Annotated[int, msgspec.Meta(ge=3600, le=30 * 86_400)] = KEPT_S


def _too_large() -> ApiError:
    return ApiError(413, "too_large", f"A file may have {MAX_FILE_BYTES >> 20} MiB.", param="file")


def _full() -> ApiError:
    return ApiError(413, "storage_full", "The account's files take all their room. Delete some.")


class Room:
    """An upload stores its claim and then counts, so of two at any fronts at least one sees the other."""

    def __init__(self, storage: Storage) -> None:
        self._storage, self._counting, self._counted_s = storage, asyncio.Lock(), -math.inf
        # Each by its head's key:
        self._stored: dict[str, Claim] = {}
        self._claimed: dict[str, Claim] = {}
        self._own: dict[str, Claim] = {}  # Ahead of what the store has of them.

    async def check(self, account: str, size_bytes: int) -> None:
        """Raises unless so many bytes fit beside what is stored. Uploads that may yet fail don't count."""
        wanted = self._claim(account, size_bytes)
        for age_s in USE_KEPT_S, 0.0:  # Some may have been deleted since, at any front.
            await self._count(age_s)
            if self._fits("", wanted, {}):
                return
        raise _full()

    async def hold(self, key: str, account: str, size_bytes: int, is_whole: bool) -> None:
        """Raises unless an upload may have so many bytes. They count until it is released."""
        before = self._own.get(key)
        own = self._own[key] = self._claim(account, size_bytes)
        if is_whole or (before and before.size_bytes // CLAIM_STEP_BYTES < size_bytes // CLAIM_STEP_BYTES):
            await self._storage.put_claim(key, own)
        await self._count(0.0 if is_whole else USE_KEPT_S)
        last_s = time.monotonic() + YIELD_S
        while not self._fits(key, own, self._claimed | self._own):
            await asyncio.sleep(YIELD_POLL_S)
            await self._count(0.0)
            is_late = time.monotonic() > last_s  # Until then, those with a higher key are to give way.
            claims = {its: each for its, each in (self._claimed | self._own).items() if is_late or its < key}
            if not self._fits(key, own, claims):
                await self.release(key, is_stored=False)
                raise _full()

    async def release(self, key: str, is_stored: bool) -> None:
        if own := self._own.pop(key, None):
            if is_stored:
                self._stored[key] = own
            await self._storage.delete_claim(key)

    def _claim(self, account: str, size_bytes: int) -> Claim:
        return Claim(tenant_of(account) or account, size_bytes, self._storage.now() + CLAIM_S)

    def _fits(self, key: str, own: Claim, claims: dict[str, Claim]) -> bool:
        every = (claims | self._stored | {key: own}).values()
        own_bytes = sum(each.size_bytes for each in every if each.tenant == own.tenant)
        return has_room(own_bytes, sum(each.size_bytes for each in every), MAX_STORED_BYTES)

    async def _count(self, age_s: float) -> None:
        """Afterwards it knows all that was stored `age_s` ago. A claim goes only after its head has come."""

        async def count() -> None:
            async with self._counting:
                if self._counted_s <= since_s:
                    began_s, claimed, stored = time.monotonic(), await self._storage.claims(), {}
                    for keys in "file/", "batch/":
                        async for key, envelope in self._storage.envelopes(keys):
                            stored[key] = Claim(envelope.tenant, LEAST_BYTES + envelope.size_bytes, math.inf)
                    self._counted_s, self._claimed, self._stored = began_s, claimed, stored

        if self._counted_s <= (since_s := time.monotonic() - age_s):
            await patiently(count)


def _names(field: BodyPartReader) -> tuple[str, str]:
    """The field's and its file's. aiohttp's parser would split a quoted one at its semicolons."""
    header = field.headers.get("Content-Disposition", "")
    masked = re.sub(r'"(?:[^"\\]|\\.)*"?', lambda quoted: quoted[0].replace(";", "\0"), header)
    _, names = parse_content_disposition(masked)
    name, filename = (content_disposition_filename(names, each) or "" for each in ("name", "filename"))
    return name, filename.replace("\0", ";")


class _Upload:
    """A form is stored as it comes, so a front holds one part of it at a time."""

    def __init__(self, storage: Storage, room: Room, account: str, clock: Clock) -> None:
        self._storage, self._room, self._account = storage, room, account
        self._now_s, self._uptime = clock.now(), clock.uptime_in(0)
        self._id = new_id("file-", self._now_s)
        self._name, self._content = self._name_for(KEPT_S), Content()
        self._splitter = Splitter()
        self._versions: tuple[str, ...] = ()

    async def receive(self, request: web.Request) -> File:
        filename, expiry = None, {}
        form = await request.multipart()
        for _ in range(MAX_FIELDS):
            async with asyncio.timeout(BODY_TIMEOUT_S):
                field = await form.next()
            if not isinstance(field, BodyPartReader):
                break
            name, its_filename = _names(field)
            if name == "file" and filename is None:
                filename = (its_filename or "file")[:255].encode(errors="replace").decode()
                await self._receive_content(request, field)
                continue
            value = (await _read(field, FIELD_BYTES)).decode()
            if name.startswith("expires_after["):
                expiry[name.removeprefix("expires_after[")[:-1]] = int(value) if value.isdigit() else value
            elif (name, value) != ("purpose", "batch"):
                raise RequestError("the form takes one 'file', 'expires_after', and the 'purpose' batch")
        if filename is None or not self._splitter.count:
            raise RequestError("the form has no 'file', or an empty one", "file")
        kept_s = convert("expires_after", expiry, Expiry).seconds
        if kept_s != KEPT_S:
            await self._move(self._name_for(kept_s))
        await self._hold(0, is_whole=True)
        return File(
            id=self._id,
            name=self._name,
            account=self._account,
            created_s=self._now_s,
            filename=filename,
            purpose="batch",
            content=self._content,
            expires_s=int(self._now_s) + kept_s,
            lines=self._splitter.count,
            due=self._uptime.after(kept_s),
            versions=self._versions,
        )

    async def discard(self) -> None:
        with contextlib.suppress(StoreAway):  # Then they go when they expire.
            await self._storage.delete_parts(self._name, self._content)

    async def release(self, is_stored: bool) -> None:
        await self._room.release(self._name.key, is_stored)

    async def _hold(self, more_bytes: int, is_whole: bool) -> None:
        size_bytes = LEAST_BYTES + self._content.size_bytes + more_bytes
        await self._room.hold(self._name.key, self._account, size_bytes, is_whole)

    def _name_for(self, kept_s: int) -> Name:
        return Name.new(key_of("file", self._account, self._id), self._now_s + kept_s + MAX_DEADLINE_S)

    async def _receive_content(self, request: web.Request, field: BodyPartReader) -> None:
        while True:
            data = await _read(field, PART_BYTES - 4 * FIELD_BYTES)
            if self._content.size_bytes + len(data) > MAX_FILE_BYTES:
                raise _too_large()
            lines = self._splitter.feed(data)
            if lines and len(lines) == self._splitter.count:
                check_format(lines[0])
            self._versions = with_versions(self._versions, lines)
            if not data:
                return
            await confirm(request)
            await self._hold(len(data), is_whole=False)
            self._content += await self._storage.put_parts(self._name, data)

    async def _move(self, name: Name) -> None:
        """A part's key has its expiry, which a form may give after the file."""
        content = Content()
        for part in self._content.parts:
            content += await self._storage.put_parts(name, await self._storage.part(self._name, part))
        await self.discard()
        self._name, self._content = name, content


async def _read(field: BodyPartReader, enough_bytes: int) -> bytes:
    data = bytearray()
    while len(data) < enough_bytes and not field.at_eof():
        async with asyncio.timeout(BODY_TIMEOUT_S):
            data += await field.read_chunk(2 * FIELD_BYTES)
    return bytes(data)


class Files:
    def __init__(self, storage: Storage, room: Room, clock: Clock) -> None:
        self._storage, self._room, self._clock = storage, room, clock
        self._uploads = Counter[str]()

    async def find(self, account: str, id: str) -> File:
        if self._has_expired(file := await self._stored(account, id)):
            raise not_found("file")
        return file

    def _has_expired(self, file: File) -> bool:
        """Results stay for as long as their batch does."""
        return file.purpose == "batch" and (file.is_deleted or self._clock.left_s(file) <= 0)

    async def _stored(self, account: str, id: str) -> File:
        file = await self._storage.find(File, key_of("file", account, id))
        batch_id, _, which = id.removeprefix("file-").rpartition("-")
        if batch_id and (batch := await self._storage.find(BatchJob, key_of("batch", account, batch_id))):
            file = objects.result_files(batch).get(which)
        if file is None:
            raise not_found("file")
        return file

    async def create(self, request: web.Request, account: Account) -> web.Response:
        if (request.content_length or 0) > MAX_FILE_BYTES + FIELD_BYTES:
            raise _too_large()
        if request.content_type != "multipart/form-data":
            raise RequestError("a file must be sent as multipart/form-data", "file")
        await self.make_room(account.name, LEAST_BYTES + (request.content_length or 0))
        if not has_room(self._uploads[account.name], self._uploads.total(), MAX_UPLOADS):
            raise ApiError(429, "rate_limit_exceeded", "Too many files are being uploaded at once.")
        upload = _Upload(self._storage, self._room, account.name, self._clock)

        async def store() -> File:
            file = None
            try:
                return (file := await self._store(request, upload))
            finally:
                self._uploads -= Counter([account.name])
                await upload.release(is_stored=bool(file))

        self._uploads[account.name] += 1
        # A client that hangs up fails the reading, which then takes its parts out of the store.
        file = await even_if_cancelled(store())
        return json_response(objects.file_object(file))

    async def _store(self, request: web.Request, upload: _Upload) -> File:
        try:
            async with asyncio.timeout(MAX_UPLOAD_S):
                file = await upload.receive(request)
            await confirm(request)
        except Exception as failure:
            await upload.discard()
            if isinstance(failure, ApiError | RequestError | ConnectionError | StoreAway):
                raise
            if isinstance(failure, TimeoutError):
                message = f"The file stalled for {BODY_TIMEOUT_S:g} s, or took over {MAX_UPLOAD_S} s in all."
                raise ApiError(408, "slow_body", message) from None
            # aiohttp has no one error for a broken form.
            raise RequestError(f"the body is no whole form: {str(failure)[:100]!a}") from None
        return await self._storage.create(file)

    async def list(self, request: web.Request, account: Account) -> web.Response:
        files = await self._storage.heads(File, keys_of("file", account.name))
        for batch in await self._storage.heads(BatchJob, keys_of("batch", account.name)):
            files += objects.result_files(batch).values()
        purpose = request.query.get("purpose")
        shown = [file for file in files if not self._has_expired(file) and purpose in (None, file.purpose)]
        return json_response(
            objects.page([*map(objects.file_object, shown)], request.query, objects.MAX_PAGE)
        )

    async def fetch(self, request: web.Request, account: Account) -> web.Response:
        return json_response(objects.file_object(await self.find(account.name, request.match_info["id"])))

    async def content(self, request: web.Request, account: Account) -> web.StreamResponse:
        file = await self.find(account.name, request.match_info["id"])
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = file.content.size_bytes
        try:
            for part in file.content.parts:
                data = await self._storage.part(file.name, part)
                await response.prepare(request)
                await response.write(data)
        except (ApiError, ConnectionError):
            if not response.prepared:
                raise
            response.force_close()  # Short of its length, so every client raises.
        return response

    async def delete(self, request: web.Request, account: Account) -> web.Response:
        file = await self._stored(account.name, request.match_info["id"])
        await even_if_cancelled(self._delete(file))
        return json_response({"id": file.id, "object": "file", "deleted": True})

    async def make_room(self, account: str, size_bytes: int) -> None:
        """Raises unless so many bytes fit. Expired files give way, unless a batch still reads them."""
        try:
            return await self._room.check(account, size_bytes)
        except ApiError as error:
            if error.code != "storage_full":
                raise
        for file in await self._storage.heads(File, "file/"):  # Every account's room depends on the others.
            if self._has_expired(file):
                with contextlib.suppress(ApiError):
                    await even_if_cancelled(self._delete(file))
        await self._room.check(account, size_bytes)

    async def _delete(self, file: File) -> None:
        if file.purpose == "batch":
            await self._withdraw(file)
            batches = await self._storage.heads(BatchJob, keys_of("batch", file.account))
            readers = [batch.name for batch in batches if batch.input.id == file.id]
            await self._storage.delete_for_good(file.name, readers=readers)
        else:
            which = file.id.rpartition("-")[2]
            await self._storage.end_for_good(file.name, which)
            await self._storage.change(BatchJob, file.name, lambda batch: batch.without(which))
        await self._storage.delete_parts(file.name, file.content)

    async def _withdraw(self, file: File | None) -> None:
        """A batch is stored first, and then noted in its file. So either the scan or the swap meets it."""
        while file and not file.is_deleted:
            for batch in await self._storage.heads(BatchJob, keys_of("batch", file.account)):
                if batch.input.id == file.id and not batch.ended_s:
                    message = f"The batch {batch.id} still reads it. Cancel that first."
                    raise ApiError(409, "file_in_use", message)
            file = await self._storage.change(
                File, file.name, partial(File.deleted, last_batch=file.last_batch)
            )
