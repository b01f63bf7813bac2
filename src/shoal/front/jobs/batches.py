"""/v1/batches: accepts a file of requests as one job, and tells how far it has come."""

import time
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from shoal.client import MAX_DEADLINE_S
from shoal.front.accounts.keys import Account
from shoal.front.http import json_response, read_json
from shoal.front.jobs import objects
from shoal.front.jobs.files import LEAST_BYTES, Expiry, Files, Room
from shoal.front.jobs.records import BatchJob, Name, key_of, keys_of, new_id
from shoal.front.jobs.runner import Runner
from shoal.front.jobs.storage import Storage, not_found
from shoal.front.requests.exchange import _deadline_s as deadline_of
from shoal.model.text.fields import RequestError

DEFAULT_PAGE = 20
CLOSING_SHARE, MAX_CLOSING_S = 0.25, 120.0  # Of its deadline, kept for the errors of the lines that are left.

_Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]], Meta(max_length=16)
]


class _Order(msgspec.Struct, forbid_unknown_fields=True):
    input_file_id: str
    endpoint: Literal["/v1/chat/completions", "/v1/completions", "/v1/responses"]
    completion_window: Literal["24h"] = "24h"
    metadata: _Metadata | None = None
    output_expires_after: Expiry | None = None


class Batches:
    def __init__(self, storage: Storage, runner: Runner, files: Files, room: Room) -> None:
        self._storage, self._runner, self._files, self._room = storage, runner, files, room

    async def create(self, request: web.Request, account: Account) -> web.Response:
        order = await read_json(request, _Order)
        file = await self._files.find(account.name, order.input_file_id)
        if file.purpose != "batch":
            raise RequestError("that file holds a batch's results, and no requests", "input_file_id")
        self._runner.check_room("batch", account.name)
        now_s, deadline_s = time.time(), deadline_of(request)
        id, kept_s = new_id("batch_", now_s), (order.output_expires_after or Expiry()).seconds
        batch = BatchJob(
            id=id,
            name=Name.new(key_of("batch", account.name, id), now_s + MAX_DEADLINE_S + kept_s),
            account=account.name,
            created_s=now_s,
            endpoint=order.endpoint,
            input=file,
            metadata=order.metadata,
            deadline_at_s=now_s + deadline_s,
            ends_s=now_s + deadline_s - min(CLOSING_SHARE * deadline_s, MAX_CLOSING_S),
        )
        await self._room.check(account.name, LEAST_BYTES)
        return json_response(objects.batch_object(await self._runner.accept("batch", batch)))

    async def list(self, request: web.Request, account: Account) -> web.Response:
        batches = await self._storage.heads(BatchJob, keys_of("batch", account.name))
        return json_response(objects.page([*map(objects.batch_object, batches)], request.query, DEFAULT_PAGE))

    async def fetch(self, request: web.Request, account: Account) -> web.Response:
        return json_response(objects.batch_object(await self._find(request, account)))

    async def cancel(self, request: web.Request, account: Account) -> web.Response:
        name = (await self._find(request, account)).name
        batch = await self._storage.change(BatchJob, name, lambda batch: batch.cancelling(time.time()))
        if batch is None:
            raise not_found("batch")
        if ticket := self._runner.roster.tickets.get(name):
            self._runner.change(name, ticket)  # Its front then looks at it.
        return json_response(objects.batch_object(batch))

    async def _find(self, request: web.Request, account: Account) -> BatchJob:
        batch = await self._storage.find(BatchJob, key_of("batch", account.name, request.match_info["id"]))
        if batch is None:
            raise not_found("batch")
        if not batch.ended_s:
            await self._runner.recall("batch", batch)
        return batch
