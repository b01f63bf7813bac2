"""/v1/batches: accepts a file of requests as one job, and tells how far it has come."""

import asyncio
import hashlib
import math
import uuid
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from shoal.client import MAX_DEADLINE_S
from shoal.front.accounts.keys import Account, key_stamp_of
from shoal.front.cache import Cache
from shoal.front.errors import ApiError, fleets_away, model_not_found
from shoal.front.fleets import choice
from shoal.front.fleets.choice import Wish
from shoal.front.http import json_response, read_json
from shoal.front.ids.records import IdempotencyRecord, patiently
from shoal.front.jobs import objects
from shoal.front.jobs.attempts import Progress
from shoal.front.jobs.batch_runs import BatchRuns, first_body
from shoal.front.jobs.files import LEAST_BYTES, Expiry, Files
from shoal.front.jobs.records import CANCELLED, BatchJob, File, Name, key_of, keys_of, new_id
from shoal.front.jobs.runner import MAX_JOBS
from shoal.front.jobs.storage import even_if_cancelled, not_found
from shoal.front.requests.background import outline_of
from shoal.front.requests.crossing import Decision
from shoal.front.requests.exchange import deadline_of, id_of
from shoal.front.requests.router import Router
from shoal.text.fields import RequestError

DEFAULT_PAGE = 20
CLOSING_SHARE, MAX_CLOSING_S = 0.25, 120.0  # Of its deadline, kept for the errors of the lines that are left.
# The shortest deadline leaves time for that.
CLOSED_BYTES_PER_S, CLOSED_LINES_PER_S = 10 << 20, 5000

_Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]], Meta(max_length=16)
]


class _Order(msgspec.Struct, forbid_unknown_fields=True):
    input_file_id: str
    endpoint: Literal["/v1/chat/completions", "/v1/completions", "/v1/responses"]
    completion_window: Literal["24h"] = "24h"
    metadata: _Metadata | None = None
    output_expires_after: Expiry | None = None


def _id(bound: IdempotencyRecord, order: bytes) -> str:
    return new_id("batch_", bound.created_s, hashlib.sha256(bound.content + order).digest())


def _check_deadline(file: File, deadline_s: float) -> None:
    least_s = (file.size_bytes / CLOSED_BYTES_PER_S + file.lines / CLOSED_LINES_PER_S) / CLOSING_SHARE
    if deadline_s < least_s:
        message = f"a batch of this size needs a deadline of at least {math.ceil(least_s)} s"
        raise RequestError(message, "X-Deadline-Seconds")


class Batches:
    def __init__(self, runs: BatchRuns, files: Files, router: Router) -> None:
        self._router = router
        self._runs, self._storage, self._runner, self._files = runs, runs.storage, runs.runner, files
        self._closing: Cache[BatchJob | None] = Cache(0.0, MAX_JOBS["batch"])

    async def create(self, request: web.Request, account: Account) -> web.StreamResponse:
        order, request_id, deadline_s = await read_json(request, _Order), id_of(request), deadline_of(request)
        request_id = request_id or self._router.decision_on(request).request_id
        order.output_expires_after = order.output_expires_after or Expiry()
        admission, content = self._runs.requester.admission, msgspec.json.encode(order, order="sorted")
        lasts_s, batch = MAX_DEADLINE_S + order.output_expires_after.seconds, None
        if request_id and (bound := await admission.of_batch(account.name, request_id, content)):
            batch = await self._storage.find(BatchJob, key_of("batch", account.name, _id(bound, content)))
            if not batch and self._storage.now() >= int(bound.created_s + lasts_s):
                raise ApiError(409, "id_reused", "This Idempotency-Key's batch has expired. Use a new one.")
        if batch:
            with self._runner.withdrawals.claiming(batch) as claim:
                if batch := await self._storage.claim(batch, claim):
                    return await self._show_accepted(batch, is_new=False)
        file = await self._input(account.name, order, deadline_s)
        wish = await self._wish(request, account, order, file)
        if wish.is_unlisted:  # Lines that name no model may count on it for a closed fleet.
            raise model_not_found("The first line names no model that is served: see /v1/models.")
        if self._router.may_forward(request):
            request_id = request_id or uuid.uuid4().hex
            if (far := await self._pass_on(request, order, wish, request_id)) is not None:
                return far
        now_s = self._runner.clock.now()
        id = new_id("batch_", now_s)
        if request_id:
            id = _id(await admission.reserve_for_batch(account.name, request_id, content, now_s), content)
        runs_s = deadline_s - min(CLOSING_SHARE * deadline_s, MAX_CLOSING_S)
        home = self._router.fleets.longest_like(self._router.home_for(request, wish), wish)
        own = BatchJob(
            id=id,
            name=Name.new(key_of("batch", account.name, id), now_s + lasts_s),
            account=account.name,
            created_s=now_s,
            endpoint=order.endpoint,
            input=file,
            metadata=order.metadata,
            deadline_at_s=now_s + deadline_s,
            ends_s=now_s + runs_s,
            version=self._runs.requester.serving(wish.version) if wish.version else "",
            store_id=self._storage.folder_wait.store_id,
            key_stamp=key_stamp_of(account),
            due=self._runner.clock.uptime_in(runs_s),
            home=home._replace(keeps_version=home.version.startswith(file.versions or ())),
        )
        with self._runner.withdrawals.on_failure(own):
            batch = await self._runner.accept("batch", own)
            return await self._show_accepted(batch, is_new=batch.name == own.name)

    async def _show_accepted(self, batch: BatchJob, is_new: bool) -> web.Response:
        if not batch.ended_s:
            batch = await even_if_cancelled(self._hold_file(batch, is_new))
        return json_response(objects.batch_object(await self._settle(batch)))

    async def list(self, request: web.Request, account: Account) -> web.Response:
        stored = await self._storage.heads(BatchJob, keys_of("batch", account.name))
        told = [
            each
            for each in stored
            if each.claims or each.claimed() == each or each.name not in self._storage.unsettled
        ]
        claimed = await asyncio.gather(*map(self._storage.claim, told))
        batches = await asyncio.gather(*map(self._settle, filter(None, claimed)))
        return json_response(objects.page([*map(objects.batch_object, batches)], request.query, DEFAULT_PAGE))

    async def fetch(self, request: web.Request, account: Account) -> web.Response:
        return json_response(objects.batch_object(await self._find(request, account)))

    async def cancel(self, request: web.Request, account: Account) -> web.Response:
        name = (await self._find(request, account)).name
        batch = await self._storage.change(
            BatchJob, name, lambda batch: batch.cancelling(self._runner.clock.now())
        )
        if batch is None:
            raise not_found("batch")
        if queue_entry := self._runner.roster.queue_entries.get(name):
            self._runner.change(name, queue_entry)  # Its front then looks at it.
        if batch.cancelling_s:
            await self._storage.end_for_good(name, CANCELLED)
        return json_response(objects.batch_object(batch))

    async def _find(self, request: web.Request, account: Account) -> BatchJob:
        batch = await self._storage.find(BatchJob, key_of("batch", account.name, request.match_info["id"]))
        if batch is None:
            raise not_found("batch")
        return await self._settle(batch)

    async def _input(self, account: str, order: _Order, deadline_s: float) -> File:
        """Raises whatever refuses a new batch."""
        file = await self._files.find(account, order.input_file_id)
        if file.purpose != "batch":
            raise RequestError("that file holds a batch's results, and no requests", "input_file_id")
        _check_deadline(file, deadline_s)
        await self._files.make_room(account, LEAST_BYTES)
        self._runner.check_room("batch", account)
        return file

    async def _wish(self, request: web.Request, account: Account, order: _Order, file: File) -> Wish:
        """Its first line's. Unless that must choose a fleet, the batch can wait for a damaged file."""
        try:
            body = await first_body(self._storage, file, order.endpoint)
        except ApiError as error:
            if error.code != "file_gone" or self._router.may_forward(request):
                raise
            body = b""
        return await self._router.wish(request, outline_of(body).model, account)

    async def _pass_on(
        self, request: web.Request, order: _Order, wish: Wish, request_id: str
    ) -> web.StreamResponse | None:
        """A batch runs in one fleet, which its first line's `wish` decides. None if that is this one."""
        fleets = self._router.fleets
        able, body = choice.for_new(wish, fleets.all), msgspec.json.encode(order)
        working = [fleet for fleet in able if not fleet.is_stalled]
        first = choice.longest(working or able)
        rest = [fleet for fleet in able if fleet not in first]
        far = await self._router.pass_on(request, first, rest, body=body, new=Decision(wish, request_id))
        if far is None and able and all(fleet.name != fleets.own for fleet in able):
            raise fleets_away(fleet.name for fleet in able)
        return far

    async def _hold_file(self, batch: BatchJob, is_new: bool) -> BatchJob:
        """Afterwards, any delete of its file sees the batch. If a delete was first, the batch is refused."""
        file = await self._storage.change(File, batch.input.name, lambda file: file.read_by(batch.id))
        if file and not file.is_deleted:
            return batch
        if (latest := await self._storage.read(BatchJob, batch.name)) and latest.has_run:
            return latest
        if is_new:
            await self._storage.delete_for_good(batch.name)
            await self._runner.retire(batch.name)
        raise not_found("file")

    async def _settle(self, batch: BatchJob) -> BatchJob:
        """So nobody sees a batch open after its deadline, whatever has become of its front."""
        if batch.ended_s:
            return batch
        batch = await self._runner.recall("batch", batch) or batch
        if batch.ended_s or await self._runner.left_s(batch) > batch.ends_s - batch.deadline_at_s:
            return batch
        close = partial(self._runs.work, batch, Progress())
        return await patiently(lambda: self._closing.get(close, batch.name)) or batch
