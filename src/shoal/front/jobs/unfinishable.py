"""The accepted jobs that this release would fail, and that the one which began them can still finish.

An id that is bound under an earlier revision can't get this release's reply, which might be its second.
A response that no engine has taken has no such id. Nor has any line of a batch.
"""

import asyncio
import contextlib
import itertools
import re
from typing import NamedTuple

from shoal.api.legacy import LAST_REVISION, parse_as_before
from shoal.api.request import parse_request
from shoal.config.secrets import Secrets
from shoal.front.errors import ApiError, IdLost, Unreadable
from shoal.front.ids.records import JOBS_REVISION, Records, request_key
from shoal.front.ids.signed import SignedId
from shoal.front.jobs.batch_runs import KINDS
from shoal.front.jobs.lines import Entries, Splitter
from shoal.front.jobs.records import BatchJob, ResponseJob
from shoal.front.jobs.storage import Storage
from shoal.store.base import Store
from shoal.text.body import Kind, Request
from shoal.text.fields import RequestError
from shoal.text.request import REVISION_OF_SHIELD, may_be_changed_by_10, revision_of_tools

_LIKE_A_SPECIAL_TOKEN = re.compile(r"<[^\s<>]+>|\[/?\w+\]")  # Only its model knows the real ones.


class Unfinishable(NamedTuple):
    id: str
    account: str
    cause: str

    def __str__(self) -> str:
        return f"{self.id} of the account {self.account!r}: {self.cause}"


async def find(store: Store, secrets: Secrets) -> list[Unfinishable]:
    """It only reads. A job whose records are damaged is left out, since no release can finish it."""
    found, storage = [], Storage(store, secrets.derive_all("jobs"))
    async for job in storage.each_head(ResponseJob, "response/"):
        with contextlib.suppress(Unreadable, IdLost):
            if job.is_open and (cause := await _obstacle(store, job)):
                found.append(Unfinishable(job.id, job.account, cause))
    async for batch in storage.each_head(BatchJob, "batch/"):
        if batch.status == "in_progress" and (cause := await _refused_line(storage, batch)):
            found.append(Unfinishable(batch.id, batch.account, cause))
    return found


async def _refused_line(storage: Storage, batch: BatchJob) -> str | None:
    splitter, entries, indexes = Splitter(), Entries(batch.endpoint), itertools.count()
    kind = KINDS[batch.endpoint]
    revision = LAST_REVISION if batch.due else JOBS_REVISION  # Only those of 0.3.0 have no `due`.
    for part in (*batch.input.content.parts, None):
        try:
            data = await storage.part(batch.input.name, part) if part else b""
        except ApiError as error:
            if isinstance(error, Unreadable) or error.status == 410:
                return None
            raise
        for entry in map(entries.read, splitter.feed(data)):
            if not batch.is_done(next(indexes)) and (why := _new_refusal(entry.body, kind, revision)):
                return f"this release refuses its line {entry.number}: {why}"
    return None


def _new_refusal(body: bytes, kind: Kind, revision: int) -> RequestError | None:
    try:
        parse_request(body, kind)
    except RequestError as error:
        with contextlib.suppress(RequestError):
            parse_as_before(body, kind, revision)
            return error
    return None


async def _obstacle(store: Store, job: ResponseJob) -> str | None:
    try:
        request = parse_request(job.body, "response")
    except RequestError as error:
        return f"this release refuses its request: {error}"
    if signed := SignedId.read(job.request_id):
        may_differ = _may_differ(request, signed.revision, signed.revision)
    elif id_record := await Records(store, lambda: asyncio.sleep(0)).find(
        request_key(job.account, job.request_id)
    ):
        may_differ = not id_record.is_reserved and _may_differ(
            request, id_record.defaults.revision, id_record.read_as
        )
    else:
        may_differ = False
    return "it has begun, and this release might give it another reply" if may_differ else None


def _may_differ(request: Request, bound_under: int, read_as: int) -> bool:
    """With any model. A front that knew of a revision has bound the id under that, if it had to."""
    texts = repr([request.messages, request.extras.variables])
    may_escape = read_as < REVISION_OF_SHIELD and bool(_LIKE_A_SPECIAL_TOKEN.search(texts))
    is_changed = read_as < 10 and may_be_changed_by_10(request)
    return may_escape or is_changed or bound_under < revision_of_tools(request)
